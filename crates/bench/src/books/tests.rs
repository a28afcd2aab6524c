//! The books against a database that is itself a set of books.

use super::*;
use crate::workload::CREDIT;

/// Past 2^32, where an ID no longer fits an index of 32 bits.
const FAR: i64 = 5_000_000_000;
const WRITES: [Transaction; 3] =
    [pay(1, FAR, 5), Transaction::Book { shipper: 3 }, Transaction::Move { shipment: FAR }];

const fn pay(payer: i64, payee: i64, amount: i64) -> Transaction {
    Transaction::Pay { payer, payee, amount }
}

fn paid(payer_balance: i64, payee_balance: i64) -> Outcome {
    Outcome::Paid { payer_balance, payee_balance }
}

fn books_of(entries: &[(Transaction, Outcome)]) -> Books {
    let mut books = Books::default();
    entries.iter().for_each(|&(transaction, outcome)| books.enter(transaction, outcome));
    books
}

fn after(transaction: Transaction, times: usize) -> Books {
    books_of(&vec![(transaction, Outcome::Committed); times])
}

/// Checks `books` against a database that holds what `database` does.
fn check(books: &Books, database: &Books) -> Result<()> {
    let mut audit = Audit::new(books);
    for (table, all) in
        [(Table::Accounts, &database.balances), (Table::Shipments, &database.states)]
    {
        for ids in [i64::MIN..=1, 2..=i64::MAX] {
            let values = all.0.range(ids.clone()).map(|(&id, &value)| (id, value));
            let values = values.filter(|&(_, value)| value != 0).collect();
            audit.compare(&Piece { table, ids, values, totals: Totals::default() });
        }
    }
    let mut totals = database.totals;
    totals.add(Total::Money, database.balances.0.values().sum::<i64>());
    audit.compare(&Piece { table: Table::Ledger, ids: 0..=0, values: BTreeMap::new(), totals });
    audit.finish()
}

/// What is wrong with the answers themselves, if the database agrees with them.
fn fault_in(entries: &[(Transaction, Outcome)]) -> String {
    let books = books_of(entries);
    check(&books, &books).map_or_else(|error| error.to_string(), |()| String::new())
}

#[test]
fn a_lost_or_repeated_commit_is_noticed() {
    for write in WRITES {
        let passes = [0, 1, 2].map(|times| check(&after(write, 1), &after(write, times)).is_ok());
        assert_eq!(passes, [false, true, false], "{write:?}");
    }
}

#[test]
fn an_unsettled_commit_may_go_either_way_but_not_half_way() {
    for write in WRITES {
        let books = books_of(&[(write, Outcome::Unknown)]);
        assert!([0, 1].iter().all(|&times| check(&books, &after(write, times)).is_ok()));
        let mut half = after(write, 1);
        half.balances.add(FAR, 5);
        assert!(check(&books, &half).is_err());
    }
}

#[test]
fn money_that_moves_between_untouched_accounts_is_noticed() {
    let mut database = Books::default();
    database.balances.add(7, -1);
    database.balances.add(FAR, 1);
    let said = check(&Books::default(), &database).unwrap_err().to_string();
    assert!(said.contains("in 2 places") && said.contains("account 7 is -1, not 0"), "{said}");
}

#[test]
fn running_balances_must_chain_in_some_order() {
    let [first, second] = [(pay(1, 2, 5), paid(-5, 5)), (pay(2, 3, 7), paid(-2, 7))];
    assert_eq!(fault_in(&[first, second]), "");
    assert_eq!(fault_in(&[second, first]), "");
    let from_a_stale_read = (pay(2, 3, 7), paid(-7, 7));
    assert!(fault_in(&[first, from_a_stale_read]).contains("account 2 break off"));
}

#[test]
fn the_ledger_must_store_the_balances_that_were_told() {
    let [told, stored] = [5, 6].map(|balance| books_of(&[(pay(1, 2, 5), paid(-5, balance))]));
    assert!(check(&told, &stored).unwrap_err().to_string().contains("payees' resulting"));
}

#[test]
fn a_payment_is_refused_exactly_when_it_overdraws() {
    let spend = (pay(1, 2, CREDIT), paid(-CREDIT, CREDIT));
    let repay = (pay(2, 1, CREDIT), paid(0, 0));
    let refused = |balance| (pay(1, 2, 1), Outcome::Refused { balance });
    assert_eq!(fault_in(&[refused(-CREDIT), spend]), "");
    assert_eq!(fault_in(&[spend, repay, refused(-CREDIT)]), "");
    assert!(fault_in(&[refused(0)]).contains("was refused 1 at 0"));
    assert!(fault_in(&[refused(-CREDIT)]).contains("never held"));
    let overdraft = (pay(1, 2, 1), paid(-CREDIT - 1, CREDIT + 1));
    assert!(fault_in(&[spend, overdraft]).contains("was overdrawn"));
}

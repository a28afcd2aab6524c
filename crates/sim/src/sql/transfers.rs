//! Transfers between a few hot accounts, most of which can be made as additions, beside every other way
//! of using those rows.
//!
//! The history follows each transfer's own row. An audit compares the balances with those rows at one
//! snapshot, so an addition that is lost, repeated or seen out of turn shows there.

use std::time::Duration;

use baton_simhost::random::{below, millis, one_in, pick, within};

use super::connection::Query;
use super::program::{Author, Delivery, Program};
use super::statement::{Meaning, Statement};
use crate::history::{Isolation, Row};

pub const TABLE: &str = "transfers";

/// The bounds are so near that transfers keep meeting them. No `CHECK` guards the stock.
pub const SCHEMA: &[&str] = &[
    "CREATE TABLE accounts (id int PRIMARY KEY, stock smallint DEFAULT 10, sold int DEFAULT 0,
        balance numeric(6, 2) DEFAULT 100 CHECK (balance BETWEEN 0 AND 200), note text,
        last bigint)",
    "CREATE TABLE transfers (id bigint PRIMARY KEY, payer int, payee int REFERENCES accounts,
        amount numeric)",
    "CREATE INDEX transfers_by_payer ON transfers (payer)",
    "CREATE INDEX transfers_by_payee ON transfers (payee)",
    "INSERT INTO accounts (id) SELECT generate_series(0, 39)",
];

pub const DECLARE: &str =
    "ALTER TABLE accounts ALTER balance SET (reservable), ALTER stock SET (reservable)";

/// The accounts with IDs from `low` to `high` that are out of bounds, or differ from their transfers.
pub fn audit(low: u64, high: u64) -> Statement {
    let query = Query::new(
        "SELECT * FROM (SELECT * FROM accounts WHERE id BETWEEN $1 AND $2) a
        WHERE balance NOT BETWEEN 0 AND 200 OR stock NOT BETWEEN 0 AND 20 OR stock + sold <> 10
            OR last > 0 AND NOT EXISTS (SELECT FROM transfers WHERE id = last AND a.id IN (payer, payee))
            OR balance <> 100 + (SELECT coalesce(sum(amount), 0) FROM transfers WHERE payee = a.id)
                - (SELECT coalesce(sum(amount), 0) FROM transfers WHERE payer = a.id)",
    );
    Statement::new(query.bind(low).bind(high), Meaning::Audits)
}

fn pick_account() -> u64 {
    if one_in(8) { within(0..=39) } else { pick(&[0, 0, 0, 1, 39]) }
}

fn on_account(sql: &str, account: u64) -> Statement {
    Statement::new(Query::new(sql).bind(account), Meaning::Nothing)
}

fn sell() -> Statement {
    let sql = pick(&[
        "UPDATE accounts SET stock = stock - 4, sold = sold + 4 WHERE id = $1 AND stock >= 4",
        "UPDATE accounts SET stock = stock + 3, sold = sold - 3 WHERE id = $1 AND stock + 3 <= 20",
    ]);
    on_account(sql, pick_account())
}

impl Author<'_> {
    /// One that is `orderly` neither dawdles nor deadlocks.
    pub fn draw_transfer(&self, orderly: bool) -> Program {
        use {Delivery::*, Isolation::*};
        let account = pick_account();
        match below(24) {
            0 => return Program::autocommit(vec![audit(account, account)]),
            1..5 => return Program::autocommit(vec![sell()]),
            _ => {}
        }
        let mut program = Program::autocommit(self.transfer(orderly));
        let is_stepwise = if self.scenario.has_reservable { !one_in(4) } else { one_in(16) };
        program.delivery = if is_stepwise { OneByOne } else { pick(&[Pipelined, Autocommit]) };
        program.asks_next_xid = one_in(3);
        let lock =
            |mode| on_account(&format!("SELECT FROM accounts WHERE id = $1 {mode}"), account);
        let statements = &mut program.statements;
        match below(60) {
            _ if orderly => {}
            0 => {
                (program.delivery, program.isolation) =
                    (Pipelined, pick(&[RepeatableRead, Serializable]))
            }
            1 => statements
                .extend([lock(pick(&["FOR SHARE", "FOR UPDATE"])), audit(account, account)]),
            2 => statements.push(lock(pick(&["FOR UPDATE SKIP LOCKED", "FOR KEY SHARE"]))),
            3 => {
                let sql = format!(
                    "UPDATE accounts SET note = repeat('n', {}) WHERE id = $1",
                    pick(&[0, 0, 0, 20, 70, 600])
                );
                *statements = vec![on_account(&sql, account)];
            }
            // It may then go as an errand, and make its additions at another home.
            4..8 => {
                statements.insert(0, Statement::write(self.id, self.scenario.pick_register(), ""))
            }
            8..11 => statements.push(sell()),
            _ if !(self.scenario.has_reservable && is_stepwise) => {}
            // It sees its own transfer, and so must see its own additions.
            11..15 => statements.push(audit(0, 1)),
            15..19 => {
                let forged = "UPDATE accounts SET balance = balance + 7 WHERE id = $1";
                let undone = [
                    Statement::new(Query::new("SAVEPOINT s"), Meaning::Savepoint),
                    on_account(forged, account).or("23514"),
                    Statement::new(Query::new("ROLLBACK TO s"), Meaning::RollbackToSavepoint),
                ];
                let at = pick(&[1, 2, 3]);
                statements.splice(at..at, undone);
            }
            19..21 => program.rolls_back = true,
            21 => statements.push(on_account(
                "UPDATE accounts SET balance = 1 * balance WHERE id + 0 = $1",
                account,
            )),
            _ => {}
        }
        program.dawdle = if !orderly && one_in(8) { millis(0..100) } else { Duration::ZERO };
        program
    }

    fn transfer(&self, orderly: bool) -> Vec<Statement> {
        let (id, payer, payee) = (self.id, pick_account(), pick_account());
        // Two blocks that each add twice to one row may both wait for room in its small cell.
        let must_differ = orderly && self.scenario.has_reservable && payer == payee;
        let payee = (payee + u64::from(must_differ)) % 40;
        let amount = format!("{}.{}", below(20), pick(&["0", "5", "25"]));
        let record = Query::new("INSERT INTO transfers VALUES ($1, $2, $3, $4)");
        let record = record.bind(id.0).bind(payer).bind(payee).bind(&amount);
        let mut updates = [(payer, '-'), (payee, '+')];
        updates.sort_by_key(|&(account, _)| account);
        let signs = self.scenario.has_reservable && one_in(2);
        let signature = if signs { format!(", last = {}", id.0) } else { String::new() };
        let update = |(account, sign): (u64, char)| {
            let sql =
                format!("UPDATE accounts SET balance = balance {sign} $1{signature} WHERE id = $2");
            Statement::new(Query::new(sql).bind(&amount).bind(account), Meaning::Nothing)
                .or("23514")
        };
        let record = Statement::new(record, Meaning::Adds(Row { table: TABLE, id }));
        [record].into_iter().chain(updates.map(update)).collect()
    }
}

//! Crowds of query strings that pay a fee to one account, and what disturbs them. The clock is simulated and a round
//! trip takes 7 ms, so the rates count round trips.

use std::cell::Cell;

use baton_host::now;
use baton_simhost::{Config, Delay};
use futures::future::join_all;

use super::*;

const ACCOUNTS: u64 = 200_000;
const FEE: &str = "UPDATE account SET balance = balance + 1 WHERE id = 1";
const ENTER: &str = "INSERT INTO ledger VALUES (1)";
const SECOND: Duration = Duration::from_secs(1);

fn debit() -> String {
    let payer = 1000 + baton_host::random_u64() % (ACCOUNTS - 1000);
    format!("UPDATE account SET balance = balance - 1 WHERE id = {payer}")
}

struct Bank {
    payment: fn() -> String,
    /// So many of the sessions are paying.
    active: Cell<usize>,
    is_open: Cell<bool>,
    paid: Cell<u32>,
    longest: Cell<Duration>,
}

impl Bank {
    /// The payments of the next half second, which they must all have waited for less than 5 s.
    async fn rate(&self) -> u32 {
        let before = self.paid.get();
        sleep(SECOND / 2).await;
        assert!(self.longest.get() < 5 * SECOND, "one has waited {:?}", self.longest.get());
        let rate = 2 * (self.paid.get() - before);
        println!("{} clients make {rate} payments a second", self.active.get());
        rate
    }

    async fn pay(&self, number: usize, mut session: Connection) {
        while self.is_open.get() {
            if number >= self.active.get() {
                sleep(SECOND / 20).await;
                continue;
            }
            let began = now();
            session.run(&(self.payment)()).await;
            self.paid.update(|it| it + 1);
            self.longest.update(|it| it.max(began.elapsed()));
        }
    }
}

/// The story begins once the fee's account has a home.
fn at_the_bank(
    planted: Option<&str>,
    (sessions, payment): (usize, fn() -> String),
    story: impl AsyncFnOnce(&Bank, &mut Connection) + 'static,
) {
    let (network_delay, planted) = (Delay::micros(3000, 4000), planted.map(String::from));
    baton_simhost::run_with(Config { network_delay, planted, ..Config::new(1) }, async move {
        let cluster = Cluster::with_large_journal();
        let nodes = join_all((1..=4).map(|id| cluster.start_node(id))).await;
        let mut keeper = nodes[0].connect().await;
        let schema = format!(
            "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint); CREATE TABLE ledger (amount int);
            INSERT INTO account SELECT generate_series(1, {ACCOUNTS}), 0"
        );
        keeper.run(&schema).await;
        let sessions = join_all(nodes.iter().cycle().take(sessions).map(Node::connect)).await;
        let (paid, longest) = Default::default();
        let bank = Bank { payment, active: 8.into(), is_open: true.into(), paid, longest };
        let telling = async {
            sleep(2 * SECOND).await;
            story(&bank, &mut keeper).await;
            bank.is_open.set(false);
        };
        let paying = sessions.into_iter().enumerate().map(|(at, session)| bank.pay(at, session));
        futures::join!(join_all(paying), telling);
        let fees = keeper.ask("SELECT balance FROM account WHERE id = 1").await;
        assert_eq!(fees, format!("{}, SELECT 1", bank.paid.get()));
    });
}

fn fails_with(bug: &'static str, story: impl Fn(Option<&str>) + std::panic::UnwindSafe) {
    story(None);
    assert!(std::panic::catch_unwind(move || story(Some(bug))).is_err(), "{bug} went unnoticed");
}

#[test]
fn six_times_the_clients_on_one_row_make_over_four_times_the_additions() {
    fails_with("additions-never-leave-their-cell", |planted| {
        at_the_bank(planted, (900, || FEE.into()), async |bank, _| {
            let mut rates = Vec::new();
            for clients in [150, 900] {
                bank.active.set(clients);
                sleep(SECOND / 4).await;
                rates.push(bank.rate().await);
            }
            assert!(rates[1] > 4 * rates[0], "{rates:?}");
        });
    });
}

#[test]
fn a_surge_of_payments_whose_fee_comes_first_gets_more_done_and_not_less() {
    fails_with("additions-never-leave-their-cell", |planted| {
        let payment = || [FEE.into(), debit(), debit()].join("; ");
        at_the_bank(planted, (1200, payment), async |bank, _| {
            let mut rates = Vec::new();
            for clients in [300, 1200, 300] {
                bank.active.set(clients);
                sleep(SECOND).await;
                rates.push(bank.rate().await);
            }
            assert!(rates[1] > 3 * rates[0] / 2 && rates[2] > 9 * rates[0] / 10, "{rates:?}");
        });
    });
}

fn outlasts_a_migration(table: &'static str, payment: fn() -> String) {
    fails_with("guess-waits-and-gives-up", move |planted| {
        at_the_bank(planted, (200, payment), async move |bank, keeper| {
            bank.active.set(200);
            sleep(SECOND).await;
            let before = bank.rate().await;
            keeper.run(&format!("ALTER TABLE {table} ADD note text; SELECT pg_sleep(0.6)")).await;
            sleep(SECOND).await;
            let after = bank.rate().await;
            assert!(after > 3 * before / 4, "{before} a second, and then {after}");
        });
    });
}

#[test]
fn a_brief_migration_leaves_no_convoy() {
    outlasts_a_migration("account", || format!("{FEE}; {}", debit()));
}

#[test]
fn nor_does_one_that_the_payments_meet_midway() {
    outlasts_a_migration("account", || format!("{ENTER}; {FEE}; {}", debit()));
}

#[test]
fn nor_one_that_they_meet_after_the_fee() {
    outlasts_a_migration("ledger", || format!("{FEE}; {ENTER}; {}", debit()));
}

//! A crowd that pays statement by statement into a reservable balance. The clock is simulated and every
//! round trip takes 2.5 ms, so the rates count round trips and a cell's room, and repeat exactly.

use std::cell::Cell;

use baton_simhost::Delay;
use baton_sql::Request;
use futures::future::join_all;

use super::*;

const ROUND_TRIP: Duration = Duration::from_micros(2500);

#[derive(Clone, Copy, Debug)]
struct Crowd {
    nodes: u16,
    clients: usize,
    accounts: u64,
    /// The account that every payment goes to.
    payee: u64,
    has_foreign_key: bool,
}

impl Crowd {
    async fn pay(self, session: &mut Connection) {
        let (payer, amount) =
            (baton_host::random_u64() % self.accounts, baton_host::random_u64() % 100_000);
        let mut changes = [(payer, format!("-{amount}")), (self.payee, amount.to_string())];
        changes.sort();
        let [first, second] =
            changes.map(|(id, amount)| bind("", "add", &[&amount, &id.to_string()]));
        let entry = bind("", "enter", &[&self.payee.to_string(), &amount.to_string()]);
        for (request, answer) in [
            (bind("", "begin", &[]), "BEGIN"),
            (entry, "INSERT 0 1"),
            (first, "UPDATE 1"),
            (second, "UPDATE 1"),
            (bind("", "commit", &[]), "COMMIT"),
        ] {
            sleep(ROUND_TRIP).await;
            session.send([request, execute("", 0), Request::Sync]);
            assert_eq!(session.answer().await, answer);
        }
    }

    /// How many round trips a payment takes on average, once the hot leaf has a home.
    async fn round_trips(self) -> f64 {
        let cluster = Cluster::with_large_journal();
        let nodes = join_all((1..=self.nodes).map(|id| cluster.start_node(id))).await;
        let refers = if self.has_foreign_key { "REFERENCES accounts" } else { "" };
        let mut keeper = nodes[0].connect().await;
        let schema = format!(
            "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);
            ALTER TABLE accounts ALTER balance SET (reservable);
            INSERT INTO accounts SELECT generate_series(0, {});
            CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000) PRIMARY KEY,
                payee bigint {refers}, amount bigint)",
            self.accounts
        );
        keeper.run(&schema).await;
        let (paid, is_over) = (Cell::new(0_u32), Cell::new(false));
        let client = async |node: &Node| {
            let mut session = node.connect().await;
            let statements = [
                parse("begin", "BEGIN"),
                parse("enter", "INSERT INTO ledger (payee, amount) VALUES ($1, $2)"),
                parse("add", "UPDATE accounts SET balance = balance + $1 WHERE id = $2"),
                parse("commit", "COMMIT"),
                Request::Sync,
            ];
            session.exchange(statements).await;
            while !is_over.get() {
                self.pay(&mut session).await;
                paid.update(|paid| paid + 1);
            }
        };
        let measure = async {
            sleep(Duration::from_secs(1)).await;
            paid.take();
            sleep(200 * ROUND_TRIP).await;
            is_over.set(true);
            paid.get()
        };
        let (_, paid) =
            futures::join!(join_all(nodes.iter().cycle().take(self.clients).map(client)), measure);
        assert_eq!(keeper.ask("SELECT sum(balance) FROM accounts").await, "0, SELECT 1");
        println!("{self:?}: {} payments a second", 2 * paid);
        200.0 * self.clients as f64 / f64::from(paid)
    }

    fn run(self) -> f64 {
        let network_delay = Delay::exactly_micros(1250);
        let config = baton_simhost::Config {
            network_delay,
            stall_one_in: 0,
            ..baton_simhost::Config::new(1)
        };
        baton_simhost::run_with(config, self.round_trips()).output
    }
}

/// Five are the client's, two the commit's, and two or a little more each update's.
#[test]
fn a_payment_waits_for_no_other_even_with_a_foreign_key_to_the_hot_account() {
    let crowd = Crowd { nodes: 4, clients: 40, accounts: 30_000, payee: 0, has_foreign_key: true };
    let round_trips = crowd.run();
    assert!(round_trips < 13.0, "{round_trips}");
}

#[test]
#[ignore = "it takes minutes, and prints the figures of journal/reservable.md"]
fn a_full_cell_costs_no_collapse() {
    for payee in [0, 400_000] {
        let crowd =
            Crowd { nodes: 8, clients: 800, accounts: 800_000, payee, has_foreign_key: false };
        assert!(crowd.run() < 40.0);
    }
}

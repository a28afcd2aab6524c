//! Rows that clients on many nodes write statement by statement.

use std::time::Duration;

use baton_host::{now, sleep, sleep_until};
use baton_simhost::Delay;
use futures::future::join_all;

use crate::harness::*;

const PROMISED: Duration = Duration::from_secs(5);

/// Eight clients are offered payments between the same two accounts for 30 s, while syncs take 14 ms.
#[derive(Clone, Copy, Default)]
struct Load {
    per_second: u32,
    /// How long a client takes to send its `COMMIT`.
    thinking: Duration,
    /// Each client first updates a row of its own.
    has_own_row: bool,
    /// A client on one more node keeps updating another row of a hot account's leaf.
    has_neighbour: bool,
    /// Which of several simulated runs this is.
    run: u64,
}

impl Load {
    /// The longest time from when a payment was due until it committed, and the neighbour's longest.
    fn longest_waits(self, node_count: u16) -> (Duration, Duration) {
        baton_simhost::run(1 + self.run, async move {
            let (cluster, mut nodes) = (Cluster::new(), Vec::new());
            for id in 1..=node_count + u16::from(self.has_neighbour) {
                nodes.push(cluster.start_node(id).await);
            }
            let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int, note text);
                INSERT INTO account SELECT g, 0, repeat('x', 100) FROM generate_series(0, 2000) g";
            nodes[0].connect().await.run(schema).await;
            cluster.storage().disk().set_delay(Some(Delay::micros(13_000, 15_000)));
            let (payers, others) = nodes.split_at(node_count.into());
            let clients =
                payers.iter().cycle().zip(0..8).map(|(node, first)| self.pay(node, first));
            let (payers, neighbours) =
                futures::join!(join_all(clients), join_all(others.iter().map(write_next_door)));
            let longest = |waits: Vec<Duration>| waits.into_iter().max().unwrap_or_default();
            (longest(payers), longest(neighbours))
        })
    }

    async fn pay(self, node: &Node, first: u32) -> Duration {
        let (start, mut longest) = (now(), Duration::ZERO);
        let mut session = node.connect().await;
        let own = if self.has_own_row { add(400 + 200 * first, 0) } else { String::new() };
        for payment in (first..self.per_second * 30).step_by(8) {
            let due = start + Duration::from_secs(1) * payment / self.per_second;
            sleep_until(due).await;
            session.run(&format!("BEGIN; {own}; {}", add(0, 5))).await;
            session.run(&add(200, -5)).await;
            sleep(self.thinking).await;
            session.run("COMMIT").await;
            longest = longest.max(due.elapsed());
        }
        longest
    }

    fn does_not_crawl(self) {
        for (nodes, place) in [(1, "one node"), (8, "eight nodes")] {
            let (waited, _) = self.longest_waits(nodes);
            println!("on {place}, the longest wait was {waited:?}");
            assert!(waited < PROMISED, "on {place}, a payment waited {waited:?}");
        }
    }
}

fn add(id: u32, amount: i32) -> String {
    format!("UPDATE account SET balance = balance + {amount} WHERE id = {id}")
}

async fn write_next_door(node: &Node) -> Duration {
    let (end, mut longest) = (now() + Duration::from_secs(30), Duration::ZERO);
    let mut session = node.connect().await;
    while now() < end {
        sleep(Duration::from_millis(200)).await;
        let began = now();
        session.run(&add(1, 0)).await;
        longest = longest.max(began.elapsed());
    }
    longest
}

#[test]
fn a_load_that_one_node_serves_does_not_crawl_on_eight() {
    // A collapse needs bad luck to begin, so one run that escapes it shows little.
    for run in 0..8 {
        Load { per_second: 45, run, ..Load::default() }.does_not_crawl();
    }
}

#[test]
fn a_load_of_slow_holders_does_not_crawl_on_eight_nodes() {
    // A collapse needs bad luck to begin, so one run that escapes it shows nothing.
    for run in 0..8 {
        Load { per_second: 25, thinking: Duration::from_millis(20), run, ..Load::default() }
            .does_not_crawl();
    }
}

#[test]
fn a_load_whose_waiters_hold_rows_does_not_crawl_on_eight_nodes() {
    Load { per_second: 45, has_own_row: true, ..Load::default() }.does_not_crawl();
}

#[test]
fn holders_that_keep_a_leaf_starve_no_writer_of_its_other_rows() {
    for (nodes, millis, has_own_row) in [(1, 10, false), (8, 10, false), (8, 0, true)] {
        let thinking = Duration::from_millis(millis);
        let load = Load { per_second: 45, thinking, has_own_row, has_neighbour: true, run: 0 };
        let (_, waited) = load.longest_waits(nodes);
        assert!(waited < Duration::from_secs(1), "the neighbour waited {waited:?}");
    }
}

#[test]
fn the_leader_of_a_queue_fetches_the_leaves_of_a_new_row_side_by_side() {
    // Others ask ahead for their leaves too. With that off, they show how long the fetches take in turn.
    let [in_turn, leader] = times_of_an_insert(Some("leaves-fetched-one-by-one"));
    for took in times_of_an_insert(None).into_iter().chain([leader]) {
        assert!(2 * took < in_turn, "{took:?} against {in_turn:?}");
    }
}

/// With nobody in the queue behind its transaction, and with somebody.
fn times_of_an_insert(bug: Option<&str>) -> [Duration; 2] {
    with_bug(bug, async {
        const ENTER: &str = "INSERT INTO entry VALUES (1, 1, 1, 1, 1, 1, 1)";
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let [mut holder, mut payer, mut follower] =
            [nodes[0].connect().await, nodes[1].connect().await, nodes[1].connect().await];
        let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int);
            INSERT INTO account VALUES (1, 0);
            CREATE TABLE entry (a int, b int, c int, d int, e int, f int, g int)";
        holder.run(schema).await;
        for column in 'a'..='g' {
            holder.run(&format!("CREATE INDEX ON entry ({column})")).await;
        }
        payer.run(ENTER).await;
        // Now and then a message takes as long as all the fetches in turn, so the best of three counts.
        let mut took = [Duration::MAX; 2];
        for is_followed in [false, true].repeat(3) {
            holder.run(&format!("BEGIN; {}", add(1, 1))).await;
            payer.start_waiting(&format!("BEGIN; {}", add(1, 1))).await;
            if is_followed {
                follower.start_waiting(&add(1, 1)).await;
            }
            holder.run(&format!("{ENTER}; COMMIT")).await;
            payer.answer().await;
            sleep(Duration::from_millis(100)).await;
            // The node times the insert, since its reply also waits for storage (rule 17).
            let seconds = "extract(epoch FROM clock_timestamp() - statement_timestamp())";
            let answer = payer.ask(&format!("{ENTER}; SELECT {seconds}")).await;
            let time = Duration::from_secs_f64(answer.split(", ").nth(1).unwrap().parse().unwrap());
            took[usize::from(is_followed)] = time.min(took[usize::from(is_followed)]);
            payer.run("COMMIT").await;
            if is_followed {
                follower.answer().await;
            }
        }
        took
    })
}

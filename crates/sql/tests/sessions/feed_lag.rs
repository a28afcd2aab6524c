//! The feed keeps up with its writers on slow links, and what it has yet to seal counts as lag.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, random_u64, sleep};
use baton_simhost::{Delay, HeldTask, Machine, times_reached};
use baton_transactions::Config;
use futures::future::join_all;

use crate::feed::{SLOT, drain, position, published};
use crate::harness::*;

const ROUND_TRIP: Duration = Duration::from_millis(10);
const PAST_ROW: &str = "feed: a past row is read";

fn accounts(count: u32) -> String {
    format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, name text);
        INSERT INTO t SELECT g, 0, repeat('x', 200) FROM generate_series(1, {count}) g;
        ALTER TABLE t ALTER n SET (reservable = true)"
    )
}

fn add(id: u64) -> String {
    format!("UPDATE t SET n = n + 1 WHERE id = {id}")
}

fn slow_links_down() {
    let half = ROUND_TRIP.as_micros() as u64 / 2;
    for (from, to) in Machine::all().flat_map(|from| Machine::all().map(move |to| (from, to))) {
        if from != to {
            from.link_to(to).set_delay(Delay::micros(half, half));
        }
    }
}

/// The sealer stands still, with no lock, from its next reading of a row until that is taken out of the result.
fn hold_next_reader() -> Rc<RefCell<Option<HeldTask>>> {
    let held = Rc::new(RefCell::new(None));
    let mut holder = Some(held.clone());
    baton_simhost::on_mark(move |mark| {
        if let Some(holder) = holder.take_if(|_| mark == "feed: past rows are asked for") {
            holder.replace(Some(baton_simhost::hold_task()));
        }
    });
    held
}

/// The balances in a stream, with their accounts.
fn balances(stream: &str) -> impl Iterator<Item = (usize, u32)> {
    stream.split(' ').filter_map(|word| {
        let mut fields = word.strip_prefix("t:>")?.split('|');
        Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
    })
}

#[test]
fn the_feed_stays_a_few_round_trips_behind_additions_to_rows_whose_leaves_keep_moving() {
    const ACCOUNTS: u32 = 20_000;
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let (one, two, mut session) = published(&cluster, &accounts(ACCOUNTS)).await;
        let nodes = [one, two, cluster.start_node(3).await, cluster.start_node(4).await];
        let mut writers = join_all((0..200).map(|at| nodes[at % 4].connect())).await;
        slow_links_down();
        let (is_over, paid) = (Cell::new(false), Cell::new(0));
        let pay = async |writer: &mut Connection| {
            while !is_over.get() {
                writer.run(&add(1 + random_u64() % u64::from(ACCOUNTS))).await;
                paid.update(|count| count + 1);
            }
        };
        let watch = async {
            sleep(3 * Duration::from_secs(1)).await;
            let began = now();
            position(&mut session).await;
            is_over.set(true);
            began.elapsed()
        };
        let (_, waited) = futures::join!(join_all(writers.iter_mut().map(pay)), watch);
        assert!(waited < 80 * ROUND_TRIP, "it was {waited:?} behind {} additions", paid.get());
        let (stream, mut seen) = (drain(&nodes[2]).await, vec![0; 1 + ACCOUNTS as usize]);
        for (id, balance) in balances(&stream) {
            seen[id] += 1;
            assert_eq!(balance, seen[id], "of account {id}");
        }
        assert_eq!(seen.iter().sum::<u32>(), paid.get());
    });
}

#[test]
fn a_hot_row_is_read_once_through_updates_and_rounds_and_calls_for_the_position() {
    baton_simhost::run(1, async {
        let (one, other, mut session) = published(&Cluster::new(), &accounts(1)).await;
        let (mut adder, mut expected) = (other.connect().await, String::new());
        for turn in 0..100 {
            adder.run(&add(1)).await;
            session
                .run(&format!("UPDATE t SET n = 2 * {turn}, name = '{turn}' WHERE id = 1"))
                .await;
            session.run(&add(1)).await;
            expected += &format!("{} {} {} ", (2 * turn).max(1), 2 * turn, 2 * turn + 1);
            if turn % 5 == 0 {
                position(&mut session).await;
            }
        }
        let stream = drain(&one).await;
        assert_eq!(String::from_iter(balances(&stream).map(|it| format!("{} ", it.1))), expected);
        assert!(stream.ends_with("{ t:>1|199|99 }"), "{stream}");
        assert_eq!(times_reached(PAST_ROW), 1);
    });
}

#[test]
fn what_was_gathered_before_anothers_round_is_not_used_after_it() {
    let story = || async {
        let (cluster, config) =
            (Cluster::new(), || Config { round_bytes: 2000, ..Config::default() });
        let mut sessions = Vec::new();
        let mut nodes = Vec::new();
        for id in 1..=3 {
            nodes.push(cluster.start_node_with(id, config()).await);
            sessions.push(nodes[id as usize - 1].connect().await);
        }
        let [first, on_sealer, last] = &mut sessions[..] else { unreachable!() };
        first.run(&format!("{}; CREATE PUBLICATION p FOR TABLE t", accounts(1))).await;
        first.run(SLOT).await;
        sleep(Duration::from_secs(2)).await;
        let held = hold_next_reader();
        for _ in 0..60 {
            on_sealer.run(&add(1)).await;
            sleep(Duration::from_millis(50)).await;
        }
        // Each makes rounds of its own, and they take turns.
        let (t, u) = (SLOT.replace("'s'", "'t'"), SLOT.replace("'s'", "'u'"));
        futures::join!(first.run(&t), last.run(&u));
        assert!(held.take().is_some());
        sleep(Duration::from_secs(2)).await;
        balances(&drain(&nodes[0]).await).map(|it| it.1).eq(1..=60)
    };
    assert!(with_bug(None, story()));
    for bug in ["feed-lot-is-stored-twice", "feed-rule-8-row-is-carried-over-a-gap"] {
        assert!(!with_bug(Some(bug), story()), "{bug} went unnoticed");
    }
}

#[test]
fn a_consumer_on_another_node_gets_a_long_stream_in_few_round_trips() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let (node, _, mut session) = published(&cluster, "CREATE TABLE t (a text, b text)").await;
        // About 30 MB, which shrink to a tenth.
        let load = "INSERT INTO t SELECT md5(random()::text), repeat('x', 400)
            FROM generate_series(1, 2000)";
        for _ in 0..32 {
            session.run(load).await;
            sleep(Duration::from_millis(100)).await;
        }
        slow_links_down();
        let began = now();
        assert_eq!(drain(&node).await.matches("+t:").count(), 64_000);
        assert!(began.elapsed() < 120 * ROUND_TRIP, "it took {:?}", began.elapsed());
    });
}

#[test]
fn what_is_not_sealed_counts_towards_a_slots_lag_and_its_bound() {
    const STATUS: &str = "SELECT wal_status, safe_wal_size / 100000 FROM pg_replication_slots";
    const LOAD: &str = "INSERT INTO t SELECT -nextval('s'), 0, repeat('x', 1000)
        FROM generate_series(1, 600)";
    baton_simhost::run(1, async {
        let schema = format!("{}; CREATE SEQUENCE s", accounts(3));
        let (writer, sealer, mut session) = published(&Cluster::new(), &schema).await;
        session.run("ALTER DATABASE baton SET max_slot_wal_keep_size = '1MB'").await;
        let mut adder = sealer.connect().await;
        let mut stall_and_load = async |id| {
            let held = hold_next_reader();
            adder.run(&add(id)).await;
            sleep(Duration::from_secs(1)).await;
            session.run(&format!("BEGIN; {LOAD}; {LOAD}; ROLLBACK")).await;
            session.run(LOAD).await;
            sleep(Duration::from_secs(3)).await;
            assert_eq!(session.ask(STATUS).await, "reserved|4, SELECT 1");
            held
        };
        let held = stall_and_load(1).await;
        let (engine, other) = (writer.engine.clone(), sealer.engine.clone());
        let own = writer.machine.call(async move { engine.unsealed() }).await.unwrap();
        assert_eq!((own.bytes / 100_000, own.age.as_secs()), (6, 3));
        let lags = sealer.machine.call(async move { other.slot_lags().await }).await.unwrap();
        assert_eq!(lags[0].bytes / 100_000, 6);
        held.take();
        assert_eq!(drain(&writer).await.matches("+t:").count(), 600);
        let _held = stall_and_load(2).await;
        session.run(LOAD).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(session.ask(STATUS).await, "lost|NULL, SELECT 1");
    });
}

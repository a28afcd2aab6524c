//! Clients of one node rewrite rows faster than storage's disk takes blocks, so its log stays long.
//! Nobody's wait may reach five seconds, and the log must stay within its bound.
//! `SEEDS=n` runs more seeds.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_sim::checks::{LONGEST_STALL, Verdict};
use baton_sim::sql::{Query, Session, connect};
use baton_sim::{Cluster, Scenario, Stack, simulate};
use baton_simhost::random::{below, millis};
use futures::future::{Either, join, join_all, select};

const BLOCK_SIZE: usize = 512;
const BLOCKS_A_SECOND: u64 = 400;
const NOTES: usize = 12_000;
const LOG_BYTES: u64 = 512 << 10;
const WRITERS: usize = 4;

type Stage = Rc<Cluster>;

async fn session(stage: &Stage, node: usize) -> Session {
    let mut session = connect(stage, Some(node)).await;
    session.patience = Duration::from_secs(100);
    session
}

/// Returns the first value, if there is one.
async fn promptly(session: &mut Session, sql: &str) -> Option<String> {
    let sent = now();
    let rows = session.query(&Query::new(sql), &[]).await.unwrap();
    assert!(sent.elapsed() < LONGEST_STALL, "{sql:.60} took {:?}", sent.elapsed());
    rows.into_iter().flatten().next()
}

async fn set_up(stage: &Stage) {
    let mut session = session(stage, 0).await;
    for sql in [
        "CREATE TABLE notes (id int PRIMARY KEY, body text)",
        &format!("INSERT INTO notes SELECT generate_series(0, {NOTES}), repeat('x', 64)"),
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts SELECT generate_series(0, 200), 0",
        "CREATE TABLE files (body text)",
        "CHECKPOINT",
    ] {
        session.query(&Query::new(sql), &[]).await.unwrap();
    }
    set_rate(stage, Some(BLOCKS_A_SECOND * BLOCK_SIZE as u64));
}

fn set_rate(stage: &Stage, bytes_a_second: Option<u64>) {
    stage.storage.disk().set_write_rate("/data/blocks".as_ref(), bytes_a_second);
}

fn log_length(stage: &Stage) -> u64 {
    stage.current(0).expect("the node serves").1.log_length()
}

/// In order, so that writers don't deadlock.
fn some_notes(count: usize) -> String {
    let mut ids = Vec::from_iter((0..count).map(|_| below(NOTES)));
    ids.sort_unstable();
    ids.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}

fn rewrite_notes() -> String {
    format!(
        "UPDATE notes SET body = repeat(md5('{}'), 2) WHERE id IN ({})",
        below(1 << 30),
        some_notes(12)
    )
}

fn insert_file() -> String {
    format!("INSERT INTO files VALUES (repeat(md5('{}'), 8000))", below(1 << 30))
}

/// Runs `work` beside writers who repeat `load`, from when the log first is long.
async fn beside(
    stage: &Stage,
    load: fn() -> String,
    is_timed: bool,
    work: impl Future<Output = ()>,
) {
    let is_over = Cell::new(false);
    let writer = async |_| {
        let mut session = session(stage, 0).await;
        while !is_over.get() {
            if is_timed {
                promptly(&mut session, &load()).await;
            } else {
                session.query(&Query::new(load()), &[]).await.unwrap();
            }
            sleep(millis(0..10)).await;
        }
    };
    let work = async {
        while log_length(stage) < 3 * LOG_BYTES {
            sleep(millis(10..20)).await;
        }
        work.await;
        is_over.set(true);
    };
    let watch = async {
        while log_length(stage) < 4 * LOG_BYTES {
            sleep(millis(10..20)).await;
        }
    };
    let all = join(join_all((0..WRITERS).map(writer)), work);
    if let Either::Right(_) = select(pin!(all), pin!(watch)).await {
        panic!("the log has reached its bound");
    }
}

/// What other clients of the busy node do meanwhile.
async fn other_work(stage: &Stage) {
    let (mut session, began, mut rounds) = (session(stage, 0).await, now(), 0);
    while began.elapsed() < Duration::from_secs(12) {
        for sql in [
            "UPDATE accounts SET balance = balance + 1 WHERE id = 0",
            "UPDATE accounts SET balance = balance + 1 WHERE id > 0",
            "BEGIN",
            "SAVEPOINT s",
            "UPDATE accounts SET balance = -1 WHERE id = 0",
        ] {
            promptly(&mut session, sql).await;
        }
        let sent = now();
        promptly(&mut session, "ROLLBACK TO s").await;
        assert!(sent.elapsed() < Duration::from_millis(50), "a small undo was paced");
        promptly(&mut session, "COMMIT").await;
        rounds += 1;
        sleep(millis(0..1000)).await;
    }
    let sum = promptly(&mut session, "SELECT sum(balance) FROM accounts").await;
    assert_eq!(sum, Some((201 * rounds).to_string()));
}

fn run(story: impl AsyncFn(&Stage) + Copy + 'static) {
    let seeds = std::env::var("SEEDS").map_or(2, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        let scenario = Scenario {
            block_size: BLOCK_SIZE,
            cache_blocks: 1 << 16,
            checkpoint_horizon: Duration::from_secs(12),
            log_limit: LOG_BYTES,
            ..Scenario::story(Stack::Sql, 3, seed)
        };
        let script = async move |stage: &Stage| -> Verdict {
            set_up(stage).await;
            story(stage).await;
            set_rate(stage, None);
            Ok(())
        };
        let verdict = simulate(scenario, script).verdict;
        verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn small_writers_that_outrun_the_disk_slow_down_and_stop_nobody() {
    run(async |stage| beside(stage, rewrite_notes, true, other_work(stage)).await);
}

/// A simulated node has far too little memory for this log, so it is read again in parts.
#[test]
fn survivors_answer_promptly_after_the_death_of_a_node_with_a_long_log() {
    run(async |stage| {
        let mut survivor = session(stage, 1).await;
        beside(stage, rewrite_notes, true, sleep(millis(0..3000))).await;
        stage.machine(0).kill();
        let sql = format!("SELECT min(length(body)) FROM notes WHERE id IN ({})", some_notes(200));
        assert_eq!(promptly(&mut survivor, &sql).await.as_deref(), Some("64"));
        assert!(baton_simhost::times_reached("a dead log is too long to keep in memory") > 0);
    });
}

#[test]
fn writers_of_big_values_are_paced_by_their_bytes() {
    run(async |stage| beside(stage, insert_file, false, other_work(stage)).await);
}

//! Blocks that are damaged on every server, and what `baton check` and `VACUUM FULL` do about them.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;

use baton_model::{BLOCK_HEADER, BlockId};
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack};
use baton_simhost::Machine;
use futures::future::{Either, select};

use crate::damage::flush_staging;
use crate::stage::*;

const FREE: u8 = 0;
const NODE: u8 = 1;
const TRUNK: u8 = 3;
/// Those below are at fixed addresses.
const FIRST_ALLOCATED: u64 = 256;

pub struct Stored {
    pub file: PathBuf,
    pub at: u64,
    pub id: BlockId,
    pub body: Vec<u8>,
}

impl Stored {
    pub fn is_allocated(&self, kind: u8) -> bool {
        (FIRST_ALLOCATED..1 << 56).contains(&self.id.0) && self.body[0] == kind
    }

    pub fn has(&self, text: &str) -> bool {
        self.body.windows(text.len()).any(|it| it == text.as_bytes())
    }

    /// A receipt's empty promise, the mark of an encrypted reply, and then bytes that look random.
    fn has_a_reply(&self) -> bool {
        let is_noise = |text: &[u8]| BTreeSet::from_iter(text).len() > 24;
        let mut texts = self.body.windows(42).map(|it| it.strip_prefix(b"\0\0\0\0\0\0\0\0\x80\0"));
        texts.any(|it| it.is_some_and(is_noise))
    }

    pub fn harm(&self, stage: &Stage) {
        stage.storage.disk().flip_bit(&self.file, self.at + 100, 0);
    }
}

/// A session's patience is otherwise drawn at random, and may be too short for a large statement.
async fn connect(stage: &Stage, node: usize) -> sql::Session {
    let mut session = sql::connect(stage, Some(node)).await;
    session.patience = std::time::Duration::from_secs(1);
    session
}

async fn run(stage: &Stage, node: usize, text: &str) {
    connect(stage, node).await.query(&Query::new(text), &[]).await.unwrap();
}

async fn fill(stage: &Stage, node: usize, table: &str, rows: u32) {
    run(stage, node, &format!("CREATE TABLE {table} (k int PRIMARY KEY, s text)")).await;
    let select = format!("SELECT g, repeat('{table}', 20) FROM generate_series(1, {rows}) g");
    run(stage, node, &format!("INSERT INTO {table} {select}")).await;
}

/// The blocks on disk, once a table has been kept and a larger one dropped.
async fn prepare(stage: &Stage) -> Vec<Stored> {
    fill(stage, 0, "kept", 300).await;
    fill(stage, 0, "gone", 3000).await;
    run(stage, 0, "DROP TABLE gone").await;
    run(stage, 0, "VACUUM kept").await;
    millis(5000).await;
    flushed(stage).await
}

pub async fn flushed(stage: &Stage) -> Vec<Stored> {
    run(stage, 0, "CHECKPOINT").await;
    flush_staging(stage).await;
    let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
    let read = |(file, at): (PathBuf, u64)| {
        let block = disk.read_part(&file, at..at + size);
        let id = BlockId(u64::from_le_bytes(block[8..16].try_into().unwrap()));
        Stored { file, at, id, body: block[BLOCK_HEADER..].to_vec() }
    };
    disk.written_pieces("/data/blocks".as_ref(), size).into_iter().map(read).collect()
}

/// Harms the blocks while no cache has them.
pub async fn lose(stage: &Stage, victims: &[&Stored]) {
    stage.servers().into_iter().for_each(Machine::cut_power);
    victims.iter().for_each(|victim| victim.harm(stage));
    stage.heal();
    within(5000, stage.whole()).await;
    assert!(!stage.observer().verify().await.unwrap().damaged.is_empty(), "they were repaired");
}

/// Some free blocks, and a trunk that is not the only one.
fn unused(stored: &[Stored], seed: u64) -> Vec<&Stored> {
    let trunks = Vec::from_iter(stored.iter().filter(|block| block.is_allocated(TRUNK)));
    assert!(trunks.len() > 2, "{} trunks", trunks.len());
    let free = stored.iter().filter(|block| block.is_allocated(FREE) && block.id.0 > 0);
    free.step_by(150).chain([trunks[seed as usize % trunks.len()]]).collect()
}

async fn count(stage: &Stage, node: usize, table: &str) -> String {
    let query = Query::new(format!("SELECT count(*) FROM {table}"));
    format!("{:?}", connect(stage, node).await.query(&query, &[]).await.unwrap())
}

#[test]
fn lost_free_blocks_and_trunks_are_overwritten_beside_other_work() {
    for seed in 0..6 {
        tell_once(Scenario::story(Stack::Sql, 2, seed), async move |stage| {
            let stored = prepare(stage).await;
            let before = count(stage, 0, "kept").await;
            lose(stage, &unused(&stored, seed)).await;
            let churn = async {
                for _ in 0..4 {
                    fill(stage, 1, "other", 400).await;
                    run(stage, 1, "DROP TABLE other").await;
                }
            };
            let (first, second, ()) = futures::join!(stage.mend(0), stage.mend(1), churn);
            assert!(!first.unwrap().is_empty() | !second.unwrap().is_empty());
            assert_eq!(stage.problems().await, [""; 0]);
            // This takes every block that is free.
            fill(stage, 0, "again", 4000).await;
            assert_eq!(count(stage, 1, "kept").await, before);
        });
    }
}

#[test]
fn a_mending_that_a_crash_cuts_short_is_finished_by_the_next() {
    let mut cut_short = 0;
    for seed in 0..12 {
        let was_cut = std::rc::Rc::new(std::cell::Cell::new(false));
        let noted = was_cut.clone();
        tell_once(Scenario::story(Stack::Sql, 2, seed), async move |stage| {
            let stored = prepare(stage).await;
            lose(stage, &unused(&stored, seed)).await;
            let crash = async {
                while baton_simhost::times_reached("tree-frees-an-unlisted-block") == 0 {
                    baton_host::sleep(std::time::Duration::from_micros(100)).await;
                }
                millis(seed * seed).await;
                stage.machines()[0].kill();
            };
            noted.set(futures::join!(stage.mend(0), crash).0.is_err());
            stage.heal();
            within(30_000, stage.whole()).await;
            stage.mend(1).await.unwrap();
            assert_eq!(stage.problems().await, [""; 0]);
        });
        cut_short += u32::from(was_cut.get());
    }
    assert!(cut_short > 2, "only {cut_short} were cut short");
}

/// Until such a block is stored, a replay has no base for it. Harming it again stands for a node
/// that dies before then.
#[test]
fn no_rows_are_put_in_a_block_that_was_lost() {
    for victim in ["free blocks", "a leaf", "a root"] {
        tell_once(Scenario::story(Stack::Sql, 2, 0), async move |stage| {
            let stored = prepare(stage).await;
            let leaf = stored.iter().find(|block| block.has("keptkept")).unwrap();
            // A node's second byte is its level, and it names its tree from byte 8.
            let tree = stored.iter().filter(|it| it.is_allocated(NODE));
            let tree = tree.filter(|it| it.body[8..16] == leaf.body[8..16]);
            let victims = match victim {
                "free blocks" => unused(&stored, 0),
                "a leaf" => vec![leaf],
                _ => Vec::from_iter(tree.max_by_key(|it| it.body[1])),
            };
            lose(stage, &victims).await;
            run(stage, 0, "DROP TABLE kept").await;
            stage.mend(0).await.unwrap();
            fill(stage, 0, "again", 5000).await;
            let before = count(stage, 0, "again").await;
            run(stage, 0, "CHECKPOINT").await;
            flush_staging(stage).await;
            lose(stage, &victims).await;
            assert_eq!(count(stage, 1, "again").await, before, "{victim}");
            stage.mend(1).await.unwrap();
        });
    }
}

#[test]
fn a_block_that_a_cache_still_has_is_stored_again() {
    for node in 0..2 {
        tell_once(Scenario::story(Stack::Sql, 2, 0), async move |stage| {
            let stored = prepare(stage).await;
            let before = count(stage, 0, "kept").await;
            let leaf = stored.iter().rfind(|block| block.has("keptkept")).unwrap();
            leaf.harm(stage);
            assert_eq!(stage.mend(node).await.unwrap(), [leaf.id]);
            cold_start(stage).await;
            assert_eq!(count(stage, 1, "kept").await, before);
        });
    }
}

#[test]
fn a_block_that_storage_still_remembers_is_stored_again_and_no_cache_loses_it() {
    tell_once(Scenario::story(Stack::Sql, 2, 0), async move |stage| {
        let stored = prepare(stage).await;
        cold_start(stage).await;
        // The vacuum's reads would push the leaf out of storage's tiny cache.
        millis(5000).await;
        let before = count(stage, 1, "kept").await;
        let leaf = stored.iter().rfind(|block| block.has("keptkept")).unwrap();
        let id = leaf.id;
        let remind = async move |_: &_, _: &_, storage: &baton_storage::Session| {
            Ok(storage.read_block(id).await.is_ok())
        };
        assert_eq!(baton_sim::blocks::on_node(stage, 0, remind).await, Some(true));
        leaf.harm(stage);
        let is_lost = async move |_: &_, cache: &baton_cache::Cache, _: &_| {
            Ok(cache.lost_version(id).await.is_some())
        };
        assert_eq!(baton_sim::blocks::on_node(stage, 0, is_lost).await, Some(false));
        assert_eq!(stage.mend(0).await.unwrap(), [id]);
        let has_it =
            async move |_: &_, cache: &baton_cache::Cache, _: &_| Ok(cache.try_read(id).is_some());
        assert_eq!(baton_sim::blocks::on_node(stage, 1, has_it).await, Some(true));
        cold_start(stage).await;
        assert_eq!(count(stage, 1, "kept").await, before);
    });
}

#[test]
fn nothing_is_overwritten_while_a_table_has_damage() {
    tell(Stack::Sql, 2, async |stage| {
        let stored = prepare(stage).await;
        let mut victims = unused(&stored, 0);
        let leaves = stored.iter().filter(|block| block.has("keptkept"));
        victims.extend(leaves.skip(3).take(2));
        lose(stage, &victims).await;
        let damaged = stage.observer().verify().await.unwrap().damaged;
        assert_eq!(stage.mend(0).await.unwrap(), []);
        assert_eq!(stage.observer().verify().await.unwrap().damaged, damaged);
        run(stage, 1, "DROP TABLE kept").await;
        stage.mend(0).await.unwrap();
        assert_eq!(stage.problems().await, [""; 0]);
    });
}

#[test]
fn lost_scratch_blocks_are_made_blank() {
    for is_by_check in [true, false] {
        tell(Stack::Sql, 1, async move |stage| {
            stage.write_through(0, 0..8).await;
            let stored = prepare(stage).await;
            // Scratch blocks have the highest addresses.
            let last = &stored.iter().map(|block| &block.file).max().unwrap();
            lose(stage, &Vec::from_iter(stored.iter().filter(|block| block.file == **last))).await;
            if is_by_check {
                assert!(!stage.mend(0).await.unwrap().is_empty());
            } else {
                run(stage, 0, "VACUUM FULL kept").await;
            }
            assert_eq!(stage.problems().await, [""; 0]);
        });
    }
}

/// The block that a node is filling with old versions leaves its cache, and is lost.
#[test]
fn versions_that_follow_the_loss_of_their_block_can_be_read_and_are_erased() {
    for is_by_check in [true, false] {
        let scenario = Scenario { cache_blocks: 256, ..Scenario::story(Stack::Sql, 1, 0) };
        tell_once(scenario, async move |stage| {
            fill(stage, 0, "t", 1).await;
            let update = async |text: &str, times| {
                for _ in 0..times {
                    run(stage, 0, &format!("UPDATE t SET s = '{text}'")).await;
                }
            };
            let (mut old, select) = (connect(stage, 0).await, Query::new("SELECT s FROM t"));
            let begin = Query::new("BEGIN ISOLATION LEVEL REPEATABLE READ");
            old.query(&begin, &[]).await.unwrap();
            old.query(&select, &[]).await.unwrap();
            // Fewer may all stay in the leaf.
            update("former", 24).await;
            fill(stage, 0, "evictor", 3000).await;
            let stored = flushed(stage).await;
            let is_victim = |block: &&Stored| block.id.0 >= 1 << 56 && block.has("former");
            stored.iter().rfind(is_victim).expect("a version block").harm(stage);
            stage.storage.cut_power();
            stage.heal();
            within(5000, stage.whole()).await;
            if is_by_check {
                assert_eq!(stage.mend(0).await.unwrap().len(), 1);
            }

            update("erased", 1).await;
            let mut new = connect(stage, 0).await;
            new.query(&begin, &[]).await.unwrap();
            let seen = new.query(&select, &[]).await.unwrap();
            update("erased", 24).await;
            update("", 1).await;
            let has_spilled = |block: &Stored| block.id.0 >= 1 << 56 && block.has("erased");
            assert!(flushed(stage).await.iter().any(has_spilled));
            let again = new.query(&select, &[]).await.ok();
            new.query(&Query::new("COMMIT"), &[]).await.unwrap();
            old.query(&Query::new("COMMIT"), &[]).await.unwrap();
            run(stage, 0, "VACUUM FULL t").await;
            let is_left = flushed(stage).await.iter().any(|block| block.has("erased"));
            assert_eq!((again, is_left), (Some(seen), false));
        });
    }
}

/// Nothing rebuilds the tree of table locks, though no lock outlasts a cold start.
#[baton_bugs::open_bug("lost-system-block-stops-every-node", "no node serves")]
#[test]
fn the_loss_of_a_block_of_table_locks_keeps_no_node_from_starting() {
    const FIRST_LEAF_OF_TABLE_LOCKS: BlockId = BlockId(101);
    tell_once(Scenario::story(Stack::Sql, 1, 0), async |stage| {
        fill(stage, 0, "kept", 10).await;
        let stored = flushed(stage).await;
        stage.servers().into_iter().for_each(Machine::cut_power);
        stored.iter().find(|block| block.id == FIRST_LEAF_OF_TABLE_LOCKS).unwrap().harm(stage);
        stage.heal();
        let serving = baton_host::timeout(std::time::Duration::from_secs(30), stage.whole());
        assert!(serving.await.is_ok(), "no node serves");
        run(stage, 0, "SELECT * FROM kept").await;
    });
}

/// The block in which a node records the times of its commits leaves its cache, and is lost.
#[test]
fn commits_that_follow_the_loss_of_their_block_of_times_keep_their_life_and_their_times() {
    const TIMESTAMPS: u8 = 1;
    for is_by_check in [true, false] {
        let scenario = Scenario { cache_blocks: 256, ..Scenario::story(Stack::Sql, 1, 0) };
        tell_once(scenario, async move |stage| {
            fill(stage, 0, "evictor", 3000).await;
            fill(stage, 0, "small", 1).await;
            let evict = "SELECT count(*) FROM generate_series(1, 3000, 3) g,
                LATERAL (SELECT s FROM evictor WHERE k = g OFFSET 0) x";
            for _ in 0..3 {
                run(stage, 0, "CHECKPOINT").await;
                run(stage, 0, evict).await;
            }
            let stored = flushed(stage).await;
            let last = stored.iter().map(|block| &block.file).max().unwrap();
            let victims = stored.iter().filter(|it| it.file == *last && it.body[0] == TIMESTAMPS);
            victims.for_each(|victim| victim.harm(stage));
            stage.storage.cut_power();
            stage.heal();
            within(5000, stage.whole()).await;
            if is_by_check {
                assert!(!stage.mend(0).await.unwrap().is_empty());
            }

            let mut reader = connect(stage, 0).await;
            fill(stage, 0, "later", 3000).await;
            let begin = ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM small"];
            for sql in begin {
                reader.query(&Query::new(sql), &[]).await.unwrap();
            }
            run(stage, 0, "DELETE FROM small").await;
            let counts = "SELECT (SELECT count(*) FROM later), (SELECT count(*) FROM small)";
            let counts = reader.query(&Query::new(counts), &[]).await.unwrap();
            assert_eq!(counts, [["3000", "1"]]);
            reader.query(&Query::new("COMMIT"), &[]).await.unwrap();
            stage.mend(0).await.unwrap();
        });
    }
}

#[test]
fn each_lost_block_of_notifications_is_built_anew() {
    const TREE: [u8; 8] = 14u64.to_le_bytes();
    for victim in 0..5 {
        tell_once(Scenario::story(Stack::Sql, 2, 0), async move |stage| {
            let count = stage.scenario.block_size / 20;
            let notify = format!(
                "SELECT pg_notify('c', repeat('n', 99) || g) FROM generate_series(1, {count}) g"
            );
            run(stage, 0, &notify).await;
            millis(5000).await;
            let stored = flushed(stage).await;
            let mut nodes = stored.iter().filter(|it| it.body[0] == NODE && it.body[8..16] == TREE);
            let victim = nodes.nth(victim).unwrap();
            lose(stage, &[victim]).await;
            assert_eq!(stage.mend(0).await.unwrap(), [victim.id]);
            run(stage, 1, &notify).await;
            assert_eq!(stage.problems().await, [""; 0]);
        });
    }
}

#[test]
fn a_lost_block_in_the_middle_of_a_tall_tree_of_notifications_is_built_anew() {
    const TREE: [u8; 8] = 14u64.to_le_bytes();
    let story = async |stage: &Stage| {
        let notify = "SELECT pg_notify('c', repeat('n', 99) || g) FROM generate_series(1, 200) g";
        run(stage, 0, notify).await;
        millis(5000).await;
        let stored = flushed(stage).await;
        let is_between =
            |it: &&Stored| it.is_allocated(NODE) && it.body[1] == 1 && it.body[8..16] == TREE;
        let victim = stored.iter().find(is_between).unwrap();
        lose(stage, &[victim]).await;
        assert_eq!(stage.mend(0).await.unwrap(), [victim.id]);
        run(stage, 1, notify).await;
        assert_eq!(stage.problems().await, [""; 0]);
    };
    tell_once(Scenario::story(Stack::Sql, 2, 0), story);
    expose("lost-inner-block-goes-unnamed", Stack::Sql, 2, story);
}

#[test]
fn lost_receipts_are_given_up_and_only_earlier_lives_outcomes_are_unknown() {
    // The longer reply lies outside its receipt's leaf.
    [0, 1000].into_iter().for_each(lose_a_receipt);
}

fn lose_a_receipt(padding: usize) {
    tell_once(Scenario { proxies: 1, ..Scenario::story(Stack::Sql, 1, 0) }, async move |stage| {
        let die_in_a_transaction = async || {
            let mut session = connect(stage, 0).await;
            session.query(&Query::new("BEGIN"), &[]).await.unwrap();
            let id = session.query(&Query::new("SELECT pg_current_xact_id()::text"), &[]).await;
            cold_start(stage).await;
            let id = &id.unwrap()[0][0];
            Query::new(format!("SELECT outcome('{id}')"))
        };
        let function = "CREATE FUNCTION outcome(id xid8) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            RETURN baton_outcome(id); EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$";
        run(stage, 0, function).await;
        fill(stage, 0, "kept", 1).await;
        let earlier = die_in_a_transaction().await;
        let reply = format!("reverse('ylper tpek a') || repeat(' ', {padding})");
        run(stage, 1, &format!("UPDATE kept SET s = '' RETURNING {reply}")).await;
        millis(5000).await;
        let stored = flushed(stage).await;
        assert!(!stored.iter().any(|it| it.has("a kept reply")));
        // The first life may have left receipts too, whose loss says nothing of its own IDs.
        let is_second_lifes = |it: &&Stored| it.body[13..16] == [2, 0, 0];
        let mut replies = stored.iter().filter(|it| it.is_allocated(NODE) && it.has_a_reply());
        let victim = replies.find(is_second_lifes).unwrap();
        lose(stage, &[victim]).await;
        assert_eq!(stage.mend(0).await.unwrap(), [victim.id]);
        assert_eq!(stage.problems().await, [""; 0]);
        let later = die_in_a_transaction().await;
        let mut session = connect(stage, 0).await;
        assert_eq!(session.query(&later, &[]).await.unwrap(), [["aborted"]]);
        assert_eq!(session.query(&earlier, &[]).await.unwrap(), [["XX001"]]);
    });
}

#[test]
fn a_check_whose_command_has_ended_lets_go_of_its_table() {
    let story = async |stage: &Stage| {
        fill(stage, 0, "kept", 3000).await;
        let mut session = connect(stage, 1).await;
        session.patience *= 10;
        let probe = Query::new("DO $$ BEGIN LOCK kept NOWAIT; END $$");
        let until_locked = async {
            while session.query(&probe, &["55P03"]).await.is_ok() {
                millis(1).await;
            }
        };
        let slow = "CREATE FUNCTION slow(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(0.01) WHERE current_setting('app.hurry', true) IS NULL; RETURN k; END $$";
        let mut builder = connect(stage, 0).await;
        for sql in [slow, "SET app.hurry = on", "CREATE INDEX ON kept (slow(k))"] {
            builder.query(&Query::new(sql), &[]).await.unwrap();
        }
        let is_cut_short =
            matches!(select(pin!(stage.problems()), pin!(until_locked)).await, Either::Right(_));
        assert!(is_cut_short);
        run(stage, 1, "DROP TABLE kept").await;
    };
    tell(Stack::Sql, 2, story);
    expose("check-outlives-its-command", Stack::Sql, 2, story);
}

#[test]
fn a_damaged_stream_costs_only_the_slots_that_have_yet_to_read() {
    // Short chunks lie in leaves, and long ones in overflow.
    for (rows, rounds) in [(1, 200), (50, 20)] {
        tell(Stack::Sql, 2, async move |stage| {
            let ask =
                async |text: &str| sql::ask_at(stage.sql_address(1), text).await.concat().join(" ");
            ask("CREATE TABLE t (s bytea); CREATE PUBLICATION p FOR TABLE t").await;
            for slot in ["behind", "current"] {
                ask(&format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"))
                    .await;
            }
            for _ in 0..rounds {
                ask(&format!(
                    "INSERT INTO t SELECT sha512(g::text::bytea) FROM generate_series(1, {rows}) g"
                ))
                .await;
                ask("SELECT pg_current_wal_lsn()").await;
            }
            let advance = "SELECT pg_replication_slot_advance('current', pg_current_wal_lsn())";
            ask(advance).await;
            let stored = flushed(stage).await;
            // Each chunk is a frame of zstd.
            let is_chunk = |it: &&Stored| it.body.windows(4).any(|it| it == b"\x28\xB5\x2F\xFD");
            let chunks = Vec::from_iter(stored.iter().filter(is_chunk));
            lose(stage, &[chunks[chunks.len() / 2]]).await;
            assert_eq!(stage.mend(0).await.unwrap().len(), 1);
            assert_eq!(stage.problems().await, [""; 0]);
            let status = "SELECT wal_status FROM pg_replication_slots ORDER BY slot_name";
            let before = ask("SELECT pg_current_wal_lsn()").await;
            ask("INSERT INTO t VALUES ('later')").await;
            assert_eq!(ask(&format!("SELECT pg_current_wal_lsn() > '{before}'")).await, "t");
            ask(advance).await;
            assert_eq!(ask(status).await, "lost reserved");
        });
    }
}

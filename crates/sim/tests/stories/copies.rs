//! A copy of the database runs beside the original, and storage moves while a node is frozen.

use baton_model::{Member, NodeId, Slot, View};
use baton_node::OperatorError;
use baton_sim::checks::Checker;
use baton_sim::{Scenario, Stack, secret};
use baton_storage::Swap;

use crate::stage::*;

fn mirrored(seed: u64) -> Scenario {
    Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 3, seed) }
}

#[test]
fn snapshots_of_three_mirrors_become_a_database_of_their_own() {
    let story = async |stage: &Stage| {
        stage.mirrors_whole().await;
        let copy = stage.start_snapshot();
        let storage = within(2000, copy.connect()).await;
        copy.start_node(0);
        within(2000, storage.view()).await;
        within(500, stage.write_through(0, 0..8)).await;
        assert_ne!(storage.database(), stage.observer().database());
    };
    (0..3).for_each(|seed| tell_once(mirrored(seed), story));
    expose_in("copies-follow-their-saved-seats", mirrored, story);
}

#[test]
fn a_node_of_a_copy_lends_the_original_no_vote() {
    for is_restored in [true, false] {
        let story = async move |stage: &Stage| {
            let copy = match is_restored {
                true => stage.start_restored_backup().await.expect("the backup succeeds"),
                false => stage.start_snapshot(),
            };
            stage.machine(1).kill();
            copy.take_over_machine(2);
            millis(3000).await;
            assert!(stage.current(0).is_none(), "one node of three serves");
        };
        tell(Stack::Sql, 3, story);
        let violation = expose("nodes-count-a-copys-heartbeats", Stack::Sql, 3, story);
        assert!(violation.detail.contains("one node of three"), "{violation}");
    }
}

#[test]
fn a_life_of_a_copy_gets_no_link_in_place_of_the_originals_life_of_that_number() {
    let story = async |stage: &Stage| {
        stage.machine(2).kill();
        stage.whole().await;
        let copy = stage.start_snapshot();
        let storage = copy.connect().await;
        copy.start_node(2);
        let mut roster = storage.roster();
        while roster.joiners.is_empty() {
            roster = storage.watch(&roster).await;
        }
        // No node would consent to this, so the story admits it by itself.
        let (joiner, mut next) = (roster.joiners[0].clone(), View::clone(&roster.view));
        (next.number, next.last_life) = (next.number.next(), next.last_life.next());
        next.members.push(Member {
            life: next.last_life,
            node: NodeId(3),
            slot: Slot(9),
            admitted: next.number,
            token: joiner.token,
            sql: joiner.sql,
            peer: joiner.peer,
            levels: baton_model::Levels::SUPPORTED,
        });
        let life = next.last_life;
        assert_eq!(storage.swap_view(next, &roster.joiners).await, Ok(Swap::Installed));
        millis(20).await;
        stage.start_node(2);
        within(1000, stage.write_through(2, 0..64)).await;
        assert_eq!(stage.current(2).map(|(life, _)| life.id()), Some(life));
    };
    tell(Stack::Blocks, 3, story);
    expose("nodes-take-a-copys-links", Stack::Blocks, 3, story);
}

#[test]
fn a_node_that_knows_no_address_of_storage_any_more_asks_its_peers() {
    let growing = |seed| Scenario { grows: true, ..mirrored(seed) };
    let story = async |stage: &Stage| {
        stage.machine(0).pause();
        stage.add_mirrors();
        stage.mirrors_whole().await;
        stage.storage.kill();
        stage.reseat(stage.storage).disk().restore(stage.storage.disk().image());
        stage.start_storage();
        stage.mirrors_whole().await;
    };
    (0..3).for_each(|seed| tell_once(growing(seed), story));
    let violation = expose_in("nodes-never-ask-where-storage-is", growing, story);
    assert_eq!(violation.checker, Checker::Progress);
}

#[test]
fn the_nodes_that_a_copys_view_names_do_not_obey_its_operator() {
    let story = async |stage: &Stage| {
        let storage = stage.start_snapshot().connect().await;
        for member in &storage.view().await.members {
            let answer = baton_node::reset_password(&storage, &member.peer, &secret(), "new").await;
            assert!(matches!(answer, Err(OperatorError::OtherStorage)), "{answer:?}");
        }
    };
    tell(Stack::Sql, 3, story);
    tell_once(mirrored(0), story);
    expose("nodes-obey-a-copys-operator", Stack::Sql, 3, story);
}

/// Its consumer may have seen commits that the backup lacks.
#[test]
fn a_restore_loses_every_slot_and_uses_no_position_again() {
    let story = async |stage: &Stage| {
        let original = stage.sql_address(0);
        let make = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
        baton_sim::sql::ask_at(original, "CREATE PUBLICATION p FOR ALL TABLES").await;
        baton_sim::sql::ask_at(original, make).await;
        let copy = stage.start_restored_backup().await.expect("the backup succeeds");
        let [restored, ..] = [0, 1, 2].map(|node| copy.start_node(node));
        let look = "SELECT pg_current_wal_lsn() > '1000/0'; SELECT wal_status, pg_current_wal_lsn() > '1000/0' FROM pg_replication_slots";
        assert_eq!(
            baton_sim::sql::ask_at(restored, look).await,
            [["lost", "t"]],
            "the slot is kept"
        );
        assert_eq!(baton_sim::sql::ask_at(original, look).await, [["reserved", "f"]]);
    };
    tell(Stack::Sql, 3, story);
    let violation = expose("feed-rule-2-restore-unnoticed", Stack::Sql, 3, story);
    assert!(violation.detail.contains("the slot is kept"), "{violation}");
}

//! A node that has been left behind, and does not know it yet.

use baton_host::{now, spawn_task};
use baton_model::Version;
use baton_sim::checks::Checker;
use baton_sim::history::Ending;
use baton_sim::{Stack, blocks};

use crate::stage::*;

async fn a_paused_node_wakes_with_work_pending(stage: &Stage) {
    let own = mastered_by(stage, 0).await;
    let (dirty, committing) = (own[0], own[1]);
    put(stage, 0, dirty).await;
    put(stage, 0, committing).await;

    let to_storage = stage.machine(0).link_to(stage.storage);
    to_storage.hold();
    let [a, b, c] = [(); 3].map(|()| stage.clone());
    let block_write = spawn_task(async move { checkpoint(&a, 0).await });
    millis(2).await;
    let id = stage.history().begin(0, now());
    let commit = spawn_task(async move { blocks::try_write(&b, 0, id, vec![committing]).await });
    millis(2).await;
    assert_eq!(stage.history().attempt(id).ending, Ending::Unknown);
    stage.machine(0).pause();
    to_storage.reverse().hold();
    evicted(stage, 0).await;

    blocks::settle(stage, id, committing).await;
    put(stage, 1, dirty).await;
    put(stage, 1, committing).await;
    assert!(checkpoint(stage, 1).await);
    let read = spawn_task(async move { blocks::try_read(&c, 0, dirty).await });
    millis(1).await;
    stage.machine(0).resume();
    to_storage.heal();
    millis(30).await;
    to_storage.reverse().heal();

    assert_eq!((commit.await, block_write.await, read.await), (false, false, None));
    assert_eq!(stored_version(stage, 1, dirty).await, Version(2));
    stage.whole().await;
    assert_eq!(get(stage, 0, committing).await, 2);
}

#[test]
fn a_paused_node_wakes_after_its_eviction_with_a_commit_a_read_and_a_block_write_pending() {
    let story = a_paused_node_wakes_with_work_pending;
    tell(Stack::Blocks, 3, story);
    assert_eq!(expose("rule-1-no-fence", Stack::Blocks, 3, story).checker, Checker::Fencing);
    expose("rule-5-life-goes-on", Stack::Blocks, 3, story);
}

async fn nodes_come_and_go_during_a_partition(stage: &Stage) {
    stage.machine(4).kill();
    stage.whole().await;
    stage.partition(&[0], false);
    stage.start_node(4);
    stage.ask_to_leave(3);
    within(2000, evicted(stage, 0)).await;
    for _ in 0..20 {
        millis(100).await;
        assert!(stage.view().await.members.iter().all(|member| member.node.0 != 1));
        within(1000, stage.write_through(4, 0..4)).await;
    }
}

#[test]
fn a_join_and_a_leave_during_a_partition_give_the_minority_no_way_back() {
    tell(Stack::Blocks, 5, nodes_come_and_go_during_a_partition);
}

async fn only_a_minority_reaches_storage(stage: &Stage) {
    let before = stage.view().await;
    stage.partition(&[1, 2], true);
    millis(3000).await;
    assert_eq!(stage.view().await, before);
    assert!(!try_put(stage, 0, 0).await);
}

#[test]
fn a_minority_refuses_writes_even_if_it_alone_reaches_storage() {
    tell(Stack::Blocks, 3, only_a_minority_reaches_storage);
    expose("rule-4-minority-consents", Stack::Blocks, 3, only_a_minority_reaches_storage);
}

#[test]
fn a_second_process_with_a_members_id_takes_over_only_from_a_silent_one() {
    tell(Stack::Blocks, 3, async |stage| {
        put(stage, 0, 0).await;
        let before = stage.view().await;
        stage.start_twin(0);
        millis(2000).await;
        assert_eq!(stage.view().await, before);

        stage.machine(0).pause();
        let peer = stage.peer_address(0);
        stage
            .wait_for_view(|view| {
                view.members.len() == 3 && view.members.iter().all(|m| m.peer != peer)
            })
            .await;
        stage.machine(0).resume();
        assert!(!try_put(stage, 0, 0).await);
        assert_eq!(get(stage, 1, 0).await, 1);
    });
}

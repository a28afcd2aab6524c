//! Inserts that are made on another node (rule 24), and what may befall them.

use baton_host::{sleep, timeout};
use baton_simhost::times_reached;
use baton_transactions::*;

use crate::harness::*;

/// A key above all that are used to warm up, and so in the table's last leaf.
const NEW: u32 = 1_000_000;
const DONE: Result<Inserted> = Ok(Inserted::Done);

/// Has all nodes insert rising keys in turn, until two of them post those to the third.
async fn hot_edge(cluster: &Cluster) -> Parties {
    let mut clients: [Client; 3] = cluster.clients(Isolation::ReadCommitted).await;
    for round in 1..1000 {
        let before = clients.each_ref().map(|client| client.statistics().posts);
        for (node, client) in clients.iter().enumerate() {
            assert_eq!(client.insert(3 * round + node as u32, 0).await, DONE);
            client.commit().await.unwrap();
        }
        let has_posted = |node: usize| clients[node].statistics().posts > before[node];
        // By then the plan has long settled, and will outlast any of these stories.
        if let ([holder], 200..) =
            (&Vec::from_iter((0..3).filter(|&it| !has_posted(it)))[..], round)
        {
            clients.rotate_left(*holder);
            let [holder, sender, third] = clients;
            return Parties { holder, sender, third };
        }
    }
    panic!("nothing is posted");
}

fn catches(bugs: &[&str], story: impl AsyncFn(Cluster) + Copy + 'static) {
    let config =
        || Config { queue_for_posts: 1e-6, placement_period: millis(100), ..Config::tiny() };
    catches_with(config, bugs, story);
}

#[test]
fn a_right_edge_stays_with_its_holder_which_also_stamps_it() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        let (before, splits) =
            (sender.statistics(), times_reached("post: the holder splits a leaf"));
        for at in NEW..NEW + 100 {
            let client = if at % 2 == 0 { &sender } else { &third };
            assert_eq!(client.insert(at, 7).await, DONE);
            client.commit().await.unwrap();
        }
        assert!(times_reached("post: the holder splits a leaf") > splits + 5);
        assert_eq!(sender.statistics().posts, before.posts + 50);
        assert_eq!(sender.statistics().refused_posts, before.refused_posts);

        sleep(millis(5)).await;
        let questions = third.statistics().questions;
        for reader in [&third, &holder] {
            assert_eq!(reader.scan().await.unwrap().iter().filter(|it| it.1 == 7).count(), 100);
        }
        assert_eq!(third.statistics().questions, questions);
    });
}

/// The younger could be waiting for one of the older's leaves in turn.
#[test]
fn a_pipelines_post_does_not_wait_for_a_leaf_that_a_younger_one_keeps() {
    catches(&["post-is-as-old-as-its-arrival"], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        let gather = |client: &Client, at: u32| {
            let (transaction, tree) = (client.transaction(), client.tree);
            client.call(async move |connection| {
                transaction.set_course(true, []);
                connection.gather(transaction.statement().prefetch(tree, &key(at), true)).await;
            })
        };
        let let_time_pass = async || {
            assert_eq!(holder.set(300, 0).await, WRITTEN);
            holder.commit().await.unwrap();
            sleep(millis(60)).await;
        };
        gather(&sender, 1).await;
        let_time_pass().await;
        gather(&third, NEW + 1).await;
        let_time_pass().await;
        let posts = sender.statistics().posts;
        assert_eq!(timeout(millis(30), sender.insert(NEW, 1)).await.ok(), Some(DONE));
        assert_eq!(sender.statistics().posts, posts + 1);
    });
}

#[test]
fn a_posted_insert_is_seen_by_its_sender_alone_and_keeps_its_key() {
    catches(&["rule-24-insert-posted-over-a-cell"], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        assert_eq!(sender.insert(NEW, 1).await, DONE);
        assert_eq!((sender.get(NEW).await, holder.get(NEW).await), (Ok(Some(1)), Ok(None)));
        let rival = third.insert(NEW, 2).blocks().await;
        sender.commit().await.unwrap();
        assert!(matches!(rival.await, Ok(Inserted::Duplicate(_))));
        assert!(times_reached("post: it is refused") > 0);
    });
}

#[test]
fn a_sender_does_not_queue_behind_those_who_wait_for_its_own_row() {
    catches(&["adder-joins-its-line-unseen"], async |cluster| {
        let Parties { sender, .. } = hot_edge(&cluster).await;
        assert_eq!(sender.insert(NEW, 1).await, DONE);
        let mut waiting = Vec::new();
        // The line is kept on its first waiter's node, which has a hint of it once another node has joined.
        let own = cluster.nodes.iter().position(|it| it.machine == sender.machine).unwrap();
        for node in [own, own, own + 1, own + 2] {
            let rival = cluster.client(node).await;
            rival.begin(Isolation::ReadCommitted);
            waiting.push((rival.insert(NEW, 2).blocks().await, rival));
        }
        assert_eq!(timeout(millis(200), sender.set(NEW, 3)).await.ok(), Some(Ok(Found::Row(()))));
        sender.commit().await.unwrap();
        for (insert, _rival) in waiting {
            assert!(matches!(insert.await, Ok(Inserted::Duplicate(it)) if number(&it.value) == 3));
        }
    });
}

#[test]
fn a_sender_reads_and_locks_its_row_without_its_leaf_until_it_changes_it() {
    catches(&["rule-24-post-hides-a-later-write"], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        let by_its_statement = sender.run(async |statement, tree| {
            assert_eq!(statement.insert(tree, &key(NEW), &row(1)).await, DONE);
            statement.get(tree, &key(NEW), Sight::Snapshot).await
        });
        assert!(matches!(by_its_statement.await, Ok(None)));
        assert_eq!(sender.insert(NEW + 1, 2).await, DONE);

        sender.hold_link_to(holder.machine);
        let touch = async {
            assert_eq!(sender.get(NEW + 1).await, Ok(Some(2)));
            let locked = sender.lock(NEW + 1, RowLock::Update, Wait::Block).await;
            assert!(matches!(locked, Ok(Found::Row(it)) if number(&it.value) == 2));
        };
        assert!(timeout(millis(20), touch).await.is_ok(), "it has asked for the leaf");
        baton_simhost::heal_network();

        let savepoint = sender.transaction().savepoint();
        assert_eq!(sender.insert(NEW + 2, 3).await, DONE);
        assert_eq!(sender.set(NEW, 5).await, Ok(Found::Row(())));
        assert_eq!(sender.delete(NEW + 1).await, Ok(Found::Row(())));
        assert_eq!((sender.get(NEW).await, sender.get(NEW + 1).await), (Ok(Some(5)), Ok(None)));
        assert!(matches!(
            sender.lock(NEW + 1, RowLock::KeyShare, Wait::Block).await,
            Ok(Found::Absent)
        ));
        sender.rollback_to(savepoint).await.unwrap();
        for (at, value) in [(NEW, Some(1)), (NEW + 1, Some(2)), (NEW + 2, None)] {
            assert_eq!(sender.get(at).await, Ok(value));
        }
        sender.commit().await.unwrap();
        assert!(third.scan().await.unwrap().ends_with(&[(NEW, 1), (NEW + 1, 2)]));
    });
}

#[test]
fn a_run_of_rows_is_posted_up_to_its_first_duplicate() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, .. } = hot_edge(&cluster).await;
        assert_eq!(holder.insert(NEW + 2, 0).await, DONE);
        holder.commit().await.unwrap();
        let posts = sender.statistics().posts;
        let left = sender.run(async |statement, tree| {
            let (keys, value) = ([0, 1, 2, 3].map(|it| key(NEW + it)), row(1));
            let mut rows = &keys.each_ref().map(|key| (&key[..], &value[..]))[..];
            let inserted = statement.insert_all(tree, &mut rows).await?;
            Ok((inserted == Inserted::Done, rows.len()))
        });
        assert_eq!((left.await, sender.statistics().posts), (Ok((false, 2)), posts + 1));
        sender.commit().await.unwrap();
        assert!(holder.scan().await.unwrap().ends_with(&[(NEW, 1), (NEW + 1, 1), (NEW + 2, 0)]));
    });
}

#[test]
fn a_commit_does_not_outlive_a_post_that_its_holder_never_stored() {
    catches(&["rule-24-post-answered-before-durable"], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        holder.hold_link_to(cluster.bed.storage);
        let paying = async {
            assert_eq!(sender.insert(NEW, 1).await, DONE);
            sender.commit().await.unwrap();
        };
        let dying = async {
            sleep(millis(20)).await;
            holder.machine.kill();
            holder.machine.link_to(cluster.bed.storage).reset_connections();
        };
        futures::join!(paying, dying);
        assert_eq!(third.get(NEW).await, Ok(Some(1)));
    });
}

#[test]
fn a_post_that_a_dead_holder_stored_is_not_taken_for_a_duplicate() {
    catches(&["rule-24-unanswered-post-called-refused"], async |cluster| {
        let parties = hot_edge(&cluster).await;
        assert_eq!(with_no_answer(&parties, || parties.sender.insert(NEW, 1)).await, DONE);
        assert_eq!(times_reached("post: it is found in a dead holder's leaf"), 1);
        parties.sender.commit().await.unwrap();
        assert_eq!(parties.third.get(NEW).await, Ok(Some(1)));
    });
}

#[test]
fn a_duplicate_is_not_taken_for_a_post_that_a_dead_holder_stored() {
    catches(&["rule-24-own-key-posted-again"], async |cluster| {
        let parties = hot_edge(&cluster).await;
        assert_eq!(parties.sender.insert(NEW, 1).await, DONE);
        let again = with_no_answer(&parties, || parties.sender.insert(NEW, 2)).await;
        assert!(matches!(again, Ok(Inserted::Duplicate(_))));
    });
}

#[test]
fn a_dead_senders_posts_are_void() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        assert_eq!(sender.insert(NEW, 1).await, DONE);
        let rival = third.insert(NEW, 2).blocks().await;
        sender.machine.kill();
        assert_eq!(rival.await, DONE);
        third.commit().await.unwrap();
        assert_eq!(holder.get(NEW).await, Ok(Some(2)));
    });
}

#[test]
fn a_rollback_to_a_savepoint_undoes_the_posts_since() {
    catches(&["rule-24-savepoint-keeps-posts"], async |cluster| {
        let Parties { sender, third, .. } = hot_edge(&cluster).await;
        assert_eq!(sender.insert(NEW, 1).await, DONE);
        let savepoint = sender.transaction().savepoint();
        assert_eq!(sender.insert(NEW + 1, 1).await, DONE);
        sender.rollback_to(savepoint).await.unwrap();
        sender.commit().await.unwrap();
        assert_eq!((third.get(NEW).await, third.get(NEW + 1).await), (Ok(Some(1)), Ok(None)));
    });
}

/// Holds up what the sender posts, while it can read the leaf without asking.
async fn hold_up_posts(Parties { holder, sender, .. }: &Parties) {
    for _ in 0..3 {
        sleep(millis(50)).await;
        assert_eq!(sender.get(NEW).await, Ok(None));
    }
    sender.hold_link_to(holder.machine);
}

/// Leaves the sender's insert on its way to the holder.
async fn abandon_a_post(parties @ Parties { sender, .. }: &Parties) {
    hold_up_posts(parties).await;
    let inserting = sender.run(async |statement, tree| {
        Ok(timeout(millis(5), statement.insert(tree, &key(NEW), &row(1))).await.is_err())
    });
    assert_eq!(inserting.await, Ok(true));
}

/// Runs `work`, and lets the abandoned post arrive a little later.
async fn before_it_arrives<T>(work: impl Future<Output = T>) -> T {
    let arriving = async {
        sleep(millis(30)).await;
        baton_simhost::heal_network();
        sleep(millis(30)).await;
    };
    futures::join!(work, arriving).0
}

#[test]
fn a_rollback_to_a_savepoint_waits_for_a_post_that_is_under_way() {
    catches(&["rule-24-post-undone-before-its-answer"], async |cluster| {
        let parties @ Parties { sender, third, .. } = &hot_edge(&cluster).await;
        let savepoint = sender.transaction().savepoint();
        abandon_a_post(parties).await;
        before_it_arrives(sender.rollback_to(savepoint)).await.unwrap();
        sender.commit().await.unwrap();
        assert_eq!(third.get(NEW).await, Ok(None));
    });
}

#[test]
fn a_commit_waits_for_a_post_that_is_under_way() {
    catches(&["rule-24-commit-before-a-posts-answer"], async |cluster| {
        let parties @ Parties { sender, .. } = &hot_edge(&cluster).await;
        abandon_a_post(parties).await;
        let committing = async {
            sender.commit().await.unwrap();
            sender.get(NEW).await
        };
        assert_eq!(before_it_arrives(committing).await, Ok(Some(1)));
    });
}

#[test]
fn a_late_post_to_a_dropped_tree_does_no_harm() {
    catches(&[], async |cluster| {
        let parties @ Parties { holder, sender, third } = &hot_edge(&cluster).await;
        abandon_a_post(parties).await;
        let tree = cluster.tree;
        let dropping = third.call(async move |it| it.database().forest().drop_tree(tree).await);
        before_it_arrives(dropping).await.unwrap();
        sender.rollback();
        sleep(millis(500)).await;
        assert_eq!(holder.get(NEW).await, Err(Error::TreeDropped));
        assert!(cluster.nodes.iter().all(|node| !node.life.is_ended()));
    });
}

impl Client {
    fn insert_entry(&self, at: u32) -> Step<Result<Inserted>> {
        self.run(async move |statement, tree| statement.insert_entry(tree, &key(at), &row(1)).await)
    }
}

#[test]
fn an_entry_needs_no_answer_until_its_transaction_reads_it() {
    catches(&["rule-24-deferred-post-left-to-the-commit"], async |cluster| {
        let parties @ Parties { sender, .. } = &hot_edge(&cluster).await;
        hold_up_posts(parties).await;
        assert_eq!(timeout(millis(20), sender.insert_entry(NEW)).await.ok(), Some(DONE));
        assert_eq!(before_it_arrives(sender.get(NEW)).await, Ok(Some(1)));
    });
}

#[test]
fn an_entry_whose_holder_dies_is_made_by_its_commit() {
    catches(&["rule-24-deferred-post-taken-for-made"], async |cluster| {
        let parties @ Parties { holder, sender, third } = &hot_edge(&cluster).await;
        holder.hold_link_to(sender.machine);
        assert_eq!(sender.insert_entry(NEW).await, DONE);
        sleep(millis(10)).await;
        sender.hold_link_to(holder.machine);
        assert_eq!(sender.insert_entry(NEW + 1).await, DONE);
        with_no_answer(parties, || sender.commit()).await.unwrap();
        assert!(third.scan().await.unwrap().ends_with(&[(NEW, 1), (NEW + 1, 1)]));
    });
}

#[test]
fn a_refused_entry_outlasts_a_rollback_to_a_later_savepoint() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        assert_eq!(holder.insert(NEW, 0).await, DONE);
        assert_eq!(sender.insert_entry(NEW).await, DONE);
        sleep(millis(10)).await;
        holder.rollback();
        let savepoint = sender.transaction().savepoint();
        assert_eq!(sender.delete(NEW).await, WRITTEN);
        assert!(times_reached("post: its sender makes it after all") > 0);
        sender.rollback_to(savepoint).await.unwrap();
        sender.commit().await.unwrap();
        assert_eq!(third.get(NEW).await, Ok(Some(1)));
    });
}

#[test]
fn but_not_one_to_an_earlier_savepoint_after_that() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = hot_edge(&cluster).await;
        assert_eq!(holder.insert(NEW, 0).await, DONE);
        let outer = sender.transaction().savepoint();
        assert_eq!(sender.insert_entry(NEW).await, DONE);
        sleep(millis(10)).await;
        holder.rollback();
        let inner = sender.transaction().savepoint();
        assert_eq!(sender.get(NEW).await, Ok(Some(1)));
        assert!(times_reached("post: its sender makes it after all") > 0);
        sender.rollback_to(inner).await.unwrap();
        sender.rollback_to(outer).await.unwrap();
        sender.commit().await.unwrap();
        assert_eq!(third.get(NEW).await, Ok(None));
    });
}

impl Client {
    fn delete_entry(&self, at: u32) -> Step<Result<()>> {
        self.run(async move |statement, tree| statement.delete_entry(tree, &key(at)).await)
    }
}

/// A hot edge with the committed entries `NEW` and `NEW + 1`.
async fn edge_with_entries(cluster: &Cluster) -> Parties {
    let parties = hot_edge(cluster).await;
    for at in [NEW, NEW + 1] {
        assert_eq!(parties.holder.insert(at, 1).await, DONE);
    }
    parties.holder.commit().await.unwrap();
    parties
}

#[test]
fn an_entry_is_deleted_and_swept_where_its_leaf_is() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = edge_with_entries(&cluster).await;
        sender.hold_link_to(holder.machine);
        assert_eq!(timeout(millis(20), sender.delete_entry(NEW)).await.ok(), Some(Ok(())));
        baton_simhost::heal_network();
        sleep(millis(10)).await;
        assert_eq!((sender.get(NEW).await, third.get(NEW).await), (Ok(None), Ok(Some(1))));
        sender.commit().await.unwrap();
        assert_eq!(third.get(NEW).await, Ok(None));
        assert_eq!(times_reached("post: its sender makes it after all"), 0);

        sleep(millis(500)).await;
        let is_swept = holder.run(async |statement, tree| {
            let forest = statement.transaction().connection().database().forest();
            Ok(forest.read(tree, &key(NEW)).await?.get(&key(NEW)).is_none())
        });
        assert_eq!(is_swept.await, Ok(true));
    });
}

#[test]
fn a_posted_delete_leaves_anothers_intent_alone() {
    catches(&["rule-24-delete-posted-over-an-intent"], async |cluster| {
        let Parties { holder, sender, third } = edge_with_entries(&cluster).await;
        assert_eq!(holder.set(NEW, 2).await, WRITTEN);
        sender.delete_entry(NEW).await.unwrap();
        let committing = sender.commit().blocks().await;
        holder.commit().await.unwrap();
        assert_eq!((committing.await, third.get(NEW).await), (Ok(()), Ok(None)));
    });
}

#[test]
fn an_entry_may_come_and_go_between_savepoints() {
    catches(&[], async |cluster| {
        let Parties { sender, third, .. } = edge_with_entries(&cluster).await;
        assert_eq!(sender.insert_entry(NEW + 2).await, DONE);
        let savepoint = sender.transaction().savepoint();
        for at in [NEW + 2, NEW, NEW + 1] {
            sender.delete_entry(at).await.unwrap();
        }
        assert_eq!(times_reached("post: it deletes an entry"), 3);
        assert_eq!(sender.insert_entry(NEW).await, DONE);
        assert!(sender.scan().await.unwrap().ends_with(&[(NEW, 1)]));
        sender.rollback_to(savepoint).await.unwrap();
        sender.commit().await.unwrap();
        assert!(third.scan().await.unwrap().ends_with(&[(NEW, 1), (NEW + 1, 1), (NEW + 2, 1)]));
    });
}

#[test]
fn a_delete_whose_holder_dies_is_made_by_its_commit() {
    catches(&["rule-24-deferred-post-taken-for-made"], async |cluster| {
        let parties @ Parties { holder, sender, third } = &edge_with_entries(&cluster).await;
        holder.hold_link_to(sender.machine);
        sender.delete_entry(NEW).await.unwrap();
        sleep(millis(10)).await;
        sender.hold_link_to(holder.machine);
        sender.delete_entry(NEW + 1).await.unwrap();
        with_no_answer(parties, || sender.commit()).await.unwrap();
        assert_eq!((third.get(NEW).await, third.get(NEW + 1).await), (Ok(None), Ok(None)));
    });
}

#[test]
fn a_rows_leaves_come_side_by_side() {
    catches(&["leaves-fetched-one-by-one"], async |cluster| {
        let (near, far) = (cluster.client(0).await, cluster.client(1).await);
        let mut trees = Vec::new();
        for _ in 0..8 {
            trees.push(cluster.create_tree().await);
        }
        let write = async |client: &Client, at: u32, are_named: bool| {
            let trees = trees.clone();
            let writing = client.run(async move |statement, _| {
                let (began, named) = (baton_host::now(), trees.iter().filter(|_| are_named));
                let keys = || named.map(|&tree| (tree, key(at).to_vec())).collect();
                let work = std::pin::pin!(async {
                    for &tree in &trees {
                        assert_eq!(statement.insert(tree, &key(at), &row(0)).await, DONE);
                    }
                });
                statement.writing_side_by_side(keys, work).await;
                Ok(began.elapsed())
            });
            let took = writing.await.unwrap();
            client.commit().await.unwrap();
            took
        };
        write(&far, 1, false).await;
        let one_by_one = write(&near, 2, false).await;
        let side_by_side = write(&far, 3, true).await;
        assert!(side_by_side < one_by_one / 2, "{side_by_side:?} against {one_by_one:?}");
    });
}

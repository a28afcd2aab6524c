//! Commits, replies and outcome look-ups that race crashes, pauses and cuts.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_model::BlockId;
use baton_simhost::{Delay, Machine};
use baton_transactions::Isolation::{ReadCommitted, RepeatableRead};
use baton_transactions::*;

use crate::harness::*;

const IDS_PER_OUTCOME_BLOCK: u64 = 21 * 56;

/// Starts a commit of 1 → 11.
async fn start_commit(client: &Client) -> (Xid, Step<Result<(), CommitError>>) {
    assert_eq!(client.set(1, 11).await, WRITTEN);
    (client.transaction().xid().unwrap(), client.commit())
}

/// Lets a commit get its timestamp, and then keeps its record from reaching storage.
async fn hold_commit(cluster: &Cluster, client: &Client) -> (Xid, Step<Result<(), CommitError>>) {
    let link = client.machine.link_to(cluster.bed.storage);
    link.reverse().set_delay(Delay::micros(5000, 5000));
    let started = start_commit(client).await;
    sleep(millis(3)).await;
    link.hold();
    sleep(millis(60)).await;
    started
}

#[test]
fn a_life_that_has_the_number_of_a_lost_one_does_not_answer_for_its_transactions() {
    catches(&["lives-count-from-zero"], async |mut cluster| {
        let mut histories = Vec::new();
        cluster.nodes.iter().for_each(|node| node.machine.kill());
        let (storage, config) = (cluster.bed.storage, cluster.bed.config.clone());
        let snapshot = storage.disk().image();
        for _ in 0..2 {
            storage.kill();
            storage.disk().restore(snapshot.clone());
            cluster.bed = baton_testbed::Cluster::on(storage, BLOCK_SIZE, config.clone(), |it| it);
            cluster.cold_start().await;
            let (client, mut committed) = (cluster.client(0).await, Vec::new());
            for node in 0..30 {
                let (xid, commit) = start_commit(&cluster.client(node).await).await;
                assert_eq!(commit.await, Ok(()));
                committed.push(xid);
            }
            histories.push((client, committed));
        }
        let [(_, lost), (client, kept)] = &histories[..] else { unreachable!() };
        assert!(lost.iter().any(|xid| xid.life() == kept[0].life()));
        for &xid in lost {
            let outcome = client.outcome(xid).await;
            assert!(matches!(outcome, Ok(Status::Aborted) | Err(Error::FutureXid(_))));
        }
    });
}

/// Otherwise a backup's cut could fall between the two.
#[test]
fn a_notifying_commit_is_not_durable_before_one_that_listeners_hear_first() {
    catches(&["notifications-durable-in-any-order"], async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        for client in [&a, &b] {
            let notify = client.run(async |statement, _| {
                let channel = Channel { realm: 0, name: "jobs".into() };
                let notification = Notification { channel, payload: String::new(), sender: 0 };
                statement.transaction().notify(&[&notification]).await
            });
            notify.await.unwrap();
        }
        sleep(millis(50)).await;
        let link = a.machine.link_to(cluster.bed.storage);
        link.reverse().set_delay(Delay::micros(30_000, 30_000));
        let (xid, first) = (a.transaction().xid().unwrap(), a.commit());
        // The answer waits from the moment at which the commit asks for its timestamp.
        while timeout(millis(5), b.status(xid)).await.is_ok() {}
        link.hold();
        let second = b.commit().blocks().await;
        link.heal();
        assert_eq!((first.await, second.await), (Ok(()), Ok(())));
    });
}

#[test]
fn the_question_aborts_a_transaction_that_has_not_reached_its_commit() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(a.set(1, 11).await, WRITTEN);
        let xid = a.transaction().xid().unwrap();
        assert_eq!(b.status(xid).await, Ok(Status::InProgress));
        assert_eq!(b.outcome(xid).await, Ok(Status::Aborted));
        assert_eq!(b.add(1, 5).await, WRITTEN);
        assert_eq!(a.get(1).await, Err(Error::AbortedByQuestion));
        assert_eq!(a.commit().await, Err(Error::AbortedByQuestion.into()));
        assert_eq!(b.get(1).await, Ok(Some(15)));
        for future in [Xid(xid.0 + 1000), Xid(xid.0 << 8)] {
            assert_eq!(b.outcome(future).await, Err(Error::FutureXid(future)));
        }
    });
}

#[test]
fn the_next_id_goes_to_the_next_writer_unless_it_is_asked_about_first() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        let xid = a.connection.next_xid();
        assert_eq!(a.get(1).await, Ok(Some(10)));
        a.commit().await.unwrap();
        assert_eq!(a.connection.next_xid(), xid);
        let (used, commit) = start_commit(&a).await;
        assert_eq!((used, commit.await), (xid, Ok(())));
        assert_eq!(b.outcome(xid).await, Ok(Status::Committed));

        assert_eq!(b.outcome(a.connection.next_xid()).await, Ok(Status::Aborted));
        assert_eq!(a.set(1, 12).await, Err(Error::AbortedByQuestion));
        a.rollback();
        assert_eq!(a.set(1, 12).await, WRITTEN);
    });
}

/// The question and the crash each fall at some moment of the commit.
async fn race_commit(delay: Duration, crash: Option<Duration>) -> Status {
    let mut cluster = Cluster::start(3).await;
    let [a, b] = cluster.clients(ReadCommitted).await;
    assert_eq!(a.set(1, 11).await, WRITTEN);
    let (transaction, xid) = (a.transaction(), a.transaction().xid().unwrap());
    let commit = a.call(async move |_| {
        sleep(Duration::from_micros(500)).await;
        if let Some(crash) = crash {
            baton_host::spawn(async move {
                sleep(crash).await;
                Machine::current().kill();
            });
        }
        transaction.commit().await
    });
    sleep(delay).await;
    let answer = b.outcome(xid).await.unwrap();
    if let Some(told) = commit.or_death().await {
        assert_eq!(told.is_ok(), answer == Status::Committed, "{told:?}");
    }
    let expected = [(1, if answer == Status::Committed { 11 } else { 10 }), (2, 20)];
    assert_eq!(cluster.table(2).await, expected);

    // The same again once the log has been retired, and after a cold start.
    a.machine.kill();
    let retired = cluster.nodes[2].life.clone();
    let retiring = async move {
        retired.wait_for_view(|view| view.fences(xid.life()) && view.unretired.is_empty()).await
    };
    cluster.nodes[2].machine.call(retiring).await.unwrap().unwrap();
    assert_eq!(cluster.client(2).await.outcome(xid).await, Ok(answer));
    cluster.cold_start().await;
    assert_eq!(cluster.client(0).await.outcome(xid).await, Ok(answer));
    assert_eq!(cluster.table(1).await, expected);
    answer
}

#[test]
fn an_outcome_never_changes_whatever_it_races() {
    let micros = Duration::from_micros;
    for crashes in [false, true] {
        let race = |step| {
            let crash = crashes.then_some(micros(100 * step));
            let delay = if crashes { micros(900) } else { micros(100 * step) };
            baton_simhost::run(step, race_commit(delay, crash))
        };
        let answers: Vec<_> = (0..12).map(race).collect();
        assert!(
            answers.contains(&Status::Committed) && answers.contains(&Status::Aborted),
            "{answers:?}"
        );
    }
}

#[test]
fn outcomes_outlast_their_timestamps_and_their_node() {
    catches(&["rule-19-dead-means-aborted"], async |cluster| {
        let [a, b, slow] =
            [cluster.client(0).await, cluster.client(1).await, cluster.client(0).await];
        let mut outcomes = vec![(slow.transaction().xid().unwrap(), Status::Committed)];
        for round in 0..900 {
            let status = if round % 3 == 0 { Status::Aborted } else { Status::Committed };
            outcomes.push((a.transaction().xid().unwrap(), status));
            if status == Status::Aborted { a.rollback() } else { a.commit().await.unwrap() }
        }
        slow.commit().await.unwrap();
        a.machine.kill();
        for (xid, status) in outcomes {
            assert_eq!(b.status(xid).await, Ok(status));
        }
        assert!(baton_simhost::times_reached("commit-timestamp-forgotten") > 0);
    });
}

#[test]
fn a_commit_that_never_reached_storage_is_never_acknowledged_or_shown() {
    let bugs = [
        "rule-18-answer-before-durable",
        "rule-18-reply-before-durable",
        "rule-19-acknowledge-before-durable",
    ];
    catches(&bugs, async |cluster| {
        let [a, far] = cluster.clients(ReadCommitted).await;
        let near = cluster.client(0).await;
        // It has its round trip already, so only the commit can hold its reply back.
        let (transaction, tree) = (near.transaction(), cluster.tree);
        let shown = near.call(async move |connection| {
            let statement = transaction.statement();
            statement.snapshot().await?;
            sleep(millis(60)).await;
            let seen = statement.get(tree, &key(1), Sight::Latest).await?;
            assert_eq!(seen.unwrap().value, row(11));
            connection.confirm().await
        });
        let (xid, commit) = hold_commit(&cluster, &a).await;
        let asking = far.status(xid);
        sleep(millis(30)).await;
        a.machine.cut_power();
        assert_eq!((commit.or_death().await, shown.or_death().await), (None, None));
        assert_eq!(asking.await, Ok(Status::Aborted));
        assert_eq!(far.get(1).await, Ok(Some(10)));
    });
}

#[test]
fn an_evicted_node_calls_a_sent_commit_unknown() {
    catches(&["rule-5-unknown-commit-called-aborted"], async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        let (xid, commit) = hold_commit(&cluster, &a).await;
        let link = a.machine.link_to(cluster.bed.storage);
        link.reverse().hold();
        link.heal();
        sleep(millis(20)).await;
        let life = cluster.nodes[0].life.clone();
        a.call(async move |_| life.end("the test says so")).await;
        assert_eq!(commit.await, Err(CommitError::Unknown(xid)));
        assert_eq!(b.outcome(xid).await, Ok(Status::Committed));
        assert_eq!(a.get(1).await, Err(Error::Evicted));
    });
}

#[test]
fn a_snapshot_waits_for_a_committer_with_a_lower_timestamp() {
    catches(&["rule-20-committer-counts-as-running"], async |cluster| {
        let [a, b] = cluster.clients(RepeatableRead).await;
        assert_eq!(a.set(1, 11).await, WRITTEN);
        // The leaf, with its intent, goes to the reader's node first.
        assert_eq!(cluster.client(1).await.add(2, 0).await, WRITTEN);
        sleep(millis(300)).await;
        a.machine.link_to(cluster.bed.storage).reverse().set_delay(Delay::micros(20_000, 20_000));
        let commit = a.commit();
        sleep(millis(5)).await;
        let first = b.get(1).await;
        commit.await.unwrap();
        assert_eq!((first, b.get(1).await), (Ok(Some(11)), Ok(Some(11))));
    });
}

#[test]
fn a_node_that_is_cut_off_shows_nothing_from_its_cache() {
    catches(&["rule-17-reply-without-round-trip"], async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(a.set(3, 0).await, Ok(Found::Absent));
        a.machine.pause();
        Machine::all()
            .filter(|&other| other != a.machine)
            .for_each(|other| other.link_to(a.machine).hold());
        assert_eq!(b.insert(3, 30).await, Ok(Inserted::Done));
        b.commit().await.unwrap();
        let stale = a.set(3, 0);
        a.machine.resume();
        let reply = timeout(millis(5000), stale).await;
        assert!(matches!(reply, Err(_) | Ok(Err(Error::Evicted))), "{reply:?}");
    });
}

/// Silences the master of the committer's next outcome block, or else the third node. Without both, the
/// committer would be a minority.
async fn commit_beside_a_silent_node(mut cluster: Cluster, is_master_silent: bool) {
    // Enough scratch blocks for the whole silence, in which the horizon stands still.
    cluster.config.spare_blocks = 256;
    cluster.cold_start().await;
    sleep(millis(1000)).await;
    let clients = cluster.clients::<3>(ReadCommitted).await;
    let relying_on_another =
        cluster.nodes.iter().zip(&clients).find_map(|(Node { life, .. }, client)| {
            let first = client.transaction().xid().unwrap().serial() / IDS_PER_OUTCOME_BLOCK;
            client.rollback();
            let outcome_block = BlockId((1 << 56) + (u64::from(life.id().0) << 24) + first + 1);
            let master =
                life.view().assignment(outcome_block.bucket(baton_testbed::BUCKETS)).master;
            (master != life.id()).then_some((client, master))
        });
    let (client, master) = relying_on_another.unwrap();
    assert_eq!(client.add(1, 1).await, WRITTEN);
    client.commit().await.unwrap();
    let mut others = cluster.nodes.iter().filter(|node| node.machine != client.machine);
    others.find(|node| (node.life.id() == master) == is_master_silent).unwrap().machine.pause();
    for _ in 0..40 {
        // IDs go by fast, as on a busy node, and take the commits to new outcome blocks.
        for _ in 0..60 {
            client.transaction().xid().unwrap();
            client.rollback();
        }
        assert_eq!(timeout(millis(30), client.add(1, 1)).await, Ok(WRITTEN));
        assert_eq!(timeout(millis(30), client.commit()).await, Ok(Ok(())));
    }
}

#[test]
fn a_bystander_commits_at_once_while_another_node_is_silent() {
    let bugs = ["rule-23-outcome-blocks-locked-late"];
    catches(&bugs, async |cluster| commit_beside_a_silent_node(cluster, true).await);
    catches(&[], async |cluster| commit_beside_a_silent_node(cluster, false).await);
}

#[baton_bugs::open_bug("slow-nodes-keep-their-clients", "its client has fallen 5 s behind")]
#[test]
fn a_slow_node_keeps_up_with_its_client_or_sends_it_away() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(3).await;
        let (client, storage) = (cluster.client(0).await, cluster.bed.storage);
        // It returns once its node has left, or it has made all its payments.
        let pay_each_10_ms = async |complaint| {
            let start = baton_host::now();
            for due in (0..1000).map(|nth| start + millis(10 * nth)) {
                baton_host::sleep_until(due).await;
                if client.add(1, 1).await.is_err() || client.commit().await.is_err() {
                    return;
                }
                assert!(due.elapsed() < Duration::from_secs(5), "{complaint}");
            }
        };
        pay_each_10_ms("a sound node can't keep this pace").await;
        client.machine.link_to(storage).set_delay(Delay::exactly_micros(10_000));
        pay_each_10_ms("its client has fallen 5 s behind").await;
    });
}

#[baton_bugs::open_bug("slow-nodes-keep-their-clients", "a sound node was evicted")]
#[test]
fn a_node_outlasts_a_short_stall_of_its_network() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(3).await;
        let Node { machine, life, .. } = &cluster.nodes[0];
        for (stall, complaint) in
            [(150, "it had less than its time"), (400, "a sound node was evicted")]
        {
            for other in Machine::all().filter(|other| other != machine) {
                machine.link_to(other).hold();
                other.link_to(*machine).hold();
            }
            sleep(millis(stall)).await;
            baton_simhost::heal_network();
            sleep(millis(1000)).await;
            assert!(!life.is_ended(), "{complaint}");
        }
    });
}

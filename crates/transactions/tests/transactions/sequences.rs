//! Sequences across nodes and crashes.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_simhost::random::below;
use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

pub const SERIAL: Sequence =
    Sequence { id: 1, start: 1, increment: 1, min: 1, max: i64::MAX, cycle: false, ordered: false };

fn draw(client: &Client, sequence: Sequence, count: usize) -> Step<Result<Vec<i64>>> {
    client.run(async move |statement, _| {
        let mut values = Vec::new();
        while values.len() < count {
            values.push(statement.transaction().connection().next_value(&sequence).await?);
        }
        Ok(values)
    })
}

#[test]
fn one_node_counts_without_gaps_and_several_never_repeat() {
    near_and_far(async |cluster| {
        let clients: [_; 6] = cluster.clients(ReadCommitted).await;
        assert_eq!(draw(&clients[0], SERIAL, 100).await, Ok((1..=100).collect()));
        let drawn = join_all(clients.iter().map(|client| draw(client, SERIAL, 100))).await;
        let values: BTreeSet<_> = drawn.into_iter().flat_map(Result::unwrap).collect();
        assert_eq!((values.len(), values.first()), (600, Some(&101)));
    });
}

#[test]
fn an_ordered_sequence_counts_across_nodes_up_to_its_limit() {
    near_and_far(async |cluster| {
        let clients: [_; 4] = cluster.clients(ReadCommitted).await;
        let sequence = Sequence { ordered: true, max: 4, ..SERIAL };
        for (expected, client) in (1..).zip(&clients) {
            assert_eq!(draw(client, sequence, 1).await, Ok(vec![expected]));
        }
        assert_eq!(draw(&clients[0], sequence, 1).await, Err(Error::SequenceExhausted));
    });
}

#[test]
fn a_short_sequence_gives_all_its_values_before_it_fails() {
    near_and_far(async |cluster| {
        let [client] = cluster.clients(ReadCommitted).await;
        let sequence = Sequence { max: 200, ..SERIAL };
        assert_eq!(draw(&client, sequence, 200).await, Ok((1..=200).collect()));
        assert_eq!(draw(&client, sequence, 1).await, Err(Error::SequenceExhausted));
    });
}

#[test]
fn setting_a_value_voids_every_nodes_range() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        draw(&b, SERIAL, 1).await.unwrap();
        let state = SequenceState { last_value: 1000, is_called: true };
        a.call(async move |connection| connection.set_value(&SERIAL, state).await).await.unwrap();
        assert_eq!(
            a.call(async |connection| connection.sequence_state(&SERIAL).await).await,
            Ok(state)
        );
        assert_eq!(draw(&b, SERIAL, 1).await, Ok(vec![1001]));
    });
}

#[test]
fn a_value_that_was_handed_out_survives_its_node() {
    catches(&["rule-22-sequence-range-not-durable"], async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        let (sender, receiver) = futures::channel::oneshot::channel();
        let dying = a.call(async move |connection| {
            sender.send(connection.next_value(&SERIAL).await).unwrap();
            baton_simhost::Machine::current().cut_power();
        });
        dying.or_death().await;
        assert_eq!(receiver.await, Ok(Ok(1)));
        assert!(draw(&b, SERIAL, 1).await.unwrap()[0] > 1);
    });
}

const ORDERED: Sequence = Sequence { ordered: true, ..SERIAL };

#[test]
fn an_ordered_sequence_has_no_gaps_whoever_draws() {
    near_and_far(async |cluster| {
        let clients: [_; 3] = cluster.clients(ReadCommitted).await;
        let mut values = Vec::new();
        for (client, count) in [(1, 1), (2, 40), (1, 2), (0, 3), (2, 1), (1, 50), (2, 3)] {
            values.extend(draw(&clients[client], ORDERED, count).await.unwrap());
            let state = clients[0].call(async |it| it.sequence_state(&ORDERED).await).await;
            assert_eq!(
                state,
                Ok(SequenceState { last_value: values.len() as i64, is_called: true })
            );
        }
        let crowd = join_all(clients.iter().map(|client| draw(client, ORDERED, 100))).await;
        let crowd: BTreeSet<_> = crowd.into_iter().flat_map(Result::unwrap).collect();
        assert_eq!(Vec::from_iter(values.into_iter().chain(crowd)), Vec::from_iter(1..=400));
    });
}

#[test]
fn a_bulk_load_on_any_node_seldom_asks() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start_with(2, Default::default(), Config::default()).await;
        let [_, far] = cluster.clients(ReadCommitted).await;
        let questions = || cluster.nodes[1].above.statistics().questions;
        let before = questions();
        assert_eq!(draw(&far, ORDERED, 100_000).await, Ok((1..=100_000).collect()));
        assert!(questions() - before < 30, "{} questions", questions() - before);
    });
}

#[test]
fn the_node_that_draws_most_keeps_the_values_until_it_stops() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start_with(3, Default::default(), Config::default()).await;
        let [coordinator, first, second] = &cluster.clients(ReadCommitted).await;
        let mut next = 1..;
        for (busy, other) in [(first, second), (second, first)] {
            let mut questions = 0;
            for round in 0..200 {
                if round == 100 {
                    questions = busy.statistics().questions;
                }
                for client in [busy, coordinator, busy, other, busy] {
                    assert_eq!(draw(client, ORDERED, 1).await.unwrap().pop(), next.next());
                }
            }
            // It asks only as a range runs out.
            assert!(busy.statistics().questions - questions <= 2);
        }
    });
}

#[test]
fn setting_an_ordered_sequence_voids_a_loan() {
    near_and_far(async |cluster| {
        let [_, b, c] = cluster.clients(ReadCommitted).await;
        draw(&b, ORDERED, 20).await.unwrap();
        let state = SequenceState { last_value: 5, is_called: false };
        c.call(async move |connection| connection.set_value(&ORDERED, state).await).await.unwrap();
        assert_eq!(draw(&b, ORDERED, 2).await, Ok(vec![5, 6]));
    });
}

#[test]
fn a_borrower_that_hears_late_of_the_coordinators_death_draws_in_order() {
    let bugs = ["sequence-successor-serves-at-once", "sequence-loan-outlives-its-lender"];
    catches(&bugs, async |cluster| {
        let [_, b, c] = cluster.clients(ReadCommitted).await;
        draw(&c, ORDERED, 20).await.unwrap();
        // This brings the stored state to the successor, which then needs nothing from the borrower.
        draw(&b, Sequence { id: 2, ..SERIAL }, 1).await.unwrap();
        let slow = baton_simhost::Delay::exactly_micros(100_000);
        cluster.bed.storage.link_to(c.machine).set_delay(slow);
        cluster.nodes[0].machine.kill();
        let earlier = draw(&b, ORDERED, 1).await.unwrap();
        assert!(draw(&c, ORDERED, 1).await.unwrap() > earlier);
    });
}

fn spare_the_coordinator(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|it| it.life.spare(&[cluster.nodes[0].life.id()]));
}

#[test]
fn draws_seldom_wait_for_a_spared_coordinator() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start_with(5, Default::default(), Config::default()).await;
        let [slow, others @ ..]: [_; 5] = cluster.clients(ReadCommitted).await;
        let delay = baton_simhost::Delay::exactly_micros(40_000);
        others.iter().for_each(|it| slow.machine.link_to(it.machine).set_delay(delay));
        spare_the_coordinator(&cluster);
        let mut waited = 0;
        for (expected, client) in (1..=1000).zip(others.iter().cycle()) {
            let began = baton_host::now();
            assert_eq!(draw(client, ORDERED, 1).await, Ok(vec![expected]));
            waited += u32::from(began.elapsed() >= millis(40));
        }
        // Those that earn the loan do, and one for each range.
        assert!(waited <= 20, "{waited} draws waited for it");
        assert_eq!(draw(&slow, ORDERED, 1).await, Ok(vec![1001]));
    });
}

#[test]
fn members_that_disagree_on_the_steward_draw_each_value_once_up_to_the_limit() {
    for seed in seeds(10) {
        baton_simhost::run(seed, async {
            let cluster = Cluster::start(4).await;
            let clients: [_; 8] = cluster.clients(ReadCommitted).await;
            let (sequence, lives) =
                (Sequence { max: 300, ..ORDERED }, cluster.nodes[0].life.view());
            let drain = async |client: &Client| {
                let mut values = Vec::new();
                loop {
                    let life = cluster.nodes[below(4)].life.clone();
                    let spared = Vec::from_iter(lives.lives().filter(|_| below(2) == 0));
                    life.spare(&spared);
                    match draw(client, sequence, 1).await {
                        Ok(value) => values.extend(value),
                        Err(Error::SequenceExhausted) => return values,
                        Err(other) => panic!("{other}"),
                    }
                }
            };
            let drawn = join_all(clients.iter().map(drain)).await;
            assert!(drawn.iter().all(|it| it.is_sorted()));
            let mut values = drawn.concat();
            values.sort_unstable();
            assert_eq!(values, Vec::from_iter(1..=300));
        });
    }
}

#[test]
fn a_node_that_hears_late_of_the_stewards_eviction_draws_in_order() {
    let tell = |bug: Option<&str>| {
        let config =
            baton_simhost::Config { planted: bug.map(Into::into), ..baton_simhost::Config::new(1) };
        baton_simhost::run_with(config, async {
            let cluster = Cluster::start_with(5, Default::default(), Config::default()).await;
            let [coordinator, steward, late, ..]: [_; 5] = cluster.clients(ReadCommitted).await;
            spare_the_coordinator(&cluster);
            draw(&steward, ORDERED, 20).await.unwrap();
            let slow = baton_simhost::Delay::exactly_micros(100_000);
            for it in [&steward, &late] {
                cluster.bed.storage.link_to(it.machine).set_delay(slow);
            }
            let (life, doomed) = (&cluster.nodes[0].life, cluster.nodes[1].life.id());
            for other in [0, 3, 4].map(|it| cluster.nodes[it].machine) {
                steward.hold_link_to(other);
                other.link_to(steward.machine).hold();
            }
            life.wait_for_view(|view| view.fences(doomed)).await.unwrap();
            let earlier = draw(&coordinator, ORDERED, 1).await.unwrap();
            assert!(draw(&late, ORDERED, 1).await.unwrap() > earlier);
        });
    };
    tell(None);
    let bug = Some("sequence-fenced-steward-is-still-heard");
    assert!(std::panic::catch_unwind(|| tell(bug)).is_err());
}

#[test]
fn a_reader_that_times_out_while_a_loan_is_recalled_holds_nobody_up() {
    catches(&[], async |cluster| {
        let [reader, borrower] = cluster.clients(ReadCommitted).await;
        draw(&borrower, ORDERED, 20).await.unwrap();
        let link = borrower.machine.link_to(reader.machine);
        link.hold();
        let state = reader.call(async |connection| {
            connection.start_request(Some(millis(5)));
            connection.sequence_state(&ORDERED).await
        });
        assert_eq!(state.await, Err(Error::StatementTimeout));
        link.heal();
        let next = baton_host::timeout(millis(2000), draw(&borrower, ORDERED, 1)).await;
        assert_eq!(next, Ok(Ok(vec![21])));
    });
}

#[test]
fn a_reader_is_answered_after_the_borrower_has_replaced_the_sequence() {
    near_and_far(async |cluster| {
        let [_, borrower, reader] = cluster.clients(ReadCommitted).await;
        draw(&borrower, ORDERED, 20).await.unwrap();
        let dropping = borrower.run(async |it, _| it.transaction().drop_sequence(ORDERED.id).await);
        dropping.await.unwrap();
        borrower.commit().await.unwrap();
        let state = reader.call(async |connection| connection.sequence_state(&ORDERED).await);
        assert!(matches!(baton_host::timeout(millis(2000), state).await, Ok(Ok(_))));
    });
}

#[test]
fn draws_stay_in_order_among_readers_that_time_out_at_random() {
    for seed in seeds(10) {
        baton_simhost::run(seed, async {
            let cluster = Cluster::start(3).await;
            let clients: [_; 6] = cluster.clients(ReadCommitted).await;
            let (drawers, readers) = clients.split_at(3);
            let mut next = 1;
            for _ in 0..50 {
                let (drawer, count) = (&drawers[below(3)], 1 + below(20));
                let patience = Duration::from_micros(below(600) as u64);
                let read = readers[below(3)].call(async move |connection| {
                    connection.start_request(Some(patience));
                    connection.sequence_state(&ORDERED).await
                });
                let drawn = baton_host::timeout(millis(2000), draw(drawer, ORDERED, count)).await;
                assert_eq!(drawn, Ok(Ok(Vec::from_iter((next..).take(count)))));
                assert!(matches!(read.await, Ok(_) | Err(Error::StatementTimeout)));
                next += count as i64;
            }
        });
    }
}

#[test]
fn a_draw_waits_for_a_coordinator_that_is_still_opening_the_database() {
    baton_simhost::run(1, async {
        let mut cluster = Cluster::start(2).await;
        let config = cluster.config.clone();
        let late = cluster.bed.start_node(3, |life, cache| Database::start(life, cache, config));
        let late = late.await;
        let younger = cluster.start_node(4).await.expect("it opens");
        // The node that has yet to open becomes the oldest member.
        for node in std::mem::replace(&mut cluster.nodes, vec![younger]) {
            node.machine.kill();
            baton_host::sleep(millis(500)).await;
        }
        let client = cluster.client(0).await;
        let drawn = draw(&client, Sequence { ordered: true, ..SERIAL }, 2);
        baton_host::sleep(millis(100)).await;
        let database = late.above.clone();
        assert_eq!(late.machine.call(async move { database.open().await }).await, Some(Ok(())));
        assert_eq!(drawn.await, Ok(vec![1, 2]));
    });
}

const FAR_AHEAD: SequenceState = SequenceState { last_value: 1_000_000, is_called: true };

#[test]
fn a_setting_whose_answer_dies_with_the_coordinator_takes_effect_once() {
    catches(&[], async |cluster| {
        let [coordinator, setter, drawer] = cluster.clients(ReadCommitted).await;
        draw(&drawer, ORDERED, 1).await.unwrap();
        let link = coordinator.machine.link_to(setter.machine);
        link.set_delay(baton_simhost::Delay::exactly_micros(20_000));
        let setting = setter.call(async |it| it.set_value(&ORDERED, FAR_AHEAD).await);
        let mut last = 0;
        while last <= FAR_AHEAD.last_value {
            last = draw(&drawer, ORDERED, 1).await.unwrap()[0];
            baton_host::sleep(millis(1)).await;
        }
        link.hold();
        coordinator.machine.cut_power();
        let answer = setting.await;
        assert!(draw(&drawer, ORDERED, 1).await.unwrap()[0] > last, "a value is drawn again");
        assert_eq!(answer, Err(Error::SettingUnconfirmed));
    });
}

#[test]
fn a_setting_waits_for_the_successor_of_a_dead_coordinator() {
    catches(&[], async |cluster| {
        let [coordinator, setter] = cluster.clients(ReadCommitted).await;
        coordinator.machine.cut_power();
        setter.call(async |it| it.set_value(&ORDERED, FAR_AHEAD).await).await.unwrap();
        assert_eq!(draw(&setter, ORDERED, 1).await, Ok(vec![1_000_001]));
    });
}

//! A slow node is spared its sessions, its homes and its roles, so that it slows the others less.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::{Delay, Machine};
use futures::future::join_all;

use crate::harness::Node;
use crate::overload::{Shape, open_bank_on, start_nodes};

const CLIENTS: usize = 80;
const NODES: usize = 8;
const SLOW: [usize; 2] = [2, 5];
const SOUND_LINK: Delay = Delay::micros(1500, 2000);

#[derive(Debug)]
struct Phase {
    /// The mean of the payments whose clients are on sound nodes.
    millis: f64,
    view: u32,
    /// The share of the slow nodes' payments that they have forwarded.
    forwarded: f64,
}

/// Before two of eight nodes send all their packets 30 ms late, during that, and after it.
async fn phases() -> [Phase; 3] {
    let nodes = start_nodes(NODES as u16).await;
    let (mut owner, sessions) = open_bank_on(&nodes, Shape::Adding, CLIENTS).await;
    let (sums, is_over) = ([const { Cell::new((0.0, 0.0)) }; 2], Cell::new(false));
    let pay = async |(index, mut session)| {
        let sum = &sums[usize::from(SLOW.contains(&(index % NODES)))];
        while !is_over.get() {
            let began = now();
            Shape::Adding.pay(&mut session).await;
            sum.update(|(time, count)| (time + began.elapsed().as_secs_f64() * 1e3, count + 1.0));
            baton_host::sleep_until(began + Duration::from_millis(150)).await;
        }
    };
    let slow = SLOW.map(|it| &nodes[it]);
    let lives = slow.map(|it| it.life().id());
    let errands = || slow.iter().map(|it| it.errands()).sum::<u64>();
    let phase_after = async |delay, seconds| {
        for (node, other) in slow.iter().flat_map(|it| Machine::all().map(move |to| (it, to))) {
            node.machine.link_to(other).set_delay(delay);
        }
        sleep(Duration::from_secs(seconds)).await;
        sums.iter().for_each(|it| it.set((0.0, 0.0)));
        let earlier_errands = errands();
        sleep(Duration::from_secs(2)).await;
        let (view, [(time, count), (_, on_slow)]) =
            (nodes[0].life().view(), sums.each_ref().map(Cell::get));
        assert!(lives.iter().all(|&it| view.has(it)), "a slow node has left");
        Phase {
            millis: time / count,
            view: view.number.0,
            forwarded: (errands() - earlier_errands) as f64 / on_slow,
        }
    };
    let story = async {
        let before = phase_after(SOUND_LINK, 3).await;
        let during = phase_after(Delay::micros(15_000, 45_000), 5).await;
        let after = phase_after(SOUND_LINK, 13).await;
        is_over.set(true);
        [before, during, after]
    };
    let (_, phases) = futures::join!(join_all(sessions.into_iter().enumerate().map(pay)), story);
    assert_eq!(owner.ask("SELECT sum(balance) FROM account").await, "0, SELECT 1");
    phases
}

fn spares_them_for_a_while(seed: u64, bug: Option<&str>) {
    let config = baton_simhost::Config {
        network_delay: SOUND_LINK,
        disk_delay: Delay::micros(500, 1500),
        planted: bug.map(Into::into),
        ..baton_simhost::Config::new(seed)
    };
    let [before, during, after] = baton_simhost::run_with(config, phases()).output;
    println!("{seed} {bug:?}: {before:.2?}, {during:.2?}, {after:.2?}");
    assert!(during.forwarded > 0.9, "they have kept some work");
    // They still master a quarter of the blocks, so a payment waits for about one late packet.
    assert!(during.millis < 2.0 * before.millis, "they slow the others");
    assert!(after.forwarded < 0.5, "they have not got their work back");
    assert_eq!(after.view, before.view);
}

#[test]
fn they_run_nothing_until_they_have_recovered() {
    (1..=3).for_each(|seed| spares_them_for_a_while(seed, None));
}

#[test]
fn it_takes_their_homes_too() {
    let run = || spares_them_for_a_while(1, Some("laggard-keeps-its-homes"));
    assert!(std::panic::catch_unwind(run).is_err());
}

#[test]
fn the_others_draws_from_a_sequence_do_not_wait_for_the_oldest() {
    baton_simhost::run(1, async {
        let nodes = start_nodes(NODES as u16).await;
        let (mut owner, sessions) = open_bank_on(&nodes, Shape::Adding, CLIENTS).await;
        owner.run("CREATE SEQUENCE s").await;
        let far = nodes[0].machine;
        Machine::all().for_each(|to| far.link_to(to).set_delay(Delay::exactly_micros(40_000)));
        let (start, is_over) = (now(), Cell::new(false));
        let pay = async |mut session| {
            while !is_over.get() {
                let next = now() + Duration::from_millis(150);
                Shape::Adding.pay(&mut session).await;
                baton_host::sleep_until(next).await;
            }
        };
        let draw = async |node: &Node| {
            let (mut session, mut times) = (node.connect().await, Vec::new());
            for _ in 0..50 {
                let began = now();
                session.ask("SELECT nextval('s')").await;
                times.push(began.elapsed());
            }
            times.sort_unstable();
            assert!(times[40] < Duration::from_millis(10), "{times:?}");
        };
        let story = async {
            while !nodes.iter().all(|it| it.life().is_spared(nodes[0].life().id())) {
                assert!(start.elapsed() < Duration::from_secs(20), "it is not spared");
                sleep(Duration::from_secs(1)).await;
            }
            join_all(nodes[1..5].iter().map(draw)).await;
            is_over.set(true);
        };
        futures::join!(join_all(sessions.into_iter().map(pay)), story);
        assert_eq!(owner.ask("SELECT last_value FROM s").await, "200, SELECT 1");
    });
}

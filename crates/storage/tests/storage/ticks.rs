//! How many round trips a tick takes, when lives tick side by side and the mirrors count them in different orders.

use std::time::Duration;

use baton_host::{now, sleep, timeout_at};
use baton_simhost::{Config, Delay, Machine, random};
use baton_storage::{Session, Storage};
use futures::future::join_all;

use crate::rig::{Set, admit, allow_floors, pause};

/// A request takes up to this long on its way, and its answer next to no time.
const ROUND_TRIP: Duration = Duration::from_millis(10);
const TICKS: usize = 400;

fn with_bug<T: 'static>(bug: Option<&str>, story: impl AsyncFn() -> T + 'static) -> T {
    let config = Config { planted: bug.map(str::to_owned), ..Config::new(1) };
    baton_simhost::run_with(config, async move { story().await }).output
}

async fn start(least_micros: u64) -> (Set, Storage, Vec<Session>) {
    let ((set, storage), mut sessions) = (Set::start().await, Vec::new());
    allow_floors(&storage).await;
    for _ in 0..4 {
        sessions.push(admit(&storage).await);
    }
    pause(100).await;
    let links = set.0.each_ref().map(|rig| Machine::current().link_to(rig.machine));
    // A range of delays would have spikes too.
    baton_host::spawn(async move {
        loop {
            for link in links {
                let micros = random::within(least_micros..=ROUND_TRIP.as_micros() as u64);
                link.set_delay(Delay::exactly_micros(micros));
            }
            sleep(Duration::from_micros(200)).await;
        }
    });
    (set, storage, sessions)
}

/// Of a hundred ticks that don't overlap, how many take well over a round trip.
async fn slow_share(sessions: &[Session]) -> usize {
    let count = async |session: &Session| {
        let mut slow = 0;
        for turn in 0..2 * TICKS {
            let began = now();
            session.tick(1).await.unwrap();
            slow += usize::from(turn >= TICKS && began.elapsed() > ROUND_TRIP * 3 / 2);
        }
        slow
    };
    100 * join_all(sessions.iter().map(count)).await.iter().sum::<usize>()
        / (TICKS * sessions.len())
}

/// Begins a tick each millisecond. Gives how many take well over a round trip, and how many come out of order.
async fn tick_densely(session: &Session) -> (usize, usize) {
    let (mut ticker, mut began, mut answers) = (session.ticker(), Vec::new(), Vec::new());
    while answers.len() < TICKS {
        ticker.ask(3);
        began.push(now());
        let next = now() + Duration::from_millis(1);
        while let Ok(ticks) = timeout_at(next, ticker.answer()).await {
            answers.push((ticks.unwrap(), began[answers.len()].elapsed()));
        }
    }
    let overtaken = answers.windows(2).filter(|it| it[1].0.clone().next() <= it[0].0.highest());
    (answers.iter().filter(|it| it.1 > ROUND_TRIP * 3 / 2).count(), overtaken.count())
}

#[test]
fn a_dead_or_frozen_mirror_costs_no_second_round_trip() {
    for fault in [Machine::kill, Machine::pause] {
        let story = async move || {
            let (set, _storage, sessions) = start(8000).await;
            fault(set.0[2].machine);
            slow_share(&sessions).await
        };
        let shares = [None, Some("lost-mirror-gets-no-floor")].map(|it| with_bug(it, story));
        assert!(shares[0] <= 2 && shares[1] > 15, "{shares:?}");
    }
}

#[test]
fn the_next_ticks_readings_stand_in_for_a_third() {
    let story = async || {
        let (set, _storage, sessions) = start(8000).await;
        set.0[2].machine.kill();
        // These end before the dead mirror has a floor.
        let count = async |session: &Session| {
            let (mut ticker, began) = (session.ticker(), now());
            for _ in 0..8 {
                ticker.ask(1);
                sleep(Duration::from_millis(1)).await;
            }
            for _ in 0..4 {
                ticker.answer().await.unwrap();
            }
            began.elapsed()
        };
        let mut times = join_all(sessions.iter().map(count)).await;
        times.sort();
        times[sessions.len() / 2]
    };
    let times = [None, Some("later-ticks-settle-none")].map(|it| with_bug(it, story));
    assert!(times[0] < ROUND_TRIP * 16 / 10 && times[1] > ROUND_TRIP * 18 / 10, "{times:?}");
}

#[test]
fn ticks_that_overlap_nearly_always_rise() {
    let story = async || {
        let (_set, _storage, sessions) = start(1000).await;
        join_all(sessions.iter().map(tick_densely)).await.iter().map(|it| it.1).sum::<usize>()
    };
    let overtaken = [None, Some("ticks-take-the-middle")].map(|it| with_bug(it, story));
    assert!(2 * overtaken[0] < overtaken[1] && overtaken[0] < TICKS / 10, "{overtaken:?}");
}

#[test]
fn a_mirror_that_has_not_heard_of_its_floor_takes_no_tick_back() {
    for (next_to_go, restarts) in [(0, false), (1, false), (0, true), (1, true)] {
        with_bug(None, async move || {
            let (Set(rigs), storage, sessions) = start(8000).await;
            let link = Machine::current().link_to(rigs[2].machine);
            link.cut_both_ways();
            slow_share(&sessions).await;
            let last = sessions[0].tick(1).await.unwrap().highest();
            sessions.iter().for_each(Session::close);
            if restarts {
                rigs[1 - next_to_go].restart();
                pause(1000).await;
            }
            // The ticks that were on their way would tell it.
            link.reset_connections();
            baton_simhost::heal_network();
            let newcomer = admit(&storage).await;
            rigs[next_to_go].machine.kill();
            assert!(newcomer.tick(1).await.unwrap().next() > last);
            let has_read_again = baton_simhost::times_reached("storage-reading-is-below-its-floor");
            assert!(restarts || has_read_again > 0);
        });
    }
}

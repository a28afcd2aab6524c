//! The policy, against loads whose flows are given.

use super::*;

const WORKERS: u32 = 4;

/// Three nodes and their planner, with a load that gives one flow while it is spread and another on one node.
struct Cluster {
    planner: Planner,
    now: Instant,
    host: Option<LifeId>,
    sessions: u32,
    spread: Flow,
    gathered: Flow,
}

/// `busy` is in nodes, and `wait` is each transaction's in milliseconds.
fn flow(transactions: f32, busy: f32, wait: f32, share_from_afar: f32) -> Flow {
    let (work, waits) = (busy * WORKERS as f32, transactions * wait / 1000.0);
    let from_afar = share_from_afar * waits;
    Flow { transactions, work, waits, from_afar, delays: waits, ..Flow::default() }
}

fn report(sessions: u32, flow: Flow) -> Report {
    let crowd = Crowd { cached_blocks: 100, ..Crowd::default() };
    Report { crowd, sessions, workers: WORKERS, flow }
}

impl Cluster {
    fn new(spread: Flow, gathered: Flow) -> Self {
        let (planner, now, host) = Default::default();
        Self { planner, now, host, sessions: 72, spread, gathered }
    }

    /// Returns the share of that time for which the sessions were gathered.
    fn run(&mut self, millis: u32) -> f32 {
        let (periods, mut gathered) = (millis / PERIOD.as_millis() as u32, 0);
        for _ in 0..periods {
            let reports = [1, 2, 3].map(LifeId).map(|life| match self.host {
                None => (
                    life,
                    report(self.sessions / 3, Flow::total([self.spread].into_iter(), 1.0 / 3.0)),
                ),
                Some(host) if host == life => (life, report(self.sessions, self.gathered)),
                Some(_) => (life, report(0, Flow::default())),
            });
            self.now += PERIOD;
            self.host = self.planner.step(self.now, &reports)[0].1.gathering;
            gathered += u32::from(self.host.is_some());
        }
        gathered as f32 / periods as f32
    }
}

#[test]
fn a_load_that_waits_for_other_nodes_gathers_on_the_oldest_and_stays() {
    let mut cluster = Cluster::new(flow(3000.0, 1.5, 20.0, 0.5), flow(9000.0, 0.7, 5.0, 0.0));
    cluster.run(500);
    assert_eq!((cluster.host, cluster.run(600_000)), (Some(LifeId(1)), 1.0));
}

#[test]
fn a_load_stays_spread_if_it_shares_little_is_light_or_is_too_large_for_one_node() {
    let gathered = flow(9000.0, 0.7, 5.0, 0.0);
    let sharing = flow(3000.0, 1.5, 20.0, 0.5);
    for (spread, sessions) in [
        (flow(3000.0, 1.5, 20.0, 0.05), 72),
        (flow(50.0, 0.1, 20.0, 0.5), 72),
        (Flow { misses: 3000.0, ..sharing }, 72),
        (sharing, 9000),
    ] {
        assert_eq!(Cluster { sessions, ..Cluster::new(spread, gathered) }.run(60_000), 0.0);
    }
}

#[test]
fn a_trial_that_serves_worse_is_undone_and_is_repeated_ever_more_seldom() {
    let mut cluster = Cluster::new(flow(9000.0, 2.5, 5.0, 0.3), flow(6000.0, 1.0, 9.0, 0.0));
    assert!(cluster.run(2000) > 0.0 && cluster.host.is_none());
    assert!(cluster.run(600_000) < 0.01);
}

#[test]
fn a_full_node_keeps_the_load_if_all_nodes_serve_it_worse() {
    let mut cluster = Cluster::new(flow(3000.0, 2.5, 20.0, 0.5), flow(6000.0, 1.0, 9.0, 0.0));
    cluster.run(500);
    assert_eq!(cluster.run(10_000), 1.0);
    assert!((0.98..1.0).contains(&cluster.run(600_000)));
}

#[test]
fn a_surge_is_spread_at_once_whether_it_fills_the_processor_the_cache_or_the_link() {
    let calm = flow(1000.0, 0.1, 1.0, 0.0);
    let surge = flow(9000.0, 0.5, 20.0, 0.0);
    for surge in [
        Flow { work: 0.9 * WORKERS as f32, ..surge },
        Flow { misses: 9000.0, ..surge },
        Flow { for_storage: surge.waits, ..surge },
    ] {
        let mut cluster = Cluster::new(flow(1000.0, 0.3, 3.0, 0.5), calm);
        cluster.run(3000);
        assert!(cluster.host.is_some());
        (cluster.spread, cluster.gathered) = (flow(20_000.0, 2.5, 5.0, 0.5), surge);
        cluster.run(500);
        assert_eq!(cluster.run(15_000), 0.0);
    }
}

#[test]
fn a_node_that_is_leaving_is_no_host() {
    let mut cluster = Cluster::new(flow(3000.0, 1.5, 20.0, 0.5), flow(9000.0, 0.7, 5.0, 0.0));
    cluster.run(3000);
    let mut reports =
        [1, 2, 3].map(|life| (LifeId(life), report(24, flow(1000.0, 0.5, 20.0, 0.5))));
    reports[0].1.workers = 0;
    let hosts = [(); 5].map(|()| cluster.planner.step(cluster.now, &reports)[0].1.gathering);
    assert_eq!((hosts[0], hosts[4]), (None, Some(LifeId(2))));
}

#[test]
fn only_a_node_that_stays_slow_sheds_sessions_and_keeps_some() {
    let advice = |waits: [f32; 3], sessions: u32, reports: u32| {
        let node = |at: usize| report([100, sessions, 100][at], flow(500.0, 0.5, waits[at], 0.0));
        let (mut planner, all) =
            (Planner::default(), [0, 1, 2].map(|at| (LifeId(at as u32), node(at))));
        let last = (0..reports).map(|_| planner.step(Instant::default(), &all)).last().unwrap();
        Vec::from_iter(last.iter().map(|it| (it.1.relief, it.1.holds)))
    };
    let (slow, at_peace) = ([20.0, 40.0, 18.0], [(None, false); 3]);
    assert_eq!(advice(slow, 100, 10), [(None, true), (Some((LifeId(2), 2)), true), (None, true)]);
    assert_eq!(advice(slow, 100, 9), at_peace);
    assert_eq!(advice(slow, 10, 50), at_peace);
    assert_eq!(advice([1.0, 3.0, 1.0], 100, 50), at_peace);
}

/// Where a session of life 1 that queues for rows goes.
fn choice(crowds: &[(f32, bool)]) -> u32 {
    let reports = crowds.iter().map(|&(contests, is_full)| Report {
        crowd: Crowd { contests, waiting: 0, cached_blocks: 100, is_full },
        ..Report::default()
    });
    meeting(&Vec::from_iter((1..).map(LifeId).zip(reports)), LifeId(1)).unwrap().0.0
}

#[test]
fn a_session_joins_the_largest_crowd_that_has_room() {
    assert_eq!(choice(&[(0.0, false), (200.0, false), (20.0, false), (300.0, true)]), 2);
    assert_eq!(choice(&[(10.0, true), (5.0, false), (90.0, true)]), 1);
}

#[test]
fn of_crowds_that_are_alike_all_choose_the_oldest_nodes() {
    assert_eq!(choice(&[(10.0, false), (30.0, false), (20.0, false)]), 1);
    assert_eq!(choice(&[(0.0, false), (20.0, false), (30.0, false)]), 2);
}

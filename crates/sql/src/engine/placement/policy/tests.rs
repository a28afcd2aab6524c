//! Loads that are given by their flows, and the advice that they get.

use super::*;

const WORKERS: u32 = 4;

/// Three nodes and their planner, with a load that gives one flow while it is spread and another on one node.
struct Cluster {
    planner: Planner,
    now: Instant,
    members: Vec<LifeId>,
    shares: Shares,
    sessions: u32,
    is_divisible: bool,
    spread: Flow,
    gathered: Flow,
}

/// `busy` is in nodes, and `wait` is each transaction's in milliseconds.
fn flow(transactions: f32, busy: f32, wait: f32, share_from_afar: f32) -> Flow {
    let (work, waits) = (busy * WORKERS as f32, transactions * wait / 1000.0);
    let (from_afar, received) = (share_from_afar * waits, share_from_afar * transactions);
    Flow { transactions, work, waits, from_afar, received, delays: waits, ..Flow::default() }
}

fn sharing() -> Flow {
    flow(3000.0, 1.5, 20.0, 0.5)
}

fn with_room() -> Flow {
    flow(9000.0, 0.7, 5.0, 0.0)
}

fn inheriting(now: Instant, shares: Shares) -> Planner {
    Planner::new(now, Advice { shares, ..Advice::default() })
}

fn report(sessions: u32, flow: Flow) -> Report {
    let crowd = Crowd { cached_blocks: 100, ..Crowd::default() };
    Report { crowd, sessions, workers: WORKERS, flow, ..Report::default() }
}

impl Cluster {
    fn new(spread: Flow, gathered: Flow) -> Self {
        let (now, shares) = Default::default();
        let (planner, members) =
            (Planner::new(now, Advice::default()), [1, 2, 3].map(LifeId).into());
        Self { planner, now, members, shares, sessions: 72, is_divisible: false, spread, gathered }
    }

    fn hosts(&self) -> Vec<u32> {
        self.shares.hosts.iter().map(|it| it.0).collect()
    }

    /// Returns the share of that time for which the sessions were gathered.
    fn run(&mut self, millis: u32) -> f32 {
        let (periods, mut gathered) = (millis / PERIOD.as_millis() as u32, 0);
        let count = self.members.len();
        for _ in 0..periods {
            let part = Flow::sum([self.spread].into_iter(), 1.0 / count as f32);
            let host = self.shares.hosts.iter().find(|it| self.members.contains(it));
            let report = |sessions, flow| Report {
                is_divisible: self.is_divisible,
                ..report(sessions, flow)
            };
            let reports = Vec::from_iter(self.members.iter().map(|life| match host {
                None => (*life, report(self.sessions / count as u32, part)),
                Some(host) if host == life => (*life, report(self.sessions, self.gathered)),
                Some(_) => (*life, report(0, Flow::default())),
            }));
            self.now += PERIOD;
            self.shares = self.planner.step(self.now, &reports).remove(0).1.shares;
            gathered += u32::from(!self.shares.hosts.is_empty());
        }
        gathered as f32 / periods as f32
    }
}

#[test]
fn a_load_that_waits_for_other_nodes_gathers_on_the_oldest_and_stays() {
    let mut cluster = Cluster::new(sharing(), with_room());
    cluster.run(300);
    assert_eq!(cluster.hosts(), [1]);
    cluster.run(700);
    assert_eq!((cluster.hosts(), cluster.run(600_000)), (vec![1, 2], 1.0));
}

#[test]
fn a_load_stays_spread_if_it_shares_little_is_light_or_is_too_large_for_one_node() {
    for (spread, sessions) in [
        (flow(3000.0, 1.5, 20.0, 0.05), 72),
        (flow(50.0, 0.1, 20.0, 0.5), 72),
        (flow(3000.0, 2.9, 20.0, 0.2), 72),
        (Flow { misses: 3000.0, ..sharing() }, 72),
        (sharing(), 600),
    ] {
        assert_eq!(Cluster { sessions, ..Cluster::new(spread, with_room()) }.run(60_000), 0.0);
    }
}

#[test]
fn a_trial_that_serves_worse_is_undone_and_is_repeated_ever_more_seldom() {
    let mut cluster = Cluster::new(flow(9000.0, 2.5, 5.0, 0.3), flow(6000.0, 1.0, 9.0, 0.0));
    assert_eq!(cluster.run(10_000), 0.0);
    assert!(cluster.run(1500) > 0.0 && cluster.hosts().is_empty());
    assert!((0.001..0.01).contains(&cluster.run(600_000)));
}

#[test]
fn a_trial_that_collapses_is_not_repeated_for_its_own_backlog() {
    let mut cluster = Cluster::new(sharing(), flow(120.0, 1.0, 500.0, 0.9));
    assert!(cluster.run(4000) > 0.0 && cluster.hosts().is_empty());
    cluster.spread = flow(3000.0, 1.5, 2000.0, 0.5);
    cluster.spread.work *= 2.0;
    assert_eq!(cluster.run(100_000), 0.0);
}

#[test]
fn a_large_cluster_has_no_host() {
    let members = (1..=16).map(LifeId).collect();
    assert_eq!(Cluster { members, ..Cluster::new(sharing(), with_room()) }.run(60_000), 0.0);
}

#[test]
fn a_full_node_keeps_the_load_if_all_nodes_serve_it_worse_until_it_changes() {
    let mut cluster = Cluster::new(flow(3000.0, 2.5, 20.0, 0.5), flow(6000.0, 1.0, 9.0, 0.0));
    assert_eq!(cluster.run(10_000), 0.0);
    cluster.run(100);
    assert_eq!(cluster.run(30_000), 1.0);
    assert!((0.99..1.0).contains(&cluster.run(600_000)));
    (cluster.spread, cluster.gathered) = (flow(60_000.0, 3.0, 1.0, 0.1), flow(25e3, 1.0, 2.5, 0.0));
    cluster.run(1000);
    assert_eq!(cluster.run(60_000), 0.0);
}

#[test]
fn a_load_that_fills_under_two_nodes_gets_its_full_node_at_once() {
    let spread = Flow { for_rows: 30.0, ..flow(3000.0, 1.9, 20.0, 0.5) };
    let mut cluster = Cluster::new(spread, flow(6000.0, 1.0, 9.0, 0.0));
    cluster.run(300);
    assert_eq!(cluster.run(15_000), 1.0);
    assert!((0.99..1.0).contains(&cluster.run(600_000)));
}

#[test]
fn an_overloaded_host_that_has_only_beaten_a_cold_cluster_is_tried_at_once_unless_rows_are_hot() {
    for (for_rows, hosts) in [(0.0, 0), (30.0, 2)] {
        let mut cluster = Cluster::new(Flow { for_rows, ..sharing() }, flow(6000.0, 1.0, 9.0, 0.0));
        cluster.run(400);
        assert_eq!(cluster.hosts(), [1]);
        cluster.spread = flow(12_000.0, 2.8, 4.0, 0.3);
        cluster.run(1600);
        assert_eq!(cluster.hosts().len(), hosts);
        cluster.run(20_000);
        assert!(cluster.hosts().is_empty());
    }
}

#[test]
fn a_host_drains_the_backlog_of_a_cluster_that_traded_blocks_before_it_is_tried() {
    let trading = Flow { received: 8.0 * sharing().transactions, ..sharing() };
    let draining = flow(4800.0, 1.0, 9.0, 0.0);
    for (after, stays) in [(flow(4200.0, 0.8, 3.0, 0.0), true), (draining, false)] {
        let mut cluster = Cluster::new(trading, draining);
        cluster.run(400);
        assert_eq!(cluster.run(4000), 1.0);
        cluster.gathered = after;
        assert_eq!(cluster.run(15_000) == 1.0, stays);
    }
}

#[test]
fn work_that_trades_blocks_is_tried_at_once_though_it_fills_a_little_over_two_nodes() {
    let is_tried = |busy, blocks: f32| {
        let spread = Flow { received: blocks * 4000.0, ..flow(4000.0, busy, 10.0, 0.6) };
        Cluster::new(spread, with_room()).run(1000) > 0.0
    };
    assert_eq!([is_tried(2.1, 8.0), is_tried(2.1, 0.3), is_tried(2.6, 8.0)], [true, false, false]);
}

#[test]
fn a_load_that_overloads_the_host_after_a_lull_is_not_judged_by_the_last() {
    let gathered = flow(6000.0, 1.0, 9.0, 0.0);
    let mut cluster = Cluster::new(Flow { for_rows: 30.0, ..sharing() }, gathered);
    cluster.run(5000);
    cluster.gathered = flow(50.0, 0.1, 1.0, 0.0);
    assert_eq!(cluster.run(1000), 1.0);
    (cluster.spread, cluster.gathered) = (flow(9000.0, 2.8, 6.0, 0.5), gathered);
    cluster.run(600);
    assert_eq!(cluster.run(15_000), 0.0);
}

#[test]
fn divided_work_gets_a_host_only_if_that_has_room_or_it_still_shares_much() {
    let is_gathered = |spread| {
        Cluster { is_divisible: true, ..Cluster::new(spread, with_room()) }.run(60_000) > 0.9
    };
    let loads = [sharing(), Flow { for_answers: 30.0, ..sharing() }, flow(3000.0, 0.6, 20.0, 0.5)];
    assert_eq!(loads.map(is_gathered), [false, true, true]);

    let fetching = Flow { for_blocks: 30.0, ..sharing() };
    let mut cluster = Cluster { is_divisible: true, ..Cluster::new(fetching, with_room()) };
    assert_eq!((cluster.run(10_000), cluster.run(10_000) > 0.9), (0.0, true));
}

#[test]
fn there_is_no_host_for_direct_clients_that_send_statement_by_statement() {
    let anchored = Flow { anchored: 12_000.0, ..sharing() };
    assert_eq!(Cluster::new(anchored, with_room()).run(60_000), 0.0);
    let mut planner =
        inheriting(Instant::default(), Shares { hosts: vec![LifeId(1)], reduced: Vec::new() });
    let reports = [1, 2, 3].map(|life| (LifeId(life), report(24, anchored)));
    let [.., last] = [(); 3].map(|()| planner.step(Instant::default(), &reports));
    assert_eq!(last[0].1.shares.hosts, []);
}

#[test]
fn a_surge_is_spread_in_a_second_whether_it_fills_the_processor_the_cache_or_the_link() {
    let surge = flow(9000.0, 0.5, 20.0, 0.0);
    for surge in [
        Flow { work: WORKERS as f32, ..surge },
        Flow { misses: 9000.0, ..surge },
        Flow { for_storage: surge.waits, ..surge },
    ] {
        let mut cluster = Cluster::new(flow(1000.0, 0.3, 3.0, 0.5), flow(1000.0, 0.1, 1.0, 0.0));
        cluster.run(3000);
        assert_eq!(cluster.hosts(), [1, 2]);
        (cluster.spread, cluster.gathered) = (flow(20_000.0, 2.5, 5.0, 0.5), surge);
        cluster.run(1000);
        assert_eq!(cluster.run(15_000), 0.0);
    }
}

#[test]
fn one_long_wait_in_a_light_load_starts_no_trial() {
    let light = flow(50.0, 0.1, 2.0, 0.5);
    let mut cluster = Cluster::new(light, light);
    cluster.run(1000);
    cluster.spread = flow(50.0, 0.1, 400.0, 0.9);
    cluster.run(100);
    cluster.spread = light;
    assert_eq!(cluster.run(1000), 0.0);
}

#[test]
fn a_short_stall_starts_no_trial() {
    let mut cluster = Cluster::new(sharing(), with_room());
    cluster.run(5000);
    cluster.gathered = Flow { for_storage: 60.0, ..flow(300.0, 0.1, 200.0, 0.0) };
    assert_eq!(cluster.run(400), 1.0);
    cluster.gathered = with_room();
    assert_eq!(cluster.run(5000), 1.0);
}

#[test]
fn the_next_planner_keeps_a_dead_hosts_sessions_on_its_successor_though_their_backlog_fills_it() {
    let mut cluster = Cluster::new(sharing(), with_room());
    cluster.run(3000);
    cluster.members.remove(0);
    cluster.planner = inheriting(cluster.now, cluster.shares.clone());
    cluster.gathered = flow(12_000.0, 1.0, 6.0, 0.0);
    assert_eq!((cluster.run(5000), cluster.hosts()), (1.0, vec![2, 3]));
}

#[test]
fn a_load_that_may_have_ended_its_host_in_the_trial_is_spread_and_stays_so() {
    let mut cluster = Cluster::new(sharing(), with_room());
    cluster.run(400);
    assert_eq!(cluster.hosts(), [1]);
    cluster.members.remove(0);
    cluster.planner = inheriting(cluster.now, cluster.shares.clone());
    assert_eq!(cluster.run(100_000), 0.0);
    assert!(cluster.run(30_000) > 0.0);
}

#[test]
fn a_node_that_is_leaving_or_far_from_storage_is_no_host() {
    let sound = report(24, flow(1000.0, 0.5, 20.0, 0.5));
    let far = Report { flow: Flow { for_storage: 15.0, ..sound.flow }, ..sound };
    for unfit in [Report { workers: 0, ..sound }, far] {
        let reports = [(LifeId(1), unfit), (LifeId(2), sound), (LifeId(3), sound)];
        let mut planner = Planner::new(Instant::default(), Advice::default());
        let [.., last] = [(); 3].map(|()| planner.step(Instant::default(), &reports));
        assert_eq!(last[0].1.shares.hosts, [LifeId(2)]);
    }
}

#[test]
fn the_planner_goes_on_unasked_only_while_a_node_lags_under_load() {
    let is_watching = |lag: u64, transactions: f32| {
        let millis = |it: u8| if it == 0 { lag } else { 1 };
        let report = |own: u8| {
            let link =
                |it| (baton_model::Slot(it), Duration::from_millis(millis(own) + millis(it)));
            let links = (0..3).filter(|&it| it != own).map(link).collect();
            let verdicts = Verdicts::new(baton_model::Slot(own), links);
            let flow = flow(transactions, 0.1, 100.0, 0.5);
            (LifeId(u32::from(own) + 1), Report { verdicts, ..report(0, flow) })
        };
        let (mut planner, reports) =
            (Planner::new(Instant::default(), Advice::default()), [0, 1, 2].map(report));
        planner.step(Instant::default(), &reports);
        planner.is_watching(&reports)
    };
    assert!(is_watching(30, 10.0) && !is_watching(1, 10.0) && !is_watching(30, 1.0));
}

/// The last node's percentage after each period in which its transactions wait so many milliseconds, if it has
/// any, and the others' wait 20.
fn percentages(planner: &mut Planner, waits: impl Iterator<Item = f32>) -> Vec<u8> {
    let (mut now, mut percent) = (Instant::default(), 100);
    let period = |wait| {
        let node = |rate, wait| report(100, flow(rate, 0.5, wait, 0.0));
        let nodes = [node(500.0, 20.0), node(500.0, 20.0), node(5.0 * f32::from(percent), wait)];
        now += PERIOD;
        let advice = planner.step(now, &Vec::from_iter((1..).map(LifeId).zip(nodes)));
        percent = advice[0].1.shares.reduced.first().map_or(100, |it| it.1);
        percent
    };
    waits.map(period).collect()
}

#[test]
fn only_a_node_that_stays_slow_loses_its_share_and_is_tried_again_ever_more_seldom() {
    let of = |waits: &[f32], periods| {
        percentages(
            &mut Planner::new(Instant::default(), Advice::default()),
            waits.iter().copied().cycle().take(periods),
        )
    };
    assert_eq!(of(&[25.0], 100), [100; 100]);
    assert_eq!(of(&[900.0, 900.0, 900.0, 20.0], 100), [100; 100]);
    let slow = of(&[60.0], 3000);
    assert_eq!((slow[6], slow[30]), (100, 0));
    assert!((1..100).contains(&slow[30..].iter().filter(|&&it| it > 0).count()));
    assert!(slow[30..].iter().all(|&it| it < 15));
}

#[test]
fn a_newcomer_under_load_gets_its_share_over_some_seconds() {
    let mut planner = Planner::new(Instant::default(), Advice::default());
    planner.step(Instant::default(), &[1, 2].map(|life| (LifeId(life), report(9, with_room()))));
    let rising = percentages(&mut planner, std::iter::repeat_n(20.0, 50));
    assert!(rising.is_sorted() && rising[0] == 10 && rising[30] < 50 && rising[49] == 100);
}

#[test]
fn direct_work_goes_to_the_host_or_in_part_to_the_sound_nodes_in_turn() {
    let reports = [1, 2, 3].map(|life| (LifeId(life), report(9, sharing())));
    let of = |shares: &Shares, own, turn| {
        detour(shares, &reports, LifeId(own), turn).map(|it| (it.0.0, it.1))
    };
    let mut shares = Shares { hosts: Vec::new(), reduced: vec![(LifeId(2), 30)] };
    assert_eq!(
        [of(&shares, 1, 0), of(&shares, 2, 0), of(&shares, 2, 1)],
        [None, Some((1, 70)), Some((3, 70))]
    );
    shares.hosts = vec![LifeId(1), LifeId(3)];
    assert_eq!([of(&shares, 1, 0), of(&shares, 3, 0)], [None, Some((1, 100))]);
}

/// Where a session of life 1 that queues for rows goes.
fn choice(crowds: &[(f32, bool)]) -> u32 {
    let reports = crowds.iter().map(|&(contests, is_full)| Report {
        crowd: Crowd { contests, waiting: 0, cached_blocks: 100, is_full },
        ..Report::default()
    });
    meeting::place(&Vec::from_iter((1..).map(LifeId).zip(reports)), LifeId(1)).unwrap().0.0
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

//! How many questions a commit sends among sixteen nodes, and how long a silent one holds it up.

use super::*;

const COMMITS: u64 = 100;

struct Cluster {
    quorum: Quorum,
    now: Instant,
    round_trip: Duration,
    /// Answers on their way.
    answers: Vec<(Instant, LifeId, Ticket)>,
    silent: Vec<LifeId>,
    last: Ticket,
    questions: u64,
}

impl Cluster {
    /// It has committed for a while.
    fn new(round_trip_micros: u64) -> Self {
        let (quorum, now, answers, silent, last, questions) = Default::default();
        let round_trip = Duration::from_micros(round_trip_micros);
        let mut cluster = Self { quorum, now, round_trip, answers, silent, last, questions };
        cluster.quorum.adopt((1..16).map(LifeId).collect(), Vec::new());
        (0..COMMITS).for_each(|_| _ = cluster.commit());
        Self { questions: 0, ..cluster }
    }

    /// Returns how long it has waited. Each answer takes the round trip, and up to a quarter more.
    fn commit(&mut self) -> Duration {
        self.last.0 += 1;
        let began = self.now;
        loop {
            match self.quorum.ask::<()>([(self.last, began)].into_iter(), self.now) {
                Ok(Step::Ask(to, ticket)) => {
                    let share = 100 + baton_simhost::random::below(26) as u32;
                    let answer = (self.now + self.round_trip * share / 100, to, ticket);
                    self.answers.extend((!self.silent.contains(&to)).then_some(answer));
                    self.questions += 1;
                }
                _ if self.quorum.has_heard(self.last) => return self.now - began,
                step => {
                    let next =
                        self.answers.iter().map(|answer| answer.0).chain(step.err().flatten());
                    self.now = next.min().expect("something is awaited");
                    for (_, from, ticket) in self.answers.extract_if(.., |it| it.0 <= self.now) {
                        self.quorum.hear(from, ticket);
                    }
                }
            }
        }
    }
}

fn with_bug<T: 'static>(bug: Option<&str>, test: impl FnOnce() -> T + 'static) -> T {
    let config = baton_simhost::Config::new(1);
    let config = baton_simhost::Config { planted: bug.map(str::to_owned), ..config };
    baton_simhost::run_with(config, async { test() }).output
}

#[test]
fn a_commit_asks_seven_of_fifteen_or_on_slow_links_eight() {
    let questions = |bug, round_trip| {
        with_bug(bug, move || {
            let mut cluster = Cluster::new(round_trip);
            (0..COMMITS).for_each(|_| _ = cluster.commit());
            cluster.questions as f64 / COMMITS as f64
        })
    };
    assert_eq!([200, 1000, 2500, 20_000].map(|it| questions(None, it)), [7.0, 7.0, 8.0, 8.0]);
    assert_eq!(questions(Some("quorum-is-impatient"), 2500), 15.0);
}

#[test]
fn members_that_fall_silent_one_by_one_hold_no_commit_up_on_slow_links() {
    let longest_wait = |bug| {
        with_bug(bug, || {
            let mut cluster = Cluster::new(4000);
            let waits = (0..7).map(|_| {
                cluster.silent.push(cluster.quorum.peers[0].id);
                (0..10).map(|_| cluster.commit()).max()
            });
            waits.max().flatten().unwrap()
        })
    };
    assert!(longest_wait(None) <= Duration::from_millis(5), "{:?}", longest_wait(None));
    assert!(longest_wait(Some("quorum-has-no-spare")) > Duration::from_millis(10));
}

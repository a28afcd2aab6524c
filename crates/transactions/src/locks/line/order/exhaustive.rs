//! Every interleaving of three waiters on two nodes, their notes, a give-up and a node's death.
//!
//! The keeper is the first node, whose notes arrive at once. The waiters are models of
//! `row/waiter`. It leaves out the cell's sign, and so the founding and the end of a line.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use baton_model::HashSet;

use super::*;
use crate::RowLock::{KeyShare, NoKeyUpdate, Share, Update};

const KEEPER: LifeId = LifeId(1);
const FAR: LifeId = LifeId(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Coming,
    /// It visits the row if it has a turn.
    InLine,
    /// It waits for this holder.
    Stalled(usize),
    Holding,
    Gone,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Waiter {
    place: PlaceId,
    want: Want,
    /// A weaker lock that it has from the start.
    had: Option<Mode>,
    /// It has waited elsewhere for longer than all the others.
    is_old: bool,
    stage: Stage,
    /// As it has last heard.
    has_turn: bool,
}

impl Waiter {
    fn holds(&self) -> Option<Mode> {
        match self.stage {
            Stage::Holding => Some(self.want.mode),
            Stage::Gone => None,
            _ => self.had,
        }
    }

    fn waits(&self) -> bool {
        matches!(self.stage, Stage::InLine | Stage::Stalled(_))
    }
}

#[derive(Clone, Debug, Hash)]
struct World {
    order: Order,
    waiters: Vec<Waiter>,
    acts: VecDeque<(usize, Act)>,
    words: VecDeque<(PlaceId, bool)>,
    /// It moves on with each join.
    now: Instant,
    has_had_fault: bool,
}

impl World {
    fn send(&mut self, at: usize, act: Act) {
        match self.waiters[at].place.life() {
            KEEPER => self.apply(at, act),
            _ => self.acts.push_back((at, act)),
        }
    }

    fn apply(&mut self, at: usize, act: Act) {
        self.now += Duration::from_nanos(matches!(act, Act::Join(..)).into());
        self.order.apply(self.waiters[at].place, act, self.now);
        let mut words = Vec::new();
        self.order.review(|place, turn| words.push((place, turn.is_some())));
        for word in words {
            if word.0.life() == KEEPER { self.hear(word) } else { self.words.push_back(word) }
        }
    }

    fn index(&self, place: PlaceId) -> usize {
        self.waiters.iter().position(|it| it.place == place).expect("it is a waiter's")
    }

    fn hear(&mut self, (place, has_turn): (PlaceId, bool)) {
        let at = self.index(place);
        self.waiters[at].has_turn = has_turn;
    }

    fn holders_against(&self, at: usize) -> impl Iterator<Item = (usize, Mode)> {
        let holders =
            self.waiters.iter().enumerate().filter_map(|(at, it)| Some((at, it.holds()?)));
        holders.filter(move |&(other, held)| {
            other != at && held.conflicts_with(self.waiters[at].want.mode)
        })
    }

    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    /// What happens by itself.
    fn steps(&self) -> Vec<Self> {
        let mut steps = Vec::new();
        if let Some(&(at, act)) = self.acts.front() {
            steps.push(self.with(|it| {
                it.acts.pop_front();
                it.apply(at, act);
            }));
        }
        if let Some(&word) = self.words.front() {
            steps.push(self.with(|it| {
                it.words.pop_front();
                it.hear(word);
            }));
        }
        for (at, waiter) in self.waiters.iter().enumerate() {
            let Want { mode, is_dashing, .. } = waiter.want;
            match waiter.stage {
                Stage::Stalled(holder) if self.waiters[holder].stage == Stage::Gone => {
                    steps.push(self.with(|it| it.waiters[at].stage = Stage::InLine));
                }
                Stage::InLine if waiter.has_turn => {
                    let stall = |(holder, held): (_, Mode)| {
                        self.after(at, Stage::Stalled(holder), Act::Stall(held.rivals()))
                    };
                    steps.extend(self.holders_against(at).map(stall));
                    if self.holders_against(at).next().is_none() {
                        let taker = Taker { xid: Xid(0), mode, is_dashing };
                        steps.push(self.after(
                            at,
                            Stage::Holding,
                            Act::Take { taker, was_prompt: true },
                        ));
                    }
                }
                _ => {}
            }
        }
        steps
    }

    fn after(&self, at: usize, stage: Stage, act: Act) -> Self {
        self.with(|it| {
            it.waiters[at].stage = stage;
            it.send(at, act);
        })
    }

    /// What clients and faults may do, or may never do.
    fn choices(&self) -> Vec<Self> {
        let mut choices = Vec::new();
        let faulty = (!self.has_had_fault).then(|| self.with(|it| it.has_had_fault = true));
        for (at, waiter) in self.waiters.iter().enumerate() {
            let waited = Duration::from_secs(if waiter.is_old { 10 } else { 0 });
            choices.extend(match waiter.stage {
                Stage::Coming => {
                    Some(self.after(at, Stage::InLine, Act::Join(waiter.want, waited)))
                }
                Stage::Holding => Some(self.with(|it| it.waiters[at].stage = Stage::Gone)),
                Stage::Gone => None,
                _ => faulty.as_ref().map(|it| it.after(at, Stage::Gone, Act::Leave)),
            });
        }
        choices.extend(faulty.map(Self::without_far_node));
        choices
    }

    fn without_far_node(mut self) -> Self {
        for at in 0..self.waiters.len() {
            if self.waiters[at].place.life() == FAR {
                self.waiters[at].stage = Stage::Gone;
                self.apply(at, Act::Leave);
            }
        }
        Self { acts: VecDeque::new(), words: VecDeque::new(), ..self }
    }

    /// For a world in which nothing more happens by itself.
    fn check_at_rest(&self) -> Result<(), &'static str> {
        let require = |holds: bool, or_else| if holds { Ok(()) } else { Err(or_else) };
        let waiting = || self.waiters.iter().enumerate().filter(|(_, it)| it.waits());
        require(self.order.places().count() == waiting().count(), "a place outlasts its waiter")?;
        let rank = |waiter: &Waiter| self.order.find(waiter.place).expect("it has a place").1;
        let is_ahead = |one: &Waiter, other: &Waiter| {
            let is_in_run = |it: &Waiter| {
                self.order
                    .run
                    .is_some_and(|run| run.life == it.place.life() && rank(it).0 <= run.began)
            };
            rank(one) < rank(other) || is_in_run(one) && !is_in_run(other)
        };
        for (at, waiter) in waiting() {
            let ahead =
                self.order.ahead_of(waiter.place).map(|(place, _)| self.waiters[self.index(place)]);
            require(waiter.has_turn == ahead.is_none(), "a waiter has missed a word")?;
            let Some(ahead) = ahead else {
                let is_passed = |(_, other): (_, &Waiter)| {
                    other.want.mode.conflicts_with(waiter.want.mode)
                        && !is_ahead(waiter, other)
                        && (other.place.life(), other.want) != (waiter.place.life(), waiter.want)
                };
                let is_strict = !self.order.is_for_row && waiter.had.is_none();
                require(!(is_strict && waiting().any(is_passed)), "a newcomer passes a waiter")?;
                continue;
            };
            require(is_ahead(&ahead, waiter), "a younger waiter goes first")?;
            let awaits_it = waiter.had.is_some_and(|had| had.conflicts_with(ahead.want.mode));
            require(!awaits_it, "a holder is held back by its own waiter")?;
            let shares_wait =
                self.holders_against(at).any(|(it, _)| ahead.stage == Stage::Stalled(it));
            require(
                shares_wait || !self.order.is_for_row,
                "a waiter waits for no holder of its own",
            )?;
        }
        Ok(())
    }

    /// Returns how many states it has seen.
    fn explore(self) -> Result<usize, String> {
        let (mut seen, mut open) = (HashSet::default(), vec![self]);
        while let Some(world) = open.pop() {
            let steps = world.steps();
            if steps.is_empty() {
                world.check_at_rest().map_err(|error| format!("{error}: {world:?}"))?;
            }
            for next in steps.into_iter().chain(world.choices()) {
                if seen.insert(seen.hasher().hash_one(&next)) {
                    open.push(next);
                }
            }
        }
        Ok(seen.len())
    }
}

fn explore_all() -> Result<usize, String> {
    let kinds = [
        (None, KeyShare, false),
        (None, Share, false),
        (None, NoKeyUpdate, false),
        (None, NoKeyUpdate, true),
        (None, Update, false),
        (Some(KeyShare), NoKeyUpdate, false),
        (Some(Share), Update, false),
    ];
    let kinds = Vec::from_iter(kinds.iter().flat_map(|&kind| [(kind, KEEPER), (kind, FAR)]));
    let (count, mut states) = (kinds.len(), 0);
    // Only the first is old, so the other two can trade places.
    let trios = (0..count.pow(3)).map(|it| [it / count / count, it / count % count, it % count]);
    for trio in trios.filter(|trio| trio[1] <= trio[2]) {
        for is_for_row in [true, false] {
            let waiter = |(kind, serial): (usize, u64)| {
                let ((had, lock, is_dashing), life) = kinds[kind];
                let had = had.map(Mode::from);
                let passes = had.map(|had| if is_for_row { had.rivals() } else { Modes::ALL });
                Waiter {
                    place: PlaceId(Xid::new(life, serial).0),
                    want: Want {
                        mode: lock.into(),
                        passes: passes.unwrap_or_default(),
                        is_dashing,
                    },
                    had,
                    is_old: is_for_row && serial == 0,
                    stage: Stage::Coming,
                    has_turn: false,
                }
            };
            let (acts, words, has_had_fault) = Default::default();
            let now = Instant::default() + Duration::from_secs(10);
            let order = Order::new(is_for_row, now);
            let waiters = trio.into_iter().zip(0..).map(waiter).collect();
            states += World { order, waiters, acts, words, now, has_had_fault }.explore()?;
        }
    }
    Ok(states)
}

#[test]
fn nobody_waits_needlessly_or_out_of_order() {
    println!("{} states", explore_all().unwrap());
}

#[test]
fn the_bugs_that_are_planted_in_the_order_are_caught() {
    for (bug, error) in [
        ("line-serves-the-youngest", "a younger waiter goes first"),
        ("line-run-never-ends", "a younger waiter goes first"),
        ("line-holds-back-a-holder", "a holder is held back"),
        ("line-holds-back-for-any-holder", "a waiter waits for no holder"),
    ] {
        let config =
            baton_simhost::Config { planted: Some(bug.into()), ..baton_simhost::Config::new(1) };
        let found = baton_simhost::run_with(config, async { explore_all() }).output;
        assert!(found.as_ref().is_err_and(|it| it.starts_with(error)), "{bug}: {found:?}");
    }
}

#[test]
fn a_line_soon_moves_to_the_node_that_has_its_crowd() {
    let (now, mode) = (Instant::default(), Mode::from(crate::RowLock::Update));
    let place = |serial| PlaceId(Xid::from_parts(2, serial).unwrap().0);
    let want = Want { mode, passes: Modes::default(), is_dashing: true };
    let mut order = Order::new(true, now);
    (1..=1000).for_each(|serial| order.join(place(serial), want, now));
    for serial in 1..=MIN_LEAD as u64 {
        assert_eq!(order.best_keeper(), None);
        order.take(place(serial), Taker { xid: Xid(serial), mode, is_dashing: true }, true, now);
    }
    assert_eq!(order.best_keeper(), Some(LifeId(2)));
}

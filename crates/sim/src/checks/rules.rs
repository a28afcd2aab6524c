//! The design's rules, watched from outside through `observe!`, with the whole cluster in sight.
//!
//! | Observation | Numbers | Meaning |
//! | --- | --- | --- |
//! | `mirrors` | count | The mirror set has this many seats. |
//! | `view-member` | life | Part of the `view` that follows. |
//! | `view-unretired` | life, log end | The same. |
//! | `view` | decree, last life | A mirror shows a view. |
//! | `view-level` | level | A mirror shows a view that has this level. |
//! | `written-at` | level | A message or a record has been written that only this level can read. |
//! | `view-saved` | last life | A mirror's folder has a view. |
//! | `life-served` | life, folder | A mirror has let a life tick, read or write. |
//! | `write-arrives` | life, folder, block, version | A block server is about to ask for a permit. |
//! | `write-begins` | life, folder, block, version | A server stages the write. `life-served` follows. |
//! | `log-durable` | life, position, folder | A mirror has synced a log. |
//! | `log-confirmed`, `log-trimmed` | life, position | A life was told so, or a mirror has trimmed. |
//! | `block-stored` | block, version, folder, run | A mirror has replaced a block. |
//! | `block-lost` | block, folder | No other mirror has the version of a damaged block. |
//! | `lock` | life, block, mode | A node's lock is now none (0), shared (1) or exclusive (2). |
//! | `change` | life, block, version, log end | A node has logged a change. |
//! | `block-leaves` | life, block, version | A node has sent a block to another. |
//! | `spares` | life, laggards | A member has been told to spare those. |
//! | `plans-among` | life, members | The planner's view, for the plan that follows. |
//! | `homes`, `territories` | life, owners | The planner gives out those. |
//! | `session-seated` | life, origin, connection | A session behind a proxy goes on at this connection. |
//! | `session-unseated` | origin, connection | It does so no more. |
//! | `request-given-up` | process ID, secret, three lives | A proxy says that those have died under a request. |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use baton_model::{HashMap, LifeId};
use baton_simhost::Machine;

use super::{Checker, Verdict, require};
use crate::cluster::{Cluster, GivenUp};

const EXCLUSIVE: u64 = 2;

#[derive(Clone, Copy, Debug)]
struct Change {
    life: u64,
    block: u64,
    version: u64,
    log_end: u64,
}

/// How far each mirror's folder has got with one block or log.
#[derive(Default)]
struct Copies {
    each: BTreeMap<u64, u64>,
    /// The furthest that a majority has ever got.
    on_majority: u64,
}

impl Copies {
    /// A folder that a fault has rolled back keeps the credit for what it had synced, as a wiped one
    /// does. That is the loss of one disk out of a majority, which the others make good.
    fn reach(&mut self, folder: u64, point: u64, quorum: usize, was_rolled_back: bool) {
        let reached = self.each.entry(folder).or_default();
        *reached = if was_rolled_back { point.max(*reached) } else { point };
        let mut points: Vec<_> = self.each.values().copied().collect();
        points.sort_unstable();
        self.on_majority =
            self.on_majority.max(points.into_iter().nth_back(quorum - 1).unwrap_or(0));
    }
}

#[derive(Default)]
struct Block {
    /// The change that made each version, from version 1.
    changes: Vec<Change>,
    stored: Copies,
    /// The run of the server that last stored it in each folder, and the version.
    last_write: BTreeMap<u64, (u64, u64)>,
    /// Each holder's life and mode.
    holders: Vec<(u64, u64)>,
}

#[derive(Default)]
struct Log {
    durable: Copies,
    confirmed: u64,
    /// Where a view has ended it.
    end: Option<u64>,
    /// The folders whose servers have served its life since it was fenced.
    served_late: BTreeSet<u64>,
    /// The folder, block and version of each write that reached a block server before the fence.
    timely_writes: BTreeSet<[u64; 3]>,
    untrimmed: VecDeque<Change>,
}

#[derive(Debug, Default, PartialEq)]
struct View {
    decree: u64,
    last_life: u64,
    members: Vec<u64>,
    /// Each with its log's end.
    unretired: BTreeMap<u64, u64>,
}

impl View {
    fn fences(&self, life: u64) -> bool {
        life <= self.last_life && !self.members.contains(&life)
    }
}

/// What a member knows when it plans.
#[derive(Default)]
struct Planner {
    members: Vec<u64>,
    spared: Vec<u64>,
}

impl Planner {
    fn check_homes(&self, homes: &[u64]) -> Verdict {
        let has_choice = self.members.iter().any(|it| !self.spared.contains(it));
        let laggard = homes.iter().find(|it| has_choice && self.spared.contains(it));
        require!(Checker::Rule(33), laggard.is_none(), "spared life {laggard:?} is given work");
        Ok(())
    }

    fn check_territories(&self, owners: &[u64]) -> Verdict {
        let members = &self.members;
        let with_one = members.iter().filter(|it| owners.contains(it)).count();
        require!(Checker::Rule(32), with_one == owners.len(), "{owners:?} own among {members:?}");
        self.check_homes(owners)
    }
}

#[derive(Default)]
struct Rules {
    mirrors: usize,
    /// Whether a fault has given an older folder to the machine that is being observed.
    speaker_was_rolled_back: bool,
    /// If that machine is a block server, how many copies its blocks have.
    speakers_copies: Option<usize>,
    /// Whether it is a block server that runs on beside a copy of its folder, which has taken its place.
    speaker_was_replaced: bool,
    view: View,
    next_view: View,
    fenced_at: HashMap<u64, baton_host::Instant>,
    /// The highest that any view has had.
    level: u64,
    logs: HashMap<u64, Log>,
    blocks: HashMap<u64, Block>,
    planners: HashMap<u64, Planner>,
    /// The life and the connection of each session's seat, by its origin.
    seats: HashMap<u64, (u64, u64)>,
}

pub(crate) fn watch(cluster: &Rc<Cluster>) {
    let (cluster, mut rules) = (cluster.clone(), Rules::default());
    baton_simhost::on_observation(move |name, numbers| {
        tracing::trace!(name, ?numbers);
        if let ("view-saved", &[last_life]) = (name, numbers) {
            cluster.saved_lives.borrow_mut().insert(Machine::current(), LifeId(last_life as u32));
            return;
        }
        if let ("session-commits", &[port, xid]) = (name, numbers) {
            cluster.last_commits.borrow_mut().insert(port as u16, (baton_host::now(), xid));
            return;
        }
        if let ("request-given-up", &[pid, secret, _, second, third]) = (name, numbers) {
            let at = baton_host::now();
            let end = |life| rules.fenced_at.get(&life).copied().unwrap_or(at);
            let given_up = GivenUp { at, second_death: end(second).min(end(third)) };
            cluster.given_up.borrow_mut().insert((pid as i32, secret as i32), given_up);
        }
        if cluster.data_is_lost.get() || cluster.copies.borrow().contains(&Machine::current()) {
            return;
        }
        rules.speaker_was_rolled_back = cluster.rolled_back.get() == Some(Machine::current());
        let spreading = cluster.scenario.spreading;
        rules.speakers_copies = spreading
            .filter(|_| Machine::current().name().starts_with("blocks"))
            .map(|it| it.copies);
        rules.speaker_was_replaced =
            rules.speakers_copies.is_some() && cluster.block_machine(Machine::current()).is_none();
        if let Err(violation) = rules.observe(name, numbers) {
            cluster.report(violation);
        }
    });
}

impl Rules {
    fn observe(&mut self, name: &str, numbers: &[u64]) -> Verdict {
        match (name, numbers) {
            ("view-member", &[life]) => self.next_view.members.push(life),
            ("view-unretired", &[life, end]) => drop(self.next_view.unretired.insert(life, end)),
            ("view", &[decree, last_life]) => self.install(decree, last_life)?,
            ("view-level", &[level]) => self.level = self.level.max(level),
            ("written-at", &[level]) => {
                let allowed = self.level;
                require!(Checker::Level, level <= allowed, "level {level} is written at {allowed}");
            }
            ("mirrors", &[count]) => self.mirrors = self.mirrors.max(count as usize),
            ("write-arrives", &[life, folder, block, version]) => {
                let timely = (!self.view.fences(life)).then_some([folder, block, version]);
                self.logs.entry(life).or_default().timely_writes.extend(timely);
            }
            ("write-begins", &[life, folder, block, version]) => {
                self.begin_write(life, [folder, block, version])?;
            }
            // On a block server this only ends writes, each of which was judged as it began.
            ("life-served", _) if self.speakers_copies.is_some() => {}
            ("life-served", &[life, folder]) => self.serve(life, folder)?,
            ("log-durable", &[life, end, folder]) => {
                let (quorum, log) = (self.quorum(), self.logs.entry(life).or_default());
                log.durable.reach(folder, end, quorum, self.speaker_was_rolled_back);
            }
            ("log-confirmed", &[life, end]) => self.confirm(life, end)?,
            ("log-trimmed", &[life, end]) => self.forget_log(life, end, Checker::Rule(9))?,
            ("block-stored", &[block, version, folder, run]) => {
                self.store(block, version, folder, run)?
            }
            ("block-lost", &[block, folder]) => self.lose(block, folder),
            // What a fenced life does in its own memory harms nobody.
            ("lock" | "change" | "block-leaves", &[life, ..]) if self.view.fences(life) => {}
            ("lock", &[life, block, mode]) => self.lock(life, block, mode)?,
            ("change", &[life, block, version, log_end]) => {
                self.change(Change { life, block, version, log_end })?;
            }
            ("block-leaves", &[_, block, version]) => self.has_left(block, version)?,
            ("spares", [life, spared @ ..]) => self.planner(*life).spared = spared.into(),
            ("plans-among", [life, members @ ..]) => self.planner(*life).members = members.into(),
            ("homes", [life, homes @ ..]) => self.planner(*life).check_homes(homes)?,
            ("territories", [life, owners @ ..]) => {
                self.planner(*life).check_territories(owners)?
            }
            ("request-given-up", &[_, _, a, b, c]) => {
                let have_died =
                    a != b && b != c && a != c && [a, b, c].iter().all(|&it| self.view.fences(it));
                require!(
                    Checker::Continuity,
                    have_died,
                    "a request is given up for lives {a}, {b} and {c}"
                );
            }
            ("session-seated", &[life, origin, connection]) if !self.view.fences(life) => {
                let other = self.seats.insert(origin, (life, connection));
                let is_alone = other.is_none_or(|(life, _)| self.view.fences(life));
                require!(
                    Checker::Seats,
                    is_alone,
                    "life {life} seats a session that {other:?} has"
                );
            }
            ("session-seated", _) => {}
            ("session-unseated", &[origin, connection]) => {
                if self.seats.get(&origin).is_some_and(|seat| seat.1 == connection) {
                    self.seats.remove(&origin);
                }
            }
            // A backup may fail for this, and the database loses nothing.
            ("hold-lapsed" | "logs-paused", _) => {}
            _ => panic!("no checker knows the observation {name} {numbers:?}"),
        }
        Ok(())
    }

    fn planner(&mut self, life: u64) -> &mut Planner {
        self.planners.entry(life).or_default()
    }

    fn durable_end(&self, life: u64) -> u64 {
        self.logs.get(&life).map_or(0, |log| log.end.unwrap_or(log.durable.on_majority))
    }

    fn quorum(&self) -> usize {
        self.speakers_copies.unwrap_or(self.mirrors) / 2 + 1
    }

    fn confirm(&mut self, life: u64, end: u64) -> Verdict {
        let durable = self.durable_end(life);
        require!(Checker::Rule(3), end <= durable, "life {life} was told {end}, past {durable}");
        let log = self.logs.entry(life).or_default();
        log.confirmed = log.confirmed.max(end);
        Ok(())
    }

    fn is_durable(&self, change: &Change) -> bool {
        change.log_end <= self.durable_end(change.life)
    }

    fn install(&mut self, decree: u64, last_life: u64) -> Verdict {
        let view = View { decree, last_life, ..std::mem::take(&mut self.next_view) };
        if decree <= self.view.decree {
            let agrees = decree < self.view.decree || view == self.view;
            require!(Checker::Rule(1), agrees, "mirrors show both {view:?} and {:?}", self.view);
            return Ok(());
        }
        let old = std::mem::replace(&mut self.view, view);
        let back = self.view.members.iter().find(|&&life| old.fences(life));
        require!(Checker::Rule(5), back.is_none(), "life {back:?} is back");
        let ended = old.members.iter().filter(|&&life| self.view.fences(life));
        self.fenced_at.extend(ended.map(|&life| (life, baton_host::now())));
        for (&life, &end) in &self.view.unretired {
            let log = self.logs.entry(life).or_default();
            let is_final = *log.end.get_or_insert(end) == end;
            let is_sound = is_final && (log.confirmed..=log.durable.on_majority).contains(&end);
            require!(Checker::Rule(3), is_sound, "life {life}'s log cannot end at {end}");
        }
        for life in old.members.into_iter().chain(old.unretired.into_keys()) {
            if self.view.fences(life) && !self.view.unretired.contains_key(&life) {
                self.forget_log(life, self.durable_end(life), Checker::Rule(16))?;
            }
        }
        Ok(())
    }

    /// A mirror that has not heard of a fence may still answer, but never a majority.
    fn serve(&mut self, life: u64, folder: u64) -> Verdict {
        if self.view.fences(life) {
            let quorum = self.quorum();
            let late = &mut self.logs.entry(life).or_default().served_late;
            late.insert(folder);
            require!(Checker::Fencing, late.len() < quorum, "storage served fenced life {life}");
        }
        Ok(())
    }

    /// A block server may store a fenced life's write only if that arrived before the fence.
    fn begin_write(&mut self, life: u64, write: [u64; 3]) -> Verdict {
        let is_late = self.speakers_copies.is_some()
            && !self.logs.entry(life).or_default().timely_writes.contains(&write);
        require!(Checker::Fencing, !is_late, "a block server took {write:?} of fenced life {life}");
        Ok(())
    }

    /// A part of a log may go only when storage holds every change in it.
    fn forget_log(&mut self, life: u64, end: u64, checker: Checker) -> Verdict {
        let untrimmed = &mut self.logs.entry(life).or_default().untrimmed;
        while let Some(change) = untrimmed.pop_front_if(|change| change.log_end <= end) {
            let stored = self.blocks[&change.block].stored.on_majority;
            require!(checker, stored >= change.version, "{change:?} is dropped at v{stored}");
        }
        Ok(())
    }

    fn lock(&mut self, life: u64, id: u64, mode: u64) -> Verdict {
        let holders = &mut self.blocks.entry(id).or_default().holders;
        holders.retain(|&(holder, _)| holder != life && !self.view.fences(holder));
        holders.extend((mode > 0).then_some((life, mode)));
        let alone = holders.len() == 1 || holders.iter().all(|&(_, mode)| mode != EXCLUSIVE);
        require!(Checker::Rule(11), alone, "block {id} has the holders {holders:?}");
        Ok(())
    }

    /// A block's versions form one line, which may lose its end only where a fenced life's log did.
    fn change(&mut self, change: Change) -> Verdict {
        let changes = &mut self.blocks.entry(change.block).or_default().changes;
        let newest = changes.len();
        require!(
            Checker::Rule(7),
            change.version <= newest as u64 + 1,
            "{change:?} skips a version"
        );
        let replaced = changes.split_off(change.version as usize - 1);
        changes.push(change);
        for rival in replaced {
            let lost = self.view.fences(rival.life) && !self.is_durable(&rival);
            require!(Checker::Rule(7), lost, "{change:?} goes back from v{newest}, over {rival:?}");
        }
        self.logs.entry(change.life).or_default().untrimmed.push_back(change);
        Ok(())
    }

    fn has_left(&self, id: u64, version: u64) -> Verdict {
        let Some(index) = (version as usize).checked_sub(1) else { return Ok(()) };
        let change = self.blocks.get(&id).and_then(|block| block.changes.get(index));
        let durable = change.is_some_and(|change| self.is_durable(change));
        require!(Checker::Rule(8), durable, "v{version} of block {id} left before {change:?}");
        Ok(())
    }

    /// A version that never reached a majority may go with its only copy. No other may.
    fn lose(&mut self, id: u64, folder: u64) {
        let block = self.blocks.entry(id).or_default();
        if let Some((_, version)) = block.last_write.get_mut(&folder) {
            *version = block.stored.on_majority.min(*version);
        }
    }

    fn store(&mut self, id: u64, version: u64, folder: u64, run: u64) -> Verdict {
        self.has_left(id, version)?;
        let (quorum, block) = (self.quorum(), self.blocks.entry(id).or_default());
        block.stored.reach(folder, version, quorum, self.speaker_was_rolled_back);
        let last = block.last_write.get(&folder).copied();
        let is_same_run = last.is_none_or(|(by, _)| by == run);
        let follows_last = match self.speakers_copies {
            Some(_) if self.speaker_was_replaced => return Ok(()),
            Some(_) => is_same_run || !self.speaker_was_rolled_back,
            // Between two runs, a mirror's folder may have been replaced by an older copy.
            None => is_same_run || quorum == 1,
        };
        block.last_write.insert(folder, (run, version));
        let before = last.filter(|_| follows_last).map_or(0, |(_, before)| before);
        require!(
            Checker::Rule(2),
            before <= version,
            "block {id} went from v{before} to v{version}"
        );
        Ok(())
    }
}

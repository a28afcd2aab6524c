//! The design's rules, watched from outside through `observe!`, with the whole cluster in sight.
//!
//! | Observation | Numbers | Meaning |
//! | --- | --- | --- |
//! | `view-member`, `view-unretired` | life | Part of the `view` that follows. |
//! | `view` | last life | Storage shows a view. |
//! | `life-served` | life | Storage has let a life tick, read or write. |
//! | `log-durable`, `log-trimmed` | life, position | Storage has synced or trimmed a log. |
//! | `block-stored` | block, version | Storage has replaced a block. |
//! | `lock` | life, block, mode | A node's lock is now none (0), shared (1) or exclusive (2). |
//! | `change` | life, block, version, log end | A node has logged a change. |
//! | `block-leaves` | life, block, version | A node has sent a block to another. |

use std::collections::VecDeque;
use std::rc::Rc;

use baton_model::HashMap;

use super::{Checker, Verdict, require};
use crate::cluster::Cluster;

const EXCLUSIVE: u64 = 2;

#[derive(Clone, Copy, Debug)]
struct Change {
    life: u64,
    block: u64,
    version: u64,
    log_end: u64,
}

#[derive(Default)]
struct Block {
    /// The change that made each version, from version 1.
    changes: Vec<Change>,
    stored: u64,
    /// Each holder's life and mode.
    holders: Vec<(u64, u64)>,
}

#[derive(Default)]
struct Log {
    durable: u64,
    untrimmed: VecDeque<Change>,
}

#[derive(Default)]
struct View {
    last_life: u64,
    members: Vec<u64>,
    unretired: Vec<u64>,
}

impl View {
    fn fences(&self, life: u64) -> bool {
        life <= self.last_life && !self.members.contains(&life)
    }
}

#[derive(Default)]
struct Rules {
    view: View,
    next_view: View,
    logs: HashMap<u64, Log>,
    blocks: HashMap<u64, Block>,
}

pub(crate) fn watch(cluster: &Rc<Cluster>) {
    let (cluster, mut rules) = (cluster.clone(), Rules::default());
    baton_simhost::on_observation(move |name, numbers| {
        tracing::trace!(name, ?numbers);
        if let Err(violation) = rules.observe(name, numbers) {
            cluster.report(violation);
        }
    });
}

impl Rules {
    fn observe(&mut self, name: &str, numbers: &[u64]) -> Verdict {
        match (name, numbers) {
            ("view-member", &[life]) => self.next_view.members.push(life),
            ("view-unretired", &[life]) => self.next_view.unretired.push(life),
            ("view", &[last_life]) => self.install(last_life)?,
            ("life-served", &[life]) => self.serve(life)?,
            ("log-durable", &[life, end]) => {
                self.serve(life)?;
                self.logs.entry(life).or_default().durable = end;
            }
            ("log-trimmed", &[life, end]) => self.forget_log(life, end, Checker::Rule(9))?,
            ("block-stored", &[block, version]) => self.store(block, version)?,
            // What a fenced life does in its own memory harms nobody.
            ("lock" | "change" | "block-leaves", &[life, ..]) if self.view.fences(life) => {}
            ("lock", &[life, block, mode]) => self.lock(life, block, mode)?,
            ("change", &[life, block, version, log_end]) => {
                self.change(Change { life, block, version, log_end })?;
            }
            ("block-leaves", &[_, block, version]) => self.has_left(block, version)?,
            _ => panic!("no checker knows the observation {name} {numbers:?}"),
        }
        Ok(())
    }

    fn durable_end(&self, life: u64) -> u64 {
        self.logs.get(&life).map_or(0, |log| log.durable)
    }

    fn is_durable(&self, change: &Change) -> bool {
        change.log_end <= self.durable_end(change.life)
    }

    fn install(&mut self, last_life: u64) -> Verdict {
        let view = View { last_life, ..std::mem::take(&mut self.next_view) };
        let old = std::mem::replace(&mut self.view, view);
        let back = self.view.members.iter().find(|&&life| old.fences(life));
        require!(Checker::Rule(5), back.is_none(), "life {back:?} is back");
        for life in old.members.into_iter().chain(old.unretired) {
            if self.view.fences(life) && !self.view.unretired.contains(&life) {
                self.forget_log(life, self.durable_end(life), Checker::Rule(16))?;
            }
        }
        Ok(())
    }

    fn serve(&self, life: u64) -> Verdict {
        require!(Checker::Fencing, !self.view.fences(life), "storage served fenced life {life}");
        Ok(())
    }

    /// A part of a log may go only when storage holds every change in it.
    fn forget_log(&mut self, life: u64, end: u64, checker: Checker) -> Verdict {
        let untrimmed = &mut self.logs.entry(life).or_default().untrimmed;
        while let Some(change) = untrimmed.pop_front_if(|change| change.log_end <= end) {
            let stored = self.blocks[&change.block].stored;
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

    fn store(&mut self, id: u64, version: u64) -> Verdict {
        self.has_left(id, version)?;
        let before = std::mem::replace(&mut self.blocks.entry(id).or_default().stored, version);
        require!(
            Checker::Rule(2),
            before <= version,
            "block {id} went from v{before} to v{version}"
        );
        Ok(())
    }
}

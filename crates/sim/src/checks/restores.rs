//! A restored database holds the commits of one moment, whole, and nothing else.

use super::{Checker, Verdict, require};
use crate::history::{AttemptId, History, Register, Restored, Write};

pub fn each_holds_one_moment(history: &History) -> Verdict {
    history.restores.iter().try_for_each(|restored| holds_one_moment(history, restored))
}

fn holds_one_moment(history: &History, Restored { within, registers }: &Restored) -> Verdict {
    let count = registers.len();
    require!(Checker::Restore, count == history.last.registers.len(), "it has {count} registers");
    for register in registers.iter().filter(|it| it.writer != AttemptId::SETUP) {
        let has_committed = history.get(register.writer).is_some_and(|it| history.committed(it));
        require!(Checker::Restore, has_committed, "it has {register:?}, which no commit wrote");
    }
    let is_held = |write: &Write| Some(registers[write.key as usize].version >= write.version?);
    let mut moment = within.clone();
    for attempt in history.commits() {
        let held = Vec::from_iter(attempt.writes.iter().filter_map(is_held));
        match (held.contains(&true), held.contains(&false)) {
            (true, true) => {
                return Err(Checker::Restore.violation(format!("it has part of {}", attempt.id)));
            }
            (true, _) => moment.start = moment.start.max(attempt.commit_sent.unwrap_or_default()),
            (_, true) => moment.end = moment.end.min(attempt.acknowledged().unwrap_or(within.end)),
            _ => {}
        }
    }
    require!(Checker::Restore, moment.start <= moment.end, "it is of no moment in {within:?}");
    let has = |heard: &Register| registers[heard.key as usize].version >= heard.version;
    for pair in history.heard.iter().flat_map(|heard| heard.windows(2)) {
        require!(
            Checker::Restore,
            has(&pair[0]) || !has(&pair[1]),
            "it has {} and lacks {}, which a listener heard first",
            pair[1].writer,
            pair[0].writer
        );
    }
    Ok(())
}

//! Reads Hermitage's `postgres.md`. Its first block of SQL is the set-up, and each block whose lines
//! end in `-- T1`, `-- T2` and so on is a case.

use crate::schedule::{Pace, Schedule, Step};

fn step(line: &str) -> Option<Step> {
    let (sql, remark) = line.split_once(" -- ")?;
    // A line for "either" session goes to the first.
    let digit = remark.strip_prefix('T').and_then(|rest| rest.chars().next()?.to_digit(10));
    let session = digit.map_or(0, |digit| digit as usize - 1);
    Some(Step { session, sql: sql.into(), pace: Pace::InTurn })
}

pub fn read(text: &str) -> Vec<Schedule> {
    let mut blocks = text.split("```sql").skip(1).filter_map(|rest| rest.split("```").next());
    let setup: Vec<_> = blocks.next().map(String::from).into_iter().collect();
    let cases = blocks.filter(|block| block.contains("-- T")).enumerate();
    let case = |(at, block): (usize, &str)| Schedule {
        postgres_setup: None,
        name: format!("Hermitage, case {}", at + 1),
        setup: setup.clone(),
        steps: block.lines().filter_map(step).collect(),
    };
    cases.map(case).collect()
}

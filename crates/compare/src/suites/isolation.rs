//! Reads a spec of PostgreSQL's isolation tester, and gives a schedule for each of its permutations.

use anyhow::{Context, bail};
use itertools::Itertools;

use crate::schedule::{Pace, Schedule, Step};

/// Words and blocks in braces, without comments.
fn tokens(mut text: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    while let Some(first) = text.chars().next() {
        let end = match first {
            '#' => text.find('\n'),
            '{' => text.find('}').map(|end| end + 1),
            _ => text.find(char::is_whitespace).map(|end| end.max(1)),
        };
        let token;
        (token, text) = text.split_at(end.unwrap_or(text.len()));
        if first != '#' && !first.is_whitespace() {
            tokens.push(token.trim_matches(['{', '}', '"']).trim());
        }
    }
    tokens
}

/// Every way to merge the sessions' steps that keeps each session's in order.
fn interleavings(sessions: &[&[Step]]) -> Vec<Vec<Step>> {
    let mut all = Vec::new();
    for (at, steps) in sessions.iter().enumerate() {
        if let [first, rest @ ..] = steps {
            let others = [&sessions[..at], &[rest], &sessions[at + 1..]].concat();
            let tails = interleavings(&others).into_iter();
            all.extend(tails.map(|tail| [vec![first.clone()], tail].concat()));
        }
    }
    if all.is_empty() { vec![Vec::new()] } else { all }
}

pub fn read(name: &str, text: &str) -> anyhow::Result<Vec<Schedule>> {
    let (mut setup, mut openings, mut closings) = (Vec::new(), Vec::new(), Vec::new());
    let (mut named, mut permutations) = (Vec::<(&str, Step)>::new(), Vec::<Vec<Step>>::new());
    let (mut tokens, mut sessions) = (tokens(text).into_iter(), 0_usize);
    while let Some(word) = tokens.next() {
        let mut next = || tokens.next().context("the spec ends early");
        let step = |session, sql: &str| Step { session, sql: sql.into(), pace: Pace::InTurn };
        match (word, sessions.checked_sub(1), permutations.last_mut()) {
            ("permutation", ..) => permutations.push(Vec::new()),
            (_, _, Some(steps)) => {
                // Other markers only fix the order in which the tester prints answers.
                let (wanted, marker) = word.split_once('(').unwrap_or((word, ""));
                let found = named.iter().find(|(name, _)| *name == wanted);
                let pace = if marker == "*)" { Pace::ToItsEnd } else { Pace::InTurn };
                steps.push(Step { pace, ..found.context(format!("no step {word}"))?.1.clone() });
            }
            ("setup", None, _) => setup.push(next()?.to_owned()),
            // The whole schema is dropped instead.
            ("teardown", None, _) => drop(next()?),
            ("session", ..) => sessions += next().map(|_| 1)?,
            ("setup", Some(session), _) => openings.push(step(session, next()?)),
            ("teardown", Some(session), _) => closings.push(step(session, next()?)),
            ("step", Some(session), _) => named.push((next()?, step(session, next()?))),
            _ => bail!("{name} has \"{word}\" out of place"),
        }
    }
    if permutations.is_empty() {
        let steps = named.into_iter().map(|(_, step)| step).collect_vec();
        permutations = interleavings(&steps.chunk_by(|a, b| a.session == b.session).collect_vec());
    }
    let schedule = |(at, steps): (usize, Vec<Step>)| Schedule {
        postgres_setup: None,
        name: format!("{name}, permutation {}", at + 1),
        setup: setup.clone(),
        steps: [&openings[..], &steps, &closings].concat(),
    };
    Ok(permutations.into_iter().enumerate().map(schedule).collect())
}

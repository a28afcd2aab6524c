//! Divides a match among a pattern's groups, by PostgreSQL's rules.
//!
//! A backtracking engine takes the first division that works. POSIX instead gives each part, from
//! left to right, as much text as it can take (or as little, if it prefers that) while the rest
//! still matches. So each part of the pattern gets an automaton of its own, which lists the places
//! where that part can end.

use std::ops::Range;

use baton_model::{HashMap, HashSet};
use regex_automata::Anchored;
use regex_automata::hybrid::dfa::{Cache, DFA};

use super::alphabet::Alphabet;
use super::translate::{Branch, Piece, too_complex};
use crate::meter::spend;
use crate::{Result, sql_error};

/// For the automata of one pattern.
const MAX_MEMORY: usize = 8 << 20;
const CACHE_SIZE: usize = 32 << 10;
/// The bytes that one search may read, for all of its matches. Starting an automaton counts as several.
const MAX_STEPS: usize = 1 << 27;
const START_STEPS: usize = 64;

/// A span of the translated pattern, and how often it repeats.
type Part = (Range<usize>, (u32, Option<u32>));
const ONCE: (u32, Option<u32>) = (1, Some(1));

/// The automata of a pattern's parts, each made when it is first needed.
#[derive(Default)]
pub struct Automata {
    made: HashMap<Part, (DFA, Cache)>,
    memory: usize,
    pub steps: usize,
}

pub struct Dissection<'a> {
    pub pattern: &'a str,
    pub alphabet: &'a Alphabet,
    pub automata: &'a mut Automata,
    pub text: &'a str,
    /// By number, from 1.
    pub groups: Vec<Option<Range<usize>>>,
}

impl Dissection<'_> {
    /// Calls `found` with each place where `part` can end if it starts where `within` does, in
    /// order, until that returns false.
    pub fn scan(
        &mut self,
        part: &Part,
        within: Range<usize>,
        mut found: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        if !self.automata.made.contains_key(part) {
            let (least, most) = (part.1.0, part.1.1.map(|most| most.to_string()));
            let pattern = &self.pattern[part.0.clone()];
            let pattern = format!("(?:{pattern}){{{least},{}}}", most.unwrap_or_default());
            let dfa = self.alphabet.automaton(
                &pattern,
                false,
                DFA::config().cache_capacity(CACHE_SIZE),
            )?;
            spend(dfa.get_nfa().memory_usage());
            self.automata.memory += dfa.get_nfa().memory_usage() + CACHE_SIZE;
            if self.automata.memory > MAX_MEMORY {
                return Err(too_complex());
            }
            let cache = dfa.create_cache();
            self.automata.made.insert(part.clone(), (dfa, cache));
        }
        self.automata.steps += START_STEPS;
        spend(8);
        let (dfa, cache) = self.automata.made.get_mut(part).expect("it has been made");
        let mut state =
            self.alphabet.start((dfa, cache), self.text, within.start, Anchored::Yes)?;
        let mut place = Some(within.start);
        let steps = super::search::steps_per_byte(dfa);
        // The automaton reports a match one byte late, since an anchor may depend on that byte.
        while let Some(at) = place.filter(|at| *at <= within.end) {
            let byte;
            (byte, place) = self.alphabet.read(self.text, at, false).unzip();
            let next = match byte {
                Some(byte) => dfa.next_state(cache, state, byte),
                None => dfa.next_eoi_state(cache, state),
            };
            state = next.map_err(|_| too_complex())?;
            self.automata.steps += 1;
            spend(steps);
            if state.is_dead() || state.is_match() && !found(at) {
                break;
            }
        }
        if self.automata.steps > MAX_STEPS {
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "a regular expression takes too long"));
        }
        Ok(())
    }

    /// Where `part` can end, with the most preferred place last.
    fn ends(&mut self, part: &Part, within: Range<usize>, shortest: bool) -> Result<Vec<usize>> {
        let mut ends = Vec::new();
        self.scan(part, within, |end| {
            ends.push(end);
            true
        })?;
        if shortest {
            ends.reverse();
        }
        Ok(ends)
    }

    fn covers(&mut self, part: &Part, span: Range<usize>) -> Result<bool> {
        let mut covers = false;
        self.scan(part, span.clone(), |end| {
            covers = end == span.end;
            true
        })?;
        Ok(covers)
    }

    /// Where `left` ends and `right` begins.
    fn split(
        &mut self,
        [left, right]: [Part; 2],
        span: Range<usize>,
        shortest: bool,
    ) -> Result<usize> {
        for middle in self.ends(&left, span.clone(), shortest)?.into_iter().rev() {
            if self.covers(&right, middle..span.end)? {
                return Ok(middle);
            }
        }
        unreachable!("the two parts match together")
    }

    /// The first alternative that matches all of `span` gets it.
    pub fn branches(&mut self, branches: &[Branch], span: Range<usize>) -> Result<()> {
        for branch in branches {
            if branches.len() == 1 || self.covers(&(branch.span.clone(), ONCE), span.clone())? {
                return self.branch(branch, span);
            }
        }
        unreachable!("an alternative matches")
    }

    fn branch(&mut self, branch: &Branch, mut span: Range<usize>) -> Result<()> {
        let count = branch.pieces.iter().rposition(|piece| piece.captures).map_or(0, |at| at + 1);
        for piece in &branch.pieces[..count] {
            let parts = [piece.span.clone(), piece.span.end..branch.span.end].map(|of| (of, ONCE));
            let middle = self.split(parts, span.clone(), piece.shortest == Some(true))?;
            if piece.captures {
                self.piece(piece, span.start..middle)?;
            }
            span.start = middle;
        }
        Ok(())
    }

    /// A group that repeats captures its last repetition.
    fn piece(&mut self, piece: &Piece, span: Range<usize>) -> Result<()> {
        let group = piece.group.as_ref().expect("only a group captures");
        let (atom, shortest) = ((group.span.clone(), ONCE), group.shortest == Some(true));
        let start = match piece.repeats {
            ONCE => span.start,
            (0, Some(0)) => return Ok(()),
            (0, _) if span.is_empty() && (shortest || !self.covers(&atom, span.clone())?) => {
                return Ok(());
            }
            (0, _) if span.is_empty() => span.start,
            (0, most) => self.last_repetition(&atom, most, span.clone(), shortest)?,
            (least, most) => {
                let earlier = (group.span.clone(), (least - 1, most.map(|most| most - 1)));
                self.split([earlier, atom], span.clone(), piece.shortest == Some(true))?
            }
        };
        if let Some(number) = group.number {
            self.groups[number] = Some(start..span.end);
        }
        self.branches(&group.branches, start..span.end)
    }

    /// Cuts `span` into at most `most` repetitions that are not empty, and says where the last starts.
    fn last_repetition(
        &mut self,
        atom: &Part,
        most: Option<u32>,
        span: Range<usize>,
        shortest: bool,
    ) -> Result<usize> {
        let (mut untried, mut tried) = (vec![(span.start, span.start, most)], HashSet::default());
        while let Some((start, end, left)) = untried.pop() {
            if end == span.end {
                return Ok(start);
            }
            if left != Some(0) && tried.insert((end, left)) {
                let ends = self.ends(atom, end..span.end, shortest)?.into_iter();
                let left = left.map(|left| left - 1);
                untried.extend(ends.filter(|next| *next > end).map(|next| (end, next, left)));
                crate::limits::check_items(untried.len() + tried.len())?;
            }
        }
        unreachable!("the repetitions match")
    }
}

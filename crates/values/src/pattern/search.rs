//! Finds where matches start, for a text and a pattern that are large together.
//!
//! The library's own search can take the product of their sizes, and can't be stopped. This one
//! drives a lazy automaton a byte at a time, under the meter.

use std::ops::ControlFlow;

use regex_automata::Anchored;
use regex_automata::hybrid::dfa::{Cache, DFA};

use super::alphabet::Alphabet;
use super::translate::too_complex;
use crate::Result;
use crate::meter::spend;

/// What reading one byte counts as. At worst, the automaton visits all of the pattern's states.
pub fn steps_per_byte(dfa: &DFA) -> usize {
    1 + dfa.get_nfa().states().len() / 32
}

/// Reads a text forwards to find where matches end, or backwards to find where they start.
pub struct Search {
    dfa: DFA,
    cache: Cache,
}

impl Search {
    pub fn new(pattern: &str, alphabet: &Alphabet, backwards: bool) -> Result<Self> {
        let dfa = alphabet.automaton(pattern, backwards, DFA::config())?;
        Ok(Self { cache: dfa.create_cache(), dfa })
    }

    /// Calls `found` with each such place, until that breaks off.
    pub fn run(
        &mut self,
        text: &str,
        alphabet: &Alphabet,
        mut found: impl FnMut(usize) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let Self { dfa, cache } = self;
        let (backwards, steps) = (dfa.get_nfa().is_reverse(), steps_per_byte(dfa));
        let first = if backwards { text.len() } else { 0 };
        let (mut state, mut place) =
            (alphabet.start((dfa, cache), text, first, Anchored::No)?, Some(first));
        while let Some(at) = place {
            spend(steps);
            let byte;
            (byte, place) = alphabet.read(text, at, backwards).unzip();
            let next = match byte {
                Some(byte) => dfa.next_state(cache, state, byte),
                None => dfa.next_eoi_state(cache, state),
            };
            state = next.map_err(|_| too_complex())?;
            if state.is_dead() {
                break;
            }
            // The automaton reports a match one byte late, and an empty one even inside a character.
            if state.is_match() && text.is_char_boundary(at) && found(at).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

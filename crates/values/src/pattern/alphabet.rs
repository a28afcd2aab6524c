//! The bytes that automata read in place of a text.
//!
//! Usually those are the text's own. But a class such as `\w` has hundreds of ranges in Unicode,
//! which makes a huge automaton of bytes, and such an automaton can't tell where a word begins
//! either. So for those patterns each character is read as one byte, which it shares with all that
//! the pattern can't tell from it, and which is an ASCII letter or digit just if it belongs in a word.

use std::collections::{BTreeMap, BTreeSet};

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{self, Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use regex_syntax::hir::{Class, ClassBytes, ClassBytesRange, Hir, HirKind, Repetition};

use super::translate::too_complex;
use crate::Result;
use crate::meter::spend;

/// Ranges of characters, in order.
type Set = Vec<(char, char)>;

/// The first character of each stretch that shares a byte, in order. Empty if text is read as it is.
#[derive(Default)]
pub struct Alphabet(Vec<(char, u8)>);

fn parse(pattern: &str) -> Result<Hir> {
    regex_syntax::parse(pattern).map_err(|_| too_complex())
}

fn characters(literal: &[u8]) -> impl Iterator<Item = char> {
    str::from_utf8(literal).expect("a pattern matches only text").chars()
}

fn collect_sets(pattern: &Hir, sets: &mut BTreeSet<Set>) {
    match pattern.kind() {
        HirKind::Literal(literal) => sets.extend(characters(&literal.0).map(|c| vec![(c, c)])),
        HirKind::Class(Class::Unicode(class)) => {
            spend(class.ranges().len());
            sets.insert(class.iter().map(|range| (range.start(), range.end())).collect());
        }
        other => other.subs().iter().for_each(|part| collect_sets(part, sets)),
    }
}

fn has(set: &Set, c: char) -> bool {
    set.get(set.partition_point(|range| range.1 < c)).is_some_and(|range| range.0 <= c)
}

impl Alphabet {
    /// `word` is a pattern for one character of a word.
    pub fn of(pattern: &str, word: &str) -> Result<Self> {
        let (pattern, mut sets) = (parse(pattern)?, BTreeSet::new());
        collect_sets(&parse(word)?, &mut sets);
        let has_boundaries = pattern.properties().look_set().contains_word();
        let word = sets.first().cloned().filter(|_| has_boundaries);
        sets.insert(vec![('\n', '\n')]);
        collect_sets(&pattern, &mut sets);
        let ends = sets
            .iter()
            .flatten()
            .flat_map(|&(first, last)| [Some(first), (last..=char::MAX).nth(1)]);
        let mut unused = Vec::from_iter((0..=u8::MAX).filter(|byte| *byte != b'\n'));
        let (mut bytes, mut stretches) = (BTreeMap::new(), Vec::new());
        for first in BTreeSet::from_iter(ends.flatten().chain(['\0'])) {
            spend(4 * sets.len());
            let memberships = Vec::from_iter(sets.iter().map(|set| has(set, first)));
            let suits = |byte: &mut u8| {
                word.as_ref()
                    .is_none_or(|word| has(word, first) == regex_syntax::is_word_byte(*byte))
            };
            let choose =
                || if first == '\n' { Some(b'\n') } else { unused.extract_if(.., suits).next() };
            stretches.push((
                first,
                bytes.entry(memberships).or_insert_with(choose).ok_or_else(too_complex)?,
            ));
        }
        Ok(Self(stretches))
    }

    fn place(&self, c: char) -> usize {
        self.0.partition_point(|(first, _)| *first <= c) - 1
    }

    fn byte(&self, c: char) -> u8 {
        self.0[self.place(c)].1
    }

    fn rewrite(&self, pattern: Hir) -> Hir {
        let all = |parts: Vec<Hir>| parts.into_iter().map(|part| self.rewrite(part)).collect();
        match pattern.into_kind() {
            HirKind::Empty => Hir::empty(),
            HirKind::Look(look) => Hir::look(look),
            HirKind::Literal(text) => {
                Hir::literal(Vec::from_iter(characters(&text.0).map(|c| self.byte(c))))
            }
            HirKind::Class(Class::Unicode(class)) => {
                spend(8 * class.ranges().len());
                let stretches = class
                    .iter()
                    .flat_map(|it| &self.0[self.place(it.start())..=self.place(it.end())]);
                let bytes = stretches.map(|&(_, byte)| ClassBytesRange::new(byte, byte));
                Hir::class(Class::Bytes(ClassBytes::new(bytes)))
            }
            // This is how a class of no characters is given.
            HirKind::Class(Class::Bytes(_)) => Hir::fail(),
            HirKind::Repetition(it) => {
                Hir::repetition(Repetition { sub: self.rewrite(*it.sub).into(), ..it })
            }
            HirKind::Capture(group) => self.rewrite(*group.sub),
            HirKind::Concat(parts) => Hir::concat(all(parts)),
            HirKind::Alternation(parts) => Hir::alternation(all(parts)),
        }
    }

    /// One that finds every place where a match of the pattern ends, or else starts.
    pub fn automaton(&self, pattern: &str, backwards: bool, config: dfa::Config) -> Result<DFA> {
        let pattern =
            if self.0.is_empty() { parse(pattern)? } else { self.rewrite(parse(pattern)?) };
        let nfa = thompson::Config::new().which_captures(WhichCaptures::None).reverse(backwards);
        let nfa = nfa.utf8(self.0.is_empty()).nfa_size_limit(Some(8 << 20));
        let nfa = thompson::Compiler::new().configure(nfa).build_from_hir(&pattern);
        let config = config.match_kind(MatchKind::All).skip_cache_capacity_check(true);
        let dfa =
            nfa.ok().and_then(|nfa| DFA::builder().configure(config).build_from_nfa(nfa).ok());
        dfa.ok_or_else(too_complex)
    }

    /// What is read next from a place in a text, and the place after that. `None` at the text's end.
    #[inline]
    pub fn read(&self, text: &str, at: usize, backwards: bool) -> Option<(u8, usize)> {
        let (byte, length) = if self.0.is_empty() {
            (*text.as_bytes().get(at.wrapping_sub(backwards.into()))?, 1)
        } else {
            let c =
                if backwards { text[..at].chars().next_back() } else { text[at..].chars().next() }?;
            (self.byte(c), c.len_utf8())
        };
        Some((byte, if backwards { at - length } else { at + length }))
    }

    /// The state in which an automaton starts at a place, which an anchor makes depend on what is behind.
    pub fn start(
        &self,
        (dfa, cache): (&DFA, &mut Cache),
        text: &str,
        at: usize,
        anchored: Anchored,
    ) -> Result<LazyStateID> {
        let behind = self.read(text, at, !dfa.get_nfa().is_reverse()).map(|(byte, _)| byte);
        let config = start::Config::new().look_behind(behind).anchored(anchored);
        dfa.start_state(cache, &config).map_err(|_| too_complex())
    }
}

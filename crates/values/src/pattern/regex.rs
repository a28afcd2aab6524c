//! Compiled regular expressions, which find POSIX's match: the leftmost, and of those the longest.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::{Input, meta};

use super::dissect::{Automata, Dissection};
pub use super::translate::Options;
use super::translate::{Translation, too_complex, translate};
use crate::Result;

const MAX_PATTERN_LENGTH: usize = 32 << 10;
const MAX_PROGRAM_SIZE: usize = 1 << 20;
const MAX_GROUPS: usize = 64;
/// How many compiled patterns each thread remembers.
const REMEMBERED: usize = 16;

thread_local! {
    /// Saves compiling a pattern for every row. The most recently used comes first.
    static RECENT: RefCell<Vec<Rc<Regex>>> = const { RefCell::new(Vec::new()) };
}

pub struct Regex {
    source: (String, Options),
    /// Finds quickly whether there is a match, and where it starts.
    finder: meta::Regex,
    translation: Translation,
    /// These find where it ends, and its groups.
    automata: RefCell<Automata>,
}

/// Where the whole match and each group are, in bytes.
pub struct Match(pub Vec<Option<Range<usize>>>);

impl Match {
    pub fn group<'t>(&self, text: &'t str, number: usize) -> Option<&'t str> {
        Some(&text[self.0.get(number)?.clone()?])
    }
}

impl Regex {
    fn compile(pattern: &str, options: Options) -> Result<Regex> {
        if pattern.len() > MAX_PATTERN_LENGTH {
            return Err(too_complex());
        }
        let translation = translate(pattern, options)?;
        let finder = meta::Builder::new()
            .configure(meta::Config::new().nfa_size_limit(Some(MAX_PROGRAM_SIZE)))
            .build(&translation.pattern);
        let finder =
            finder.ok().filter(|_| translation.groups <= MAX_GROUPS).ok_or_else(too_complex)?;
        let source = (pattern.to_owned(), options);
        Ok(Regex { source, finder, translation, automata: RefCell::default() })
    }

    pub fn new(pattern: &str, options: Options) -> Result<Rc<Regex>> {
        RECENT.with_borrow_mut(|recent| {
            match recent
                .iter()
                .position(|regex| regex.source.0 == pattern && regex.source.1 == options)
            {
                Some(place) => recent[..=place].rotate_right(1),
                None => recent.insert(0, Rc::new(Regex::compile(pattern, options)?)),
            }
            recent.truncate(REMEMBERED);
            Ok(recent[0].clone())
        })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.finder.is_match(text)
    }

    fn with_dissection<T>(&self, text: &str, work: impl FnOnce(Dissection<'_>) -> T) -> T {
        let (pattern, automata) = (&self.translation.pattern, &mut *self.automata.borrow_mut());
        work(Dissection { pattern, automata, text, groups: Vec::new() })
    }

    fn match_at(&self, text: &str, start: usize) -> Result<Range<usize>> {
        let (whole, mut end) = ((0..self.translation.pattern.len(), (1, Some(1))), start);
        self.with_dissection(text, |mut dissection| {
            dissection.scan(&whole, start..text.len(), |found| {
                end = found;
                !self.translation.shortest
            })
        })?;
        Ok(start..end)
    }

    /// Finds the groups of a match.
    pub fn dissect(&self, text: &str, whole: Range<usize>) -> Result<Match> {
        self.with_dissection(text, |mut dissection| {
            dissection.groups = vec![None; self.translation.groups + 1];
            dissection.groups[0] = Some(whole.clone());
            if self.translation.groups > 0 {
                dissection.branches(&self.translation.branches, whole)?;
            }
            Ok(Match(dissection.groups))
        })
    }

    /// The matches from byte `from` on. After an empty one, the search moves on by a character.
    pub fn find_all<'a>(
        &'a self,
        text: &'a str,
        from: usize,
    ) -> impl Iterator<Item = Result<Range<usize>>> + 'a {
        self.automata.borrow_mut().steps = 0;
        let mut from = Some(from);
        std::iter::from_fn(move || {
            let start = self.finder.find(Input::new(text).range(from.take()?..))?.start();
            Some(self.match_at(text, start).inspect(|whole| {
                let next = text[whole.end..].chars().next().map(|c| whole.end + c.len_utf8());
                from = if whole.is_empty() { next } else { Some(whole.end) };
            }))
        })
    }
}

//! Compiled regular expressions, which find POSIX's match: the leftmost, and of those the longest.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::nfa::thompson::pikevm::{Cache, PikeVM};
use regex_automata::{Anchored, Input, MatchKind, meta};

pub use super::translate::Options;
use super::translate::{invalid, translate};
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
    /// Finds where it ends, and its groups.
    measurer: PikeVM,
    scratch: RefCell<Cache>,
    shortest: bool,
}

/// Where the whole match and each group are, in bytes.
pub struct Match(pub Vec<Option<Range<usize>>>);

impl Match {
    pub fn whole(&self) -> Range<usize> {
        self.0[0].clone().expect("a match has a place")
    }

    pub fn group<'t>(&self, text: &'t str, number: usize) -> Option<&'t str> {
        Some(&text[self.0.get(number)?.clone()?])
    }
}

impl Regex {
    fn compile(pattern: &str, options: Options) -> Result<Regex> {
        let too_complex = || invalid("regular expression is too complex");
        if pattern.len() > MAX_PATTERN_LENGTH {
            return Err(too_complex());
        }
        let translation = translate(pattern, options)?;
        let finder = meta::Builder::new()
            .configure(meta::Config::new().nfa_size_limit(Some(MAX_PROGRAM_SIZE)))
            .build(&translation.pattern);
        let finder = finder
            .ok()
            .filter(|finder| finder.captures_len() <= MAX_GROUPS + 1)
            .ok_or_else(too_complex)?;
        let measurer = PikeVM::builder()
            .configure(PikeVM::config().match_kind(MatchKind::All))
            .build(&translation.pattern)
            .map_err(|_| too_complex())?;
        let (source, scratch) = ((pattern.to_owned(), options), measurer.create_cache().into());
        Ok(Regex { source, finder, measurer, scratch, shortest: translation.shortest })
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

    fn find_at(&self, text: &str, from: usize) -> Option<Match> {
        let start = self.finder.find(Input::new(text).range(from..))?.start();
        let input = Input::new(text).range(start..).anchored(Anchored::Yes).earliest(self.shortest);
        let mut captures = self.measurer.create_captures();
        self.measurer.search(&mut self.scratch.borrow_mut(), &input, &mut captures);
        assert!(captures.is_match(), "both engines run one pattern");
        Some(Match(captures.iter().map(|span| span.map(|span| span.range())).collect()))
    }

    /// The matches from byte `from` on. After an empty one, the search moves on by a character.
    pub fn find_all<'a>(&'a self, text: &'a str, from: usize) -> impl Iterator<Item = Match> + 'a {
        let mut from = Some(from);
        std::iter::from_fn(move || {
            let found = self.find_at(text, from.take()?)?;
            let whole = found.whole();
            let skipped = text[whole.end..].chars().next().map(char::len_utf8);
            from = if whole.is_empty() {
                skipped.map(|skip| whole.end + skip)
            } else {
                Some(whole.end)
            };
            Some(found)
        })
    }
}

//! Compiled regular expressions, which find POSIX's match: the leftmost, and of those the longest.

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};
use std::rc::Rc;

use regex_automata::{Input, meta};

use super::alphabet::Alphabet;
use super::dissect::{Automata, Dissection};
use super::search::Search;
pub use super::translate::Options;
use super::translate::{Translation, too_complex, translate, word_class};
use crate::Result;
use crate::meter::spend;

const MAX_PATTERN_LENGTH: usize = 32 << 10;
const MAX_PROGRAM_SIZE: usize = 1 << 20;
const MAX_GROUPS: usize = 64;
/// The finder can't be stopped, so it gets only searches of up to this many steps: about 0.1 s.
const MAX_FINDER_STEPS: usize = 1 << 24;
/// How many compiled patterns each thread remembers.
const REMEMBERED: usize = 16;

thread_local! {
    /// Saves compiling a pattern for every row. The most recently used comes first.
    static RECENT: RefCell<Vec<Rc<Regex>>> = const { RefCell::new(Vec::new()) };
}

pub struct Regex {
    source: (String, Options),
    /// Finds quickly whether there is a match, and where it starts. `None` if the text is not read as it is.
    finder: Option<meta::Regex>,
    alphabet: Alphabet,
    /// Roughly, the most steps that the finder takes for a byte.
    size: usize,
    /// They stand in for the finder on long texts, forwards and backwards.
    searches: RefCell<[Option<Search>; 2]>,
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
        if translation.groups > MAX_GROUPS {
            return Err(too_complex());
        }
        let (finder, alphabet) = if translation.has_wide_classes {
            (None, Alphabet::of(&translation.pattern, &word_class())?)
        } else {
            let config = meta::Config::new().nfa_size_limit(Some(MAX_PROGRAM_SIZE));
            let finder = meta::Builder::new().configure(config).build(&translation.pattern);
            (Some(finder.map_err(|_| too_complex())?), Alphabet::default())
        };
        let (source, memory) =
            ((pattern.to_owned(), options), finder.as_ref().map_or(0, meta::Regex::memory_usage));
        spend(memory);
        let (size, searches, automata) = (memory / 16, RefCell::default(), RefCell::default());
        Ok(Regex { source, finder, alphabet, size, searches, translation, automata })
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

    fn finder_for(&self, text: &str) -> Option<&meta::Regex> {
        let steps = text.len().saturating_mul(self.size);
        // It seldom takes nearly that many.
        spend(steps / 256);
        self.finder.as_ref().filter(|_| steps <= MAX_FINDER_STEPS)
    }

    fn search(
        &self,
        text: &str,
        backwards: bool,
        found: impl FnMut(usize) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let mut searches = self.searches.borrow_mut();
        let search = match &mut searches[usize::from(backwards)] {
            Some(search) => search,
            none => none.insert(Search::new(&self.translation.pattern, &self.alphabet, backwards)?),
        };
        search.run(text, &self.alphabet, found)
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        if let Some(finder) = self.finder_for(text) {
            return Ok(finder.is_match(text));
        }
        Ok(self.search(text, false, |_| ControlFlow::Break(()))?.is_break())
    }

    /// For each byte of the text, and its end, whether a match starts there.
    fn starts(&self, text: &str) -> Result<Vec<bool>> {
        crate::limits::check_room(text.len())?;
        let mut starts = vec![false; text.len() + 1];
        let note = |at: usize| {
            starts[at] = true;
            ControlFlow::Continue(())
        };
        self.search(text, true, note).map(|_| starts)
    }

    fn with_dissection<T>(&self, text: &str, work: impl FnOnce(Dissection<'_>) -> T) -> T {
        let (pattern, automata) = (&self.translation.pattern, &mut *self.automata.borrow_mut());
        work(Dissection { pattern, alphabet: &self.alphabet, automata, text, groups: Vec::new() })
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
        let finder = self.finder_for(text);
        let starts = finder.is_none().then(|| self.starts(text));
        std::iter::from_fn(move || {
            let first = from.take()?;
            let start = match &starts {
                None => finder?.find(Input::new(text).range(first..))?.start(),
                Some(Ok(starts)) => first + starts[first..].iter().position(|&starts| starts)?,
                Some(Err(error)) => return Some(Err(error.clone())),
            };
            // The finder may have read to the end of the text, though the match is short.
            spend(if starts.is_none() { (text.len() - first) / 64 } else { 0 });
            Some(self.match_at(text, start).inspect(|whole| {
                let next = text[whole.end..].chars().next().map(|c| whole.end + c.len_utf8());
                from = if whole.is_empty() { next } else { Some(whole.end) };
            }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_for_long_texts_finds_what_the_finder_does() {
        let patterns = [
            "",
            "a*",
            "^a",
            "b$",
            r"\yb",
            r"\Y",
            r"\ma",
            r"b\M",
            "é|ab+",
            "(a|ab)(c|bcd)",
            "a.*?c",
            "(?n)^a",
            "(?n)b$",
            "(?i)AB",
        ];
        for pattern in patterns {
            let compile = || Regex::compile(pattern, Options::default()).unwrap();
            let (quick, careful) = (compile(), Regex { size: usize::MAX, ..compile() });
            for text in ["a", "éé", "ab b", "éabcd\nabbé ac", "b\na"] {
                assert_eq!(careful.is_match(text), quick.is_match(text), "{pattern} in {text}");
                for (from, _) in text.char_indices() {
                    let all = |regex: &Regex| Vec::from_iter(regex.find_all(text, from));
                    assert_eq!(all(&careful), all(&quick), "{pattern} in {text} from {from}");
                }
            }
        }
    }
}

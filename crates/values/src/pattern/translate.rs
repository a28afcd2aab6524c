//! Rewrites PostgreSQL's regular expressions in the syntax of `regex-automata`.
//!
//! That engine runs in linear time, so it has no back references or look-around, and those are
//! refused.

use std::fmt::Write;
use std::ops::Range;

use crate::meter::spend;
use crate::{Ctype, Result, SqlError, split_while, sql_error};

const MAX_REPEAT: u32 = 255;
const CLASSES: [&str; 14] = [
    "alnum", "alpha", "ascii", "blank", "cntrl", "digit", "graph", "lower", "print", "punct",
    "space", "upper", "word", "xdigit",
];

/// A class of Unicode takes some KiB while its pattern is compiled.
const MAX_WIDE_CLASSES: usize = 256;
/// No later character has another case.
const LAST_CASED: char = '\u{1FFFF}';

/// The members of a class under [`Ctype::Utf8`], within brackets, unless ASCII has them all.
fn wide_class(name: &str) -> Option<String> {
    const ALNUM: &str = r"\p{Alphabetic}\p{Nd}";
    const SPACE: &str = r"[\t-\r\p{Z}--[\xA0\u2007\u202F]]";
    const UNPRINTABLE: &str = r"\p{Cc}\p{Cn}\p{Zl}\p{Zp}";
    Some(match name {
        "alnum" => format!("[{ALNUM}]"),
        "alpha" => format!("[{ALNUM}--0-9]"),
        "word" => format!("[{ALNUM}_]"),
        "lower" => r"[\p{Lowercase}\u01C5\u01C8\u01CB\u01F2]".into(),
        "upper" => r"[\p{Uppercase}\p{Lt}]".into(),
        "space" => SPACE.into(),
        "print" => format!("[^{UNPRINTABLE}]"),
        "graph" => format!("[^{UNPRINTABLE}{SPACE}]"),
        "punct" => format!("[^{UNPRINTABLE}{SPACE}{ALNUM}]"),
        _ => return None,
    })
}

pub fn word_class() -> String {
    wide_class("word").expect("words are not only ASCII")
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Options {
    ctype: Ctype,
    /// Whether classes must have their members beyond ASCII.
    is_wide: bool,
    pub ignore_case: bool,
    /// `.` and negated brackets don't match a newline.
    stop_at_newline: bool,
    /// `^` and `$` match at a newline.
    anchor_at_newline: bool,
    literal: bool,
    expanded: bool,
}

impl Options {
    pub fn for_text(ctype: Ctype, text: &str) -> Self {
        Self { ctype, is_wide: ctype == Ctype::Utf8 && !text.is_ascii(), ..Self::default() }
    }

    /// `None` if the letter is no option.
    pub fn with(mut self, letter: char) -> Option<Options> {
        match letter {
            'i' | 'c' => self.ignore_case = letter == 'i',
            'x' | 't' => self.expanded = letter == 'x',
            'q' => self.literal = true,
            's' | 'n' | 'm' | 'p' | 'w' => {
                self.stop_at_newline = !matches!(letter, 's' | 'w');
                self.anchor_at_newline = !matches!(letter, 's' | 'p');
            }
            _ => return None,
        }
        Some(self)
    }
}

pub struct Translation {
    pub pattern: String,
    /// Whether the whole match is as short as can be, rather than as long. The first quantifier
    /// decides that, unless there are alternatives around it.
    pub shortest: bool,
    pub branches: Vec<Branch>,
    pub groups: usize,
    /// Whether it needs an [`super::alphabet::Alphabet`].
    pub has_wide_classes: bool,
}

/// An alternative. This and the other spans are of the translated pattern.
pub struct Branch {
    pub span: Range<usize>,
    pub pieces: Vec<Piece>,
}

/// An atom with its quantifier, or a run of them that capture nothing and agree in preference.
pub struct Piece {
    pub span: Range<usize>,
    pub repeats: (u32, Option<u32>),
    /// Whether it prefers short matches, if it has a preference.
    pub shortest: Option<bool>,
    /// Whether some part of it prefers long matches, and whether some part prefers short ones.
    preferences: [bool; 2],
    pub captures: bool,
    pub group: Option<Group>,
}

pub struct Group {
    pub span: Range<usize>,
    pub number: Option<usize>,
    pub shortest: Option<bool>,
    pub branches: Vec<Branch>,
}

impl Piece {
    /// Takes in the next piece, if where one ends and the other begins can't matter.
    fn absorb(&mut self, next: &Piece) -> bool {
        let preferences = [0, 1].map(|at| self.preferences[at] || next.preferences[at]);
        let is_plain = !self.captures && !next.captures && preferences != [true; 2];
        if is_plain {
            (self.span.end, self.preferences) = (next.span.end, preferences);
            self.shortest = self.shortest.or(next.shortest);
        }
        is_plain
    }
}

fn preference(branches: &[Branch]) -> Option<bool> {
    match branches {
        [only] => only.pieces.iter().find_map(|piece| piece.shortest),
        _ => Some(false),
    }
}

pub fn too_complex() -> SqlError {
    invalid("regular expression is too complex")
}

pub fn invalid(why: &str) -> SqlError {
    sql_error!(INVALID_REGULAR_EXPRESSION, "invalid regular expression: {why}")
}

enum Escape {
    Character(char),
    /// As it is written within brackets.
    Class(String),
    Anchor(&'static str),
}

struct Translator<'a> {
    rest: &'a str,
    options: Options,
    out: String,
    wide_classes: usize,
    groups: usize,
}

impl Translator<'_> {
    fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        let c = self.rest.chars().next()?;
        self.rest = &self.rest[c.len_utf8()..];
        Some(c)
    }

    fn number(&mut self, radix: u32, most_digits: usize) -> Option<u32> {
        let length = split_while(self.rest, |c| c.is_digit(radix)).0.len().min(most_digits);
        let (digits, rest) = self.rest.split_at(length);
        self.rest = rest;
        u32::from_str_radix(digits, radix).ok()
    }

    fn skip_layout(&mut self) {
        while self.options.expanded {
            self.rest = self.rest.trim_start_matches(crate::is_space);
            if !self.eat("#") {
                return;
            }
            self.rest = split_while(self.rest, |c| c != '\n').1;
        }
    }

    fn class(&mut self, name: &str, is_negated: bool) -> Escape {
        let not = if is_negated { "^" } else { "" };
        // PostgreSQL's are the same in every locale.
        if name == "cntrl" {
            return Escape::Class(format!(r"[{not}\x00-\x1F\x7F-\x9F]"));
        }
        let wide = wide_class(name).filter(|_| self.options.is_wide);
        self.wide_classes += usize::from(wide.is_some());
        Escape::Class(wide.map_or_else(|| format!("[:{not}{name}:]"), |it| format!("[{not}{it}]")))
    }

    fn boundary(&mut self, anchor: &'static str) -> Escape {
        self.wide_classes = self.wide_classes.max(self.options.is_wide.into());
        Escape::Anchor(anchor)
    }

    fn escape(&mut self) -> Result<Escape> {
        let bad = || invalid("invalid escape \\ sequence");
        let code = |code: Option<u32>| {
            code.and_then(char::from_u32).map(Escape::Character).ok_or_else(bad)
        };
        Ok(match self.next().ok_or_else(bad)? {
            c @ ('d' | 'D') => self.class("digit", c == 'D'),
            c @ ('s' | 'S') => self.class("space", c == 'S'),
            c @ ('w' | 'W') => self.class("word", c == 'W'),
            'A' => Escape::Anchor(r"\A"),
            'Z' => Escape::Anchor(r"\z"),
            'm' => self.boundary(r"(?-u:\b{start})"),
            'M' => self.boundary(r"(?-u:\b{end})"),
            'y' => self.boundary(r"(?-u:\b)"),
            'Y' => self.boundary(r"(?-u:\B)"),
            'u' => code(self.number(16, 4))?,
            'U' | 'x' => code(self.number(16, 8))?,
            '0' => code(self.number(8, 2).or(Some(0)))?,
            '1'..='9' => {
                return Err(SqlError::unsupported("a back reference in a regular expression"));
            }
            c if c.is_ascii_alphabetic() => {
                let place = "abBefnrtv".find(c).ok_or_else(bad)?;
                Escape::Character(b"\x07\x08\\\x1B\x0C\n\r\t\x0B"[place].into())
            }
            c => Escape::Character(c),
        })
    }

    /// Writes a range of characters, within brackets.
    fn range(&mut self, first: char, last: char) {
        let mut write = |first: char, last: char| {
            let (first, last) = (u32::from(first), u32::from(last));
            write!(self.out, r"\x{{{first:x}}}-\x{{{last:x}}}").expect("a string takes any write");
        };
        write(first, last);
        let Options { ctype, ignore_case: true, .. } = self.options else { return };
        let cased = first..=last.min(if ctype == Ctype::C { 'z' } else { LAST_CASED });
        let cases = cased.inspect(|_| spend(4)).flat_map(|c| [ctype.lower(c), ctype.upper(c)]);
        cases.filter(|c| !(first..=last).contains(c)).for_each(|c| write(c, c));
    }

    fn character(&mut self, c: char) {
        self.out.push('[');
        self.range(c, c);
        self.out.push(']');
    }

    fn bracket_item(&mut self) -> Result<Escape> {
        let unbalanced = || invalid("brackets [] not balanced");
        if self.eat("[:") {
            let (name, rest) = self.rest.split_once(":]").ok_or_else(unbalanced)?;
            self.rest = rest;
            let has_case = self.options.ignore_case && matches!(name, "lower" | "upper");
            let name =
                CLASSES.iter().find(|class| **class == if has_case { "alpha" } else { name });
            return Ok(self.class(name.ok_or_else(|| invalid("invalid character class"))?, false));
        }
        if self.eat("[.") || self.eat("[=") {
            return Err(SqlError::unsupported("a collating element in a regular expression"));
        }
        match self.next().ok_or_else(unbalanced)? {
            '\\' => self.escape(),
            c => Ok(Escape::Character(c)),
        }
    }

    fn brackets(&mut self) -> Result<()> {
        self.out.push('[');
        if self.eat("^") {
            self.out.push_str(if self.options.stop_at_newline { r"^\n" } else { "^" });
        }
        loop {
            let first = self.bracket_item()?;
            let is_range = !self.rest.starts_with("-]") && self.eat("-");
            match (first, is_range.then(|| self.bracket_item()).transpose()?) {
                (Escape::Class(class), None) => self.out.push_str(&class),
                (Escape::Character(c), None) => self.range(c, c),
                (Escape::Character(first), Some(Escape::Character(last))) if first <= last => {
                    self.range(first, last);
                }
                _ => return Err(invalid("invalid character range")),
            }
            if self.eat("]") {
                self.out.push(']');
                return Ok(());
            }
        }
    }

    fn at_bound(&self) -> bool {
        matches!(self.rest.as_bytes(), [b'{', b'0'..=b'9', ..])
    }

    /// Copies the quantifier that comes next, if any, and applies it to `piece`.
    fn quantifier(&mut self, piece: &mut Piece) -> Result<()> {
        self.skip_layout();
        let start = self.rest;
        let mut has_preference = true;
        let signs = [("*", (0, None)), ("+", (1, None)), ("?", (0, Some(1)))];
        piece.repeats = if self.at_bound() && self.eat("{") {
            let least = self.number(10, 9).unwrap_or(0);
            has_preference = self.eat(",");
            let most = if has_preference { self.number(10, 9) } else { Some(least) };
            if !(least..=MAX_REPEAT).contains(&most.unwrap_or(least)) || !self.eat("}") {
                return Err(invalid("invalid repetition count(s)"));
            }
            (least, most)
        } else {
            let Some(sign) = signs.into_iter().find(|sign| self.eat(sign.0)) else { return Ok(()) };
            sign.1
        };
        let shortest = self.eat("?");
        self.out.push_str(&start[..start.len() - self.rest.len()]);
        if has_preference {
            (piece.shortest, piece.preferences[usize::from(shortest)]) = (Some(shortest), true);
        }
        Ok(())
    }

    fn group(&mut self, depth: usize) -> Result<Group> {
        if ["?=", "?!", "?<=", "?<!"].into_iter().any(|look| self.eat(look)) {
            return Err(SqlError::unsupported("look-around in a regular expression"));
        }
        if depth > 50 {
            return Err(too_complex());
        }
        let (start, captures) = (self.out.len(), !self.eat("?:"));
        self.groups += usize::from(captures);
        let number = captures.then_some(self.groups);
        self.out.push_str("(?:");
        let branches = self.alternatives(depth + 1)?;
        self.out.push(')');
        if !self.eat(")") {
            return Err(invalid("parentheses () not balanced"));
        }
        Ok(Group { span: start..self.out.len(), number, shortest: preference(&branches), branches })
    }

    /// Translates one atom with its quantifier.
    fn piece(&mut self, depth: usize) -> Result<Piece> {
        let (multiline, start, groups) =
            (self.options.anchor_at_newline, self.out.len(), self.groups);
        let mut group = None;
        let atom = match (self.at_bound(), self.next().expect("the caller saw a character")) {
            (true, _) | (_, '*' | '+' | '?') => return Err(invalid("quantifier operand invalid")),
            (_, '(') => {
                group = Some(self.group(depth)?);
                None
            }
            (_, '[') => self.brackets().map(|()| None)?,
            (_, '.') if self.options.stop_at_newline => Some(Escape::Class(r"^\n".into())),
            (_, '.') => Some(Escape::Class(r"\x00-\x{10FFFF}".into())),
            (_, '^') => Some(Escape::Anchor(if multiline { "(?m:^)" } else { r"\A" })),
            (_, '$') => Some(Escape::Anchor(if multiline { "(?m:$)" } else { r"\z" })),
            (_, '\\') => Some(self.escape()?),
            (_, c) => Some(Escape::Character(c)),
        };
        match atom {
            Some(Escape::Anchor(anchor)) => self.out.push_str(anchor),
            Some(Escape::Character(c)) => self.character(c),
            Some(Escape::Class(ref class)) => self.out.extend(["[", class, "]"]),
            None => {}
        }
        let shortest = group.as_ref().and_then(|group| group.shortest);
        let inner = group.iter().flat_map(|group| &group.branches).flat_map(|each| &each.pieces);
        let preferences = [false, true].map(|short| {
            shortest == Some(short)
                || inner.clone().any(|piece| piece.preferences[usize::from(short)])
        });
        let (captures, repeats) = (self.groups > groups, (1, Some(1)));
        let mut piece =
            Piece { span: start..start, repeats, shortest, preferences, captures, group };
        if !matches!(atom, Some(Escape::Anchor(_))) {
            self.quantifier(&mut piece)?;
        }
        piece.span.end = self.out.len();
        Ok(piece)
    }

    fn alternatives(&mut self, depth: usize) -> Result<Vec<Branch>> {
        let mut branches = Vec::new();
        loop {
            let (start, mut pieces) = (self.out.len(), Vec::<Piece>::new());
            self.skip_layout();
            while !self.rest.is_empty() && !self.rest.starts_with([')', '|']) {
                let piece = self.piece(depth)?;
                if !pieces.last_mut().is_some_and(|last| last.absorb(&piece)) {
                    pieces.push(piece);
                }
                self.skip_layout();
            }
            branches.push(Branch { span: start..self.out.len(), pieces });
            if !self.eat("|") {
                return Ok(branches);
            }
            self.out.push('|');
        }
    }
}

pub fn translate(pattern: &str, options: Options) -> Result<Translation> {
    let mut translator =
        Translator { rest: pattern, options, out: String::new(), groups: 0, wide_classes: 0 };
    if !options.literal && translator.eat("***=") {
        translator.options.literal = true;
    } else if let Some((letters, rest)) =
        pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'))
        && !options.literal
        && letters.starts_with(|c: char| c.is_ascii_alphabetic())
    {
        let options = letters.chars().try_fold(options, Options::with);
        translator.options = options.ok_or_else(|| invalid("invalid embedded option"))?;
        translator.rest = rest;
    }
    let mut branches = Vec::new();
    if translator.options.literal {
        translator.rest.chars().for_each(|c| translator.character(c));
    } else {
        branches = translator.alternatives(0)?;
        if !translator.rest.is_empty() {
            return Err(invalid("parentheses () not balanced"));
        }
    }
    let shortest = preference(&branches) == Some(true);
    let Translator { out: pattern, groups, wide_classes, .. } = translator;
    if wide_classes > MAX_WIDE_CLASSES || pattern.len() > 1 << 20 {
        return Err(too_complex());
    }
    Ok(Translation { pattern, shortest, branches, groups, has_wide_classes: wide_classes > 0 })
}

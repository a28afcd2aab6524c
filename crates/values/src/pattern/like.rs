//! LIKE, and the rewriting of its ESCAPE clause and of SIMILAR TO.

use crate::{Result, sql_error};

/// A match can't be cancelled, so one that takes more steps than this is given up.
const MAX_STEPS: usize = 4 * crate::MAX_VALUE_SIZE;

/// How the bytes of a string are to be taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Text,
    IgnoreCase,
    Bytes,
}

/// Backtracks only to the latest `%`, so it takes no stack, and at worst quadratic time.
pub fn matches(text: &[u8], pattern: &[u8], mode: Mode) -> Result<bool> {
    let after_character = |at: usize| {
        let continues = |byte: &&u8| mode != Mode::Bytes && **byte & 0xC0 == 0x80;
        at + 1 + text[at + 1..].iter().take_while(continues).count()
    };
    let (mut at, mut step, mut retry) = (0, 0, None);
    for taken in 1..=MAX_STEPS {
        if taken.is_multiple_of(256) {
            crate::meter::spend(8);
        }
        let Some(byte) = text.get(at) else {
            return Ok(pattern[step..].iter().all(|byte| *byte == b'%'));
        };
        let same = |wanted: &u8| {
            wanted == byte || (mode == Mode::IgnoreCase && wanted.eq_ignore_ascii_case(byte))
        };
        (at, step) = match &pattern[step..] {
            [b'%'] => return Ok(true),
            [b'%', ..] => *retry.insert((at, step + 1)),
            [b'_', ..] => (after_character(at), step + 1),
            [b'\\'] => {
                return Err(sql_error!(
                    INVALID_ESCAPE_SEQUENCE,
                    "LIKE pattern must not end with escape character"
                ));
            }
            [b'\\', wanted, ..] if same(wanted) => (at + 1, step + 2),
            [wanted, ..] if *wanted != b'\\' && same(wanted) => (at + 1, step + 1),
            _ => match retry {
                Some((from, step)) => *retry.insert((after_character(from), step)),
                None => return Ok(false),
            },
        };
    }
    Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "LIKE pattern is too costly to match"))
}

fn escape_character(escape: &str) -> Result<Option<char>> {
    let mut chars = escape.chars();
    match (chars.next(), chars.next()) {
        (only, None) => Ok(only),
        _ => Err(sql_error!(INVALID_ESCAPE_SEQUENCE, "invalid escape string")),
    }
}

/// Rewrites a LIKE pattern so that its escape character is the backslash.
pub fn with_backslash(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let (mut rewritten, mut chars) = (String::new(), pattern.chars());
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => rewritten.extend(['\\'].into_iter().chain(chars.next())),
            '\\' => rewritten.push_str("\\\\"),
            _ => rewritten.push(c),
        }
    }
    Ok(rewritten)
}

/// Rewrites a SIMILAR TO pattern as a regular expression. Escaped double quotes mark the part
/// that `substring` returns.
pub fn similar_to_regex(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let (mut regex, mut chars) = (String::from("^(?:"), pattern.chars());
    let mut marks = ["){1,1}?(", "){1,1}(?:"].into_iter();
    let mut in_brackets = false;
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if !in_brackets => regex.push_str(marks.next().ok_or_else(|| {
                    sql_error!(
                        INVALID_USE_OF_ESCAPE_CHARACTER,
                        "SQL regular expression may not contain more than two escape-double-quote separators"
                    )
                })?),
                next => regex.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => regex.push_str("\\\\"),
            _ if in_brackets || c == '[' => {
                in_brackets = c != ']';
                regex.push(c);
            }
            '%' => regex.push_str(".*"),
            '_' => regex.push('.'),
            '(' => regex.push_str("(?:"),
            '.' | '^' | '$' => regex.extend(['\\', c]),
            _ => regex.push(c),
        }
    }
    Ok(regex + ")$")
}

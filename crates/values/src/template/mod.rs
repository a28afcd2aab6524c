//! The templates of `to_char`, `to_date`, `to_timestamp` and `to_number`, in the C locale.

pub mod number;
mod time_fields;
pub mod time_input;
pub mod time_output;

use crate::{Result, sql_error};

const MAX_LENGTH: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Token {
    /// A keyword, as the list of keywords spells it, and whether it was written in lower case.
    Keyword(&'static str, bool),
    Plain(char),
    /// A character between double quotes.
    Quoted(char),
}

/// Splits a template. A keyword may also be written in lower case, and the first to match wins.
fn tokenize(template: &str, keywords: &'static str) -> Result<Vec<Token>> {
    if template.len() > MAX_LENGTH {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "a template may have at most {MAX_LENGTH} bytes"
        ));
    }
    let (mut tokens, mut chars, mut quoted) = (Vec::new(), template.chars(), false);
    loop {
        let rest = chars.as_str();
        let is_lower = |word: &str| {
            rest.len() >= word.len()
                && word.bytes().zip(rest.bytes()).all(|(a, b)| a.to_ascii_lowercase() == b)
        };
        let keyword =
            keywords.split(' ').find(|word| !quoted && (rest.starts_with(word) || is_lower(word)));
        if let Some(word) = keyword {
            tokens.push(Token::Keyword(word, !rest.starts_with(word)));
            chars = rest[word.len()..].chars();
            continue;
        }
        let c = match chars.next() {
            None => return Ok(tokens),
            Some('"') => {
                quoted = !quoted;
                continue;
            }
            Some('\\') if quoted || chars.as_str().starts_with('"') => chars.next().unwrap_or('\\'),
            Some(c) => c,
        };
        tokens.push(if quoted { Token::Quoted(c) } else { Token::Plain(c) });
    }
}

/// The English suffix for the number that `digits` ends with.
fn ordinal_suffix(digits: &str, lower: bool) -> String {
    let suffix = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    if lower { suffix.into() } else { suffix.to_ascii_uppercase() }
}

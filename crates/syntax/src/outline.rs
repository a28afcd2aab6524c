//! A statement without its constants and comments, by which its runs are counted and logged.

use std::fmt::Write;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use crate::lexer::{Kind, Token, tokenize};

/// As much as `pg_stat_activity` shows.
const MAX_BYTES: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outline {
    /// The same for statements that differ only in their constants, the lengths of their lists
    /// of constants, their comments, their spacing and their case.
    pub id: u64,
    /// It has a parameter in each constant's place, and so holds no data and no password.
    pub text: Arc<str>,
}

fn is_value(token: &Token) -> bool {
    matches!(token.kind, Kind::String | Kind::Bits | Kind::Number | Kind::Parameter)
}

impl Outline {
    /// For the text of one statement.
    pub fn of(sql: &str) -> baton_values::Result<Self> {
        let tokens = tokenize(sql)?;
        Ok(Self::new(sql, &tokens[..tokens.len() - 1]))
    }

    pub(crate) fn new(sql: &str, tokens: &[Token]) -> Self {
        let parameters = tokens.iter().filter(|token| token.kind == Kind::Parameter);
        let numbers = parameters.filter_map(|token| sql[token.span.bytes()][1..].parse().ok());
        let mut last_number = u64::from(numbers.max().unwrap_or(0u32));
        let (mut id, mut text) = (DefaultHasher::new(), String::with_capacity(128));
        let (mut at, mut end) = (0, None);
        while let Some(token) = tokens.get(at) {
            let is_list = is_value(token)
                && matches!(&tokens[..at], [.., word, open]
                    if matches!((word.bare(), open.bare()), ("in", "(") | ("array", "[")));
            let is_item =
                |pair: &&[Token; 2]| is_list && pair[0].bare() == "," && is_value(&pair[1]);
            let more = tokens[at + 1..].as_chunks().0.iter().take_while(is_item).count();
            (!is_value(token)).then_some(&*token.text).hash(&mut id);
            if text.len() < MAX_BYTES {
                text.extend(end.is_some_and(|end| end < token.span.start).then_some(' '));
                if is_value(token) && token.kind != Kind::Parameter {
                    last_number += 1;
                    write!(text, "${last_number}").expect("a string takes any text");
                } else {
                    let written = &sql[token.span.bytes()];
                    text += &written[..written.floor_char_boundary(MAX_BYTES)];
                }
                text.extend((more > 0).then_some(" /*, ... */"));
            }
            at += 1 + 2 * more;
            end = Some(tokens[at - 1].span.end);
        }
        Self { id: id.finish(), text: text[..text.floor_char_boundary(MAX_BYTES)].into() }
    }
}

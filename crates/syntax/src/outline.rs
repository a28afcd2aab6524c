//! A statement without its constants and comments, by which its runs are counted and logged.

use std::borrow::Cow;
use std::fmt::Write;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use crate::lexer::{Kind, Token, tokenize};

/// As much as `pg_stat_activity` shows.
const MAX_BYTES: usize = 1024;
/// What is done to whom may come last in a statement that is no query, so the audit log needs more of that.
const MAX_COMMAND_BYTES: usize = 16 << 10;
const CUT: &str = " /* cut */ ";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outline {
    /// The same for statements that differ only in their constants, the lengths of their lists
    /// of constants, their comments, their spacing and their case.
    pub id: u64,
    /// It has a parameter in each constant's place, and so holds no data and no password.
    /// A long query lacks its end, and another long statement its middle.
    pub text: Arc<str>,
}

fn is_value(token: &Token) -> bool {
    matches!(token.kind, Kind::String | Kind::Bits | Kind::Number | Kind::Parameter)
}

/// The positions of the values in `SET name = a, b`, as a statement or as a clause of a definition.
/// They are data even if they are written as names.
fn values_of_settings(tokens: &[Token]) -> Vec<usize> {
    let is =
        |at: usize, words: &[&str]| tokens.get(at).is_some_and(|it| words.contains(&it.bare()));
    let (mut values, mut first) = (Vec::new(), 0);
    for set in 0..tokens.len() {
        first = if is(set, &[";"]) { set + 1 } else { first };
        if !is(set, &["set"]) || !is(first, &["set", "alter", "create"]) {
            continue;
        }
        let has_scope = is(set + 1, &["session", "local"]) && !is(set + 2, &["."]);
        let mut at = set + 2 + usize::from(has_scope);
        while is(at, &["."]) {
            at += 2;
        }
        if is(at, &["=", "to"]) {
            let separators = (at..).step_by(2).take_while(|next| *next == at || is(*next, &[","]));
            values
                .extend(separators.map(|at| at + 1).filter(|at| !is(*at, &["default", "-", "+"])));
        }
    }
    values.sort_unstable();
    values
}

/// Puts a mark in the place of what exceeds `most` bytes, before the last `kept` of them.
pub fn abridged(text: &str, most: usize, kept: usize) -> Cow<'_, str> {
    if text.len() <= most {
        return text.into();
    }
    let head = &text[..text.floor_char_boundary(most - kept - CUT.len())];
    format!("{head}{CUT}{}", &text[text.ceil_char_boundary(text.len() - kept)..]).into()
}

impl Outline {
    /// Its text, at the length that statistics keep.
    pub fn brief(&self) -> Cow<'_, Arc<str>> {
        match abridged(&self.text, MAX_BYTES, 0) {
            Cow::Borrowed(_) => Cow::Borrowed(&self.text),
            Cow::Owned(cut) => Cow::Owned(cut.into()),
        }
    }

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
        let (mut at, mut end, settings) = (0, None, values_of_settings(tokens));
        let is_query = tokens.first().is_none_or(|it| {
            matches!(it.bare(), "select" | "insert" | "update" | "delete" | "with" | "values" | "(")
        });
        while let Some(token) = tokens.get(at) {
            let is_hidden = is_value(token) || settings.binary_search(&at).is_ok();
            let is_list = is_value(token)
                && matches!(&tokens[..at], [.., word, open]
                    if matches!((word.bare(), open.bare()), ("in", "(") | ("array", "[")));
            let is_item =
                |pair: &&[Token; 2]| is_list && pair[0].bare() == "," && is_value(&pair[1]);
            let more = tokens[at + 1..].as_chunks().0.iter().take_while(is_item).count();
            (!is_hidden).then_some(&*token.text).hash(&mut id);
            if text.len() <= MAX_BYTES || !is_query {
                text.extend(end.is_some_and(|end| end < token.span.start).then_some(' '));
                if is_hidden && token.kind != Kind::Parameter {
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
        let (most, kept) =
            if is_query { (MAX_BYTES, 0) } else { (MAX_COMMAND_BYTES, MAX_COMMAND_BYTES / 2) };
        Self { id: id.finish(), text: abridged(&text, most, kept).into() }
    }
}

#[cfg(test)]
mod tests {
    use super::Outline;

    #[test]
    fn a_settings_value_is_hidden_however_it_is_written() {
        for (sql, outline) in [
            ("ALTER ROLE r SET app.key = secret", "ALTER ROLE r SET app.key = $1"),
            (
                "ALTER DATABASE d SET local.key TO \"Secret\"",
                "ALTER DATABASE d SET local.key TO $1",
            ),
            ("SET LOCAL app.keys TO one, 'two', three", "SET LOCAL app.keys TO $1, $2, $3"),
            (
                "ALTER FUNCTION f SET app.key = secret STABLE",
                "ALTER FUNCTION f SET app.key = $1 STABLE",
            ),
            ("BEGIN; SET a.b = c; UPDATE t SET a = b", "BEGIN; SET a.b = $1; UPDATE t SET a = b"),
            ("UPDATE t SET a = b", "UPDATE t SET a = b"),
        ] {
            assert_eq!(&*Outline::of(sql).unwrap().text, outline);
        }
    }
}

//! Cuts the text of the rules into lines, fields and words, as PostgreSQL does.

use std::iter::Peekable;
use std::str::Chars;

use crate::LineError;

#[derive(Clone, Debug, Default)]
pub(super) struct Word {
    pub text: String,
    /// Whether it begins with a quote. It is then no keyword, no group and no file.
    is_quoted: bool,
}

impl Word {
    pub fn bare(&self) -> &str {
        if self.is_quoted { "" } else { &self.text }
    }
}

/// A list of words.
pub(super) type Field = Vec<Word>;

/// Each line's number and fields. A backslash at the end of a line joins the next to it.
pub(super) fn lines(text: &str) -> Result<Vec<(usize, Vec<Field>)>, LineError> {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let mut lines = (1..).zip(text.lines().map(|it| it.trim_end_matches('\r')));
    let mut all = Vec::new();
    while let Some((line, mut last)) = lines.next() {
        let mut joined = String::new();
        while let Some(part) = last.strip_suffix('\\') {
            joined.extend([part, "\n"]);
            last = lines.next().map_or("", |it| it.1);
        }
        all.push((line, fields(&(joined + last)).map_err(|it| LineError::new(line, it))?));
    }
    Ok(all)
}

/// `line` has a newline wherever it was joined.
fn fields(line: &str) -> Result<Vec<Field>, String> {
    if line.contains('\0') {
        return Err(NOT_UTF_8.into());
    }
    let (mut chars, mut fields, mut is_in_list) =
        (line.chars().peekable(), Vec::<Field>::new(), false);
    loop {
        while chars.next_if(|it| matches!(it, ' ' | '\t' | '\r' | '\n' | ',')).is_some() {}
        if matches!(chars.peek(), None | Some('#')) {
            return require_only_comment(&chars.collect::<String>()).map(|()| fields);
        }
        let word = word(&mut chars)?;
        match fields.last_mut().filter(|_| is_in_list) {
            Some(list) => list.push(word),
            None => fields.push(vec![word]),
        }
        is_in_list = chars.peek() == Some(&',');
    }
}

const NOT_UTF_8: &str = "the file must be in UTF-8";

fn word(chars: &mut Peekable<Chars<'_>>) -> Result<Word, String> {
    let mut word = Word { text: String::new(), is_quoted: chars.peek() == Some(&'"') };
    let (mut is_in_quotes, mut last) = (false, None);
    let is_end = |it: &char| matches!(it, ' ' | '\t' | '\r' | ',' | '#');
    while let Some(char) = chars.next_if(|it| is_in_quotes || !is_end(it)) {
        match char {
            '\n' => continue,
            '"' => {
                // Two in a row within quotes stand for one.
                word.text.extend(last.filter(|it| *it == '"' && !is_in_quotes));
                is_in_quotes = !is_in_quotes;
            }
            char::REPLACEMENT_CHARACTER => return Err(NOT_UTF_8.into()),
            _ if !is_in_quotes && is_invisible(char) => {
                return Err(format!(
                    "U+{:04X} is no blank, and needs quotes in a name",
                    char as u32
                ));
            }
            _ => word.text.push(char),
        }
        last = Some(char);
    }
    if is_in_quotes { Err("a quote is not closed".into()) } else { Ok(word) }
}

fn is_invisible(char: char) -> bool {
    char.is_whitespace() || char.is_control() || matches!(char, '\u{200b}' | '\u{feff}')
}

/// A comment runs on into whatever is joined to its line, though an editor shows that as a rule.
fn require_only_comment(comment: &str) -> Result<(), String> {
    let mut parts = comment.split(['\n', '\r']).map(str::trim_start);
    match parts.all(|it| it.is_empty() || it.starts_with('#')) {
        true => Ok(()),
        false => Err("a backslash or a lone carriage return joins a rule to this comment".into()),
    }
}

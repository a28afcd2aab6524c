//! `to_char` for numbers, and `to_number`.

use super::{Token, ordinal_suffix, tokenize};
use baton_model::Level;

use crate::Context;
use crate::{Numeric, Result, SqlError, Type, Value, sql_error};

const KEYWORDS: &str = "9 0 . , D G FM MI PL PR SG S L TH V B C EEEE RN";

/// A template, with the counts of its digits.
struct Template {
    tokens: Vec<Token>,
    before: usize,
    after: usize,
    /// The places, among all the digits, from the first `0` to just past the last.
    zeros: Option<(usize, usize)>,
}

fn keyword(token: &Token) -> &'static str {
    match token {
        Token::Keyword("D", _) => ".",
        Token::Keyword("G", _) => ",",
        Token::Keyword(word, _) => word,
        _ => "",
    }
}

fn is_digit(token: &Token) -> bool {
    matches!(keyword(token), "9" | "0")
}

impl Template {
    fn new(text: &str) -> Result<Template> {
        let tokens = tokenize(text, KEYWORDS)?;
        if let Some(word) =
            tokens.iter().map(keyword).find(|word| ["V", "B", "C", "EEEE", "RN"].contains(word))
        {
            return Err(SqlError::unsupported(format!("\"{word}\" in a number's template")));
        }
        let count =
            |words: &[&str]| tokens.iter().filter(|token| words.contains(&keyword(token))).count();
        let after_brackets = tokens.iter().skip_while(|token| keyword(token) != "PR").any(is_digit);
        let signs = count(&["S", "PR"]) + count(&["MI", "PL", "SG"]).min(1);
        if count(&["."]) > 1 || signs > 1 || after_brackets {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "conflicting decimal points or signs in a template"
            ));
        }
        let before = tokens
            .iter()
            .take_while(|token| keyword(token) != ".")
            .filter(|token| is_digit(token))
            .count();
        let digits: Vec<_> = tokens.iter().filter(|token| is_digit(token)).map(keyword).collect();
        if digits.len() == before && (before == 0 || count(&["."]) > 0) {
            return Err(SqlError::unsupported("a number's template that does not end in a digit"));
        }
        let (first, last) =
            (digits.iter().position(|d| *d == "0"), digits.iter().rposition(|d| *d == "0"));
        let zeros = first.zip(last).map(|(first, last)| (first, last + 1));
        Ok(Template { before, after: digits.len() - before, zeros, tokens })
    }

    fn has(&self, word: &str) -> bool {
        self.tokens.iter().any(|token| keyword(token) == word)
    }

    /// What goes in each digit's place, with `None` where nothing is shown.
    fn digits(&self, text: &str) -> Vec<Option<char>> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        if whole.len() > self.before {
            return vec![Some('#'); self.before + fraction.len()];
        }
        let (first_zero, zeros_end) = self.zeros.unwrap_or((usize::MAX, 0));
        let mut shown = format!("{whole:0>0$}{fraction}", self.before);
        let bare_point = whole == "0" && self.after > 0;
        let first = (self.before - whole.len() + usize::from(bare_point)).min(first_zero);
        if self.has("FM") {
            shown.truncate(shown.trim_end_matches('0').len().max(self.before).max(zeros_end));
        }
        // A zero that would otherwise be only a point keeps its digit.
        let first = if shown.len() == self.before { first.min(self.before - 1) } else { first };
        (0..self.before + self.after)
            .map(|place| shown.chars().nth(place).filter(|_| place >= first))
            .collect()
    }
}

/// The number's sign and its digits, rounded to `decimals`. A float shows no more than it holds.
fn rounded(ty: Type, value: &Value, decimals: usize) -> Result<String> {
    let Value::Float(float) = *value else {
        let exact = if let Value::Int(whole) = value {
            (*whole).into()
        } else {
            value.as_numeric().clone()
        };
        return Ok(exact.round(decimals as i32)?.to_string());
    };
    if !float.is_finite() {
        return Ok(Numeric::from_float(float, 1)?.to_string());
    }
    let held: usize = if ty == Type::Float4 { 6 } else { 15 };
    let decimals = decimals.min(held.saturating_sub(format!("{:.0}", float.abs()).len()));
    Ok(format!("{float:.decimals$}"))
}

pub fn format(ty: Type, value: &Value, template: &str) -> Result<String> {
    let template = Template::new(template)?;
    let text = rounded(ty, value, template.after)?;
    let decimals = text.split_once('.').map_or(0, |parts| parts.1.len());
    let ends_in_digit = template.tokens.last().is_some_and(is_digit);
    if text.ends_with(char::is_alphabetic)
        || (1..template.after).contains(&decimals) && !ends_in_digit
    {
        return Err(SqlError::unsupported(format!("showing {text} by this template")));
    }
    let (negative, text) = text.strip_prefix('-').map_or((false, &text[..]), |rest| (true, rest));
    let blank = if template.has("FM") { "" } else { " " };
    let sign = |minus: &'static str, plus: &'static str| if negative { minus } else { plus };
    let is_number = |token: &Token| is_digit(token) || keyword(token) == ".";
    let last_digit = template.tokens.iter().rposition(is_number);
    let sign_place = template.tokens.iter().position(|token| keyword(token) == "S");
    let (mut opening, closing) = match sign_place {
        Some(place)
            if Some(place) > last_digit
                || template.tokens[..place].iter().any(|token| keyword(token) == ".") =>
        {
            ("", sign("-", "+"))
        }
        Some(_) => (sign("-", "+"), ""),
        None if template.has("PR") => (sign("<", blank), sign(">", blank)),
        None if template.has("MI") || template.has("SG") => ("", ""),
        None => (sign("-", blank), ""),
    };
    // When a float has no decimals to give, PostgreSQL ends the text at the point.
    let is_cut_short = !text.contains('.');
    let (mut digits, mut out, mut started) =
        (template.digits(text).into_iter(), String::new(), false);
    let mut in_fraction = false;
    for (place, token) in template.tokens.iter().enumerate() {
        let shown = match (keyword(token), token) {
            (_, Token::Plain(c) | Token::Quoted(c)) => c.to_string(),
            ("9" | "0", _) => match digits.next().flatten() {
                Some(digit) => {
                    started = true;
                    format!("{}{digit}", std::mem::take(&mut opening))
                }
                None => if in_fraction { "" } else { blank }.to_owned(),
            },
            (".", _) if is_cut_short && text.len() <= template.before => break,
            (".", _) if is_cut_short => return Ok(out + opening + "." + closing),
            (".", _) => {
                in_fraction = true;
                format!("{}.", std::mem::take(&mut opening))
            }
            (",", _) => if started { "," } else { blank }.to_owned(),
            ("MI", _) => sign("-", blank).to_owned(),
            ("PL", _) => sign(blank, "+").to_owned(),
            ("SG", _) => sign("-", "+").to_owned(),
            ("L", _) => " ".to_owned(),
            ("TH", &Token::Keyword(_, lower))
                if !negative && !template.has(".") && !out.contains('#') =>
            {
                ordinal_suffix(text, lower)
            }
            _ => String::new(),
        };
        out.extend([shown.as_str(), if Some(place) == last_digit { closing } else { "" }]);
    }
    Ok(out)
}

/// Typeset amounts have no-break spaces and a true minus.
fn plain(c: char) -> char {
    match c {
        '\u{a0}' | '\u{2007}' | '\u{2009}' | '\u{202f}' => ' ',
        '\u{2212}' => '-',
        _ => c,
    }
}

/// A literal in the template skips one character. Unlike PostgreSQL's, it skips no digit, sign or
/// decimal point but itself, since the amount would change. An `X` before the number skips anything.
pub fn parse(cx: &dyn Context, text: &str, template: &str) -> Result<Option<Numeric>> {
    let before = || parse_at(Level::SECOND, text, template);
    crate::revised(cx, Level::THIRD, parse_at(Level::THIRD, text, template)?, before)
}

fn parse_at(level: Level, text: &str, template: &str) -> Result<Option<Numeric>> {
    let is_strict = level >= Level::THIRD;
    if template.is_empty() {
        return Ok(None);
    }
    let template = Template::new(template)?;
    let (mut chars, mut number, mut sign) = (
        text.chars().map(|c| if is_strict { plain(c) } else { c }).peekable(),
        String::new(),
        None,
    );
    let is_data = |c: &char| matches!(c, '0'..='9' | '.' | ',' | '+' | '-');
    let has_sign = ["S", "MI", "PL", "SG"].iter().any(|sign| template.has(sign));
    let has_point = template.has(".");
    let first_digit = template.tokens.iter().position(|it| is_digit(it) || keyword(it) == ".");
    for (place, token) in template.tokens.iter().enumerate() {
        if let Token::Plain(literal) | Token::Quoted(literal) = *token {
            let skips_any = !is_strict || matches!(literal, 'X' | 'x') && Some(place) < first_digit;
            let counts = |c: char| matches!(c, '0'..='9' | '+' | '-') || c == '.' && has_point;
            chars.next_if(|c| skips_any || *c == plain(literal) || !counts(*c));
        }
        match keyword(token) {
            "9" | "0" | "." => {
                chars.next_if_eq(&' ');
                let is_sign =
                    |c: &char| matches!(c, '+' | '-') || (*c == '<' && template.has("PR"));
                sign = sign.or_else(|| chars.next_if(|c| number.is_empty() && is_sign(c)));
                let decimals = number.split_once('.').map(|parts| parts.1.len());
                match chars.next() {
                    Some(digit @ '0'..='9') if decimals != Some(template.after) => {
                        number.push(digit)
                    }
                    Some('.') if decimals.is_none() && has_point => number.push('.'),
                    Some(c @ ('+' | '-')) if has_sign => sign = sign.or(Some(c)),
                    _ => {}
                }
                sign = sign.or_else(|| chars.next_if(|c| template.has("S") && is_sign(c)));
            }
            "," => drop(chars.next_if_eq(&',')),
            place @ ("MI" | "SG" | "PL") => {
                let is_own = |c| matches!((place, c), ("MI" | "SG", '-') | ("PL" | "SG", '+'));
                let next = chars.next_if(|c| is_own(*c) || !is_data(c));
                sign = next.filter(is_data).or(sign);
            }
            "L" => drop(chars.next_if(|c| !is_data(c))),
            _ => {}
        }
    }
    let number = Numeric::parse(&number)?;
    let number = number.fit(template.before as i32 + number.scale(), number.scale())?;
    Ok(Some(if matches!(sign, Some('-' | '<')) { number.negate() } else { number }))
}

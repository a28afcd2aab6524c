//! The fields of a date and time template, with their prefixes and suffixes.

use super::{Token, tokenize};
use crate::Result;

/// Longer keywords come before those that they start with.
const KEYWORDS: &str = "FM TM FX TH A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 \
    FF4 FF5 FF6 HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH Month MON Mon MS OF P.M. PM Q \
    RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

pub const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

#[derive(Clone, Copy)]
pub struct Field {
    pub name: &'static str,
    pub lower: bool,
    /// Without padding.
    pub trimmed: bool,
    /// `Some(lower)` if an ordinal suffix follows.
    pub ordinal: Option<bool>,
}

pub enum Item {
    Field(Field),
    Plain(char),
    Quoted(char),
}

pub fn items(template: &str) -> Result<Vec<Item>> {
    let (mut items, mut trimmed) = (Vec::new(), false);
    for token in tokenize(template, KEYWORDS)? {
        match (token, items.last_mut()) {
            (Token::Keyword("FM" | "TM", _), _) => {
                trimmed = true;
                continue;
            }
            (Token::Keyword("TH", lower), Some(Item::Field(field))) if field.ordinal.is_none() => {
                field.ordinal = Some(lower);
            }
            (Token::Keyword("TH", lower), _) => {
                items.extend(if lower { "th" } else { "TH" }.chars().map(Item::Plain))
            }
            (Token::Keyword(name, lower), _) => {
                items.push(Item::Field(Field { name, lower, trimmed, ordinal: None }))
            }
            (Token::Plain(c), _) => items.push(Item::Plain(c)),
            (Token::Quoted(c), _) => items.push(Item::Quoted(c)),
        }
        trimmed = false;
    }
    Ok(items)
}

//! Functions on text.

use std::ops::Range;

use crate::Type::{AnyNonArray, Bool, Bpchar, Int4, Int8, Text};
use crate::limits::check_size;
use crate::meter::spend;
use crate::registry::{Call, Registry};
use crate::value::unpadded;
use crate::{Result, Value, sql_error};

/// The functions that trim, and whether each trims on the left and on the right.
pub const TRIMS: [(&str, bool, bool); 3] =
    [("btrim", true, true), ("ltrim", true, false), ("rtrim", false, true)];

/// Joins strings, checking the size first.
pub fn joined(parts: &[&str]) -> Result<Value> {
    let size = parts.iter().map(|part| part.len()).sum();
    check_size(size)?;
    let mut text = crate::Text::with_capacity(size);
    parts.iter().for_each(|part| text.push_str(part));
    Ok(Value::Text(text))
}

pub fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The characters in a range of places from 0, which may reach outside the string.
pub fn characters(text: &str, range: Range<i64>) -> &str {
    let offset = |text: &str, count: i64| {
        text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |found| found.0)
    };
    let text = &text[..offset(text, range.end)];
    &text[offset(text, range.start)..]
}

/// The places from 0 that `substring(.. from start for count)` takes.
pub fn substring_range(start: i64, count: Option<i64>) -> Result<Range<i64>> {
    match count {
        Some(..0) => Err(sql_error!(SUBSTRING_ERROR, "negative substring length not allowed")),
        _ => Ok(start - 1..count.map_or(i64::MAX, |count| start - 1 + count)),
    }
}

/// What `overlay` keeps before and after the part that it puts in.
pub fn overlay_ranges(c: &Call<'_>, part_length: i64) -> Result<[Range<i64>; 2]> {
    let end = c.int(2) + c.optional(3).map_or(part_length, Value::as_int);
    let before = substring_range(1, Some(c.int(2) - 1))?;
    Ok([before, crate::number::fit_integer(Some(end), Int4)? - 1..i64::MAX])
}

fn pad(c: &Call<'_>, on_left: bool) -> Result<Value> {
    let (text, fill) =
        (characters(c.str(0), 0..c.int(1)), c.optional(2).map_or(" ", Value::as_str));
    let missing = (c.int(1) - length(text)).max(0) as usize;
    check_size(missing)?;
    let padding: String = fill.chars().cycle().take(missing).collect();
    joined(&if on_left { [&padding, text] } else { [text, &padding] })
}

fn split_part(c: &Call<'_>) -> Result<Value> {
    let (text, separator, place) = (c.str(0), c.str(1), c.int(2));
    if place == 0 {
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "field position must not be zero"));
    }
    let parts = || {
        text.splitn(if separator.is_empty() { 1 } else { usize::MAX }, separator)
            .inspect(|_| spend(4))
    };
    let index = if place > 0 { place - 1 } else { parts().count() as i64 + place };
    Ok(usize::try_from(index).ok().and_then(|index| parts().nth(index)).unwrap_or("").into())
}

fn replace(c: &Call<'_>) -> Result<Value> {
    let (text, from, to) = (c.str(0), c.str(1), c.str(2));
    if from.is_empty() {
        return Ok(c.args[0].clone());
    }
    let (mut result, mut pieces) = (String::new(), text.split(from));
    result.extend(pieces.next());
    for piece in pieces {
        spend(4);
        check_size(result.len() + to.len() + piece.len())?;
        result.extend([to, piece]);
    }
    joined(&[&result])
}

fn translate(c: &Call<'_>) -> Result<String> {
    let mut replacements = baton_model::HashMap::default();
    let mut to = c.str(2).chars();
    for from in c.str(1).chars() {
        spend(1);
        replacements.entry(from).or_insert(to.next());
    }
    let text = c.str(0).chars().inspect(|_| spend(1));
    Ok(text.filter_map(|c| *replacements.get(&c).unwrap_or(&Some(c))).collect())
}

fn chr(code: i64) -> Result<String> {
    if code < 0 {
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "character number must be positive"));
    }
    let found = char::from_u32(code as u32).filter(|c| *c != '\0').map(String::from);
    found.ok_or_else(|| crate::SqlError::shared_limit(format!("character {code} is not permitted")))
}

fn measures(r: &mut Registry) {
    for name in ["length", "char_length", "character_length"] {
        r.add(name, &[Text], Int4, |c| Ok(length(c.str(0))));
        r.add(name, &[Bpchar], Int4, |c| Ok(length(unpadded(c.str(0)))));
    }
    for ty in [Text, Bpchar] {
        r.add("octet_length", &[ty], Int4, |c| Ok(c.str(0).len() as i64));
    }
    r.add("bit_length", &[Text], Int4, |c| Ok(8 * c.str(0).len() as i64));
    for name in ["position", "strpos"] {
        r.add(name, &[Text, Text], Int4, |c| {
            Ok(c.str(0).find(c.str(1)).map_or(0, |at| length(&c.str(0)[..at]) + 1))
        });
    }
    for name in ["starts_with", "^@"] {
        r.add(name, &[Text, Text], Bool, |c| Ok(c.str(0).starts_with(c.str(1))));
    }
    r.add("ascii", &[Text], Int4, |c| Ok(c.str(0).chars().next().map_or(0, u32::from)));
}

fn pieces(r: &mut Registry) {
    for optional in [0, 1] {
        for name in ["substring", "substr"] {
            r.add(name, &[Text, Int4, Int4][..2 + optional], Text, |c| {
                let range = substring_range(c.int(1), c.optional(2).map(Value::as_int))?;
                Ok(Value::text(characters(c.str(0), range)))
            });
        }
        r.add("overlay", &[Text, Text, Int4, Int4][..3 + optional], Text, |c| {
            let [before, after] = overlay_ranges(c, length(c.str(1)))?;
            joined(&[characters(c.str(0), before), c.str(1), characters(c.str(0), after)])
        });
        r.add("lpad", &[Text, Int4, Text][..2 + optional], Text, |c| pad(c, true));
        r.add("rpad", &[Text, Int4, Text][..2 + optional], Text, |c| pad(c, false));
        for (name, left, right) in TRIMS {
            r.add(name, &[Text, Text][..1 + optional], Text, move |c| {
                let set = c.optional(1).map_or(" ", Value::as_str);
                // Searching a long set for each character would take the product of their lengths.
                let long: Option<baton_model::HashSet<_>> =
                    (set.len() > 32).then(|| set.chars().inspect(|_| spend(1)).collect());
                let is_in_set = |c| {
                    spend(if long.is_some() { 1 } else { 1 + set.len() / 16 });
                    long.as_ref().map_or_else(|| set.contains(c), |set| set.contains(&c))
                };
                let text = c.str(0).trim_start_matches(|c| left && is_in_set(c));
                Ok(Value::text(text.trim_end_matches(|c| right && is_in_set(c))))
            });
        }
    }
    r.add("left", &[Text, Int4], Text, |c| {
        let end = c.int(1) + if c.int(1) < 0 { length(c.str(0)) } else { 0 };
        Ok(Value::text(characters(c.str(0), 0..end)))
    });
    r.add("right", &[Text, Int4], Text, |c| {
        let start = if c.int(1) < 0 { 0 } else { length(c.str(0)) } - c.int(1);
        Ok(Value::text(characters(c.str(0), start..i64::MAX)))
    });
    r.add("split_part", &[Text, Text, Int4], Text, split_part);
}

pub fn register(r: &mut Registry) {
    measures(r);
    pieces(r);
    r.add("||", &[Text, Text], Text, |c| joined(&[c.str(0), c.str(1)]));
    for params in [[Text, AnyNonArray], [AnyNonArray, Text]] {
        r.add("||", &params, Text, |c| {
            joined(&[c.cast(0, Text)?.as_str(), c.cast(1, Text)?.as_str()])
        })
        .prints();
    }
    r.add("lower", &[Text], Text, |c| c.ctype.lower_all(c.str(0))).knows_letters();
    r.add("upper", &[Text], Text, |c| c.ctype.upper_all(c.str(0))).knows_letters();
    r.add("initcap", &[Text], Text, |c| c.ctype.capitalize(c.str(0))).knows_letters();
    r.add("reverse", &[Text], Text, |c| Ok(c.str(0).chars().rev().collect::<String>()));
    r.add("repeat", &[Text, Int4], Text, |c| {
        let count = c.int(1).max(0) as usize;
        check_size(c.str(0).len() * count).map(|()| c.str(0).repeat(count))
    });
    r.add("replace", &[Text; 3], Text, replace);
    r.add("translate", &[Text; 3], Text, translate);
    r.add("chr", &[Int4], Text, |c| chr(c.int(0)));
    r.add("to_hex", &[Int4], Text, |c| Ok(format!("{:x}", c.int(0) as i32)));
    r.add("to_hex", &[Int8], Text, |c| Ok(format!("{:x}", c.int(0))));
}

//! The operators and functions of LIKE, SIMILAR TO and regular expressions.

use std::ops::Range;
use std::rc::Rc;

use super::strings::{characters, length};
use crate::Type::{Bool, Bpchar, Bytea, Int4, Name, Text};
use crate::limits::{check_items, check_size};
use crate::meter::spend_bytes;
use crate::pattern::like::{self, Mode};
use crate::pattern::regex::{Options, Regex};
use crate::registry::{Call, Registry};
use crate::{MAX_ARRAY_ITEMS, Result, SqlError, Type, Value, sql_error};

/// The flags in argument `flags`, and whether those include `g`.
fn options(c: &Call<'_>, flags: usize) -> Result<(Options, bool)> {
    let flags = c.optional(flags).map_or("", Value::as_str);
    let mut letters = flags.chars().filter(|letter| *letter != 'g');
    let options =
        letters.try_fold(Options::for_text(c.ctype, c.str(0)), |options, letter| match letter {
            'b' | 'e' => Err(SqlError::unsupported("a basic or extended regular expression")),
            _ => options.with(letter).ok_or_else(|| {
                sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "invalid regular expression option: \"{letter}\""
                )
            }),
        });
    Ok((options?, flags.contains('g')))
}

/// The pattern in argument 1, and whether its flags include `g`.
fn compile_global(c: &Call<'_>, flags: usize) -> Result<(Rc<Regex>, bool)> {
    let (options, global) = options(c, flags)?;
    Ok((Regex::new(c.str(1), options)?, global))
}

fn compile(c: &Call<'_>, flags: usize) -> Result<Rc<Regex>> {
    match options(c, flags)? {
        (options, false) => Regex::new(c.str(1), options),
        _ => Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "this function does not support the \"global\" option"
        )),
    }
}

/// An integer argument that may be left out, and may not be below `least`.
fn at_least(c: &Call<'_>, index: usize, least: i64) -> Result<usize> {
    match c.optional(index).map_or(least, Value::as_int) {
        value if value >= least => Ok(value as usize),
        value => Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid value for parameter: {value}")),
    }
}

/// The matches from the character numbered `start`.
fn matches_from<'a>(
    text: &'a str,
    regex: &'a Regex,
    start: usize,
) -> impl Iterator<Item = Result<Range<usize>>> + 'a {
    let skipped = start as i64 - 1;
    let within = skipped == 0 || skipped <= length(text);
    regex.find_all(text, characters(text, 0..skipped).len()).filter(move |_| within)
}

/// For each match, its groups, or all of it if the pattern has none.
fn groups<'a>(text: &'a str, regex: &'a Regex) -> impl Iterator<Item = Result<Vec<Value>>> + 'a {
    regex.find_all(text, 0).map(move |whole| {
        let found = regex.dissect(text, whole?)?;
        let numbers = usize::from(found.0.len() > 1)..found.0.len();
        Ok(numbers.map(|number| found.group(text, number).into()).collect())
    })
}

fn is_like(c: &Call<'_>, mode: Mode) -> Result<bool> {
    let (text, pattern) = (c.str(0), c.str(1));
    if mode == Mode::IgnoreCase && !(text.is_ascii() && pattern.is_ascii()) {
        let (text, pattern) = (c.ctype.lower_all(text)?, c.ctype.lower_all(pattern)?);
        return like::matches(text.as_bytes(), pattern.as_bytes(), Mode::Text);
    }
    like::matches(text.as_bytes(), pattern.as_bytes(), mode)
}

fn first_group(c: &Call<'_>, pattern: &str) -> Result<Option<Value>> {
    let regex = Regex::new(pattern, Options::for_text(c.ctype, c.str(0)))?;
    let found = groups(c.str(0), &regex).next().transpose()?;
    Ok(found.map(|mut groups| groups.swap_remove(0)))
}

fn replace(
    c: &Call<'_>,
    regex: &Regex,
    matches: impl Iterator<Item = Result<Range<usize>>>,
) -> Result<String> {
    let (text, mut result, mut copied) = (c.str(0), String::new(), 0);
    for whole in matches {
        let whole = whole?;
        result.push_str(&text[copied..whole.start]);
        copied = whole.end;
        let found = regex.dissect(text, whole)?;
        let mut rest = c.str(2);
        while let Some((plain, escape)) = rest.split_once('\\') {
            let (part, length) = match escape.bytes().next() {
                Some(digit @ b'1'..=b'9') => (found.group(text, usize::from(digit - b'0')), 1),
                Some(b'&') => (found.group(text, 0), 1),
                next => (Some("\\"), usize::from(next == Some(b'\\'))),
            };
            spend_bytes(plain.len());
            result.extend([plain, part.unwrap_or("")]);
            check_size(result.len())?;
            rest = &escape[length..];
        }
        result.push_str(rest);
        check_size(result.len())?;
    }
    Ok(result + &text[copied..])
}

fn split(c: &Call<'_>) -> Result<Vec<Value>> {
    let (text, mut pieces, mut start, mut previous_end) = (c.str(0), Vec::new(), 0, 0);
    for found in compile(c, 2)?.find_all(text, 0) {
        // An empty match does not split at either end, or right after another match.
        let whole = found?;
        if whole.start < text.len() && whole.end > previous_end {
            pieces.push(Value::text(&text[start..whole.start]));
            check_items(pieces.len())?;
            start = whole.end;
        }
        previous_end = whole.end;
    }
    pieces.push(Value::text(&text[start..]));
    Ok(pieces)
}

/// The place of a group in the nth match, for `regexp_substr` and `regexp_instr`.
fn nth_group(c: &Call<'_>, flags: usize) -> Result<Option<Range<usize>>> {
    let (start, nth, group) = (at_least(c, 2, 1)?, at_least(c, 3, 1)?, at_least(c, flags + 1, 0)?);
    let regex = compile(c, flags)?;
    let found = matches_from(c.str(0), &regex, start).take(nth).enumerate().last();
    let Some((at, whole)) = found else { return Ok(None) };
    let found = regex.dissect(c.str(0), whole?)?.0;
    let group = if found.len() == 1 && group == 1 { 0 } else { group };
    Ok(found.get(group).filter(|_| at + 1 == nth).cloned().flatten())
}

fn like_bound(pattern: &str, is_upper: bool) -> Option<String> {
    let mut prefix = pattern.split(['%', '_', '\\']).next()?.to_owned();
    let last = prefix.pop()?;
    prefix.push((last..=char::MAX).nth(is_upper.into())?);
    Some(prefix)
}

fn operators(r: &mut Registry) {
    r.add(crate::LIKE_BOUND, &[Text, Bool], Text, |c| {
        Ok(like_bound(c.str(0), c.args[1].is_true()))
    });
    for (names, ignore_case) in
        [(["~~", "!~~", "~", "!~"], false), (["~~*", "!~~*", "~*", "!~*"], true)]
    {
        let mode = if ignore_case { Mode::IgnoreCase } else { Mode::Text };

        for (index, wanted) in [(0, true), (1, false)] {
            for ty in [Text, Bpchar, Name] {
                r.add(names[index], &[ty, Text], Bool, move |c| Ok(is_like(c, mode)? == wanted))
                    .knows_letters = ignore_case;
                r.add(names[2 + index], &[ty, Text], Bool, move |c| {
                    let mut options = Options::for_text(c.ctype, c.str(0));
                    options.ignore_case = ignore_case;
                    Ok(Regex::new(c.str(1), options)?.is_match(c.str(0))? == wanted)
                })
                .knows_letters();
            }
            if !ignore_case {
                r.add(names[index], &[Bytea; 2], Bool, move |c| {
                    Ok(like::matches(c.bytes(0), c.bytes(1), Mode::Bytes)? == wanted)
                });
            }
        }
    }
    r.add("like_escape", &[Text; 2], Text, |c| like::with_backslash(c.str(0), c.str(1)));
    r.lacks("like_escape", &[Bytea; 2]);
    r.add("similar_to_escape", &[Text], Text, |c| like::similar_to_regex(c.str(0), "\\"));
    r.add("similar_to_escape", &[Text; 2], Text, |c| like::similar_to_regex(c.str(0), c.str(1)));
}

fn replacing(r: &mut Registry) {
    for count in [3, 4] {
        r.add("regexp_replace", &[Text; 4][..count], Text, |c| {
            let (regex, global) = compile_global(c, 3)?;
            replace(
                c,
                &regex,
                regex.find_all(c.str(0), 0).take(if global { usize::MAX } else { 1 }),
            )
        })
        .knows_letters();
    }
    for count in 4..=6 {
        r.add("regexp_replace", &[Text, Text, Text, Int4, Int4, Text][..count], Text, move |c| {
            let (skipped, taken) = match at_least(c, 4, 0)? {
                0 if count > 4 => (0, usize::MAX),
                nth => (nth.saturating_sub(1), 1),
            };
            let (start, regex) = (at_least(c, 3, 1)?, compile_global(c, 5)?.0);
            replace(c, &regex, matches_from(c.str(0), &regex, start).skip(skipped).take(taken))
        })
        .knows_letters();
    }
}

pub fn register(r: &mut Registry) {
    operators(r);
    replacing(r);
    r.add("substring", &[Text; 2], Text, |c| first_group(c, c.str(1))).knows_letters();
    r.add("substring", &[Text; 3], Text, |c| {
        first_group(c, &like::similar_to_regex(c.str(1), c.str(2))?)
    })
    .knows_letters();
    for params in [&[Text; 2][..], &[Text; 3]] {
        r.add("regexp_like", params, Bool, |c| compile(c, 2)?.is_match(c.str(0))).knows_letters();
        r.add("regexp_match", params, Type::TEXT_ARRAY, |c| {
            Ok(groups(c.str(0), &*compile(c, 2)?).next().transpose()?.map(Value::array))
        })
        .knows_letters();
        r.add_set("regexp_matches", params, Type::TEXT_ARRAY, |c| {
            let (regex, global) = compile_global(c, 2)?;
            let found = groups(c.str(0), &regex).take(if global { MAX_ARRAY_ITEMS + 1 } else { 1 });
            let rows: Vec<_> = found.map(|found| found.map(Value::array)).collect();
            check_items(rows.len()).map(|()| rows)
        })
        .knows_letters();
        r.add("regexp_split_to_array", params, Type::TEXT_ARRAY, |c| split(c).map(Value::array))
            .knows_letters();
        r.add_set("regexp_split_to_table", params, Text, |c| Ok(split(c)?.into_iter().map(Ok)))
            .knows_letters();
    }
    for count in 2..=4 {
        r.add("regexp_count", &[Text, Text, Int4, Text][..count], Int4, |c| {
            let (start, regex) = (at_least(c, 2, 1)?, compile(c, 3)?);
            matches_from(c.str(0), &regex, start)
                .try_fold(0, |count, found| found.map(|_| count + 1_i64))
        })
        .knows_letters();
    }
    for count in 2..=6 {
        r.add("regexp_substr", &[Text, Text, Int4, Int4, Text, Int4][..count], Text, |c| {
            Ok(nth_group(c, 4)?.map(|place| Value::text(&c.str(0)[place])))
        })
        .knows_letters();
    }
    for count in 2..=7 {
        r.add("regexp_instr", &[Text, Text, Int4, Int4, Int4, Text, Int4][..count], Int4, |c| {
            let end = at_least(c, 4, 0)?;
            if end > 1 {
                return Err(sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"endoption\": {end}"
                ));
            }
            Ok(nth_group(c, 5)?
                .map_or(0, |place| length(&c.str(0)[..[place.start, place.end][end]]) + 1))
        })
        .knows_letters();
    }
}

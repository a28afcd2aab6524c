//! The operators and functions of LIKE, SIMILAR TO and regular expressions.

use std::rc::Rc;

use super::strings::{characters, length};
use crate::Type::{Bool, Bpchar, Bytea, Int4, Name, Text};
use crate::limits::{check_items, check_size};
use crate::pattern::like::{self, Mode};
use crate::pattern::regex::{Match, Options, Regex};
use crate::registry::{Call, Registry};
use crate::{MAX_ARRAY_ITEMS, Result, Type, Value, sql_error};

/// The pattern in argument 1 with the flags in argument `flags`, and whether those include `g`.
fn compile_global(c: &Call<'_>, flags: usize) -> Result<(Rc<Regex>, bool)> {
    let flags = c.optional(flags).map_or("", Value::as_str);
    let mut letters = flags.chars().filter(|letter| *letter != 'g');
    let options = letters.try_fold(Options::default(), |options, letter| {
        options.with(letter).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid regular expression option: \"{letter}\"")
        })
    });
    Ok((Regex::new(c.str(1), options?)?, flags.contains('g')))
}

fn compile(c: &Call<'_>, flags: usize) -> Result<Rc<Regex>> {
    match compile_global(c, flags)? {
        (regex, false) => Ok(regex),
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

/// The matches from the character that argument `start` names.
fn matches_from<'a>(
    c: &Call<'a>,
    regex: &'a Regex,
    start: usize,
) -> Result<impl Iterator<Item = Match> + 'a> {
    let (text, skipped) = (c.str(0), at_least(c, start, 1)? as i64 - 1);
    let within = skipped == 0 || skipped <= length(text);
    Ok(regex.find_all(text, characters(text, 0..skipped).len()).filter(move |_| within))
}

/// The groups of a match, or all of it if the pattern has none.
fn groups(text: &str, found: &Match) -> Value {
    let numbers = usize::from(found.0.len() > 1)..found.0.len();
    Value::array(numbers.map(|number| found.group(text, number).into()).collect())
}

fn first_group(text: &str, pattern: &str) -> Result<Value> {
    let found = Regex::new(pattern, Options::default())?.find_all(text, 0).next();
    Ok(found.and_then(|found| found.group(text, usize::from(found.0.len() > 1))).into())
}

fn replace(c: &Call<'_>, matches: impl Iterator<Item = Match>) -> Result<String> {
    let (text, mut result, mut copied) = (c.str(0), String::new(), 0);
    for found in matches {
        result.push_str(&text[copied..found.whole().start]);
        copied = found.whole().end;
        let mut rest = c.str(2);
        while let Some((plain, escape)) = rest.split_once('\\') {
            let (part, length) = match escape.bytes().next() {
                Some(digit @ b'1'..=b'9') => (found.group(text, usize::from(digit - b'0')), 1),
                Some(b'&') => (found.group(text, 0), 1),
                next => (Some("\\"), usize::from(next == Some(b'\\'))),
            };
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
        let whole = found.whole();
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
fn nth_group(c: &Call<'_>, flags: usize) -> Result<Option<std::ops::Range<usize>>> {
    let (skipped, group, regex) =
        (at_least(c, 3, 1)? - 1, at_least(c, flags + 1, 0)?, compile(c, flags)?);
    let found = matches_from(c, &regex, 2)?.nth(skipped);
    Ok(found.and_then(|found| {
        found.0.get(if found.0.len() == 1 && group == 1 { 0 } else { group })?.clone()
    }))
}

fn operators(r: &mut Registry) {
    for (names, ignore_case) in
        [(["~~", "!~~", "~", "!~"], false), (["~~*", "!~~*", "~*", "!~*"], true)]
    {
        let mode = if ignore_case { Mode::IgnoreCase } else { Mode::Text };
        let mut options = Options::default();
        options.ignore_case = ignore_case;
        for (index, wanted) in [(0, true), (1, false)] {
            for ty in [Text, Bpchar, Name] {
                r.add(names[index], &[ty, Text], Bool, move |c| {
                    Ok(like::matches(c.str(0).as_bytes(), c.str(1).as_bytes(), mode)? == wanted)
                });
                r.add(names[2 + index], &[ty, Text], Bool, move |c| {
                    Ok(Regex::new(c.str(1), options)?.is_match(c.str(0)) == wanted)
                });
            }
            if !ignore_case {
                r.add(names[index], &[Bytea; 2], Bool, move |c| {
                    Ok(like::matches(c.bytes(0), c.bytes(1), Mode::Bytes)? == wanted)
                });
            }
        }
    }
    r.add("like_escape", &[Text; 2], Text, |c| like::with_backslash(c.str(0), c.str(1)));
    r.add("similar_to_escape", &[Text], Text, |c| like::similar_to_regex(c.str(0), "\\"));
    r.add("similar_to_escape", &[Text; 2], Text, |c| like::similar_to_regex(c.str(0), c.str(1)));
}

fn replacing(r: &mut Registry) {
    for count in [3, 4] {
        r.add("regexp_replace", &[Text; 4][..count], Text, |c| {
            let (regex, global) = compile_global(c, 3)?;
            replace(c, regex.find_all(c.str(0), 0).take(if global { usize::MAX } else { 1 }))
        });
    }
    for count in 4..=6 {
        r.add("regexp_replace", &[Text, Text, Text, Int4, Int4, Text][..count], Text, move |c| {
            let (skipped, taken) = match at_least(c, 4, 0)? {
                0 if count > 4 => (0, usize::MAX),
                nth => (nth.saturating_sub(1), 1),
            };
            replace(c, matches_from(c, &compile_global(c, 5)?.0, 3)?.skip(skipped).take(taken))
        });
    }
}

pub fn register(r: &mut Registry) {
    operators(r);
    replacing(r);
    r.add("substring", &[Text; 2], Text, |c| first_group(c.str(0), c.str(1)));
    r.add("substring", &[Text; 3], Text, |c| {
        first_group(c.str(0), &like::similar_to_regex(c.str(1), c.str(2))?)
    });
    for params in [&[Text; 2][..], &[Text; 3]] {
        r.add("regexp_like", params, Bool, |c| Ok(compile(c, 2)?.is_match(c.str(0))));
        r.add("regexp_match", params, Type::TEXT_ARRAY, |c| {
            Ok(compile(c, 2)?.find_all(c.str(0), 0).next().map(|found| groups(c.str(0), &found)))
        });
        r.add_set("regexp_matches", params, Type::TEXT_ARRAY, |c| {
            let (regex, global) = compile_global(c, 2)?;
            let found =
                regex.find_all(c.str(0), 0).take(if global { MAX_ARRAY_ITEMS + 1 } else { 1 });
            let rows: Vec<_> = found.map(|found| Ok(groups(c.str(0), &found))).collect();
            check_items(rows.len()).map(|()| rows)
        });
        r.add("regexp_split_to_array", params, Type::TEXT_ARRAY, |c| split(c).map(Value::array));
        r.add_set("regexp_split_to_table", params, Text, |c| Ok(split(c)?.into_iter().map(Ok)));
    }
    for count in 2..=4 {
        r.add("regexp_count", &[Text, Text, Int4, Text][..count], Int4, |c| {
            Ok(matches_from(c, &*compile(c, 3)?, 2)?.count() as i64)
        });
    }
    for count in 2..=6 {
        r.add("regexp_substr", &[Text, Text, Int4, Int4, Text, Int4][..count], Text, |c| {
            Ok(nth_group(c, 4)?.map(|place| Value::text(&c.str(0)[place])))
        });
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
        });
    }
}

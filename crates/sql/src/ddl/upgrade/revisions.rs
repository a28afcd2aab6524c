//! What each release has changed in the results of expressions, as far as a definition shows it.
//!
//! A release that changes a result adds a [`Revision`] here, which errs towards suspicion. The changed code
//! also says when it [gives another result](baton_values::revised).

use baton_catalog::{Declared, Directory};
use baton_model::Level;
use baton_values::{Category, Interval, Type};

/// The results that differ from one level on.
pub(crate) struct Revision {
    pub level: Level,
    /// Whether the text of an expression or of a routine may have one.
    pub(super) is_in_text: fn(&str) -> bool,
    /// Whether an expression may, given the types of its columns and the domains that it names.
    pub(super) is_in_expression: fn(&str, &[Declared], &Directory) -> bool,
    /// A routine with one of these words may. So may any that meets a user's type.
    pub(super) words: &'static str,
    /// Whether one that takes or returns this built-in type may.
    pub(super) is_in_signature: fn(Type) -> bool,
    /// Whether its checks also cover the revision before it, whose own have passed over some definitions.
    repeats_checks: bool,
}

static ALL: [Revision; 3] = [
    // Release 0.7 lost declared types in routines, took floats from the C library, and read odd text otherwise.
    Revision {
        level: Level::SECOND,
        is_in_text: |text| {
            baton_syntax::may_call(text, baton_values::is_transcendental)
                || has_word(text, "to_date to_number to_timestamp")
                || literals(text).any(is_odd_interval)
        },
        is_in_expression: |text, types, _| may_read_interval(text, types),
        words: "execute from interval pg_typeof record",
        is_in_signature: is_polymorphic_or_interval,
        repeats_checks: false,
    },
    // Release 0.8 let `to_number` drop digits, passed over a domain's modifier within arrays and rows, and split
    // odd intervals otherwise. Its own check overlooked some of the intervals above.
    Revision {
        level: Level::THIRD,
        is_in_text: |text| has_word(text, "to_number") || literals(text).any(is_odd_interval),
        is_in_expression: |text, types, directory| {
            may_read_interval(text, types) || may_nest_domain(text, types, directory)
        },
        words: "execute interval",
        is_in_signature: is_polymorphic_or_interval,
        repeats_checks: false,
    },
    // Release 0.9 lost the array of a domain in `NULLIF`, in an operand that is used twice, in `lag` and behind a
    // branch of another type, and fitted the intervals that 0.8 had recorded in a branch. Its checks overlooked
    // intervals, and `to_number` in a `CHECK`.
    Revision {
        level: Level::FOURTH,
        is_in_text: |_| false,
        is_in_expression: |text, types, directory| {
            has_word(text, "case coalesce greatest least nullif")
                && may_nest_domain(text, types, directory)
        },
        words: "execute",
        is_in_signature: is_polymorphic,
        repeats_checks: true,
    },
];

/// Those whose levels come `after` one level, and reach up to the `last`.
pub(crate) fn between(after: Level, last: Level) -> &'static [Revision] {
    let end = ALL.partition_point(|it| it.level <= last);
    &ALL[ALL.partition_point(|it| it.level <= after).min(end)..end]
}

/// All that the checks of these revisions cover.
pub(super) fn checked_with(revisions: &'static [Revision]) -> &'static [Revision] {
    match (revisions.first(), revisions.last()) {
        (Some(first), Some(last)) if first.repeats_checks => {
            between(Level(first.level.0 - 2), last.level)
        }
        _ => revisions,
    }
}

fn has_word(text: &str, any: &str) -> bool {
    words(text).any(|word| any.split(' ').any(|it| it == word))
}

/// An array's type is named like its element's, after an underscore.
pub(super) fn words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty()).map(|word| word.trim_start_matches('_').to_lowercase())
}

fn literals(text: &str) -> impl Iterator<Item = &str> {
    text.split('\'').skip(1).step_by(2)
}

fn is_polymorphic(ty: Type) -> bool {
    ty.category() == Category::Pseudo
}

fn is_polymorphic_or_interval(ty: Type) -> bool {
    is_polymorphic(ty) || ty.element().unwrap_or(ty) == Type::Interval
}

/// It may have a domain within an array or a row.
fn may_nest_domain(text: &str, types: &[Declared], directory: &Directory) -> bool {
    // So does a function such as `array_fill`, and a cast to the array's own name, which is its item's after an underscore.
    let starts_a_name =
        |(at, _)| !text[..at].ends_with(|it: char| it.is_alphanumeric() || it == '_');
    let makes_array = text.contains('[')
        || words(text).any(|word| word.starts_with("array"))
        || text.match_indices('_').any(starts_a_name);
    types.iter().any(|it| {
        it.ty.element().unwrap_or(it.ty).relation().is_some()
            || it.element(directory).is_some_and(|item| item.domain.is_some())
            || it.domain.is_some() && makes_array
    })
}

/// Such as `:30`, which release 0.7 took for minutes, or `day1` and `-:30`, which it did not refuse.
fn is_odd_interval(literal: &str) -> bool {
    const UNITS: &str = "sec min hour hr day week mon year yr decade cent mil mic";
    let is_stray = |(at, _)| !literal[..at].ends_with(|c: char| c.is_ascii_digit());
    let has_stray_colon = literal.match_indices(':').any(is_stray);
    if Interval::parse(literal, -1).is_ok() {
        return Interval::was_split_otherwise(literal);
    }
    let lower = literal.to_ascii_lowercase();
    let mut names = lower.split(|c: char| !c.is_ascii_alphabetic()).filter(|it| !it.is_empty());
    let is_unit = |name: &str| UNITS.split(' ').any(|unit| name.starts_with(unit));
    lower.contains(|c: char| c.is_ascii_digit())
        && lower.chars().all(|c| c.is_ascii_alphanumeric() || " :+-.@".contains(c))
        && (has_stray_colon || names.clone().next().is_some())
        && names.all(|name| name == "ago" || is_unit(name))
}

/// It may cast stored text to an interval, or have a literal array of intervals with fields.
fn may_read_interval(text: &str, types: &[Declared]) -> bool {
    let is_text = |it: &Declared| it.ty.element().unwrap_or(it.ty).category() == Category::String;
    has_word(text, "interval") && (text.contains('[') || types.iter().any(is_text))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Amid a roll, only the listing for a pending revision clears indexes for use.
    #[test]
    fn the_newest_level_has_a_revision() {
        assert_eq!(ALL.last().map(|it| it.level), Some(baton_model::Levels::SUPPORTED.newest));
    }

    #[test]
    fn only_odd_intervals_are_suspected() {
        assert!([":30", "day1", "-:30", "1.5-2 hours", "2- 6"].into_iter().all(is_odd_interval));
        let usual = ["1 day", "0:45", "2030-01-01", "^[0-9]+:", "paid", "plan1", "12"];
        assert_eq!(usual.into_iter().find(|it| is_odd_interval(it)), None);
    }
}

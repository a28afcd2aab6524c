//! Time zones, from a database that is built into the program so that all nodes agree.
//!
//! Offsets are seconds east of Greenwich. POSIX-style names such as `UTC+3` count westwards.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use jiff::tz::{AmbiguousOffset, Offset, TimeZoneDatabase};

use super::calendar::DAYS_PER_CYCLE;
use super::timestamp::{self, UNIX_EPOCH};
use super::{DAY, SECOND};
use crate::{Result, Text, sql_error};

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// What each abbreviation stands for: an offset, or a zone in which its meaning has changed.
static ABBREVIATIONS: LazyLock<BTreeMap<&str, &str>> = LazyLock::new(|| {
    let lines = include_str!("abbreviations.txt").lines().filter(|line| !line.starts_with('#'));
    let pairs = lines.flat_map(|line| {
        let mut words = line.split(' ');
        let meaning = words.next().unwrap_or_default();
        words.map(move |abbreviation| (abbreviation, meaning))
    });
    pairs.collect()
});

/// After this moment, in 2038, zones only repeat their yearly changes.
const END_OF_HISTORY: jiff::Timestamp = jiff::Timestamp::constant(1 << 31, 0);

/// The default is UTC. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct TimeZone(Option<Arc<Zone>>);

#[derive(Debug)]
struct Zone {
    name: Text,
    rules: Rules,
}

#[derive(Debug)]
enum Rules {
    Fixed {
        offset: i32,
        abbreviation: Text,
    },
    Changing(jiff::tz::TimeZone),
    /// The offset that the name has had in this zone, or the zone's own if it never had the name.
    Abbreviation(jiff::tz::TimeZone),
}

/// Reads `[+-]h[:mm[:ss]]` as seconds.
fn parse_offset(text: &str) -> Option<i32> {
    let mut parts = text.strip_prefix(['+', '-']).unwrap_or(text).split(':');
    let mut next = |limit: u32| match parts.next() {
        Some(part) => part.parse().ok().filter(|value| *value < limit && !part.starts_with('+')),
        None => Some(0),
    };
    let seconds = (next(168)? * 3600 + next(60)? * 60 + next(60)?) as i32;
    parts.next().is_none().then_some(if text.starts_with('-') { -seconds } else { seconds })
}

pub fn format_offset(offset: i32, with_minutes: bool) -> String {
    let mut text = Vec::new();
    super::output::write_offset(offset, with_minutes, &mut text);
    String::from_utf8(text).expect("it is ASCII")
}

/// The same moment in a year that the zone database covers.
fn within_database(micros: i64) -> jiff::Timestamp {
    const CYCLE: i64 = DAYS_PER_CYCLE * DAY;
    let micros = if micros > 2 * CYCLE { CYCLE + micros % CYCLE } else { micros };
    let seconds = (micros.max(-20 * CYCLE) - UNIX_EPOCH).div_euclid(SECOND);
    jiff::Timestamp::from_second(seconds).expect("the year has four digits")
}

fn offset_on_clock(zone: &jiff::tz::TimeZone, local: i64) -> i32 {
    match zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(within_database(local))).offset() {
        AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds(),
    }
}

/// The offset that `zone` last called `name` by that moment, or else the first that it did after.
fn offset_named(zone: &jiff::tz::TimeZone, name: &str, moment: jiff::Timestamp) -> Option<Offset> {
    let next_second = moment.min(END_OF_HISTORY) + jiff::SignedDuration::from_secs(1);
    let later = zone.following(moment).take_while(|change| change.timestamp() < END_OF_HISTORY);
    let mut changes = zone.preceding(next_second).chain(later);
    changes.find(|change| change.abbreviation() == name).map(|change| change.offset())
}

impl TimeZone {
    pub const UTC: TimeZone = TimeZone(None);

    fn new(name: &str, rules: Rules) -> TimeZone {
        TimeZone(Some(Arc::new(Zone { name: name.into(), rules })))
    }

    /// `offset` is in seconds east of Greenwich.
    pub fn fixed(offset: i32) -> TimeZone {
        let abbreviation = format_offset(offset, false);
        let name = format!("<{abbreviation}>{}", format_offset(-offset, false));
        TimeZone::new(&name, Rules::Fixed { offset, abbreviation: abbreviation.into() })
    }

    /// Reads a value of the `TimeZone` setting. A bare number is hours east of Greenwich.
    pub fn parse(name: &str) -> Result<TimeZone> {
        let hours = name.parse::<f64>().ok().filter(|hours| hours.abs() < 168.0);
        let fixed = hours.map(|hours| TimeZone::fixed((hours * 3600.0) as i32));
        fixed.or_else(|| TimeZone::named(name)).ok_or_else(|| {
            sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"TimeZone\": \"{name}\""
            )
        })
    }

    /// Reads a zone in a literal or after AT TIME ZONE, where abbreviations come first.
    pub(crate) fn find(name: &str) -> Result<TimeZone> {
        let known = TimeZone::abbreviation(name).or_else(|| TimeZone::named(name));
        known.ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized")
        })
    }

    pub(super) fn abbreviation(name: &str) -> Option<TimeZone> {
        let (name, meaning) = ABBREVIATIONS.get_key_value(&*name.to_ascii_uppercase())?;
        Some(match parse_offset(meaning) {
            Some(0) => TimeZone::UTC,
            Some(offset) => TimeZone::fixed(offset),
            None => TimeZone::new(name, Rules::Abbreviation(DATABASE.get(meaning).ok()?)),
        })
    }

    /// Whether it is a zone that has had several offsets, so that a time of day needs a date in it.
    pub(super) fn needs_date(&self) -> bool {
        let Some(Rules::Changing(zone)) = self.rules() else { return false };
        let first = zone.to_offset(jiff::Timestamp::MIN);
        zone.following(jiff::Timestamp::MIN).any(|change| change.offset() != first)
    }

    /// Two local times, such that any before the first is before `utc`, and any after the second
    /// is after it. They differ only where clocks change nearby.
    pub(crate) fn local_bounds(&self, utc: i64) -> (i64, i64) {
        let (Some(Rules::Changing(zone)), true) = (self.rules(), timestamp::is_finite(utc)) else {
            return (self.to_local(utc), self.to_local(utc));
        };
        // No two offsets of a zone are this far apart.
        let reach = jiff::SignedDuration::from_hours(52);
        let (from, to) = (within_database(utc) - reach, within_database(utc) + reach);
        let changes = zone.following(from).take_while(|change| change.timestamp() <= to);
        let local = |offset: Offset| utc + i64::from(offset.seconds()) * SECOND;
        let first = local(zone.to_offset(from));
        let others = changes.map(|change| local(change.offset()));
        others.fold((first, first), |(low, high), time| (low.min(time), high.max(time)))
    }

    pub(super) fn named(name: &str) -> Option<TimeZone> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(TimeZone::UTC);
        }
        if let Ok(zone) = DATABASE.get(name) {
            let name = zone.iana_name()?.to_owned();
            return Some(TimeZone::new(&name, Rules::Changing(zone)));
        }
        let name = name.to_ascii_uppercase();
        let (abbreviation, offset) = match name.strip_prefix('<') {
            Some(rest) => rest.split_once('>')?,
            None => name.split_at(name.find(|c: char| !c.is_ascii_alphabetic())?),
        };
        let rules = match parse_offset(offset) {
            Some(west) => Rules::Fixed { offset: -west, abbreviation: abbreviation.into() },
            None => {
                // Without dates of its own, a zone changes its clocks when the United States do.
                let dates = if name.contains(',') { "" } else { ",M3.2.0,M11.1.0" };
                Rules::Changing(jiff::tz::TimeZone::posix(&format!("{name}{dates}")).ok()?)
            }
        };
        Some(TimeZone::new(&name, rules))
    }

    /// Whether its clocks have always shown UTC.
    pub fn is_utc(&self) -> bool {
        let first = jiff::Timestamp::MIN;
        self.0.as_ref().is_none_or(|zone| match &zone.rules {
            Rules::Fixed { offset, .. } => *offset == 0,
            Rules::Changing(zone) | Rules::Abbreviation(zone) => {
                zone.to_offset(first).is_zero() && zone.following(first).next().is_none()
            }
        })
    }

    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    fn rules(&self) -> Option<&Rules> {
        self.0.as_ref().map(|zone| &zone.rules)
    }

    pub(crate) fn offset_at(&self, utc: i64) -> i32 {
        match self.rules() {
            None => 0,
            Some(Rules::Fixed { offset, .. }) => *offset,
            Some(Rules::Changing(zone)) => zone.to_offset(within_database(utc)).seconds(),
            Some(Rules::Abbreviation(zone)) => {
                let moment = within_database(utc);
                offset_named(zone, self.name(), moment).unwrap_or(zone.to_offset(moment)).seconds()
            }
        }
    }

    pub(crate) fn abbreviation_at(&self, utc: i64) -> Text {
        match self.rules() {
            None => "UTC".into(),
            Some(Rules::Fixed { abbreviation, .. }) => abbreviation.clone(),
            Some(Rules::Abbreviation(_)) => self.name().into(),
            Some(Rules::Changing(zone)) => {
                zone.to_offset_info(within_database(utc)).abbreviation().into()
            }
        }
    }

    pub(crate) fn to_local(&self, utc: i64) -> i64 {
        if timestamp::is_finite(utc) { utc + i64::from(self.offset_at(utc)) * SECOND } else { utc }
    }

    /// A local time that was skipped or repeated gets the later of its two readings.
    pub(crate) fn to_utc(&self, local: i64) -> Result<i64> {
        if !timestamp::is_finite(local) {
            return Ok(local);
        }
        let offset = match self.rules() {
            Some(Rules::Changing(zone)) => offset_on_clock(zone, local),
            Some(Rules::Abbreviation(zone)) => {
                let own = offset_on_clock(zone, local);
                let moment = within_database(local.saturating_sub(i64::from(own) * SECOND));
                offset_named(zone, self.name(), moment).map_or(own, Offset::seconds)
            }
            _ => self.offset_at(local),
        };
        timestamp::checked(i128::from(local) - i128::from(i64::from(offset) * SECOND))
    }
}

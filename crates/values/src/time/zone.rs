//! Time zones, from a database that is built into the program so that all nodes agree.
//!
//! Offsets are seconds east of Greenwich. POSIX-style names such as `UTC+3` count westwards.

use std::sync::{Arc, LazyLock};

use jiff::tz::{AmbiguousOffset, Offset, TimeZoneDatabase};

use super::calendar::DAYS_PER_CYCLE;
use super::timestamp::{self, UNIX_EPOCH};
use super::{DAY, SECOND};
use crate::{Result, Text, sql_error};

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// Abbreviations that stand for one offset all year, in minutes.
const ABBREVIATIONS: &[(&str, i32)] = &[
    ("z", 0),
    ("zulu", 0),
    ("ut", 0),
    ("utc", 0),
    ("uct", 0),
    ("gmt", 0),
    ("wet", 0),
    ("bst", 60),
    ("cet", 60),
    ("met", 60),
    ("wat", 60),
    ("cest", 120),
    ("mest", 120),
    ("eet", 120),
    ("ist", 120),
    ("sast", 120),
    ("eest", 180),
    ("eat", 180),
    ("msk", 180),
    ("pkt", 300),
    ("ict", 420),
    ("hkt", 480),
    ("sgt", 480),
    ("awst", 480),
    ("jst", 540),
    ("kst", 540),
    ("acst", 570),
    ("aest", 600),
    ("acdt", 630),
    ("aedt", 660),
    ("nzst", 720),
    ("nzdt", 780),
    ("ndt", -150),
    ("adt", -180),
    ("brt", -180),
    ("nst", -210),
    ("ast", -240),
    ("edt", -240),
    ("est", -300),
    ("cdt", -300),
    ("cst", -360),
    ("mdt", -360),
    ("mst", -420),
    ("pdt", -420),
    ("pst", -480),
    ("akdt", -480),
    ("akst", -540),
    ("hst", -600),
];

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
    Fixed { offset: i32, abbreviation: Text },
    Changing(jiff::tz::TimeZone),
}

/// Reads `[+-]h[:mm[:ss]]` as seconds.
pub(super) fn parse_offset(text: &str) -> Option<i32> {
    let mut parts = text.strip_prefix(['+', '-']).unwrap_or(text).split(':');
    let mut next = |limit: u32| match parts.next() {
        Some(part) => part.parse().ok().filter(|value| *value < limit && !part.starts_with('+')),
        None => Some(0),
    };
    let seconds = (next(168)? * 3600 + next(60)? * 60 + next(60)?) as i32;
    parts.next().is_none().then_some(if text.starts_with('-') { -seconds } else { seconds })
}

/// Writes an offset as `+hh`, with minutes and seconds where they are not zero.
pub fn format_offset(offset: i32, with_minutes: bool) -> String {
    let (sign, size) = (if offset < 0 { '-' } else { '+' }, offset.abs());
    let mut text = format!("{sign}{:02}", size / 3600);
    if size % 3600 != 0 || with_minutes {
        text += &format!(":{:02}", size / 60 % 60);
    }
    if size % 60 != 0 {
        text += &format!(":{:02}", size % 60);
    }
    text
}

/// The same moment in a year that the zone database covers.
fn within_database(micros: i64) -> jiff::Timestamp {
    const CYCLE: i64 = DAYS_PER_CYCLE * DAY;
    let micros = if micros > 2 * CYCLE { CYCLE + micros % CYCLE } else { micros };
    let seconds = (micros.max(-20 * CYCLE) - UNIX_EPOCH).div_euclid(SECOND);
    jiff::Timestamp::from_second(seconds).expect("the year has four digits")
}

impl TimeZone {
    pub const UTC: TimeZone = TimeZone(None);

    fn new(name: &str, rules: Rules) -> TimeZone {
        TimeZone(Some(Arc::new(Zone { name: name.into(), rules })))
    }

    pub(crate) fn fixed(offset: i32) -> TimeZone {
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
        let known = ABBREVIATIONS.iter().find(|entry| entry.0.eq_ignore_ascii_case(name));
        known
            .map(|entry| TimeZone::fixed(entry.1 * 60))
            .or_else(|| TimeZone::named(name))
            .ok_or_else(|| {
                sql_error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized")
            })
    }

    /// Reads an ISO offset such as `+05:30`, which counts eastwards.
    pub(crate) fn east(offset: &str) -> Result<TimeZone> {
        parse_offset(offset)
            .map_or_else(|| TimeZone::find(offset), |east| Ok(TimeZone::fixed(east)))
    }

    fn named(name: &str) -> Option<TimeZone> {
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
            None => Rules::Changing(jiff::tz::TimeZone::posix(&name).ok()?),
        };
        Some(TimeZone::new(&name, rules))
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
        }
    }

    pub(crate) fn abbreviation_at(&self, utc: i64) -> Text {
        match self.rules() {
            None => "UTC".into(),
            Some(Rules::Fixed { abbreviation, .. }) => abbreviation.clone(),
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
            Some(Rules::Changing(zone)) => {
                let clock = Offset::UTC.to_datetime(within_database(local));
                match zone.to_ambiguous_timestamp(clock).offset() {
                    AmbiguousOffset::Unambiguous { offset }
                    | AmbiguousOffset::Gap { before: offset, .. }
                    | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds(),
                }
            }
            _ => self.offset_at(local),
        };
        timestamp::checked(i128::from(local) - i128::from(i64::from(offset) * SECOND))
    }
}

//! The settings that exist, and the values that each one takes.
//!
//! A value that would change results in a way that Baton doesn't implement is refused. Tuning for
//! machinery that Baton lacks is accepted, because it changes no result in PostgreSQL either.

use std::time::Duration;

use baton_host::Keepalive;
use baton_syntax::read_name_list;
use baton_values::{
    NoSession, Result, SqlError, TimeZone, Type, parse_text, quote_ident, sql_error,
};

pub(crate) struct Known {
    pub name: &'static str,
    pub default: &'static str,
    pub form: Form,
    /// The client is told whenever it changes.
    pub reported: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    ReadOnly,
    /// Only the default, by that name or one of these.
    Fixed(&'static [&'static str]),
    Bool,
    Choice(&'static [&'static str]),
    Milliseconds,
    /// A number of one of the [`UNITS`], or of nothing. Zero stands for the default.
    Whole {
        unit: Option<&'static str>,
        max: u32,
    },
    Text,
    Names,
    TimeZone,
    DateStyle,
    Encoding,
    FloatDigits,
    Size,
}

const LEVELS: Form =
    Form::Choice(&["serializable", "repeatable read", "read committed", "read uncommitted"]);
pub(super) const MESSAGE_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
    "error",
];
/// The bounds of the keepalives are those of Linux.
const KEEPALIVE_SECONDS: Form = Form::Whole { unit: Some("s"), max: 32_767 };
/// The defaults of the `tcp_` settings.
pub(super) const KEEPALIVE: Keepalive = Keepalive {
    idle: Duration::from_secs(15),
    interval: Duration::from_secs(5),
    count: 3,
    user_timeout: None,
};
const TRUE: &[&str] = &["true", "yes", "1"];
const FALSE: &[&str] = &["false", "no", "0"];

const fn quiet(name: &'static str, default: &'static str, form: Form) -> Known {
    Known { name, default, form, reported: false }
}

const fn reported(name: &'static str, default: &'static str, form: Form) -> Known {
    Known { name, default, form, reported: true }
}

pub(crate) const SERVER_VERSION: &str = concat!("15.0 (Baton ", env!("CARGO_PKG_VERSION"), ")");

/// In order of name, whatever the case.
pub(crate) static KNOWN: &[Known] = &[
    reported("application_name", "", Form::Text),
    quiet("array_nulls", "on", Form::Fixed(TRUE)),
    quiet("autovacuum", "on", Form::ReadOnly),
    quiet("autovacuum_analyze_scale_factor", "0.1", Form::ReadOnly),
    quiet("autovacuum_analyze_threshold", "50", Form::ReadOnly),
    quiet("autovacuum_naptime", "1min", Form::ReadOnly),
    quiet("autovacuum_vacuum_scale_factor", "0.2", Form::ReadOnly),
    quiet("autovacuum_vacuum_threshold", "50", Form::ReadOnly),
    quiet("bytea_output", "hex", Form::Fixed(&[])),
    quiet("check_function_bodies", "on", Form::Bool),
    reported("client_encoding", "UTF8", Form::Encoding),
    quiet("client_min_messages", "notice", Form::Choice(MESSAGE_LEVELS)),
    quiet("data_directory_mode", "0700", Form::ReadOnly),
    reported("DateStyle", "ISO, MDY", Form::DateStyle),
    quiet("deadlock_timeout", "1s", Form::Milliseconds),
    quiet("default_table_access_method", "heap", Form::Fixed(&[])),
    quiet("default_tablespace", "", Form::Fixed(&[])),
    quiet("default_transaction_deferrable", "off", Form::Bool),
    quiet("default_transaction_isolation", "read committed", LEVELS),
    reported("default_transaction_read_only", "off", Form::Bool),
    quiet("default_with_oids", "off", Form::Fixed(FALSE)),
    quiet("effective_cache_size", "4GB", Form::Text),
    quiet("enable_bitmapscan", "on", Form::Bool),
    quiet("enable_hashagg", "on", Form::Bool),
    quiet("enable_hashjoin", "on", Form::Bool),
    quiet("enable_indexonlyscan", "on", Form::Bool),
    quiet("enable_indexscan", "on", Form::Bool),
    quiet("enable_mergejoin", "on", Form::Bool),
    quiet("enable_nestloop", "on", Form::Bool),
    quiet("enable_seqscan", "on", Form::Bool),
    quiet("enable_sort", "on", Form::Bool),
    quiet("escape_string_warning", "on", Form::Bool),
    quiet("extra_float_digits", "1", Form::FloatDigits),
    quiet("idle_in_transaction_session_timeout", "0", Form::Milliseconds),
    quiet("idle_session_timeout", "0", Form::Milliseconds),
    reported("in_hot_standby", "off", Form::ReadOnly),
    reported("integer_datetimes", "on", Form::ReadOnly),
    reported(
        "IntervalStyle",
        "postgres",
        Form::Choice(&["postgres", "postgres_verbose", "sql_standard", "iso_8601"]),
    ),
    reported("is_superuser", "off", Form::ReadOnly),
    quiet("jit", "off", Form::Bool),
    quiet("lc_collate", "C", Form::ReadOnly),
    quiet("lc_ctype", "C.UTF-8", Form::ReadOnly),
    quiet("lc_messages", "C", Form::Fixed(&["posix", "en_us.utf-8"])),
    quiet("lc_monetary", "C", Form::Fixed(&["posix"])),
    quiet("lc_numeric", "C", Form::Fixed(&["posix"])),
    quiet("lc_time", "C", Form::Fixed(&["posix"])),
    quiet("lock_timeout", "0", Form::Milliseconds),
    quiet("log_statement", "none", Form::Choice(&["none", "ddl", "mod", "all"])),
    quiet("maintenance_work_mem", "64MB", Form::Text),
    quiet("max_identifier_length", "63", Form::ReadOnly),
    quiet("max_index_keys", "32", Form::ReadOnly),
    quiet("max_parallel_workers_per_gather", "0", Form::Text),
    quiet("max_prepared_transactions", "0", Form::ReadOnly),
    quiet("max_replication_slots", "256", Form::ReadOnly),
    quiet(crate::replication::KEEP_SIZE, "64GB", Form::Size),
    quiet("max_wal_senders", "256", Form::ReadOnly),
    quiet("password_encryption", "scram-sha-256", Form::Fixed(&[])),
    quiet(
        "plan_cache_mode",
        "auto",
        Form::Choice(&["auto", "force_generic_plan", "force_custom_plan"]),
    ),
    quiet("plpgsql.check_asserts", "on", Form::Bool),
    quiet("plpgsql.extra_errors", "none", Form::Fixed(&[])),
    quiet("plpgsql.extra_warnings", "none", Form::Fixed(&[])),
    quiet("plpgsql.print_strict_params", "off", Form::Fixed(FALSE)),
    quiet(
        "plpgsql.variable_conflict",
        "error",
        Form::Choice(&["error", "use_variable", "use_column"]),
    ),
    quiet("random_page_cost", "4", Form::Text),
    quiet("role", "none", Form::Text),
    quiet("row_security", "on", Form::Bool),
    quiet("search_path", "\"$user\", public", Form::Names),
    reported("server_encoding", "UTF8", Form::ReadOnly),
    reported("server_version", SERVER_VERSION, Form::ReadOnly),
    quiet("server_version_num", "150000", Form::ReadOnly),
    reported("session_authorization", "", Form::Text),
    quiet("session_replication_role", "origin", Form::Choice(&["origin", "replica", "local"])),
    reported("standard_conforming_strings", "on", Form::Fixed(TRUE)),
    quiet("statement_timeout", "0", Form::Milliseconds),
    quiet("synchronize_seqscans", "on", Form::Bool),
    quiet("synchronous_commit", "on", Form::Text),
    quiet("tcp_keepalives_count", "3", Form::Whole { unit: None, max: 127 }),
    quiet("tcp_keepalives_idle", "15", KEEPALIVE_SECONDS),
    quiet("tcp_keepalives_interval", "5", KEEPALIVE_SECONDS),
    quiet("tcp_user_timeout", "0", Form::Whole { unit: Some("ms"), max: i32::MAX as u32 }),
    reported("TimeZone", "UTC", Form::TimeZone),
    quiet("transaction_deferrable", "off", Form::Bool),
    quiet("transaction_isolation", "read committed", LEVELS),
    quiet("transaction_read_only", "off", Form::Bool),
    quiet("transaction_timeout", "0", Form::Milliseconds),
    quiet("wal_level", "logical", Form::ReadOnly),
    quiet("wal_sender_timeout", "1min", Form::Milliseconds),
    quiet("work_mem", "4MB", Form::Text),
    quiet("xmloption", "content", Form::Choice(&["content", "document"])),
];

const UNITS: [(&str, f64); 6] =
    [("d", 86_400e3), ("h", 3_600e3), ("min", 60e3), ("s", 1e3), ("ms", 1.0), ("us", 1e-3)];

impl Known {
    pub fn find(name: &str) -> Option<&'static Known> {
        KNOWN.iter().find(|known| known.name.eq_ignore_ascii_case(name))
    }

    /// Checks a value, and spells it as `SHOW` does.
    pub fn normalize(&self, value: &str) -> Result<String> {
        let name = self.name;
        let invalid = || {
            sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"{name}\": \"{value}\""
            )
        };
        let supported = |is: bool, spelled: &str| match is {
            true => Ok(spelled.to_owned()),
            false => Err(SqlError::unsupported(format_args!("{name} = \"{value}\""))),
        };
        let lower = value.to_ascii_lowercase();
        match self.form {
            Form::ReadOnly => Err(self.unchangeable()),
            Form::Fixed(others) => {
                let same = lower.eq_ignore_ascii_case(self.default) || others.contains(&&*lower);
                supported(same, self.default)
            }
            Form::Bool => match parse_text(&NoSession, Type::Bool, value) {
                Ok(flag) => Ok(if flag.as_bool() { "on" } else { "off" }.to_owned()),
                Err(_) => Err(sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "parameter \"{name}\" requires a Boolean value"
                )),
            },
            Form::Choice(choices) => {
                choices.contains(&&*lower).then_some(lower).ok_or_else(invalid)
            }
            Form::Milliseconds => {
                let millis = duration(value).ok_or_else(invalid)?.as_millis() as f64;
                let unit = UNITS.iter().find(|(_, size)| millis > 0.0 && millis % size == 0.0);
                Ok(unit.map_or("0".to_owned(), |(unit, size)| format!("{}{unit}", millis / size)))
            }
            Form::Whole { unit, max } => {
                let in_unit = || {
                    let (_, size) = UNITS.iter().find(|(name, _)| Some(*name) == unit)?;
                    Some((duration(value)?.as_millis() as f64 / size).round_ties_even() as u32)
                };
                match value.trim().parse().ok().or_else(in_unit).filter(|number| *number <= max) {
                    Some(0) => Ok(self.default.to_owned()),
                    number => number.map(|number| number.to_string()).ok_or_else(invalid),
                }
            }
            Form::Size => {
                crate::replication::parse_size(value).map(|_| value.to_owned()).ok_or_else(invalid)
            }
            Form::Text => Ok(value.to_owned()),
            Form::Names => read_name_list(value, ',').map(|_| value.to_owned()).ok_or_else(invalid),
            Form::TimeZone => Ok(TimeZone::parse(value)?.name().to_owned()),
            Form::DateStyle => {
                let mut words = lower.split(',').map(str::trim);
                supported(words.all(|word| matches!(word, "iso" | "mdy" | "us")), self.default)
            }
            // Neither needs any conversion, but a driver gives its caller bytes for `SQL_ASCII`.
            Form::Encoding => match &*lower.replace(|c: char| !c.is_alphanumeric(), "") {
                "sqlascii" => Ok("SQL_ASCII".to_owned()),
                other => supported(matches!(other, "utf8" | "unicode"), self.default),
            },
            Form::FloatDigits => match value.parse() {
                Ok(digits @ -15..=3) => supported(digits > 0, value),
                _ => Err(invalid()),
            },
        }
    }

    pub fn unchangeable(&self) -> SqlError {
        sql_error!(CANT_CHANGE_RUNTIME_PARAM, "parameter \"{}\" cannot be changed", self.name)
    }
}

/// Joins the values of a `SET`, as `set_config` would be given them.
pub(crate) fn join_values(name: &str, values: &[String]) -> Result<Option<String>> {
    match (Known::find(name).map(|known| known.form), values) {
        (_, []) => Ok(None),
        (Some(Form::Names), names) => {
            Ok(Some(names.iter().map(|name| quote_ident(name)).collect::<Vec<_>>().join(", ")))
        }
        (Some(Form::DateStyle), _) | (_, [_]) => Ok(Some(values.join(", "))),
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "SET {name} takes only one argument")),
    }
}

/// Reads a number of milliseconds, or of another unit that follows it.
pub(crate) fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let size = match unit.trim() {
        "" => 1.0,
        unit => UNITS.iter().find(|(name, _)| *name == unit)?.1,
    };
    let millis = (number.trim().parse::<f64>().ok()? * size).round_ties_even();
    (0.0..=f64::from(i32::MAX)).contains(&millis).then(|| Duration::from_millis(millis as u64))
}

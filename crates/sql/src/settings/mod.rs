//! A session's settings, which roll back with its transactions.
//!
//! A set of values is never changed while it is shared, so a transaction or a savepoint remembers
//! its starting point by keeping a pointer, and a statement that sets nothing copies nothing.

mod errands;
mod known;
mod moves;
mod routines;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Directory, Role, Viewpoint};
use baton_host::Keepalive;
use baton_syntax::{SettingScope, read_name_list};
use baton_transactions::{Isolation, Timeouts};
use baton_values::{IntervalStyle, Oid, Result, SqlError, TimeZone, sql_error};
use serde::{Deserialize, Serialize};

use crate::audit::Audited;

pub(crate) use known::{Form, KNOWN, Known, SERVER_VERSION, duration, join_values};
pub(crate) use routines::{is_role, refuse_change_of_role};

use crate::replication::KEEP_SIZE;

/// Bounds what a session can keep in settings of its own invention.
pub(crate) const MAX_SETTINGS: usize = 1000;
/// For the names and values of all of a session's settings.
const MAX_BYTES: usize = 16 << 20;
/// For the value of a setting that Baton itself reads.
const MAX_KNOWN_BYTES: usize = 64 << 10;
/// As in PostgreSQL.
const MAX_APPLICATION_BYTES: usize = 63;

#[derive(Clone)]
pub(crate) struct Values {
    /// What differs from the defaults, as `SHOW` spells it.
    texts: BTreeMap<Rc<str>, Rc<str>>,
    pub viewpoint: Arc<Viewpoint>,
    pub session_role: Oid,
    pub time_zone: TimeZone,
    pub interval_style: IntervalStyle,
    pub timeouts: Timeouts,
    pub statement_timeout: Option<Duration>,
    pub idle_timeout: Option<Duration>,
    pub sender_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub transaction_timeout: Option<Duration>,
    pub keepalive: Keepalive,
    pub audited: Audited,
    default_modes: Modes,
    /// As [`Self::for_errands`] gives them.
    encoded: OnceCell<Rc<[u8]>>,
}

/// A set of values as another node takes them.
#[derive(Serialize, Deserialize)]
struct Portable<'a> {
    session_role: Oid,
    /// The one that `SET ROLE` has chosen.
    role: Option<Oid>,
    #[serde(borrow)]
    texts: Vec<(&'a str, &'a str)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Modes {
    pub isolation: Isolation,
    /// Read uncommitted, which is read committed in all but name.
    uncommitted: bool,
    pub read_only: bool,
    deferrable: bool,
}

#[derive(Clone)]
pub(crate) struct Settings {
    /// What the session started with.
    initial: Rc<Values>,
    /// What will stand once the transaction commits.
    pub lasting: Rc<Values>,
    pub current: Rc<Values>,
    /// Those of the transaction.
    pub modes: Modes,
    /// These are an errand's, so `initial` is only what its session had when it sent that.
    is_guest: bool,
}

impl Modes {
    /// `name` is a setting's, after `transaction_`, and `value` is normalized.
    pub fn set(&mut self, name: &str, value: &str) {
        match name {
            "isolation" => {
                self.uncommitted = value == "read uncommitted";
                self.isolation = match value {
                    "serializable" => Isolation::Serializable,
                    "repeatable read" => Isolation::RepeatableRead,
                    _ => Isolation::ReadCommitted,
                };
            }
            "read_only" => self.read_only = value == "on",
            _ => self.deferrable = value == "on",
        }
    }

    fn get(self, name: &str) -> Option<&'static str> {
        let flag = |on| if on { "on" } else { "off" };
        Some(match (name, self.isolation) {
            ("isolation", Isolation::Serializable) => "serializable",
            ("isolation", Isolation::RepeatableRead) => "repeatable read",
            ("isolation", _) if self.uncommitted => "read uncommitted",
            ("isolation", _) => "read committed",
            ("read_only", _) => flag(self.read_only),
            ("deferrable", _) => flag(self.deferrable),
            _ => return None,
        })
    }
}

impl Values {
    /// The defaults.
    fn of(session_role: Oid) -> Self {
        Self {
            texts: BTreeMap::new(),
            viewpoint: Arc::default(),
            session_role,
            time_zone: TimeZone::default(),
            interval_style: IntervalStyle::default(),
            timeouts: Timeouts::default(),
            statement_timeout: None,
            idle_timeout: None,
            sender_timeout: Some(Duration::from_secs(60)),
            idle_in_transaction_timeout: None,
            transaction_timeout: None,
            keepalive: known::KEEPALIVE,
            audited: Audited::Nothing,
            default_modes: Modes::default(),
            encoded: OnceCell::new(),
        }
    }

    /// `name` is spelled as in [`KNOWN`], or is a custom one in lower case.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.texts.get(name).map(|text| &**text).or_else(|| Some(Known::find(name)?.default))
    }

    fn portable(&self) -> Portable<'_> {
        // Roles go by their OIDs, since their names may pass to others.
        let texts = self.texts.iter().map(|(name, value)| (&**name, &**value));
        let texts = texts.filter(|(name, _)| !["role", "session_authorization"].contains(name));
        Portable {
            session_role: self.session_role,
            role: self.chosen_role(),
            texts: texts.collect(),
        }
    }

    /// The one that `SET ROLE` has chosen.
    fn chosen_role(&self) -> Option<Oid> {
        (self.get("role") != Some("none")).then_some(self.viewpoint.role)
    }

    /// Whether the client wants messages of this severity.
    pub fn wants(&self, severity: &str) -> bool {
        let rank = |level: &str| {
            known::MESSAGE_LEVELS.iter().position(|it| it.eq_ignore_ascii_case(level))
        };
        rank(severity) >= self.get("client_min_messages").and_then(rank)
    }

    fn require_room(&self, name: &str, value: &str, is_known: bool) -> Result<()> {
        let others = self.texts.iter().filter(|other| &**other.0 != name);
        let others = others.map(|(name, value)| name.len() + value.len()).sum::<usize>();
        let bytes = others + name.len() + value.len();
        let message = if is_known && value.len() > MAX_KNOWN_BYTES {
            format!("the value of \"{name}\" may have at most {MAX_KNOWN_BYTES} bytes")
        } else if bytes > MAX_BYTES {
            format!("a session's settings may have at most {MAX_BYTES} bytes in all")
        } else {
            // A value is copied a few times, and kept. Many small ones add up.
            baton_values::check_kept(bytes, "settings")?;
            return baton_values::check_room(bytes + 3 * value.len());
        };
        Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"))
    }

    fn put(&mut self, name: &str, value: &str, directory: &Directory) -> Result<()> {
        if self.texts.len() >= MAX_SETTINGS && !self.texts.contains_key(name) {
            let message = format!("a session may have at most {MAX_SETTINGS} settings");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        self.interpret(name, value, directory)?;
        self.encoded.take();
        self.texts.insert(name.into(), value.into());
        Ok(())
    }

    /// Sets the field that holds this setting, if one does.
    fn interpret(&mut self, name: &str, value: &str, directory: &Directory) -> Result<()> {
        let limit = || duration(value).filter(|limit| !limit.is_zero());
        let number = || value.parse::<u32>().expect("the value is normalized");
        let role = || role_named(directory, value);
        match name {
            "TimeZone" => self.time_zone = TimeZone::parse(value)?,
            "IntervalStyle" => {
                self.interval_style = match value {
                    "postgres" => IntervalStyle::Postgres,
                    "postgres_verbose" => IntervalStyle::Verbose,
                    "iso_8601" => IntervalStyle::Iso8601,
                    _ => {
                        return Err(baton_values::SqlError::unsupported(format_args!(
                            "IntervalStyle {value}"
                        )));
                    }
                }
            }
            "statement_timeout" => self.statement_timeout = limit(),
            "lock_timeout" => self.timeouts.lock = limit(),
            "deadlock_timeout" => {
                self.timeouts.deadlock = limit().unwrap_or(Duration::from_millis(1))
            }
            "wal_sender_timeout" => self.sender_timeout = limit(),
            "idle_session_timeout" => self.idle_timeout = limit(),
            "idle_in_transaction_session_timeout" => self.idle_in_transaction_timeout = limit(),
            "transaction_timeout" => self.transaction_timeout = limit(),
            "tcp_keepalives_idle" => self.keepalive.idle = Duration::from_secs(number().into()),
            "tcp_keepalives_interval" => {
                self.keepalive.interval = Duration::from_secs(number().into());
            }
            "tcp_keepalives_count" => self.keepalive.count = number(),
            "tcp_user_timeout" => self.keepalive.user_timeout = limit(),
            "search_path" => {
                let path = read_name_list(value, ',').unwrap_or_default();
                Arc::make_mut(&mut self.viewpoint).search_path = path;
            }
            Audited::SETTING => self.audited = Audited::named(value),
            "row_security" => Arc::make_mut(&mut self.viewpoint).row_security = value == "on",
            "session_replication_role" => {
                Arc::make_mut(&mut self.viewpoint).is_replica = value == "replica";
            }
            "session_authorization" => self.put("role", "none", directory)?,
            "role" => {
                let (me, role) = (self.session_role, (value != "none").then(role).transpose()?);
                let role = role.unwrap_or(me);
                if !directory.is_superuser(me) && !directory.is_member(me, role) {
                    let denied = format!("permission denied to set role \"{value}\"");
                    return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{denied}"));
                }
                Arc::make_mut(&mut self.viewpoint).role = role;
                let superuser = if directory.is_superuser(role) { "on" } else { "off" };
                self.put("is_superuser", superuser, directory)?;
            }
            _ => {
                if let Some(mode) = name.strip_prefix("default_transaction_") {
                    self.default_modes.set(mode, value);
                }
            }
        }
        Ok(())
    }
}

impl From<Rc<Values>> for Settings {
    fn from(current: Rc<Values>) -> Self {
        let (initial, lasting, modes) = (current.clone(), current.clone(), current.default_modes);
        Self { initial, lasting, current, modes, is_guest: false }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Rc::new(Values::of(0)).into()
    }
}

impl Settings {
    /// `given` holds the settings of the startup packet, which override the `defaults`. A default
    /// that is no longer valid must not lock its role out, so it only goes into `warnings`.
    pub fn new(
        user: &Role,
        directory: &Directory,
        defaults: &[&(String, String)],
        given: &[(String, String)],
        warnings: &mut Vec<SqlError>,
    ) -> Result<Self> {
        let mut values = Values::of(user.oid);
        values.put("session_authorization", &user.name, directory)?;
        if values.get("lc_ctype") != Some(directory.ctype().name()) {
            values.put("lc_ctype", directory.ctype().name(), directory)?;
        }
        let mut settings = Self::from(Rc::new(values));
        for (name, value) in defaults {
            warnings
                .extend(settings.set(name, Some(value), SettingScope::Session, directory).err());
        }
        for (name, value) in given {
            Self::require_right(settings.current.viewpoint.role, name, directory)?;
            settings.set(name, Some(value), SettingScope::Session, directory)?;
        }
        settings.initial = settings.lasting.clone();
        settings.end_transaction();
        Ok(settings)
    }

    /// Fails unless the role may choose this setting's value.
    pub fn require_right(role: Oid, name: &str, directory: &Directory) -> Result<()> {
        if is_privileged(name) && !directory.is_superuser(role) {
            let denied = format!("permission denied to set parameter \"{name}\"");
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{denied}"));
        }
        Ok(())
    }

    /// The setting's proper name and its value.
    pub fn get(&self, name: &str) -> Result<(String, &str)> {
        let name = Known::find(name).map_or_else(|| name.to_lowercase(), |it| it.name.to_owned());
        let mode = name.strip_prefix("transaction_").and_then(|mode| self.modes.get(mode));
        match mode.or_else(|| self.current.get(&name)) {
            Some(value) => Ok((name, value)),
            None => Err(unrecognized(&name)),
        }
    }

    /// The value that the session started with, by the setting's proper name.
    pub fn initial(&self, name: &str) -> Option<&str> {
        self.initial.get(name)
    }

    /// `None` restores the value that the session started with.
    pub fn set(
        &mut self,
        name: &str,
        value: Option<&str>,
        scope: SettingScope,
        directory: &Directory,
    ) -> Result<()> {
        let known = Known::find(name);
        let name = match known {
            Some(known) if known.form == Form::ReadOnly => return Err(known.unchangeable()),
            Some(known) => known.name.to_owned(),
            None if name.contains('.') && name.split('.').all(is_plain_name) => name.to_lowercase(),
            None if name.contains('.') => {
                return Err(sql_error!(
                    INVALID_NAME,
                    "invalid configuration parameter name \"{name}\""
                ));
            }
            None => return Err(unrecognized(name)),
        };
        if self.is_guest {
            self.require_no_session(&name, value)?;
        }
        // The role that logged in is known by its OID, because its name may have passed to another.
        let session_role = match value {
            _ if name != "session_authorization" => None,
            Some(value) => Some(role_named(directory, value)?),
            None => Some(self.initial.session_role),
        };
        if let Some(value) = value.filter(|_| name != "application_name") {
            self.current.require_room(&name, value, known.is_some())?;
        }
        let resets_role = value.is_none() && session_role.is_some();
        let value = match (value, known) {
            // Other nodes are sent it whenever they list the sessions.
            (Some(value), _) if name == "application_name" => {
                value[..value.floor_char_boundary(MAX_APPLICATION_BYTES)].to_owned()
            }
            (Some(value), Some(known)) => known.normalize(value)?,
            (Some(value), None) => value.to_owned(),
            (None, _) if name == "role" => {
                self.initial.chosen_role().map_or(Ok("none"), |it| name_of(directory, it))?.into()
            }
            (None, _) => self.initial.get(&name).unwrap_or_default().to_owned(),
        };
        if let Some(mode) = name.strip_prefix("transaction_")
            && self.modes.get(mode).is_some()
        {
            self.modes.set(mode, &value);
            return Ok(());
        }
        if session_role.is_some_and(|role| role != self.initial.session_role)
            && !directory.is_superuser(self.initial.session_role)
        {
            let denied = "permission denied to set session authorization";
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{denied}"));
        }
        let alike = Rc::ptr_eq(&self.current, &self.lasting);
        let put = |values: &mut Rc<Values>| {
            let values = Rc::make_mut(values);
            values.session_role = session_role.unwrap_or(values.session_role);
            values.put(&name, &value, directory)
        };
        put(&mut self.current)?;
        match scope {
            SettingScope::Session if alike => self.lasting = self.current.clone(),
            SettingScope::Session => put(&mut self.lasting)?,
            SettingScope::Transaction if known.is_none() => self.keep_name(&name),
            SettingScope::Transaction => {}
        }
        if resets_role {
            return self.set("role", None, scope, directory);
        }
        Ok(())
    }

    /// `RESET ALL`, which leaves the roles alone.
    pub fn reset_all(&mut self, directory: &Directory) -> Result<()> {
        let current = self.current.clone();
        let is_fact = |name| Known::find(name).is_some_and(|known| known.form == Form::ReadOnly);
        let mut names = current.texts.keys().filter(|&name| !is_role(name) && !is_fact(name));
        names.try_for_each(|name| self.set(name, None, SettingScope::Session, directory))
    }

    /// As in PostgreSQL, a custom setting that has once been set is empty afterwards, and not unknown.
    fn keep_name(&mut self, name: &str) {
        for values in [&mut self.current, &mut self.lasting] {
            if !values.texts.contains_key(name) {
                let values = Rc::make_mut(values);
                values.encoded.take();
                values.texts.insert(name.into(), "".into());
            }
        }
    }

    /// Goes back to what a transaction or a savepoint started with.
    pub fn roll_back_to(&mut self, earlier: Self) {
        let later = std::mem::replace(self, earlier).current;
        if later.texts.len() > self.current.texts.len() {
            let custom = later.texts.keys().filter(|name| Known::find(name).is_none());
            custom.for_each(|name| self.keep_name(name));
        }
    }

    /// Drops what was set for the transaction alone.
    pub fn end_transaction(&mut self) {
        self.current = self.lasting.clone();
        self.modes = self.current.default_modes;
    }
}

/// Whether only a superuser may choose the setting's value.
fn is_privileged(name: &str) -> bool {
    let names = [
        "deadlock_timeout",
        Audited::SETTING,
        "plpgsql.variable_conflict",
        "session_replication_role",
        KEEP_SIZE,
    ];
    names.iter().any(|it| it.eq_ignore_ascii_case(name))
}

fn role_named(directory: &Directory, name: &str) -> Result<Oid> {
    let missing = || sql_error!(INVALID_PARAMETER_VALUE, "role \"{name}\" does not exist");
    directory.role_named(name).map(|role| role.oid).ok_or_else(missing)
}

fn name_of(directory: &Directory, role: Oid) -> Result<&str> {
    let dropped = || sql_error!(UNDEFINED_OBJECT, "the session's role has been dropped");
    directory.role(role).map(|role| role.name.as_str()).ok_or_else(dropped)
}

fn unrecognized(name: &str) -> SqlError {
    if baton_values::Postgres::Setting.has(&name.to_ascii_lowercase()) {
        return SqlError::unsupported(format_args!("the setting \"{name}\""));
    }
    sql_error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
}

/// Whether SQL could write it without quotes.
fn is_plain_name(name: &str) -> bool {
    let starts = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    name.starts_with(starts) && name.chars().all(|c| starts(c) || c.is_ascii_digit() || c == '$')
}

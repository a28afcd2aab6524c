//! Statements about the session: transactions, settings, prepared statements, cursors and locks.

use baton_transactions::{TableLock, Wait};
use baton_values::{
    CastContext, NoSession, Result, TimeZone, Type, Value, parse_literal, parse_type, sql_error,
};

use super::Query;
use crate::Name;
use crate::ast::{Expr, TypeName};
use crate::parser::Parser;

/// A transaction's modes, as values of the settings `transaction_*`, without that prefix.
pub type Modes = Vec<(&'static str, &'static str)>;

#[derive(Debug)]
pub enum Control {
    Begin { tag: &'static str, modes: Modes },
    Commit { chain: bool },
    Rollback { chain: bool },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SettingScope {
    Session,
    Transaction,
}

#[derive(Debug)]
pub enum Command {
    /// No values means the default.
    Set {
        scope: SettingScope,
        name: String,
        values: Vec<String>,
    },
    /// `prefix` comes before the names of the settings: `default_`, or nothing.
    SetModes {
        scope: SettingScope,
        prefix: &'static str,
        modes: Modes,
    },
    /// No names means all.
    SetConstraints {
        names: Vec<Name>,
        deferred: bool,
    },
    /// In each of these, `None` is `ALL`.
    Reset(Option<String>),
    Show(Option<String>),
    Deallocate(Option<String>),
    Close(Option<String>),
    Prepare {
        name: String,
        types: Vec<TypeName>,
        query: std::sync::Arc<super::Statement>,
        /// That of the query.
        text: String,
    },
    Execute {
        name: String,
        arguments: Vec<Expr>,
        explain: Option<super::Explain>,
    },
    Declare(Box<Declare>),
    Fetch(Fetch),
    DiscardAll,
    DiscardPlans,
    DiscardSequences,
    DiscardTemporary,
    Listen(String),
    /// `None` is every channel.
    Unlisten(Option<String>),
    Notify {
        channel: String,
        payload: String,
    },
    /// `SET TRANSACTION SNAPSHOT`.
    ImportSnapshot(String),
    Lock {
        tables: Vec<Name>,
        mode: TableLock,
        wait: Wait,
    },
    /// `VACUUM` or `ANALYZE`. Old versions are pruned as writers go.
    Maintain {
        analyzes: bool,
        tag: &'static str,
        tables: Vec<Name>,
    },
    /// With no names, of every table.
    VacuumFull(Vec<Name>),
    Checkpoint,
    Do {
        language: Option<String>,
        body: String,
    },
}

#[derive(Debug)]
pub struct Declare {
    pub name: String,
    pub binary: bool,
    pub scroll: bool,
    pub hold: bool,
    pub query: Query,
}

#[derive(Debug)]
pub struct Fetch {
    pub cursor: String,
    pub movement: Movement,
    /// `MOVE`.
    pub discard: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Movement {
    /// Every row on the way. A negative count goes back.
    By(i64),
    /// Only the row that it ends on.
    Relative(i64),
    Absolute(i64),
}

impl Parser<'_> {
    pub(super) fn control(&mut self) -> Result<Option<Control>> {
        self.refuse(&["COMMIT PREPARED", "ROLLBACK PREPARED"])?;
        let noise = |this: &mut Self| this.take("WORK") || this.take("TRANSACTION");
        Ok(Some(if self.take("BEGIN") {
            noise(self);
            Control::Begin { tag: "BEGIN", modes: self.modes()? }
        } else if self.take("COMMIT") || self.take("END") {
            noise(self);
            Control::Commit { chain: self.chain() }
        } else if self.take("START TRANSACTION") {
            Control::Begin { tag: "START TRANSACTION", modes: self.modes()? }
        } else if self.take("ABORT") {
            noise(self);
            Control::Rollback { chain: self.chain() }
        } else if self.take("ROLLBACK") {
            noise(self);
            match self.after("TO", Self::savepoint)? {
                Some(name) => Control::RollbackTo(name),
                None => Control::Rollback { chain: self.chain() },
            }
        } else if self.take("SAVEPOINT") {
            Control::Savepoint(self.identifier()?)
        } else if self.take("RELEASE") {
            Control::Release(self.savepoint()?)
        } else {
            return Ok(None);
        }))
    }

    pub(crate) fn chain(&mut self) -> bool {
        !self.take("AND NO CHAIN") && self.take("AND CHAIN")
    }

    fn savepoint(&mut self) -> Result<String> {
        self.take_before_name("SAVEPOINT");
        self.identifier()
    }

    fn modes(&mut self) -> Result<Modes> {
        let mut modes = Vec::new();
        while !self.at_end() {
            if !modes.is_empty() {
                self.take(",");
            }
            let mode = self.choose(&[
                ("ISOLATION LEVEL READ COMMITTED", ("isolation", "read committed")),
                ("ISOLATION LEVEL REPEATABLE READ", ("isolation", "repeatable read")),
                ("ISOLATION LEVEL SERIALIZABLE", ("isolation", "serializable")),
                ("ISOLATION LEVEL READ UNCOMMITTED", ("isolation", "read uncommitted")),
                ("READ ONLY", ("read_only", "on")),
                ("READ WRITE", ("read_only", "off")),
                ("DEFERRABLE", ("deferrable", "on")),
                ("NOT DEFERRABLE", ("deferrable", "off")),
            ]);
            modes.push(mode.ok_or_else(|| self.unexpected())?);
        }
        Ok(modes)
    }

    pub(super) fn command(&mut self) -> Result<Option<Command>> {
        type Read<'s> = fn(&mut Parser<'s>) -> Result<Command>;
        let readers: &[(&str, Read<'_>)] = &[
            ("SET", Self::set),
            ("RESET", |this| Ok(Command::Reset(this.unless_all(Self::setting)?))),
            ("SHOW", |this| Ok(Command::Show(this.unless_all(Self::setting)?))),
            ("PREPARE", Self::prepare),
            ("EXECUTE", |this| this.execute(None)),
            ("DEALLOCATE", |this| {
                if !this.is_end(1) {
                    this.take("PREPARE");
                }
                Ok(Command::Deallocate(this.unless_all(Self::identifier)?))
            }),
            ("DECLARE", Self::declare),
            ("FETCH", |this| this.fetch(false)),
            ("MOVE", |this| this.fetch(true)),
            ("CLOSE", |this| Ok(Command::Close(this.unless_all(Self::identifier)?))),
            ("DISCARD ALL", |_| Ok(Command::DiscardAll)),
            ("DISCARD SEQUENCES", |_| Ok(Command::DiscardSequences)),
            ("DISCARD PLANS", |_| Ok(Command::DiscardPlans)),
            ("DISCARD TEMP", |_| Ok(Command::DiscardTemporary)),
            ("DISCARD TEMPORARY", |_| Ok(Command::DiscardTemporary)),
            ("LISTEN", |this| this.identifier().map(Command::Listen)),
            ("UNLISTEN *", |_| Ok(Command::Unlisten(None))),
            ("UNLISTEN", |this| Ok(Command::Unlisten(Some(this.identifier()?)))),
            ("NOTIFY", |this| {
                let channel = this.identifier()?;
                let payload = this.after(",", Self::string)?.unwrap_or_default();
                Ok(Command::Notify { channel, payload })
            }),
            ("LOCK", Self::lock),
            ("VACUUM", |this| this.maintain("VACUUM")),
            ("ANALYZE", |this| this.maintain("ANALYZE")),
            ("ANALYSE", |this| this.maintain("ANALYZE")),
            ("DO", Self::anonymous_block),
            ("CHECKPOINT", |_| Ok(Command::Checkpoint)),
        ];
        self.choose(readers).map(|read| read(self)).transpose()
    }

    fn unless_all<T>(&mut self, read: fn(&mut Self) -> Result<T>) -> Result<Option<T>> {
        (!self.take("ALL")).then(|| read(self)).transpose()
    }

    fn setting(&mut self) -> Result<String> {
        let spelled_out = self.choose(&[
            ("TIME ZONE", "timezone"),
            ("TRANSACTION ISOLATION LEVEL", "transaction_isolation"),
            ("SESSION AUTHORIZATION", "session_authorization"),
        ]);
        spelled_out.map_or_else(|| self.setting_name(), |name| Ok(name.to_owned()))
    }

    pub(super) fn setting_name(&mut self) -> Result<String> {
        let mut name = self.identifier()?;
        while let Some(part) = self.after(".", Self::ident)? {
            name.extend([".", &part]);
        }
        Ok(name)
    }

    /// Whether the word that comes next starts a setting's name, though it may be a keyword too.
    fn at_assignment(&self) -> bool {
        matches!(self.peek(1).bare(), "to" | "=" | "." | "from")
    }

    fn set(&mut self) -> Result<Command> {
        let mut scope = SettingScope::Session;
        if !self.at_assignment() {
            if self.take("CONSTRAINTS") {
                let names = self.unless_all(|this| this.list(Self::name))?.unwrap_or_default();
                let deferred = self.expect_one_of(&[("DEFERRED", true), ("IMMEDIATE", false)])?;
                return Ok(Command::SetConstraints { names, deferred });
            }
            if self.take("LOCAL") {
                scope = SettingScope::Transaction;
            } else if !self.at("SESSION AUTHORIZATION") && !self.at("SESSION CHARACTERISTICS AS") {
                self.take("SESSION");
            }
        }
        if !self.at_assignment() {
            return self.set_by_keywords(scope);
        }
        let name = self.setting_name()?;
        if self.at("FROM CURRENT") {
            return self.unsupported("SET ... FROM CURRENT");
        }
        self.expect_one_of(&[("TO", ()), ("=", ())])?;
        let values = if self.take("DEFAULT") { Vec::new() } else { self.list(Self::value)? };
        Ok(Command::Set { scope, name, values })
    }

    /// The forms of `SET` that have neither `TO` nor `=`.
    fn set_by_keywords(&mut self, scope: SettingScope) -> Result<Command> {
        self.refuse(&["XML OPTION", "CATALOG"])?;
        if let Some(name) = self.after("TRANSACTION SNAPSHOT", Self::string)? {
            return Ok(Command::ImportSnapshot(name));
        }
        let of_modes = self.choose(&[
            ("TRANSACTION", ("", SettingScope::Transaction)),
            ("SESSION CHARACTERISTICS AS TRANSACTION", ("default_", scope)),
        ]);
        if let Some((prefix, scope)) = of_modes {
            if self.at_end() {
                return Err(self.unexpected());
            }
            return Ok(Command::SetModes { scope, prefix, modes: self.modes()? });
        }
        let (name, value) = if self.take("TIME ZONE") {
            ("timezone", self.time_zone()?)
        } else if self.take("SCHEMA") {
            ("search_path", Some(self.string()?))
        } else if self.take("NAMES") {
            let is_default = self.at_end() || self.take("DEFAULT");
            ("client_encoding", (!is_default).then(|| self.string()).transpose()?)
        } else if self.take("SESSION AUTHORIZATION") {
            ("session_authorization", (!self.take("DEFAULT")).then(|| self.value()).transpose()?)
        } else if self.take("ROLE") {
            ("role", Some(self.value()?))
        } else {
            self.ident()?;
            return Err(self.unexpected());
        };
        Ok(Command::Set { scope, name: name.to_owned(), values: value.into_iter().collect() })
    }

    /// `None` for the default.
    fn time_zone(&mut self) -> Result<Option<String>> {
        if self.take("DEFAULT") || self.take("LOCAL") {
            return Ok(None);
        }
        if !self.at("INTERVAL") {
            return self.value().map(Some);
        }
        let (text, _, ty) = self.keyword_literal()?;
        let (_, typmod) = parse_type(&ty.to_string())?.expect("an interval is built in");
        let is_in_hours =
            !["year", "month", "day", "second"].iter().any(|it| ty.to_string().contains(it));
        match parse_literal(&NoSession, Type::Interval, typmod, &text, CastContext::Explicit) {
            _ if !is_in_hours => {
                self.malformed("time zone interval must be HOUR or HOUR TO MINUTE")
            }
            Ok(Value::Interval(offset))
                if (offset.months, offset.days) == (0, 0)
                    && let Ok(seconds) = i32::try_from(offset.micros / 1_000_000) =>
            {
                Ok(Some(TimeZone::fixed(seconds).name().to_owned()))
            }
            Err(error) => Err(error),
            Ok(_) => Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "cannot specify months or days in time zone interval"
            )),
        }
    }

    fn prepare(&mut self) -> Result<Command> {
        if self.at("TRANSACTION") && !matches!(self.peek(1).bare(), "as" | "(") {
            return self.unsupported("PREPARE TRANSACTION");
        }
        let (name, types) = (self.identifier()?, self.optional_list(Self::type_name)?);
        self.expect("AS")?;
        let (query, text) = match self.with_text(Self::query_statement)? {
            (query @ super::Statement::Query(_), text) => (query.into(), text),
            _ => return self.unsupported("PREPARE with SELECT ... INTO"),
        };
        Ok(Command::Prepare { name, types, query, text })
    }

    pub(super) fn execute(&mut self, explain: Option<super::Explain>) -> Result<Command> {
        let name = self.identifier()?;
        let arguments = self.optional_list(Self::expression)?;
        Ok(Command::Execute { name, arguments, explain })
    }

    fn declare(&mut self) -> Result<Command> {
        let name = self.identifier()?;
        let mut options = Vec::new();
        while !self.take("CURSOR") {
            let known = ["BINARY", "SCROLL", "NO SCROLL", "INSENSITIVE", "ASENSITIVE"];
            options.push(self.expect_one_of(&known.map(|option| (option, option)))?);
        }
        for [one, other] in [["SCROLL", "NO SCROLL"], ["ASENSITIVE", "INSENSITIVE"]] {
            if options.contains(&one) && options.contains(&other) {
                let message = format_args!("cannot specify both {one} and {other}");
                return Err(sql_error!(INVALID_CURSOR_DEFINITION, "{message}"));
            }
        }
        let (binary, scroll) = (options.contains(&"BINARY"), options.contains(&"SCROLL"));
        let hold = !self.take("WITHOUT HOLD") && self.take("WITH HOLD");
        self.expect("FOR")?;
        let query = self.plannable(Self::query)?;
        Ok(Command::Declare(Box::new(Declare { name, binary, scroll, hold, query })))
    }

    fn fetch(&mut self, discard: bool) -> Result<Command> {
        let movement = if self.is_end(1) { Movement::By(1) } else { self.movement()? };
        self.choose(&[("FROM", ()), ("IN", ())]);
        Ok(Command::Fetch(Fetch { cursor: self.identifier()?, movement, discard }))
    }

    fn movement(&mut self) -> Result<Movement> {
        let fixed = self.choose(&[
            ("NEXT", Movement::By(1)),
            ("PRIOR", Movement::By(-1)),
            ("FIRST", Movement::Absolute(1)),
            ("LAST", Movement::Absolute(-1)),
        ]);
        Ok(if let Some(movement) = fixed {
            movement
        } else if self.take("ABSOLUTE") {
            Movement::Absolute(self.integer()?)
        } else if self.take("RELATIVE") {
            Movement::Relative(self.integer()?)
        } else {
            let sign = self.choose(&[("FORWARD", 1), ("BACKWARD", -1)]).unwrap_or(1);
            let count = match self.take("ALL") {
                true => i64::MAX,
                false if self.at_number() => self.integer()?,
                false => 1,
            };
            if count == 0 {
                Movement::Relative(0)
            } else {
                Movement::By(count.saturating_mul(sign))
            }
        })
    }

    fn lock(&mut self) -> Result<Command> {
        self.take("TABLE");
        let tables = self.list(Self::table_name)?;
        let mode = self.after("IN", |this| {
            let mode = this.choose(&[
                ("ACCESS SHARE MODE", TableLock::AccessShare),
                ("ROW SHARE MODE", TableLock::RowShare),
                ("ROW EXCLUSIVE MODE", TableLock::RowExclusive),
                ("SHARE UPDATE EXCLUSIVE MODE", TableLock::ShareUpdateExclusive),
                ("SHARE MODE", TableLock::Share),
                ("SHARE ROW EXCLUSIVE MODE", TableLock::ShareRowExclusive),
                ("EXCLUSIVE MODE", TableLock::Exclusive),
                ("ACCESS EXCLUSIVE MODE", TableLock::AccessExclusive),
            ]);
            mode.ok_or_else(|| this.unexpected())
        })?;
        let wait = if self.take("NOWAIT") { Wait::NoWait } else { Wait::Block };
        Ok(Command::Lock { tables, mode: mode.unwrap_or(TableLock::AccessExclusive), wait })
    }

    fn maintain(&mut self, tag: &'static str) -> Result<Command> {
        let (options, mut full, mut analyzes) = (self.utility_options()?, false, tag == "ANALYZE");
        for option in &options {
            match (option.name.as_str(), tag) {
                ("verbose" | "skip_locked", _) => _ = option.flag()?,
                ("full", "VACUUM") => full = option.flag()?,
                ("analyze", "VACUUM") => analyzes = option.flag()?,
                ("freeze" | "truncate", "VACUUM") => _ = option.flag()?,
                ("index_cleanup" | "parallel", "VACUUM") => {}
                (name @ ("disable_page_skipping" | "process_toast"), "VACUUM") => {
                    return self.unsupported(name.to_uppercase());
                }
                _ => return Err(option.unrecognized(tag)),
            }
        }
        if options.is_empty() && tag == "VACUUM" {
            full = self.take("FULL");
            self.take("FREEZE");
            self.take("VERBOSE");
            analyzes = self.take("ANALYZE") || self.take("ANALYSE");
        } else if options.is_empty() {
            self.take("VERBOSE");
        }
        let table = |this: &mut Self| {
            let name = this.name()?;
            this.optional_columns().map(|_| name)
        };
        let tables = if self.at_end() { Vec::new() } else { self.list(table)? };
        Ok(match full {
            true => Command::VacuumFull(tables),
            false => Command::Maintain { analyzes, tag, tables },
        })
    }
}

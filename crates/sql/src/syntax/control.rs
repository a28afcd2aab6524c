//! Statements about the session: transactions, settings, prepared statements, cursors and locks.

use baton_transactions::{TableLock, Wait};
use baton_values::{Result, sql_error};
use sqlparser::ast::{DataType, Expr};
use sqlparser::tokenizer::Token;

use super::{Name, Query, Reader, unsupported};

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
    SetModes {
        scope: SettingScope,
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
        types: Vec<DataType>,
        query: std::sync::Arc<super::Statement>,
    },
    Execute {
        name: String,
        arguments: Vec<Expr>,
    },
    Declare(Box<Declare>),
    Fetch(Fetch),
    DiscardAll,
    DiscardSequences,
    /// Has nothing to act on here, such as `UNLISTEN`. Holds its command tag.
    Vacuous(&'static str),
    Lock {
        tables: Vec<Name>,
        mode: TableLock,
        wait: Wait,
    },
    /// `VACUUM` or `ANALYZE`. Old versions are pruned as writers go, and plans use no statistics.
    Maintain {
        tag: &'static str,
        tables: Vec<Name>,
    },
    /// With no names, of every table.
    VacuumFull(Vec<Name>),
    Checkpoint,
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

impl Reader {
    pub(super) fn control(&mut self) -> Result<Option<Control>> {
        self.refuse(&["COMMIT PREPARED", "ROLLBACK PREPARED", "PREPARE TRANSACTION"])?;
        let noise = |this: &mut Self| this.take("WORK") || this.take("TRANSACTION");
        let chain = |this: &mut Self| !this.take("AND NO CHAIN") && this.take("AND CHAIN");
        Ok(Some(if self.take("BEGIN") {
            noise(self);
            Control::Begin { tag: "BEGIN", modes: self.modes()? }
        } else if self.take("COMMIT") || self.take("END") {
            noise(self);
            Control::Commit { chain: chain(self) }
        } else if self.take("START TRANSACTION") {
            Control::Begin { tag: "START TRANSACTION", modes: self.modes()? }
        } else if self.take("ROLLBACK") || self.take("ABORT") {
            noise(self);
            match self.after("TO", Self::savepoint)? {
                Some(name) => Control::RollbackTo(name),
                None => Control::Rollback { chain: chain(self) },
            }
        } else if self.take("SAVEPOINT") {
            Control::Savepoint(self.identifier()?)
        } else if self.take("RELEASE") {
            Control::Release(self.savepoint()?)
        } else {
            return Ok(None);
        }))
    }

    fn savepoint(&mut self) -> Result<String> {
        if *self.peek(1) != Token::EOF {
            self.expect("SAVEPOINT")?;
        }
        self.identifier()
    }

    fn modes(&mut self) -> Result<Modes> {
        let mut modes = Vec::new();
        while !self.at_end() {
            if !modes.is_empty() {
                self.take_token(&Token::Comma);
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
        type Read = fn(&mut Reader) -> Result<Command>;
        let readers: &[(&str, Read)] = &[
            ("SET", Self::set),
            ("RESET", |this| Ok(Command::Reset(this.unless_all(Self::setting)?))),
            ("SHOW", |this| Ok(Command::Show(this.unless_all(Self::setting)?))),
            ("PREPARE", Self::prepare),
            ("EXECUTE", Self::execute),
            ("DEALLOCATE", |this| {
                this.take("PREPARE");
                Ok(Command::Deallocate(this.unless_all(Self::identifier)?))
            }),
            ("DECLARE", Self::declare),
            ("FETCH", |this| this.fetch(false)),
            ("MOVE", |this| this.fetch(true)),
            ("CLOSE", |this| Ok(Command::Close(this.unless_all(Self::identifier)?))),
            ("DISCARD ALL", |_| Ok(Command::DiscardAll)),
            ("DISCARD SEQUENCES", |_| Ok(Command::DiscardSequences)),
            ("DISCARD PLANS", |_| Ok(Command::Vacuous("DISCARD PLANS"))),
            ("DISCARD TEMP", |_| Ok(Command::Vacuous("DISCARD TEMP"))),
            ("DISCARD TEMPORARY", |_| Ok(Command::Vacuous("DISCARD TEMP"))),
            ("UNLISTEN", |this| {
                if !this.take_token(&Token::Mul) {
                    this.identifier()?;
                }
                Ok(Command::Vacuous("UNLISTEN"))
            }),
            ("LOCK", Self::lock),
            ("VACUUM", |this| this.maintain("VACUUM")),
            ("ANALYZE", |this| this.maintain("ANALYZE")),
            ("ANALYSE", |this| this.maintain("ANALYZE")),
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
        spelled_out.map_or_else(|| Ok(self.dotted()?.join(".")), |name| Ok(name.to_owned()))
    }

    fn set(&mut self) -> Result<Command> {
        if self.take("CONSTRAINTS") {
            let names = self.unless_all(|this| this.list(Self::name))?.unwrap_or_default();
            let deferred = self.choose(&[("DEFERRED", true), ("IMMEDIATE", false)]);
            return Ok(Command::SetConstraints {
                names,
                deferred: deferred.ok_or_else(|| self.unexpected())?,
            });
        }
        if self.take("SESSION CHARACTERISTICS AS TRANSACTION") {
            return Ok(Command::SetModes { scope: SettingScope::Session, modes: self.modes()? });
        }
        let local = self.take("LOCAL");
        if !local && !self.at("SESSION AUTHORIZATION") {
            self.take("SESSION");
        }
        self.refuse(&["TRANSACTION SNAPSHOT"])?;
        if self.take("TRANSACTION") {
            return Ok(Command::SetModes {
                scope: SettingScope::Transaction,
                modes: self.modes()?,
            });
        }
        let scope = if local { SettingScope::Transaction } else { SettingScope::Session };
        self.refuse(&["TIME ZONE INTERVAL", "XML OPTION"])?;
        let bare = ["TIME ZONE", "SESSION AUTHORIZATION", "ROLE"].iter().any(|it| self.at(it));
        if let Some(name) = self.choose(&[("SCHEMA", "search_path"), ("NAMES", "client_encoding")])
        {
            return Ok(Command::Set { scope, name: name.to_owned(), values: vec![self.string()?] });
        }
        let name = self.setting()?;
        self.refuse(&["FROM CURRENT"])?;
        if !self.take("TO") && !self.take_token(&Token::Eq) && !bare {
            return Err(self.unexpected());
        }
        let default = self.take("DEFAULT") || name == "timezone" && self.take("LOCAL");
        let values = if default { Vec::new() } else { self.list(Self::value)? };
        Ok(Command::Set { scope, name, values })
    }

    fn prepare(&mut self) -> Result<Command> {
        let name = self.identifier()?;
        let types = match self.at_token(&Token::LParen) {
            true => self.items(Self::data_type)?,
            false => Vec::new(),
        };
        self.expect("AS")?;
        let query = super::Statement::Query(Box::new(self.plannable()?)).into();
        Ok(Command::Prepare { name, types, query })
    }

    fn execute(&mut self) -> Result<Command> {
        let name = self.identifier()?;
        let arguments = if self.at_end() { Vec::new() } else { self.items(Self::expression)? };
        Ok(Command::Execute { name, arguments })
    }

    fn declare(&mut self) -> Result<Command> {
        let name = self.identifier()?;
        let (mut binary, mut scroll) = (false, false);
        while !self.take("CURSOR") {
            if self.take("BINARY") {
                binary = true;
            } else if self.take("SCROLL") {
                scroll = true;
            } else if !["NO SCROLL", "INSENSITIVE", "ASENSITIVE"].iter().any(|it| self.take(it)) {
                return Err(self.unexpected());
            }
        }
        let hold = !self.take("WITHOUT HOLD") && self.take("WITH HOLD");
        self.expect("FOR")?;
        Ok(Command::Declare(Box::new(Declare { name, binary, scroll, hold, query: self.query()? })))
    }

    fn fetch(&mut self, discard: bool) -> Result<Command> {
        let fixed = self.choose(&[
            ("NEXT", Movement::By(1)),
            ("PRIOR", Movement::By(-1)),
            ("FIRST", Movement::Absolute(1)),
            ("LAST", Movement::Absolute(-1)),
        ]);
        let movement = if let Some(movement) = fixed {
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
        };
        self.choose(&[("FROM", ()), ("IN", ())]);
        Ok(Command::Fetch(Fetch { cursor: self.identifier()?, movement, discard }))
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
        const OPTIONS: [&str; 5] = ["full", "freeze", "verbose", "analyze", "analyse"];
        let mut full = false;
        if self.at_token(&Token::LParen) {
            self.items(|this| {
                let option = this.word()?;
                let has_value = !matches!(this.peek(0), Token::Comma | Token::RParen);
                let value = has_value.then(|| this.value()).transpose()?;
                if option == "full" {
                    full = match value.map(|value| value.to_ascii_lowercase()).as_deref() {
                        None | Some("true" | "on" | "1") => true,
                        Some("false" | "off" | "0") => false,
                        _ => return Err(sql_error!(SYNTAX_ERROR, "full requires a Boolean value")),
                    };
                }
                match &*option {
                    "skip_locked" | "index_cleanup" | "truncate" | "parallel" => Ok(()),
                    known if OPTIONS.contains(&known) => Ok(()),
                    "disable_page_skipping" | "process_toast" => unsupported(option),
                    _ => Err(sql_error!(SYNTAX_ERROR, "unrecognized {tag} option \"{option}\"")),
                }
            })?;
        }
        full |= self.take("full");
        while OPTIONS.iter().any(|option| self.take(option)) {}
        let table = |this: &mut Self| {
            let name = this.name()?;
            this.optional_columns().map(|_| name)
        };
        let tables = if self.at_end() { Vec::new() } else { self.list(table)? };
        Ok(match full && tag == "VACUUM" {
            true => Command::VacuumFull(tables),
            false => Command::Maintain { tag, tables },
        })
    }
}

//! The schema, and the random transactions that clients run on it.

use baton_simhost::random::{below, one_in, pick, within};

use super::connection::Query;
use crate::history::{AttemptId, Isolation, Row};
use crate::scenario::Scenario;

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE registers (key int PRIMARY KEY, version bigint NOT NULL DEFAULT 0,
        writer bigint NOT NULL DEFAULT 0, previous bigint, filler text)",
    "CREATE INDEX registers_by_writer ON registers (writer)",
    "CREATE TABLE ledger (id bigint PRIMARY KEY, serial bigserial, filler text)",
    "CREATE TABLE claims (id bigint PRIMARY KEY, name int UNIQUE)",
    "CREATE TABLE parents (name int PRIMARY KEY)",
    "CREATE TABLE children (id bigint, parent int REFERENCES parents)",
];

/// The tables whose rows the history follows.
pub const TABLES: [&str; 3] = ["ledger", "claims", "children"];
/// Stands for the tables named `scratch_<attempt>`, each of which counts as a row.
pub const SCRATCH: &str = "scratch";

const READ: &str = "SELECT key, version, writer FROM registers";

/// What a statement's success says for the history.
#[derive(Clone, Debug)]
pub enum Meaning {
    Nothing,
    /// Returns the register as it was.
    Writes(u64),
    /// Returns exactly these registers, in any order.
    Reads {
        keys: std::ops::Range<u64>,
        locked: bool,
    },
    ShowsXid,
    /// Returns a sequence value, if anything.
    Adds(Row),
    Removes(Row),
    /// Returns the IDs of the rows that it removed from this table.
    RemovesReturned(&'static str),
    /// Returns what breaks a constraint.
    Audits,
    Savepoint,
    RollbackToSavepoint,
}

#[derive(Clone, Debug)]
pub struct Statement {
    pub query: Query,
    pub meaning: Meaning,
    /// A SQLSTATE that the data may rightly cause.
    pub may_fail: Option<&'static str>,
}

impl Statement {
    pub fn plain(sql: impl Into<String>) -> Self {
        Self::new(Query::new(sql), Meaning::Nothing)
    }

    fn new(query: Query, meaning: Meaning) -> Self {
        Self { query, meaning, may_fail: None }
    }

    fn or(self, code: &'static str) -> Self {
        Self { may_fail: Some(code), ..self }
    }

    pub fn show_xid() -> Self {
        Self::new(Query::new("SELECT pg_current_xact_id()"), Meaning::ShowsXid)
    }

    pub fn write(id: AttemptId, key: u64, filler: &str) -> Self {
        let sql = "UPDATE registers SET version = version + 1, previous = writer, writer = $1, \
                   filler = $2 WHERE key = $3 RETURNING key, version - 1, previous";
        Self::new(Query::new(sql).bind(id.0).bind(filler).bind(key), Meaning::Writes(key))
    }

    pub fn read(key: u64, lock: &str) -> Self {
        let meaning = Meaning::Reads { keys: key..key + 1, locked: !lock.is_empty() };
        Self::new(Query::new(format!("{READ} WHERE key = $1 {lock}")).bind(key), meaning)
    }

    pub fn scan(keys: std::ops::Range<u64>) -> Self {
        let order = pick(&["", "ORDER BY key DESC"]);
        let query = Query::new(format!("{READ} WHERE key >= $1 AND key < $2 {order}"));
        Self::new(query.bind(keys.start).bind(keys.end), Meaning::Reads { keys, locked: false })
    }

    fn scan_by_writer(registers: u64) -> Self {
        let query = Query::new(format!("{READ} WHERE writer >= 0 ORDER BY writer"));
        Self::new(query, Meaning::Reads { keys: 0..registers, locked: false })
    }

    pub fn sign_ledger(id: AttemptId, filler: &str) -> Self {
        let query = Query::new("INSERT INTO ledger (id, filler) VALUES ($1, $2) RETURNING serial");
        Self::new(query.bind(id.0).bind(filler), Meaning::Adds(Row { table: "ledger", id }))
    }

    fn remove(row: Row) -> Self {
        let query = match row.table {
            SCRATCH => Query::new(format!("DROP TABLE scratch_{}", row.id.0)),
            table => Query::new(format!("DELETE FROM {table} WHERE id = $1")).bind(row.id.0),
        };
        Self::new(query, Meaning::Removes(row))
    }
}

/// How a transaction's statements are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// `BEGIN`, each statement and `COMMIT` wait for the reply to the one before.
    OneByOne,
    /// The same, in one pipeline.
    Pipelined,
    /// One pipeline with no `BEGIN`, which commits at its end.
    Autocommit,
}

#[derive(Clone, Debug)]
pub struct Program {
    pub isolation: Isolation,
    pub delivery: Delivery,
    /// Asks `baton_next_xact_id()` first. The first statement then writes.
    pub asks_next_xid: bool,
    pub statements: Vec<Statement>,
    pub rolls_back: bool,
}

impl Program {
    pub fn autocommit(statements: Vec<Statement>) -> Self {
        let (isolation, delivery) = (Isolation::ReadCommitted, Delivery::Autocommit);
        Self { isolation, delivery, asks_next_xid: false, statements, rolls_back: false }
    }
}

pub struct Author<'a> {
    pub scenario: &'a Scenario,
    pub id: AttemptId,
    /// Rows that this client has added for certain, and that only it removes.
    pub own_rows: &'a [Row],
}

impl Author<'_> {
    pub fn draw(&self) -> Program {
        use {Delivery::*, Isolation::*};
        let mut delivery = pick(&[OneByOne, Pipelined, Pipelined, Autocommit]);
        let (statements, writes) = match below(20) {
            0..3 => ((0..=below(3)).map(|_| self.read()).collect(), false),
            3 | 4 => {
                delivery = OneByOne;
                (self.constrained(), true)
            }
            5 if self.scenario.changes_schema && one_in(3) => {
                delivery = OneByOne;
                (self.schema_change(), true)
            }
            _ => (self.payment(delivery), true),
        };
        let isolation = match delivery {
            Autocommit => ReadCommitted,
            _ => pick(&[ReadCommitted, ReadCommitted, RepeatableRead, Serializable]),
        };
        let rolls_back = delivery != Autocommit && one_in(20);
        let mut program =
            Program { isolation, delivery, asks_next_xid: false, statements, rolls_back };
        if writes {
            self.make_traceable(&mut program);
        }
        program
    }

    /// Sees to it that the outcome can be found, by an ID or else by a row in the ledger.
    fn make_traceable(&self, program: &mut Program) {
        let statements = &mut program.statements;
        let removes = statements.iter().any(|s| matches!(s.meaning, Meaning::Removes(_)));
        let wants_xid = removes || !one_in(3);
        if wants_xid && program.delivery == Delivery::OneByOne {
            statements.insert(pick(&[0, statements.len()]), Statement::show_xid());
        } else if wants_xid {
            program.asks_next_xid = true;
        }
        if !wants_xid || one_in(3) {
            statements.push(Statement::sign_ledger(self.id, &self.filler()));
        }
        let writes_first = matches!(statements[0].meaning, Meaning::Writes(_));
        if program.asks_next_xid && !writes_first {
            statements.insert(0, self.write(self.scenario.pick_register()));
        }
    }

    fn filler(&self) -> String {
        let longest = if one_in(8) { self.scenario.longest_filler } else { 12 };
        "f".repeat(within(0..=longest) as usize)
    }

    fn write(&self, key: u64) -> Statement {
        Statement::write(self.id, key, &self.filler())
    }

    fn read(&self) -> Statement {
        let (key, registers) = (self.scenario.pick_register(), self.scenario.registers);
        match below(16) {
            0 => Statement::scan(0..registers),
            1 => Statement::scan_by_writer(registers),
            2..6 => Statement::scan(key..registers.min(key + 8)),
            _ => Statement::read(key, ""),
        }
    }

    fn payment(&self, delivery: Delivery) -> Vec<Statement> {
        let most = if one_in(60) { 24 } else { 3 };
        let mut keys: Vec<_> = (0..=below(most)).map(|_| self.scenario.pick_register()).collect();
        // Out of order, they can deadlock.
        if !one_in(12) {
            keys.sort_unstable();
        }
        let mut statements = Vec::new();
        for key in keys {
            match below(16) {
                0 | 1 => statements.push(self.read()),
                2 => statements.push(Statement::read(key, pick(&["FOR UPDATE", "FOR SHARE"]))),
                3 if delivery != Delivery::Autocommit => statements.extend([
                    Statement::new(Query::new("SAVEPOINT s"), Meaning::Savepoint),
                    self.write(key),
                    Statement::new(Query::new("ROLLBACK TO s"), Meaning::RollbackToSavepoint),
                ]),
                _ => {}
            }
            statements.push(if one_in(12) {
                Statement::read(key, "FOR SHARE")
            } else {
                self.write(key)
            });
        }
        if one_in(8) {
            let old = self.own_rows.iter().filter(|row| row.table != SCRATCH).take(below(12));
            statements.extend(old.copied().map(Statement::remove));
        }
        statements
    }

    /// Fights over a few unique names and foreign keys.
    fn constrained(&self) -> Vec<Statement> {
        let (id, name) = (self.id, below(4));
        let on_name = |sql: &str, meaning| Statement::new(Query::new(sql).bind(name), meaning);
        let add = |table, sql: &str| {
            Statement::new(Query::new(sql).bind(id.0).bind(name), Meaning::Adds(Row { table, id }))
        };
        let audit = |sql: &str| Statement::new(Query::new(sql), Meaning::Audits);
        let claim = add("claims", "INSERT INTO claims VALUES ($1, $2)").or("23505");
        let release = "DELETE FROM claims WHERE name = $1 RETURNING id";
        let release = on_name(release, Meaning::RemovesReturned("claims"));
        let adopt = add("children", "INSERT INTO children VALUES ($1, $2)").or("23503");
        let disown = "DELETE FROM children WHERE parent = $1 RETURNING id";
        let disown = on_name(disown, Meaning::RemovesReturned("children"));
        let add_parent = "INSERT INTO parents VALUES ($1) ON CONFLICT DO NOTHING";
        let drop_parent = on_name("DELETE FROM parents WHERE name = $1", Meaning::Nothing);
        match below(7) {
            0 => vec![claim],
            1 => vec![release, claim],
            2 => vec![release],
            3 => vec![on_name(add_parent, Meaning::Nothing), adopt],
            4 => vec![adopt],
            5 => vec![disown, drop_parent.or("23503")],
            _ => vec![
                audit("SELECT name FROM claims GROUP BY name HAVING count(*) > 1"),
                audit("SELECT id FROM children WHERE parent NOT IN (SELECT name FROM parents)"),
            ],
        }
    }

    fn schema_change(&self) -> Vec<Statement> {
        let scratch = self.own_rows.iter().find(|row| row.table == SCRATCH);
        let id = self.id;
        let plain = |sql: &str| vec![Statement::plain(sql)];
        match (below(8), scratch) {
            (0, _) => vec![
                Statement::plain("CREATE INDEX IF NOT EXISTS by_version ON registers (version)")
                    .or("42P07"),
            ],
            (1, _) => plain("DROP INDEX IF EXISTS by_version"),
            (2, _) => plain("ALTER TABLE registers ADD COLUMN IF NOT EXISTS extra int DEFAULT 7"),
            (3, _) => plain("ALTER TABLE registers DROP COLUMN IF EXISTS extra"),
            (4 | 5, Some(row)) => vec![Statement::remove(*row)],
            (6, Some(row)) => vec![
                Statement::plain(format!("TRUNCATE scratch_{}", row.id.0)),
                Statement::plain(format!("INSERT INTO scratch_{0} VALUES ({0})", row.id.0)),
            ],
            _ => vec![
                Statement::new(
                    Query::new(format!("CREATE TABLE scratch_{} (id bigint PRIMARY KEY)", id.0)),
                    Meaning::Adds(Row { table: SCRATCH, id }),
                ),
                Statement::plain(format!("INSERT INTO scratch_{0} VALUES ({0})", id.0)),
            ],
        }
    }
}

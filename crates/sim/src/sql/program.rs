//! The random transactions that clients run.

use std::time::Duration;

use baton_simhost::random::{below, millis, one_in, pick, within};

use super::connection::Query;
use super::statement::{Meaning, SCRATCH, Statement};
use crate::history::{AttemptId, Isolation, Row};
use crate::scenario::Scenario;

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
    /// A pause before one of the statements that are sent one by one.
    pub dawdle: Duration,
}

impl Program {
    pub fn autocommit(statements: Vec<Statement>) -> Self {
        Self {
            isolation: Isolation::ReadCommitted,
            delivery: Delivery::Autocommit,
            asks_next_xid: false,
            statements,
            rolls_back: false,
            dawdle: Duration::ZERO,
        }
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
        let mut program = Program::autocommit(Vec::new());
        program.delivery = pick(&[OneByOne, Pipelined, Pipelined, Autocommit]);
        if program.delivery != Autocommit {
            program.isolation = pick(&[ReadCommitted, ReadCommitted, RepeatableRead, Serializable]);
            program.rolls_back = one_in(20);
        }
        if one_in(40) {
            program.dawdle = millis(0..pick(&[10, 100, 500]));
        }
        let kind = below(100);
        if kind < 12 {
            program.statements = (0..=below(3)).map(|_| self.read()).collect();
            program.statements.extend(self.scenario.has_code.then(Statement::audit_tallies));
            return program;
        }
        if kind < 14 {
            let (statements, dawdle) = (self.report(), millis(0..pick(&[20, 300])));
            let isolation = pick(&[RepeatableRead, Serializable]);
            return Program { delivery: OneByOne, isolation, statements, dawdle, ..program };
        }
        if kind == 30 && self.scenario.changes_schema {
            // A prepared statement whose columns come and go.
            let query = Query::new("SELECT * FROM registers WHERE key = $1");
            let query = query.bind(self.scenario.pick_register());
            return Program::autocommit(vec![Statement::new(query, Meaning::Nothing).or("0A000")]);
        }
        // These must see each reply before they commit, or the history would not know what they did.
        let careful = match kind {
            14..24 => Some(self.constrained()),
            24..28 => Some(self.take_seat(&mut program.isolation)),
            28..30 if self.scenario.changes_schema => Some(self.schema_change()),
            _ => None,
        };
        if careful.is_some() {
            program.delivery = OneByOne;
        }
        program.statements = careful.unwrap_or_else(|| self.payment(program.delivery));
        self.make_traceable(&mut program);
        program
    }

    /// A payment that contends for the hot rows as the others do, and cannot deadlock.
    pub fn draw_orderly(&self) -> Program {
        let mut keys: Vec<_> = (0..=below(3)).map(|_| self.scenario.pick_register()).collect();
        keys.sort_unstable();
        let write = if self.scenario.has_code { Statement::call } else { Statement::write };
        let writes = keys.into_iter().map(|key| write(self.id, key, &self.filler()));
        let delivery = pick(&[Delivery::OneByOne, Delivery::Pipelined, Delivery::Autocommit]);
        let mut program = Program { delivery, ..Program::autocommit(writes.collect()) };
        self.make_traceable(&mut program);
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
        let (id, filler) = (self.id, self.filler());
        match below(32) {
            16.. if self.scenario.has_code => Statement::call(id, key, &filler),
            0 => Statement::write_range(id, key..self.scenario.registers.min(key + 4), &filler),
            1 | 2 => Statement::upsert(id, key, &filler),
            _ => Statement::write(id, key, &filler),
        }
    }

    fn read(&self) -> Statement {
        let (key, registers) = (self.scenario.pick_register(), self.scenario.registers);
        match below(16) {
            0 => Statement::scan(0..registers),
            1 => Statement::scan_by(pick(&["writer", "version"]), registers),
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
                4..8 if delivery == Delivery::OneByOne => {
                    statements.extend([Statement::touch(key, &self.filler()), self.write(key)]);
                    continue;
                }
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

    /// Reads the same things twice, while writers split, merge and prune the leaves.
    fn report(&self) -> Vec<Statement> {
        let table = pick(&["ledger", "ledger", "claims", "children"]);
        let query = Query::new(format!("SELECT count(*), sum(id) FROM {table}"));
        let total = Statement::new(query, Meaning::Repeats);
        vec![self.read(), total.clone(), total, self.read()]
    }

    /// Replaces whoever has a seat. No constraint keeps two out of one: each has its own guard.
    fn take_seat(&self, isolation: &mut Isolation) -> Vec<Statement> {
        let (name, level, guard) = pick(&[
            (0, Isolation::ReadCommitted, "SELECT pg_advisory_xact_lock(1)"),
            (1, Isolation::ReadCommitted, "LOCK TABLE seats IN SHARE ROW EXCLUSIVE MODE"),
            (1, Isolation::ReadCommitted, "LOCK TABLE seats IN ACCESS EXCLUSIVE MODE"),
            (2, Isolation::Serializable, "SELECT 1"),
        ]);
        *isolation = level;
        let audit = Query::new("SELECT name FROM seats GROUP BY name HAVING count(*) > 1");
        let vacate = Query::new("DELETE FROM seats WHERE name = $1 RETURNING id").bind(name);
        let sit = Query::new("INSERT INTO seats VALUES ($1, $2)").bind(self.id.0).bind(name);
        let mut statements = vec![
            Statement::plain(pick(&["SELECT count(*) FROM seats", "SELECT 1"])),
            Statement::plain(guard),
            Statement::new(audit, Meaning::Audits),
            Statement::new(vacate, Meaning::RemovesReturned("seats")),
        ];
        let row = Row { table: "seats", id: self.id };
        statements.extend((!one_in(3)).then(|| Statement::new(sit, Meaning::Adds(row))));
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

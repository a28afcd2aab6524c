//! Generates schemas, data and statements from a seed.
//!
//! SQL leaves some things to the planner, and a statement must not depend on them:
//!
//! 1. Rows are compared as a bag, unless ORDER BY names every column. LIMIT needs such an order.
//! 2. Equal values may print differently (`1.0` and `1.00`), so whatever is sorted, grouped or
//!    made distinct is first put in a canonical form.
//! 3. An expression that can fail appears at most once, where it must run for every row.
//! 4. A change to many rows can break one kind of constraint at most.
//! 5. Floats are never summed, since the order of additions shows.

mod change;
mod copy;
mod expression;
mod from;
mod literal;
mod query;
mod scenes;
mod schema;

use std::fmt;

pub use self::literal::quote;
use self::schema::Table;

/// How many random steps follow an episode's set-up.
const STEPS: usize = 600;

/// A type, by its name in SQL.
type Type = &'static str;

/// An expression that gives a value, such as a column of a table in scope.
#[derive(Clone)]
struct Term {
    sql: String,
    ty: Type,
}

#[derive(Clone)]
pub struct Statement {
    pub sql: String,
    /// Present, even if empty, for a statement that is sent by the extended protocol.
    pub parameters: Option<Vec<String>>,
    /// The file for a `COPY ... FROM STDIN`.
    pub input: Option<String>,
    pub is_ordered: bool,
    /// If the servers disagree on this statement, what follows can't be compared.
    pub changes_state: bool,
}

impl Statement {
    pub fn plain(sql: String) -> Statement {
        Statement { sql, parameters: None, input: None, is_ordered: false, changes_state: true }
    }
}

impl fmt::Display for Statement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.parameters, &self.input) {
            (Some(values), _) => write!(f, "{} -- prepared, with {values:?}", self.sql),
            (_, Some(input)) => write!(f, "{} -- with {input:?}", self.sql),
            _ => f.write_str(&self.sql),
        }
    }
}

struct Generator {
    seed: u64,
    random: fastrand::Rng,
    tables: Vec<Table>,
    /// A table of about a thousand rows, which is joined only by keys.
    large: Option<Table>,
    /// Views, and the common table expressions in scope: a name and its columns.
    views: Vec<(String, Vec<Term>)>,
    /// The values of the parameters of the statement being made, if it may have any.
    parameters: Option<Vec<String>>,
    /// How many more subqueries the statement being made may have.
    subqueries: u32,
    /// Whether the next FROM clause is that of the statement itself.
    is_outermost: bool,
    names: u32,
    in_transaction: bool,
    statements: Vec<Statement>,
}

impl Generator {
    fn chance(&mut self, percent: u32) -> bool {
        self.random.u32(..100) < percent
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.random.usize(..items.len())].clone()
    }

    /// One of the alternatives that `|` separates.
    fn one_of(&mut self, alternatives: &'static str) -> &'static str {
        self.pick(&alternatives.split('|').collect::<Vec<_>>())
    }

    /// A clause that is left out, or else made, `percent` times in a hundred.
    fn maybe(&mut self, percent: u32, make: impl FnOnce(&mut Self) -> String) -> String {
        if self.chance(percent) { make(self) } else { String::new() }
    }

    fn several<T>(
        &mut self,
        least: usize,
        most: usize,
        mut make: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.random.usize(least..=most)).map(|_| make(self)).collect()
    }

    fn name(&mut self, prefix: &str) -> String {
        self.names += 1;
        format!("{prefix}{}", self.names)
    }

    fn command(&mut self, sql: impl Into<String>) {
        self.statements.push(Statement::plain(sql.into()));
    }

    /// Adds a statement that may have parameters. `make` also says whether its rows are ordered.
    fn statement(&mut self, writes: bool, make: impl FnOnce(&mut Self) -> (String, bool)) {
        self.parameters = self.chance(35).then(Vec::new);
        self.subqueries = self.pick(&[0, 0, 1, 1, 2, 3]);
        let (sql, is_ordered) = make(self);
        let changes_state = writes || self.in_transaction;
        let parameters = self.parameters.take();
        self.statements.push(Statement { sql, parameters, input: None, is_ordered, changes_state });
    }

    fn read_or_write(&mut self, write_percent: u32) {
        match self.chance(write_percent) {
            true => self.statement(true, |this| (this.change(), false)),
            false => self.statement(false, Self::top_query),
        }
    }

    fn transaction(&mut self) {
        let level = self.one_of("| ISOLATION LEVEL REPEATABLE READ| ISOLATION LEVEL SERIALIZABLE");
        self.command(format!("BEGIN{level}"));
        self.in_transaction = true;
        self.several(1, 4, |this| this.read_or_write(60));
        if self.chance(40) {
            self.command("SAVEPOINT point");
            self.several(1, 3, |this| this.read_or_write(80));
            let end = self.one_of("ROLLBACK TO point|ROLLBACK TO point|RELEASE point");
            self.command(end);
            self.several(1, 2, |this| this.read_or_write(40));
        }
        let end = self.one_of("COMMIT|COMMIT|ROLLBACK");
        self.command(end);
        self.in_transaction = false;
    }
}

fn list(terms: &[Term]) -> String {
    terms.iter().map(|term| term.sql.as_str()).collect::<Vec<_>>().join(", ")
}

/// The schema that an episode expects to be in.
pub fn schema_of(seed: u64) -> String {
    format!("compare_{seed}")
}

/// Makes and fills some tables, works on them, and at last reads them whole.
pub fn episode(seed: u64) -> Vec<Statement> {
    let mut generator = Generator {
        random: fastrand::Rng::with_seed(seed),
        seed,
        tables: Vec::new(),
        large: None,
        views: Vec::new(),
        parameters: None,
        subqueries: 0,
        is_outermost: false,
        names: 0,
        in_transaction: false,
        statements: Vec::new(),
    };
    generator.set_up();
    for _ in 0..STEPS {
        match generator.random.u32(..400) {
            0..3 => generator.alter(),
            3..6 => generator.transaction(),
            6..9 => generator.session_scene(),
            9..11 => generator.migration(),
            11..31 => generator.copy_out(),
            31..41 => generator.copy_in(),
            _ => generator.read_or_write(22),
        }
    }
    for table in generator.tables.clone() {
        generator.command(format!("SELECT * FROM {}", table.name));
    }
    generator.command(format!("DROP SCHEMA {} CASCADE", generator.other_schema()));
    generator.statements
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_seed_always_gives_the_same_statements() {
        let text = |seed| super::episode(seed).iter().map(ToString::to_string).collect::<Vec<_>>();
        assert_eq!(text(7), text(7));
        assert_ne!(text(7), text(8));
    }
}

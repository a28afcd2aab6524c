//! Where a running body stands, as the context of an error tells it.

use std::cell::{Cell, RefCell};
use std::fmt::Write;
use std::sync::Arc;

use baton_catalog::Language;
use baton_values::{RowType, Text};

use crate::Program;
use crate::machine::Loop;
use crate::program::{Address, Instruction, Op};

/// A deep recursion would repeat a long statement thousands of times.
const MAX_CONTEXT_BYTES: usize = 64 << 10;

/// A machine shares this with its frame, so that the routines that it calls can name their callers.
pub struct Position {
    pub(crate) program: Arc<Program>,
    pub(crate) address: Cell<Address>,
    /// The SQL that the instruction is running.
    pub(crate) sql: RefCell<Option<Text>>,
    /// Its open loops, while the transaction may end.
    pub(crate) lent: RefCell<Option<Vec<Loop>>>,
    /// The types that may have changed since its rows were made, as they were then.
    pub(crate) former_types: RefCell<Vec<Arc<RowType>>>,
}

impl Position {
    pub(crate) fn new(program: Arc<Program>) -> Self {
        let (address, sql, lent, former_types) = Default::default();
        Self { program, address, sql, lent, former_types }
    }

    /// Whether the body lets the transaction end during its present instruction.
    pub fn lets_transaction_end(&self) -> bool {
        self.lent.borrow().is_some()
    }

    /// Notes the fields of a type that may change. False if earlier ones have been noted.
    pub fn note_row_type(&self, row: &Arc<RowType>) -> bool {
        let mut noted = self.former_types.borrow_mut();
        let is_first = noted.iter().all(|it| it.oid != row.oid);
        noted.extend(is_first.then(|| row.clone()));
        is_first
    }

    /// Adds its lines to those of the frames within it.
    pub fn describe(&self, context: &mut Option<String>) {
        let context = context.get_or_insert_default();
        if context.len() < MAX_CONTEXT_BYTES {
            self.write(context).expect("a string takes any text");
            context.truncate(context.floor_char_boundary(MAX_CONTEXT_BYTES));
        }
    }

    fn write(&self, out: &mut String) -> std::fmt::Result {
        let Program { signature, language, code, .. } = &*self.program;
        let Instruction { op, line, activity } = &code[self.address.get()];
        if !out.is_empty() {
            out.push('\n');
        }
        if *language == Language::Sql {
            return write!(out, "SQL function \"{}\" statement {line}", signature.name);
        }
        match (self.sql.borrow().as_deref(), op) {
            (Some(sql), Op::Evaluate(_)) => {
                writeln!(out, "SQL expression \"{}\"", sql.trim_start_matches("SELECT "))?;
            }
            (Some(sql), _) => writeln!(out, "SQL statement \"{}\"", sql.trim_end())?,
            (None, _) => {}
        }
        write!(out, "PL/pgSQL function {}", signature.shown)?;
        if *line > 0 {
            write!(out, " line {line}")?;
        }
        if activity.is_empty() { Ok(()) } else { write!(out, " {activity}") }
    }
}

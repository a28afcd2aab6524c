//! Runs a [`Program`].
//!
//! Most instructions of a loop need no wait: an expression over variables, an assignment, a jump.
//! [`Machine::run_ready`] runs those in a plain loop, and stops at the first that may wait, which
//! [`Machine::step`] then carries out.

mod assign;
mod commits;
mod convert;
mod cursors;
mod expressions;
mod handlers;
mod loops;
mod plans;
mod raise;
mod refit;
mod results;
mod rows;
mod statements;

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::Declared;
use baton_model::heap;
use baton_query::Set;
use baton_values::meter::is_turn_long;
use baton_values::{Oid, Result, SqlError, Type, Value, check_kept};

pub use commits::prepare_to_end;
pub(crate) use loops::Loop;
use plans::Checked;
pub use plans::Compiled;

use crate::layout::Layout;
use crate::program::{Address, Op, Purpose, Slot, Source};
use crate::{Host, Position, Program};

/// The one field of the record in which the subject of a `CASE` is kept.
pub(crate) const SUBJECT_FIELD: &str = "value";
/// Instructions between two calls of [`Host::pace`].
const STEPS_PER_PACE: u32 = 128;

/// Runs one call at a time. It keeps what it has learnt of its plans, so use it again for the next.
pub struct Machine<H: Host> {
    compiled: Arc<Compiled<H::Plan>>,
    position: Rc<Position>,
    /// For each piece of SQL.
    plans: Vec<Option<Checked<H::Plan>>>,
    /// The composite types that it has met since `epoch` began.
    row_types: Vec<(Oid, Arc<Layout>)>,
    epoch: u64,
    /// It goes on from call to call, so that many short calls are paced too.
    steps_left: u32,

    next: Address,
    values: Vec<Value>,
    /// For each variable of type `record` that has been given a row.
    layouts: Vec<Option<Arc<Layout>>>,
    /// The variables that have lost a value to a change of their type.
    outdated: Vec<Slot>,
    stack: Vec<Operand>,
    enclosures: Vec<Enclosure<H>>,
    row_count: u64,
    set: Set,
}

pub enum Returned {
    Value(Value),
    Set(Set),
}

struct Operand {
    value: Value,
    ty: Type,
    /// The domain that it is known to be a value of.
    domain: Option<Oid>,
}

/// A loop or a block that has something to end when it is left.
enum Enclosure<H: Host> {
    Loop(Loop),
    /// With the address of its [`Op::Protect`].
    Protected(H::Savepoint, Address),
    Handling(SqlError),
}

/// Why [`Machine::run_ready`] has stopped.
enum Pause {
    Returns,
    MayWait,
    Paces,
}

impl<H: Host> Machine<H> {
    pub fn new(compiled: Arc<Compiled<H::Plan>>) -> Self {
        let program = &compiled.program;
        Self {
            position: Rc::new(Position::new(program.clone())),
            plans: program.pieces.iter().map(|_| None).collect(),
            row_types: Vec::new(),
            epoch: 0,
            steps_left: STEPS_PER_PACE,
            next: 0,
            values: vec![Value::Null; program.variables.len()],
            layouts: vec![None; program.variables.len()],
            outdated: Vec::new(),
            stack: Vec::new(),
            enclosures: Vec::new(),
            row_count: 0,
            set: Set::default(),
            compiled,
        }
    }

    pub fn position(&self) -> &Rc<Position> {
        &self.position
    }

    /// There is an argument for each input, of its type.
    pub async fn call(&mut self, host: &H, arguments: Vec<Value>) -> Result<Returned> {
        let position = self.position.clone();
        let program = &*position.program;
        for (slot, value) in program.signature.inputs().zip(arguments) {
            if let (Value::Record(record), Type::Record) = (&value, program.variables[slot].ty.ty) {
                self.layouts[slot] = Some(Layout::of_shape(&record.shape));
            }
            self.values[slot] = value;
        }
        self.values[program.found] = Value::Bool(false);
        (self.next, self.row_count) = (0, 0);
        self.follow_epoch(host);
        let returned = self.run(host, program).await;
        self.enclosures.clear();
        self.stack.clear();
        self.values.fill(Value::Null);
        self.layouts.fill(None);
        self.outdated.clear();
        position.former_types.borrow_mut().clear();
        let set = std::mem::take(&mut self.set);
        let returns_set = program.signature.returns_set;
        returned.map(|value| if returns_set { Returned::Set(set) } else { Returned::Value(value) })
    }

    async fn run(&mut self, host: &H, program: &Program) -> Result<Value> {
        loop {
            let mut outcome = match self.run_ready(host, program) {
                Ok(Pause::Returns) => break,
                Ok(Pause::MayWait) if program.signature.may_commit => {
                    Box::pin(self.step_with_commits(host, program)).await
                }
                Ok(Pause::MayWait) => Box::pin(self.step(host, program)).await,
                Ok(Pause::Paces) => host.pace().await,
                Err(error) => Err(error),
            };
            if outcome.is_ok() && !self.position.former_types.borrow().is_empty() {
                outcome = Box::pin(self.refit_rows(host, program, false)).await;
            }
            if let Err(error) = outcome.and_then(|()| self.require_room()) {
                Box::pin(self.handle(host, program, error)).await?;
            }
        }
        let result = self.pop();
        if self.enclosures.is_empty() && results::is_ready(&program.signature, &result) {
            return Ok(result.value);
        }
        Box::pin(self.finish(host, program, result)).await
    }

    /// It leaves the position at the instruction that it stops at, and `next` behind it unless it
    /// only paces.
    fn run_ready(&mut self, host: &H, program: &Program) -> Result<Pause> {
        loop {
            self.position.address.set(self.next);
            if self.steps_left == 0 {
                self.steps_left = STEPS_PER_PACE;
                return Ok(Pause::Paces);
            }
            self.steps_left = if is_turn_long() { 0 } else { self.steps_left - 1 };
            self.next += 1;
            let is_done = match &program.code[self.next - 1].op {
                Op::Evaluate(piece) => self.evaluate_now(host, program, *piece)?,
                &Op::Run(Source::Static(piece), Purpose::Result) => {
                    self.result_now(host, program, piece)?
                }
                &Op::Jump(to) => {
                    self.next = to;
                    continue;
                }
                Op::Store(target) => {
                    let is_stored = self.store_now(host, program, target)?;
                    self.require_room()?;
                    is_stored
                }
                Op::Turn { into, done } => self.count_now(into, *done),
                Op::Return => return Ok(Pause::Returns),
                op => self.step_now(host, program, op)?,
            };
            if !is_done {
                return Ok(Pause::MayWait);
            }
        }
    }

    /// Carries out an instruction if it is of a kind that never waits.
    #[inline]
    fn step_now(&mut self, host: &H, program: &Program, op: &Op) -> Result<bool> {
        match *op {
            Op::Push(ref value, ty) => self.push(value.clone(), ty),
            Op::JumpUnless(to) => {
                if !self.pop_as(host, Type::Bool)?.is_true() {
                    self.next = to;
                }
            }
            Op::SkipAssert(to) => {
                if !host.checks_asserts() {
                    self.next = to;
                }
            }
            Op::StoreSubject(slot) => self.store_subject(slot)?,
            Op::Leave { keep } => self.leave(host, program, keep)?,
            Op::Protect { .. } => {
                self.enclosures.push(Enclosure::Protected(host.savepoint(), self.next - 1));
            }
            Op::StartCount { reverse } => self.start_count(host, reverse)?,
            Op::StartElements => self.start_elements()?,
            Op::StartFetching(cursor) => self.start_fetching(program, cursor)?,
            Op::Close(cursor) => host.close_cursor(&self.cursor_name(program, cursor)?)?,
            Op::Outputs => self.push_outputs(&program.signature)?,
            Op::Reraise => return Err(self.handled_error("RAISE without parameters")?.clone()),
            Op::FailAssert => return Err(self.failed_assertion(host)?),
            Op::Fail(ref error) => return Err(error.clone()),
            Op::Diagnostic { ref item, is_stacked } => self.diagnostic(host, item, is_stacked)?,
            _ => return Ok(false),
        }
        Ok(true)
    }

    async fn step(&mut self, host: &H, program: &Program) -> Result<()> {
        match &program.code[self.next - 1].op {
            Op::Evaluate(piece) => self.evaluate(host, program, *piece).await?,
            Op::Store(target) => {
                let operand = self.pop();
                self.store(host, program, target, operand).await?;
                if let (Op::Evaluate(piece), []) =
                    (&program.code[self.next - 2].op, &target.path[..])
                {
                    self.adopt_domains(target.slot, *piece);
                }
            }
            Op::Turn { into, done } => self.turn(host, program, into, *done).await?,
            Op::Run(source, purpose) => self.run_sql(host, program, *source, purpose).await?,
            &Op::Fetch { cursor, movement, counted, ref into } => {
                let movement = if counted { self.counted(host, movement)? } else { movement };
                Box::pin(self.fetch(host, program, cursor, movement, into.as_ref())).await?;
            }
            Op::ReturnNext => self.return_next(host, &program.signature).await?,
            Op::Raise(raise) => self.raise(host, raise).await?,
            &Op::EndTransaction { commits, chain } => {
                Box::pin(host.end_transaction(commits, chain)).await?;
            }
            other => unreachable!("{other:?} doesn't wait"),
        }
        self.follow_epoch(host);
        Ok(())
    }

    /// No small value is refused when it is made, but those that variables keep add up.
    #[inline]
    fn require_room(&self) -> Result<()> {
        match heap::is_full() {
            true => check_kept(self.values.iter().map(Value::memory_size).sum(), "variables"),
            false => Ok(()),
        }
    }

    fn follow_epoch(&mut self, host: &H) {
        if std::mem::replace(&mut self.epoch, host.epoch()) != self.epoch {
            self.row_types.clear();
        }
    }

    /// Ends enclosures in the ordinary way, the innermost first.
    fn leave(&mut self, host: &H, program: &Program, keep: usize) -> Result<()> {
        while self.enclosures.len() > keep {
            match self.enclosures.pop() {
                Some(Enclosure::Loop(ended)) => {
                    self.values[program.found] = Value::Bool(ended.end(host)?)
                }
                Some(Enclosure::Protected(savepoint, _)) => host.release(savepoint),
                _ => {}
            }
        }
        Ok(())
    }

    /// Sets `FOUND` and `ROW_COUNT`.
    fn note_rows(&mut self, program: &Program, count: u64) {
        (self.values[program.found], self.row_count) = (Value::Bool(count > 0), count);
    }

    #[inline]
    fn push(&mut self, value: Value, ty: impl Into<Declared>) {
        self.stack.push(Operand::new(value, ty));
    }

    #[inline]
    fn pop(&mut self) -> Operand {
        self.stack.pop().expect("an instruction's operands come before it")
    }

    #[inline]
    fn pop_as(&mut self, host: &H, ty: Type) -> Result<Value> {
        self.pop().into_scalar(host.env(), ty.into())
    }

    /// In the order in which they were pushed.
    fn pop_many(&mut self, count: usize) -> Vec<Operand> {
        self.stack.split_off(self.stack.len() - count)
    }
}

//! Loops, and the ways out of them.

use baton_syntax::plpgsql::{self as tree, Sql, Step, Turns};
use baton_values::meter::metered;
use baton_values::{Result, SqlError, Text, Type, Value};

use super::{Compiler, Exit};
use crate::Host;
use crate::program::{Destination, Op, Purpose};
use crate::scope::Entry;

impl<H: Host> Compiler<'_, H> {
    pub(super) async fn repetition(
        &mut self,
        label: &Option<Text>,
        turns: &Turns,
        steps: &[Step],
    ) -> Result<()> {
        let (scope, depth) = (self.scope, self.depth);
        self.add_name(Entry::Start(label.clone()));
        let into = self.start_turns(turns)?;
        self.depth += usize::from(into.is_some());
        let next_turn = self.here();
        self.start_exit(depth);
        let done = match turns {
            Turns::While(condition) => Some(self.test(condition)),
            _ => into.map(|into| self.emit(Op::Turn { into, done: 0 })),
        };
        self.steps(steps).await?;
        self.emit(Op::Jump(next_turn));
        done.into_iter().for_each(|jump| self.land(jump));
        self.finish_exit();
        self.scope = scope;
        Ok(())
    }

    /// Returns what takes each turn's value, if the loop has any.
    fn start_turns(&mut self, turns: &Turns) -> Result<Option<Destination>> {
        Ok(Some(match turns {
            Turns::Endless | Turns::While(_) => return Ok(None),
            Turns::Count { variable, reverse, from, to, by } => {
                [from, to].into_iter().chain(by).for_each(|sql| self.evaluate(sql));
                if by.is_none() {
                    self.emit(Op::Push(Value::Int(1), Type::Int4));
                }
                self.emit(Op::StartCount { reverse: *reverse });
                Destination::Each(vec![self.declare(variable, Type::Int4)?.into()])
            }
            Turns::Rows { into, source } => {
                self.run(source, Purpose::Loop);
                metered(|| self.destination(into))?
            }
            Turns::Cursor { variable, cursor, arguments } => {
                let cursor = self.cursor(std::slice::from_ref(cursor))?;
                metered(|| self.open_declared(cursor, arguments))?;
                self.emit(Op::StartFetching(cursor));
                Destination::Row(self.declare(variable, Type::Record)?)
            }
            Turns::Elements { into, slice, array } => {
                if *slice > 0 {
                    self.emit(Op::Fail(SqlError::unsupported("FOREACH with SLICE")));
                }
                self.evaluate(array);
                self.emit(Op::StartElements);
                metered(|| self.destination(into))?
            }
        }))
    }

    /// Jumps to the end of the block or loop that has `depth` others within it.
    pub(super) fn exit(&mut self, depth: usize) {
        let (jump, at) = (self.emit(Op::Jump(0)), self.exits.len() - 1 - depth);
        self.exits[at].jumps.push(jump);
    }

    pub(super) fn leave(&mut self, continues: bool, depth: usize, condition: Option<&Sql>) {
        let stays = condition.map(|condition| self.test(condition));
        if continues {
            let Exit { inner_depth, next_turn, .. } = self.exits[self.exits.len() - 1 - depth];
            self.emit(Op::Leave { keep: inner_depth });
            self.emit(Op::Jump(next_turn));
        } else {
            self.exit(depth);
        }
        stays.into_iter().for_each(|jump| self.land(jump));
    }
}

pub(super) fn activity(turns: &Turns) -> &'static str {
    match turns {
        Turns::Endless => "at LOOP",
        Turns::While(_) => "at WHILE",
        Turns::Count { .. } => "at FOR with integer loop variable",
        Turns::Rows { source: tree::Source::Static(_), .. } => "at FOR over SELECT rows",
        Turns::Rows { .. } => "at FOR over EXECUTE statement",
        Turns::Cursor { .. } => "at FOR over cursor",
        Turns::Elements { .. } => "at FOREACH over array",
    }
}

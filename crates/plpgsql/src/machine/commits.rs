//! `COMMIT` and `ROLLBACK` within a procedure or a `DO` block.
//!
//! A transaction may end only if every frame agrees, and each must then take the rest of its loops'
//! rows, whose statements end with it. The innermost frame can't reach the others' machines. So a
//! machine agrees by lending its loops to its [`Position`], for as long as it commits or calls.

use baton_syntax::{Command, Statement, ast};
use baton_values::{Result, sql_error};

use super::loops::Loop;
use super::{Enclosure, Machine};
use crate::program::{Op, Purpose, Source};
use crate::{Host, Position, Program};

impl Program {
    /// Whether the transaction may end during this instruction.
    fn may_commit_in(&self, op: &Op) -> bool {
        match op {
            Op::EndTransaction { .. } => true,
            Op::Run(Source::Static(piece), Purpose::Effect) => {
                match self.pieces[piece.0].statement(self) {
                    Ok(Statement::Query(query)) => matches!(query.tree.body, ast::Body::Call(_)),
                    Ok(Statement::Command(command)) => matches!(**command, Command::Do { .. }),
                    _ => false,
                }
            }
            _ => false,
        }
    }
}

impl<H: Host> Machine<H> {
    pub(super) fn loops(&mut self) -> impl Iterator<Item = &mut Loop> {
        self.enclosures.iter_mut().filter_map(|enclosure| match enclosure {
            Enclosure::Loop(open) => Some(open),
            _ => None,
        })
    }

    /// [`Machine::step`], for a body that may end its transaction.
    pub(super) async fn step_with_commits(&mut self, host: &H, program: &Program) -> Result<()> {
        let is_protected = self.enclosures.iter().any(|it| matches!(it, Enclosure::Protected(..)));
        if !is_protected && program.may_commit_in(&program.code[self.next - 1].op) {
            self.note_row_types(host, program);
            let loops = self.loops().map(std::mem::take).collect();
            self.position.lent.replace(Some(loops));
        }
        let stepped = self.step(host, program).await;
        let lent = self.position.lent.take().unwrap_or_default();
        self.loops().zip(lent).for_each(|(place, open)| *place = open);
        stepped
    }
}

/// Call this before ending the transaction, with the positions of all the session's frames.
/// `is_allowed` says whether the outermost statement agrees.
pub async fn prepare_to_end(
    host: &impl Host,
    frames: &[std::rc::Rc<Position>],
    is_allowed: bool,
) -> Result<()> {
    if !is_allowed || frames.iter().any(|frame| !frame.lets_transaction_end()) {
        let hint = "Only a procedure or a DO block can, outside any transaction block, function or block with handlers.";
        return Err(sql_error!(INVALID_TRANSACTION_TERMINATION, "invalid transaction termination")
            .with_hint(hint));
    }
    for frame in frames {
        let mut loops = frame.lent.take().unwrap_or_default();
        for open in &mut loops {
            open.hold(host).await?;
        }
        frame.lent.replace(Some(loops));
    }
    Ok(())
}

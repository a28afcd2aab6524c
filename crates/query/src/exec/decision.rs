//! What a statement makes of one row, however that is found or stored.

use baton_catalog::{Edit, Wanted};
use baton_transactions::{Isolation, Sight};
use baton_values::{Result, Value};

use super::Cx;
use super::writer::Writer;
use crate::plan::{Expr, Scan};

/// It can be asked while a leaf is pinned, and many times, so whatever may wait is computed ahead.
pub(super) struct Decision<'a> {
    cx: Cx<'a>,
    /// `None` deletes.
    assignments: Option<&'a [(usize, Expr)]>,
    /// By the assignment's position.
    ahead: Vec<Option<Result<Value>>>,
    /// If the row is yet to be read: the scan that names it, and the conditions that it must pass.
    look_up: Option<(&'a Scan, &'a [Expr])>,
}

/// What a look at a row, with no lock, is to test.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    Conditions,
    /// Those, and then its new values, which may raise the statement's error.
    Whole,
    /// The table's checks, on the row as it is with the addition made.
    Checks,
}

impl<'a> Decision<'a> {
    /// With no `look_up`, it is about the row in the frame.
    pub async fn new(
        cx: Cx<'a>,
        assignments: Option<&'a [(usize, Expr)]>,
        look_up: Option<(&'a Scan, &'a [Expr])>,
    ) -> Result<Self> {
        let mut ahead = Vec::new();
        for (at, (_, value)) in assignments.into_iter().flatten().enumerate() {
            if look_up.is_none() || value.may_wait() {
                let value = cx.eval(value).await;
                ahead.resize(at, None);
                // An error counts only if the row is found.
                ahead.push(Some(if look_up.is_none() { Ok(value?) } else { value }));
            }
        }
        Ok(Self { cx, assignments, ahead, look_up })
    }

    /// The new value of the assignment at this position.
    pub fn value(&self, at: usize) -> Result<Value> {
        let known = self.ahead.get(at).cloned().flatten();
        known.unwrap_or_else(|| self.cx.eval_now(&self.assignments.unwrap_or_default()[at].1))
    }

    fn passes(&self, row: &[Value]) -> Result<bool> {
        let Some((scan, conditions)) = self.look_up else { return Ok(true) };
        let read = (0..row.len()).filter(|column| scan.wanted[*column]);
        read.for_each(|column| self.cx.set(scan.row.column(column), row[column].clone()));
        let mut outcomes = conditions.iter().map(|condition| self.cx.eval_now(condition));
        let failed = outcomes.find(|outcome| !matches!(outcome, Ok(Value::Bool(true))));
        Ok(failed.transpose()?.is_none())
    }

    pub fn edit(&self, old: &[Value]) -> Result<Edit> {
        if !self.passes(old)? {
            return Ok(Edit::Lock);
        }
        let Some(assignments) = self.assignments else { return Ok(Edit::Delete) };
        let mut new = old.to_vec();
        for (at, (column, _)) in assignments.iter().enumerate() {
            new[*column] = self.value(at)?;
        }
        Ok(Edit::Update(new))
    }

    /// Whether the row passes, as a snapshot taken now would show it.
    pub async fn look(&self, writer: &Writer<'_>, key: &[u8], look: Look) -> Result<bool> {
        let (statement, table) = (self.cx.statement(), writer.table);
        let has_waited = statement.has_waited_for(table.tree, key);
        if look == Look::Conditions {
            if self.look_up.is_none_or(|(_, conditions)| conditions.is_empty()) || has_waited {
                return Ok(true);
            }
            Box::pin(statement.prefetch(table.tree, key, true)).await;
        }
        let is_fresh = statement.transaction().isolation() == Isolation::ReadCommitted;
        let sight = if is_fresh { Sight::Latest } else { Sight::Snapshot };
        let Some(mut row) = Box::pin(writer.rows.get(key, sight, Wanted::ALL)).await? else {
            return Ok(has_waited);
        };
        self.cx.learn_labels(table, &row).await?;
        match look {
            Look::Conditions => return self.passes(&row),
            Look::Whole if let Edit::Update(new) = self.edit(&row)? => row = new,
            Look::Whole => return Ok(false),
            Look::Checks => {}
        }
        writer.complete(&mut row, true).map(|()| true)
    }
}

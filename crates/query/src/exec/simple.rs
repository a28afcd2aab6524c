//! The operators that keep no rows.

use baton_values::meter::{interruptible, meet};
use baton_values::{Result, Rows, Value, sql_error};

use super::Cx;
use crate::Set;
use crate::plan::{Expr, Limit, Node, SetCall, Slot};

/// What is left of a function's set.
enum Members {
    BuiltIn(std::iter::Fuse<Rows>),
    OfRoutine(Set),
}

impl<'a> Cx<'a> {
    pub(super) async fn values(self, slots: &[Slot], rows: &'a [Vec<Expr>]) -> Result<()> {
        for row in rows {
            self.assign(slots.iter().copied().zip(row)).await?;
            self.emit().await?;
        }
        Ok(())
    }

    async fn assign(self, values: impl Iterator<Item = (Slot, &'a Expr)>) -> Result<()> {
        for (slot, expr) in values {
            self.set(slot, self.eval(expr).await?);
        }
        Ok(())
    }

    pub(super) async fn filter(self, input: &'a Node, conditions: &'a [Expr]) -> Result<()> {
        let mut rows = self.open(input);
        while rows.next().await? {
            if self.holds(conditions).await? {
                self.emit().await?;
            }
        }
        Ok(())
    }

    pub(super) async fn extend(
        self,
        input: &'a Node,
        values: &'a [(Slot, Expr)],
        wanted: Option<usize>,
    ) -> Result<()> {
        let mut rows = self.open_for(input, wanted);
        while rows.next().await? {
            self.assign(values.iter().map(|(slot, expr)| (*slot, expr))).await?;
            self.emit().await?;
        }
        Ok(())
    }

    pub(super) async fn expand(
        self,
        input: &'a Node,
        calls: &'a [(Slot, SetCall)],
        ordinality: Option<Slot>,
    ) -> Result<()> {
        let (mut rows, mut args) = (self.open(input), Vec::new());
        while rows.next().await? {
            let mut sets = Vec::with_capacity(calls.len());
            for (slot, call) in calls {
                let set = match &call.function {
                    None => Members::OfRoutine(Box::pin(self.call_for_rows(&call.args[0])).await?),
                    Some(function) => {
                        args.clear();
                        self.eval_all(&call.args, &mut args).await?;
                        meet(&args);
                        Members::BuiltIn(
                            interruptible(|| function.call(self.run.env, &args))?.fuse(),
                        )
                    }
                };
                sets.push((*slot, set));
                self.step().await?;
            }
            for number in 1.. {
                let mut has_row = false;
                for (slot, set) in &mut sets {
                    let value = match set {
                        Members::BuiltIn(rest) => interruptible(|| rest.next().transpose())?,
                        Members::OfRoutine(rest) => rest.next(self.run.env).await?,
                    };
                    meet(value.as_slice());
                    has_row |= value.is_some();
                    self.set(*slot, value.unwrap_or_default());
                }
                if !has_row {
                    break;
                }
                self.load(ordinality, [Value::Int(number)]);
                self.emit().await?;
            }
        }
        Ok(())
    }

    /// The value of LIMIT or OFFSET, or `None` if it is missing or NULL.
    async fn row_count(self, expr: Option<&'a Expr>) -> Result<Option<i64>> {
        let Some(expr) = expr else { return Ok(None) };
        let value = self.eval(expr).await?;
        Ok((!value.is_null()).then(|| value.as_int()))
    }

    pub(super) async fn limit(self, input: &'a Node, limit: &'a Limit) -> Result<()> {
        let offset = usize::try_from(self.row_count(limit.offset.as_ref()).await?.unwrap_or(0))
            .map_err(|_| {
                sql_error!(INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative")
            })?;
        let count =
            usize::try_from(self.row_count(limit.count.as_ref()).await?.unwrap_or(i64::MAX))
                .map_err(|_| {
                    sql_error!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative")
                })?;
        if count == 0 {
            return Ok(());
        }
        let end = offset + count;
        let mut rows = self.open_for(input, limit.ties.is_empty().then_some(end));
        for position in 0..end {
            if !rows.next().await? {
                return Ok(());
            }
            if position >= offset || limit.skips_none {
                self.emit().await?;
            }
        }
        let (mut last, mut key) = (Vec::new(), Vec::new());
        self.eval_all(&limit.ties, &mut last).await?;
        while !last.is_empty() && rows.next().await? {
            key.clear();
            self.eval_all(&limit.ties, &mut key).await?;
            if key != last {
                break;
            }
            self.emit().await?;
        }
        Ok(())
    }
}

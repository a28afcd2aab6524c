//! Computes expressions within a statement, waiting for subqueries and the session's functions.

use baton_values::{Result, Value, sql_error};

use super::eval::{Inputs, Progress, Stop};
use super::{Cx, Reservation, end_long_turn};
use crate::plan::{Expr, Kind, Op, Subquery, SubqueryKind, SubqueryUse, identical};

/// A subquery's result, which holds as long as the outer slots that it read don't change.
pub(super) struct Kept {
    outer: Vec<Value>,
    value: Value,
    _memory: Reservation,
}

impl Kept {
    pub fn value(&self, used: &SubqueryUse, frame: &[Value]) -> Option<Value> {
        let holds =
            used.outer.iter().zip(&self.outer).all(|(slot, then)| identical(&frame[slot.0], then));
        (holds && !used.volatile).then(|| self.value.clone())
    }
}

fn changes_role(function: &str, args: &[Value]) -> bool {
    let is_named = |it: &&str| !args[0].is_null() && it.eq_ignore_ascii_case(args[0].as_str());
    function == "set_config" && ["role", "session_authorization"].iter().any(is_named)
}

impl<'a> Cx<'a> {
    /// `row` takes the place of the statement's frame.
    #[inline(always)]
    fn with_inputs<T>(self, row: Option<&[Value]>, compute: impl FnOnce(&Inputs) -> T) -> T {
        let (frame, results) = (self.run.frame.borrow(), self.run.results.borrow());
        let inputs =
            Inputs::new(self.run.env, row.unwrap_or(&frame), &self.run.parameters, &results);
        compute(&inputs.keeping(&self.run.sets))
    }

    /// For an expression that is known not to wait.
    pub(super) fn eval_now(self, expr: &Expr) -> Result<Value> {
        self.with_inputs(None, |inputs| inputs.eval_now(expr))
    }

    /// Makes `row` the values of expressions that are known not to wait.
    #[inline]
    pub(super) fn eval_all_now<'e>(
        self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        row: &mut Vec<Value>,
    ) -> Result<()> {
        row.clear();
        for expr in exprs {
            row.push(match expr.as_slot() {
                Some(slot) => self.get(slot),
                None => self.eval_now(expr)?,
            });
        }
        Ok(())
    }

    /// For conditions that are known not to wait.
    #[inline(always)]
    pub(super) fn holds_now(self, conditions: &[Expr]) -> Result<bool> {
        if conditions.is_empty() {
            Ok(true)
        } else {
            self.with_inputs(None, |it| it.all_hold(conditions))
        }
    }

    pub(super) fn eval(self, expr: &'a Expr) -> impl Future<Output = Result<Value>> {
        self.eval_in(expr, None, &Value::Null)
    }

    pub(crate) fn eval_on(
        self,
        expr: &'a Expr,
        row: &[Value],
    ) -> impl Future<Output = Result<Value>> {
        self.eval_in(expr, Some(row), &Value::Null)
    }

    /// `element` is the value of a [`Kind::Element`] that nothing within `expr` gives one.
    pub(super) async fn eval_in(
        self,
        expr: &'a Expr,
        row: Option<&[Value]>,
        element: &Value,
    ) -> Result<Value> {
        let mut progress = Progress::default();
        loop {
            match self.with_inputs(row, |inputs| inputs.testing(element).start(expr, &mut progress))
            {
                Ok(value) => return Ok(value),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Waits) => {}
            }
            let (part, args) = progress.awaited.take().expect("a stop says what it waits for");
            let env = self.run.env;
            let value = match &part.kind {
                Kind::Apply(Op::Session(function), _)
                    if env.access().is_acting() && changes_role(function.name, &args) =>
                {
                    let message = "cannot change the role within a foreign key's action";
                    return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
                }
                Kind::Apply(Op::Session(function), _) => env.call(function, args).await?,
                Kind::Apply(Op::NextValue(sequence, identity), _) => {
                    env.next_value(*sequence, *identity).await?.into()
                }
                Kind::Apply(Op::Routine(call), _) => Box::pin(self.call(call, args)).await?,
                Kind::Apply(Op::Serial, _) => self.serial(),
                Kind::Apply(Op::Constrain(rules), parts) => {
                    Box::pin(self.constrain(rules, &parts[1..], args[0].clone())).await?
                }
                Kind::Subquery(used) => Box::pin(self.subquery(used, None)).await?,
                Kind::Apply(Op::Quantified { .. } | Op::InSet { .. }, parts)
                    if let Kind::Subquery(used) = &parts[1].kind =>
                {
                    Box::pin(self.subquery(used, Some((part, &args[0])))).await?
                }
                other => unreachable!("{other:?} doesn't wait"),
            };
            progress.known.push((part, value));
            if self.run.statement.is_some() { self.step().await? } else { end_long_turn().await }
        }
    }

    /// Appends each expression's value to `row`.
    pub(super) async fn eval_all(
        self,
        exprs: impl IntoIterator<Item = &'a Expr>,
        row: &mut Vec<Value>,
    ) -> Result<()> {
        for expr in exprs {
            row.push(match expr.as_slot() {
                Some(slot) => self.get(slot),
                None => self.eval(expr).await?,
            });
        }
        Ok(())
    }

    pub(super) async fn holds(self, conditions: &'a [Expr]) -> Result<bool> {
        for condition in conditions {
            if !self.eval(condition).await?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// With `sought`, a comparison and its left value, it gives the result of that comparison.
    async fn subquery(
        self,
        used: &'a SubqueryUse,
        sought: Option<(&Expr, &Value)>,
    ) -> Result<Value> {
        let Subquery { kind, node, output, .. } = &self.run.subqueries[used.id.0];
        self.run.results.borrow_mut()[used.id.0] = None;
        let (mut outer, mut displaced) = (Vec::new(), Vec::new());
        self.save(&used.outer, &mut outer);
        self.save(&used.known_as, &mut displaced);
        self.restore(&used.known_as, &outer);
        let (mut rows, mut memory, mut items) =
            (self.open(node), Reservation::default(), Vec::new());
        if let Some(sought) = sought {
            let result = self.compare_until_decided(sought, rows, output).await?;
            self.restore(&used.known_as, &displaced);
            return Ok(result);
        }
        let value = loop {
            match (kind, rows.next().await?) {
                (SubqueryKind::Exists, found) => break Value::Bool(found),
                (SubqueryKind::Scalar, true) if !items.is_empty() => {
                    return Err(sql_error!(
                        CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression"
                    ));
                }
                (_, true) => {
                    let item = self.eval(output).await?;
                    self.reserve(&mut memory, item.memory_size() + size_of::<Value>())?;
                    items.push(item);
                }
                (SubqueryKind::Scalar, false) => break items.pop().unwrap_or_default(),
                (SubqueryKind::Array, false) => break Value::array(items).checked()?,
                (SubqueryKind::Set { rows }, false) => break self.make_set(items, *rows).await?,
            }
        };
        self.restore(&used.known_as, &displaced);
        self.run.results.borrow_mut()[used.id.0] =
            Some(Kept { outer, value: value.clone(), _memory: memory });
        Ok(value)
    }
}

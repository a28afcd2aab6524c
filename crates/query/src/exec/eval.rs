//! Computes an expression without waiting.
//!
//! On meeting a part that must be waited for, such as a subquery or `nextval`, it stops and says
//! which. `wait` computes that part and starts again, so a branch that isn't taken never runs, and
//! the common expression costs no future. What must not be computed twice is remembered.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::cmp::Ordering;
use std::ptr;

use baton_values::meter::{interruptible, meet, spend};
use baton_values::{
    Context, Function, Result, SqlError, Value, Volatility, apply_typmod, slice, subscript,
};
use smallvec::SmallVec;

use super::domains::tests;
use super::wait::Kept;
use crate::plan::{Expr, Kind, Op, has_null, make_set};

pub(super) enum Stop {
    Failed(SqlError),
    /// [`Progress::awaited`] says for what.
    Waits,
}

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Stop::Failed(error)
    }
}

/// What one computation keeps from one start to the next.
#[derive(Default)]
pub(super) struct Progress<'e> {
    pub known: SmallVec<[(&'e Expr, Value); 1]>,
    /// The part to wait for, with its arguments.
    pub awaited: Option<(&'e Expr, Vec<Value>)>,
}

impl<'e> Progress<'e> {
    fn recall(&self, part: &Expr) -> Option<Value> {
        spend(self.known.len() / 8);
        self.known.iter().find(|(known, _)| ptr::eq(*known, part)).map(|(_, value)| value.clone())
    }

    fn wait_for(&mut self, part: &'e Expr, args: Vec<Value>) -> Result<Value, Stop> {
        self.awaited = Some((part, args));
        Err(Stop::Waits)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Inputs<'v> {
    context: &'v dyn Context,
    frame: &'v [Value],
    parameters: &'v [Value],
    results: &'v [Option<Kept>],
    sets: &'v [OnceCell<Value>],
    subject: &'v Value,
    element: &'v Value,
}

/// Computes an expression that has no parameter and nothing to wait for.
pub(crate) fn eval_immutable(context: &dyn Context, expr: &Expr, frame: &[Value]) -> Result<Value> {
    Inputs::new(context, frame, &[], &[]).eval_now(expr)
}

/// Three-valued logic: `decisive` if any is, else NULL if any is, else the opposite.
fn junction(
    values: impl Iterator<Item = Result<Value, Stop>>,
    decisive: bool,
) -> Result<Value, Stop> {
    let mut result = Value::Bool(!decisive);
    for value in values {
        match value? {
            Value::Bool(value) if value == decisive => return Ok(Value::Bool(decisive)),
            Value::Null => result = Value::Null,
            _ => {}
        }
    }
    Ok(result)
}

impl<'v> Inputs<'v> {
    pub(super) fn new(
        context: &'v dyn Context,
        frame: &'v [Value],
        parameters: &'v [Value],
        results: &'v [Option<Kept>],
    ) -> Self {
        let (subject, element) = (&Value::Null, &Value::Null);
        Self { context, frame, parameters, results, sets: &[], subject, element }
    }

    /// For an expression that reads no row.
    #[inline]
    pub fn of_parameters(context: &'v dyn Context, parameters: &'v [Value]) -> Self {
        Self::new(context, &[], parameters, &[])
    }

    pub fn testing(self, element: &'v Value) -> Self {
        Self { element, ..self }
    }

    /// Keeps the value of each [`Op::FixedSet`] in `sets`.
    pub fn keeping(self, sets: &'v [OnceCell<Value>]) -> Self {
        Self { sets, ..self }
    }

    /// For an expression that is known not to wait.
    pub fn eval_now(&self, expr: &Expr) -> Result<Value> {
        self.start(expr, &mut Progress::default()).map_err(|stop| match stop {
            Stop::Failed(error) => error,
            Stop::Waits => SqlError::unsupported("a function of the session's in this place"),
        })
    }

    /// For conditions that are known not to wait. Most that a scan meets compare a column with a
    /// constant, which takes a fraction of the time of starting a computation.
    pub(super) fn all_hold(&self, conditions: &[Expr]) -> Result<bool> {
        for condition in conditions {
            let holds = match &condition.kind {
                Kind::Apply(Op::Compare(comparison), operands)
                    if let (Some(left), Some(right)) =
                        (self.leaf(&operands[0]), self.leaf(&operands[1])) =>
                {
                    !left.is_null() && !right.is_null() && comparison.holds(left.cmp(right))
                }
                _ => self.eval_now(condition)?.is_true(),
            };
            if !holds {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Computes a whole expression, as far as `progress` allows.
    #[inline]
    pub(super) fn start<'e>(
        &self,
        expr: &'e Expr,
        progress: &mut Progress<'e>,
    ) -> Result<Value, Stop> {
        interruptible(|| self.eval(expr, progress))
    }

    #[inline]
    fn eval<'e>(&self, expr: &'e Expr, progress: &mut Progress<'e>) -> Result<Value, Stop> {
        match self.leaf(expr) {
            Some(value) => Ok(value.clone()),
            None => self.compute(expr, progress),
        }
    }

    #[inline]
    fn leaf<'r>(&'r self, expr: &'r Expr) -> Option<&'r Value> {
        Some(match &expr.kind {
            Kind::Slot(slot) => &self.frame[slot.0],
            Kind::Const(constant) => &constant.0,
            Kind::Param(at) => &self.parameters[*at],
            Kind::Subject => self.subject,
            Kind::Element => self.element,
            Kind::Apply(..) | Kind::Subquery(_) => return None,
        })
    }

    #[inline]
    fn borrow<'r, 'e: 'r>(
        &'r self,
        expr: &'e Expr,
        progress: &mut Progress<'e>,
    ) -> Result<Cow<'r, Value>, Stop> {
        match self.leaf(expr) {
            Some(value) => Ok(Cow::Borrowed(value)),
            None => self.compute(expr, progress).map(Cow::Owned),
        }
    }

    fn each<'e, C: FromIterator<Value>>(
        &self,
        args: &'e [Expr],
        progress: &mut Progress<'e>,
    ) -> Result<C, Stop> {
        args.iter().map(|arg| self.eval(arg, progress)).collect()
    }

    /// The operations that most rows meet. The rest are apart, to keep this frame small.
    fn compute<'e>(&self, expr: &'e Expr, progress: &mut Progress<'e>) -> Result<Value, Stop> {
        spend(1 + expr.args().len() / 4);
        let (op, args) = match &expr.kind {
            Kind::Apply(op, args) => (op, &args[..]),
            Kind::Subquery(used) => {
                let kept =
                    self.results[used.id.0].as_ref().and_then(|kept| kept.value(used, self.frame));
                return kept
                    .or_else(|| progress.recall(expr))
                    .map_or_else(|| progress.wait_for(expr, Vec::new()), Ok);
            }
            _ => return self.eval(expr, progress),
        };
        Ok(match (op, args) {
            (Op::Compare(comparison), [left, right]) => {
                let (left, right) = (self.borrow(left, progress)?, self.borrow(right, progress)?);
                match left.is_null() || right.is_null() {
                    true => Value::Null,
                    false => Value::Bool(comparison.holds(left.cmp(&right))),
                }
            }
            (Op::Call(function), [left, right]) if function.volatility != Volatility::Volatile => {
                self.call(function, &[self.eval(left, progress)?, self.eval(right, progress)?])?
            }
            (Op::And | Op::Or, _) => {
                junction(args.iter().map(|arg| self.eval(arg, progress)), matches!(op, Op::Or))?
            }
            (Op::Cast(cast), [arg]) => {
                let value = self.eval(arg, progress)?;
                meet(std::slice::from_ref(&value));
                cast.apply(self.context, value)?
            }
            (Op::IsNull, [arg]) => Value::Bool(self.borrow(arg, progress)?.is_null()),
            (Op::Not, [arg]) => match self.eval(arg, progress)? {
                Value::Bool(value) => Value::Bool(!value),
                null => null,
            },
            _ => return self.compute_other(expr, op, args, progress),
        })
    }

    #[inline]
    fn call(&self, function: &Function, args: &[Value]) -> Result<Value> {
        meet(args);
        let result = function.call(self.context, args)?;
        meet(std::slice::from_ref(&result));
        Ok(result)
    }

    #[inline(never)]
    fn compute_other<'e>(
        &self,
        expr: &'e Expr,
        op: &Op,
        args: &'e [Expr],
        progress: &mut Progress<'e>,
    ) -> Result<Value, Stop> {
        if let Some(known) = progress.recall(expr) {
            return Ok(known);
        }
        let value = match op {
            Op::Call(function) => {
                let value = self.call(function, &self.each::<SmallVec<[_; 4]>>(args, progress)?)?;
                if function.volatility == Volatility::Volatile {
                    progress.known.push((expr, value.clone()));
                }
                value
            }
            Op::Session(_) | Op::Routine(_) | Op::NextValue(..) | Op::Serial => {
                let args: Vec<_> = self.each(args, progress)?;
                if op.is_strict_call() && args.iter().any(Value::is_null) {
                    return Ok(Value::Null);
                }
                return progress.wait_for(expr, args);
            }
            Op::Read(to) => match self.eval(&args[0], progress)? {
                Value::Null => Value::Null,
                text => to.read_cast(self.context, text.as_str())?,
            },
            Op::Fit(ty, typmod, context) => {
                apply_typmod(self.eval(&args[0], progress)?, *ty, *typmod, *context)?
            }
            Op::Constrain(rules) => {
                let value = self.eval(&args[0], progress)?;
                if rules.iter().any(|rule| rule.waits) {
                    return progress.wait_for(expr, vec![value]);
                }
                for (rule, condition, element) in tests(rules, &args[1..], &value) {
                    rule.judge(
                        Inputs { element, ..*self }.eval(condition, &mut Progress::default())?,
                    )?;
                }
                value
            }
            Op::Is(truth) => Value::Bool(self.eval(&args[0], progress)? == Value::Bool(*truth)),
            Op::FieldsNull(null) => Value::Bool(match self.eval(&args[0], progress)? {
                Value::Record(record) => record.fields.iter().all(|field| field.is_null() == *null),
                _ => *null,
            }),
            Op::Case => {
                let (branches, otherwise) = args.as_chunks::<2>();
                for [condition, result] in branches {
                    if self.eval(condition, progress)?.is_true() {
                        return self.eval(result, progress);
                    }
                }
                self.eval(&otherwise[0], progress)?
            }
            Op::Coalesce => {
                let mut values = args.iter().map(|arg| self.eval(arg, progress));
                values
                    .find(|value| !matches!(value, Ok(Value::Null)))
                    .transpose()?
                    .unwrap_or_default()
            }
            Op::Greatest | Op::Least => {
                let values = self.each::<SmallVec<[_; 4]>>(args, progress)?;
                baton_values::LikeRecords::require(&values)?;
                let values = values.into_iter().filter(|v| !v.is_null());
                let better = if *op == Op::Least { Ordering::Less } else { Ordering::Greater };
                let is_better = |new: &Value, old: &Value| args[0].ty.compare(new, old) == better;
                values
                    .reduce(|old, new| if is_better(&new, &old) { new } else { old })
                    .unwrap_or_default()
            }
            Op::With => {
                let subject = &self.eval(&args[0], progress)?;
                Inputs { subject, ..*self }.eval(&args[1], progress)?
            }
            Op::Quantified { .. } | Op::InSet { .. } if matches!(&args[1].kind, Kind::Subquery(used) if used.is_searched) =>
            {
                let value = self.eval(&args[0], progress)?;
                return progress.wait_for(expr, vec![value]);
            }
            Op::Quantified { all } => {
                let (subject, array) =
                    (&self.eval(&args[0], progress)?, self.borrow(&args[1], progress)?);
                let Value::Array(array) = &*array else { return Ok(Value::Null) };
                let test = |element| Inputs { subject, element, ..*self }.eval(&args[2], progress);
                junction(array.items.iter().map(test), !all)?
            }
            Op::InSet { rows } => {
                let (value, set) =
                    (self.borrow(&args[0], progress)?, self.borrow(&args[1], progress)?);
                let Value::Array(set) = &*set else { return Ok(Value::Null) };
                is_in_set(&value, &set.items, *rows)
            }
            Op::FixedSet(number)
                if let Some(set) = self.sets.get(*number).and_then(OnceCell::get) =>
            {
                set.clone()
            }
            Op::FixedSet(number) => {
                let set = match self.eval(&args[0], progress)? {
                    Value::Array(array) => make_set(array.items.clone(), false),
                    null => null,
                };
                self.sets.get(*number).map_or(set.clone(), |kept| kept.get_or_init(|| set).clone())
            }
            Op::Array => Value::array(self.each(args, progress)?).checked()?,
            Op::Row(shape) | Op::WholeRow(shape) => {
                Value::record(shape.clone(), self.each(args, progress)?).checked()?
            }
            Op::Field(at) => match &*self.borrow(&args[0], progress)? {
                Value::Record(record) => {
                    record.fields.get(*at).ok_or_else(baton_values::RowType::outdated)?.clone()
                }
                _ => Value::Null,
            },
            Op::FieldOfEach(at) => {
                let records = self.borrow(&args[0], progress)?;
                Value::array(
                    records
                        .as_array()
                        .items
                        .iter()
                        .map(|item| item.as_record().fields[*at].clone())
                        .collect(),
                )
            }
            Op::Subscript => {
                subscript(&*self.borrow(&args[0], progress)?, &self.eval(&args[1], progress)?)
            }
            Op::Slice { from, to } => {
                let values: Vec<_> = self.each(args, progress)?;
                slice(&values[0], values.get(1).filter(|_| *from), values.last().filter(|_| *to))
            }
            Op::Compare(_) | Op::And | Op::Or | Op::Cast(_) | Op::IsNull | Op::Not => {
                unreachable!("{op:?} has the wrong number of arguments")
            }
        };
        meet(std::slice::from_ref(&value));
        Ok(value)
    }
}

/// SQL's IN: true on a match, else NULL if a NULL keeps a match from being ruled out.
pub(super) fn is_in_set(value: &Value, set: &[Value], rows: bool) -> Value {
    let (whole, doubtful) = set.split_at(set.partition_point(|item| !has_null(item, rows)));
    let doubtful = match has_null(value, rows) {
        true => set,
        false if whole.binary_search(value).is_ok() => return Value::Bool(true),
        false => doubtful,
    };
    let may_match = |item: &Value| match (value, item) {
        (Value::Record(a), Value::Record(b)) if rows => {
            a.fields.iter().zip(&b.fields).all(|(a, b)| a.is_null() || b.is_null() || a == b)
        }
        _ => true,
    };
    spend(doubtful.len() * usize::from(rows));
    if doubtful.iter().any(may_match) { Value::Null } else { Value::Bool(false) }
}

//! Window functions, their windows and their frames.

use baton_catalog::Declared;
use baton_syntax::ast::{self, Call, FrameBound, FrameUnits};
use baton_values::meter::spend;
use baton_values::{
    Category, Comparison, FunctionKind, Result, SqlError, Text, Type, function_kind, sql_error,
};

use super::scope::Source;
use super::select::Calls;
use super::{Binder, Place, refuse};
use crate::plan::{
    AggregateCall, Expr, FrameEdge, FrameOffset, Op, SortKey, Window, WindowCall, WindowFunction,
};

fn window_function(name: &str) -> Option<WindowFunction> {
    use WindowFunction::*;
    Some(match name {
        "row_number" => RowNumber,
        "rank" => Rank,
        "dense_rank" => DenseRank,
        "percent_rank" => PercentRank,
        "cume_dist" => CumeDist,
        "ntile" => Ntile,
        "lag" => Lag,
        "lead" => Lead,
        "first_value" => FirstValue,
        "last_value" => LastValue,
        "nth_value" => NthValue,
        _ => return None,
    })
}

pub(super) fn is_window_function(name: &str) -> bool {
    window_function(name).is_some()
}

fn fingerprint(call: &WindowCall) -> u64 {
    let offsets = [&call.start, &call.end].into_iter().filter_map(|edge| match edge {
        FrameEdge::Rows(offset) | FrameEdge::Groups(offset) => offset.as_ref().map(|it| &it.count),
        FrameEdge::Range { edge, .. } => Some(edge),
        FrameEdge::Unbounded => None,
    });
    Expr::fingerprint(call.args.iter().chain(&call.filter).chain(offsets))
}

impl Binder<'_, '_> {
    /// Notes the definitions of a WINDOW clause.
    pub(super) fn name_windows(&mut self, windows: &[(Text, ast::Window)]) -> Result<()> {
        for (name, spec) in windows {
            if self.named_window(name).is_ok() {
                return Err(sql_error!(WINDOWING_ERROR, "window \"{name}\" is already defined"));
            }
            spend(self.level().calls.named_windows.len());
            let spec = self.complete(spec)?;
            self.level().calls.named_windows.push((name.clone(), spec));
        }
        Ok(())
    }

    /// A window that no call uses must still be valid, and an aggregate in it still groups the query.
    pub(super) fn bind_unused_windows(&mut self) -> Result<()> {
        for (name, spec) in std::mem::take(&mut self.level().calls.named_windows) {
            spend(self.level().calls.used_windows.len());
            if !self.level().calls.used_windows.contains(&name) {
                let (partition, order) =
                    self.in_place(Place::WindowDefinition, |binder| binder.window_keys(&spec))?;
                self.frame(spec.frame.as_ref(), &order)?;
                self.level().calls.windows.push(Window { partition, order, calls: Vec::new() });
            }
        }
        Ok(())
    }

    fn named_window(&mut self, name: &Text) -> Result<ast::Window> {
        // The copy may be as large as the statement.
        spend(8192 + self.level().calls.named_windows.len());
        let found = self.level().calls.named_windows.iter().find(|(known, _)| known == name);
        let missing = || sql_error!(UNDEFINED_OBJECT, "window \"{name}\" does not exist");
        found.map(|(_, spec)| spec.clone()).ok_or_else(missing)
    }

    /// A window with the clauses that it takes from the one that it names.
    fn complete(&mut self, spec: &ast::Window) -> Result<ast::Window> {
        let ast::Window { base, partition, order, frame } = spec;
        let Some(base_name) = base else { return Ok(spec.clone()) };
        let mut base = self.named_window(base_name)?;
        let overrides = !partition.is_empty()
            || !order.is_empty() && !base.order.is_empty()
            || base.frame.is_some();
        if overrides {
            return Err(sql_error!(
                WINDOWING_ERROR,
                "cannot override a clause of window \"{base_name}\""
            ));
        }
        base.order.extend(order.iter().cloned());
        base.frame = frame.clone();
        Ok(base)
    }

    pub(super) fn window_call(&mut self, call: &Call, over: &ast::Over) -> Result<Expr> {
        refuse([
            (call.distinct, "DISTINCT in a window function"),
            (!call.order.is_empty(), "ORDER BY in the arguments of a window function"),
        ])?;
        let (function, args, filter, result @ Declared { ty, .. }) = self.window_function(call)?;
        let place = self.level().place;
        refuse([(place == Place::Clause("ORDER BY"), "a window function in this ORDER BY")])?;
        if place != Place::Select {
            let place = place.name();
            return Err(sql_error!(WINDOWING_ERROR, "window functions are not allowed in {place}"));
        }
        if args.iter().any(|arg| self.reads_local(arg, Source::Window)) {
            return Err(sql_error!(WINDOWING_ERROR, "window function calls cannot be nested"));
        }
        self.no_set_functions(&args, "the arguments of a window function")?;
        let spec = match over {
            ast::Over::Named(name) => {
                self.level().calls.used_windows.push(name.clone());
                self.named_window(name)?
            }
            ast::Over::Window(spec) => self.complete(spec)?,
        };
        let (partition, order) =
            self.in_place(Place::WindowDefinition, |binder| binder.window_keys(&spec))?;
        let (start, end) = self.frame(spec.frame.as_ref(), &order)?;
        let is_volatile = args.iter().chain(&filter).any(Expr::is_volatile);
        let collation = crate::plan::Collated::derived(ty, &args);
        let call = WindowCall { function, args, filter, start, end };

        let fresh = self.new_slot(Source::Window);
        let Calls { windows, alike_window_calls, .. } = &mut self.level().calls;
        let at =
            windows.iter().position(|other| other.partition == partition && other.order == order);
        let at = at.unwrap_or_else(|| {
            windows.push(Window { partition, order, calls: Vec::new() });
            windows.len() - 1
        });
        let calls = &mut windows[at].calls;
        let alike = alike_window_calls.entry((at, fingerprint(&call))).or_default();
        let same = alike.iter().map(|&at| &calls[at]).find(|it| it.1 == call).map(|it| it.0);
        if same.is_none() {
            alike.extend((!is_volatile).then_some(calls.len()));
            calls.push((fresh, call));
        }
        Ok(Expr::slot(same.unwrap_or(fresh), ty).declared_as(result).collated(collation))
    }

    fn window_keys(&mut self, spec: &ast::Window) -> Result<(Vec<Expr>, Vec<SortKey>)> {
        let (mut partition, mut order) = (Vec::new(), Vec::new());
        for expr in &spec.partition {
            let expr = self.expr(expr)?;
            partition.push(self.comparable(expr)?);
        }
        for item in &spec.order {
            let expr = self.expr(&item.expr)?;
            order.push(self.sort_key(expr, item)?);
        }
        Ok((partition, order))
    }

    /// The function, its arguments, its filter and the type of its result.
    fn window_function(
        &mut self,
        call: &Call,
    ) -> Result<(WindowFunction, Vec<Expr>, Option<Expr>, Declared)> {
        use WindowFunction::*;
        let name = &call.name.name;
        if function_kind(name) == Some(FunctionKind::Aggregate) {
            let AggregateCall { function, args, filter, .. } = self.aggregate(call)?;
            refuse([(function.is_ordered_set(), "OVER on an ordered-set aggregate")])?;
            let ty = self.aggregate_result(&function, &args);
            return Ok((Aggregate(function), args, filter, ty));
        }
        let mut args = self.arguments(call)?;
        let Some(function) = window_function(name) else {
            if function_kind(name) != Some(FunctionKind::Set) {
                self.scalar(name, args)?;
            }
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "OVER specified, but {name} is not a window function nor an aggregate function"
            ));
        };
        refuse([(call.filter.is_some(), "FILTER on a window function that is no aggregate")])?;
        let mismatch = || sql_error!(UNDEFINED_FUNCTION, "function {name} takes no such arguments");
        let count_at = usize::from(function != Ntile);
        if let Some(count) = args.get_mut(count_at) {
            *count = self.coerce(count.take(), Type::Int4).map_err(|error| match error.state {
                baton_values::SqlState::CANNOT_COERCE => mismatch(),
                _ => error,
            })?;
        }
        let ty = match (&function, &mut args[..]) {
            (RowNumber | Rank | DenseRank, []) => Type::Int8.into(),
            (PercentRank | CumeDist, []) => Type::Float8.into(),
            (Ntile, [_]) => Type::Int4.into(),
            (Lag | Lead, [value, _, default])
                if baton_values::common_type(name, &[value.ty, default.ty]).is_ok()
                    && self
                        .array_of_domain(value)?
                        .or(self.array_of_domain(default)?)
                        .is_some() =>
            {
                self.unify(name, vec![value, default])?
            }
            (Lag | Lead, [value, _, default]) => {
                let ty = baton_values::common_type(name, &[value.ty, default.ty])
                    .map_err(|_| mismatch())?;
                let polymorphs = self.polymorphs(&[Type::AnyCompatible; 2], [&*value, &*default]);
                for arg in [value, default] {
                    self.read_polymorph(arg, polymorphs, (Type::AnyCompatible, ty))?;
                    *arg = self.coerce(arg.take(), ty)?;
                }
                polymorphs.declared(Type::AnyCompatible.into(), ty)
            }
            (Lag | Lead | FirstValue | LastValue, [value])
            | (Lag | Lead | NthValue, [value, _]) => {
                if value.ty == Type::Unknown {
                    return Err(sql_error!(
                        DATATYPE_MISMATCH,
                        "could not determine polymorphic type because input has type unknown"
                    ));
                }
                value.declared().unmodified()
            }
            _ => return Err(mismatch()),
        };
        Ok((function, args, None, ty))
    }

    fn frame(
        &mut self,
        frame: Option<&ast::Frame>,
        order: &[SortKey],
    ) -> Result<(FrameEdge, FrameEdge)> {
        let Some(ast::Frame { units, start, end }) = frame else {
            return Ok((FrameEdge::Unbounded, FrameEdge::Groups(None)));
        };
        if *units == FrameUnits::Groups && order.is_empty() {
            return Err(sql_error!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause"));
        }
        Ok((self.edge(*units, start, order)?, self.edge(*units, end, order)?))
    }

    fn edge(
        &mut self,
        units: FrameUnits,
        bound: &FrameBound,
        order: &[SortKey],
    ) -> Result<FrameEdge> {
        use FrameBound::*;
        let counted = if units == FrameUnits::Rows { FrameEdge::Rows } else { FrameEdge::Groups };
        let offset = match bound {
            Preceding(None) | Following(None) => return Ok(FrameEdge::Unbounded),
            CurrentRow => return Ok(counted(None)),
            Preceding(Some(offset)) | Following(Some(offset)) => offset,
        };
        let following = matches!(bound, Following(_));
        let offset = self.fixed_value(offset, "a window frame")?;
        if units != FrameUnits::Range {
            let count = self.argument(offset, Type::Int8, "a window frame")?;
            return Ok(counted(Some(FrameOffset { count, following })));
        }
        let [key] = order else {
            return Err(sql_error!(
                WINDOWING_ERROR,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
            ));
        };
        // Integers move as numerics, so that an edge beyond their range is no error.
        let (key_type, offset_type) = match key.expr.ty {
            ty if ty.is_integer() => (Type::Numeric, Type::Int8),
            Type::Numeric => (Type::Numeric, Type::Numeric),
            Type::Float4 | Type::Float8 => (Type::Float8, Type::Float8),
            ty @ Type::Interval => (ty, ty),
            ty if ty.category() == Category::DateTime && ty != Type::Time => (ty, Type::Interval),
            ty => return Err(SqlError::unsupported(format!("RANGE with an offset on type {ty}"))),
        };
        let offset = self.try_coerce(offset, offset_type, baton_values::CastContext::Implicit)?;
        let offset = offset.ok_or_else(|| SqlError::unsupported("RANGE with such an offset"))?;
        let value = self.coerce(key.expr.clone(), key_type)?;
        let sign = if following != key.order.descending { "+" } else { "-" };
        let edge = self.operator(sign, vec![value.clone(), offset.clone()])?;
        let key = self.coerce(value, edge.ty)?;
        let mut limit = |comparison, limit| {
            let limit = self.coerce(Expr::constant(limit, Type::Unknown), offset_type)?;
            Ok::<_, SqlError>(Expr::test(Op::Compare(comparison), [offset.clone(), limit]))
        };
        let mut limits = vec![limit(Comparison::Ge, "0")?];
        if matches!(offset_type, Type::Numeric | Type::Float8) {
            limits.push(limit(Comparison::Ne, "NaN")?);
        }
        Ok(FrameEdge::Range { is_valid: Expr::test(Op::And, limits), edge, key })
    }
}

//! Operators, and the comparisons that are built from them: rows, IN, ANY, ALL, BETWEEN and LIKE.

use baton_catalog::Declared;
use baton_model::Level;
use baton_syntax::ast;
use baton_values::{
    Cast, CastContext, Comparison, Function, Result, SqlError, Type, common_type, revised,
    sql_error,
};

use super::coerce::types_of;
use super::literal::array_of;
use super::{Binder, refuse};

use crate::plan::{Expr, Kind, Op, Shape};

/// The fields of a row constructor, or else the expression alone.
pub(super) fn into_fields(mut expr: Expr) -> Vec<Expr> {
    if is_row(&expr) { expr.args_mut().iter_mut().map(Expr::take).collect() } else { vec![expr] }
}

/// Whether it is a row constructor, which is compared field by field.
pub(super) fn is_row(expr: &Expr) -> bool {
    matches!(&expr.kind, Kind::Apply(Op::Row(_), fields) if !fields.is_empty())
}

pub(super) fn all_of(mut terms: Vec<Expr>, op: Op) -> Expr {
    if terms.len() == 1 { terms.swap_remove(0) } else { Expr::test(op, terms) }
}

fn has_records(ty: Type) -> bool {
    ty.element().unwrap_or(ty).is_row()
}

fn apply_operator(function: Function, args: Vec<Expr>) -> Expr {
    let result = function.result;
    let op = function.comparison.map_or_else(|| Op::Call(Box::new(function)), Op::Compare);
    Expr::apply(op, args, result)
}

impl Binder<'_, '_> {
    pub(super) fn operator(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        let function = self.find_operator(name, &args)?;
        let (args, result) =
            self.pass(args, function.signature(), (&function.arg_types, function.result))?;
        Ok(apply_operator(function, args).declared_as(result))
    }

    /// Only the function itself notices records whose fields differ in type. So a hash or a set may
    /// stand in for it only if their shapes rule that out.
    pub(super) fn find_operator(&self, name: &str, args: &[Expr]) -> Result<Function> {
        let mut function =
            Function::operator(name, &types_of(args))?.with_ctype(|| self.ctype(args));
        self.require_released(function.name, function.signature().params)?;
        let is_plain = |arg: &Expr| match self.shape_of(arg) {
            Some(shape) => !shape.iter().any(|(_, ty)| has_records(*ty)),
            None => !has_records(arg.ty),
        };
        if !args.iter().all(is_plain) || self.require_like_records(args).is_err() {
            function.comparison = None;
        }
        Ok(function)
    }

    /// Refuses records that will be compared, if their shapes show that they can't be.
    pub(super) fn require_like_records<'e>(
        &self,
        records: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<()> {
        let mut shapes = records.into_iter().filter_map(|record| self.shape_of(record));
        let Some(first) = shapes.next() else { return Ok(()) };
        shapes.try_for_each(|shape| {
            first.iter().zip(&*shape).try_for_each(|(a, b)| a.1.require_like_field(b.1))?;
            (first.len() == shape.len())
                .then_some(())
                .ok_or_else(SqlError::records_of_unlike_widths)
        })
    }

    /// Whatever gives an expression a composite type has looked that up.
    pub(super) fn shape_of(&self, record: &Expr) -> Option<Shape> {
        match record.ty {
            Type::Record => {
                self.shapes.get(usize::try_from(record.typmod).ok()?).map(|it| it.0.clone())
            }
            Type::Composite(relation) => Some(self.env.row_type(relation)?.shape.clone()),
            _ => None,
        }
    }

    pub(super) fn binary(&mut self, name: &str, left: Expr, right: Expr) -> Result<Expr> {
        let is_empty =
            |row: &Expr| matches!(&row.kind, Kind::Apply(Op::Row(_), fields) if fields.is_empty());
        refuse([(is_empty(&left) && is_empty(&right), "comparing rows of zero length")])?;
        if is_row(&left) && is_row(&right) {
            return self.compare_rows(name, into_fields(left), into_fields(right));
        }
        self.operator(name, vec![left, right])
    }

    /// Lets `build` use each of `values` more than once, though it is computed once.
    pub(super) fn sharing(
        &mut self,
        mut values: Vec<Expr>,
        build: impl FnOnce(&mut Self, Vec<Expr>) -> Result<Expr>,
    ) -> Result<Expr> {
        // A row constructor stays one, so that it is still compared field by field.
        fn parts(values: &mut [Expr]) -> impl Iterator<Item = &mut Expr> {
            values.iter_mut().flat_map(|value| match is_row(value) {
                true => value.args_mut(),
                false => std::slice::from_mut(value),
            })
        }
        if parts(&mut values).all(|part| part.is_cheap_to_repeat()) {
            return build(self, values);
        }
        let mut computed = Vec::new();
        for part in parts(&mut values).filter(|part| part.ty != Type::Unknown) {
            let subject = Expr::new(Kind::Subject, Type::Record);
            let field = Expr::apply(Op::Field(computed.len()), vec![subject], part.ty);
            let field = field.declared_as(self.shared_type(part)?).collated(part.collation);
            computed.push(std::mem::replace(part, field));
        }
        let (subject, body) = (self.row(computed), build(self, values)?);
        let declared = self.shared_type(&body)?;
        Ok(Expr::apply(Op::With, vec![subject, body], declared.ty).declared_as(declared))
    }

    /// A domain counts as its base type among operands, but the array of a domain is a type of its own.
    fn shared_type(&self, value: &Expr) -> Result<Declared> {
        let array = self.array_of_domain(value)?;
        Ok(array.unwrap_or((value.ty, value.typmod).into()))
    }

    /// The value's type, if that is the array of a domain, in a place where level 3 lost it.
    pub(super) fn array_of_domain(&self, value: &Expr) -> Result<Option<Declared>> {
        let array = value.declared().array_of_domain(&self.env.access().directory());
        revised(self.env, Level::FOURTH, array, || Ok(None))
    }

    pub(super) fn compare_rows(
        &mut self,
        name: &str,
        mut left: Vec<Expr>,
        right: Vec<Expr>,
    ) -> Result<Expr> {
        let width = left.len();
        if right.len() != width {
            return Err(sql_error!(SYNTAX_ERROR, "unequal number of entries in row expressions"));
        }
        let (strict, loose) = match name {
            "=" | "<>" => {
                let pairs = left.into_iter().zip(right);
                let terms = pairs.map(|(left, right)| self.operator(name, vec![left, right]));
                let junction = if name == "=" { Op::And } else { Op::Or };
                return Ok(all_of(terms.collect::<Result<_>>()?, junction));
            }
            "<" | "<=" => ("<", "<="),
            ">" | ">=" => (">", ">="),
            _ => return Err(SqlError::unsupported(format!("comparing rows with {name}"))),
        };
        self.deepen(2 * width)?;
        self.depth -= 2 * width;
        left.extend(right);
        // `a <= x AND (a < x OR the rest)`, whose first term an index can serve.
        self.sharing(left, |binder, fields| {
            let mut test = |name, at: usize| {
                binder.operator(name, vec![fields[at].clone(), fields[width + at].clone()])
            };
            let mut rest = test(name, width - 1)?;
            for at in (0..width - 1).rev() {
                let decided = Expr::test(Op::Or, [test(strict, at)?, rest]);
                rest = Expr::test(Op::And, [test(loose, at)?, decided]);
            }
            Ok(rest)
        })
    }

    /// `IS NOT DISTINCT FROM`.
    pub(super) fn not_distinct(&mut self, left: Expr, right: Expr) -> Result<Expr> {
        let is_null = |expr: &Expr| expr.as_constant().is_some_and(|value| value.is_null());
        if is_null(&left) || is_null(&right) {
            return Ok(Expr::test(Op::IsNull, [if is_null(&left) { right } else { left }]));
        }
        if is_row(&left) && is_row(&right) {
            let (left, right) = (into_fields(left), into_fields(right));
            if left.len() != right.len() {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "unequal number of entries in row expressions"
                ));
            }
            let terms = left.into_iter().zip(right).map(|(a, b)| self.not_distinct(a, b));
            return Ok(all_of(terms.collect::<Result<_>>()?, Op::And));
        }
        let args = vec![left, right];
        let function = self.find_operator("=", &args)?;
        let (args, _) =
            self.pass(args, function.signature(), (&function.arg_types, function.result))?;
        self.sharing(args, |_, args| {
            let nulls = args.iter().map(|arg| Expr::test(Op::IsNull, [arg.clone()]));
            let both_null = Expr::test(Op::And, nulls.collect::<Vec<_>>());
            Ok(Expr::test(Op::Coalesce, [apply_operator(function, args), both_null]))
        })
    }

    pub(super) fn null_if(&mut self, args: Vec<Expr>, written: ast::Span) -> Result<Expr> {
        let function = self.find_operator("=", &args)?;
        // The result has the type that the operator takes, which may be the array of a domain.
        let (typed, directory) =
            (args.iter().find(|it| it.ty != Type::Unknown), self.env.access().directory());
        let array = typed.and_then(|it| it.declared().array_of_domain(&directory));
        let array = array.filter(|it| it.ty == function.arg_types[0]);
        let array = revised(self.env, Level::FOURTH, array, || Result::<_>::Ok(None))?;
        // PostgreSQL has an operator for each pair of these.
        let is_time =
            |arg: &Expr| matches!(arg.ty, Type::Date | Type::Timestamp | Type::Timestamptz);
        let args = match args.iter().all(is_time)
            && args[0].ty != function.arg_types[0]
            && self.keeps_type(written, function.arg_types[0])
        {
            true => args,
            false => {
                self.pass(args, function.signature(), (&function.arg_types, function.result))?.0
            }
        };
        self.sharing(args, |binder, args| {
            let value = args[0].clone();
            let (ty, typmod) = (value.ty, value.typmod);
            let args = binder.coerce_each(args, &function.arg_types)?;
            let branches = vec![apply_operator(function, args), Expr::null(ty), value];
            Ok(Expr::apply(Op::Case, branches, ty)
                .declared_as(array.unwrap_or((ty, typmod).into())))
        })
    }

    pub(super) fn between(
        &mut self,
        [value, low, high]: [&ast::Expr; 3],
        negated: bool,
        symmetric: bool,
        written: &ast::Operands,
    ) -> Result<Expr> {
        let (names, junction, either) =
            if negated { (["<", ">"], Op::Or, Op::And) } else { ([">=", "<="], Op::And, Op::Or) };
        let values = vec![self.expr(value)?, self.expr(low)?, self.expr(high)?];
        let test = |binder: &mut Self, value: &Expr, bounds: &[Expr], order: [usize; 2]| {
            let mut terms = Vec::new();
            for ((name, at), (before, operator)) in
                names.into_iter().zip(order).zip([("OR", ">="), ("AND", "<=")])
            {
                let [value, bound] = [value, &bounds[at]].map(|it| binder.as_inferred(it.clone()));
                terms.push(binder.binary(name, value, bound)?);
                binder.note_term(before, (written.value, operator, &written.others[at..=at]));
            }
            Ok(Expr::test(junction.clone(), terms))
        };
        let bound = if symmetric {
            self.sharing(values, |binder, all| {
                let forward = test(binder, &all[0], &all[1..], [0, 1])?;
                Ok(Expr::test(either, [forward, test(binder, &all[0], &all[1..], [1, 0])?]))
            })
        } else {
            // The bounds are used once, and stay in sight of the planner.
            let (value, bounds) = (values[..1].to_vec(), &values[1..]);
            self.sharing(value, |binder, value| test(binder, &value[0], bounds, [0, 1]))
        };
        self.note_terms_of(written, negated);
        bound
    }

    /// A parameter as if it were written again here, with any base type that it has got since.
    fn as_inferred(&self, mut expr: Expr) -> Expr {
        if let (Kind::Param(at), Type::Unknown, Some(types)) =
            (&expr.kind, expr.ty, &self.parameters)
            && self
                .declared_parameters
                .get(*at)
                .copied()
                .flatten()
                .is_none_or(|it| it.domain.is_none())
        {
            expr.ty = types[*at];
        }
        expr
    }

    /// As in PostgreSQL, the items that read no column become one array if they share a type.
    pub(super) fn in_list(
        &mut self,
        value: &ast::Expr,
        list: &[ast::Expr],
        negated: bool,
        written: &ast::Operands,
    ) -> Result<Expr> {
        let (name, junction) = if negated { ("<>", Op::And) } else { ("=", Op::Or) };
        let (value, items) = (self.expr(value)?, self.exprs(list)?);
        let mut items: Vec<_> = items.into_iter().zip(written.others.iter().copied()).collect();
        let is_fixed = |item: &Expr| !item.reads(|slot| self.is_local(slot));
        let fixed_types = items.iter().filter(|it| is_fixed(&it.0)).map(|(item, _)| item.ty);
        let types: Vec<_> = [value.ty].into_iter().chain(fixed_types).collect();
        let converts =
            |to| types.iter().all(|ty| Cast::find(*ty, to, CastContext::Implicit).is_some());
        let common = common_type("IN", &types).ok().filter(|ty| converts(*ty));
        let mut array = None;
        if let Some(element) = common.filter(|ty| types.len() > 2 && !ty.is_row())
            && let Some(ty) = element.array()
        {
            let (fixed, spans): (Vec<_>, Vec<_>) =
                items.extract_if(.., |it| is_fixed(&it.0)).unzip();
            let fixed = fixed.into_iter().map(|item| self.coerce(item, element));
            array = Some((Expr::apply(Op::Array, fixed.collect::<Result<_>>()?, ty), spans));
        }
        if let Some((array, _)) = array.take_if(|_| items.is_empty()) {
            return self.compare_with_array(value, name, array, negated);
        }
        self.sharing(vec![value], |binder, value| {
            let mut terms = Vec::new();
            if let Some((array, spans)) = array {
                terms.push(binder.compare_with_array(value[0].clone(), name, array, negated)?);
                binder.note_term("OR", (written.value, "IN", &spans));
            }
            for (item, span) in items {
                terms.push(binder.binary(name, value[0].clone(), item)?);
                binder.note_term("OR", (written.value, "=", &[span]));
            }
            binder.note_terms_of(written, negated);
            Ok(all_of(terms, junction))
        })
    }

    /// `value op ANY (...)` or `value op ALL (...)`.
    pub(super) fn quantified(
        &mut self,
        value: &ast::Expr,
        name: &str,
        right: &ast::Expr,
        all: bool,
    ) -> Result<Expr> {
        if let ast::Expr::Subquery(ast::SubqueryKind::Scalar, query) = right {
            return self.compare_with_query(value, name, query, all);
        }
        let (value, array) = (self.expr(value)?, self.expr(right)?);
        self.compare_with_array(value, name, array, all)
    }

    pub(super) fn compare_with_array(
        &mut self,
        value: Expr,
        name: &str,
        array: Expr,
        all: bool,
    ) -> Result<Expr> {
        let element = match array.ty {
            Type::Unknown => Type::Unknown,
            other => other.element().ok_or_else(|| {
                sql_error!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side")
            })?,
        };
        let sides = [
            Expr::null(value.ty).collated(value.collation),
            Expr::null(element).collated(array.collation),
        ];
        let function = self.find_operator(name, &sides)?;
        if function.result != Type::Bool {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "op ANY/ALL (array) requires operator to yield boolean"
            ));
        }
        let (left, right) = (function.arg_types[0], function.arg_types[1]);
        let value = self.coerce(value, left)?;
        let array = if element == right { array } else { self.coerce(array, array_of(right)?)? };
        let operands = vec![Expr::new(Kind::Subject, left), Expr::new(Kind::Element, right)];
        // `<> ALL` is `NOT (= ANY)`, which a sorted set can answer.
        if all && function.comparison == Some(Comparison::Ne) {
            let test = Expr::test(Op::Compare(Comparison::Eq), operands);
            let any = Expr::test(Op::Quantified { all: false }, [value, array, test]);
            return Ok(any.negated_if(true));
        }
        Ok(Expr::test(Op::Quantified { all }, [value, array, apply_operator(function, operands)]))
    }

    /// LIKE, ILIKE or SIMILAR TO.
    pub(super) fn like(
        &mut self,
        kind: ast::LikeKind,
        negated: bool,
        [text, pattern]: [&ast::Expr; 2],
        escape: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let (text, mut args) = (self.expr(text)?, self.exprs([pattern].into_iter().chain(escape))?);
        let pattern = match (kind, escape) {
            (ast::LikeKind::Similar, _) => self.scalar("similar_to_escape", args)?,
            (_, Some(_)) => self.scalar("like_escape", args)?,
            (_, None) => args.swap_remove(0),
        };
        self.operator(kind.operator(negated), vec![text, pattern])
    }
}

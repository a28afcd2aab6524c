//! Conversions between types, and the inference of the types of parameters and literals.

use baton_catalog::Declared;
use baton_model::Level;
use baton_values::{
    Cast, CastContext, NO_TYPMOD, Oid, Result, SqlError, Type, Typmod, Value, common_type,
    format_type, revised, sql_error,
};

use super::domains::common_domain;
use super::{Binder, Bound};
use crate::plan::{Collated, Expr, Kind, Op};

impl Binder<'_, '_> {
    /// `None` if `context` allows no such conversion.
    pub(super) fn try_coerce(
        &mut self,
        expr: Expr,
        to: Type,
        context: CastContext,
    ) -> Result<Option<Expr>> {
        if expr.ty == to || to == Type::Any {
            return Ok(Some(expr));
        }
        let found = Cast::find(expr.ty, to, context).or(self.cast_to_parent(expr.ty, to)?);
        let Some(cast) = found else { return Ok(None) };
        self.look_up_rows_of(to)?;
        let collation = Collated::derived(to, [&expr]);
        let converted = match expr.kind {
            Kind::Apply(Op::Row(_), items) if let Type::Composite(relation) = to => {
                return self.composite(items, relation, context).map(Some);
            }
            Kind::Param(at) if expr.ty == Type::Unknown => {
                self.infer_parameter(at, to.into())?;
                Expr::new(Kind::Param(at), to)
            }
            Kind::Const(text) if expr.ty == Type::Unknown => {
                let env = self.env;
                let read = |text| cast.apply(env, text);
                Expr::constant(self.read_literal(text.0, (to, context), read)?, to)
            }
            kind if cast.is_identity() => Expr::new(kind, to),
            _ => Expr::apply(Op::Cast(cast), vec![expr], to),
        };
        self.constrain(converted.collated(collation), to.into()).map(Some)
    }

    /// A parameter has one type, and so one value. A domain and its base type are two, since one may round.
    fn infer_parameter(&mut self, at: usize, to: Declared) -> Result<()> {
        let declared = &mut self.declared_parameters;
        declared.resize(declared.len().max(at + 1), None);
        let known = *declared[at].get_or_insert(to);
        if (known.ty, known.domain) != (to.ty, to.domain) {
            let number = at + 1;
            let error = sql_error!(
                AMBIGUOUS_PARAMETER,
                "inconsistent types deduced for parameter ${number}"
            );
            let directory = self.env.access().directory();
            let name = |it: Declared| match it.domain.and_then(|oid| directory.domain(oid)) {
                Some(domain) => domain.name.to_string(),
                None => it.ty.to_string(),
            };
            return Err(error.with_detail(format!("{} versus {}", name(known), name(to))));
        }
        self.parameters.as_mut().expect("a parameter was accepted")[at] = to.ty;
        Ok(())
    }

    /// Converts implicitly, to the type that an overload or a common type calls for.
    pub(super) fn coerce(&mut self, expr: Expr, to: Type) -> Result<Expr> {
        self.note_conversion(&expr, to);
        let from = expr.ty;
        self.try_coerce(expr, to, CastContext::Implicit)?.ok_or_else(|| self.cannot_cast(from, to))
    }

    pub(super) fn coerce_each(&mut self, args: Vec<Expr>, types: &[Type]) -> Result<Vec<Expr>> {
        assert_eq!(args.len(), types.len(), "an overload has a type for each argument");
        args.into_iter().zip(types).map(|(arg, ty)| self.coerce(arg, *ty)).collect()
    }

    pub(super) fn cast(&mut self, expr: Expr, to: Declared) -> Result<Expr> {
        let from = expr.ty;
        self.convert(expr, to, CastContext::Explicit)?.ok_or_else(|| self.cannot_cast(from, to.ty))
    }

    fn cannot_cast(&self, from: Type, to: Type) -> SqlError {
        sql_error!(
            CANNOT_COERCE,
            "cannot cast type {} to {}",
            self.type_name(from),
            self.type_name(to)
        )
    }

    fn type_name(&self, ty: Type) -> String {
        format_type(self.env, ty, NO_TYPMOD)
    }

    /// Like [`Binder::try_coerce`], and then fits the value to `to`'s modifier and domain.
    pub(super) fn convert(
        &mut self,
        expr: Expr,
        to: Declared,
        context: CastContext,
    ) -> Result<Option<Expr>> {
        if to.domain.is_some() && expr.declared() == to {
            return Ok(Some(expr));
        }
        let expr = match (&expr.kind, expr.ty) {
            (&Kind::Param(at), Type::Unknown) if let Some(domain) = to.domain => {
                let value = self.parameter_of_domain(at, domain)?;
                return self.convert(value, to, context);
            }
            (_, from) if to.takes_as_input(from, &self.env.access().directory()) => match from {
                Type::Unknown => self.fitted_literal(expr, to, context)?,
                _ if context != CastContext::Explicit => return Ok(None),
                _ => {
                    let collation = Collated::derived(to.ty, [&expr]);
                    let read = Expr::apply(Op::Read(to), vec![expr], to.ty);
                    read.with_typmod(to.typmod).collated(collation)
                }
            },
            _ => expr,
        };
        let expr = self.bits_of_integer(expr, to, context)?;
        let Some(expr) = self.try_coerce(expr, to.ty, context)? else { return Ok(None) };
        self.constrain_parts(Expr { domain: None, ..fit(expr, to.typmod, context) }, to, true)
            .map(Some)
    }

    /// The length of a bit string steers which of an integer's bits it gets.
    fn bits_of_integer(&mut self, expr: Expr, to: Declared, context: CastContext) -> Result<Expr> {
        match (expr.ty.element().unwrap_or(expr.ty), to.ty) {
            (Type::Int4 | Type::Int8, Type::Bit)
                if context == CastContext::Explicit && expr.ty.is_integer() =>
            {
                self.scalar("bit", vec![expr, Expr::constant(to.typmod, Type::Int4)])
            }
            (Type::Int4 | Type::Int8, _) if to.typmod > 1 && to.ty.element() == Some(Type::Bit) => {
                Err(SqlError::unsupported("casting integers to an array of bit strings"))
            }
            _ => Ok(expr),
        }
    }

    /// From now on the parameter is a value of the domain, wherever it stands.
    fn parameter_of_domain(&mut self, at: usize, domain: Oid) -> Result<Expr> {
        let domain = self.env.access().directory().declared(domain).expect("it was just found");
        self.look_up_rows_of(domain.ty)?;
        self.infer_parameter(at, domain)?;
        self.parameter(at + 1)
    }

    /// Reads an untyped literal under `to`'s modifier. Not even an explicit cast cuts it short.
    pub(super) fn fitted_literal(
        &mut self,
        expr: Expr,
        to @ Declared { ty, typmod, .. }: Declared,
        context: CastContext,
    ) -> Result<Expr> {
        let (Some(text @ Value::Text(_)), 0..) = (expr.as_constant(), typmod) else {
            return Ok(expr);
        };
        let env = self.env;
        let read = |text: Value| to.read(env, text.as_str());
        let value = self.read_literal(text.clone(), (ty, context), read)?;
        Ok(Expr::constant(value, ty).with_typmod(typmod).collated(Collated::derived(ty, [&expr])))
    }

    /// Converts a value to a domain that its neighbours have, and that its own text doesn't name.
    pub(super) fn lend_domain(&mut self, expr: Expr, to: Declared) -> Result<Expr> {
        // Stored text records a literal with its base type, so it must be fitted by then.
        let start = self.open_literal(&expr).map(|(_, bytes)| bytes.start);
        let expr = match expr.ty {
            Type::Unknown => self.fitted_literal(expr, to, CastContext::Implicit)?,
            _ => self.reread_intervals(expr, to)?,
        };
        let value = self.assign(expr, to, "?")?;
        start.into_iter().for_each(|start| self.keep_domain_of_literal(start, to));
        Ok(value)
    }

    /// Converts a value that is stored in a column, which `target` describes in an error.
    pub(super) fn assign(&mut self, expr: Expr, to: Declared, target: &str) -> Result<Expr> {
        let from = expr.ty;
        self.convert(expr, to, CastContext::Assignment)?.ok_or_else(|| {
            let (ty, from) = (self.type_name(to.ty), self.type_name(from));
            sql_error!(
                DATATYPE_MISMATCH,
                "column \"{target}\" is of type {ty} but expression is of type {from}"
            )
            .with_hint("You will need to rewrite or cast the expression.")
        })
    }

    /// Converts the argument of `construct`, such as WHERE or LIMIT, to the type that it takes.
    pub(super) fn argument(&mut self, expr: Expr, ty: Type, construct: &str) -> Result<Expr> {
        let from = expr.ty;
        self.try_coerce(expr, ty, CastContext::Assignment)?.ok_or_else(|| {
            sql_error!(
                DATATYPE_MISMATCH,
                "argument of {construct} must be type {ty}, not type {from}"
            )
        })
    }

    /// Converts the branches of `construct` to one type. They keep a modifier or a domain that they all have.
    pub(super) fn unify(&mut self, construct: &str, mut exprs: Vec<&mut Expr>) -> Result<Declared> {
        let ty = common_type(construct, &exprs.iter().map(|expr| expr.ty).collect::<Vec<_>>())?;
        self.note_unified(ty, exprs.len());
        // A domain counts as its base type here, but the array of a domain is a type of its own.
        let directory = self.env.access().directory();
        let array_of = |branch: Option<&&mut Expr>| {
            branch.filter(|it| it.ty == ty)?.declared().array_of_domain(&directory)
        };
        let leading = exprs.iter().find(|it| it.ty == ty && self.open_literal(it).is_none());
        let before = || Result::<_>::Ok(array_of(exprs.iter().find(|it| it.ty != Type::Unknown)));
        let array = revised(self.env, Level::FOURTH, array_of(leading), before)?;
        for expr in &mut exprs {
            **expr = match array {
                Some(array) if expr.declared().array_of_domain(&directory) != Some(array) => {
                    let is_empty = |it: &Value| it.is_null() || *it == Value::from("{}");
                    if array.typmod != NO_TYPMOD && !expr.as_constant().is_some_and(is_empty) {
                        self.env.note_revised(Level::THIRD);
                    }
                    self.lend_domain(expr.take(), array)?
                }
                _ => self.coerce(expr.take(), ty)?,
            };
        }
        let is_shapeless = |expr: &&&mut Expr| ty == Type::Record && expr.as_constant().is_some();
        let mut shaped = exprs.iter().filter(|expr| !is_shapeless(expr));
        let Some(first) = shaped.next() else { return Ok(ty.into()) };
        let typmod = match self.shape_of(first).filter(|_| ty == Type::Record) {
            _ if shaped.clone().all(|other| other.typmod == first.typmod) => first.typmod,
            // They differ only in the domains of their fields.
            Some(shape) if shaped.all(|other| self.shape_of(other).as_ref() == Some(&shape)) => {
                self.shape_typmod(&shape, &[])
            }
            _ => NO_TYPMOD,
        };
        let domain = common_domain(exprs.iter().map(|expr| &**expr));
        Ok(Declared { ty, typmod, domain: domain.or(array.and_then(|it| it.domain)) })
    }

    /// Takes a value whose place gives it no type as text.
    pub(super) fn known(&mut self, expr: Expr) -> Result<Expr> {
        if expr.ty == Type::Unknown { self.coerce(expr, Type::Text) } else { Ok(expr) }
    }

    pub(super) fn resolve_unknowns(&mut self, bound: &mut Bound) -> Result<()> {
        for column in &mut bound.columns {
            column.expr = self.known(column.expr.take())?;
        }
        Ok(())
    }

    /// Like [`Binder::known`], for a value that is sorted or grouped.
    pub(super) fn comparable(&mut self, expr: Expr) -> Result<Expr> {
        let (ty, is_ordered) = (expr.ty, expr.ty.is_ordered());
        if !is_ordered {
            return Err(sql_error!(
                UNDEFINED_FUNCTION,
                "could not identify an equality or ordering operator for type {ty}"
            ));
        }
        self.known(expr)
    }
}

pub(super) fn fit(expr: Expr, typmod: Typmod, context: CastContext) -> Expr {
    match expr.ty {
        Type::Record => expr,
        _ if typmod == NO_TYPMOD || typmod == expr.typmod => expr.with_typmod(typmod),
        _ if baton_host::planted!("values-are-not-fitted") => expr.with_typmod(typmod),
        ty => Expr::apply(Op::Fit(ty, typmod, context), vec![expr], ty).with_typmod(typmod),
    }
}

pub(super) fn types_of(exprs: &[Expr]) -> Vec<Type> {
    exprs.iter().map(|expr| expr.ty).collect()
}

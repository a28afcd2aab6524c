//! Function calls, and the forms of SQL's own syntax that stand for them.

use baton_values::{
    Function, FunctionKind, NO_TYPMOD, Result, SetFunction, Signature, SqlError, SqlState, Text,
    Type, function_kind, parse_type, resolve_overload, sql_error,
};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::coerce::types_of;
use super::expr::qualifier;
use super::scope::Source;
use super::{Binder, Place, qualified_name, refuse, window};
use crate::plan::{Expr, Op, SetCall, Shape, SubqueryKind};

const MAX_ARGUMENTS: usize = 100;

/// A call, with the clauses that only aggregates and window functions may have.
pub(super) struct Call<'x> {
    pub name: Text,
    /// Empty for `*`.
    pub args: &'x [FunctionArg],
    pub star: bool,
    pub distinct: bool,
    pub order: &'x [ast::OrderByExpr],
    pub within_group: &'x [ast::OrderByExpr],
    pub filter: Option<&'x ast::Expr>,
}

/// A built-in function's name, without its schema.
pub(super) fn function_name(object: &ast::ObjectName) -> Result<Text> {
    match qualified_name(object)? {
        (Some(schema), _) if schema != "pg_catalog" && schema != "information_schema" => {
            Err(sql_error!(UNDEFINED_FUNCTION, "function {object} does not exist"))
        }
        (_, name) => Ok(name),
    }
}

impl Binder<'_, '_> {
    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Expr> {
        let ast::Function {
            name,
            uses_odbc_syntax,
            parameters,
            args,
            within_group,
            filter,
            null_treatment,
            over,
        } = function;
        refuse([
            (*uses_odbc_syntax, "ODBC's call syntax"),
            (*parameters != FunctionArguments::None, "a parametric function"),
            (!within_group.is_empty() && over.is_some(), "WITHIN GROUP with OVER"),
            (null_treatment.is_some(), "IGNORE NULLS"),
        ])?;
        let name = function_name(name)?;
        let ast::FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
            FunctionArguments::List(list) => list,
            FunctionArguments::Subquery(query) if name == "array" => {
                return self.subquery(query, SubqueryKind::Array);
            }
            FunctionArguments::None if let Some(value) = self.keyword_function(&name)? => {
                return Ok(value);
            }
            _ => return Err(sql_error!(SYNTAX_ERROR, "syntax error in the call of {name}")),
        };
        let order = match &clauses[..] {
            [] => &[][..],
            [ast::FunctionArgumentClause::OrderBy(order)] => order,
            [.., other] => return Err(SqlError::unsupported(format!("{other} in a call"))),
        };
        let star = matches!(args[..], [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]);
        let call = Call {
            name,
            args: if star { &[] } else { args },
            star,
            distinct: *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct),
            order,
            within_group,
            filter: filter.as_deref(),
        };
        match (over, function_kind(&call.name)) {
            (Some(over), _) => self.window_call(&call, over),
            (None, Some(FunctionKind::Aggregate)) => self.aggregate_call(&call),
            (None, _) => self.plain_call(&call),
        }
    }

    pub(super) fn arguments(&mut self, args: &[FunctionArg]) -> Result<Vec<Expr>> {
        let bind = |arg: &FunctionArg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.expr(expr),
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => {
                self.whole_row(&qualifier(table)?)
            }
            FunctionArg::Unnamed(_) => {
                Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"*\""))
            }
            FunctionArg::Named { .. } | FunctionArg::ExprNamed { .. } => {
                Err(SqlError::unsupported("a named argument"))
            }
        };
        args.iter().map(bind).collect()
    }

    fn plain_call(&mut self, call: &Call) -> Result<Expr> {
        let Call { name, args, star, distinct, order, within_group, filter } = call;
        refuse([(!within_group.is_empty(), "WITHIN GROUP after this function")])?;
        if window::is_window_function(name) {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "window function {name} requires an OVER clause"
            ));
        }
        let mut args = match name.as_str() {
            "make_interval" => self.make_interval_arguments(args)?,
            "row" => self.row_arguments(args)?,
            _ => self.arguments(args)?,
        };
        if *star || *distinct || !order.is_empty() || filter.is_some() {
            self.scalar(name, args)?;
            return Err(sql_error!(WRONG_OBJECT_TYPE, "{name} is not an aggregate function"));
        }
        let op = match (name.as_str(), &args[..]) {
            ("row", _) => return Ok(self.row(args)),
            ("nullif", [_, _]) => return self.null_if(args),
            ("coalesce", [_, ..]) => {
                self.no_set_functions(&args, "COALESCE")?;
                Op::Coalesce
            }
            ("greatest", [_, ..]) => Op::Greatest,
            ("least", [_, ..]) => Op::Least,
            ("nullif" | "coalesce" | "greatest" | "least", _) => {
                return Err(sql_error!(SYNTAX_ERROR, "wrong number of arguments for {name}"));
            }
            ("grouping", _) => return Err(SqlError::unsupported("GROUPING")),
            ("pg_typeof", [arg]) => return Ok(Expr::constant(arg.ty.oid(), Type::RegType)),
            ("current_timestamp" | "localtimestamp" | "localtime" | "current_time", [digits]) => {
                return self.time_with_precision(name, digits);
            }
            _ if function_kind(name) == Some(FunctionKind::Set) => {
                return self.set_call_in_expression(name, args);
            }
            _ => return self.scalar_or_cast(name, args),
        };
        let (ty, typmod) = self.unify(&name.to_uppercase(), args.iter_mut().collect())?;
        if op != Op::Coalesce {
            self.comparable(Expr::null(ty))?;
            ty.require_meaningful_order()?;
        }
        Ok(Expr::apply(op, args, ty).with_typmod(typmod))
    }

    fn row_arguments(&mut self, args: &[FunctionArg]) -> Result<Vec<Expr>> {
        let item = |arg: &FunctionArg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr.clone()),
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => {
                let star = ast::helpers::attached_token::AttachedToken::empty();
                Ok(ast::Expr::QualifiedWildcard(table.clone(), star))
            }
            other => Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"{other}\"")),
        };
        self.row_items(&args.iter().map(item).collect::<Result<Vec<_>>>()?, Self::expr)
    }

    /// The one everyday function that is called with named arguments.
    fn make_interval_arguments(&mut self, args: &[FunctionArg]) -> Result<Vec<Expr>> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let positional =
            args.iter().take_while(|arg| matches!(arg, FunctionArg::Unnamed(_))).count();
        let mut bound: Vec<_> =
            self.arguments(&args[..positional])?.into_iter().map(Some).collect();
        bound.resize(positional.max(NAMES.len()), None);
        for arg in &args[positional..] {
            let (FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), operator: _ }
            | FunctionArg::ExprNamed {
                name: ast::Expr::Identifier(name),
                arg: FunctionArgExpr::Expr(value),
                operator: _,
            }) = arg
            else {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "positional argument cannot follow named argument"
                ));
            };
            let at = NAMES.iter().position(|known| super::name(name) == *known);
            let Some(at) = at.filter(|at| bound[*at].is_none()) else {
                return Err(sql_error!(UNDEFINED_FUNCTION, "make_interval can't take {name} here"));
            };
            bound[at] = Some(self.expr(value)?);
        }
        Ok(bound.into_iter().map(|arg| arg.unwrap_or(Expr::constant(0, Type::Int4))).collect())
    }

    /// A call, or failing that a cast that is written as one: `int4(x)`.
    fn scalar_or_cast(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        if args.len() == 1
            && function_kind(name).is_none()
            && let Some(ty) = Type::BUILT_IN.iter().find(|ty| ty.name() == name)
        {
            return self.cast(args.swap_remove(0), (*ty, NO_TYPMOD));
        }
        self.scalar(name, args)
    }

    /// A function of the session's, or else of the values crate.
    pub(super) fn scalar(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        if args.len() > MAX_ARGUMENTS {
            return Err(sql_error!(
                TOO_MANY_ARGUMENTS,
                "cannot pass more than {MAX_ARGUMENTS} arguments to a function"
            ));
        }
        self.sequence_argument(name, &mut args)?;
        let (types, functions) = (types_of(&args), self.env.functions(name));
        if !functions.is_empty() {
            let signatures = functions.iter().map(|function| Signature {
                params: function.params,
                result: function.result,
                variadic: false,
            });
            match resolve_overload(name, &types, &signatures.collect::<Vec<_>>()) {
                Ok(chosen) => {
                    let args = self.coerce_each(args, &chosen.arg_types)?;
                    let op = Op::Session(functions[chosen.index]);
                    return Ok(Expr::apply(op, args, chosen.result));
                }
                Err(error) if error.state != SqlState::UNDEFINED_FUNCTION => return Err(error),
                Err(error) if function_kind(name).is_none() => return Err(error),
                Err(_) => {}
            }
        }
        let function = Function::scalar(name, &types)?;
        let (args, result) = (self.coerce_each(args, &function.arg_types)?, function.result);
        Ok(Expr::apply(Op::Call(Box::new(function)), args, result))
    }

    /// The functions that are written without parentheses.
    pub(super) fn keyword_function(&mut self, keyword: &str) -> Result<Option<Expr>> {
        let name = match keyword {
            "current_timestamp" => "now",
            "current_catalog" => "current_database",
            "current_role" | "user" => "current_user",
            "current_date" | "localtime" | "localtimestamp" | "current_user" | "session_user"
            | "current_schema" => keyword,
            "current_time" => return Err(SqlError::unsupported("time with time zone")),
            _ => return Ok(None),
        };
        self.scalar(name, Vec::new()).map(Some)
    }

    fn time_with_precision(&mut self, keyword: &str, digits: &Expr) -> Result<Expr> {
        let malformed = || sql_error!(SYNTAX_ERROR, "the precision of {keyword} must be a number");
        let digits =
            digits.as_constant().filter(|_| digits.ty == Type::Int4).ok_or_else(malformed)?;
        let time = self.keyword_function(keyword)?.ok_or_else(malformed)?;
        let target = parse_type(&format!("{}({})", time.ty.name(), digits.as_int()))?;
        self.cast(time, target.ok_or_else(malformed)?)
    }

    /// A call of a set-returning function, and a stand-in that has the type of its rows.
    pub(super) fn set_call(&mut self, name: &str, args: Vec<Expr>) -> Result<(SetCall, Expr)> {
        let function = SetFunction::resolve(name, &types_of(&args))?;
        let args = self.coerce_each(args, &function.arg_types)?;
        let mut row = Expr::null(function.result);
        if function.columns.len() > 1 {
            let columns = function.columns.iter();
            let shape: Shape = columns.map(|(name, ty)| (Text::from(*name), *ty)).collect();
            row.typmod = self.shape_typmod(&shape);
        }
        Ok((SetCall { function, args }, row))
    }

    fn set_call_in_expression(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        let place = self.level().place;
        if !matches!(place, Place::Select | Place::GroupBy | Place::SingleRow) {
            let place = place.name();
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "set-returning functions are not allowed in {place}"
            ));
        }
        let (call, row) = self.set_call(name, args)?;
        let is_volatile = call.args.iter().any(Expr::is_volatile);
        let same = self.level().calls.sets.iter().find(|(_, other)| !is_volatile && *other == call);
        let slot = same.map(|(slot, _)| *slot).unwrap_or_else(|| {
            let slot = self.new_slot(Source::SetFunction);
            self.level().calls.sets.push((slot, call));
            slot
        });
        Ok(Expr::slot(slot, row.ty).with_typmod(row.typmod))
    }

    pub(super) fn no_set_functions(&self, args: &[Expr], construct: &str) -> Result<()> {
        if args.iter().any(|arg| self.reads_local(arg, Source::SetFunction)) {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "set-returning functions are not allowed in {construct}"
            ));
        }
        Ok(())
    }

    /// EXTRACT, TRIM and the like.
    pub(super) fn special_form(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        let args = match expr {
            AtTimeZone { timestamp, time_zone } => self.exprs([&**time_zone, timestamp])?,
            Extract { field, syntax: _, expr } => {
                let field = field.to_string().trim_matches(['\'', '"']).to_lowercase();
                vec![Expr::constant(field, Type::Text), self.expr(expr)?]
            }
            Ceil { expr, field } | Floor { expr, field } => {
                let plain = ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime);
                if *field != plain {
                    return Err(sql_error!(UNDEFINED_FUNCTION, "ceil and floor take one argument"));
                }
                vec![self.expr(expr)?]
            }
            Position { expr, r#in } => self.exprs([&**r#in, expr])?,
            Substring { expr, substring_from, substring_for, special: _, shorthand: _ } => {
                let parts = [expr].into_iter().chain(substring_from).chain(substring_for);
                let mut args = self.exprs(parts.map(|part| &**part))?;
                if substring_from.is_none() && substring_for.is_some() {
                    args[1] = self.cast(args[1].take(), (Type::Int4, NO_TYPMOD))?;
                    args.insert(1, Expr::constant(1, Type::Int4));
                }
                args
            }
            Trim { trim_where: _, trim_what, expr, trim_characters } => {
                let characters =
                    trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.exprs([&**expr].into_iter().chain(characters))?
            }
            Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                let parts = [expr, overlay_what, overlay_from].into_iter().chain(overlay_for);
                self.exprs(parts.map(|part| &**part))?
            }
            _ => Vec::new(),
        };
        self.scalar(special_form_name(expr).expect("it is a special form"), args)
    }
}

/// The function that a special form stands for.
pub(super) fn special_form_name(expr: &ast::Expr) -> Option<&'static str> {
    use ast::Expr::*;
    Some(match expr {
        AtTimeZone { .. } => "timezone",
        Extract { .. } => "extract",
        Ceil { .. } => "ceil",
        Floor { .. } => "floor",
        Position { .. } => "position",
        Substring { shorthand: true, .. } => "substr",
        Substring { .. } => "substring",
        Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => "ltrim",
        Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => "rtrim",
        Trim { .. } => "btrim",
        Overlay { .. } => "overlay",
        _ => return None,
    })
}

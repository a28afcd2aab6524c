//! Function calls.

use baton_catalog::Declared;
use baton_syntax::Name;
use baton_syntax::ast::{self, Call, CallForm};
use baton_values::{
    Cast, CastContext, Function, FunctionKind, Result, SetFunction, SqlError, SqlState, Text, Type,
    Value, function_kind, parse_type, resolve_overload, sql_error,
};

use super::coerce::types_of;
use super::routine::Callee;
use super::scope::Source;
use super::{Binder, Place, refuse, window};
use crate::plan::{Collated, Expr, Kind, Op, SetCall, Shape};

const MAX_ARGUMENTS: usize = 100;

pub(super) fn check_count(args: &[Expr]) -> Result<()> {
    if args.len() > MAX_ARGUMENTS {
        return Err(sql_error!(
            TOO_MANY_ARGUMENTS,
            "cannot pass more than {MAX_ARGUMENTS} arguments to a function"
        ));
    }
    Ok(())
}

fn require_row(function: &str, ty: Type) -> Result<()> {
    ty.is_row().then_some(()).ok_or_else(|| {
        sql_error!(DATATYPE_MISMATCH, "first argument of {function} must be a row type")
    })
}

/// The session's functions that return sets. It gives each as an array.
const SESSION_SETS: [&str; 2] = ["pg_listening_channels", "pg_get_publication_tables"];

/// The columns of the session's functions that return rows.
pub(super) fn session_shape(function: &str) -> Option<Shape> {
    let columns: &[(&str, Type)] = match function {
        "pg_create_logical_replication_slot" => &[("slot_name", Type::Name), ("lsn", Type::PgLsn)],
        "pg_replication_slot_advance" => &[("slot_name", Type::Name), ("end_lsn", Type::PgLsn)],
        "pg_get_publication_tables" => {
            &[("relid", Type::Oid), ("attrs", Type::Int2Vector), ("qual", Type::NodeTree)]
        }
        _ => return None,
    };
    Some(columns.iter().map(|(name, ty)| (Text::from(*name), *ty)).collect())
}

/// A result of such a function.
pub fn session_row(function: &str, fields: Vec<Value>) -> Value {
    Value::record(session_shape(function).expect("it returns rows"), fields)
}

pub(super) fn returns_set(name: &str) -> bool {
    function_kind(name) == Some(FunctionKind::Set) || SESSION_SETS.contains(&name)
}

/// Whether it makes JSON or text of a row that it is given, and so passes on none of its fields.
fn renders_rows(name: &str) -> bool {
    let makes_json = name.contains("json") && !name.contains("populate");
    (makes_json || ["concat", "concat_ws", "format"].contains(&name))
        && function_kind(name).is_some()
}

/// Whether a built-in function of this name belongs to `information_schema`, and not to `pg_catalog`.
pub(super) fn is_of_information_schema(name: &str) -> bool {
    name.starts_with("_pg_")
}

/// A built-in function's name, without its schema.
pub(super) fn function_name(name: &Name) -> Result<&str> {
    match name.qualifier() {
        None | Some("pg_catalog" | "information_schema") => Ok(&name.name),
        Some(_) => Err(sql_error!(UNDEFINED_FUNCTION, "function {name} does not exist")),
    }
}

impl Binder<'_, '_> {
    pub(super) fn function(&mut self, call: &Call) -> Result<Expr> {
        if self.takes_rows_apart && renders_rows(&call.name.name) {
            return self.taking_rows_apart(false, |it| it.function(call));
        }
        let args = match self.callee(call)? {
            Callee::Routine(routine) => return self.routine_in_expression(routine),
            Callee::BuiltIn(args) => args,
        };
        if let Some(ty) = self.called_type(call) {
            return self.cast_to_called(call, &ty);
        }
        let name = function_name(&call.name)?;
        refuse([(!call.within_group.is_empty() && call.over.is_some(), "WITHIN GROUP with OVER")])?;
        match (call.form, &call.over) {
            (CallForm::Keyword, _) => self.keyword_function(name, call.args.first()),
            (CallForm::Special, _) => self.special_call(name, call),
            (CallForm::Plain, Some(over)) => self.window_call(call, over),
            (CallForm::Plain, None) => match function_kind(name) {
                Some(FunctionKind::Aggregate) => self.aggregate_call(call),
                _ => self.plain_call(name, call, args),
            },
        }
    }

    /// The user's type that a call names, if it has the form of a cast and no function has that name.
    pub(super) fn called_type(&mut self, call: &Call) -> Option<ast::TypeName> {
        let is_function =
            |name| function_kind(name).is_some() || !self.env.functions(name).is_empty();
        let is_plain =
            call.form == CallForm::Plain && call.over.is_none() && !call.has_aggregate_clause();
        if !is_plain
            || call.args.len() != 1
            || !call.arg_names.is_empty()
            || function_name(&call.name).is_ok_and(is_function)
        {
            return None;
        }
        let base = ast::BaseType::Named(call.name.clone(), call.span);
        let ty = ast::TypeName { base, modifiers: Vec::new(), is_array: false };
        let is_castable = |it: Declared| it.domain.is_some() || matches!(it.ty, Type::Enum(_));
        // A domain's check runs code, so a temporary one needs its schema, as a temporary function does.
        let is_hidden = |it: &Declared| {
            call.name.schema.is_none()
                && it.object().is_some_and(baton_catalog::Schema::is_temporary)
        };
        self.type_as_recorded(&ty).is_ok_and(|it| is_castable(it) && !is_hidden(&it)).then_some(ty)
    }

    fn cast_to_called(&mut self, call: &Call, ty: &ast::TypeName) -> Result<Expr> {
        let (value, Declared { ty: to, .. }) =
            (self.expr(&call.args[0])?, self.type_as_recorded(ty)?);
        if value.ty != to && Cast::find(value.ty, to, CastContext::Explicit).is_none() {
            return self.scalar_or_cast(function_name(&call.name)?, vec![value]);
        }
        let target = self.written_type(ty)?;
        self.cast(value, target)
    }

    pub(super) fn arguments(&mut self, call: &Call) -> Result<Vec<Expr>> {
        if call.name.name == "make_interval" {
            return self.make_interval_arguments(call);
        }
        refuse([(!call.arg_names.is_empty(), "a named argument")])?;
        self.written_arguments(call)
    }

    pub(super) fn written_arguments(&mut self, call: &Call) -> Result<Vec<Expr>> {
        let mut args = self.exprs(&call.args)?;
        // JDBC sends a parameter of type `void` for the result of `{? = call f(?)}`.
        args.retain(|arg| !(arg.ty == Type::Void && matches!(arg.kind, Kind::Param(_))));
        Ok(args)
    }

    /// `args` are the call's, if they have been bound already.
    fn plain_call(&mut self, name: &str, call: &Call, args: Option<Vec<Expr>>) -> Result<Expr> {
        refuse([(!call.within_group.is_empty(), "WITHIN GROUP after this function")])?;
        if window::is_window_function(name) {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "window function {name} requires an OVER clause"
            ));
        }
        let args = args.map_or_else(|| self.arguments(call), Ok)?;
        if call.has_aggregate_clause() {
            self.scalar(name, args)?;
            return Err(sql_error!(WRONG_OBJECT_TYPE, "{name} is not an aggregate function"));
        }
        match (name, &args[..]) {
            ("pg_terminate_backend", [_, _]) => {
                Err(SqlError::unsupported("pg_terminate_backend with a timeout"))
            }
            ("pg_typeof", [arg]) => {
                let ty = Expr::constant(arg.declared().oid(), Type::RegType);
                // The argument is computed for its effects and its errors.
                Ok(match arg.kind {
                    Kind::Apply(..) | Kind::Subquery(_) => {
                        Expr::apply(Op::With, vec![arg.clone(), ty], Type::RegType)
                    }
                    _ => ty,
                })
            }
            _ if call.is_variadic && function_kind(name) == Some(FunctionKind::Scalar) => {
                self.spread(name, args)
            }
            _ if returns_set(name) => {
                self.require_place_for_set()?;
                let (call, row) = self.set_call(name, args)?;
                Ok(self.set_in_expression(call, &row))
            }
            (_, [row]) if let Some(field) = self.called_column(name, call, row)? => Ok(field),
            _ => self.scalar_or_cast(name, args),
        }
    }

    /// In stored text, `column(row)` goes by the names that the text knows, as `(row).column` does.
    fn called_column(&mut self, name: &str, call: &Call, row: &Expr) -> Result<Option<Expr>> {
        let is_such = self.stored.is_some()
            && matches!(row.kind, Kind::Apply(Op::WholeRow(_), _))
            && matches!(call.args[0].unnested(), ast::Expr::Column(_) | ast::Expr::Star(..))
            && Type::BUILT_IN.iter().all(|ty| ty.name() != name)
            && self.lacks_function(name, row);
        if !is_such {
            return Ok(None);
        }
        let row = self.taken_apart(&call.args[0])?;
        self.note_called_field(&row, call);
        // A check from release 0.7 or earlier has no record of the name.
        Ok(self.field(&row, name).ok())
    }

    fn lacks_function(&self, name: &str, arg: &Expr) -> bool {
        function_kind(name).is_none() && self.env.functions(name).is_empty()
            || arg.ty.is_row() && Function::scalar(name, &[arg.ty]).is_err()
    }

    /// COALESCE, TRIM and the like.
    fn special_call(&mut self, name: &str, call: &Call) -> Result<Expr> {
        let mut args = self.exprs(&call.args)?;
        let op = match name {
            "coalesce" => self.no_set_functions(&args, "COALESCE").map(|()| Op::Coalesce)?,
            "greatest" => Op::Greatest,
            "least" => Op::Least,
            "nullif" => return self.null_if(args, call.span),
            _ => return self.scalar(name, args),
        };
        let common @ Declared { ty, .. } =
            self.unify(&name.to_uppercase(), args.iter_mut().collect())?;
        if op != Op::Coalesce {
            self.comparable(Expr::null(ty))?;
            self.require_like_records(&args)?;
            ty.require_meaningful_order()?;
        }
        Ok(Expr::apply(op, args, ty).declared_as(common))
    }

    /// The one everyday function that is called with named arguments.
    fn make_interval_arguments(&mut self, call: &Call) -> Result<Vec<Expr>> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let (positional, named) = call.args.split_at(call.args.len() - call.arg_names.len());
        let mut bound: Vec<_> = self.exprs(positional)?.into_iter().map(Some).collect();
        bound.resize(positional.len().max(NAMES.len()), None);
        for (name, value) in call.arg_names.iter().zip(named) {
            let at = NAMES.iter().position(|known| name == known);
            let Some(at) = at.filter(|at| bound[*at].is_none()) else {
                return Err(sql_error!(UNDEFINED_FUNCTION, "make_interval can't take {name} here"));
            };
            bound[at] = Some(self.expr(value)?);
        }
        Ok(bound.into_iter().map(|arg| arg.unwrap_or(Expr::constant(0, Type::Int4))).collect())
    }

    /// A call, or failing that a cast that is written as one: `int4(x)`.
    fn scalar_or_cast(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        // A type that shares its name with a function, as `text` does, still takes an enum's label.
        if let [arg] = &args[..]
            && let Some(ty) = Type::BUILT_IN.iter().find(|ty| ty.name() == name)
            && (function_kind(name).is_none()
                || matches!(arg.ty, Type::Enum(_))
                    && Cast::find(arg.ty, *ty, CastContext::Explicit).is_some())
        {
            return self.cast(args.swap_remove(0), (*ty).into());
        }
        if let ([_], None) = (&args[..], function_kind(name))
            && self.env.functions(name).is_empty()
        {
            // This refuses the name of a type that Baton lacks.
            parse_type(name)?;
        }
        // Where no function fits, `column(row)` is another way to write `row.column`.
        if let [arg] = &args[..]
            && self.lacks_function(name, arg)
            && let Ok(field) = self.field(arg, name)
        {
            return Ok(field);
        }
        self.scalar(name, args)
    }

    /// A function of the session's, or else of the values crate.
    pub(super) fn scalar(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        check_count(&args)?;
        self.sequence_argument(name, &mut args)?;
        let (types, functions) = (types_of(&args), self.env.functions(name));
        if !functions.is_empty() {
            let signatures = functions.iter().map(|function| function.signature());
            match resolve_overload(name, &types, &signatures.collect::<Vec<_>>()) {
                Ok(chosen) => {
                    self.require_released(name, functions[chosen.index].params)?;
                    let args = self.coerce_each(args, &chosen.arg_types)?;
                    let op = Op::Session(functions[chosen.index]);
                    let shape = session_shape(name).filter(|_| chosen.result == Type::Record);
                    let typmod =
                        shape.map_or(baton_values::NO_TYPMOD, |it| self.shape_typmod(&it, &[]));
                    return Ok(Expr::apply(op, args, chosen.result).with_typmod(typmod));
                }
                Err(error) if error.state != SqlState::UNDEFINED_FUNCTION => return Err(error),
                Err(error) if function_kind(name).is_none() => return Err(error),
                Err(_) => {}
            }
        }
        self.built_in_call(Function::scalar(name, &types)?, args)
    }

    /// A call of a built-in function, with `VARIADIC` before its last argument.
    pub(super) fn spread(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        self.built_in_call(Function::spread(name, &types_of(&args))?, args)
    }

    fn built_in_call(&mut self, function: Function, args: Vec<Expr>) -> Result<Expr> {
        let (name, function) = (function.name, function.with_ctype(|| self.ctype(&args)));
        self.require_released(name, function.signature().params)?;
        if !self.was_accepted_before() {
            function.require_supported()?;
        }
        let first = args.first().map(Expr::declared);
        let (args, result) =
            self.pass(args, function.signature(), (&function.arg_types, function.result))?;
        let value = Expr::apply(Op::Call(Box::new(function)), args, result.ty).declared_as(result);
        if let Some(row) = first.filter(|_| name.ends_with("_populate_record")) {
            require_row(name, result.ty)?;
            self.constrain(value, row)
        } else {
            Ok(value)
        }
    }

    /// The functions that are written without parentheses, unless they are given a precision.
    fn keyword_function(&mut self, keyword: &str, precision: Option<&ast::Expr>) -> Result<Expr> {
        let name = match keyword {
            "current_timestamp" => "now",
            "current_catalog" => "current_database",
            "current_role" | "user" => "current_user",
            "current_time" => return Err(SqlError::unsupported("time with time zone")),
            _ => keyword,
        };
        let value = self.scalar(name, Vec::new())?;
        let Some(ast::Expr::Literal(ast::Literal::Number(digits))) = precision else {
            return Ok(value);
        };
        let target = parse_type(&format!("{}({digits})", value.ty.name()))?;
        self.cast(value, target.expect("a time takes a precision").into())
    }

    /// A call of a set-returning function, and a stand-in that has the type of its rows.
    pub(super) fn set_call(&mut self, name: &str, args: Vec<Expr>) -> Result<(SetCall, Expr)> {
        if SESSION_SETS.contains(&name) {
            let array = self.scalar(name, args)?;
            let (call, mut row) = self.set_call("unnest", vec![array])?;
            row.typmod = session_shape(name).map_or(row.typmod, |it| self.shape_typmod(&it, &[]));
            return Ok((call, row));
        }
        let function =
            SetFunction::resolve(name, &types_of(&args))?.with_ctype(|| self.ctype(&args));
        self.require_released(function.name, function.signature().params)?;
        let first = args.first().map(Expr::declared);
        let (args, result) =
            self.pass(args, function.signature(), (&function.arg_types, function.result))?;
        let mut row = Expr::null(result.ty)
            .declared_as(result)
            .collated(Collated::derived(function.result, &args));
        if let Some(declared) = first.filter(|_| name.ends_with("_populate_recordset")) {
            require_row(name, row.ty)?;
            refuse([(
                self.constrain(row.clone(), declared)?.kind != row.kind,
                "populating a set of rows that have domains with rules",
            )])?;
        }
        if function.columns.len() > 1 {
            let columns = function.columns.iter();
            let shape: Shape = columns.map(|(name, ty)| (Text::from(*name), *ty)).collect();
            row.typmod = self.shape_typmod(&shape, &[]);
        }
        Ok((SetCall { function: Some(function), args }, row))
    }

    fn routine_in_expression(&mut self, call: Expr) -> Result<Expr> {
        // An extension's function needs no frame, unless that is to refuse the role.
        let access = self.env.access();
        if let Some(routine) = call.as_routine().map(|it| &it.routine)
            && routine.language == baton_catalog::Language::C
            && access.require_execute(access.role(), routine).is_ok()
        {
            let function = Function::of_extension(&routine.body, &types_of(call.args()))?;
            return self.built_in_call(function, call.args().to_vec());
        }
        if !call.as_routine().is_some_and(|it| it.routine.returns_set) {
            return Ok(call);
        }
        self.require_place_for_set()?;
        let row = Expr::null(call.ty).declared_as(call.declared());
        Ok(self.set_in_expression(SetCall::of_routine(call), &row))
    }

    fn require_place_for_set(&mut self) -> Result<()> {
        let place = self.level().place;
        if !matches!(place, Place::Select | Place::GroupBy | Place::SingleRow) {
            let place = place.name();
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "set-returning functions are not allowed in {place}"
            ));
        }
        Ok(())
    }

    /// `row` has the type of the set's members.
    fn set_in_expression(&mut self, call: SetCall, row: &Expr) -> Expr {
        let is_volatile = call.args.iter().any(Expr::is_volatile);
        let same = self.level().calls.sets.iter().find(|(_, other)| !is_volatile && *other == call);
        let slot = same.map(|(slot, _)| *slot).unwrap_or_else(|| {
            let slot = self.new_slot(Source::SetFunction);
            self.level().calls.sets.push((slot, call));
            slot
        });
        Expr::slot(slot, row.ty).declared_as(row.declared()).collated(row.collation)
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
}

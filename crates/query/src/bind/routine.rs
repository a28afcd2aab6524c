//! Calls of users' functions and procedures.

use std::borrow::Cow;
use std::sync::Arc;

use baton_catalog::{INFORMATION_SCHEMA, PG_CATALOG, Parameter, Routine};
use baton_syntax::ast::{Call, CallForm};
use baton_values::{
    Category, Oid, Postgres, Result, Signature, SqlState, Text, Type, built_in_signatures,
    resolve_overload, sql_error,
};

use super::call::{check_count, function_name, is_of_information_schema};
use super::coerce::types_of;
use super::literal::array_of;
use super::overloads::{Candidate, choose};
use super::{Binder, Bound, Place};
use crate::CallTypes;
use crate::plan::{Expr, Op, RoutineCall, SetCall, Shape};

/// What a call turns out to name.
pub(super) enum Callee {
    /// The whole call.
    Routine(Expr),
    /// With the call's arguments, if they had to be bound to tell.
    BuiltIn(Option<Vec<Expr>>),
}

impl Binder<'_, '_> {
    pub(super) fn callee(&mut self, call: &Call) -> Result<Callee> {
        let is_built_in = function_name(&call.name).is_ok_and(|it| Postgres::Function.has(it));
        let is_plain = call.over.is_none() && !call.has_aggregate_clause();
        let routines = match call.form == CallForm::Plain && (is_plain || !is_built_in) {
            true => self.routines_for(call)?,
            false => Vec::new(),
        };
        self.note_built_in(call);
        let is_positional = call.arg_names.is_empty() && !call.is_variadic;
        let built_in = |args: Option<Vec<Expr>>| {
            Ok(Callee::BuiltIn(args.filter(|_| is_positional && call.name.name != "make_interval")))
        };
        let is_bare =
            is_positional && call.name.schema.is_none() && !self.is_sought_in_information(call);
        if routines.is_empty() && (is_built_in || is_bare || self.called_type(call).is_some()) {
            return built_in(None);
        }
        let args = self.written_arguments(call)?;
        let chosen = match self.choose_callee(call, &args, &routines, false) {
            Ok(chosen @ Candidate { routine: Some(_), .. }) => chosen,
            Ok(_) => return built_in(Some(args)),
            // It may still be a cast, or one of the functions that have no signature.
            Err(error) if error.state == SqlState::UNDEFINED_FUNCTION && is_built_in => {
                return built_in(Some(args));
            }
            Err(error) => return Err(error),
        };
        if !is_plain {
            let name = &call.name;
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "{name} is not an aggregate or window function"
            ));
        }
        self.routine_call(call, args, &chosen, false).map(Callee::Routine)
    }

    /// Stored text has found its function already, perhaps by another search path.
    fn is_sought_in_information(&self, call: &Call) -> bool {
        is_of_information_schema(&call.name.name) && !self.is_replaying()
    }

    /// In stored text, a name means what it meant at first.
    fn routines_for(&mut self, call: &Call) -> Result<Vec<Arc<Routine>>> {
        if !self.is_replaying() {
            return self.routines_named(&call.name);
        }
        self.recorded_routine(call.span).into_iter().map(|oid| self.routine(oid)).collect()
    }

    fn choose_callee(
        &mut self,
        call: &Call,
        args: &[Expr],
        routines: &[Arc<Routine>],
        is_procedure: bool,
    ) -> Result<Candidate> {
        check_count(args)?;
        let names = &call.arg_names;
        if let Some((_, name)) = names.iter().enumerate().find(|(at, it)| names[..*at].contains(it))
        {
            return Err(sql_error!(SYNTAX_ERROR, "argument name \"{name}\" used more than once"));
        }
        let is_settled = self.is_replaying() && !routines.is_empty();
        let path = match is_settled {
            true => Vec::new(),
            false => self.env.access().schemas_for(call.name.qualifier())?,
        };
        if let (Some(schema), [], false) = (call.name.qualifier(), &path[..], is_settled) {
            return Err(sql_error!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist"));
        }
        let rank = |schema: Oid| path.iter().position(|it| *it == schema).unwrap_or(0);
        let fit = |it: &Arc<Routine>| {
            Candidate::fit(it, (call, args.len()), is_procedure, rank(it.schema))
        };
        let mut candidates = Vec::from_iter(routines.iter().filter_map(fit));
        let home =
            if self.is_sought_in_information(call) { INFORMATION_SCHEMA } else { PG_CATALOG };
        if let Ok(name) = function_name(&call.name)
            && (home == PG_CATALOG || path.contains(&home))
            && !is_settled
            && names.is_empty()
            && !call.is_variadic
        {
            let of_session = self.env.functions(name).into_iter().map(|it| it.signature());
            let signatures = of_session.chain(built_in_signatures(name));
            let fit = |it| Candidate::built_in(it, args.len(), rank(home));
            candidates.extend(signatures.filter_map(fit));
        }
        // A partition's row counts as its parent's where only that is wanted.
        let mut args = Cow::Borrowed(args);
        for at in 0..args.len() {
            let wanted = || candidates.iter().map(|it| it.types()[at]);
            if wanted().any(|ty| matches!(ty, Type::Composite(_)))
                && wanted().all(|ty| ty != args[at].ty)
                && let Some(parent) = self.parents_row_type(args[at].ty)?
                && wanted().any(|ty| ty == parent)
            {
                args.to_mut()[at] = Expr::null(parent);
            }
        }
        choose(&call.name.to_string(), &args, candidates)
    }

    /// Puts the arguments in the order of the routine's inputs, and adds the defaults.
    fn routine_call(
        &mut self,
        call: &Call,
        mut args: Vec<Expr>,
        chosen: &Candidate,
        is_procedure: bool,
    ) -> Result<Expr> {
        let Some(routine) = chosen.routine.as_ref().filter(|it| it.is_procedure == is_procedure)
        else {
            let args = Vec::from_iter(args.iter().map(|it| it.ty.to_string())).join(", ");
            let (is, hint) = match is_procedure {
                true => ("is not", "To call a function, use SELECT."),
                false => ("is", "To call a procedure, use CALL."),
            };
            let error = sql_error!(WRONG_OBJECT_TYPE, "{}({args}) {is} a procedure", call.name);
            return Err(error.with_hint(hint));
        };
        self.record_routine(call.span, routine.oid);
        self.note_call(call, &args, chosen);
        let (mut positions, mut declared) = (chosen.positions.clone(), chosen.types().to_vec());
        for (at, parameter) in routine.parameters.iter().enumerate() {
            if let Some(sql) = parameter.default.as_ref().filter(|_| !positions.contains(&at)) {
                let default = self.stored_expr(None, sql, crate::Purpose::Default)?;
                args.push(match parameter.ty.ty.category() {
                    Category::Pseudo => default,
                    _ => self.assign(default, parameter.ty, "?")?,
                });
                positions.push(at);
                declared.push(parameter.ty.ty);
            }
        }
        let mut given = types_of(&args);
        for (given, &declared) in given.iter_mut().zip(&declared).filter(|it| *it.0 != *it.1) {
            *given = self.cast_to_parent(*given, declared)?.map_or(*given, |cast| cast.to);
        }
        let resolve = |result| {
            resolve_overload(
                &routine.name,
                &given,
                &[Signature { params: &declared, result, variadic: false }],
            )
        };
        let resolved = resolve(routine.result.ty)?;
        let arguments = routine.parameters.iter().map(|it| Ok(resolve(it.ty.ty)?.result));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let spread = chosen.positions.last().filter(|_| chosen.is_spread);
        let polymorphs = self.polymorphs(&declared, &args);
        for (number, arg) in args.iter_mut().enumerate().filter(|(_, it)| it.ty == Type::Unknown) {
            let whole = routine.parameters[positions[number]].ty;
            let is_item = Some(&positions[number]) == spread;
            let own =
                whole.element(&self.env.access().directory()).filter(|_| is_item).unwrap_or(whole);
            if own.domain.is_some() {
                *arg = self.assign(arg.take(), own, "?")?;
            }
            self.read_polymorph(arg, polymorphs, (declared[number], resolved.arg_types[number]))?;
        }
        let mut passed = vec![Vec::new(); arguments.len()];
        for (arg, at) in self.coerce_each(args, &resolved.arg_types)?.into_iter().zip(positions) {
            passed[at].push(arg);
        }
        let mut inputs = Vec::new();
        for (at, (parameter, mut values)) in routine.parameters.iter().zip(passed).enumerate() {
            if Some(&at) == spread {
                let ty = array_of(values[0].ty)?;
                values = vec![Expr::apply(Op::Array, values, ty)];
            }
            if parameter.mode.is_input() {
                inputs.push(match (values.swap_remove(0), parameter.ty.domain) {
                    (value, None) => value,
                    (value, Some(_)) => self.assign(value, parameter.ty, "?")?,
                });
            }
        }
        let types = CallTypes {
            columns: outputs(routine, &arguments),
            arguments,
            result: resolved.result,
            polymorphs,
        };
        self.typed_call(RoutineCall { routine: routine.clone(), types }, inputs)
    }

    pub(super) fn typed_call(&mut self, call: RoutineCall, inputs: Vec<Expr>) -> Result<Expr> {
        let mut result = call.types.polymorphs.declared(call.routine.result, call.types.result);
        if let Some(shape) = &call.types.columns {
            let outputs = call.routine.parameters.iter().zip(&call.types.arguments);
            let outputs = outputs.filter(|(it, _)| it.mode.is_output());
            let fields =
                Vec::from_iter(outputs.map(|(it, ty)| call.types.polymorphs.declared(it.ty, *ty)));
            // A lone output of type `record` gets its fields from the call.
            let are_fields = fields.iter().map(|it| it.ty).eq(shape.iter().map(|it| it.1));
            result.typmod = self.shape_typmod(shape, if are_fields { &fields } else { &[] });
        }
        for ty in call.types.arguments.iter().chain([&result.ty]) {
            self.look_up_rows_of(*ty)?;
        }
        Ok(Expr::apply(Op::Routine(Arc::new(call)), inputs, result.ty).declared_as(result))
    }

    /// `CALL`, which gives one row of the procedure's outputs, if it has any.
    pub(super) fn procedure_call(&mut self, call: &Call) -> Result<Bound> {
        let routines = self.routines_named(&call.name)?;
        let args = self.in_place(Place::Schema("CALL arguments"), |it| it.exprs(&call.args))?;
        let chosen = self.choose_callee(call, &args, &routines, true).map_err(|mut error| {
            error.message = error.message.replacen("function", "procedure", 1);
            error
        })?;
        let value = self.routine_call(call, args, &chosen, true)?;
        let parameters = chosen.routine.iter().flat_map(|it| &it.parameters).enumerate();
        self.output_arguments = parameters
            .filter(|(_, parameter)| parameter.mode.is_output())
            .map(|(at, _)| chosen.positions.iter().position(|given| *given == at))
            .collect();
        let row = Expr::null(value.ty).with_typmod(value.typmod);
        let (node, rows) = self.rows_of(vec![(SetCall::of_routine(value), row)], None);
        let has_outputs = !self.output_arguments.is_empty();
        Ok(Bound { node, columns: if has_outputs { self.fields(&rows[0])? } else { Vec::new() } })
    }
}

/// The fields of the record that a routine's outputs make, if they make one.
fn outputs(routine: &Routine, types: &[Type]) -> Option<Shape> {
    let outputs = routine.parameters.iter().zip(types).filter(|(it, _)| it.mode.is_output());
    let field = |(number, (output, ty)): (usize, (&Parameter, &Type))| {
        (output.name.as_deref().map_or_else(|| format!("column{number}").into(), Text::from), *ty)
    };
    let shape: Shape = (1..).zip(outputs).map(field).collect();
    (shape.len() > usize::from(!routine.is_procedure)).then_some(shape)
}

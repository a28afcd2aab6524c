//! Chooses among the users' routines and the built-in functions that a call could mean.
//!
//! Each routine is first *fitted* to the call, which says what parameter each argument goes to. The
//! types of those parameters then compete by the same rules as any overloads.

use std::sync::Arc;

use baton_catalog::{Parameter, ParameterMode, Routine};
use baton_syntax::ast::Call;
use baton_values::meter::spend;
use baton_values::{Result, Signature, Type, choose_overload, sql_error};

use super::coerce::types_of;
use super::refuse;
use crate::plan::Expr;

/// One way to read a call.
pub(super) struct Candidate {
    /// `None` for a built-in function.
    pub routine: Option<Arc<Routine>>,
    /// The type that each argument is passed as.
    types: Vec<Type>,
    /// The position of each argument's parameter among all of the routine's.
    pub positions: Vec<usize>,
    /// The last arguments are the elements of a variadic parameter.
    pub is_spread: bool,
    /// The place of its schema in the search path.
    rank: usize,
}

impl Candidate {
    pub fn built_in(signature: Signature<'_>, count: usize, rank: usize) -> Option<Self> {
        let (types, is_spread) = (signature.params_for(count)?, signature.variadic);
        Some(Self { routine: None, types, positions: Vec::new(), is_spread, rank })
    }

    /// `None` if the routine can't take `count` arguments with the call's names. `CALL` has
    /// arguments for outputs too.
    pub fn fit(
        routine: &Arc<Routine>,
        (call, count): (&Call, usize),
        takes_outputs: bool,
        rank: usize,
    ) -> Option<Self> {
        let parameters = &routine.parameters;
        spend(parameters.len() * (count + 1));
        let is_taken = |at: &usize| takes_outputs || parameters[*at].mode.is_input();
        let taken = Vec::from_iter((0..parameters.len()).filter(is_taken));
        let is_variadic = |at: &usize| parameters[*at].mode == ParameterMode::Variadic;
        let spread = taken.last().copied().filter(|at| is_variadic(at) && !call.is_variadic);
        if spread.is_some() && !call.arg_names.is_empty() {
            return None;
        }
        let in_order = 0..count.checked_sub(call.arg_names.len())?;
        let mut positions: Vec<_> =
            in_order.map(|at| taken.get(at).copied().or(spread)).collect::<Option<_>>()?;
        for name in &call.arg_names {
            let is_named = |at: &usize| parameters[*at].name.as_deref() == Some(name);
            let at = taken.iter().copied().find(is_named).filter(|at| !positions.contains(at))?;
            positions.push(at);
        }
        let type_at = |at: &usize| match parameters[*at].ty.ty {
            array if Some(*at) == spread => element_of(array),
            whole => whole,
        };
        let is_given = |at: &usize| positions.contains(at) || parameters[*at].default.is_some();
        taken.iter().all(is_given).then(|| Self {
            routine: Some(routine.clone()),
            types: positions.iter().map(type_at).collect(),
            is_spread: spread.is_some_and(|at| positions.contains(&at)),
            positions: positions.clone(),
            rank,
        })
    }

    pub fn types(&self) -> &[Type] {
        &self.types
    }

    /// Among those that take the same types, the least wins.
    fn precedence(&self) -> (usize, bool) {
        (self.rank, self.is_spread)
    }

    /// The domain of each argument's parameter.
    fn domains(&self) -> impl Iterator<Item = Option<baton_values::Oid>> {
        let parameter = |at: usize| -> Option<&Parameter> {
            Some(&self.routine.as_ref()?.parameters[self.positions[at]])
        };
        (0..self.types.len()).map(move |at| parameter(at)?.ty.domain)
    }
}

fn element_of(array: Type) -> Type {
    match array {
        Type::AnyArray => Type::AnyElement,
        Type::AnyCompatibleArray => Type::AnyCompatible,
        other => other.element().unwrap_or(other),
    }
}

/// The best candidate for these arguments (`42883`, `42725`).
pub(super) fn choose(name: &str, values: &[Expr], mut all: Vec<Candidate>) -> Result<Candidate> {
    spend(all.len() * all.len());
    let args = &types_of(values);
    let has_their_domains =
        |it: &Candidate| it.domains().eq(values.iter().map(|value| value.declared().domain));
    all.sort_by_key(|candidate| (!has_their_domains(candidate), candidate.precedence()));
    let is_first = |at: &usize| !all[..*at].iter().any(|earlier| earlier.types == all[*at].types);
    let distinct = Vec::from_iter((0..all.len()).filter(is_first));
    let signature =
        |at: &usize| Signature { params: &all[*at].types, result: Type::Void, variadic: false };
    let chosen = choose_overload(name, args, &Vec::from_iter(distinct.iter().map(signature)))?;
    let chosen = all.swap_remove(distinct[chosen]);
    for twin in all.iter().filter(|other| other.types == chosen.types) {
        if !twin.domains().eq(chosen.domains()) {
            refuse([(
                !has_their_domains(&chosen) || chosen.types != *args,
                "an inexact call of overloads that differ only in domains",
            )])?;
            continue;
        }
        if twin.precedence() == chosen.precedence() && chosen.routine.is_some() {
            let args = Vec::from_iter(args.iter().map(Type::to_string)).join(", ");
            return Err(sql_error!(AMBIGUOUS_FUNCTION, "function {name}({args}) is not unique"));
        }
    }
    Ok(chosen)
}

//! Notes what a call must say to reach the same function, now that its name has other overloads.

use std::sync::Arc;

use baton_catalog::{Declared, Meaning, Routine};
use baton_syntax::ast::{Call, CallForm};
use baton_values::{Category, Postgres, common_type};

use crate::bind::Binder;
use crate::bind::call::is_of_information_schema;
use crate::bind::literal::array_of;
use crate::bind::overloads::{Candidate, choose};
use crate::plan::Expr;
use crate::speller::notes::Rewrite;

impl<'e> Binder<'_, 'e> {
    /// The users' routines of this name in all schemas, if notes are being taken.
    fn namesakes(&self, name: &str) -> Vec<&'e Routine> {
        let listed = self.lookups.listed.filter(|_| self.is_noting());
        listed.map(|it| it.namesakes(name)).unwrap_or_default()
    }

    /// Notes a call that names no user's routine.
    pub(in crate::bind) fn note_built_in(&mut self, call: &Call) {
        let rivals = Vec::from_iter(self.namesakes(&call.name.name).iter().map(|it| it.oid));
        let bytes = call.span.bytes();
        let needs_schema = is_of_information_schema(&call.name.name)
            && call.name.qualifier() != Some("information_schema");
        if !self.is_noting() || bytes.is_empty() || call.form != CallForm::Plain {
            return;
        }
        let meaning = self.stored.as_ref().and_then(|it| it.recorded(bytes.start)).cloned();
        let notes = self.notes().expect("it is noting");
        match meaning {
            // Whatever the type is called by now, a function may have that name too.
            Some(Meaning::Type(ty)) => {
                notes.rewrite(bytes, Rewrite::Name("CAST".into()));
                notes.rewrite(call.arg_spans[0].bytes(), Rewrite::Target(ty));
            }
            None if needs_schema => {
                notes.rewrite(
                    bytes,
                    Rewrite::Name(format!("information_schema.{}", call.name.name)),
                );
            }
            None if call.name.schema.is_none() && !rivals.is_empty() => {
                let name = call.name.name.as_str().into();
                notes.rewrite(bytes, Rewrite::BuiltIn { name, rivals });
            }
            _ => {}
        }
    }

    /// Gives each argument its parameter's type, and checks that the call then has no other meaning.
    pub(in crate::bind) fn note_call(&mut self, call: &Call, args: &[Expr], chosen: &Candidate) {
        let Some(routine) = &chosen.routine else { return };
        let namesakes = self.namesakes(&routine.name);
        // PostgreSQL takes a call for a cast to a type of its name, unless its argument fits exactly.
        let has_other_meaning = || {
            let (directory, name) = (self.env.access().directory(), &routine.name);
            Postgres::Function.has(name)
                || directory.domains.iter().any(|it| it.name == *name)
                || directory.enums.iter().any(|it| it.definition.name == *name)
        };
        if namesakes.is_empty() || namesakes.len() == 1 && !has_other_meaning() {
            return;
        }
        let notes = self.notes().expect("it has found namesakes");
        let spread = chosen.positions.last().filter(|_| chosen.is_spread);
        let mut passed = Vec::from_iter(args.iter().map(Expr::declared));
        for (at, span) in call.arg_spans.iter().enumerate() {
            let (position, ty) = (&chosen.positions[at], chosen.types()[at]);
            let wanted =
                if Some(position) == spread { ty.into() } else { routine.parameters[*position].ty };
            if ty.category() != Category::Pseudo && passed[at].oid() != wanted.oid() {
                notes.rewrite(span.bytes(), Rewrite::Argument(wanted));
                passed[at] = wanted;
            }
        }
        if let Some(first) = chosen.positions.iter().position(|it| Some(it) == spread) {
            let wanted = routine.parameters[chosen.positions[first]].ty;
            let span = call.arg_spans[first].through(call.arg_spans[args.len() - 1]);
            notes.rewrite(span.bytes(), Rewrite::Variadic(wanted.domain.map(|_| wanted)));
            let elements = Vec::from_iter(passed.drain(first..).map(|it| it.ty));
            let array = common_type("ARRAY", &elements).and_then(array_of).ok();
            let array = array.filter(|_| wanted.ty.category() == Category::Pseudo);
            passed.push(array.map_or(wanted, Declared::from));
        }

        // A dump names the routine's schema, so only the overloads there compete.
        let spelled = Call { is_variadic: call.is_variadic || chosen.is_spread, ..call.clone() };
        let fit = |it: &&Routine| {
            Candidate::fit(&Arc::new(Routine::clone(it)), (&spelled, passed.len()), false, 0)
        };
        let rivals = namesakes.iter().filter(|it| it.schema == routine.schema).filter_map(fit);
        let values = Vec::from_iter(passed.iter().map(|it| Expr::null(it.ty).declared_as(*it)));
        let found = choose(&routine.name, &values, rivals.collect()).ok().and_then(|it| it.routine);
        if found.is_none_or(|found| found.oid != routine.oid) {
            notes.hidden_routine = Some(routine.oid);
        }
    }
}

//! Users' functions and procedures in the catalogs, and as the SQL that would create them.

use baton_catalog::{
    Declared, Language, Parallel, Parameter, ParameterMode, Privileges, Routine, SUPERUSER,
};
use baton_syntax::read_name_list;
use baton_values::{Oid, Type, Value, Volatility, quote_ident, quote_literal};

use super::definitions::{enclosed, when};
use super::directory::assignments;
use super::standard::yes_or_no;
use super::table::{Output, array, row, set, vector};
use super::{Source, built_ins};

pub fn language_oid(language: Language) -> Oid {
    match language {
        Language::C => 13,
        Language::Sql => 14,
        Language::PlPgSql => 13563,
    }
}

pub fn languages(out: &mut Output) {
    row!(out, oid = built_ins::INTERNAL, lanname = "internal", lanowner = SUPERUSER);
    row!(out, oid = language_oid(Language::C), lanname = Language::C.name(), lanowner = SUPERUSER);
    for language in Language::ALL {
        row!(out, oid = language_oid(language), lanname = language.name(), lanowner = SUPERUSER);
        set!(out, lanpltrusted = true);
        if language == Language::PlPgSql {
            // psql lists only the languages that have a handler.
            set!(
                out,
                lanispl = true,
                lanplcallfoid = built_ins::first_procedure_named("plpgsql_call_handler")
            );
        }
    }
}

/// Its letter in `pg_proc`, and its word in a definition.
fn mode_names(mode: ParameterMode) -> (&'static str, &'static str) {
    match mode {
        ParameterMode::In => ("i", "IN"),
        ParameterMode::Out => ("o", "OUT"),
        ParameterMode::InOut => ("b", "INOUT"),
        ParameterMode::Variadic => ("v", "VARIADIC"),
        ParameterMode::Table => ("t", ""),
    }
}

fn parallel_names(parallel: Parallel) -> (&'static str, &'static str) {
    match parallel {
        Parallel::Unsafe => ("u", ""),
        Parallel::Restricted => ("r", " PARALLEL RESTRICTED"),
        Parallel::Safe => ("s", " PARALLEL SAFE"),
    }
}

impl Source<'_> {
    pub(super) fn routines(&self, key: Option<&Value>, out: &mut Output) {
        let is_wanted = |oid: Oid, name: &str| match key {
            Some(Value::Int(wanted)) => *wanted == i64::from(oid),
            Some(Value::Text(wanted)) => wanted == name,
            _ => true,
        };
        if self.is_first {
            built_ins::procedures(is_wanted, out);
        }
        for routine in self.routines {
            let Routine { header, parameters, hints, settings, .. } = &**routine;
            let defaults = parameters.iter().filter_map(|it| self.parameter_default(it));
            let variadic = parameters.iter().find(|it| it.mode == ParameterMode::Variadic);
            row!(
                out,
                oid = header.oid,
                proname = &header.name,
                pronamespace = header.schema,
                proowner = header.owner,
                prolang = language_oid(routine.language),
                procost = f64::from(hints.cost),
                prorows = f64::from(hints.rows),
                provariadic = variadic.map_or(0, |it| element_oid(it.ty)),
                prokind = if routine.is_procedure { "p" } else { "f" },
                prosecdef = routine.security_definer,
                proleakproof = hints.leakproof,
                proisstrict = routine.strict,
                proretset = routine.returns_set,
                provolatile = built_ins::volatility_code(routine.volatility),
                proparallel = parallel_names(hints.parallel).0,
                pronargs = routine.inputs().count(),
                pronargdefaults = parameters.iter().filter(|it| it.default.is_some()).count(),
                prorettype = routine.result.oid(),
                proargtypes = vector(routine.input_types()),
                proargdefaults = self.tree(|| defaults.reduce(|all, next| all + ", " + &next)),
                prosrc = &routine.body,
                prosqlbody = routine.standard_body.as_ref().map(|_| "<>"),
                proconfig = (!settings.is_empty()).then(|| assignments(settings)),
                proacl = self.routine_acl(routine),
            );
            if parameters.iter().any(|it| it.mode != ParameterMode::In) {
                set!(out, proallargtypes = array(parameters.iter().map(|it| it.ty.oid())));
                set!(out, proargmodes = array(parameters.iter().map(|it| mode_names(it.mode).0)));
            }
            if parameters.iter().any(|it| it.name.is_some()) {
                let names = parameters.iter().map(|it| it.name.as_deref().unwrap_or_default());
                set!(out, proargnames = array(names));
            }
        }
    }

    fn type_text(&self, ty: Declared) -> String {
        baton_values::to_text(self, Type::RegType, &ty.oid().into())
    }

    fn parameter_default(&self, parameter: &Parameter) -> Option<String> {
        parameter.default.as_ref().map(|sql| enclosed(&self.lone_expression_text(sql)))
    }

    fn parameter_list(&self, routine: &Routine, are_columns: bool, has_defaults: bool) -> String {
        let spell = |it: &Parameter| {
            let is_implied = are_columns || it.mode == ParameterMode::In && !routine.is_procedure;
            let words = [
                (!is_implied).then(|| mode_names(it.mode).1.to_owned()),
                it.name.as_deref().map(quote_ident),
                Some(self.type_text(it.ty)),
                self.parameter_default(it)
                    .filter(|_| has_defaults)
                    .map(|it| format!("DEFAULT {it}")),
            ];
            words.into_iter().flatten().collect::<Vec<_>>().join(" ")
        };
        let listed =
            routine.parameters.iter().filter(|it| (it.mode == ParameterMode::Table) == are_columns);
        listed.map(spell).collect::<Vec<_>>().join(", ")
    }

    pub(super) fn arguments_text(&self, oid: Oid, has_defaults: bool) -> Option<String> {
        match built_ins::procedure(oid) {
            Some(built_in) => Some(built_in.arguments(", ")),
            None => Some(self.parameter_list(
                self.listing.whole(oid)?.routine(oid)?,
                false,
                has_defaults,
            )),
        }
    }

    pub(super) fn result_text(&self, oid: Oid) -> Option<String> {
        if let Some(built_in) = built_ins::procedure(oid) {
            return Some(built_in.result());
        }
        let routine = self.listing.whole(oid)?.routine(oid).filter(|it| !it.is_procedure)?;
        Some(match self.parameter_list(routine, true, false) {
            columns if columns.is_empty() => {
                when(routine.returns_set, "SETOF ").to_owned() + &self.type_text(routine.result)
            }
            columns => format!("TABLE({columns})"),
        })
    }

    pub(super) fn routine_text(&self, routine: &Routine) -> baton_values::Result<String> {
        let (kind, hints) = (routine.kind(), routine.hints);
        let name = self.names.qualify(routine.schema, &routine.name);
        let parameters = self.parameter_list(routine, false, true);
        let mut lines =
            vec![format!("CREATE OR REPLACE {} {name}({parameters})", kind.to_uppercase())];
        lines.extend(self.result_text(routine.oid).map(|result| format!(" RETURNS {result}")));
        lines.push(format!(" LANGUAGE {}", routine.language.name()));
        let options = [
            when(routine.volatility == Volatility::Immutable, " IMMUTABLE"),
            when(routine.volatility == Volatility::Stable, " STABLE"),
            parallel_names(hints.parallel).1,
            when(routine.strict, " STRICT"),
            when(routine.security_definer, " SECURITY DEFINER"),
            when(hints.leakproof, " LEAKPROOF"),
            when(hints.cost != 100.0, &format!(" COST {}", hints.cost)),
            when(routine.returns_set && hints.rows != 1000.0, &format!(" ROWS {}", hints.rows)),
        ]
        .concat();
        lines.extend(Some(options).filter(|options| !options.is_empty()));
        for (name, value) in &routine.settings {
            let list =
                read_name_list(value, ',').filter(|list| name == "search_path" && !list.is_empty());
            let values = list.unwrap_or_else(|| vec![value.clone()]);
            let values: Vec<_> = values.iter().map(|value| quote_literal(value)).collect();
            lines.push(format!(" SET {} TO {}", quote_ident(name), values.join(", ")));
        }
        let mut quote = format!("${kind}");
        let after_quotes = routine.body.split(&quote).skip(1);
        let longest =
            after_quotes.map(|rest| rest.bytes().take_while(|it| *it == b'x').count()).max();
        quote += &"x".repeat(longest.map_or(0, |longest| longest + 1));
        let quoted = || format!("AS {quote}${}{quote}$", routine.body);
        lines.push(self.standard_body_text(routine)?.unwrap_or_else(quoted));
        Ok(lines.join("\n") + "\n")
    }

    pub(super) fn visible_routines(&self) -> impl Iterator<Item = &Routine> {
        self.routines
            .iter()
            .map(|it| &**it)
            .filter(|routine| self.may_any(Privileges::EXECUTE, routine))
    }

    pub(super) fn start_routine_row(&self, routine: &Routine, out: &mut Output) {
        row!(out, specific_schema = self.names.schema(routine.schema));
        set!(out, specific_name = format!("{}_{}", routine.name, routine.oid));
    }

    pub(super) fn standard_routines(&self, out: &mut Output) {
        for routine in self.visible_routines() {
            self.start_routine_row(routine, out);
            set!(
                out,
                routine_schema = self.names.schema(routine.schema),
                routine_name = &routine.name,
                routine_type = routine.kind().to_uppercase(),
                routine_body = if routine.language == Language::Sql { "SQL" } else { "EXTERNAL" },
                routine_definition = self.is_own(routine).then_some(&routine.body),
                external_language = routine.language.name().to_uppercase(),
                is_deterministic = yes_or_no(routine.volatility == Volatility::Immutable),
                security_type = if routine.security_definer { "DEFINER" } else { "INVOKER" },
            );
            if !routine.is_procedure {
                self.name_type(routine.result, "type_", out);
                set!(out, is_null_call = yes_or_no(routine.strict), dtd_identifier = "0");
            }
        }
    }

    pub(super) fn standard_parameters(&self, out: &mut Output) {
        for routine in self.visible_routines() {
            for (number, parameter) in (1..).zip(&routine.parameters) {
                let mode = parameter.mode;
                self.start_routine_row(routine, out);
                self.name_type(parameter.ty, "", out);
                set!(
                    out,
                    ordinal_position = number,
                    dtd_identifier = number.to_string(),
                    parameter_name = parameter.name.as_ref(),
                    parameter_mode =
                        [when(mode.is_input(), "IN"), when(mode.is_output(), "OUT")].concat(),
                    parameter_default =
                        self.parameter_default(parameter).filter(|_| self.is_own(routine)),
                );
            }
        }
    }
}

/// That of the items of a variadic parameter.
fn element_oid(array: Declared) -> Oid {
    match (array.ty, array.domain) {
        (Type::AnyArray, _) => Type::AnyElement.oid(),
        (Type::AnyCompatibleArray, _) => Type::AnyCompatible.oid(),
        (_, Some(domain)) => domain & !1,
        (ty, None) => ty.element().unwrap_or(ty).oid(),
    }
}

//! Follows the calls of stored expressions, to tell whether a [`Revision`] may change their results.
//!
//! A body's names are looked up only when it runs, so this goes by its words, and errs towards suspicion.

use std::sync::LazyLock;

use baton_catalog::{Declared, Language, Listed, Relation, StoredSql, Table};
use baton_model::{HashMap, HashSet};
use baton_values::{BuiltIn, FunctionKind, Oid, Result, Type, Volatility};

use super::revisions::{Revision, words};
use crate::ddl::Env;
use crate::environment::Environment;

const VARYING_WORDS: &str =
    "execute notify now clock_timestamp localtimestamp random gen_random_uuid nextval";

/// Whether it calls a built-in function that is volatile.
fn has_volatile_call(text: &str) -> bool {
    static NAMES: LazyLock<HashSet<&str>> = LazyLock::new(|| {
        let scalars = BuiltIn::functions(FunctionKind::Scalar).into_iter();
        let all = scalars.map(|it| (it.name, it.volatility));
        let all = all.chain(Environment::all_functions().map(|it| (it.name, it.volatility)));
        all.filter(|it| it.1 == Volatility::Volatile).map(|it| it.0).collect()
    });
    baton_syntax::may_call(text, |name| NAMES.contains(name))
}

/// One database's routines, and whatever their bodies may name.
pub(super) struct Code {
    revisions: &'static [Revision],
    /// Those that have a body.
    routines: HashSet<Oid>,
    /// Domains and relations.
    types: HashSet<Oid>,
    /// The relations that have rows.
    tables: HashSet<Oid>,
    /// By the first word of their names.
    named: HashMap<String, Vec<Oid>>,
}

#[derive(Default)]
pub(super) struct Reach {
    /// False if it is known to give what it gave before the revisions.
    pub may_have_changed: bool,
    /// It may read rows, clocks or settings, or have effects, whatever it is declared as.
    pub may_vary: bool,
}

/// Whose expression it is.
#[derive(Clone, Copy)]
pub(super) enum Owner<'a> {
    Table(&'a Table),
    /// With the type of `VALUE`.
    Domain(Declared),
}

impl Owner<'_> {
    fn inputs(self, sql: &StoredSql) -> Vec<Declared> {
        let own = sql.binding.iter().flat_map(|it| &it.own_table).flat_map(|own| &own.columns);
        match self {
            Self::Table(table) => own.map(|it| table.columns[it.position].declared()).collect(),
            Self::Domain(base) => vec![base],
        }
    }
}

impl Code {
    pub fn new(env: &Env, listed: &Listed, revisions: &'static [Revision]) -> Self {
        let directory = env.access.directory();
        let routines = listed.routines.iter().filter(|it| it.language != Language::C);
        let routines = Vec::from_iter(routines.map(|it| (&it.name, it.oid)));
        let mut types = Vec::from_iter(listed.relations.iter().map(|it| (&it.name, it.oid)));
        types.extend(directory.domains.iter().map(|it| (&it.name, it.oid)));
        let mut named = HashMap::<String, Vec<Oid>>::default();
        for (name, oid) in routines.iter().chain(&types) {
            named.entry(words(name).next().unwrap_or_default()).or_default().push(*oid);
        }
        let [routines, types] = [routines, types].map(|all| all.iter().map(|it| it.1).collect());
        let tables = listed.relations.iter().filter(|it| !matches!(it, Relation::Composite(_)));
        Self { revisions, routines, types, tables: tables.map(|it| it.oid).collect(), named }
    }

    pub fn is_called_by(&self, sql: &StoredSql) -> bool {
        sql.objects().iter().any(|oid| self.routines.contains(oid))
    }

    pub async fn reach<'a>(
        &self,
        env: &Env,
        owner: Owner<'_>,
        all: impl IntoIterator<Item = &'a StoredSql>,
    ) -> Result<Reach> {
        let (mut reach, mut left, mut seen) = (Reach::default(), Vec::new(), HashSet::default());
        let directory = env.access.directory();
        for sql in all {
            let (mut types, objects) = (owner.inputs(sql), sql.objects());
            let domains = objects.iter().filter_map(|oid| directory.domain(*oid));
            types.extend(
                domains.flat_map(|it| [it.base, Declared { domain: Some(it.oid), ..it.base }]),
            );
            let rows = objects
                .iter()
                .filter(|oid| self.types.contains(*oid) && directory.domain(**oid).is_none());
            types.extend(rows.map(|oid| Declared::from(Type::Composite(*oid))));
            reach.may_have_changed |= self.revisions.iter().any(|it| {
                (it.is_in_text)(&sql.text) || (it.is_in_expression)(&sql.text, &types, &directory)
            });
            reach.may_vary |= has_volatile_call(&sql.text);
            left.extend(self.is_called_by(sql).then_some(objects).into_iter().flatten());
        }
        while let Some(oid) = left.pop() {
            baton_query::end_long_turn().await;
            reach.may_have_changed |= self.types.contains(&oid) || directory.domain(oid).is_some();
            reach.may_vary |= self.tables.contains(&oid);
            if !self.routines.contains(&oid) || !seen.insert(oid) {
                continue;
            }
            let routine = env.access.routine(oid).await?;
            let texts = routine.statements().iter().map(|sql| &*sql.text).chain([&*routine.body]);
            let words = HashSet::from_iter(texts.clone().flat_map(words));
            let types = routine.parameters.iter().map(|it| it.ty).chain([routine.result]);
            let has_any = |some: &str| some.split(' ').any(|word| words.contains(word));
            reach.may_vary |= has_any(VARYING_WORDS)
                || words.iter().any(|it| it.starts_with("current_"))
                || texts.clone().any(has_volatile_call);
            reach.may_have_changed |= self.revisions.iter().any(|revision| {
                let is_met =
                    |it: Declared| it.object().is_some() || (revision.is_in_signature)(it.ty);
                has_any(revision.words)
                    || texts.clone().any(revision.is_in_text)
                    || types.clone().any(is_met)
            });
            left.extend(words.iter().filter_map(|word| self.named.get(word)).flatten());
            left.extend(routine.objects());
        }
        Ok(reach)
    }
}

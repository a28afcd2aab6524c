//! Guards what is stored from functions that may give other results than under release 0.7. That lost
//! declared types in routines, and took floats from the C library, as all nodes do until the level is raised.
//!
//! 1. Until then, no node of either release reads such an index. A node sees to that before it serves,
//!    when it commits DDL, and soon after another node has: see [`doubt`].
//! 2. A unique one goes on taking keys unless it disagrees with its rows, since its table needs it.
//!    Release 0.7 reads any index that takes keys.
//! 3. Once no earlier node can write, each is [checked](check), and rebuilt if need be. So is any other index
//!    that calls a routine. [Generated values](super::generated) are then checked, and rows tested against checks.
//! 4. A unique index on such a generated column is treated alike, but that column is what is compared, and the
//!    index stays in use. [`commits`](super::commits) guards both kinds until their checks are done.

use std::sync::Arc;

use baton_catalog::{
    Index, IndexState, Language, Listed, OrSqlError, Relation, Semantics, StoredSql, Table,
    UpgradeStep,
};
use baton_model::{HashMap, HashSet, Level};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Category, Interval, Oid, Result, Type, sql_error};

use super::{begin, padding, pauses};
use crate::ddl::{Draft, Env};

/// With these, a body may meet a declared type that it doesn't name.
const SUSPICIOUS_WORDS: &str = "execute from interval pg_typeof record";
/// Release 0.7 read odd text otherwise with these.
const TEMPLATE_READERS: [&str; 3] = ["to_date", "to_number", "to_timestamp"];
const VARYING_WORDS: &str =
    "execute now clock_timestamp localtimestamp random gen_random_uuid nextval";

/// A table or a domain, and what may be wrong with it.
pub(crate) type Suspect = (Oid, Part);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Part {
    Index(Oid),
    Check(Oid),
    GeneratedColumns,
    /// A unique index that reads one of those.
    GeneratedKey(Oid),
    /// See [`padding`].
    Padding,
}

/// A body's names are looked up only when it runs, so this goes by its words, and errs towards suspicion.
/// An array's type is named like its element's, after an underscore.
fn words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty()).map(|word| word.trim_start_matches('_').to_lowercase())
}

/// It may use the C library, or have an interval such as `:30`, which release 0.7 took for minutes.
fn may_mean_otherwise(text: &str) -> bool {
    let is_odd_interval = |literal: &str| {
        let is_stray = |(at, _)| !literal[..at].ends_with(|c: char| c.is_ascii_digit());
        literal.match_indices(':').any(is_stray) && Interval::parse(literal, -1).is_ok()
    };
    baton_syntax::may_call(text, baton_values::is_transcendental)
        || text.split('\'').skip(1).step_by(2).any(is_odd_interval)
}

/// One database's routines, and whatever their bodies may name.
struct Code {
    /// Those that have a body.
    routines: HashSet<Oid>,
    /// Domains and relations.
    types: HashSet<Oid>,
    /// The relations that have rows.
    tables: HashSet<Oid>,
    /// By the first word of their names.
    named: HashMap<String, Vec<Oid>>,
}

impl Code {
    fn new(env: &Env, listed: &Listed) -> Self {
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
        Self { routines, types, tables: tables.map(|it| it.oid).collect(), named }
    }

    fn is_called_by(&self, sql: &StoredSql) -> bool {
        sql.objects().iter().any(|oid| self.routines.contains(oid))
    }

    /// Follows the calls of some expressions to their end.
    async fn reach<'a>(
        &self,
        env: &Env,
        all: impl Iterator<Item = &'a StoredSql>,
    ) -> Result<Reach> {
        let (mut reach, mut left, mut seen) = (Reach::default(), Vec::new(), HashSet::default());
        for sql in all {
            reach.may_have_changed |= may_mean_otherwise(&sql.text);
            left.extend(self.is_called_by(sql).then(|| sql.objects()).into_iter().flatten());
        }
        while let Some(oid) = left.pop() {
            baton_query::end_long_turn().await;
            reach.may_have_changed |=
                self.types.contains(&oid) || env.access.directory().domain(oid).is_some();
            reach.may_vary |= self.tables.contains(&oid);
            if !self.routines.contains(&oid) || !seen.insert(oid) {
                continue;
            }
            let routine = env.access.routine(oid).await?;
            let texts = routine.statements().iter().map(|sql| &*sql.text).chain([&*routine.body]);
            let words = HashSet::from_iter(texts.clone().flat_map(words));
            let mut types = routine.parameters.iter().map(|it| it.ty).chain([routine.result]);
            let has_any = |some: &str| some.split(' ').any(|word| words.contains(word));
            reach.may_vary |=
                has_any(VARYING_WORDS) || words.iter().any(|it| it.starts_with("current_"));
            reach.may_have_changed |= has_any(SUSPICIOUS_WORDS)
                || TEMPLATE_READERS.iter().any(|name| words.contains(*name))
                || texts.clone().any(may_mean_otherwise)
                || types.any(|it| {
                    it.object().is_some()
                        || it.ty.category() == Category::Pseudo
                        || it.ty.element().unwrap_or(it.ty) == Type::Interval
                });
            left.extend(words.iter().filter_map(|word| self.named.get(word)).flatten());
            left.extend(routine.objects());
        }
        Ok(reach)
    }
}

#[derive(Default)]
struct Reach {
    /// False if it is known to work with built-in types alone, and exactly.
    may_have_changed: bool,
    /// It may read rows, clocks or settings, though it is called immutable.
    may_vary: bool,
}

fn is_doubted(index: &Index) -> bool {
    index.may_be_stale() || index.computed_by == Semantics::MIXED
}

/// What is yet to be doubted in this database or, once the level has been raised, all that is to be checked.
pub(crate) async fn suspects(env: &Env) -> Result<Vec<Suspect>> {
    let is_raised = env.service.life.view().level >= Level::SECOND;
    let (listed, mut found) = (env.access.list(Sight::Latest).await?, Vec::new());
    let code = std::cell::LazyCell::new(|| Code::new(env, &listed));
    for relation in listed.relations.iter() {
        baton_query::end_long_turn().await;
        let Some(Relation::Table(table)) = &env.access.in_full(&listed, relation).await? else {
            continue;
        };
        if table.partitioning.is_some() {
            continue;
        }
        for index in table.indexes.iter().filter(|it| it.state == IndexState::Ready) {
            let is_suspect = match is_raised {
                true if index.expressions().any(|sql| code.is_called_by(sql)) => true,
                false if is_doubted(index) => false,
                _ => {
                    index.expressions().next().is_some()
                        && code.reach(env, index.expressions()).await?.may_have_changed
                }
            };
            found.extend(is_suspect.then_some((table.oid, Part::Index(index.oid))));
        }
        let generated =
            |at: usize| table.columns[at].expression().filter(|_| table.columns[at].is_generated());
        let reach =
            code.reach(env, table.live_columns().filter_map(|(at, _)| generated(at))).await?;
        // That a varying function now gives another value says nothing.
        if reach.may_have_changed && !reach.may_vary {
            found.extend(is_raised.then_some((table.oid, Part::GeneratedColumns)));
            for index in
                table.indexes.iter().filter(|it| it.state == IndexState::Ready && it.is_unique())
            {
                let read = index.columns_used.iter().filter_map(|&at| generated(at));
                if (is_raised || !is_doubted(index))
                    && code.reach(env, read).await?.may_have_changed
                {
                    found.push((table.oid, Part::GeneratedKey(index.oid)));
                }
            }
        }
        if !is_raised {
            continue;
        }
        for check in table.checks.iter().filter(|it| it.validated) {
            if code.reach(env, [&check.expression].into_iter()).await?.may_have_changed {
                found.push((table.oid, Part::Check(check.oid)));
            }
        }
        if padding::may_be_lost(table) {
            found.push((table.oid, Part::Padding));
        }
    }
    for domain in env.access.directory().domains.iter().filter(|_| is_raised) {
        for check in domain.checks.iter().filter(|it| it.validated) {
            if code.reach(env, [&check.expression].into_iter()).await?.may_have_changed {
                found.push((domain.oid, Part::Check(check.oid)));
            }
        }
    }
    Ok(found)
}

async fn lock(env: &Env, table: Oid) -> Result<Option<Arc<Table>>> {
    Ok(match env.access.by_oid(table, UpgradeStep::LOCK, Wait::Block).await? {
        Some(Relation::Table(table)) => Some(table),
        _ => None,
    })
}

/// None if the index is gone or not in use.
pub(super) fn position(table: &Table, part: Part) -> Option<usize> {
    let (Part::Index(oid) | Part::GeneratedKey(oid)) = part else { return None };
    table.indexes.iter().position(|it| it.oid == oid && it.state == IndexState::Ready)
}

/// Follow it with [`outwait_users`], in another transaction.
pub(crate) async fn doubt(env: &Env, (table, part): Suspect) -> Result<()> {
    begin(env);
    let Some(table) = lock(env, table).await? else { return Ok(()) };
    let Some(at) = position(&table, part) else { return Ok(()) };
    env.adopt_defaults_of(table.owner)?;
    let (mut draft, index) = (Draft::of(env, &table), &table.indexes[at]);
    if is_doubted(index) || env.access.has_checked_code().await? {
        return Ok(());
    }
    // An error is no verdict, and the later check gives one.
    if let Part::GeneratedKey(_) = part {
        let kept = draft.columns_on_routines().await?;
        let _compared = draft.attempt(async |it| it.compare_keys(&kept).await).await?;
        return hide(draft, at, true).await;
    }
    let stays_unique = index.is_unique() && draft.compare_index(at).await.unwrap_or(true);
    hide(draft, at, stays_unique).await
}

async fn hide(mut draft: Draft<'_>, at: usize, stays_unique: bool) -> Result<()> {
    let index = &mut draft.table.indexes[at];
    if index.expressions().next().is_some() {
        tracing::warn!(
            index = index.name,
            takes_keys = stays_unique || !index.is_unique(),
            "an index calls a function that release 0.7 may compute differently. Until `baton finalize`, \
             no query uses it"
        );
    }
    index.computed_by = if stays_unique { Semantics::MIXED } else { Semantics::UNRECORDED };
    draft.save().await
}

/// For a transaction with DDL that is about to commit.
pub(crate) async fn doubt_new(env: &Env) -> Result<()> {
    if env.service.is_amid_roll() && env.access.has_changes() {
        for (table, part) in Box::pin(suspects(env)).await? {
            if let Some(table) = lock(env, table).await?
                && let Some(at) = position(&table, part)
            {
                Box::pin(hide(Draft::of(env, &table), at, table.indexes[at].is_unique())).await?;
            }
        }
    }
    Ok(())
}

/// An open transaction goes on with the definition that it has read, and the keys that it has computed.
pub(crate) async fn outwait_users(env: &Env, (table, _): Suspect) -> Result<()> {
    let lock = env.access.lock_of(table);
    env.transaction().wait_for_users(lock, TableLock::AccessExclusive).await.or_sql()
}

pub(crate) async fn check(env: &Env, (table, part): Suspect) -> Result<()> {
    // A writer from before the level was raised may yet commit what the C library gave it.
    env.transaction().wait_for_users(env.access.lock_of(table), TableLock::Share).await.or_sql()?;
    env.start_statement().await?;
    begin(env);
    if let (Part::Check(check), Some(_)) = (part, env.access.directory().domain(table)) {
        return super::checks::test_domain_check(env, table, check).await;
    }
    let Some(table) = lock(env, table).await? else { return Ok(()) };
    env.adopt_defaults_of(table.owner)?;
    let mut draft = Draft::of(env, &table);
    if let (Some(at), Part::GeneratedKey(_)) = (position(&table, part), part) {
        draft.table.indexes[at].computed_by = Semantics::CURRENT;
        if table.indexes[at].computed_by == Semantics::MIXED { draft.save().await } else { Ok(()) }
    } else if let Some(at) = position(&table, part) {
        match draft.compare_index(at).await {
            Ok(true) => draft.note_agreement(at).await,
            Err(error) if error.is_trouble_of_cluster() => Err(error),
            _ => draft.check_index(at, true, &mut pauses()).await,
        }
    } else if let Some(at) = table.checks.iter().position(|it| part == Part::Check(it.oid)) {
        draft.test_check(at, &mut pauses()).await
    } else if part == Part::Padding {
        draft.mend_padding(&mut pauses()).await
    } else if part != Part::GeneratedColumns || draft.mend_generated(true, &mut pauses()).await? {
        Ok(())
    } else {
        let name = &table.name;
        Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "table \"{name}\" is not up to date yet"))
    }
}

/// A node that started during the checks may have doubted an index that had had its own.
pub(crate) async fn check_if_doubted(env: &Env, suspect @ (table, part): Suspect) -> Result<()> {
    let Some(table) = lock(env, table).await? else { return Ok(()) };
    match position(&table, part) {
        Some(at) if is_doubted(&table.indexes[at]) => check(env, suspect).await,
        _ => Ok(()),
    }
}

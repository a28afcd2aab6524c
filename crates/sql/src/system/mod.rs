//! `pg_catalog`, `information_schema` and Baton's own views, as virtual tables.
//!
//! Nothing here is stored. A table's rows are computed from the statement's [`Listing`] of the
//! catalog, and the ordinary executor queries them. `tables.txt` declares the tables.

mod blockers;
mod built_ins;
mod cluster;
mod contention;
mod databases;
mod definitions;
mod dependencies;
mod directory;
mod domains;
mod extensions;
mod functions;
mod grants;
mod hidden;
mod listing;
mod lookup;
mod names;
mod page;
mod partitions;
mod parts;
mod pinned;
mod policies;
mod privileges;
mod publications;
mod recoveries;
mod relations;
#[cfg(test)]
mod released;
mod routines;
mod samples;
mod settings;
mod sizes;
mod standard;
mod table;
mod triggers;
mod types;
mod usage;
mod views;

use std::borrow::Cow;
use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{DefaultPrivileges, Directory, Relation, Routine, Survey};
use baton_transactions::Statement;
use baton_values::meter::metered;
use baton_values::{
    Context, EnumType, IntervalStyle, Oid, Result, SqlError, TimeZone, Type, Value,
};
pub(crate) use blockers::Blockers;
pub(crate) use extensions::is_trusted;
pub(crate) use functions::{FUNCTIONS, call};
use futures::stream::{LocalBoxStream, iter, once};
use futures::{StreamExt, TryStreamExt};
pub(crate) use listing::Listing;
pub(crate) use names::Names;
pub use page::rows_as_json;
pub use recoveries::Recovery;
pub(crate) use table::{class, definitions};

use crate::environment::Environment;
use table::Output;

/// What the rows of a table are made from.
struct Source<'a> {
    env: &'a Environment,
    listing: &'a Listing,
    /// The relations and routines whose rows are wanted.
    scope: &'a [Relation],
    routines: &'a [Arc<Routine>],
    /// As in a [`parts::Part`].
    members: Range<usize>,
    places: Range<usize>,
    is_first: bool,
    names: Names<'a>,
    /// Why an expression could not be spelled. Nothing that was made since may be shown.
    failure: Cell<Option<SqlError>>,
    /// A routine that the text spelled so far calls, and that an overload has [`hidden`].
    hidden: Cell<Option<Oid>>,
}

impl<'a> Source<'a> {
    fn new(env: &'a Environment, listing: &'a Listing) -> Self {
        let (scope, names) = (listing.relations(), Names::new(&env.access, Some(listing)));
        Self {
            env,
            listing,
            scope,
            routines: listing.routines(),
            members: parts::EVERY_PLACE,
            places: parts::EVERY_PLACE,
            is_first: true,
            names,
            failure: Cell::new(None),
            hidden: Cell::new(None),
        }
    }

    /// For a builder that waits between its objects. Each gets the meter, and others their turn before it.
    async fn step(&self, make: impl FnOnce()) -> Result<()> {
        self.env.pace().await?;
        metered(|| {
            make();
            Ok(())
        })
    }

    fn unless_failed<T>(&self, made: T) -> Result<T> {
        self.failure.take().map_or(Ok(made), Err)
    }
}

/// A constant in a definition is spelled with the names of the same instant as that definition.
impl Context for Source<'_> {
    fn time_zone(&self) -> TimeZone {
        self.env.time_zone()
    }

    fn interval_style(&self) -> IntervalStyle {
        self.env.interval_style()
    }

    fn transaction_time(&self) -> i64 {
        self.env.transaction_time()
    }

    fn statement_time(&self) -> i64 {
        self.env.statement_time()
    }

    fn clock_time(&self) -> i64 {
        self.env.clock_time()
    }

    fn random_u64(&self) -> u64 {
        self.env.random_u64()
    }

    fn enum_type(&self, oid: Oid) -> Option<Arc<EnumType>> {
        let found = self.names.directory.enum_type(oid);
        Some(found.or_else(|| self.listing.directory().enum_type(oid))?.definition.clone())
    }

    fn note_missing_label(&self, oid: Oid) {
        self.env.note_missing_label(oid);
    }

    fn object_name(&self, alias: Type, oid: Oid) -> Option<String> {
        self.names.spell(self, alias, oid)
    }

    fn function_name(&self, oid: Oid) -> Option<String> {
        self.names.routine(oid)
    }
}

type Rows = Vec<Vec<Value>>;

pub(crate) fn rows<'a>(
    env: &'a Environment,
    statement: &'a Statement,
    table: Oid,
    key: Option<&'a Value>,
) -> LocalBoxStream<'a, Result<Rows>> {
    once(rows_in_parts(env, statement, table, key)).try_flatten().boxed_local()
}

async fn rows_in_parts<'a>(
    env: &'a Environment,
    statement: &Statement,
    table: Oid,
    key: Option<&'a Value>,
) -> Result<LocalBoxStream<'a, Result<Rows>>> {
    let mut output = Output::new(env, table);
    let out = &mut output;
    // These need no catalog, so they still answer while its blocks are being recovered.
    match out.name() {
        "baton_nodes" => cluster::nodes(env, out).await?,
        "baton_waits" => cluster::waits(env, out).await?,
        "baton_recoveries" => cluster::recoveries(env, out).await?,
        "pg_stat_activity" => cluster::activity(env, out).await?,
        "pg_stat_statements" => cluster::statements(env, out).await?,
        "pg_replication_slots" => publications::slots(env, out).await?,
        "pg_stat_replication" => publications::senders(env, out).await?,
        "pg_stat_bgwriter" => cluster::writer(env, out).await?,
        "pg_stat_gssapi" => cluster::gssapi(env, out).await?,
        "pg_stat_database" => databases::usage(env, out).await?,
        "pg_stat_database_conflicts" => databases::conflicts(env, out),
        "baton_unforwarded" => cluster::unforwarded(env, out).await?,
        "pg_settings" => settings::settings(env, out)?,
        name => {
            let shown = env.shown_to(statement).await?;
            let fetched = Rc::new(Fetched::for_table(env, name).await?);
            env.pace().await?;
            let parts = iter(parts::of(name, &shown.0, &shown.1, key));
            return Ok(parts
                .then(move |part| rows_of(env, shown.clone(), fetched.clone(), table, key, part))
                .boxed_local());
        }
    }
    Ok(iter([Ok(output.rows)]).boxed_local())
}

/// What a table's rows need beside the listing. It is fetched first, so that making them takes no wait.
#[derive(Default)]
struct Fetched {
    surveys: Vec<Survey>,
    usage: usage::Sums,
    default_privileges: Vec<DefaultPrivileges>,
}

impl Fetched {
    async fn for_table(env: &Environment, table: &str) -> Result<Self> {
        let mut all = Self::default();
        let counts_tables = matches!(table, "pg_stat_all_tables" | "pg_stat_user_tables");
        if counts_tables || matches!(table, "pg_stat_all_indexes" | "pg_stat_user_indexes") {
            all.usage = usage::Sums::fetch(env).await?;
        }
        if counts_tables || table == "pg_class" {
            all.surveys = env.access.surveys().await?;
        }
        if table == "pg_default_acl" {
            all.default_privileges = env.access.default_privileges().await?;
        }
        Ok(all)
    }
}

async fn rows_of(
    env: &Environment,
    (listing, directory): (Arc<Listing>, Arc<Directory>),
    fetched: Rc<Fetched>,
    table: Oid,
    key: Option<&Value>,
    part: parts::Part,
) -> Result<Rows> {
    env.pace().await?;
    let make = async |listing: &Listing| {
        let (mut scope, mut routines) = (Cow::from(&part.relations), Cow::from(&part.routines));
        if listing.has_outlines() {
            scope = scope.iter().filter_map(|it| listing.relation(it.oid)).cloned().collect();
            routines =
                routines.iter().filter_map(|it| listing.shared_routine(it.oid)).cloned().collect();
        }
        let (scope, routines, is_first) = (&*scope, &*routines, part.is_first);
        let mut source = Source { scope, routines, is_first, ..Source::new(env, listing) };
        (source.members, source.places) = (part.members.clone(), part.places.clone());
        source.names.directory = directory.clone();
        let mut out = Output::new(env, table);
        metered(|| catalog_rows(&source, &fetched, key, &mut out))?;
        awaited_rows(&source, &mut out).await?;
        source.unless_failed(out.rows)
    };
    listing.completing(env, part.needs(), make).await
}

/// The rows that take a wait for each object. Their builders go [step by step](Source::step).
async fn awaited_rows(source: &Source<'_>, out: &mut Output) -> Result<()> {
    match out.name() {
        "pg_stats" => source.column_statistics(out).await,
        "pg_sequences" => source.sequence_summaries(out).await,
        "pg_publication" => source.publications(out).await,
        "pg_publication_rel" => source.listed_tables(out).await,
        "pg_publication_tables" => source.published_tables(out).await,
        "pg_description" => source.comments_on_publications(out).await,
        "pg_locks" => source.locks(out).await,
        "baton_lock_waits" => source.lock_waits(out).await,
        "baton_hot_blocks" => source.hot_blocks(out).await,
        "baton_hot_rows" => source.hot_rows(out).await,
        _ => Ok(()),
    }
}

/// It runs under the meter, for one [part](parts) at a time.
fn catalog_rows(
    source: &Source<'_>,
    fetched: &Fetched,
    key: Option<&Value>,
    out: &mut Output,
) -> Result<()> {
    match out.name() {
        "pg_class" => source.classes(&fetched.surveys, out),
        "pg_attribute" => source.attributes(out),
        "pg_attrdef" => source.defaults(out),
        "pg_index" => source.indexes(out),
        "pg_inherits" => source.inheritance(out),
        "pg_partitioned_table" => source.partitioned_tables(out),
        "pg_constraint" => source.constraints(out),
        "pg_sequence" => source.sequences(out),
        "pg_rewrite" => source.rules(out),
        "pg_depend" => source.dependencies(out),
        "pg_tables" => source.table_summaries(out),
        "pg_views" => source.view_summaries(out)?,
        "pg_indexes" => source.index_summaries(out),

        "pg_type" => source.types(out),
        "pg_enum" => source.enum_labels(out),
        "pg_proc" => source.routines(key, out),
        "pg_trigger" => source.triggers(out),
        "pg_policy" => source.policies(out),
        "pg_policies" => source.policy_summaries(out),
        "pg_event_trigger" => source.event_triggers(out),
        "pg_operator" => built_ins::operators(out),
        "pg_cast" => built_ins::casts(out),
        "pg_language" => routines::languages(out),
        "pg_extension" => source.extensions(out),
        "pg_available_extensions" | "pg_available_extension_versions" => {
            source.available_extensions(out)
        }
        "pg_opclass" => types::operator_classes(out),
        "pg_opfamily" => types::operator_families(out),
        "pg_collation" => types::collations(out),

        "pg_namespace" => source.namespaces(out),
        "pg_roles" | "pg_authid" => source.roles(out),
        "pg_db_role_setting" => source.default_settings(out),
        "pg_user" => source.users(out),
        "pg_auth_members" => source.memberships(out),
        "pg_description" => source.descriptions(out),
        "pg_init_privs" => source.initial_privileges(out),
        "pg_default_acl" => source.default_privileges(&fetched.default_privileges, out),
        "pg_database" => source.databases(out),
        "pg_shdescription" => source.shared_descriptions(out),
        "pg_am" => directory::access_methods(out),
        "pg_tablespace" => directory::tablespace(out),

        "pg_stat_all_tables" | "pg_stat_user_tables" => source.table_usage(fetched, out),
        "pg_stat_all_indexes" | "pg_stat_user_indexes" => source.index_usage(fetched, out),
        "pg_statio_all_tables" | "pg_statio_user_tables" => source.used_tables(out, |_, _| ()),
        "pg_statio_all_indexes" | "pg_statio_user_indexes" => source.used_indexes(out, |_, _| ()),

        "schemata" => source.standard_schemata(out),
        "tables" => source.standard_tables(out),
        "columns" => source.standard_columns(out),
        "views" => source.standard_views(out)?,
        "sequences" => source.standard_sequences(out),
        "table_constraints" => source.standard_constraints(out),
        "key_column_usage" => source.standard_key_columns(out),
        "constraint_column_usage" => source.standard_constrained_columns(out),
        "referential_constraints" => source.standard_foreign_keys(out),
        "check_constraints" => source.standard_checks(out),
        "table_privileges" | "role_table_grants" => source.standard_table_privileges(out),
        "column_privileges" | "role_column_grants" => source.standard_column_privileges(out),
        "enabled_roles" => source.standard_enabled_roles(out),
        "attributes" => source.standard_attributes(out),
        "domains" => source.standard_domains(out),
        "domain_constraints" => source.standard_domain_checks(out),
        "column_domain_usage" => source.standard_domain_usage(out),
        "routines" => source.standard_routines(out),
        "parameters" => source.standard_parameters(out),
        "routine_privileges" => source.standard_routine_privileges(out),
        "triggers" => source.standard_triggers(out),
        "triggered_update_columns" => source.standard_triggered_columns(out),
        // The rest are awaited, or list kinds of objects that Baton doesn't have.
        _ => {}
    }
    Ok(())
}

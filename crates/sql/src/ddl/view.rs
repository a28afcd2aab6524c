//! `CREATE VIEW`, and which views a change of a table concerns.

use std::sync::Arc;

use baton_catalog::{Column, Header, Named, Relation, View};
use baton_query::QueryResults;
use baton_syntax::{CreateView, Kind, Name, ViewOptions};
use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, SqlError, Type, sql_error};

use super::table::result_columns;
use super::{
    Env, creation_schema, find_owned, is_view_of, new_header, stored, users_where, wrong_kind,
};
use crate::runner::Plan;

pub(super) async fn create(env: &Env, create: &CreateView) -> Result<()> {
    let plan = Plan::for_view(env, &create.query).await?;
    if plan.prepared.writes() {
        return Err(SqlError::unsupported("a view that locks or changes rows"));
    }
    let columns = result_columns(&plan, &create.columns)?;
    let view = View {
        header: header(env, create, &plan, &columns).await?,
        query: stored::query(env, &create.text).await?,
        columns,
        sources: plan.prepared.relations().iter().map(|source| source.oid).collect(),
        mentions_regclass: plan.names_relations,
        triggers: Vec::new(),
        security_invoker: false,
        security_barrier: false,
    };
    let mut view = with_options(view, create.options);
    if !binds(env, &view).await? {
        return Err(SqlError::unsupported("storing this query as a view"));
    }
    if let Some(Relation::View(old)) =
        env.access.by_oid(view.oid, TableLock::AccessExclusive, Wait::Block).await?
    {
        for (column, old) in view.columns.iter_mut().zip(&old.columns) {
            column.comment.clone_from(&old.comment);
        }
        view.triggers.clone_from(&old.triggers);
        require_no_cycle(env, &view).await?;
        let columns = view.columns.clone();
        env.access.save(view).await?;
        Box::pin(super::types::reshape::follow(
            env,
            &Relation::View(old.clone()),
            &columns,
            &|_| false,
        ))
        .await?;
        let changed = Some(&columns[..]).filter(|it| it.len() > old.columns.len());
        return match old.has_records() || changed.is_some() {
            true => require_none_broken(env, old.oid, changed).await,
            false => Ok(()),
        };
    }
    let header = view.header.clone();
    env.access.save(view).await?;
    super::require_own_type_name(env, &header).await
}

pub(super) fn with_options(mut view: View, options: ViewOptions) -> View {
    view.security_invoker = options.security_invoker.unwrap_or(view.security_invoker);
    view.security_barrier = options.security_barrier.unwrap_or(view.security_barrier);
    view
}

/// That of the view that is being replaced, or else a new one.
async fn header(env: &Env, create: &CreateView, plan: &Plan, columns: &[Column]) -> Result<Header> {
    let mut name = create.name.clone();
    if plan.prepared.relations().iter().any(|it| it.is_temporary())
        && !env.access.creates_temporary(name.qualifier())
    {
        env.notice(sql_error!(
            SUCCESSFUL_COMPLETION,
            "view \"{}\" will be a temporary view",
            name.name
        ));
        name.make_temporary()?;
    }
    let schema = creation_schema(env, name.qualifier()).await?;
    let qualifier = env.access.directory().schema_name(schema).to_owned();
    let name = Name { schema: Some(qualifier), ..name };
    let old = match create.replace {
        true => find_owned(env, &name, TableLock::AccessExclusive).await?,
        false => None,
    };
    match old {
        None => {
            Ok(new_header(env, Kind::View, &name, false).await?.expect("it is not passed over"))
        }
        Some(Named::Relation(Relation::View(old))) => {
            let kept = |(old, new): (&Column, &Column)| {
                // To earlier releases, a whole row was a `record`.
                let was_untyped = old.ty.element().unwrap_or(old.ty) == Type::Record
                    && new.ty.relation().is_some()
                    && old.ty.is_row() == new.ty.is_row();
                old.name == new.name && (old.declared() == new.declared() || was_untyped)
            };
            if columns.len() < old.columns.len() || !old.columns.iter().zip(columns).all(kept) {
                let message = "cannot drop, rename or change the type of a view's columns";
                return Err(sql_error!(INVALID_TABLE_DEFINITION, "{message}"));
            }
            Ok(old.header.clone())
        }
        Some(_) => Err(wrong_kind(&name, Kind::View)),
    }
}

async fn require_no_cycle(env: &Env, view: &View) -> Result<()> {
    let (mut pending, mut seen) = (view.sources.clone(), Vec::new());
    while let Some(oid) = pending.pop() {
        if oid == view.oid {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "view \"{}\" would read itself",
                view.name
            ));
        }
        if !seen.contains(&oid)
            && let Some(Relation::View(source)) =
                env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await?
        {
            seen.push(oid);
            pending.extend(&source.sources);
        }
    }
    Ok(())
}

/// Whether the view's query still gives its columns.
pub(super) async fn binds(env: &Env, view: &View) -> Result<bool> {
    Ok(results(env, view).await?.is_some())
}

async fn results(env: &Env, view: &View) -> Result<Option<QueryResults>> {
    Ok(unless_broken(baton_query::query_results(&**env, &view.query).await)?.filter(|results| {
        let types = results.columns.iter().take(view.columns.len()).map(|(_, ty)| *ty);
        types.eq(view.columns.iter().map(|column| column.ty))
    }))
}

/// `None` if stored text has failed to bind for what it says.
pub(super) fn unless_broken<T>(bound: Result<T>) -> Result<Option<T>> {
    match bound {
        Err(error) if error.state.code().starts_with("42") => Ok(None),
        bound => bound.map(Some),
    }
}

/// The views of a relation, and those that may get its whole rows from one of these in turn.
pub(super) async fn readers(env: &Env, relation: Oid) -> Result<Vec<Arc<View>>> {
    let (mut pending, mut readers) = (vec![relation], Vec::<Arc<View>>::new());
    while let Some(source) = pending.pop() {
        for oid in users_where(env, source, |it| is_view_of(it, source)).await? {
            let found = env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await?;
            if let Some(Relation::View(view)) = found
                && view.query.binding.is_some()
                && !readers.iter().any(|known| known.oid == oid)
            {
                pending.extend(view.has_records().then_some(oid));
                readers.push(view);
            }
        }
    }
    Ok(readers)
}

/// The views that a relation's saved definition no longer serves. One may need its primary key, or
/// take apart a whole row of it. `changed` are its columns, if it is these that have changed.
pub(super) async fn broken_views(
    env: &Env,
    relation: Oid,
    changed: Option<&[Column]>,
) -> Result<Vec<Arc<View>>> {
    let mut broken = Vec::new();
    for view in readers(env, relation).await? {
        let follows_them = |results: &QueryResults, columns: &[Column]| {
            let row = || columns.iter().filter(|it| !it.dropped).map(|it| (&*it.name, it.ty));
            let names = view.query.binding.iter().flat_map(|binding| &binding.results);
            !results.expanded_records.is_empty()
                && !names.map(|it| &**it).eq(results.columns.iter().map(|it| it.0.as_str()))
                || results
                    .expanded_records
                    .iter()
                    .any(|it| row().eq(it.iter().map(|(name, ty)| (name.as_str(), *ty))))
        };
        if results(env, &view)
            .await?
            .is_none_or(|it| changed.is_some_and(|columns| follows_them(&it, columns)))
        {
            broken.push(view);
        }
    }
    Ok(broken)
}

pub(super) async fn require_none_broken(
    env: &Env,
    relation: Oid,
    changed: Option<&[Column]>,
) -> Result<()> {
    if let Some((table, policy)) = Box::pin(super::policy::broken_by(env, relation)).await?.first()
    {
        return Err(SqlError::unsupported(format_args!(
            "a change after which policy \"{}\" on table \"{}\" would not be valid",
            policy.name, table.name
        )));
    }
    match broken_views(env, relation, changed).await?.first() {
        Some(view) => Err(SqlError::unsupported(format_args!(
            "changing a relation whose whole rows view \"{}\" takes apart",
            view.name
        ))),
        None => Ok(()),
    }
}

/// A view whose definition could not be shown any more would come out of a dump with another meaning.
pub(super) async fn require_room_for_column(env: &Env, table: Oid) -> Result<()> {
    super::routine::standard::require_consent(env, table, "adding a column", |sql| {
        sql.forbids_new_columns(table)
    })
    .await?;
    let forbids =
        |it: &Relation| matches!(it, Relation::View(it) if it.query.forbids_new_columns(table));
    for oid in users_where(env, table, forbids).await? {
        if let Some(view) = env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await? {
            let what = format!("adding a column under view \"{}\"", view.name);
            return Err(SqlError::unsupported(what).with_hint(
                "The view takes all of this table's columns without naming them, and also needs \
                 its whole row, its tableoid or its primary key. Name the columns in the view.",
            ));
        }
    }
    Ok(())
}

pub(super) async fn views_using(env: &Env, table: Oid, column: usize) -> Result<Vec<Oid>> {
    users_where(env, table, |it| matches!(it, Relation::View(it) if it.query.reads(table, column)))
        .await
}

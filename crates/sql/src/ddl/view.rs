//! `CREATE VIEW`, and keeping views right while their tables change.
//!
//! A view is its query's text. When a column under it is renamed, the view goes on calling it by
//! its old name, through a list of column aliases on the table.

use std::sync::Arc;

use baton_catalog::{Column, Header, Named, Relation, Table, View, Viewpoint};
use baton_query::parse;
use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, SqlError, sql_error};
use sqlparser::ast::{
    self, Expr, Ident, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableAliasColumnDef,
};

use super::stored::{self, Use};
use super::table::result_columns;
use super::{
    Env, change_relations, creation_schema, find_owned, is_view_of, new_header, relations_where,
    wrong_kind,
};
use crate::session::Plan;
use crate::syntax::{CreateView, Kind, Query};

pub(super) async fn create(env: &Env, create: &CreateView) -> Result<()> {
    let plan = Plan::without_parameters(env, &create.query).await?;
    if plan.prepared.writes() {
        return Err(SqlError::unsupported("a view that locks or changes rows"));
    }
    let columns = result_columns(&plan, &create.columns)?;
    let ast::Statement::Query(mut query) = create.query.tree.clone() else {
        unreachable!("a view is read as a query")
    };
    let frame = query.clone();
    spell_out_stars(env, &frame, &mut query.body).await?;
    let mut view = View {
        header: header(env, create, &columns).await?,
        query: stored::query(env, query).await?,
        columns,
        sources: plan.prepared.relations().iter().map(|source| source.oid).collect(),
        mentions_regclass: plan.names_relations,
    };
    if !binds(env, &view).await? {
        return Err(SqlError::unsupported("storing this query as a view"));
    }
    if let Some(Relation::View(old)) =
        env.access.by_oid(view.oid, TableLock::AccessExclusive, Wait::Block).await?
    {
        for (column, old) in view.columns.iter_mut().zip(&old.columns) {
            column.comment.clone_from(&old.comment);
        }
        require_no_cycle(env, &view).await?;
    }
    env.access.save(view).await
}

/// That of the view that is being replaced, or else a new one.
async fn header(env: &Env, create: &CreateView, columns: &[Column]) -> Result<Header> {
    let schema = creation_schema(env, create.name.qualifier()).await?;
    let name = stored::full_name(env, schema, &create.name.name);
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
                (&old.name, old.ty, old.typmod) == (&new.name, new.ty, new.typmod)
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

/// Replaces each `*` of the result by its columns, so that adding one to a table adds none here.
async fn spell_out_stars(env: &Env, frame: &ast::Query, body: &mut SetExpr) -> Result<()> {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { left, right, .. } => {
            Box::pin(spell_out_stars(env, frame, left)).await?;
            return Box::pin(spell_out_stars(env, frame, right)).await;
        }
        _ => return Ok(()),
    };
    let mut items = Vec::new();
    for item in &select.projection {
        let prefix = match item {
            SelectItem::Wildcard(_) => Vec::new(),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                name.0.iter().filter_map(|part| part.as_ident().cloned()).collect()
            }
            _ => {
                items.push(item.clone());
                continue;
            }
        };
        let mut probe = parse::query("SELECT 1")?;
        probe.with.clone_from(&frame.with);
        if let SetExpr::Select(probed) = &mut *probe.body {
            (probed.projection, probed.from) = (vec![item.clone()], select.from.clone());
        }
        match result_columns(&*plan(env, probe).await?, &[]) {
            Ok(columns) => {
                items.extend(columns.iter().map(|column| reference(&prefix, &column.name)))
            }
            // Two of them have one name, which only the star can tell apart.
            Err(_) => items.push(item.clone()),
        }
    }
    select.projection = items;
    Ok(())
}

fn reference(prefix: &[Ident], column: &str) -> SelectItem {
    SelectItem::UnnamedExpr(match prefix {
        [] => Expr::Identifier(stored::ident(column)),
        _ => Expr::CompoundIdentifier([prefix, &[stored::ident(column)]].concat()),
    })
}

pub(super) async fn plan(env: &Env, query: Box<ast::Query>) -> Result<Arc<Plan>> {
    Plan::new(env, &Query { tree: ast::Statement::Query(query), mentions_regclass: false }, &[])
        .await
}

/// Whether the view's text still gives its columns. Privileges are left out of it.
async fn binds(env: &Env, view: &View) -> Result<bool> {
    let viewpoint = env.access.viewpoint();
    env.access.set_viewpoint(Arc::new(Viewpoint {
        role: baton_catalog::SUPERUSER,
        ..Viewpoint::clone(&viewpoint)
    }));
    let planned = plan(env, parse::query(&view.query).expect("stored text reads back")).await;
    env.access.set_viewpoint(viewpoint);
    match planned {
        Ok(plan) => {
            let types = plan.prepared.columns().unwrap_or_default().iter().map(|column| column.ty);
            Ok(types.eq(view.columns.iter().map(|column| column.ty)))
        }
        Err(error) if error.state.code().starts_with("42") => Ok(false),
        Err(error) => Err(error),
    }
}

/// The views of a relation that no longer bind once `edit` has been made to them.
async fn broken_by(
    env: &Env,
    source: Oid,
    edit: impl Fn(&mut Relation) -> Result<()>,
) -> Result<Vec<Relation>> {
    let mut broken = Vec::new();
    for oid in relations_where(env, |relation| is_view_of(relation, source)).await? {
        let Some(mut relation) =
            env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await?
        else {
            continue;
        };
        edit(&mut relation)?;
        if matches!(&relation, Relation::View(view) if !binds(env, view).await?) {
            broken.push(relation);
        }
    }
    Ok(broken)
}

pub(super) async fn broken_views(env: &Env, table: Oid) -> Result<Vec<Relation>> {
    broken_by(env, table, |_| Ok(())).await
}

/// The views that use a column, found by hiding it from them under another name.
pub(super) async fn views_using(env: &Env, table: &Table, column: usize) -> Result<Vec<Relation>> {
    broken_by(env, table.oid, |view| {
        edit_aliases(env, view, table, column, &|aliases, at| {
            spell_aliases(table, aliases, at);
            aliases[at].name = Ident::with_quote('"', "hidden from the view");
        })
    })
    .await
}

/// Call this before the column is renamed.
pub(super) async fn keep_column_name(env: &Env, table: &Table, column: usize) -> Result<()> {
    change_aliases(env, table, column, &|aliases, at| spell_aliases(table, aliases, at)).await
}

/// Call this before the column, which no view uses, is dropped.
pub(super) async fn forget_column(env: &Env, table: &Table, column: usize) -> Result<()> {
    change_aliases(env, table, column, &|aliases, at| {
        if at < aliases.len() {
            aliases.remove(at);
        }
    })
    .await
}

/// Gets the aliases that a view gives a table's columns, and one column's place among them.
type AliasEdit<'a> = &'a dyn Fn(&mut Vec<TableAliasColumnDef>, usize);

fn spell_aliases(table: &Table, aliases: &mut Vec<TableAliasColumnDef>, up_to: usize) {
    let unspelled = table.live_columns().take(up_to + 1).skip(aliases.len());
    aliases.extend(
        unspelled
            .map(|(_, it)| TableAliasColumnDef { name: stored::ident(&it.name), data_type: None }),
    );
}

async fn change_aliases(
    env: &Env,
    table: &Table,
    column: usize,
    edit: AliasEdit<'_>,
) -> Result<()> {
    let is_view = |relation: &Relation| is_view_of(relation, table.oid);
    change_relations(env, TableLock::AccessExclusive, is_view, |view| {
        edit_aliases(env, view, table, column, edit)
    })
    .await
}

fn edit_aliases(
    env: &Env,
    view: &mut Relation,
    table: &Table,
    column: usize,
    edit: AliasEdit<'_>,
) -> Result<()> {
    let name = stored::full_name(env, table.schema, &table.name);
    let at = table.live_columns().take_while(|(position, _)| *position < column).count();
    stored::rewrite(view, &mut |used| match used {
        Use::Relation(found, alias) if *found == name => {
            edit(&mut stored::alias_or(alias, &table.name).columns, at);
        }
        _ => {}
    })
}

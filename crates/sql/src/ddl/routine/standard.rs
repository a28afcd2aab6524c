//! `RETURN` and `BEGIN ATOMIC`: bodies that are bound when they are made, as a view's query is.

use std::ops::Range;

use baton_catalog::{Column, Language, Relation, Routine, StandardBody, StoredSql};
use baton_syntax::code::Body;
use baton_syntax::{Statement, ast};
use baton_transactions::Sight;
use baton_values::{Category, Oid, Result, SqlError, quote_ident, sql_error};

use crate::ddl::{Env, stored, view};

/// `routine` is complete but for this.
pub(super) async fn body(
    env: &Env,
    routine: &Routine,
    written: &Body,
) -> Result<Option<StandardBody>> {
    let (is_return, texts) = match written {
        Body::Text(_) => return Ok(None),
        Body::Return(expression) => (true, &vec![StandardBody::AROUND_RESULT.join(expression)]),
        Body::Atomic(statements) => (false, statements),
    };
    let invalid = |message| Err(sql_error!(INVALID_FUNCTION_DEFINITION, "{message}"));
    if routine.language != Language::Sql {
        return invalid("inline SQL function body only valid for language SQL");
    } else if routine.inputs().any(|it| it.ty.ty.category() == Category::Pseudo) {
        return invalid(
            "SQL function with unquoted function body cannot have polymorphic arguments",
        );
    }
    let mut statements = Vec::new();
    for text in texts {
        env.pace().await?;
        match &baton_values::meter::metered(|| baton_syntax::parse_in(&env.database.name, text))?[..]
        {
            [Statement::Query(it)]
                if it.explain.is_none() && !matches!(it.tree.body, ast::Body::Call(_)) => {}
            _ => return Err(SqlError::unsupported("a utility statement in an unquoted body")),
        }
        statements.push(
            stored::settled(env, || baton_query::define_statement(&**env, routine, text)).await?,
        );
    }
    Ok(Some(StandardBody { is_return, statements }))
}

/// Refuses a change of a locked relation if some body has a statement that `forbids` it.
pub async fn require_consent(
    env: &Env,
    relation: Oid,
    change: &str,
    forbids: impl Fn(&StoredSql) -> bool,
) -> Result<()> {
    let listed = env.access.list(Sight::Latest).await?;
    let objects = |it: &Routine| it.statements().iter().any(&forbids);
    match env.access.routines_using(&listed, &[relation], objects).await?.first() {
        Some(user) => {
            let what = format!("{change} under the body of {}", super::described(env, user));
            Err(SqlError::unsupported(what).with_hint("Replace that body first."))
        }
        None => Ok(()),
    }
}

/// For a column that is new or has changed. A body needs the types of those that it uses.
///
/// SQL has no aliases for the columns of a table that a statement changes. So a dump could not keep a
/// body's meaning if one of them lost a name that it uses, or took one.
pub async fn require_consent_to_column(
    env: &Env,
    old: &Relation,
    column: usize,
    new: &Column,
) -> Result<()> {
    let (table, name) = (old.oid, &new.name);
    if old
        .row_columns()
        .and_then(|it| it.get(column))
        .is_some_and(|it| it.declared() != new.declared())
    {
        return require_consent(env, table, "changing a column's type", |sql| {
            sql.reads(table, column)
        })
        .await;
    }
    let forbids = |sql: &StoredSql| {
        let mut names = sql.binding.iter().flat_map(|binding| &binding.bare_names);
        sql.changes(table) && (sql.reads(table, column) || names.any(|it| it == name))
    };
    require_consent(env, table, &format!("naming a column \"{name}\""), forbids).await
}

/// A routine whose body relies on a constraint, with the places in each statement that name it.
type KeyUser = (Routine, Vec<Vec<Range<usize>>>);

/// The routines whose bodies name the constraint with this index, or group by it. Their names are held.
pub async fn users_of_key(env: &Env, table: Oid, index: Oid) -> Result<Vec<KeyUser>> {
    let reads = |sql: &StoredSql| sql.sources().any(|it| it.oid == table);
    let is_reader = |it: &Routine| it.statements().iter().any(reads);
    let (all, mut users) = (env.access.list(Sight::Latest).await?, Vec::new());
    for listed in env.access.routines_using(&all, &[table], is_reader).await? {
        let Some(routine) = super::held(env, listed.oid).await? else { continue };
        let mut uses = Vec::new();
        for sql in routine.statements() {
            let found = baton_query::uses_of_key(&**env, &routine, sql, index).await;
            uses.push(view::unless_broken(found)?.flatten());
        }
        if uses.iter().any(Option::is_some) {
            users.push((routine, uses.into_iter().map(Option::unwrap_or_default).collect()));
        }
    }
    Ok(users)
}

/// Writes a constraint's new name into the bodies that have its old one, which is still the saved one.
pub async fn follow_key_rename(env: &Env, table: Oid, index: Oid, to: &str) -> Result<()> {
    for (old, uses) in users_of_key(env, table, index).await? {
        let mut new = old.clone();
        let statements = new.standard_body.iter_mut().flat_map(|body| &mut body.statements);
        for (sql, names) in statements.zip(uses) {
            names.into_iter().rev().for_each(|at| stored::replace_text(sql, at, &quote_ident(to)));
        }
        if new.statements() != old.statements() {
            env.access.save_routine(Some(&old), new).await?;
        }
    }
    Ok(())
}

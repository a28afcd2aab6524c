//! `RETURN` and `BEGIN ATOMIC`: bodies that are bound when they are made, as a view's query is.

use baton_catalog::{Column, Language, Relation, Routine, StandardBody, StoredSql};
use baton_syntax::code::Body;
use baton_syntax::{Statement, ast};
use baton_transactions::Sight;
use baton_values::{Category, Result, SqlError, sql_error};

use crate::ddl::{Env, stored};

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
        match &baton_syntax::parse_in(&env.database.name, text)?[..] {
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
    change: &str,
    forbids: impl Fn(&StoredSql) -> bool,
) -> Result<()> {
    let routines = env.access.list(Sight::Latest).await?.routines;
    match routines.iter().find(|it| it.statements().iter().any(&forbids)) {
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
        return require_consent(env, "changing a column's type", |sql| sql.reads(table, column))
            .await;
    }
    let forbids = |sql: &StoredSql| {
        let mut names = sql.binding.iter().flat_map(|binding| &binding.bare_names);
        sql.changes(table) && (sql.reads(table, column) || names.any(|it| it == name))
    };
    require_consent(env, &format!("naming a column \"{name}\""), forbids).await
}

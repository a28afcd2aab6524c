//! Changes what an object is called, where it is, who owns it, and its comment.

use std::sync::Arc;

use baton_catalog::{Header, Named, Privileges, Relation};
use baton_syntax::{Alteration, CommentTarget, Kind};
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SqlError, sql_error};

use super::{
    Draft, Env, creation_schema, directory, find_owned, is_owned_by, no_relation, owned_relations,
    require_kind, resolve, role,
};

const LOCK: TableLock = TableLock::AccessExclusive;

/// `RENAME TO`, `SET SCHEMA` or `OWNER TO` of a relation or an index.
pub(super) async fn relation(env: &Env, named: Named, how: &Alteration) -> Result<()> {
    if let (Named::Index(table, _), Alteration::Rename(_)) = (&named, how) {
        super::require_right_to_name(env, table.schema)?;
    }
    let mut relation = match (named, how) {
        (Named::Relation(relation), _) => relation,
        (Named::Index(table, at), Alteration::Rename(name)) if table.indexes[at].name == *name => {
            return Err(super::name_taken(name));
        }
        (Named::Index(table, at), Alteration::Rename(name)) => {
            let mut draft = Draft::of(env, &table);
            let is_free = match table.indexes[at].is_constraint() {
                true => {
                    let key = table.indexes[at].oid;
                    Box::pin(super::routine::standard::follow_key_rename(
                        env, table.oid, key, name,
                    ))
                    .await?;
                    draft.require_free_constraint_name(name)
                }
                false => Ok(()),
            };
            draft.table.indexes[at].name.clone_from(name);
            // PostgreSQL reports a relation of that name before a constraint.
            return draft.save().await.and(is_free);
        }
        _ => {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "an index has its table's schema and owner"));
        }
    };
    let before = (*relation).clone();
    let header = relation.header_mut();
    if let Alteration::Rename(name) = how
        && *name == header.name
    {
        return Err(super::name_taken(name));
    }
    change_header(env, header, how).await?;
    let after = header.clone();
    if let Relation::Sequence(sequence) = &relation
        && sequence.owned_by.is_some()
        && (after.schema, after.owner) != (before.schema, before.owner)
    {
        return Err(SqlError::unsupported("separating a sequence from the table that owns it"));
    }
    // A sequence has no row type in PostgreSQL, so its name and a type's don't meet.
    let has_type = !matches!(relation, Relation::Sequence(_));
    env.access.save(relation).await?;
    if has_type && (after.schema, &after.name) != (before.schema, &before.name) {
        super::require_own_type_name(env, &after).await?;
    }
    if (after.schema, after.owner) != (before.schema, before.owner) {
        let owned = |relation: &Relation| is_owned_by(relation, after.oid);
        for mut sequence in owned_relations(env, LOCK, owned).await? {
            let header = sequence.header_mut();
            header.schema = after.schema;
            header.acl.change_owner(&mut header.owner, after.owner);
            env.access.save(sequence).await?;
        }
    }
    Ok(())
}

/// The caller sees to it that the new name is free.
pub(super) async fn change_header(env: &Env, header: &mut Header, how: &Alteration) -> Result<()> {
    match how {
        Alteration::Rename(name) => {
            super::require_right_to_name(env, header.schema)?;
            header.name.clone_from(name);
        }
        Alteration::SetSchema(schema) => {
            let to = creation_schema(env, Some(schema)).await?;
            super::temporary::require_permanent_move(
                std::mem::replace(&mut header.schema, to),
                to,
            )?;
        }
        Alteration::SetOwner(name) => {
            let find = || new_owner(env, name, header.owner, Some(header.schema));
            let pin = async |owner: &Oid| resolve::pin(env, [*owner]).await;
            let owner = resolve::locked(env, find, pin).await?;
            header.acl.change_owner(&mut header.owner, owner);
        }
        _ => unreachable!("the other alterations are of one kind of object each"),
    }
    Ok(())
}

/// Checks that the session's role may give an object in this schema to the named role.
pub(super) fn new_owner(env: &Env, name: &str, owner: Oid, schema: Option<Oid>) -> Result<Oid> {
    let new = role::resolve(env, name)?;
    require_right_to_give(env, new, owner, schema).map(|()| new)
}

pub(super) fn require_right_to_give(
    env: &Env,
    new: Oid,
    owner: Oid,
    schema: Option<Oid>,
) -> Result<()> {
    let (directory, me) = (env.access.directory(), env.access.role());
    let may_create = |it| directory.allows_in(new, Privileges::CREATE, it);
    let allowed = directory.is_member(me, new)
        && schema.and_then(|oid| directory.schema(oid)).is_none_or(may_create);
    if new != owner && !directory.is_superuser(me) && !allowed {
        let name = directory.role(new).map_or("", |role| &role.name);
        return Err(sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied to give this to role \"{name}\""
        ));
    }
    Ok(())
}

pub(super) async fn comment(
    env: &Env,
    target: &CommentTarget,
    text: &Option<String>,
) -> Result<()> {
    let name = match target {
        CommentTarget::Object(Kind::Schema, name) => {
            return directory::change_schema(env, &name.name, |it| it.comment.clone_from(text))
                .await;
        }
        CommentTarget::Object(Kind::Type, name)
            if !super::types::is_composite(env, name).await? =>
        {
            return super::types::comment(env, name, text).await;
        }
        CommentTarget::Object(Kind::Role, _) => {
            return Err(SqlError::unsupported("COMMENT ON ROLE"));
        }
        CommentTarget::Object(_, name)
        | CommentTarget::Column(name, _)
        | CommentTarget::Constraint(name, _) => name,
    };
    let named = find_owned(env, name, TableLock::ShareUpdateExclusive).await?;
    let named = named.ok_or_else(|| no_relation(name))?;
    if let CommentTarget::Object(kind, _) = target {
        require_kind(&named, *kind, name)?;
    }
    let (mut relation, index) = match named {
        Named::Relation(relation) => (relation, None),
        Named::Index(table, at) => (Relation::Table(table), Some(at)),
    };
    let comment = match (target, &mut relation, index) {
        (CommentTarget::Object(..), Relation::Table(table), Some(at)) => {
            &mut Arc::make_mut(table).indexes[at].comment
        }
        (CommentTarget::Object(..), relation, _) => &mut relation.header_mut().comment,
        (CommentTarget::Constraint(_, constraint), relation, _) => {
            let missing = || {
                sql_error!(
                    UNDEFINED_OBJECT,
                    "constraint \"{constraint}\" for table \"{name}\" does not exist"
                )
            };
            let (Relation::Table(table), None) = (relation, index) else { return Err(missing()) };
            let (_, oid) =
                table.constraints().find(|(own, _)| own == constraint).ok_or_else(missing)?;
            Arc::make_mut(table).set_constraint_comment(oid, text.clone());
            return env.access.save(Relation::Table(table.clone())).await;
        }
        (CommentTarget::Column(_, column), relation, _) => {
            let columns = match (relation, index) {
                (Relation::Table(table), None) => &mut Arc::make_mut(table).columns,
                (Relation::View(view), _) => &mut Arc::make_mut(view).columns,
                (Relation::Composite(composite), _) => &mut Arc::make_mut(composite).columns,
                _ => return Err(super::wrong_kind(name, Kind::Table)),
            };
            let missing = || {
                sql_error!(
                    UNDEFINED_COLUMN,
                    "column \"{column}\" of relation \"{name}\" does not exist"
                )
            };
            &mut columns
                .iter_mut()
                .find(|it| it.name == *column && !it.dropped)
                .ok_or_else(missing)?
                .comment
        }
    };
    comment.clone_from(text);
    env.access.save(relation).await
}

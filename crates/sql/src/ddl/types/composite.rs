//! Creates composite types, and changes their fields.

use std::sync::Arc;

use baton_catalog::{Column, Composite, Header, Named, Relation};
use baton_syntax::code::{Field, FieldChange};
use baton_syntax::{Alteration, Name};
use baton_transactions::TableLock;
use baton_values::{Result, sql_error};

use super::{no_type, reshape, wrong_kind};
use crate::ddl::column::{self, admit_field_type, column_type, require_collatable};
use crate::ddl::drop::Dropping;
use crate::ddl::{Env, creation_schema, find_owned, rename, require_no_cursor, skip_or_fail};

pub async fn create(env: &Env, name: &Name, fields: &[Field]) -> Result<()> {
    let schema = creation_schema(env, name.qualifier()).await?;
    super::require_free_name(env, schema, &name.name).await?;
    let mut columns = Vec::new();
    for field in fields {
        column::push(&mut columns, define(env, field).await?)?;
    }
    let header =
        Header::new(env.access.new_oid_in(schema).await?, schema, &name.name, env.access.role());
    env.access.create(Composite { header, columns }).await
}

async fn define(env: &Env, Field { name, ty, collation }: &Field) -> Result<Column> {
    let column = Column { collation: *collation, ..Column::of(name, column_type(env, ty).await?) };
    require_collatable(column.ty, *collation)?;
    admit_field_type(env, &column).await.map(|()| column)
}

pub(super) async fn alter(env: &Env, name: &Name, how: &Alteration) -> Result<()> {
    let found = find_owned(env, name, TableLock::AccessExclusive).await?;
    let Some(Named::Relation(Relation::Composite(mut composite))) = found else {
        return Err(no_type(name));
    };
    match how {
        Alteration::Fields(changes) => {
            for change in changes {
                env.pace().await?;
                let columns = changed_fields(env, &composite, change).await?;
                composite = Box::pin(set_fields(env, composite, columns, &|_| false)).await?;
            }
            Ok(())
        }
        Alteration::AddLabel { .. } | Alteration::RenameLabel { .. } => {
            Err(wrong_kind(name, "an enum"))
        }
        _ => rename::relation(env, Named::Relation(Relation::Composite(composite)), how).await,
    }
}

pub async fn set_fields(
    env: &Env,
    old: Arc<Composite>,
    columns: Vec<Column>,
    is_going: &dyn Fn(baton_values::Oid) -> bool,
) -> Result<Arc<Composite>> {
    require_no_cursor(env, "ALTER TYPE", &old)?;
    let new = Arc::new(Composite { header: old.header.clone(), columns });
    env.access.save(Relation::Composite(new.clone())).await?;
    reshape::follow(env, &Relation::Composite(old), &new.columns, is_going).await.map(|()| new)
}

async fn changed_fields(env: &Env, old: &Composite, change: &FieldChange) -> Result<Vec<Column>> {
    let position = |name: &str| {
        old.columns.iter().position(|it| it.name == name && !it.dropped).ok_or_else(|| {
            sql_error!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                old.name
            )
        })
    };
    let mut columns = old.columns.clone();
    match change {
        FieldChange::Add(field) => column::push(&mut columns, define(env, field).await?)?,
        FieldChange::Drop { name, if_exists, cascade } => match position(name) {
            Ok(at) => {
                let dropping = Dropping::new(
                    format!("column {name} of composite type {}", old.name),
                    *cascade,
                );
                dropping.users_of_column(env, old.oid, at).await?;
                columns[at] = Column::dropped(at);
            }
            Err(missing) => skip_or_fail(env, *if_exists, missing)?,
        },
        FieldChange::Rename { from, to } => {
            let at = position(from)?;
            column::require_free_name(&columns, to)?;
            columns[at].name.clone_from(to);
        }
        FieldChange::Retype(field) => {
            let at = position(&field.name)?;
            columns[at] =
                Column { comment: columns[at].comment.take(), ..define(env, field).await? };
        }
    }
    Ok(columns)
}

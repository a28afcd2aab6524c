//! Creates enums, and changes their labels.

use std::sync::Arc;

use baton_catalog::Enum;
use baton_syntax::{Alteration, Name};
use baton_values::meter::metered;
use baton_values::{EnumType, Result, sql_error};

use crate::ddl::{Env, creation_schema, skip_or_fail};

pub async fn create(env: &Env, name: &Name, labels: &[String]) -> Result<()> {
    let schema = creation_schema(env, name.qualifier()).await?;
    let definition = metered(|| EnumType::new(name.name.clone(), labels))?;
    super::require_free_name(env, schema, &name.name).await?;
    let (oid, owner) = (env.access.new_oid_in(schema).await?, env.access.role());
    let created = Enum { oid, schema, owner, definition: Arc::new(definition), comment: None };
    env.access.set_enum(oid, Some(created)).await
}

/// The transaction has seized the enum.
pub(super) async fn change_labels(env: &Env, mut new: Enum, how: &Alteration) -> Result<()> {
    let definition = Arc::make_mut(&mut new.definition);
    let place = |definition: &EnumType, label: &str| {
        let missing =
            || sql_error!(INVALID_PARAMETER_VALUE, "\"{label}\" is not an existing enum label");
        definition.labels.iter().position(|(_, it)| it == label).ok_or_else(missing)
    };
    match how {
        Alteration::AddLabel { label, if_not_exists, beside } => {
            let exists = definition.position(label).is_some();
            let at = match beside {
                Some((other, after)) if !exists => place(definition, other)? + usize::from(*after),
                _ => definition.labels.len(),
            };
            let skip = *if_not_exists && exists;
            if let Err(error) = definition.insert(at, label) {
                return skip_or_fail(env, skip, error);
            }
            env.new_labels.borrow_mut().push((new.oid, definition.labels[at].0));
        }
        Alteration::RenameLabel { from, to } => {
            let at = place(definition, from)?;
            definition.clone().insert(0, to)?;
            definition.labels[at].1 = to.as_str().into();
        }
        _ => unreachable!("the other alterations are not of labels"),
    }
    env.access.set_enum(new.oid, Some(new)).await
}

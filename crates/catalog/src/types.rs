//! Finds users' types by name, and the fields of row types.
//!
//! A row type is its relation's definition, so whoever uses it holds that relation's weakest lock.
//! Values are read and printed where nothing can wait, so the session keeps each row type that it
//! has looked up, and a plan brings along those that were looked up for it.

use std::sync::Arc;

use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, RowType, SqlError, Type, sql_error};

use crate::plans::Recording;
use crate::{Access, Declared, Directory, Named, Relation};

impl Access {
    /// The enum, domain or row type of this name.
    pub async fn type_named(
        &self,
        qualifier: Option<&str>,
        name: &str,
    ) -> Result<Option<Declared>> {
        for schema in self.schemas_for(qualifier)? {
            if let Some(found) = self.directory().type_named(schema, name) {
                return Ok(Some(found));
            }
            match self.find_in(schema, name, TableLock::AccessShare, Wait::Block).await? {
                Some(Named::Relation(relation)) if relation.row_columns().is_some() => {
                    return self.row_type_of(&relation).await.map(Some);
                }
                _ => {}
            }
        }
        Ok(None)
    }

    pub async fn row_type_of(&self, relation: &Relation) -> Result<Declared> {
        if let Relation::Virtual(_) = relation {
            return Err(SqlError::unsupported("the row type of a system table"));
        }
        self.row_type(relation.oid).await.map(|_| Type::Composite(relation.oid).into())
    }

    /// Locks a relation, and those whose rows its columns hold.
    pub async fn row_type(&self, relation: Oid) -> Result<Arc<RowType>> {
        let oid = Type::Composite(relation).oid();
        let found = self.find_row_type(relation).await?;
        found.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist"))
    }

    pub(crate) async fn find_row_type(&self, relation: Oid) -> Result<Option<Arc<RowType>>> {
        let found = self.by_oid(relation, TableLock::AccessShare, Wait::Block).await?;
        let Some(row) = found.and_then(|relation| relation.row_type()) else { return Ok(None) };
        let row =
            self.known_row_type(relation).filter(|known| **known == row).unwrap_or(row.into());
        self.keep_row_type(&row);
        if let Some(Recording { row_types, .. }) = &mut *self.recording.borrow_mut()
            && !row_types.iter().any(|known| known.oid == relation)
        {
            row_types.push(row.clone());
        }
        Ok(Some(row))
    }

    /// It is up to date if the running statement has looked it up, or its plan has.
    pub fn known_row_type(&self, relation: Oid) -> Option<Arc<RowType>> {
        self.row_types.borrow().get(&relation).cloned()
    }

    pub(crate) fn keep_row_type(&self, row: &Arc<RowType>) {
        let mut known = self.row_types.borrow_mut();
        if !known.get(&row.oid).is_some_and(|known| Arc::ptr_eq(known, row)) {
            known.insert(row.oid, row.clone());
        }
    }
}

impl Directory {
    /// The enum or domain of this name.
    pub fn type_named(&self, schema: Oid, name: &str) -> Option<Declared> {
        match self.enum_named(schema, name) {
            Some(found) => Some(Type::Enum(found.oid).into()),
            None => self.declared(self.domain_named(schema, name)?.oid),
        }
    }

    /// What a type's OID stands for. Unlike [`Type::from_oid`], it knows domains.
    pub fn declared(&self, oid: Oid) -> Option<Declared> {
        let Some(domain) = self.domain(oid & !1) else {
            return Type::from_oid(oid).map(Into::into);
        };
        let ty = if oid == domain.oid { domain.base.ty } else { domain.base.ty.array()? };
        Some(Declared { ty, typmod: domain.base.typmod, domain: Some(oid) })
    }
}

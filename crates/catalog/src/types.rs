//! Finds users' types by name, and the fields of row types.
//!
//! A row type is its relation's definition, so whoever uses it holds that relation's weakest lock.
//! Values are read and printed where nothing can wait, so the session keeps each row type that it
//! has looked up, and a plan brings along those that were looked up for it.

use std::sync::Arc;

use baton_model::HashSet;
use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, RowType, SqlError, Type};

use crate::plans::Recording;
use crate::{Access, Column, Declared, Directory, Named, Relation};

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
        self.find_row_type(relation).await?.ok_or_else(|| RowType::missing(relation))
    }

    pub async fn find_row_type(&self, relation: Oid) -> Result<Option<Arc<RowType>>> {
        let found = self.by_oid(relation, TableLock::AccessShare, Wait::Block).await?;
        Ok(found.and_then(|relation| self.note_row_type(&relation)))
    }

    /// Locks the relations whose rows these columns hold, at any depth.
    pub(crate) async fn look_up_types(&self, columns: &[Column]) -> Result<()> {
        let held_by =
            |columns: &[Column]| Vec::from_iter(columns.iter().filter_map(|it| it.ty.relation()));
        let (mut pending, mut seen) = (held_by(columns), HashSet::default());
        while let Some(oid) = pending.pop() {
            if seen.insert(oid)
                && let Some(inner) = self.only(oid, TableLock::AccessShare, Wait::Block).await?
            {
                self.note_row_type(&inner);
                pending.extend(held_by(inner.row_columns().unwrap_or_default()));
            }
        }
        // The wait for a lock may have outlasted a change of an enum or a domain.
        self.refresh().await
    }

    fn note_row_type(&self, relation: &Relation) -> Option<Arc<RowType>> {
        let (row, relation) = (relation.row_type()?, relation.oid);
        let row =
            self.known_row_type(relation).filter(|known| **known == row).unwrap_or(row.into());
        self.keep_row_type(&row);
        if let Some(Recording { row_types, .. }) = &mut *self.recording.borrow_mut()
            && !row_types.iter().any(|known| known.oid == relation)
        {
            row_types.push(row.clone());
        }
        Some(row)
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

    /// That of a domain or of its array, if the domain was given one.
    pub fn collation_of(&self, ty: Declared) -> Option<crate::Collation> {
        self.domain(ty.domain? & !1)?.collation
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

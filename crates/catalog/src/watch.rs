//! Notes which definitions a statement changes, for event triggers to report.

use std::collections::BTreeMap;

use baton_values::Oid;

use crate::{Access, Directory, Domain, Enum, Extension, Relation, Routine, Schema};

pub enum Definition {
    Relation(Relation),
    Routine(Routine),
    Schema(Schema),
    Enum(Enum),
    Domain(Domain),
    Extension(Extension),
}

/// Each changed definition as it was before and as it is now, by its OID.
pub type Changes = BTreeMap<Oid, [Option<Definition>; 2]>;

impl Access {
    /// Runs a statement, and tells what it has changed. Those that it runs in turn tell of their own.
    pub async fn watching<T>(&self, statement: impl Future<Output = T>) -> (T, Changes) {
        let outer = self.watched.replace(Some(Changes::new()));
        let _restore = scopeguard::guard(outer, |outer| drop(self.watched.replace(outer)));
        (statement.await, self.watched.take().unwrap_or_default())
    }

    pub(crate) fn note_change(&self, oid: Oid, versions: impl FnOnce() -> [Option<Definition>; 2]) {
        if let Some(changes) = &mut *self.watched.borrow_mut() {
            let [old, new] = versions();
            changes.entry(oid).or_insert([old, None])[1] = new;
        }
    }

    /// For one of the objects in the directory, which is about to become `new`.
    pub fn note_change_in(&self, new: &Directory, oid: Oid) {
        let find = |directory: &Directory| {
            (directory.schema(oid).cloned().map(Definition::Schema))
                .or_else(|| directory.enum_type(oid).cloned().map(Definition::Enum))
                .or_else(|| directory.domain(oid).cloned().map(Definition::Domain))
                .or_else(|| directory.extension(oid).cloned().map(Definition::Extension))
        };
        self.note_change(oid, || [&self.directory(), new].map(find));
    }
}

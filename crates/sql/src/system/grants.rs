//! The views of `information_schema` that list grants and roles.

use baton_catalog::{AclItem, Header, PUBLIC_ROLE, Privileges};
use baton_values::Oid;

use super::Source;
use super::listing::columns_of;
use super::standard::yes_or_no;
use super::table::{Output, row, set};

impl Source<'_> {
    fn is_enabled(&self, role: Oid) -> bool {
        self.env.access.directory().acts_as(self.env.access.role(), role)
    }

    /// Makes a row for each privilege that one of the session's roles has given or got. `start` begins it.
    fn list_grants(
        &self,
        (object, column): (&Header, Option<usize>),
        all: Privileges,
        out: &mut Output,
        start: impl Fn(Privileges, &mut Output),
    ) {
        let own = AclItem::plain(object.owner, all);
        let on_column = object.acl.on(column).filter(|_| column.is_some());
        let mut seen = baton_model::HashSet::default();
        for item in [&own].into_iter().chain(object.acl.on(None)).chain(on_column) {
            baton_values::meter::spend(16);
            let (grantor, grantee) = (item.grantor.unwrap_or(object.owner), item.grantee);
            let is_for_all = grantee == PUBLIC_ROLE && !out.name().starts_with("role_");
            if !(is_for_all || self.is_enabled(grantee) || self.is_enabled(grantor)) {
                continue;
            }
            let is_owner = self.names.directory.acts_as(grantee, object.owner);
            for (name, one) in (item.privileges & all).iter_names() {
                let is_grantable = item.options.contains(one);
                if seen.insert((grantor, grantee, name, is_grantable)) {
                    start(one, out);
                    set!(out, grantor = self.names.role(grantor), privilege_type = name);
                    set!(out, grantee = self.names.role(grantee).unwrap_or("PUBLIC"));
                    set!(out, is_grantable = yes_or_no(is_grantable || is_owner));
                }
            }
        }
    }

    pub(super) fn standard_table_privileges(&self, out: &mut Output) {
        for relation in self.visible_tables() {
            self.list_grants((relation, None), Privileges::ALL_ON_TABLE, out, |one, out| {
                self.start_table_row(relation, out);
                set!(out, with_hierarchy = yes_or_no(one == Privileges::SELECT));
            });
        }
    }

    pub(super) fn standard_column_privileges(&self, out: &mut Output) {
        for relation in self.visible_tables() {
            let columns = columns_of(relation);
            for (at, column) in columns.iter().enumerate().filter(|(_, column)| !column.dropped) {
                self.list_grants((relation, Some(at)), Privileges::ALL_ON_COLUMN, out, |_, out| {
                    self.start_table_row(relation, out);
                    set!(out, column_name = &column.name);
                });
            }
        }
    }

    pub(super) fn standard_routine_privileges(&self, out: &mut Output) {
        for routine in self.visible_routines() {
            self.list_grants((routine, None), Privileges::EXECUTE, out, |_, out| {
                self.start_routine_row(routine, out);
                set!(out, routine_schema = self.names.schema(routine.schema));
                set!(out, routine_name = &routine.name);
            });
        }
    }

    pub(super) fn standard_enabled_roles(&self, out: &mut Output) {
        for role in
            self.share(self.names.directory.all_roles()).filter(|it| self.is_enabled(it.oid))
        {
            row!(out, role_name = &role.name);
        }
    }
}

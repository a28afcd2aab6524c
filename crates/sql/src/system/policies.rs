//! `pg_policy` and `pg_policies`.

use baton_catalog::{Policy, PolicyCommand, StoredSql, Table};
use baton_query::Holder;
use baton_values::{Result, Value};

use super::Source;
use super::definitions::enclosed;
use super::table::{Output, array, row, set};

impl Source<'_> {
    pub(super) fn each_policy(&self) -> impl Iterator<Item = (&Table, &Policy)> {
        self.each_table()
            .flat_map(|it| self.members(&it.security.policies).map(move |policy| (it, policy)))
    }

    pub(super) fn policies(&self, out: &mut Output) {
        for (table, policy) in self.each_policy() {
            let command = match policy.command {
                PolicyCommand::All => "*",
                PolicyCommand::Select => "r",
                PolicyCommand::Insert => "a",
                PolicyCommand::Update => "w",
                PolicyCommand::Delete => "d",
            };
            let [using, check] = [&policy.using, &policy.check]
                .map(|sql| self.tree(|| self.policy_text(table, sql.as_ref())));
            row!(out, oid = policy.oid, polname = &policy.name, polrelid = table.oid);
            set!(out, polcmd = command, polpermissive = policy.is_permissive);
            set!(out, polroles = array(policy.roles.iter().copied()));
            set!(out, polqual = using, polwithcheck = check);
        }
    }

    pub(super) fn policy_summaries(&self, out: &mut Output) {
        for (table, policy) in self.each_policy() {
            let roles = policy.roles.iter().map(|it| self.names.role(*it).unwrap_or("public"));
            let kind = if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" };
            let [using, check] = [&policy.using, &policy.check]
                .map(|sql| self.policy_text(table, sql.as_ref()).as_deref().map(enclosed));
            row!(out, schemaname = self.names.schema(table.schema), tablename = &table.name);
            set!(out, policyname = &policy.name, permissive = kind, cmd = policy.command.word());
            set!(out, roles = array(std::collections::BTreeSet::from_iter(roles)));
            set!(out, qual = using, with_check = check);
        }
    }

    fn policy_text(&self, table: &Table, sql: Option<&StoredSql>) -> Option<String> {
        let spelled = self.spelled(sql?, Holder::Policy(table));
        spelled.map_err(|error| self.failure.set(Some(error))).ok()
    }

    pub(super) fn row_security_active(&self, table: &Value) -> Result<bool> {
        let (access, table) = (&self.env.access, self.listing.table(self.relation_given(table)?));
        Ok(table.is_some_and(|table| access.restricts(access.role(), table)))
    }
}

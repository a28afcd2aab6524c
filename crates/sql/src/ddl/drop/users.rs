//! Drops what needs a type or a routine, or has some object as a constant, as `nextval` has its
//! sequence: columns, defaults, checks, indexes, triggers, policies, views, routines and domains.

use baton_catalog::{
    Column, ColumnDefault, Domain, Policy, Relation, Routine, StoredSql, Table, Trigger,
};
use baton_transactions::Wait;
use baton_values::{Oid, Result};

use super::{Dropping, LOCK, Removal};
use crate::ddl::{Draft, Env, policy, routine, stored, types};

fn draws(column: &Column, object: Oid) -> bool {
    matches!(column.default, Some(ColumnDefault::Sequence { sequence, .. }) if sequence == object)
}

pub(super) fn is_of(column: &Column, object: Oid) -> bool {
    column.declared().object() == Some(object)
}

fn trigger_needs(trigger: &Trigger, object: Oid) -> bool {
    trigger.function == object || trigger.condition.iter().any(|it| it.objects().contains(&object))
}

fn policy_needs(policy: &Policy, object: Oid) -> bool {
    policy.objects().any(|it| it == object)
}

impl Dropping {
    /// Takes the policies that pass a test out of a definition, which the caller saves.
    pub fn policies(
        &self,
        env: &Env,
        table: &mut Table,
        depends: impl Fn(&Policy) -> bool,
    ) -> Result<()> {
        let Table { header, security, .. } = table;
        security.policies.extract_if(.., |it| depends(it)).try_for_each(|policy| {
            self.allow_unlisted(
                env,
                header.oid,
                format!("policy {} on table {}", policy.name, header.name),
            )
        })
    }

    /// The caller has locked the object, so that it gets no new users.
    pub(super) async fn users_of(&self, env: &Env, object: Oid) -> Result<()> {
        env.pace().await?;
        let uses = |it: &Relation| {
            it.row_columns().into_iter().flatten().any(|it| draws(it, object) || is_of(it, object))
                || it.triggers().iter().any(|trigger| trigger.function == object)
                || it.oid != object && stored::refers_to(it, object)
                || it.oid != object && it.policies().iter().any(|it| policy_needs(it, object))
        };
        for user in self.dependents(env, object, uses).await? {
            Box::pin(self.parts_of_relation(env, user, object)).await?;
        }
        let needs = |routine: &Routine| routine.objects().any(|needed| needed == object);
        for user in self.routines_using(env, object, needs).await? {
            Box::pin(self.dependent_routine(env, user, needs)).await?;
        }
        if env.access.directory().domains.iter().any(|domain| domain.refers_to(object)) {
            Box::pin(self.dependent_domains(env, |it| it.objects().any(|it| it == object))).await?;
            Box::pin(self.checks_of_domains(env, |sql| sql.objects().contains(&object))).await?;
        }
        Ok(())
    }

    /// Drops the views, routines, domains and other tables' policies that need a column of a locked relation.
    pub async fn users_of_column(&self, env: &Env, relation: Oid, at: usize) -> Result<()> {
        self.views(env, relation, |view| view.query.reads(relation, at)).await?;
        for bearer in
            self.dependents(env, relation, |it| policy::needs_column(it, relation, at)).await?
        {
            let mut table = Table::clone(&*env.access.table(bearer, LOCK).await?);
            self.policies(env, &mut table, |it| it.reads(relation, at))?;
            env.access.save(table).await?;
        }
        let needs = |it: &Routine| it.statements().iter().any(|sql| sql.reads(relation, at));
        for user in self.routines_using(env, relation, needs).await? {
            Box::pin(self.dependent_routine(env, user, needs)).await?;
        }
        let reads = |sql: &StoredSql| sql.reads(relation, at);
        Box::pin(self.dependent_domains(env, |it| it.default.iter().any(reads))).await?;
        Box::pin(self.checks_of_domains(env, reads)).await
    }

    /// Drops the routines whose bodies rely on a constraint which the table's saved definition still has.
    pub async fn routines_of_key(&self, env: &Env, table: Oid, index: Oid) -> Result<()> {
        for (user, _) in routine::standard::users_of_key(env, table, index).await? {
            Box::pin(self.dependent_routine(env, user.oid, |_| true)).await?;
        }
        Ok(())
    }

    /// Drops the policies that a relation's saved definition no longer serves.
    pub async fn broken_policies(&self, env: &Env, relation: Oid) -> Result<()> {
        for (bearer, broken) in policy::broken_by(env, relation).await? {
            let mut table = Table::clone(&*env.access.table(bearer.oid, LOCK).await?);
            self.policies(env, &mut table, |it| it.oid == broken.oid)?;
            env.access.save(table).await?;
        }
        Ok(())
    }

    /// Drops the domains that pass a test, before the wait for each and after it.
    pub(super) async fn dependent_domains(
        &self,
        env: &Env,
        depends: impl Fn(&Domain) -> bool,
    ) -> Result<()> {
        for listed in env
            .access
            .directory()
            .domains
            .iter()
            .filter(|it| depends(it) && !self.has_begun(it.oid))
        {
            env.access.seize(listed.oid).await?;
            if let Some(found) = env.access.directory().domain(listed.oid).filter(|it| depends(it))
            {
                self.allow_unlisted(env, found.oid, format!("type {}", found.name))?;
                self.directory_type(env, found.oid).await?;
            }
        }
        Ok(())
    }

    async fn checks_of_domains(
        &self,
        env: &Env,
        depends: impl Fn(&StoredSql) -> bool,
    ) -> Result<()> {
        let has_one = |it: &&Domain| it.checks.iter().any(|check| depends(&check.expression));
        for listed in env.access.directory().domains.iter().filter(has_one) {
            env.access.seize(listed.oid).await?;
            let Some(mut domain) = env.access.directory().domain(listed.oid).cloned() else {
                continue;
            };
            for check in domain.checks.extract_if(.., |it| depends(&it.expression)) {
                self.allow_unlisted(env, listed.oid, format!("constraint {}", check.name))?;
            }
            env.access.set_domain(listed.oid, Some(domain)).await?;
        }
        Ok(())
    }

    async fn parts_of_relation(&self, env: &Env, user: Oid, object: Oid) -> Result<()> {
        // Taking parts out of a relation can be refused, and is needless if all of it is to go.
        if self.nesting.is_open(user)
            || self.survey.get().is_some_and(|(going, _)| going.contains(&user))
        {
            return self.relation(env, user).await;
        }
        let Some(mut relation) = env.access.by_oid(user, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        if relation.triggers().iter().any(|trigger| trigger_needs(trigger, object)) {
            let bearer = format!("{} {}", relation.kind(), relation.name);
            for trigger in relation.triggers_mut().extract_if(.., |it| trigger_needs(it, object)) {
                self.allow_unlisted(env, user, format!("trigger {} on {bearer}", trigger.name))?;
            }
            if let Relation::Table(table) = &relation {
                crate::ddl::require_no_statement(env, "drop a trigger of", table)?;
            }
            env.access.save(relation.clone()).await?;
        }
        match &relation {
            Relation::Table(table) => self.parts_of_table(env, table, object).await,
            Relation::Composite(old) if old.columns.iter().any(|it| is_of(it, object)) => {
                let mut columns = old.columns.clone();
                for (at, field) in
                    columns.iter_mut().enumerate().filter(|(_, it)| is_of(it, object))
                {
                    self.allow_unlisted(
                        env,
                        user,
                        format!("column {} of composite type {}", field.name, old.name),
                    )?;
                    self.users_of_column(env, user, at).await?;
                    *field = Column::dropped(at);
                }
                types::composite::set_fields(env, old.clone(), columns, &|it| self.has_begun(it))
                    .await
                    .map(drop)
            }
            Relation::View(view)
                if view.query.objects().contains(&object)
                    || view.columns.iter().any(|it| is_of(it, object)) =>
            {
                self.relation(env, user).await
            }
            _ => Ok(()),
        }
    }

    fn has_begun(&self, object: Oid) -> bool {
        self.begun.borrow().contains(&object) || self.nesting.is_open(object)
    }

    async fn parts_of_table(&self, env: &Env, table: &Table, object: Oid) -> Result<()> {
        let refers = |sql: &StoredSql| sql.objects().contains(&object);
        let allow = |part: String| {
            self.allow_unlisted(env, table.oid, format!("{part} of table {}", table.name))
        };
        let mut draft = Draft::of(env, table);
        self.policies(env, &mut draft.table, |it| policy_needs(it, object))?;
        for at in 0..table.columns.len() {
            let column = &draft.table.columns[at];
            let (name, in_default) = (&column.name, column.expression().is_some_and(refers));
            if is_of(column, object) || in_default && column.is_generated() {
                allow(format!("column {name}"))?;
                Box::pin(draft.drop_column(at, self)).await?;
            } else if in_default || draws(column, object) {
                if column.identity().is_some() && !self.listed.contains(&table.oid) {
                    return Err(self.refusal(&format!("column {name} of table {}", table.name)));
                }
                allow(format!("default value for column {name}"))?;
                draft.table.columns[at].default = None;
            }
        }
        for check in draft.table.checks.extract_if(.., |check| refers(&check.expression)) {
            allow(format!("constraint {}", check.name))?;
        }
        while let Some(index) = draft.table.indexes.iter().find(|it| it.expressions().any(refers)) {
            allow(format!("index {}", index.name))?;
            Box::pin(draft.drop_index(index.oid, self)).await?;
        }
        draft.save_columns_of(table, &|it| self.has_begun(it)).await
    }

    /// Drops a routine, if it still depends on the subject once its name is held.
    pub(super) async fn dependent_routine(
        &self,
        env: &Env,
        oid: Oid,
        depends: impl Fn(&Routine) -> bool,
    ) -> Result<()> {
        if self.begun.borrow().contains(&oid) {
            return Ok(());
        }
        let Some(found) = routine::held(env, oid).await?.filter(depends) else { return Ok(()) };
        self.allow_unlisted(env, oid, routine::described(env, &found))?;
        self.routine(env, oid).await
    }

    /// Drops a routine that is to go in any case, with what depends on it.
    pub async fn routine(&self, env: &Env, oid: Oid) -> Result<()> {
        let Some(found) = routine::held(env, oid).await? else { return Ok(()) };
        self.begun.borrow_mut().insert(oid);
        env.access.seize_routine(oid).await?;
        env.pace().await?;
        self.nested(env, Removal::UsersOf(oid)).await?;
        Box::pin(crate::ddl::events::define::drop_users(env, oid, self)).await?;
        env.access.remove_routine(&found).await
    }
}

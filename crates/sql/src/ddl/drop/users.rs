//! Drops what needs a type or a routine, or has some object as a constant, as `nextval` has its
//! sequence: columns, defaults, checks, indexes, triggers, views and routines.

use baton_catalog::{
    Column, ColumnDefault, OrSqlError, Relation, Routine, StoredSql, Table, Trigger,
};
use baton_transactions::Wait;
use baton_values::{Oid, Result};

use super::{Dropping, LOCK};
use crate::ddl::{Draft, Env, routine, stored};

fn draws(column: &Column, object: Oid) -> bool {
    matches!(column.default, Some(ColumnDefault::Sequence { sequence, .. }) if sequence == object)
}

fn is_of(column: &Column, object: Oid) -> bool {
    column.declared().object() == Some(object)
}

fn trigger_needs(trigger: &Trigger, object: Oid) -> bool {
    trigger.function == object || trigger.condition.iter().any(|it| it.objects().contains(&object))
}

impl Dropping {
    /// The caller has locked the object, so that it gets no new users.
    pub(super) async fn users_of(&self, env: &Env, object: Oid) -> Result<()> {
        let uses = |it: &Relation| {
            it.row_columns().into_iter().flatten().any(|it| draws(it, object) || is_of(it, object))
                || it.triggers().iter().any(|trigger| trigger.function == object)
                || it.oid != object && stored::refers_to(it, object)
        };
        for user in self.dependents(env, object, uses).await? {
            Box::pin(self.parts_of_relation(env, user.oid, object)).await?;
        }
        let needs = |routine: &Routine| routine.objects().any(|needed| needed == object);
        for user in self.candidates(env, object).await?.routines.iter().filter(|it| needs(it)) {
            Box::pin(self.dependent_routine(env, user.oid, needs)).await?;
        }
        Ok(())
    }

    async fn parts_of_relation(&self, env: &Env, user: Oid, object: Oid) -> Result<()> {
        let Some(mut relation) = env.access.by_oid(user, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        if relation.triggers().iter().any(|trigger| trigger_needs(trigger, object)) {
            let bearer = format!("{} {}", relation.kind(), relation.name);
            for trigger in relation.triggers_mut().extract_if(.., |it| trigger_needs(it, object)) {
                self.allow_unlisted(env, user, format!("trigger {} on {bearer}", trigger.name))?;
            }
            if let Relation::Table(table) = &relation {
                crate::ddl::require_not_in_use(env, "drop a trigger of", table)?;
            }
            env.access.save(relation.clone()).await?;
        }
        match &relation {
            Relation::Table(table) => self.parts_of_table(env, table, object).await,
            Relation::View(view)
                if view.query.objects().contains(&object)
                    || view.columns.iter().any(|it| is_of(it, object)) =>
            {
                self.relation(env, user).await
            }
            _ => Ok(()),
        }
    }

    async fn parts_of_table(&self, env: &Env, table: &Table, object: Oid) -> Result<()> {
        let refers = |sql: &StoredSql| sql.objects().contains(&object);
        let allow = |part: String| {
            self.allow_unlisted(env, table.oid, format!("{part} of table {}", table.name))
        };
        let mut draft = Draft::of(env, table);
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
        draft.save().await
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
        env.connection.pace().await.or_sql()?;
        self.nested(self.users_of(env, oid)).await?;
        env.access.remove_routine(&found).await
    }
}

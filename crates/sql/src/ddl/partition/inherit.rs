//! Keeps partitions' indexes, checks, foreign keys and row triggers in line with their parent's.

use baton_catalog::{
    Check, ForeignKey, Index, IndexKind, IndexPart, IndexState, Inherited, Key, StoredSql, Table,
    Trigger,
};
use baton_syntax::Triggers;
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SqlError, sql_error};

use crate::ddl::constraint::Contents;
use crate::ddl::drop::Dropping;
use crate::ddl::naming::has_constraint;
use crate::ddl::{Draft, Env, require_no_statement, require_not_in_use, require_unused_index};

/// Follows a statement that has saved a new definition in place of `old`. With `only`, the partitions
/// are left as they are.
pub(in crate::ddl) async fn pass_on(
    env: &Env,
    old: &Table,
    lock: TableLock,
    only: bool,
) -> Result<()> {
    let permit = |parent: &Table, partition: &Table| {
        // A statement that creates or drops a trigger changes nothing else.
        match parent.triggers.len() != old.triggers.len() && parent.has_shape_of(old) {
            true => require_no_statement(env, "change the triggers of", partition),
            false => require_not_in_use(env, "ALTER TABLE", partition),
        }
    };
    pass_on_if(env, old, lock, only, permit).await
}

/// Like [`pass_on`], after a `DROP INDEX`.
pub(in crate::ddl) async fn pass_on_dropped_index(
    env: &Env,
    old: &Table,
    index: Oid,
) -> Result<()> {
    let permit = |_: &Table, partition: &Table| match partition.index_for(index) {
        Some(at) => require_unused_index(env, partition, partition.indexes[at].oid),
        None => Ok(()),
    };
    pass_on_if(env, old, TableLock::AccessExclusive, false, permit).await
}

/// `permit` gets the new parent, and each partition before that is changed.
async fn pass_on_if(
    env: &Env,
    old: &Table,
    lock: TableLock,
    only: bool,
    permit: impl Fn(&Table, &Table) -> Result<()>,
) -> Result<()> {
    let Some(by) = &old.partitioning else { return Ok(()) };
    let (parent, earlier) = (env.access.table(old.oid, lock).await?, old.heritage());
    super::rules::require_supported(&parent)?;
    if only || parent.heritage() == earlier {
        return Ok(());
    }
    for oid in parent.partitions() {
        let partition = env.access.table(oid, lock).await?;
        permit(&parent, &partition)?;
        env.frames.note_relation(oid);
        let mut draft = Draft::of(env, &partition);
        if !by.is_leaving(oid) {
            Box::pin(draft.inherit(&parent, &earlier, Contents::Existing)).await?;
        } else if !baton_host::planted!("leaving-partition-keeps-its-copies") {
            Box::pin(draft.disinherit(&parent)).await?;
            draft.save().await?;
        }
    }
    Ok(())
}

/// Has the partitions' copies of these triggers enabled or disabled, as the parent's now are.
pub(super) async fn pass_on_switches(
    env: &Env,
    parent: &Table,
    which: &Triggers,
    lock: TableLock,
) -> Result<()> {
    let is_meant = |it: &&Trigger| !matches!(which, Triggers::Named(name) if *name != it.name);
    for oid in parent.partitions() {
        let old = env.access.table(oid, lock).await?;
        let mut new = Table::clone(&old);
        for trigger in &mut new.triggers {
            let origin =
                parent.triggers.iter().find(|it| Some(it.oid) == old.origin_of(trigger.oid));
            trigger.enabled = origin.filter(is_meant).map_or(trigger.enabled, |it| it.enabled);
        }
        if matches!(which, Triggers::All) {
            let is_off = |key: &Oid| match old.origin_of(*key) {
                Some(origin) => parent.disabled_as_child.contains(&origin),
                None => old.disabled_as_child.contains(key),
            };
            new.disabled_as_child =
                old.foreign_keys.iter().map(|it| it.oid).filter(is_off).collect();
        }
        env.access.save(new).await?;
    }
    Ok(())
}

/// Whether expressions of a partition and of its parent are sure to mean the same.
pub(super) fn is_same(a: Option<&StoredSql>, b: Option<&StoredSql>) -> bool {
    a.zip(b).map_or(a.is_none() && b.is_none(), |(a, b)| a.means_the_same_as(b))
}

fn can_stand_for(own: &Index, origin: &Index) -> bool {
    let are_alike = |(a, b): (&IndexPart, &IndexPart)| match (&a.key, &b.key) {
        (Key::Expression { sql: one, .. }, Key::Expression { sql: other, .. }) => {
            is_same(Some(one), Some(other)) && *a == IndexPart { key: a.key.clone(), ..*b }
        }
        _ => a == b,
    };
    let [one, other] =
        [own, origin].map(|it| (it.kind, it.nulls_distinct, &it.include, it.parts.len()));
    own.state == IndexState::Ready
        && one == other
        && own.parts.iter().zip(&origin.parts).all(are_alike)
        && is_same(own.predicate.as_ref(), origin.predicate.as_ref())
}

impl Draft<'_> {
    /// Drops what the parent no longer has.
    pub(super) async fn disinherit(&mut self, parent: &Table) -> Result<()> {
        let kept = parent.heritage();
        let gone = Vec::from_iter(self.inherited().extract_if(.., |it| !kept.contains(&it.origin)));
        for Inherited { own, .. } in gone {
            self.table.checks.retain(|check| check.oid != own);
            self.table.triggers.retain(|trigger| trigger.oid != own);
            self.drop_foreign_keys(|key| key.oid == own).await?;
            let subject = format!("an index of partition {}", self.table.name);
            Box::pin(self.drop_index(own, &Dropping::new(subject, false))).await?;
        }
        Ok(())
    }

    /// Does that, takes all that the parent has beyond `earlier`, and saves.
    pub(super) async fn inherit(
        &mut self,
        parent: &Table,
        earlier: &[Oid],
        contents: Contents,
    ) -> Result<()> {
        self.disinherit(parent).await?;
        for origin in parent.indexes.iter().filter(|it| !earlier.contains(&it.oid)) {
            Box::pin(self.inherit_index(parent, origin, contents)).await?;
        }
        for origin in parent.checks.iter().filter(|it| !earlier.contains(&it.oid)) {
            let own = Box::pin(self.inherit_check(parent, origin)).await?;
            self.inherited().push(Inherited { own, origin: origin.oid });
        }
        for origin in parent.foreign_keys.iter().filter(|it| !earlier.contains(&it.oid)) {
            let own = Box::pin(self.inherit_foreign_key(origin)).await?;
            self.inherited().push(Inherited { own, origin: origin.oid });
        }
        for origin in
            parent.triggers.iter().filter(|it| it.for_each_row && !earlier.contains(&it.oid))
        {
            let own = self.inherit_trigger(parent, origin).await?;
            self.inherited().push(Inherited { own, origin: origin.oid });
        }
        self.save().await
    }

    fn inherited(&mut self) -> &mut Vec<Inherited> {
        &mut self.table.partition_of.as_mut().expect("it is a partition").inherited
    }

    async fn inherit_index(
        &mut self,
        parent: &Table,
        origin: &Index,
        contents: Contents,
    ) -> Result<()> {
        let fits = |it: &Index| self.table.origin_of(it.oid).is_none() && can_stand_for(it, origin);
        let found = self.table.indexes.iter().position(fits);
        if found.is_none() {
            let index = self.copy_index(parent, origin).await?;
            self.add_key(index, contents).await?;
        }
        self.link_index(found.unwrap_or(self.table.indexes.len() - 1), origin.oid).await
    }

    async fn link_index(&mut self, at: usize, origin: Oid) -> Result<()> {
        let Index { oid: own, kind, .. } = self.table.indexes[at];
        self.inherited().push(Inherited { own, origin });
        // A plan for the parent counts on rows that are stored in the order of the primary key.
        if kind == IndexKind::PrimaryKey && self.table.clustered().is_none() {
            Box::pin(self.rewrite(&self.snapshot(), None)).await?;
        }
        Ok(())
    }

    /// `ALTER INDEX ... ATTACH PARTITION`.
    pub(super) async fn attach_index(
        &mut self,
        at: usize,
        parent: &Table,
        origin: usize,
    ) -> Result<()> {
        let (table, origin) = (&self.table, &parent.indexes[origin]);
        let (own, linked) = (&table.indexes[at], table.index_for(origin.oid));
        if linked == Some(at) {
            return Ok(());
        }
        let cannot = format!(
            "cannot attach index \"{}\" as a partition of index \"{}\"",
            own.name, origin.name
        );
        if linked.is_some()
            || table.origin_of(own.oid).is_some()
            || parent.partitions().all(|oid| oid != table.oid)
        {
            return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{cannot}"));
        }
        if !can_stand_for(own, origin) {
            if [own, origin].iter().all(|it| it.expressions().next().is_some()) {
                return Err(SqlError::unsupported(
                    "attaching an index that is written otherwise than its parent",
                ));
            }
            return Err(sql_error!(INVALID_OBJECT_DEFINITION, "{cannot}")
                .with_detail("The index definitions do not match."));
        }
        self.link_index(at, origin.oid).await?;
        self.save().await
    }

    /// Validates the partitions' copies of a check.
    pub(in crate::ddl) async fn validate_copies(&self, origin: Oid) -> Result<()> {
        for oid in self.table.partitions() {
            let partition = self.env.access.table(oid, TableLock::ShareUpdateExclusive).await?;
            let is_due = |it: &&Check| !it.validated && partition.origin_of(it.oid) == Some(origin);
            if let Some(copy) = partition.checks.iter().find(is_due) {
                let mut draft = Draft::of(self.env, &partition);
                draft.validate(&copy.name).await?;
                draft.save().await?;
            }
        }
        Ok(())
    }

    async fn inherit_check(&mut self, parent: &Table, origin: &Check) -> Result<Oid> {
        if let Some(own) = self.table.checks.iter().find(|it| it.name == origin.name) {
            return match own.validated >= origin.validated
                && is_same(Some(&own.expression), Some(&origin.expression))
            {
                true => Ok(own.oid),
                false => Err(SqlError::unsupported(
                    "merging checks that are not valid, or not written alike",
                )),
            };
        }
        self.require_free_constraint_name(&origin.name)?;
        let oid = self.env.access.new_oid().await?;
        let expression = self.adopt(&origin.expression, parent).await?;
        self.table.checks.push(Check { oid, expression, ..origin.clone() });
        if origin.validated {
            self.validate(&origin.name).await?;
        }
        Ok(oid)
    }

    async fn inherit_foreign_key(&mut self, origin: &ForeignKey) -> Result<Oid> {
        let fits = |it: &&ForeignKey| {
            self.table.origin_of(it.oid).is_none()
                && **it == ForeignKey { oid: it.oid, name: it.name.clone(), ..origin.clone() }
        };
        if let Some(own) = self.table.foreign_keys.iter().find(fits) {
            return Ok(own.oid);
        }
        let name = match has_constraint(&self.table, &origin.name) {
            true => self.unused_name(&self.column_names(&origin.columns), "fkey").await?,
            false => origin.name.clone(),
        };
        let oid = self.env.access.new_oid().await?;
        self.table.foreign_keys.push(ForeignKey { oid, name: name.clone(), ..origin.clone() });
        self.link_parent(origin.parent, TableLock::ShareRowExclusive).await?;
        self.validate(&name).await.map(|()| oid)
    }

    async fn inherit_trigger(&mut self, parent: &Table, origin: &Trigger) -> Result<Oid> {
        let (name, table) = (&origin.name, &self.table.name);
        let Err(at) = self.table.triggers.binary_search_by(|it| it.name.cmp(name)) else {
            return Err(sql_error!(
                DUPLICATE_OBJECT,
                "trigger \"{name}\" for relation \"{table}\" already exists"
            ));
        };
        let oid = self.env.access.new_oid().await?;
        self.env.access.pin(origin.function).await?;
        let mut trigger = Trigger { oid, comment: None, ..origin.clone() };
        if let Some(sql) = &mut trigger.condition {
            *sql = self.adopt(sql, parent).await?;
        }
        self.table.triggers.insert(at, trigger);
        Ok(oid)
    }
}

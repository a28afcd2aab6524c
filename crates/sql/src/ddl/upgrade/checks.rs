//! Tests old rows against the checks whose meaning may have changed. A dump would otherwise fail to load.

use baton_catalog::{OrSqlError, Table, UpgradeStep};
use baton_query::{Expression, Purpose};
use baton_transactions::TableLock;
use baton_values::{Oid, Result, Volatility};

use super::Pauses;
use crate::ddl::types::domain;
use crate::ddl::{Draft, Env};

impl Draft<'_> {
    /// The rows that fail it stay, since only their owner can mend them. A routine is volatile by default,
    /// so that doesn't count if the check `is_pure`.
    pub(super) async fn test_check(
        &mut self,
        at: usize,
        is_pure: bool,
        pauses: &mut Pauses,
    ) -> Result<()> {
        let test = async |draft: &mut Self| {
            let check = &draft.table.checks[at..=at];
            // It may have effects, and has never said anything about old rows.
            match draft.bind(&check[0].expression, Purpose::Check, None).await?.volatility() {
                Volatility::Volatile if !is_pure => Ok(()),
                _ => draft.verify_rows(check).await,
            }
        };
        let Err(error) = self.persist(pauses, test).await? else { return Ok(()) };
        self.table.checks[at].validated = false;
        tracing::warn!(
            table = self.table.name,
            constraint = self.table.checks[at].name,
            cause = error.message,
            "old rows may fail a check, which is now NOT VALID: remove the cause and run \
             VALIDATE CONSTRAINT"
        );
        self.save().await?;
        self.invalidate_relatives(self.table.checks[at].oid).await
    }

    /// A dump has an inherited check only where it comes from, and adds it to all partitions at once.
    async fn invalidate_relatives(&self, check: Oid) -> Result<()> {
        let mut left = relatives(self.env, &self.table, check).await?;
        while let Some((table, check)) = left.pop() {
            let table = self.env.access.table(table, UpgradeStep::LOCK).await?;
            if let Some(at) = table.checks.iter().position(|it| it.oid == check && it.validated) {
                let mut draft = Draft::of(self.env, &table);
                draft.table.checks[at].validated = false;
                draft.save().await?;
                left.extend(relatives(self.env, &table, check).await?);
            }
        }
        Ok(())
    }
}

/// The parent and the partitions that share a table's check, each with the OID of its copy.
async fn relatives(env: &Env, table: &Table, check: Oid) -> Result<Vec<(Oid, Oid)>> {
    let mut found = Vec::new();
    if let Some(of) = &table.partition_of {
        found.extend(
            of.inherited.iter().find(|it| it.own == check).map(|it| (of.parent, it.origin)),
        );
    }
    for partition in table.partitioning.iter().flat_map(|by| &by.partitions) {
        let partition = env.access.table(partition.table, UpgradeStep::LOCK).await?;
        let mut links = partition.partition_of.iter().flat_map(|of| &of.inherited);
        found.extend(links.find(|it| it.origin == check).map(|it| (partition.oid, it.own)));
    }
    Ok(found)
}

/// Like [`Draft::test_check`], for a domain's check. One that can't be tested, as within an array, is not valid either.
pub(super) async fn test_domain_check(
    env: &Env,
    oid: Oid,
    check: Oid,
    is_pure: bool,
) -> Result<()> {
    let find = || {
        let domain = env.access.directory().domain(oid)?.clone();
        domain.checks.iter().position(|it| it.oid == check).map(|at| (domain, at))
    };
    let Some((domain, at)) = find() else { return Ok(()) };
    env.adopt_defaults_of(domain.owner)?;
    let (check, savepoint) = (&domain.checks[at], env.transaction().savepoint());
    let test = async {
        match Expression::domain_check(&**env, domain.base, &check.expression, 0)
            .await?
            .volatility()
        {
            Volatility::Volatile if !is_pure => Ok(()),
            // Writers are held to the check as it is now, and so may go on.
            _ => domain::verify_under(env, &domain, Some(check), TableLock::AccessShare).await,
        }
    };
    let error = match Box::pin(env.access.maintaining(domain.owner, test)).await {
        Err(error) if !error.is_trouble_of_cluster() => error,
        outcome => return outcome,
    };
    env.transaction().rollback_to(&savepoint).await.or_sql()?;
    env.access.rolled_back();
    env.access.seize(oid).await?;
    let Some((mut domain, at)) = find() else { return Ok(()) };
    domain.checks[at].validated = false;
    tracing::warn!(
        domain = domain.name,
        constraint = domain.checks[at].name,
        cause = error.message,
        "old values may fail a domain's check, which is now NOT VALID: remove the cause and run \
         VALIDATE CONSTRAINT"
    );
    env.access.set_domain(oid, Some(domain)).await?;
    env.access.finish_changes().await
}

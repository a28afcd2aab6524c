//! The views of what each database does, on all nodes together.

use baton_model::HashMap;
use baton_values::{Oid, Result};

use super::table::{Output, row, set};
use crate::engine::{Answer, DatabaseUsage, Question};
use crate::environment::Environment;

pub async fn usage(env: &Environment, out: &mut Output) -> Result<()> {
    let (mut sums, mut sessions) = (HashMap::<Oid, DatabaseUsage>::default(), HashMap::default());
    for (_, answer) in env.ask_all(Question::Databases).await? {
        let Answer::Databases(counts) = answer else { continue };
        counts.into_iter().for_each(|(oid, usage)| sums.entry(oid).or_default().add(usage));
    }
    for session in env.listed_sessions().await? {
        *sessions.entry(session.database).or_insert(0i32) += 1;
    }
    for database in &env.access.directory().databases {
        let DatabaseUsage { commits, rollbacks, rows } =
            sums.remove(&database.oid).unwrap_or_default();
        row!(out, datid = database.oid, datname = &database.name);
        set!(out, numbackends = sessions.remove(&database.oid).unwrap_or(0));
        set!(out, xact_commit = commits, xact_rollback = rollbacks);
        set!(out, tup_returned = rows.read);
        set!(
            out,
            tup_inserted = rows.inserted,
            tup_updated = rows.updated,
            tup_deleted = rows.deleted
        );
    }
    Ok(())
}

/// Those are with a standby's recovery, and no node is one.
pub fn conflicts(env: &Environment, out: &mut Output) {
    for database in &env.access.directory().databases {
        row!(out, datid = database.oid, datname = &database.name);
    }
}

//! The tables about publications and slots.

use std::collections::BTreeMap;

use baton_catalog::{Actions, OrSqlError, Predefined, Publication, ReplicaIdentity, Table};
use baton_transactions::feed::Stage;
use baton_values::meter::spend;
use baton_values::{Result, Value};

use super::Source;
use super::table::{Output, array, class, row, set};
use crate::engine::Which;
use crate::environment::Environment;
use crate::replication::keep_size;

pub(super) fn identity_letter(table: &Table) -> &'static str {
    match table.publishing.identity {
        ReplicaIdentity::Default => "d",
        ReplicaIdentity::Nothing => "n",
        ReplicaIdentity::Full => "f",
        ReplicaIdentity::Index => "i",
    }
}

impl Source<'_> {
    async fn each_publication(&self, mut show: impl FnMut(&Publication)) -> Result<()> {
        for publication in self.env.access.publications().await? {
            self.step(|| show(&publication)).await?;
        }
        Ok(())
    }

    pub(super) async fn publications(&self, out: &mut Output) -> Result<()> {
        self.each_publication(|it| {
            let has = |action| it.actions.contains(action);
            row!(out, oid = it.oid, pubname = &it.name, pubowner = it.owner);
            set!(out, puballtables = it.has_all_tables, pubinsert = has(Actions::INSERT));
            set!(out, pubupdate = has(Actions::UPDATE), pubdelete = has(Actions::DELETE));
            set!(out, pubtruncate = has(Actions::TRUNCATE));
        })
        .await
    }

    pub(super) async fn listed_tables(&self, out: &mut Output) -> Result<()> {
        self.each_publication(|publication| {
            let listed = publication.tables.iter().filter(|it| self.listing.table(*it.0).is_some());
            for (&table, &oid) in listed {
                row!(out, oid = oid, prpubid = publication.oid, prrelid = table);
            }
        })
        .await
    }

    pub(super) async fn published_tables(&self, out: &mut Output) -> Result<()> {
        self.each_publication(|publication| {
            let tables = self.each_table().inspect(|_| spend(1));
            for table in tables.filter(|table| publication.covers(table)) {
                spend(table.columns.len());
                row!(out, pubname = &publication.name, tablename = &table.name);
                set!(out, schemaname = self.names.schema(table.schema));
                set!(out, attnames = array(table.live_columns().map(|(_, it)| &it.name)));
            }
        })
        .await
    }

    pub(super) async fn comments_on_publications(&self, out: &mut Output) -> Result<()> {
        if !self.is_first {
            return Ok(());
        }
        self.each_publication(|it| {
            if it.comment.is_some() {
                row!(out, objoid = it.oid, classoid = class("pg_publication"));
                set!(out, description = it.comment.as_ref());
            }
        })
        .await
    }
}

pub(super) async fn slots(env: &Environment, out: &mut Output) -> Result<()> {
    let Some(feed) = env.transaction().feed().await.or_sql()? else { return Ok(()) };
    let (directory, unsealed) = (env.access.directory(), env.on_feed(feed.unsealed_bytes()).await?);
    for slot in feed.slots().await.or_sql()? {
        let user = env.on_feed(feed.user_of(&slot)).await?;
        let (Some(database), Some(most)) =
            (directory.find_database(slot.database), keep_size(&directory, slot.database))
        else {
            continue;
        };
        if user.is_none() && (slot.is_temporary || slot.stage == Stage::Reserved) {
            continue;
        }
        row!(out, slot_name = &slot.name, datoid = database.oid, database = &database.name);
        set!(out, temporary = slot.is_temporary, active = user.is_some(), active_pid = user);
        let (position, lag) = (Value::Xid8(slot.confirmed), slot.lag(feed.end()) + unsealed);
        match slot.stage {
            Stage::Reserved => {}
            Stage::Lost(_) => set!(out, confirmed_flush_lsn = position, wal_status = "lost"),
            Stage::Ready => {
                set!(out, restart_lsn = position.clone(), confirmed_flush_lsn = position);
                let is_at_risk = lag > most || slot.doubt.is_some();
                set!(out, wal_status = if is_at_risk { "unreserved" } else { "reserved" });
                set!(out, safe_wal_size = i64::try_from(most).ok().map(|most| most - lag as i64));
            }
        }
    }
    Ok(())
}

/// The sessions that are using a slot.
pub(super) async fn senders(env: &Environment, out: &mut Output) -> Result<()> {
    let Some(feed) = env.transaction().feed().await.or_sql()? else { return Ok(()) };
    let mut users = BTreeMap::new();
    for slot in feed.slots().await.or_sql()? {
        users.extend(env.on_feed(feed.user_of(&slot)).await?.map(|pid| (pid, slot)));
    }
    let (directory, sees_all) = (env.access.directory(), env.has_power(Predefined::ReadAllStats));
    for session in env.sessions(Which::All).await? {
        let Some(slot) = users.get(&session.pid) else { continue };
        row!(
            out,
            pid = session.pid,
            application_name = &session.application,
            usesysid = session.role
        );
        set!(out, usename = directory.role(session.role).map(|it| &it.name));
        if sees_all || directory.acts_as(env.access.role(), session.role) {
            let is_streaming =
                session.query.as_deref().is_some_and(|it| it.starts_with("START_REPLICATION"));
            set!(out, state = if is_streaming { "streaming" } else { "startup" });
            set!(out, client_addr = session.client.map(|client| Value::from(client.ip())));
            set!(out, client_port = session.client.map(|client| i32::from(client.port())));
            set!(out, backend_start = Value::Timestamp(session.connected));
            // A consumer has taken and applied all that it confirms. What it says beyond that isn't kept.
            for column in ["write_lsn", "flush_lsn", "replay_lsn"] {
                out.set(column, Value::Xid8(slot.confirmed));
            }
        }
    }
    Ok(())
}

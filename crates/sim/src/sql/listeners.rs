//! Clients that listen for the notification which each write of a register sends.
//!
//! A register's versions have no gaps, so a listener can tell at once if it has missed one or got one
//! twice. The history has what they heard, for `checks::notifications`.

use std::collections::BTreeMap;
use std::rc::Rc;

use baton_host::timeout;
use baton_simhost::random::{millis, one_in};

use super::session::{Session, register};
use super::{Query, connect};
use crate::checks::{Checker, LONGEST_STALL, Verdict, require};
use crate::cluster::Cluster;
use crate::history::Register;

pub(super) const SCHEMA: &[&str] = &[
    "CREATE OR REPLACE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_notify('versions', concat_ws(' ', NEW.key, NEW.version, NEW.writer, NEW.filler));
        RETURN NULL;
    END $$",
    "CREATE TRIGGER tell AFTER UPDATE ON registers FOR EACH ROW
        WHEN (NEW.version > OLD.version) EXECUTE FUNCTION tell()",
];

pub async fn listener(cluster: Rc<Cluster>) {
    while cluster.pace.turn().await {
        let (mut session, mut heard) = (connect(&cluster, None).await, Vec::new());
        if let Some(Err(violation)) = listen(&cluster, &mut session, &mut heard).await {
            cluster.report(violation);
        }
        cluster.history().heard.push(heard);
    }
}

async fn versions(session: &mut Session) -> Option<BTreeMap<u64, u64>> {
    let rows =
        session.query(&Query::new("SELECT key, version, writer FROM registers"), &[]).await.ok()?;
    Some(rows.iter().map(|row| register(row)).map(|it| (it.key, it.version)).collect())
}

/// `None` if the session ends before the run does.
async fn listen(
    cluster: &Cluster,
    session: &mut Session,
    heard: &mut Vec<Register>,
) -> Option<Verdict> {
    session.query(&Query::new("LISTEN versions"), &[]).await.ok()?;
    let mut ear = Ear { at_start: versions(session).await?, last: BTreeMap::new(), heard };
    while !cluster.pace.is_stopped() {
        if one_in(300) {
            return None;
        } else if one_in(30) {
            // Its notifications pile up meanwhile.
            session.query(&Query::new("BEGIN"), &[]).await.ok()?;
            baton_host::sleep(millis(0..300)).await;
            session.query(&Query::new("ROLLBACK"), &[]).await.ok()?;
        }
        if let Ok(payload) = timeout(millis(1..100), session.next_notification()).await
            && let wrong @ Err(_) = ear.hear(&payload?)
        {
            return Some(wrong);
        }
    }
    let at_end = versions(session).await?;
    while let Some(owed) = at_end
        .iter()
        .find(|&(key, version)| ear.last.get(key).unwrap_or(&ear.at_start[key]) < version)
    {
        let verdict = match timeout(LONGEST_STALL, session.next_notification()).await {
            Ok(payload) => ear.hear(&payload?),
            Err(_) => {
                Err(Checker::Notifications.violation(format!("a listener never heard of {owed:?}")))
            }
        };
        if verdict.is_err() {
            return Some(verdict);
        }
    }
    Some(Ok(()))
}

/// Each map has versions by their register's key.
struct Ear<'h> {
    at_start: BTreeMap<u64, u64>,
    last: BTreeMap<u64, u64>,
    heard: &'h mut Vec<Register>,
}

impl Ear<'_> {
    fn hear(&mut self, payload: &str) -> Verdict {
        let next = register(&Vec::from_iter(payload.split(' ').map(str::to_owned)));
        self.heard.push(next);
        let (last, at_start) = (self.last.insert(next.key, next.version), self.at_start[&next.key]);
        let follows = last.map_or(next.version <= at_start + 1, |last| next.version == last + 1);
        require!(
            Checker::Notifications,
            follows,
            "heard {next:?} after {last:?}, listening since {at_start}"
        );
        Ok(())
    }
}

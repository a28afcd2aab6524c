//! When triggers and rules fire. One that fires on a replica must be an ordinary one on the target for as long as
//! the follower writes there, so the cut-over gives it the state that the source then has.

use std::collections::BTreeMap;

use crate::Result;
use crate::client::Connection;
use crate::sql::{IS_USERS, Name, quote};

/// Event triggers come last, so that they don't see the others being altered.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// With `TRIGGER` or `RULE`, and its name.
    OfTable(Name, String, String),
    Event(String),
}

/// The states are as in `pg_trigger.tgenabled`.
#[derive(PartialEq, Eq)]
pub struct Firings(BTreeMap<Subject, String>);

fn clause(state: &str) -> &'static str {
    match state {
        "A" => "ENABLE ALWAYS",
        "R" => "ENABLE REPLICA",
        "D" => "DISABLE",
        _ => "ENABLE",
    }
}

fn waits_for_cut_over(source: &str, target: &str) -> bool {
    matches!((source, target), ("A" | "R", "O"))
}

impl Firings {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let relations = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace";
        let sql = format!(
            "SELECT n.nspname, c.relname, 'TRIGGER', tgname, tgenabled FROM {relations} JOIN pg_trigger ON tgrelid = c.oid
             WHERE NOT tgisinternal AND {IS_USERS};
             SELECT n.nspname, c.relname, 'RULE', rulename, ev_enabled FROM {relations} JOIN pg_rewrite ON ev_class = c.oid
             WHERE c.relkind <> 'v' AND {IS_USERS};
             SELECT '', '', '', evtname, evtenabled FROM pg_event_trigger"
        );
        let named = |[schema, table, kind, name, state]: [String; 5]| match kind.is_empty() {
            true => (Subject::Event(name), state),
            false => (Subject::OfTable(Name { schema, name: table }, kind, name), state),
        };
        Ok(Self(server.rows(&sql).await?.into_iter().map(named).collect()))
    }

    /// Those that both sides have, with the source's state and the target's.
    fn pairs<'a>(
        &'a self,
        target: &'a Self,
    ) -> impl Iterator<Item = (&'a Subject, &'a str, &'a str)> {
        self.0.iter().filter_map(|(it, ours)| Some((it, &**ours, &**target.0.get(it)?)))
    }

    /// The statements for the target's cut-over.
    pub fn enabling(&self, target: &Self) -> Vec<String> {
        let waiting =
            self.pairs(target).filter(|(_, ours, theirs)| waits_for_cut_over(ours, theirs));
        let statement = |(subject, state, _): (&Subject, &str, _)| match subject {
            Subject::OfTable(table, kind, name) => {
                format!("ALTER TABLE ONLY {table} {} {kind} {}", clause(state), quote(name))
            }
            Subject::Event(name) => {
                format!("ALTER EVENT TRIGGER {} {}", quote(name), clause(state))
            }
        };
        waiting.map(statement).collect()
    }

    /// Those that the cut-over would leave.
    pub fn differences(&self, target: &Self) -> Vec<String> {
        let differs = |(_, ours, theirs): &(_, &str, &str)| {
            ours != theirs && !waits_for_cut_over(ours, theirs)
        };
        let sentence = |(subject, ours, theirs): (&Subject, _, _)| {
            let subject = match subject {
                Subject::OfTable(table, kind, name) => {
                    format!("{} {name} on {table}", kind.to_lowercase())
                }
                Subject::Event(name) => format!("event trigger {name}"),
            };
            format!(
                "{subject} is {} on the source, and {} on the target",
                clause(ours),
                clause(theirs)
            )
        };
        self.pairs(target).filter(differs).map(sentence).collect()
    }
}

//! Keeps PostgreSQL from running users' code as it makes definitions, which it must do as the superuser.
//!
//! It calls an immutable function to see what a generated column or a key comes to, and runs a domain's checks to
//! read an array or a partition's bound. So such functions are stubs meanwhile, and domains get their checks last.

use super::script::{Stage, Step, tokens};
use crate::Result;
use crate::catalog::FIRST_USER_OID;
use crate::client::Connection;
use crate::sql::{list, literal};

const STUB: &str = "BEGIN /* baton follow */ RETURN NULL; END";

/// The real definitions of the functions that are stubs in the open transaction. The session may keep what a stub
/// has given for an index's expression, so it must write to no user's table afterwards.
#[derive(Default)]
pub struct Stubs(Vec<String>);

impl Stubs {
    /// Replaces the functions that are not stubs yet.
    pub async fn extend(&mut self, target: &mut Connection) -> Result<()> {
        if target.is_baton {
            return Ok(());
        }
        let sql = format!(
            "SELECT pg_get_functiondef(p.oid), format('CREATE OR REPLACE FUNCTION %s.%I(%s) RETURNS %s IMMUTABLE LANGUAGE plpgsql AS %L',
                 pronamespace::regnamespace, proname, pg_get_function_arguments(p.oid), pg_get_function_result(p.oid), '{STUB}')
             FROM pg_proc p JOIN pg_language l ON l.oid = prolang
             WHERE p.oid >= {FIRST_USER_OID} AND provolatile = 'i' AND prokind = 'f' AND NOT proretset AND lanpltrusted
                 AND prosrc <> '{STUB}' AND pronamespace <> pg_my_temp_schema() AND NOT pg_is_other_temp_schema(pronamespace)
                 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))"
        );
        for [real, stub] in target.rows(&sql).await? {
            target.run(&stub).await?;
            self.0.push(real);
        }
        Ok(())
    }

    pub fn are_none(&self) -> bool {
        self.0.is_empty()
    }

    pub async fn undo(&self, target: &mut Connection) -> Result<()> {
        target.run(&list(&self.0, ";")).await.map(drop)
    }
}

/// If the step has just made a domain, takes its checks away, and returns the steps that give them back. The source
/// has checked the values, and PostgreSQL can't do that again for those in arrays.
pub async fn take_checks(target: &mut Connection, step: &Step) -> Result<Vec<Step>> {
    if target.is_baton || !step.starts_with(&["CREATE", "DOMAIN"]) {
        return Ok(Vec::new());
    }
    // It may have been made under a path of the script's own.
    let name = Vec::from_iter(tokens(&step.sql).skip(2).take(3));
    let name = name[if name.get(1) == Some(&".") { 2 } else { 0 }];
    let sql = format!(
        "SELECT contypid::regtype, quote_ident(conname), pg_get_constraintdef(k.oid), conname
         FROM pg_constraint k JOIN pg_type t ON t.oid = contypid
         WHERE contype = 'c' AND typname = (parse_ident({}))[1]::name AND age(t.xmin) <= 0",
        literal(name)
    );
    let mut steps = Vec::new();
    for [domain, quoted, check, name] in target.rows(&sql).await? {
        // Outside a savepoint of its own, this keeps PostgreSQL from beginning the next.
        target
            .run(&format!(
                "SAVEPOINT taking; ALTER DOMAIN {domain} DROP CONSTRAINT {quoted}; RELEASE taking"
            ))
            .await?;
        steps.extend([
            format!("ALTER DOMAIN {domain} ADD CONSTRAINT {quoted} {check} NOT VALID"),
            format!(
                "UPDATE pg_constraint SET convalidated = true WHERE contypid = {}::regtype AND conname = {}",
                literal(&domain),
                literal(name)
            ),
        ]);
    }
    Ok(steps.into_iter().map(|sql| Step::new(Stage::Late, sql)).collect())
}

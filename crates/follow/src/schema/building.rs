//! Runs the recorded steps, which make the indexes, constraints and triggers once the rows are there.

use std::cell::RefCell;
use std::collections::BTreeSet;

use futures::future::try_join_all;

use super::inert::Stubs;
use super::script::Stage;
use super::{UNDEFINED, script};
use crate::catalog::Shape;
use crate::client::{Connection, Purpose};
use crate::failure::stop;
use crate::progress::Progress;
use crate::rights::{AS_NOBODY, LEAVE, Owner, WRAPPERS};
use crate::source::Snapshot;
use crate::sql::{abridged, list, literal, parse, quote};
use crate::trust::{self, Schemas};
use crate::{Follower, Outage, Result};

/// The numbers and the statements of a stage's steps that have yet to run.
async fn steps_left(target: &mut Connection, stage: Stage) -> Result<Vec<[String; 2]>> {
    target.rows(&format!("SELECT number, statement FROM baton_follow.steps WHERE stage = '{stage:?}' ORDER BY number")).await
}

/// Fails if the record has a step that the schema doesn't have. Those of a [promotion](crate::promotion) are made anew.
pub async fn require_known_steps(follower: &Follower, target: &mut Connection) -> Result<()> {
    let is_built = "(SELECT phase IN ('following', 'finished') FROM baton_follow.progress)";
    target
        .run(&format!(
            "DELETE FROM baton_follow.steps WHERE stage NOT IN ('Index', 'Late') OR {is_built}"
        ))
        .await?;
    let stored =
        [steps_left(target, Stage::Index).await?, steps_left(target, Stage::Late).await?].concat();
    if stored.is_empty() {
        return Ok(());
    }
    let snapshot = Snapshot::take(follower.source.connect(Purpose::Reading).await?).await?;
    let known = BTreeSet::from_iter(
        script::steps(&script(follower, &snapshot).await?)?.into_iter().map(|it| it.sql),
    );
    match stored.iter().find(|[_, sql]| !known.contains(sql)) {
        Some([number, sql]) => stop!(
            "step {number} of baton_follow.steps is not in the schema, and a role that is no superuser could have written it: {}. \
             Delete that row. If the statement is yours, run it once the copy has ended",
            abridged(sql)
        ),
        None => Ok(()),
    }
}

/// Who must run the code of a step for this table or domain.
async fn owner(target: &mut Connection, catalog: &str, name: &str, sql: &str) -> Result<Owner> {
    let (name, column) = (literal(name), if catalog == "type" { "typowner" } else { "relowner" });
    let query = format!(
        "SELECT o.oid, r.oid, r.rolname, r.rolsuper FROM pg_{catalog} o JOIN pg_roles r ON r.oid = o.{column} WHERE o.oid = {name}::reg{catalog}"
    );
    let [object, oid, name, is_superuser] = target.one(&query).await?;
    let mut owner =
        Owner { oid: parse(&oid)?, name, is_superuser: is_superuser == "t", ..Owner::default() };
    if owner.is_superuser {
        let mut uses =
            trust::uses(target, &format!("= {object}")).await?.remove(&object).unwrap_or_default();
        uses.add_named(target, sql).await?;
        let schemas = Schemas::read(target).await?;
        if let Some(hazard) = owner.settle(target, &schemas, &uses).await? {
            stop!("{hazard}");
        }
    }
    Ok(owner)
}

/// The step, so that no code that it calls gets our rights, and the search path that this code may have.
pub async fn confined(target: &mut Connection, sql: &str) -> Result<(String, Option<String>)> {
    let check = script::checked(sql);
    let Some((catalog, name)) = check.clone().or(script::indexed(sql).map(|it| ("class", it)))
    else {
        return Ok((format!("{AS_NOBODY}; {sql}"), None));
    };
    let owner = owner(target, catalog, &name, sql).await?;
    let [path, _] = owner.settings();
    // PostgreSQL builds an index as its table's owner.
    let sql = match target.is_baton || owner.is_superuser || check.is_none() {
        true => format!("SET LOCAL baton.run_code_as = {}; {sql}", quote(&owner.name)),
        false => format!("{WRAPPERS}; {}", owner.wrap(sql, "NULL")),
    };
    Ok((sql, Some(path)))
}

/// Runs a step in the open transaction, unless it has run. It returns whether the session may be used again.
async fn run_step(target: &mut Connection, [number, sql]: &[String; 2]) -> Result<bool> {
    if target.run(&format!("DELETE FROM baton_follow.steps WHERE number = {number}")).await? == 0 {
        return Ok(true);
    }
    let work = format!("step {number} of baton_follow.steps, {}", abridged(sql));
    // PostgreSQL checks a foreign key by a query, for which it looks at both tables' indexes.
    let mut stubs = Stubs::default();
    if script::tokens(sql).any(|it| it.eq_ignore_ascii_case("REFERENCES")) {
        stubs.extend(target).await?;
    }
    let (sql, path) = confined(target, sql).await.map_err(|it| it.during(&work))?;
    let zone = "SET LOCAL TimeZone TO DEFAULT";
    target.run("SAVEPOINT step").await?;
    // Under the database's search path its names could mean others' objects, but a function may need that path.
    let ending = match (target.run(&format!("{zone}; {sql}")).await, path) {
        (Err(failure), Some(path)) if failure.has_code(&UNDEFINED) => {
            target.run(&format!("ROLLBACK TO step; {path}; {zone}; {sql}")).await
        }
        (ending, _) => ending,
    };
    ending.map_err(|failure| failure.during(work))?;
    target.run(&list(LEAVE, ";")).await?;
    stubs.undo(target).await.map(|()| stubs.are_none())
}

/// Makes the indexes, constraints and triggers.
pub async fn build(follower: &Follower, progress: &Progress) -> Result<()> {
    for (stage, jobs) in [(Stage::Index, follower.options.jobs), (Stage::Late, 1)] {
        let steps =
            steps_left(&mut follower.target.connect(Purpose::Reading).await?, stage).await?;
        if !steps.is_empty() {
            let what = if stage == Stage::Index { "indexes" } else { "constraints and triggers" };
            follower.say(format_args!("making {what}: {} statements", steps.len()));
        }
        let left = RefCell::new(steps.iter());
        let next = || left.borrow_mut().next();
        let work = async |_| {
            let mut kept = None;
            while let Some(step) = next() {
                let mut outage = Outage::default();
                loop {
                    let attempt = async {
                        let mut target = follower.writer(kept.take()).await?;
                        target.run("BEGIN").await?;
                        let is_fit = run_step(&mut target, step).await?;
                        progress.commit(&mut target).await.map(|()| is_fit.then_some(target))
                    };
                    match attempt.await {
                        Ok(target) => break kept = target,
                        Err(failure) => outage.wait_out(follower, failure).await?,
                    }
                }
            }
            Result::Ok(())
        };
        try_join_all((0..jobs).map(work)).await?;
    }
    let mut target = follower.writer(None).await?;
    if target.is_baton {
        return target.run("ANALYZE").await.map(drop);
    }
    // PostgreSQL runs the indexes' functions for that, as their tables' owners.
    for (name, shape) in Shape::read_all(&mut target).await? {
        if shape.hazards.is_empty() {
            target.run(&format!("{}; ANALYZE {name}", list(shape.owner.settings(), ";"))).await?;
        }
    }
    Ok(())
}

//! Brings the source's schema to the target.
//!
//! All of it is first tried in one transaction, so that everything that the target refuses is listed before anything
//! is changed. That transaction keeps the tables, and records the steps that come after the rows.

mod bodies;
mod building;
mod check;
mod expressions;
mod firing;
mod inert;
mod outline;
mod privileges;
mod script;

use std::collections::BTreeSet;
use std::process::Stdio;

pub use self::building::{build, require_known_steps};
pub use self::firing::Firings;
use self::inert::Stubs;
pub use self::outline::{Outline, altered_tables, new_differences, record_target_versions};
use self::script::{Stage, Step, tokens};
use crate::catalog;
use crate::client::{Connection, Purpose};
use crate::failure::stop;
use crate::progress::Progress;
use crate::rights::{AS_NOBODY, LEAVE};
use crate::source::{self, Snapshot};
use crate::sql::{abridged, list, literal};
use crate::table::Shapes;
use crate::{Failure, Follower, Goal, Result, record};

/// What a statement gets when it names something that an earlier one has failed to make.
const UNDEFINED: [&str; 5] = ["42P01", "42703", "42704", "42883", "3F000"];

/// The operator's, or else `pg_dump`'s.
async fn script(follower: &Follower, snapshot: &Snapshot) -> Result<String> {
    if let Some(script) = &follower.options.schema {
        return Ok(script.clone());
    }
    let program = &follower.options.pg_dump;
    let mut command = tokio::process::Command::new(program);
    command
        .args(["--schema-only", "--no-publications", "--no-subscriptions", "--no-tablespaces", "--no-password"])
        .args(["--encoding=UTF8", "--exclude-schema=baton_follow", "--snapshot", snapshot.name()])
        .envs(follower.source.address.environment())
        .env("PGOPTIONS", "-c standard_conforming_strings=on -c bytea_output=hex -c default_transaction_read_only=on")
        .env_remove("PGSERVICE")
        .env_remove("PGHOSTADDR")
        .stdin(Stdio::null())
        .kill_on_drop(true);
    let advice = "Name a pg_dump that is as new as the source with --pg-dump, or give its output with --schema";
    match command.output().await {
        Err(error) => stop!("cannot run {}: {error}. {advice}", program.display()),
        Ok(output) if output.status.success() => {
            String::from_utf8(output.stdout).map_err(Failure::lasting)
        }
        Ok(output) => stop!("{}. {advice}", abridged(&String::from_utf8_lossy(&output.stderr))),
    }
}

/// Tries things in the target's open transaction, and lists those that are refused.
struct Trial<'a> {
    target: &'a mut Connection,
    obstacles: Vec<String>,
    /// How many statements were refused only because others were.
    consequences: usize,
    /// A routine that names a constraint can't be made before that, and nor can what names the routine.
    postponed: Vec<Step>,
    stubs: Stubs,
    /// What gives domains their checks, on PostgreSQL.
    checks: Vec<Step>,
}

impl Trial<'_> {
    async fn refusal(&mut self, sql: &str) -> Result<Option<Failure>> {
        // A statement that can't be parsed would keep the savepoint from being made.
        self.target.run("SAVEPOINT step").await?;
        let refusal = match self.target.run(sql).await {
            Err(failure) if failure.is_passing() => return Err(failure),
            ending => ending.err(),
        };
        let undo = if refusal.is_some() { "ROLLBACK TO step;" } else { "" };
        self.target.run(&format!("{undo} RELEASE step")).await.map(|_| refusal)
    }

    /// Whether the target took it.
    async fn step(&mut self, step: &Step) -> Result<bool> {
        let Some(refusal) = self.refusal(&step.text()).await? else {
            if step.starts_with(&["CREATE"])
                && tokens(&step.sql).any(|it| it.eq_ignore_ascii_case("IMMUTABLE"))
            {
                self.stubs.extend(self.target).await?;
            }
            self.checks.extend(inert::take_checks(self.target, step).await?);
            return Ok(true);
        };
        let Step { stage, sql, .. } = step;
        let may_wait = *stage == Stage::First
            && (sql.contains(" ON CONSTRAINT ") || !self.postponed.is_empty());
        if refusal.has_code(&UNDEFINED) && may_wait && self.obstacles.is_empty() {
            let mut step = step.clone();
            step.stage = Stage::Late;
            self.postponed.push(step);
        } else if refusal.has_code(&UNDEFINED) && !self.obstacles.is_empty() {
            self.consequences += 1;
        } else if *stage != Stage::Optional {
            self.obstacles.push(format!("{}: {refusal}", abridged(sql)));
        }
        Ok(false)
    }

    /// The same for a step that may run a domain's checks.
    async fn confined_step(&mut self, step: &Step) -> Result<bool> {
        if !self.obstacles.is_empty() {
            return Ok(false);
        }
        match building::confined(self.target, &step.text()).await {
            Ok((sql, _)) => {
                self.step(&Step::new(step.stage, format!("{sql}; {}", list(LEAVE, ";")))).await
            }
            Err(failure) => Err(failure.during(abridged(&step.sql))),
        }
    }

    /// A dump's routines are made before the tables that they use, so their bodies are examined afterwards.
    async fn bodies(&mut self, steps: &[Step]) -> Result<()> {
        self.target
            .run("SET LOCAL check_function_bodies = on; SET LOCAL search_path TO DEFAULT")
            .await?;
        for routine in steps.iter().filter_map(|step| step.sql.strip_prefix("CREATE ")) {
            if (routine.starts_with("FUNCTION ") || routine.starts_with("PROCEDURE "))
                && let Some(refusal) = self.refusal(&format!("CREATE OR REPLACE {routine}")).await?
                && refusal.has_code(&["0A000", "42601"])
            {
                self.obstacles.push(format!("CREATE {}: {refusal}", abridged(routine)));
            }
        }
        Ok(())
    }

    async fn built_ins(&mut self, source: &mut Connection) -> Result<()> {
        for (query, routines) in bodies::suspects(source, self.target).await? {
            if let Some(refusal) = self.refusal(&query).await?
                && refusal.has_code(&["0A000", "42883", "42704"])
            {
                self.obstacles
                    .push(format!("the body of {}: {refusal}", abridged(&list(routines, ", "))));
            }
        }
        Ok(())
    }

    /// A refused table names only its first fault, so each type is tried by itself too.
    async fn types(&mut self, source: &mut Connection) -> Result<()> {
        let sql = format!(
            "SELECT format_type(a.atttypid, NULL), string_agg(c.oid::regclass || '.' || quote_ident(a.attname), ', ')
             FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_attribute a ON a.attrelid = c.oid
             WHERE c.relkind IN ('r', 'p') AND a.attnum > 0 AND a.atttypid BETWEEN 1 AND 9999 AND {} GROUP BY 1 ORDER BY 1",
            crate::sql::IS_USERS
        );
        for [ty, columns] in source.rows(&sql).await? {
            if let Some(refusal) = self.refusal(&format!("SELECT NULL::{ty}")).await? {
                self.obstacles.push(format!("the type of {}: {refusal}", abridged(&columns)));
            }
        }
        Ok(())
    }

    async fn tables(&mut self, source: &mut Connection) -> Result<()> {
        let shapes = Shapes::read(source, self.target).await?;
        for table in catalog::tables(source).await? {
            if let Err(failure) = shapes.table(&table) {
                self.obstacles.push(failure.to_string());
            } else if !catalog::is_empty(self.target, &table.name).await? {
                self.obstacles.push(format!("{} has rows on the target", table.name));
            }
        }
        Ok(())
    }
}

/// Checks both sides, and then, unless that is all that is wanted, makes the tables and the record of the move.
pub async fn set_up(
    follower: &Follower,
    source: &mut Connection,
    target: &mut Connection,
) -> Result<()> {
    // A follower that has just died may have sent its commit.
    target.run("BEGIN; SELECT pg_advisory_xact_lock(hashtext('baton_follow'))").await?;
    if Progress::read(target).await?.is_some() {
        return target.run("ROLLBACK").await.map(drop);
    }
    follower.say("checking the source, and trying its schema on the target");
    let mut obstacles = check::obstacles(source).await?;
    match record::exists(source).await {
        Err(failure) if failure.is_passing() => return Err(failure),
        ending => obstacles.extend(ending.err().map(|it| it.to_string())),
    }
    let identity = match source::identity(follower).await {
        Err(failure) if failure.is_passing() => return Err(failure),
        ending => ending.map_err(|failure| obstacles.push(failure.to_string())).unwrap_or_default(),
    };
    let snapshot = Snapshot::take(follower.source.connect(Purpose::Reading).await?).await?;
    let script = script(follower, &snapshot).await;
    // If the source has failed meanwhile, that is not the fault of `pg_dump`.
    snapshot.enter(source).await?;
    let script = script.map_err(|failure| match obstacles.len() {
        0 => failure,
        _ => failure.during(list(&obstacles, "; ")),
    })?;
    for remark in check::remarks(source, target).await? {
        follower.say(format_args!("note: {remark}"));
    }
    let (mut roles, mut steps) = (Vec::new(), script::steps(&script)?);
    if !steps.is_empty() {
        let mut statements;
        (roles, statements) = check::missing_roles(source, target, &script, &mut obstacles).await?;
        statements.extend(check::database_rights(source, target).await?);
        steps.splice(..0, statements.into_iter().map(|sql| Step::new(Stage::First, sql)));
    }

    // A constant in a definition may be checked by a domain's code.
    target.run(AS_NOBODY).await?;
    let (obstacles_found, postponed, stubs, checks) = Default::default();
    let mut trial =
        Trial { target, obstacles: obstacles_found, consequences: 0, postponed, stubs, checks };
    if !steps.is_empty() {
        trial.stubs.extend(trial.target).await?;
    }
    let (first, rest) = steps.split_at(steps.partition_point(|step| step.stage == Stage::First));
    for step in first {
        trial.step(step).await?;
    }
    let has_tables = trial.obstacles.is_empty();
    if !has_tables && follower.options.schema.is_none() {
        trial.types(source).await?;
    }
    trial.target.run("SAVEPOINT tables").await?;
    let (mut later, postponed) = (Vec::new(), std::mem::take(&mut trial.postponed));
    let (indexes, rest) = rest.split_at(rest.partition_point(|step| step.stage == Stage::Index));
    let is_postgres = !trial.target.is_baton;
    let (last, rest): (Vec<_>, Vec<_>) = rest.iter().partition(|step| {
        is_postgres && (step.starts_with(&["ALTER", "DOMAIN"]) || step.starts_with(&["COMMENT"]))
    });
    for step in indexes.iter().chain(&postponed).chain(rest) {
        later.extend(trial.step(step).await?.then_some(step));
    }
    trial.stubs.undo(trial.target).await?;
    let checks = std::mem::take(&mut trial.checks);
    for step in checks.iter().chain(last) {
        later.extend(trial.confined_step(step).await?.then_some(step));
    }
    if has_tables {
        trial.tables(source).await?;
    }
    let (ours, theirs) = (Outline::read(source).await?, Outline::read(trial.target).await?);
    let (_, accepted) = ours.differences(&theirs, [source, trial.target], &BTreeSet::new()).await?;
    trial.built_ins(source).await?;
    if !is_postgres {
        trial.bodies(first).await?;
    }
    source.run("ROLLBACK").await?;

    obstacles.append(&mut trial.obstacles);
    if !obstacles.is_empty() {
        let rest = match trial.consequences {
            0 => String::new(),
            count => format!("\n{count} more statements depend on those"),
        };
        stop!(
            "the database can't be moved as it is, and nothing was changed:\n- {}{rest}",
            list(obstacles, "\n- ")
        );
    }
    note_accepted(follower, &accepted);
    if follower.options.goal == Goal::Check {
        return trial.target.run("ROLLBACK").await.map(drop);
    }
    let Trial { target, stubs, .. } = trial;
    target.run(&format!("ROLLBACK TO tables; {}", list(LEAVE, ";"))).await?;
    stubs.undo(target).await?;
    Progress::create(target, &identity).await?;
    for (number, step) in later.into_iter().enumerate() {
        let stage = step.stage.min(Stage::Late);
        target
            .run(&format!(
                "INSERT INTO baton_follow.steps VALUES ({number}, '{stage:?}', {})",
                literal(step.text())
            ))
            .await?;
    }
    for difference in accepted {
        target
            .run(&format!("INSERT INTO baton_follow.accepted VALUES ({})", literal(difference)))
            .await?;
    }
    target.run("COMMIT").await?;
    if !roles.is_empty() {
        follower.say(format_args!(
            "note: these roles were made on the target, with no passwords: {}",
            list(roles, ", ")
        ));
    }
    Ok(())
}

/// Says which differences of the schemas will not stop the cut-over.
pub fn note_accepted<'a>(follower: &Follower, differences: impl IntoIterator<Item = &'a String>) {
    differences
        .into_iter()
        .for_each(|it| follower.say(format_args!("note: this difference is accepted: {it}")));
}

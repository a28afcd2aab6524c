//! Runs the scripts in `tests/scripts`, whose lines that start with `-- =>` are PostgreSQL 15's
//! answers to the statements before them.
//!
//! To record those answers, set `RECORD_WITH` to the URL of an empty scratch database whose
//! superuser is called `baton`, and run these tests with `--test-threads 1`. It needs `psql`.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use baton_sql::{Request, SpillConfig};

use crate::harness::{Connection, bytes, query, with_memory};

const ANSWER: &str = "-- =>";
const QUIETLY: &str = "SET client_min_messages = warning;";

/// A statement with the comments before it, and the data that follows a `COPY ... FROM STDIN`.
#[derive(Default)]
pub struct Step {
    pub sql: String,
    data: String,
}

pub fn steps(script: &str) -> Vec<Step> {
    let mut lines = script.lines().filter(|line| !line.starts_with(ANSWER));
    let (mut steps, mut step) = (Vec::new(), Step::default());
    while let Some(line) = lines.next() {
        step.sql += &format!("{line}\n");
        let is_in_body = !step.sql.matches("$$").count().is_multiple_of(2);
        if line.ends_with(';') && !line.starts_with("--") && !is_in_body {
            while line.contains("FROM STDIN") && !step.data.ends_with("\\.\n") {
                step.data += &format!("{}\n", lines.next().expect("COPY data ends with \\."));
            }
            steps.push(std::mem::take(&mut step));
        }
    }
    steps
}

/// The script with its answers. A tag that only repeats its statement's first word is left out.
fn transcript(steps: &[Step], answers: &[Vec<String>]) -> String {
    let mut text = String::new();
    for (step, answer) in steps.iter().zip(answers) {
        text += &format!("{}{}", step.sql, step.data);
        let statement = step.sql.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
        let verb = statement.and_then(|line| line.split([' ', ';']).next());
        for line in answer.iter().flat_map(|line| line.split('\n')) {
            if line.split(' ').next() != verb || line.ends_with(|last: char| last.is_ascii_digit())
            {
                text += format!("{ANSWER} {line}").trim_end();
                text.push('\n');
            }
        }
    }
    text
}

pub async fn answer(session: &mut Connection, step: &Step) -> Vec<String> {
    let data = [Request::CopyData(bytes(&step.data)), Request::CopyDone];
    let data = data.into_iter().filter(|_| !step.data.is_empty());
    let (mut lines, mut has_rows) = (Vec::new(), false);
    for line in session.exchange([query(&step.sql)].into_iter().chain(data)).await {
        has_rows |= line.starts_with("<columns") || line.starts_with("<CopyOut");
        // After rows, psql prints the tag only if it counts changes.
        let is_unprinted =
            ["SELECT ", "FETCH ", "COPY ", "SHOW"].iter().any(|tag| line.starts_with(tag));
        if !(line.starts_with('<') || has_rows && is_unprinted) {
            lines.push(line.split(" <COPY").next().unwrap_or_default().to_owned());
        }
    }
    lines
}

fn postgres_answers(url: &str, steps: &[Step]) -> Vec<Vec<String>> {
    const SEPARATOR: &str = "@@ next\n";
    let mut input =
        format!("{QUIETLY} SET timezone = UTC; DROP SCHEMA public CASCADE; CREATE SCHEMA public;");
    input += "GRANT USAGE ON SCHEMA public TO public;\n";
    for step in steps {
        input += &format!("\\echo {SEPARATOR}{}{}", step.sql, step.data);
    }
    let command = "psql -XAt -P null=NULL -v VERBOSITY=sqlstate \"$0\" 2>&1";
    let psql = Command::new("sh")
        .args(["-c", command, url])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn();
    let mut psql = psql.expect("a shell starts");
    psql.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = String::from_utf8(psql.wait_with_output().unwrap().stdout).unwrap();
    let answers = output.split(SEPARATOR).skip(1).map(|it| it.lines().map(str::to_owned).collect());
    let answers: Vec<_> = answers.collect();
    assert_eq!(answers.len(), steps.len(), "psql said: {output}");
    answers
}

fn check(name: &str, memory_bytes: usize) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/scripts/{name}.sql"));
    let script = std::fs::read_to_string(&path).unwrap();
    let steps = steps(&script);
    if let Ok(url) = std::env::var("RECORD_WITH") {
        return std::fs::write(path, transcript(&steps, &postgres_answers(&url, &steps))).unwrap();
    }
    with_memory(memory_bytes, async move |session| {
        session.run(QUIETLY).await;
        let (mut rest, mut differences) = (script.as_str(), String::new());
        for step in steps {
            let answers = rest[step.sql.len() + step.data.len()..].split_inclusive('\n');
            let answers: usize =
                answers.take_while(|it| it.starts_with(ANSWER)).map(str::len).sum();
            let expected;
            (expected, rest) = rest.split_at(step.sql.len() + step.data.len() + answers);
            let answer = answer(session, &step).await;
            let found = transcript(&[step], &[answer]);
            if found != expected {
                differences += &format!("PostgreSQL:\n{expected}Baton:\n{found}\n");
            }
        }
        assert!(differences.is_empty(), "{differences}");
    });
}

macro_rules! scripts {
    ($memory_bytes:expr => $($name:ident),+) => {$(
        #[test]
        fn $name() {
            crate::scripts::check(stringify!($name), $memory_bytes);
        }
    )+};
    ($($name:ident),+) => {
        scripts!(SpillConfig::default().memory_bytes => $($name),+);
    };
}

mod when_every_row_spills {
    scripts!(0 =>
        calls, char_order, code_commits, composite_types, cursors, foreign_key_checks, query_computed_columns, query_edges,
        query_evaluation, query_foreign_keys, query_grouping, query_joins,
        query_subqueries, query_windows, query_writes, trigger_firing
    );
}

scripts!(
    alter_table,
    alter_together,
    bits_and_networks,
    bulk_inserts,
    calls,
    catalog_contents,
    catalogs_of_tools,
    code_and_roles,
    char_order,
    composite_types,
    code_dependencies,
    code_effects,
    code_runs,
    code_blocks,
    code_bodies,
    code_changing_types,
    code_commits,
    constraints,
    copy_formats,
    create_table,
    cursors,
    cursors_and_indexes,
    declared_types,
    domains,
    domains_in_branches,
    dumped_triggers,
    enums_and_schemas,
    event_triggers,
    extensions,
    foreign_key_checks,
    foreign_key_types,
    frameworks,
    indexes,
    inverted_indexes,
    kept_constraints,
    long_keys,
    partitions,
    partitions_inherit,
    partitions_together,
    privileges,
    publishable,
    query_evaluation,
    query_expressions,
    query_first_pages,
    query_foreign_keys,
    query_grouping,
    query_index_scans,
    query_joins,
    query_repeated,
    query_rescans,
    query_subqueries,
    query_windows,
    query_writes,
    query_computed_columns,
    query_edges,
    queued_events,
    retyped_meaning,
    rights_of_leavers,
    rights_on_columns,
    rights_over_roles,
    rights_passed_on,
    rights_to_names,
    rights_to_see,
    replica_sessions,
    reshaped_rows,
    roles,
    routine_definitions,
    row_security,
    row_security_definitions,
    security_barriers,
    sequences,
    settings,
    shown_as_declared,
    stored_meaning,
    syntax,
    temporary,
    transactions,
    standard_bodies,
    transition_tables,
    trigger_firing,
    unicode_case,
    unknown_parameters,
    views
);

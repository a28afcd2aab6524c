//! Makes each list of a statement ever longer, and gives each function huge arguments. Every
//! statement must be answered, with an error or not, and the other sessions of its node must go on.
//! Last it reads and changes a large catalog, where nothing may be refused.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join, try_join_all};
use itertools::Itertools;
use tokio_postgres::Config;

use crate::client::{Connection, nodes};
use crate::greed::send;

const SCHEMA: &str = "compare_scale";
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const TIMEOUT_MS: u32 = 600;
/// Each is just within one of the limits on a statement.
const LENGTHS: [usize; 6] = [190, 1_590, 5_900, 28_000, 70_000, 250_000];
/// How many roles, schemas, tables, routines and publications make a large catalog.
const CROWD: usize = 2000;
/// A node has two workers, and gives new sessions to each in turn.
const BYSTANDERS: usize = 2;

/// Each function, operator and cast, with a `¿` for each argument, and the arguments' types.
const SIGNATURES: &str = "
    SELECT format('pg_catalog.%I(%s)', proname, array_to_string(array_fill('¿'::text, ARRAY[pronargs]), ', ')),
        array_to_string(proargtypes::regtype[], ',')
    FROM pg_proc WHERE pronargs > 0 AND proname !~ '^(pg_(sleep|cancel|terminate)|baton_hold)'
    UNION SELECT CASE WHEN oprleft = 0 THEN '' ELSE '¿ ' END || oprname || ' ¿',
        concat_ws(',', nullif(oprleft, 0)::regtype, oprright::regtype) FROM pg_operator
    UNION SELECT '¿::' || oid::regtype, source FROM pg_type, unnest('{text,text[],numeric,jsonb}'::text[]) source
        WHERE typtype = 'b'
    ORDER BY 1, 2";

#[derive(clap::Args)]
pub struct Options {
    /// The URL of a Baton cluster that holds nothing of value.
    #[arg(long)]
    baton: Config,
    /// Make only one in this many of the calls.
    #[arg(long, default_value_t = 1)]
    one_in: usize,
    /// Send only the statements that contain this. `crowd` stands for the large catalog.
    #[arg(long, default_value = "")]
    only: String,
}

/// Statements that get longer, of which the rest is left out once one is refused for its time.
struct Case {
    text: String,
    lengths: &'static [usize],
}

/// Repeats each `«item»` with commas, or each `«item¦separator»`. A `#` counts from 1, and `@` from 0.
fn expand(text: &str, length: usize) -> String {
    let Some((before, rest)) = text.split_once('«') else { return text.into() };
    let (list, after) = rest.split_once('»').expect("a list is closed");
    let (item, separator) = list.split_once('¦').unwrap_or((list, ","));
    let numbered =
        |at: usize| item.replace('#', &(at + 1).to_string()).replace('@', &at.to_string());
    [before, &(0..length).map(numbered).join(separator), &expand(after, length)].concat()
}

fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
}

fn lists() -> impl Iterator<Item = Case> {
    lines(include_str!("scale_lists.txt")).map(|line| {
        let lengths = if line.contains('«') { &LENGTHS[..] } else { &[1] };
        Case { text: line.into(), lengths }
    })
}

/// The calls of one signature: each argument is huge in each of its type's ways, first beside small
/// ones, and then beside others that are huge.
fn calls(form: &str, types: &str) -> Vec<String> {
    let values = |ty: &str| -> Vec<_> {
        let lines = lines(include_str!("scale_arguments.txt")).filter_map(|it| it.split_once(": "));
        let own = lines.filter(|(types, _)| types.split(", ").any(|listed| listed == ty));
        own.map(|(_, value)| value.replace("TYPE", ty)).collect()
    };
    let values = types.split(',').map(values).collect_vec();
    let call = |choose: &dyn Fn(usize) -> usize| {
        let chosen = values.iter().enumerate().map(|(at, all)| &all[choose(at).min(all.len() - 1)]);
        let call = chosen.fold(form.to_owned(), |sql, it| sql.replacen('¿', &format!("({it})"), 1));
        format!("SELECT count(r::text) FROM (SELECT {call} LIMIT 10) s(r)")
    };
    if values.iter().any(Vec::is_empty) {
        return Vec::new();
    }
    let mut calls = Vec::new();
    for (huge, all) in values.iter().enumerate() {
        for way in 1..all.len() {
            calls.push(call(&|at| if at == huge { way } else { 0 }));
            calls.push(call(&|at| if at == huge { way } else { 1 }));
        }
    }
    calls.into_iter().unique().collect()
}

/// Sends a statement that is rolled back. Gives its SQLSTATE, and the bystanders' longest wait.
async fn watch(
    node: &Config,
    bystanders: &[(Connection, String)],
    sql: String,
    timeout_ms: u32,
) -> anyhow::Result<(String, Duration)> {
    let is_done = Cell::new(false);
    let greedy = async {
        let state = send(node, SCHEMA, timeout_ms, &["BEGIN".into(), sql]).await;
        is_done.set(true);
        state
    };
    let modest = bystanders.iter().map(async |(connection, update)| {
        let mut longest = Duration::ZERO;
        while !is_done.get() {
            tokio::time::sleep(Duration::from_millis(5)).await;
            let start = Instant::now();
            connection.must(update).await.context("a bystander failed")?;
            longest = longest.max(start.elapsed());
        }
        anyhow::Ok(longest)
    });
    let (state, waits) = join(greedy, try_join_all(modest)).await;
    let longest = waits?.into_iter().max().unwrap_or_default();
    ensure!(longest <= LONGEST_WAIT, "a bystander waited {longest:.1?}");
    Ok((state?, longest))
}

/// Gives the sessions of one node rows of their own. After a failure, the node may take a while.
async fn seat_bystanders(
    node: &Config,
    number: usize,
) -> anyhow::Result<Vec<(Connection, String)>> {
    let (mut bystanders, start) = (Vec::new(), Instant::now());
    while bystanders.len() < BYSTANDERS {
        let id = number * BYSTANDERS + bystanders.len();
        match Connection::join(node, SCHEMA).await {
            Ok(it) => {
                bystanders.push((it, format!("UPDATE counters SET n = n + 1 WHERE id = {id}")))
            }
            Err(error) if start.elapsed() > 6 * LONGEST_WAIT => return Err(error),
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
    Ok(bystanders)
}

async fn try_case(
    node: &Config,
    bystanders: &[(Connection, String)],
    case: &Case,
) -> anyhow::Result<()> {
    for &length in case.lengths {
        let (sql, start) = (expand(&case.text, length), Instant::now());
        let (state, wait) = watch(node, bystanders, sql, TIMEOUT_MS).await.context(length)?;
        // A line with a slip in it would test nothing.
        let must_make_sense = length == LENGTHS[0] && !case.text.ends_with("-- refused");
        ensure!(!must_make_sense || !state.starts_with(['0', '4']), "it gets {state}");
        let took = start.elapsed();
        if wait > Duration::from_millis(900) {
            println!("{state} in {took:.1?}, bystander {wait:.1?}: {length} in {}", case.text);
            if ["53000", "54000"].contains(&&*state) {
                break;
            }
        }
    }
    Ok(())
}

/// Takes cases until none is left, and counts those that fail.
async fn try_cases(
    (number, node): (usize, &Config),
    cases: &RefCell<impl Iterator<Item = Case>>,
) -> anyhow::Result<usize> {
    let (mut bystanders, mut failures) = (seat_bystanders(node, number).await?, 0);
    for case in std::iter::from_fn(|| cases.borrow_mut().next()) {
        if let Err(error) = try_case(node, &bystanders, &case).await {
            println!("FAILED: {error:#}: {}", case.text);
            failures += 1;
            bystanders = seat_bystanders(node, number).await?;
        }
    }
    Ok(failures)
}

/// Makes a large catalog, and counts the statements that fail on it.
async fn try_crowd(node: &Config, owner: &Connection) -> anyhow::Result<usize> {
    let parts = include_str!("scale_crowd.txt").split("\n\n").map(lines);
    let (making, trials, removal) = parts.collect_tuple().expect("three parts");
    for line in making {
        owner.must(&expand(line, CROWD)).await?;
    }
    let tables =
        "SELECT oid::regclass::text FROM pg_class WHERE oid < 16384 AND relname <> 'pg_authid'";
    let tables = owner.0.query(tables, &[]).await?;
    let readings = tables.iter().cartesian_product(["NONE", "crowd_web"]).map(|(table, role)| {
        format!("SET ROLE {role}; SELECT count(*) FROM {}", table.get::<_, &str>(0))
    });
    let (mut bystanders, mut failures) = (seat_bystanders(node, 0).await?, 0);
    for line in readings.chain(trials.map(String::from)) {
        let start = Instant::now();
        match watch(node, &bystanders, expand(&line, CROWD), 0).await {
            Ok((state, wait)) if state == "success" => {
                if start.elapsed() > Duration::from_millis(300) {
                    println!("{:.1?}, bystander {wait:.1?}: {line}", start.elapsed());
                }
            }
            other => {
                println!("FAILED: {other:?}: {line}");
                failures += 1;
                bystanders = seat_bystanders(node, 0).await?;
            }
        }
    }
    for line in removal {
        owner.must(&expand(line, CROWD)).await?;
    }
    Ok(failures)
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let nodes = nodes(&options.baton);
    let owner = Connection::open(&nodes[0], SCHEMA).await?;
    let tables = "CREATE TABLE counters (id int PRIMARY KEY, n int);
        INSERT INTO counters SELECT generate_series(0, 200), 0;
        CREATE TABLE t (id int PRIMARY KEY, a int, b text); CREATE INDEX ON t (a);
        INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b');
        CREATE TABLE wide («c# int»); INSERT INTO wide DEFAULT VALUES";
    owner.must(&expand(tables, 1600)).await?;
    let signatures = owner.0.query(SIGNATURES, &[]).await?;
    let calls = signatures.iter().flat_map(|row| calls(row.get(0), row.get(1))).collect_vec();
    ensure!(calls.len() > 1000, "the catalogs list too few functions");
    let calls = calls.into_iter().step_by(options.one_in).map(|text| Case { text, lengths: &[1] });
    let cases = lists().chain(calls).filter(|case| case.text.contains(&options.only)).collect_vec();
    let (count, cases) = (cases.len(), RefCell::new(cases.into_iter()));
    let lanes = nodes.iter().enumerate().map(|node| try_cases(node, &cases));
    let failures = try_join_all(lanes).await?.iter().sum::<usize>();
    println!("{failures} of {count} cases failed");
    let failures = match "crowd".contains(&options.only) {
        true => failures + try_crowd(&nodes[0], &owner).await?,
        false => failures,
    };
    ensure!(failures == 0, "some statements harmed their node");
    owner.close(SCHEMA).await
}

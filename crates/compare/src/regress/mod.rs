//! Runs PostgreSQL's regression SQL, which is not part of this repository, on both servers.
//!
//! The two databases are kept alike, so that one difference doesn't cause others. A statement that
//! Baton refuses with `0A000` never reaches PostgreSQL, and a change that fails on one server alone
//! is taken back on the other.

mod script;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use itertools::Itertools;
use lazy_regex::regex;

use crate::client::{Answer, Servers};
use crate::differences::Differences;
use crate::generate::Statement;
use crate::terminal::{Terminal, Transaction};

/// The zone is the one that the suite is written for.
const SETTINGS: &str = "-c timezone=America/Los_Angeles -c statement_timeout=60s";

/// The statements that may differ, with the reasons.
const EXCUSED: &str = include_str!("excused.txt");

#[derive(clap::Args)]
pub struct Options {
    /// Both databases must be empty, and are left full.
    #[command(flatten)]
    servers: Servers,
    /// `src/test/regress` of PostgreSQL 15.18's source.
    folder: PathBuf,
    /// The tests to run. The default is all of `parallel_schedule`. Most need `test_setup`.
    tests: Vec<String>,
    /// Also print the statements that are refused or excused.
    #[arg(long)]
    verbose: bool,
}

/// A session on each server.
struct Pair {
    baton: Terminal,
    postgres: Terminal,
}

impl Pair {
    async fn connect(servers: &Servers) -> anyhow::Result<Pair> {
        let baton = Terminal::connect(&servers.baton, SETTINGS).await?;
        Ok(Pair { baton, postgres: Terminal::connect(&servers.postgres, SETTINGS).await? })
    }

    /// PostgreSQL's answer and Baton's.
    async fn both(&mut self, sql: &str) -> anyhow::Result<[Answer; 2]> {
        tokio::try_join!(self.postgres.ask(sql, ""), self.baton.ask(sql, "")).map(Into::into)
    }

    /// PostgreSQL's answer and Baton's, or Baton's refusal of something that it lacks.
    async fn ask(&mut self, statement: &Statement) -> anyhow::Result<Result<[Answer; 2], Answer>> {
        let (sql, input) = (&*statement.sql, statement.input.as_deref().unwrap_or_default());
        let steers_transaction = regex!(
            r"(?i)^(begin|start|commit|end|rollback|abort|savepoint|release|(prepare|set|reset)\s+(local\s+)?transaction)"
        );
        let changes = regex!(r"(?i)^(create|alter|drop|grant|revoke|insert|update|delete|copy)\b");
        let stands_alone = regex!(r"(?is)\b(concurrently|database|tablespace|system)\b|;.*;");
        // What to run before it, after it to keep its effects, and after it to take them back.
        let guard = match self.postgres.transaction {
            Transaction::Open if !steers_transaction.is_match(sql) => Some([
                "SAVEPOINT regress",
                "RELEASE regress",
                "ROLLBACK TO regress; RELEASE regress",
            ]),
            Transaction::None if changes.is_match(sql) && !stands_alone.is_match(sql) => {
                Some(["BEGIN", "COMMIT", "ROLLBACK"])
            }
            _ => None,
        };
        if let Some([start, ..]) = guard {
            self.both(start).await?;
        }
        let actual = self.baton.ask(sql, input).await?;
        let mut answers = match actual.state() {
            "0A000" => Err(actual),
            _ => Ok([self.postgres.ask(sql, input).await?, actual]),
        };
        // An error that both gave stays, as the script expects.
        match (guard, &mut answers) {
            (Some([_, keep, _]), Ok(answers))
                if answers.iter().map(Answer::is_success).all_equal() =>
            {
                for (answer, end) in answers.iter_mut().zip(self.both(keep).await?) {
                    if answer.is_success() && !end.is_success() {
                        *answer = end;
                    }
                }
            }
            (Some([.., undo]), _) => drop(self.both(undo).await?),
            (None, _) => {}
        }
        // A statement that failed on one server alone must not leave that one's transaction failed.
        if self.baton.transaction != self.postgres.transaction {
            self.both("ROLLBACK").await?;
        }
        Ok(answers)
    }
}

/// Whether the answer tells of the server's catalog, clock or luck, and so is each server's own.
fn is_about_server(sql: &str) -> bool {
    let server =
        regex!(r"(?i)\bpg_(?:[a-su-z]|t[^y]|type\b)|\binformation_schema\b|::regclass::oid");
    let luck = regex!(r"(?i)\b(random|gen_random_uuid|version|current_database|txid_\w+)\(");
    server.is_match(&sql.replace("pg_catalog.", "")) || luck.is_match(sql)
}

fn excuse(test: &str, line: usize) -> Option<&'static str> {
    let mut reason = "";
    for entry in EXCUSED.lines() {
        match entry.split_whitespace().collect_vec()[..] {
            ["#", ..] => reason = &entry[2..],
            [name, ref lines @ ..] if name == test && lines.contains(&&*line.to_string()) => {
                return Some(reason);
            }
            _ => {}
        }
    }
    None
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let folder = options.folder.canonicalize()?;
    let schedule = std::fs::read_to_string(folder.join("parallel_schedule"))?;
    let scheduled = schedule.lines().filter_map(|line| line.strip_prefix("test:"));
    let mut tests = scheduled.flat_map(str::split_whitespace).collect_vec();
    tests.retain(|test| options.tests.is_empty() || options.tests.iter().any(|it| it == test));
    let (mut counts, mut differences) = (BTreeMap::<&str, usize>::new(), Differences::default());
    for test in tests {
        let text = std::fs::read(folder.join(format!("sql/{test}.sql")))?;
        let mut pair = Pair::connect(&options.servers).await?;
        for (line, statement) in script::statements(&String::from_utf8_lossy(&text), &folder) {
            let statement = Statement { sql: without_estimate(statement.sql), ..statement };
            let subject = format!("{test} {line}: {}", statement.sql);
            let verdict = match pair.ask(&statement).await {
                Err(error) => {
                    println!("{subject}\n  {error:#}\n");
                    pair =
                        Pair::connect(&options.servers).await.context("after a lost connection")?;
                    excuse(test, line)
                        .filter(|reason| *reason == "end their own session")
                        .unwrap_or(LOST)
                }
                Ok(Err(refusal)) => {
                    if options.verbose {
                        println!("{test} {line}: {refusal}");
                    }
                    "are refused with 0A000"
                }
                Ok(Ok([expected, actual])) => {
                    let verdict = judge(&statement.sql, &expected, &actual);
                    let verdict = verdict.or_else(|| excuse(test, line));
                    if verdict.is_none() {
                        differences.add(&subject, &expected, &actual);
                    } else if options.verbose && !verdict.is_some_and(|it| it.ends_with("alike")) {
                        println!(
                            "{subject}\n  {}\n  {}\n",
                            expected.contrast(&actual),
                            actual.contrast(&expected)
                        );
                    }
                    verdict.unwrap_or("differ")
                }
            };
            *counts.entry(verdict).or_default() += 1;
        }
        for sql in ["ROLLBACK", "DISCARD ALL"] {
            pair.both(sql).await?;
        }
    }
    let differing = differences.print(usize::MAX);
    println!("Of {} statements:", counts.values().sum::<usize>());
    counts
        .iter()
        .sorted_by_key(|(_, count)| usize::MAX - **count)
        .for_each(|(verdict, count)| println!("{count:7} {verdict}"));
    ensure!(differing == 0 && !counts.contains_key(LOST), "the servers disagree");
    Ok(())
}

/// That function reads a count out of PostgreSQL's plans, and finds none in Baton's. Its query can be compared.
fn without_estimate(sql: String) -> String {
    let call = regex!(r"(?is)^select \* from check_estimated_rows\('(.*)'\);?$").captures(&sql);
    call.map(|it| it[1].replace("''", "'")).unwrap_or(sql)
}

const LOST: &str = "lost their connection";

/// `None` if the answers differ for no reason that the statement shows.
fn judge(sql: &str, expected: &Answer, actual: &Answer) -> Option<&'static str> {
    let is_sorted = regex!(r"(?is)\border\s+by\b").is_match(&outermost(sql));
    match (expected, actual) {
        _ if expected == actual && actual.state() == "42P01" => {
            Some("lack a table, mostly because it was refused, and fail alike")
        }
        (Answer::Error { .. }, _) if expected == actual => Some("fail alike"),
        _ if expected == actual || !is_sorted && expected.sorted() == actual.sorted() => {
            Some("succeed alike")
        }
        _ if actual.state().starts_with("XX") => None,
        (Answer::Success(_), _) if actual.state() == "42601" => None,
        (Answer::Success(expected), Answer::Success(actual))
            if regex!(r"(?i)^explain|\b(explain_\w+|hash_join_batches)\(").is_match(sql) =>
        {
            let are_alike = expected.description == actual.description
                && expected.rows.is_empty() == actual.rows.is_empty();
            are_alike.then_some("show each server's own plan")
        }
        _ => is_about_server(sql).then_some("differ, and tell of the server itself"),
    }
}

/// The text that is outside all parentheses.
fn outermost(sql: &str) -> String {
    let mut depth = 0;
    let outside = sql.chars().filter(|c| {
        depth += i32::from(*c == '(') - i32::from(*c == ')');
        depth == 0
    });
    outside.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Success;

    #[test]
    fn plans_may_differ_but_both_servers_must_show_one() {
        let answer = |column: &str, lines: &[&str]| {
            let rows = lines.iter().map(|&line| vec![Some(line.into())]).collect();
            Answer::Success(Success { description: vec![column.into()], rows, count: 1 })
        };
        let (sql, expected) = ("SELECT explain_filter(q)", answer("plan", &["Result"]));
        assert!(judge(sql, &expected, &answer("plan", &["Seq Scan"])).is_some());
        assert_eq!(judge(sql, &expected, &answer("other", &["Seq Scan"])), None);
        assert_eq!(judge(sql, &expected, &answer("plan", &[])), None);
    }

    #[test]
    fn a_query_whose_rows_are_counted_in_its_plan_is_run_itself() {
        let call = "SELECT * FROM check_estimated_rows('SELECT ''a''');";
        assert_eq!(without_estimate(call.into()), "SELECT 'a'");
    }
}

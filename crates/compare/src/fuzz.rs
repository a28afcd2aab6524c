//! Sends a node damaged, extreme and oversized SQL. Any error will do as an answer, except an
//! internal one; what fails is a lost connection or no answer in time.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use fastrand::Rng;

use crate::client::{Answer, Connection};
use crate::generate::{Statement, episode};

/// Five times the statement timeout that each session sets.
const PATIENCE: Duration = Duration::from_secs(10);

/// Marks the statements that would start a COPY, or lift the session's statement timeout.
const UNFIT: [&str; 2] = ["COPY", "statement_timeout"];

/// Words and values that tend to be edge cases.
const EXTREMES: &str = "NULL|*|()|(|)|,|0|-1|2147483647|-2147483648|9223372036854775807|\
    (-9223372036854775808)|1e308|1e-300|1e131071|''|'NaN'|'infinity'|'-infinity'|'294276-12-31'|\
    '4714-11-24 BC'|'178956970 years'|'-9223372036854775807 us'|'{}'|'{{1}}'|'[-2147483648:-2147483648]={1}'|\
    '\\'|'€'|$1|$0|$99999|DEFAULT|DISTINCT|ALL|ROW()|ARRAY[]|count(*)|generate_series(1, 3)|\
    row_number() OVER ()|(SELECT)|(SELECT 1, 2)|(VALUES (1))|::record|::void|::\"char\"|::oid|::regclass|\
    ::int2vector|::unknown|::anyarray|::name|::xid8|[1]|[:]|.*|\"\"|LATERAL|COLLATE \"C\"";

/// What goes before, in the middle of, and after a deep nest.
const NESTS: &[[&str; 4]] = &[
    ["SELECT ", "(", "1", ")"],
    ["SELECT ", "1 + ", "1", ""],
    ["SELECT ", "- ", "1", ""],
    ["SELECT ", "NOT ", "true", ""],
    ["SELECT ", "true AND ", "true", ""],
    ["SELECT ", "abs(", "1", ")"],
    ["SELECT ", "", "1", "::int"],
    ["SELECT ", "", "true", " IS NULL"],
    ["SELECT ", "1, ", "1", ""],
    ["SELECT ARRAY[", "1 ISNULL, ", "true]", ""],
    ["SELECT ARRAY[", "1 BETWEEN SYMMETRIC 1, ", "true]", ""],
    ["SELECT 1 IN (", "1, ", "2)", ""],
    ["VALUES ", "(1), ", "(1)", ""],
    ["SELECT 1 ORDER BY ", "random(), ", "1", ""],
    ["SELECT 1 GROUP BY ", "random(), ", "1", ""],
    ["SELECT CASE 1 ", "WHEN 2 THEN 3 ", "END", ""],
    ["SELECT 1 FROM pg_am", " FOR KEY SHARE", "", ""],
    ["", "SELECT 1;", "", ""],
    ["SELECT ARRAY[", "(SELECT 1), ", "1]", ""],
    ["SELECT ", "(SELECT ", "1", ")"],
    ["SELECT ", "ROW(", "'\"'", ")"],
    ["SELECT ", "ARRAY[", "1", "]"],
    ["SELECT ", "CASE WHEN true THEN ", "1", " END"],
    ["SELECT ", "(", "true", " BETWEEN false AND true)"],
    ["SELECT ", "NULLIF(", "1", ", 2)"],
    ["SELECT ", "to_json(", "'\"'::text", ")::text"],
    ["SELECT ", "quote_literal(", "''''", ")"],
    ["SELECT ", "jsonb_build_array(", "1", ")"],
    ["SELECT 1::int", "[]", "", ""],
    ["SELECT (ARRAY[1])", "[1]", "", ""],
    ["", "SELECT 1 UNION ", "SELECT 1", ""],
    ["", "(", "SELECT 1", ")"],
    ["", "SELECT * FROM (", "SELECT 1", ") t"],
    ["", "WITH w AS (", "SELECT 1", ") SELECT 1 FROM w, w v"],
    ["SELECT 1 FROM ", "(", "pg_class", ")"],
    ["SELECT 1 FROM pg_am", " NATURAL JOIN (SELECT) t", "", ""],
    ["", "EXPLAIN ", "SELECT 1", ""],
    ["SELECT 1 ", "/*", "", "*/"],
];

#[derive(clap::Args)]
pub struct Options {
    /// The URL of a Baton node, in a cluster that holds nothing of value.
    #[arg(long)]
    baton: tokio_postgres::Config,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 100_000)]
    statements: usize,
    /// Files of SQL, with a statement on each line, to damage in turn with the generated episodes.
    scripts: Vec<PathBuf>,
}

/// Splits into words, quoted strings and single other characters.
fn tokens(mut sql: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    while let Some(first) = sql.chars().next() {
        let is_word = |c: char| c.is_alphanumeric() || c == '_';
        let length = match first {
            '\'' => sql[1..].find('\'').map(|end| end + 2),
            _ if is_word(first) => sql.find(|c| !is_word(c)),
            _ => Some(first.len_utf8()),
        };
        let token;
        (token, sql) = sql.split_at(length.unwrap_or(sql.len()));
        tokens.push(token);
    }
    tokens
}

/// Most changes swap a token for one of its kind, so that the statement gets past the parser.
fn damage(random: &mut Rng, sql: &str, donor: &str) -> String {
    let (mut tokens, donor) = (tokens(sql), tokens(donor));
    let extremes: Vec<_> = EXTREMES.split('|').collect();
    let kind = |token: &str| {
        let first = token.chars().next().unwrap_or(' ');
        (
            first.is_uppercase(),
            first.is_lowercase(),
            first == '\'' || first.is_numeric(),
            "() ,.".contains(first),
        )
    };
    for _ in 0..random.usize(1..=2) {
        let (at, extreme) =
            (random.usize(..tokens.len()), extremes[random.usize(..extremes.len())]);
        let values: Vec<_> = (0..tokens.len()).filter(|at| kind(tokens[*at]).2).collect();
        let alike: Vec<_> = donor.iter().filter(|token| kind(token) == kind(tokens[at])).collect();
        match random.u32(..10) {
            0 => tokens[at] = " ",
            1 => drop(tokens.splice(at..at, [" ", extreme, " "])),
            2 => {
                let from = random.usize(..donor.len());
                tokens.splice(at..at, donor[from..].iter().copied().take(random.usize(1..12)));
            }
            3..7 => tokens[random.choice(values).unwrap_or(at)] = extreme,
            _ => tokens[at] = random.choice(alike).unwrap_or(&extreme),
        }
    }
    tokens.concat()
}

/// The lines that are whole statements, except those that would start a COPY or go elsewhere.
fn script(text: &str) -> Vec<Statement> {
    let is_usable = |line: &&str| {
        line.ends_with(';')
            && !["--", "STDIN", "STDOUT", "SCHEMA"].iter().any(|word| line.contains(word))
    };
    text.lines().filter(is_usable).map(|line| Statement::plain(line.into())).collect()
}

struct Session {
    connection: Connection,
    schema: String,
    sent: usize,
    accepted: usize,
}

impl Session {
    async fn send(&mut self, sql: String) -> anyhow::Result<()> {
        let shown: String = sql.chars().take(2000).collect();
        let answer =
            tokio::time::timeout(PATIENCE, self.connection.ask(&Statement::plain(sql))).await;
        let Ok(Ok(answer)) = answer else {
            bail!("{} to: {shown}", if answer.is_ok() { "no answer" } else { "no answer in time" });
        };
        self.sent += 1;
        match &answer {
            Answer::Error { state, .. } if state.starts_with("XX") => {
                bail!("{answer} from: {shown}")
            }
            Answer::Error { .. } => {}
            Answer::Success(_) => self.accepted += 1,
        }
        Ok(())
    }

    async fn start_afresh(&mut self) -> anyhow::Result<()> {
        let reset = format!(
            "DROP SCHEMA {0} CASCADE; CREATE SCHEMA {0}; SET search_path = {0}",
            self.schema
        );
        self.send("ROLLBACK".into()).await?;
        self.send("RESET SESSION AUTHORIZATION".into()).await?;
        self.send("DISCARD ALL".into()).await?;
        self.send(reset).await?;
        self.send("SET statement_timeout = 2000".into()).await
    }
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let schema = format!("compare_fuzz_{}", options.seed);
    let connection = Connection::open(&options.baton, &schema).await?;
    let mut session = Session { connection, schema, sent: 0, accepted: 0 };
    for seed in options.seed.. {
        session.start_afresh().await?;
        if session.sent >= options.statements {
            break;
        }
        let mut random = Rng::with_seed(seed);
        let statements = match random.choice(&options.scripts) {
            Some(path) if random.u32(..8) > 0 => script(&std::fs::read_to_string(path)?),
            _ => episode(seed),
        };
        let statements: Vec<_> = statements
            .iter()
            .filter(|each| {
                each.parameters.is_none() && !UNFIT.iter().any(|word| each.sql.contains(word))
            })
            .collect();
        for statement in &statements {
            if statement.changes_state {
                session.send(statement.sql.clone()).await?;
            }
            for _ in 0..5 {
                let donor = &statements[random.usize(..statements.len())].sql;
                let damaged = damage(&mut random, &statement.sql, donor);
                session.send(damaged).await.with_context(|| format!("seed {seed}"))?;
            }
        }
    }
    for depth in [10, 24, 40, 90, 190, 900, 10_000, 29_000, 290_000, 1_000_000] {
        for [start, open, middle, close] in NESTS {
            let sql = [*start, &open.repeat(depth), middle, &close.repeat(depth)].concat();
            session.send(sql).await.with_context(|| format!("at depth {depth}"))?;
        }
    }
    println!(
        "{} statements were answered, {} of them without an error",
        session.sent, session.accepted
    );
    session.connection.close(&session.schema).await
}

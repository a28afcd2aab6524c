//! Calls every function, operator and cast that PostgreSQL has for Baton's types, with arguments
//! from `arguments.txt`. Baton must give the same answer, or `0A000`.

use std::collections::BTreeMap;

use anyhow::ensure;
use fastrand::Rng;
use futures::future::{join, join_all, try_join};

use crate::client::{Connection, Trial};
use crate::differences::Differences;
use crate::generate::{Statement, quote};

const SCHEMA: &str = "compare_calls";

/// For each signature: its SQL with a `?` for each argument, and the arguments' types. Left out is
/// whatever tells of the server, the session or the time, and not of its arguments.
const SIGNATURES: &str = "
    SELECT CASE WHEN proretset THEN 'count(*), min(r::text), max(r::text) FROM ' ELSE '' END
            || format('pg_catalog.%I(%s)', proname, array_to_string(array_fill('?'::text, ARRAY[pronargs]), ', '))
            || CASE WHEN proretset THEN ' r' ELSE '' END,
        array_to_string(proargtypes::regtype[], ',')
    FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND prokind IN ('f', 'a')
        AND provolatile <> 'v' AND pronargs > 0 AND oid NOT IN (SELECT aggfnoid FROM pg_aggregate WHERE aggkind <> 'n')
        AND (proname !~ '^(pg_|has_|to_reg|current_|row_security|[a-z]*_to_xml|acldefault|obj_desc|format_type)' OR proname ~ '^pg_(size|typeof)')
        AND proname <> 'generate_series' AND (proname, pronargs) <> ('age', 1)
    UNION ALL
    SELECT CASE WHEN oprleft = 0 THEN '' ELSE '? ' END || oprname || ' ?',
        concat_ws(',', nullif(oprleft, 0)::regtype, oprright::regtype) FROM pg_operator
    UNION ALL
    SELECT '?::' || casttarget::regtype, castsource::regtype::text FROM pg_cast
        WHERE casttarget::regtype::text !~ '^(reg|character$)'
    ORDER BY 1, 2";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    /// How many calls to make of each signature.
    #[arg(long, default_value_t = 50)]
    each: usize,
    /// Show this many differences of each kind, the shortest first.
    #[arg(long, default_value_t = 5)]
    show: usize,
    /// Make only the calls whose SQL contains this.
    #[arg(long, default_value = "")]
    only: String,
}

/// The values of each type, and those for the later text arguments of certain functions.
struct Arguments(BTreeMap<&'static str, Vec<&'static str>>);

impl Arguments {
    fn read() -> Arguments {
        let mut values = BTreeMap::<_, Vec<_>>::new();
        let lines = include_str!("arguments.txt").lines().filter(|line| !line.starts_with('#'));
        for (names, list) in lines.filter_map(|line| line.split_once(": ")) {
            for name in names.split(", ") {
                values.entry(name).or_default().extend(list.split('¦'));
            }
        }
        Arguments(values)
    }

    /// `None` if Baton lacks one of the types.
    fn call(&self, random: &mut Rng, form: &str, types: &str) -> Option<String> {
        let element = random.choice(["integer", "text", "numeric"])?;
        let array = format!("{element}[]");
        let function = form.split(['.', '(']).rev().nth(1).unwrap_or("");
        let (mut sql, mut rest) = ("SELECT ".to_owned(), form);
        for (at, ty) in types.split(',').enumerate() {
            let ty = match ty {
                "anyelement" | "anynonarray" | "anycompatible" => element,
                "anyarray" | "anycompatiblearray" => &array,
                "\"any\"" => random.choice(["text", "integer", "boolean", "date", "jsonb"])?,
                other => other,
            };
            let special = self.0.get(&*format!("{function} {} {ty}", at + 1));
            let value = random.choice(special.or(self.0.get(ty))?)?;
            // An operator's name may have a question mark of its own.
            let (before, after) = match at == 0 && form.starts_with('?') || form.contains('(') {
                true => rest.split_once('?')?,
                false => rest.rsplit_once('?')?,
            };
            let value = if random.u32(..40) == 0 { "NULL".into() } else { quote(value) };
            // These two names would mean a length of one.
            let ty = match ty {
                "character" => "bpchar",
                "bit" => "\"bit\"",
                other => other,
            };
            sql += &format!("{before}({value}::{ty})");
            rest = after;
        }
        Some(sql + rest)
    }
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let open = |server| Connection::open(server, SCHEMA);
    let (baton, postgres) =
        try_join(open(&options.trial.servers.baton), open(&options.trial.servers.postgres)).await?;
    for server in [&baton, &postgres] {
        server.must("SET TIME ZONE 'America/New_York'").await?;
    }
    let (arguments, mut random) = (Arguments::read(), Rng::with_seed(options.trial.seed));
    let (mut differences, mut calls, mut refused) = (Differences::default(), 0, 0);
    // Older releases of PostgreSQL overflow as they negate this count, and so are no reference for it.
    let overflows = postgres.must("SELECT right('a', -2147483648)").await?[0][0] == "a";
    let is_misanswered = |sql: &str| {
        overflows && sql.contains(".\"right\"(") && sql.ends_with("('-2147483648'::integer))")
    };
    for signature in postgres.must(SIGNATURES).await? {
        let statements = (0..options.each)
            .filter_map(|_| arguments.call(&mut random, &signature[0], &signature[1]))
            .filter(|sql| sql.contains(&options.only) && !is_misanswered(sql));
        let statements: Vec<_> = statements.map(Statement::plain).collect();
        let ask = |server| join_all(statements.iter().map(move |sql| Connection::ask(server, sql)));
        let (actual, expected) = join(ask(&baton), ask(&postgres)).await;
        for (statement, (actual, expected)) in
            statements.iter().zip(actual.into_iter().zip(expected))
        {
            let (actual, expected) = (actual?, expected?);
            calls += 1;
            if actual != expected && actual.state() == "0A000" {
                refused += 1;
            } else if actual != expected {
                differences.add(&statement.sql, &expected, &actual);
            }
        }
    }
    let differed = differences.print(options.show);
    println!("{calls} calls: {refused} were refused with 0A000, and {differed} differed");
    try_join(baton.close(SCHEMA), postgres.close(SCHEMA)).await?;
    ensure!(differed == 0, "the answers differ");
    Ok(())
}

//! Runs a sqllogictest file. Baton must pass every record that PostgreSQL passes.

use futures::future::try_join_all;
use itertools::Itertools;
use md5::{Digest, Md5};
use tokio_postgres::Config;

use super::SCHEMA;
use crate::client::{Answer, Connection};
use crate::generate::Statement;

/// Prints a field as the format asks for a column of this kind: integer, real or text.
fn print(kind: char, field: Option<&str>) -> String {
    match (kind, field, field.and_then(|text| text.parse::<f64>().ok())) {
        (_, None, _) => "NULL".into(),
        (_, Some(""), _) => "(empty)".into(),
        ('I', _, Some(number)) => (number as i64).to_string(),
        ('R', _, Some(number)) => format!("{number:.3}"),
        (_, Some(text), _) => text.into(),
    }
}

fn passes(header: &[&str], expected: &str, answer: &Answer) -> bool {
    let (["query", kinds, order, ..], Answer::Success(success)) = (header, answer) else {
        return matches!(answer, Answer::Success(_)) == (header == ["statement", "ok"]);
    };
    let row = |row: &Vec<Option<String>>| {
        kinds.chars().zip(row).map(|(kind, field)| print(kind, field.as_deref())).collect_vec()
    };
    let rows = success.rows.iter().map(row);
    let values = match *order {
        "rowsort" => rows.sorted().concat(),
        "valuesort" => rows.flatten().sorted().collect(),
        _ => rows.concat(),
    };
    let digest = Md5::digest(values.iter().map(|value| format!("{value}\n")).join(""));
    let hashed = format!("{} values hashing to {:02x}", values.len(), digest.iter().format(""));
    expected == hashed || expected.lines().eq(&values)
}

/// The records go to the nodes in turn. Says how they went, and how many failed.
pub async fn run(
    text: &str,
    nodes: &[Config],
    postgres: &Config,
) -> anyhow::Result<(String, usize)> {
    let postgres = Connection::open(postgres, SCHEMA).await?;
    let baton = try_join_all(nodes.iter().map(|node| Connection::join(node, SCHEMA))).await?;
    baton[0].empty(SCHEMA).await?;
    let (mut passed, mut failed, mut excused) = (0, 0, 0);
    for (record, baton) in text.split("\n\n").zip(baton.iter().cycle()) {
        let Some((header, rest)) = record.trim().split_once('\n') else { continue };
        let header = header.split(' ').collect_vec();
        if !matches!(header[0], "query" | "statement") {
            continue;
        }
        let (sql, expected) = rest.split_once("\n----").unwrap_or((rest, ""));
        let statement = Statement { is_ordered: true, ..Statement::plain(sql.into()) };
        let (actual, reference) = (baton.ask(&statement).await?, postgres.ask(&statement).await?);
        match [&actual, &reference].map(|answer| passes(&header, expected.trim(), answer)) {
            [true, _] => passed += 1,
            [false, false] => excused += 1,
            [false, true] => {
                println!("{sql}\n  Baton: {}\n", actual.contrast(&reference));
                failed += 1;
            }
        }
    }
    postgres.close(SCHEMA).await?;
    Connection::join(&nodes[0], SCHEMA).await?.close(SCHEMA).await?;
    Ok((format!("{passed} passed, {excused} fail in PostgreSQL too, {failed} failed"), failed))
}

//! Short statements that stand for bulky rows, and long tokens. The harness checks, as the node ends, that
//! all long work on them ran under the meter.

use postgres::Client;

use super::crowds::list;
use crate::harness::{Cluster, number};

/// It takes little room in a statement or a row, and seconds to turn into digits.
const NUMBERS: &str = "array_fill(1e131071, '{1000}')";

fn code(client: &mut Client, sql: &str) -> Option<String> {
    let error = client.batch_execute(sql).err()?;
    Some(error.code().unwrap_or_else(|| panic!("{error:?}: {sql:.80}")).code().to_owned())
}

/// A fast machine may get through it within the meter's limit.
fn attempt(client: &mut Client, sql: &str) {
    let code = code(client, sql);
    assert!(
        matches!(code.as_deref(), None | Some("54000" | "53000" | "53200")),
        "{code:?}: {sql:.80}"
    );
}

#[test]
fn no_key_row_or_bound_is_made_of_too_many_digits() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let tables = "CREATE TABLE keyed (a numeric[] PRIMARY KEY); CREATE TABLE plain (a numeric[]);
        CREATE TABLE counts (n int); INSERT INTO counts VALUES (1000);
        CREATE TABLE parent (a numeric) PARTITION BY LIST (a);
        INSERT INTO keyed VALUES (array_fill(1e131071, '{2}'))";
    client.batch_execute(tables).unwrap();
    let bound = list(300, ",", |n| format!("{n}e131000"));
    for sql in [
        format!("INSERT INTO keyed VALUES ({NUMBERS})"),
        format!("INSERT INTO plain VALUES ({NUMBERS})"),
        format!("SELECT FROM keyed WHERE a = {NUMBERS}"),
        format!("SELECT FROM keyed WHERE a > {NUMBERS}"),
        format!("ALTER TABLE counts ADD a numeric[] DEFAULT {NUMBERS}"),
        format!("CREATE TABLE part PARTITION OF parent FOR VALUES IN ({bound})"),
        "CREATE INDEX ON counts (array_fill(1e131071, ARRAY[n]))".into(),
    ] {
        assert_eq!(code(client, &sql).as_deref(), Some("54000"), "{sql:.80}");
    }
    attempt(client, "CREATE INDEX ON counts USING gin (array_fill(1e131071, ARRAY[n]))");
    let found = "SELECT count(*) FROM keyed WHERE a = array_fill(1e131071, '{2}')";
    assert_eq!(number(client, found), 1);
}

#[test]
fn a_key_that_repeats_a_long_text_is_refused_before_it_is_made() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let parts = list(32, ",", |_| "a".into());
    client.batch_execute(&format!("CREATE TABLE t (a text); CREATE INDEX ON t ({parts})")).unwrap();
    let insert = "INSERT INTO t VALUES (repeat('a', 20000000))";
    assert_eq!(code(client, insert).as_deref(), Some("54000"));
}

#[test]
fn bulky_rows_are_hashed_compared_and_sorted_under_the_meter() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let keys = list(800, ",", |n| format!("c{n}"));
    let wide = list(800, ",", |n| format!("x c{n}"));
    let wide =
        format!("SELECT {wide} FROM repeat('a', 20000000) x, generate_series(1, 2) OFFSET 0");
    let numbers = format!("SELECT {NUMBERS} a FROM generate_series(1, 2) OFFSET 0");
    for sql in [
        format!("SELECT count(*) FROM (({wide}) UNION ({wide})) u"),
        format!("SELECT count(*) OVER (PARTITION BY {keys}) FROM ({wide}) w"),
        format!("SELECT 1 FROM ({wide}) w ORDER BY {keys} LIMIT 1"),
        format!("SELECT count(*) FROM ({numbers}) n GROUP BY a"),
        format!("SELECT count(*) FROM (({numbers}) INTERSECT ({numbers})) i"),
        format!("SELECT count(*) FROM ({numbers}) l FULL JOIN ({numbers}) r USING (a)"),
        format!("SELECT mode() WITHIN GROUP (ORDER BY a) IS NULL FROM ({numbers}) n"),
    ] {
        attempt(client, &sql);
    }
}

#[test]
fn a_long_token_is_read_under_the_meter() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    for (opening, item, closing) in [
        ("U&'", r"\0041", "'"),
        ("E'", r"\n\n", "'"),
        ("'", "''''", "'"),
        ("1 /*", "/**/", "*/"),
        ("1 ", "--\n", ""),
    ] {
        attempt(client, &format!("SELECT {opening}{}{closing} IS NULL", item.repeat(30_000_000)));
    }
}

#[test]
fn the_text_of_a_null_in_a_copy_is_bounded() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let nulls = list(1600, ",", |_| "NULL".into());
    let copy = |bytes| format!("COPY (SELECT {nulls}) TO STDOUT (NULL '{}')", "a".repeat(bytes));
    let mut longest = client.copy_out(&copy(8192)).unwrap();
    assert_eq!(std::io::copy(&mut longest, &mut std::io::sink()).unwrap(), 1600 * 8193);
    drop(longest);
    let error = client.copy_out(&copy(8193)).err().expect("it is refused");
    assert_eq!(error.code().map(|it| it.code()), Some("54000"));
}

//! Generated statements, settings and DDL give the same replies and leave the same rows on three
//! nodes, which ship most of the work, as on one node, which can ship none.

use baton_sql::Request::{self, Sync};

use crate::harness::*;

const SEEDS: u64 = 24;
const ACTIONS: usize = 400;
const SESSIONS: usize = 6;

/// Each pipeline starts with this, so that all of them meet at one contended leaf.
const HOT: &str = "UPDATE public.hot SET uses = uses + 1 WHERE id = 1";
const SCHEMAS: &[&str] = &["a", "b"];
const NUMBER_TYPES: &[&str] = &["real", "numeric", "float8", "numeric(12, 1)"];
const TIME_TYPES: &[&str] = &["timestamp", "timestamptz", "date"];

/// Each with the values of its parameters.
const STATEMENTS: &[(&str, &[&str])] = &[
    ("UPDATE t SET n = $1 WHERE id = 1", &["1234567.89"]),
    ("UPDATE t SET n = n + $1 WHERE id = 2 RETURNING n::text", &["0.123456789"]),
    ("UPDATE t SET at = $1 WHERE id = 1", &["2030-01-02 03:04:05+02"]),
    ("UPDATE t SET at = '2030-06-07 08:09:10' WHERE id = 2", &[]),
    ("UPDATE t SET note = '2031-01-01 00:00'::timestamptz::text WHERE id = 1", &[]),
    ("UPDATE t SET note = current_user || n WHERE id = 2 RETURNING *", &[]),
    ("SELECT n, at FROM t WHERE id = $1", &["1"]),
    ("SELECT count(*) FROM t WHERE n >= $1 OR at = $2", &["1234567.89", "2030-01-02 01:04:05Z"]),
    ("INSERT INTO t (id, n) VALUES (3, $1) ON CONFLICT (id) DO UPDATE SET n = $1", &["7.654321"]),
    ("DELETE FROM t WHERE id = 3 RETURNING n::text, at::text, note", &[]),
];

const SETTINGS: &[&str] = &[
    "SET search_path = a, b",
    "SET search_path = b, a",
    "SET TIME ZONE 'Asia/Tokyo'",
    "SET TIME ZONE 'America/Lima'",
    "SET TIME ZONE 'UTC'",
    "SET ROLE clerk",
    "RESET ROLE",
    "SET default_transaction_isolation = serializable",
    "SET default_transaction_read_only = on",
    "RESET default_transaction_read_only",
    "RESET ALL; SET search_path = a, b",
];

const BEGINS: &[&str] = &["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN READ WRITE"];

fn below(count: usize) -> usize {
    baton_host::random_u64() as usize % count
}

fn pick<T: Copy>(choices: &[T]) -> T {
    choices[below(choices.len())]
}

fn create(schema: &str) -> String {
    let (number, time) = (pick(NUMBER_TYPES), pick(TIME_TYPES));
    format!(
        "CREATE TABLE {schema}.t (id int PRIMARY KEY, n {number}, at {time}, note text);
         INSERT INTO {schema}.t VALUES (1, 0, '2000-01-01'), (2, 0, '2000-01-01');
         GRANT ALL ON {schema}.t TO clerk;"
    )
}

fn ddl() -> String {
    let schema = pick(SCHEMAS);
    match below(10) {
        0..3 => format!("ALTER TABLE {schema}.t ALTER n TYPE {}", pick(NUMBER_TYPES)),
        3..6 => format!("ALTER TABLE {schema}.t ALTER at TYPE {}", pick(TIME_TYPES)),
        6 => format!("DROP TABLE {schema}.t"),
        7 => format!("REVOKE UPDATE ON {schema}.t FROM clerk"),
        _ => format!("DROP TABLE IF EXISTS {schema}.t; {}", create(schema)),
    }
}

fn call(statement: &str, params: &[&str]) -> [Request; 3] {
    [bind("", statement, params), Request::DescribePortal(bytes("")), execute("", 0)]
}

fn transaction() -> Vec<Request> {
    let unnamed = |sql, params| [parse("", sql)].into_iter().chain(call("", params));
    let (mut requests, in_block) = (Vec::new(), below(3) == 0);
    if in_block {
        requests.extend(unnamed(pick(BEGINS), &[]));
    }
    requests.extend(call("hot", &[]));
    for _ in 0..=below(2) {
        let which = below(STATEMENTS.len());
        let (sql, params) = STATEMENTS[which];
        match below(2) {
            0 => requests.extend(unnamed(sql, params)),
            _ => requests.extend(call(&format!("s{which}"), params)),
        }
    }
    if in_block {
        requests.extend(unnamed("COMMIT", &[]));
    }
    requests.push(Sync);
    requests
}

/// Prepares a named statement anew, through the protocol or with `PREPARE`.
fn prepare(which: usize) -> Vec<Request> {
    let (name, sql) = (format!("s{which}"), STATEMENTS[which].0);
    let close = Request::CloseStatement(bytes(&name));
    match below(8) {
        0 => vec![close, query(&format!("PREPARE {name} AS {sql}"))],
        _ => vec![close, parse(&name, sql), Sync],
    }
}

/// One session of each cluster.
struct Twins([Connection; 2]);

impl Twins {
    async fn agree(&mut self, requests: Vec<Request>) -> Vec<String> {
        let [alone, shipping] = &mut self.0;
        let expected = alone.exchange(requests.clone()).await;
        assert_eq!(shipping.exchange(requests.clone()).await, expected, "{requests:#?}");
        expected
    }

    async fn agree_on(&mut self, sql: &str) {
        self.agree(vec![query(sql)]).await;
    }
}

/// Returns how many transactions its first `ACTIONS` shipped.
async fn compare() -> u64 {
    let (alone, cluster) = (Cluster::new().start_node(1).await, Cluster::new());
    let mut nodes = Vec::new();
    for id in 2..5 {
        nodes.push(cluster.start_node(id).await);
    }
    let twins = async |node: &Node| Twins([alone.connect().await, node.connect().await]);
    let mut owner = twins(&nodes[0]).await;
    let schema = "
        CREATE TABLE hot (id int PRIMARY KEY, uses int); INSERT INTO hot VALUES (1, 0);
        CREATE ROLE clerk; CREATE SCHEMA a; CREATE SCHEMA b;
        GRANT USAGE ON SCHEMA a, b TO clerk; GRANT ALL ON hot TO clerk;";
    owner.agree_on(&[schema, &create("a"), &create("b")].concat()).await;
    let mut sessions = Vec::new();
    for node in nodes.iter().cycle().take(SESSIONS) {
        let mut session = twins(node).await;
        session.agree_on(pick(&SETTINGS[..2])).await;
        session.agree(vec![parse("hot", HOT), Sync]).await;
        for which in 0..STATEMENTS.len() {
            session.agree(prepare(which)).await;
        }
        sessions.push(session);
    }
    // How many are shipped depends on the draws, so a run that has too few goes on for a while.
    let errands = || nodes.iter().map(Node::errands).sum::<u64>();
    let is_enough = || errands() > ACTIONS as u64 / 10;
    let mut shipped_in_time = None;
    for done in (0..2 * ACTIONS).take_while(|&done| done < ACTIONS || !is_enough()) {
        if done == ACTIONS {
            shipped_in_time = Some(errands());
        }
        let session = &mut sessions[below(SESSIONS)];
        match below(20) {
            0 => owner.agree_on(&ddl()).await,
            1..4 => session.agree_on(pick(SETTINGS)).await,
            4 => drop(session.agree(prepare(below(STATEMENTS.len()))).await),
            _ => {
                if session.agree(transaction()).await.last().unwrap() == "<ready failed>" {
                    session.agree_on("ROLLBACK").await;
                }
                for table in ["hot", "a.t", "b.t"] {
                    owner.agree_on(&format!("SELECT * FROM {table} ORDER BY id")).await;
                }
            }
        }
    }
    assert!(is_enough(), "only {} transactions were shipped", errands());
    shipped_in_time.unwrap_or_else(errands)
}

#[test]
fn shipped_work_means_what_local_work_does() {
    let mut shipped = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        shipped += baton_simhost::run(seed, compare());
    }
    assert!(
        shipped > SEEDS * ACTIONS as u64 / 8,
        "only {shipped} transactions were shipped in all"
    );
}

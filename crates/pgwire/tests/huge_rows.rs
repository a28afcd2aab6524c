//! No worker copies a huge result row, which could take seconds if its core is shared.
//!
//! The allocator tells which thread asks for memory, so these tests have real threads and a program to themselves.

#[allow(dead_code, reason = "these tests need only a part of it")]
#[path = "protocol/raw.rs"]
mod raw;
#[path = "protocol/server.rs"]
mod server;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::net::SocketAddr;

use raw::{Raw, query};
use server::PASSWORD;

const VALUE_BYTES: usize = 3_000_000;
const COLUMNS: usize = 7;
const ROW_BYTES: usize = COLUMNS * VALUE_BYTES;

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

thread_local! {
    /// How often this thread has taken the memory for a whole row.
    static COPIES: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: every call is passed on unchanged, and watching neither allocates nor unwinds.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        COPIES.set(COPIES.get() + usize::from(layout.size() >= ROW_BYTES));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

/// The bodies of the rows, data or errors that a statement gives to a client on a thread of its own,
/// and how many copies of a row the worker has made meanwhile.
async fn run(address: SocketAddr, sql: &str) -> (Vec<Vec<u8>>, usize) {
    let ((done, bodies), sql) = (futures::channel::oneshot::channel(), sql.to_owned());
    COPIES.set(0);
    baton_host::spawn_thread("client", async move || {
        let (mut client, mut bodies) = (Raw::session(address).await, Vec::new());
        client.send(&query(&sql)).await;
        while let Some((kind, body)) = client.receive().await.filter(|it| it.0 != b'Z') {
            bodies.extend(b"DdE".contains(&kind).then_some(body));
        }
        done.send(bodies).unwrap();
    });
    (bodies.await.unwrap(), COPIES.get())
}

fn with_node<T>(test: impl AsyncFnOnce(SocketAddr) -> T) -> T {
    let dir = tempfile::tempdir().unwrap();
    baton_host::run(1, async { test(server::start(dir.path(), Default::default()).await).await })
}

#[test]
fn a_huge_row_reaches_its_client_and_the_worker_makes_no_copy_of_it() {
    with_node(async |address| {
        let columns = ["x"; COLUMNS].join(", ");
        let select =
            format!("SELECT {columns} FROM repeat('a', {VALUE_BYTES}) x, generate_series(1, 2)");
        let value = vec![b'a'; VALUE_BYTES];
        let field = [&(VALUE_BYTES as u32).to_be_bytes()[..], &value].concat();
        let row = [&(COLUMNS as u16).to_be_bytes()[..], &field.repeat(COLUMNS)].concat();
        let line = [[&value[..]; COLUMNS].join(&b'\t'), b"\n".into()].concat();
        let first = [&b"PGCOPY\n\xff\r\n\0"[..], &[0; 8], &row].concat();
        for (sql, expected) in [
            (select.clone(), &[&row[..], &row][..]),
            (format!("COPY ({select}) TO STDOUT"), &[&line, &line]),
            (format!("COPY ({select}) TO STDOUT (FORMAT binary)"), &[&first, &row, &[0xff; 2]]),
        ] {
            let (bodies, copies) = run(address, &sql).await;
            assert!(bodies == expected, "{sql}");
            assert_eq!(copies, 0, "{sql}");
        }
    });
}

async fn store_a_huge_value(address: SocketAddr) {
    let fill = format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int, x text); CREATE INDEX ON t (n);
        INSERT INTO t VALUES (1, 5, repeat('a', {ROW_BYTES})), (2, 6, 'b');
        ALTER TABLE t ADD later text DEFAULT 'c'"
    );
    assert!(run(address, &fill).await.0.is_empty());
}

#[test]
fn a_stored_value_is_gathered_by_the_worker_over_many_turns_and_decoded_elsewhere() {
    with_node(async |address| {
        store_a_huge_value(address).await;
        let row = |x: &[u8]| {
            let length = (x.len() as u32).to_be_bytes();
            [&[0, 2][..], &length, x, &[0, 0, 0, 1, b'c']].concat()
        };
        let rows = [row(&vec![b'a'; ROW_BYTES]), row(b"b")];
        for (condition, count) in [("true", 2), ("id = 1", 1), ("n = 5", 1), ("n >= 5", 2)] {
            let (bodies, copies) =
                run(address, &format!("SELECT x, later FROM t WHERE {condition}")).await;
            assert!(bodies == rows[..count], "{condition}");
            assert_eq!(copies, 1, "{condition}");
        }
    });
}

#[test]
fn a_write_or_a_lock_of_a_huge_row_only_gathers_it() {
    with_node(async |address| {
        store_a_huge_value(address).await;
        for (sql, gathered) in [
            ("UPDATE t SET n = 7 WHERE id = 1", 1),
            ("DO 'BEGIN PERFORM FROM t WHERE id = 1 FOR UPDATE; END'", 1),
            ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", 1),
            ("DELETE FROM t WHERE id = 1", 1),
        ] {
            assert_eq!(run(address, sql).await, (vec![], gathered), "{sql}");
        }
    });
}

#[test]
fn the_buffer_of_a_huge_message_is_not_copied_as_it_fills() {
    with_node(async |address| {
        let (done, answer) = futures::channel::oneshot::channel();
        COPIES.set(0);
        baton_host::spawn_thread("client", async move || {
            // Outside a `COPY`, its data is read and ignored.
            let bytes = [raw::message(b'd', &vec![0; 5 * ROW_BYTES]), raw::sync()].concat();
            let mut client = Raw::session(address).await;
            client.send(&bytes).await;
            done.send(client.receive().await.unwrap().0).unwrap();
        });
        assert_eq!((answer.await.unwrap(), COPIES.get()), (b'Z', 1));
    });
}

/// The worker's copies in a statement that ends in a query of a huge row, on a table with a small one.
fn copies_in(statement: &str) -> usize {
    with_node(async |address| {
        let table = "CREATE TABLE w (a text, b text, c text, d text, e text, f text, g text);
            INSERT INTO w DEFAULT VALUES";
        assert!(run(address, table).await.0.is_empty());
        let row = ["x"; COLUMNS].join(", ");
        let sql = format!("{statement} (SELECT {row} FROM repeat('a', {VALUE_BYTES}) x)");
        let (errors, copies) = run(address, &sql).await;
        assert!(errors.is_empty());
        copies
    })
}

#[test]
fn an_insert_of_a_huge_row_only_gathers_it() {
    assert_eq!(copies_in("INSERT INTO w"), 1);
}

#[test]
fn an_update_that_makes_a_row_huge_only_gathers_it() {
    let copies = copies_in("UPDATE w SET (a, b, c, d, e, f, g) =");
    assert!(copies <= 1, "the worker has copied it whole");
}

#[test]
fn a_scan_only_gathers_a_huge_row_that_has_a_long_key() {
    with_node(async |address| {
        let fill = format!(
            "CREATE TABLE t (id text PRIMARY KEY, x text);
            INSERT INTO t VALUES (repeat('k', 2000), repeat('a', {ROW_BYTES})),
                (repeat('k', 2001), 'b'), ('z', repeat('c', {ROW_BYTES}))"
        );
        assert!(run(address, &fill).await.0.is_empty());
        let (rows, copies) = run(address, "SELECT left(x, 1) FROM t ORDER BY id").await;
        assert_eq!((Vec::from_iter(rows.iter().map(|it| it[6])), copies), (b"abc".into(), 2));
    });
}

#[test]
fn a_concurrent_build_only_gathers_a_huge_row() {
    with_node(async |address| {
        store_a_huge_value(address).await;
        let narrow = run(address, "CREATE INDEX CONCURRENTLY ON t ((n IS NULL))").await;
        assert!(narrow.0.is_empty());
        assert_eq!(run(address, "CREATE INDEX CONCURRENTLY ON t ((x IS NULL))").await, narrow);
    });
}

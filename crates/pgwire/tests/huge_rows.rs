//! No worker copies a huge result row, which could take seconds if its core is shared.
//!
//! The allocator tells which thread asks for memory, so this test has real threads and a program to itself.

#[allow(dead_code, reason = "this test needs only a part of it")]
#[path = "protocol/raw.rs"]
mod raw;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use baton_sql::Engine;
use baton_transactions::Database;
use raw::{Raw, query};

const PASSWORD: &str = "correct horse";
const VALUE_BYTES: usize = 3_000_000;
const COLUMNS: usize = 7;

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

thread_local!(static LARGEST: Cell<usize> = const { Cell::new(0) });

// SAFETY: every call is passed on unchanged, and watching neither allocates nor unwinds.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST.set(LARGEST.get().max(layout.size()));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

/// The bodies of the rows or the data that a statement gives, to a client on a thread of its own.
async fn bodies(address: std::net::SocketAddr, sql: String) -> Vec<Vec<u8>> {
    let (done, bodies) = futures::channel::oneshot::channel();
    baton_host::spawn_thread("client", async move || {
        let (mut client, mut bodies) = (Raw::session(address).await, Vec::new());
        client.send(&query(&sql)).await;
        while let Some((kind, body)) = client.receive().await.filter(|it| it.0 != b'Z') {
            bodies.extend(b"DdE".contains(&kind).then_some(body));
        }
        done.send(bodies).unwrap();
    });
    bodies.await.unwrap()
}

#[test]
fn a_huge_row_reaches_its_client_and_the_worker_makes_no_copy_of_it() {
    let dir = tempfile::tempdir().unwrap();
    baton_host::run(1, async {
        let listener = baton_host::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr();
        let (life, cache) = baton_testbed::solo(dir.path(), 8192).await;
        let database = Database::start(&life, &cache, Default::default());
        let first_password = Some(PASSWORD.into());
        let engine = Engine::new(baton_sql::Config { node: life.node(), first_password });
        let attached = engine.attach(&life, &cache, &database);
        life.start();
        database.open().await.unwrap();
        attached.serve().await.unwrap();
        baton_host::spawn(baton_pgwire::serve(listener, engine, Default::default()));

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
            LARGEST.set(0);
            assert!(bodies(address, sql.clone()).await == expected, "{sql}");
            let largest = LARGEST.get();
            assert!(largest < COLUMNS * VALUE_BYTES, "the worker took {largest} bytes for {sql}");
        }
    });
}

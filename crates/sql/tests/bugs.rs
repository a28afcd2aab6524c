//! A bug in a session's own work costs its connection. Any other panic stops the process.
//!
//! The panic hook is the whole process's, so these tests have a program to themselves.

#[allow(dead_code, reason = "these tests need only a part of it")]
#[path = "sessions/harness.rs"]
mod harness;

use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::process::Command;

use baton_host::{abort_on_panic, computing, contain};
use baton_sql::SESSION_CRATES;
use futures::FutureExt;
use harness::*;

#[test]
fn a_bug_in_a_function_ends_only_its_own_connection() {
    abort_on_panic(SESSION_CRATES, || {});
    let planted = Some("a-function-panics".to_owned());
    baton_simhost::run_with(
        baton_simhost::Config { planted, ..baton_simhost::Config::new(1) },
        async {
            let cluster = Cluster::new();
            let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
            let mut others = [nodes[0].connect().await, nodes[1].connect().await];
            others[0]
                .run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
                .await;
            let add = "UPDATE t SET v = v + 1 WHERE k = 1";
            make_hot(&mut others, || pipeline(&[add])).await;
            let errands = || nodes.iter().map(Node::errands).sum::<u64>();
            let before = errands();
            // The second is computed while its row's block is pinned.
            for buggy in ["SELECT random()", "UPDATE t SET v = random() WHERE k = 1"] {
                for node in &nodes {
                    let mut session = node.connect().await;
                    session
                        .exchange([parse("", buggy), parse("", add), baton_sql::Request::Sync])
                        .await;
                    session.exchange(pipeline(&["SELECT 1"])).await;
                    session.send(pipeline(&[add, buggy]));
                    assert_eq!(session.answer().await, "FATAL:  XX000, <closed>");
                }
            }
            assert!(errands() > before, "a guest has met the bug too");
            for session in &mut others {
                session.run(add).await;
            }
            assert_eq!(others[0].ask("SELECT v FROM t").await, "202, SELECT 1");
        },
    );
}

/// Panics at a place in the standard library.
fn overflow() {
    drop(Vec::<u64>::with_capacity(std::hint::black_box(usize::MAX)));
}

#[test]
fn any_other_panic_aborts() {
    const CASE: &str = "BATON_TEST_PANIC";
    let as_session = |work: fn()| drop(contain(pin!(async { work() })).now_or_never());
    if let Ok(case) = std::env::var(CASE) {
        abort_on_panic(SESSION_CRATES, || {});
        return match &*case {
            "outside a session" => computing(|| panic!("a bug")),
            "in shared code" => as_session(|| computing(|| baton_host::run(0, async {}))),
            "in a library" => as_session(overflow),
            _ => as_session(|| computing(overflow)),
        };
    }
    const SIGABRT: Option<i32> = Some(6);
    for (case, signal) in [
        ("outside a session", SIGABRT),
        ("in shared code", SIGABRT),
        ("in a library", SIGABRT),
        ("in a library that a function calls", None),
    ] {
        let mut child = Command::new(std::env::current_exe().unwrap());
        let status = child.arg("any_other_panic_aborts").env(CASE, case).output().unwrap().status;
        assert_eq!((status.signal(), status.success()), (signal, signal.is_none()), "{case}");
    }
}

#[test]
fn the_log_has_a_contained_bugs_place_but_not_its_data() {
    const CHILD: &str = "BATON_TEST_PANIC_WITH_DATA";
    if std::env::var(CHILD).is_ok() {
        abort_on_panic(SESSION_CRATES, || {});
        let work = async { baton_values::Value::text("a card's number").as_int() };
        return assert!(contain(pin!(work)).now_or_never().unwrap().is_err());
    }
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args(["but_not_its_data", "--nocapture"]).env(CHILD, "").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && log.contains("tests/bugs.rs:"), "{log}");
    assert!(!log.contains("a card's number"), "{log}");
}

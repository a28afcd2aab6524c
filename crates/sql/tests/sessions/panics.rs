//! A bug in DDL costs only its own connection.

use std::process::Command;

use baton_simhost::Config;

use crate::harness::Cluster;

/// The panic hook is the whole process's, so this `test` runs again in a process of its own.
fn create_a_table_despite(bug: &str, test: &str) {
    const CHILD: &str = "BATON_TEST_PANIC_IN_DDL";
    if std::env::var(CHILD).is_err() {
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output = child.args([test, "--nocapture"]).env(CHILD, "").output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(log.contains("panicked at"), "{log}");
        return assert!(output.status.success(), "{}: {log}", output.status);
    }
    baton_host::abort_on_panic(baton_sql::SESSION_CRATES, || {});
    baton_simhost::run_with(Config { planted: Some(bug.into()), ..Config::new(1) }, async {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let (mut session, mut other) = (node.connect().await, node.connect().await);
        let answer = session.ask("CREATE SCHEMA s; CREATE TABLE s.t ()").await;
        assert!(answer.ends_with("FATAL:  XX000, <closed>"), "{answer}");
        other.run("CREATE SCHEMA s").await;
    });
}

#[test]
fn a_bug_in_ddl_stops_no_node() {
    create_a_table_despite("ddl-panics", "a_bug_in_ddl_stops_no_node");
}

/// A library's panic doesn't tell whether DDL or shared code has called it.
#[baton_bugs::open_bug("library-panic-in-ddl-stops-the-node", "SIGABRT")]
#[test]
fn nor_does_a_panic_in_a_library_that_ddl_calls() {
    create_a_table_despite("ddl-panics-in-a-library", "a_library_that_ddl_calls");
}

//! Long replication commands, and many publications of many tables.

use crate::feed::{SLOT, drain};
use crate::harness::*;
use crate::metering::list;

#[test]
fn a_replication_command_has_at_most_a_mebibyte() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let login = [("user", "baton"), ("database", "baton"), ("replication", "database")];
        let mut session = node.connect_with(&login).await.unwrap();
        for command in
            ["START_REPLICATION SLOT s LOGICAL 0/0", "CREATE_REPLICATION_SLOT s LOGICAL x"]
        {
            for (options, answer) in [(500_000, "ERROR:  22023"), (600_000, "ERROR:  54000")] {
                let text = format!("{command} (a{})", ",a".repeat(options));
                assert_eq!(session.ask(&text).await, answer, "{command}");
            }
        }
        let sql = format!("SELECT length('{}')", "é".repeat(1 << 20));
        assert_eq!(session.ask(&sql).await, "1048576, SELECT 1");
    });
}

/// The processor time that this thread really takes for it, since the simulated clock sees only metered work.
#[allow(clippy::disallowed_methods, reason = "it measures the real thread")]
async fn cost(session: &mut Connection, sql: &str) -> u64 {
    let used = || {
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        counts.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let before = used();
    session.run(sql).await;
    used() - before
}

#[test]
fn a_long_list_of_names_costs_the_same_among_many_publications() {
    baton_simhost::run(1, async {
        let mut session = Cluster::with_large_journal().start_node(1).await.connect().await;
        let names = list(200_000, ",", |n| format!("q{n:07}"));
        let drop = format!("SET client_min_messages = error; DROP PUBLICATION IF EXISTS {names}");
        let among_none = cost(&mut session, &drop).await;
        session.run(&list(1500, ";", |n| format!("CREATE PUBLICATION p{n:07}"))).await;
        let among_many = cost(&mut session, &drop).await;
        assert!(among_many < 5 * among_none, "{among_many} ns, against {among_none}");
    });
}

#[test]
fn publications_are_not_read_again_for_each_of_their_tables() {
    baton_simhost::run(1, async {
        let node = Cluster::with_large_journal().start_node(1).await;
        let mut session = node.connect().await;
        let tables = list(600, ",", |n| format!("t{n}"));
        session.run(&list(600, ";", |n| format!("CREATE TABLE t{n} (id int)"))).await;
        session.run(&format!("CREATE PUBLICATION q FOR TABLE {tables}")).await;
        for sql in [SLOT, &format!("CREATE PUBLICATION p FOR TABLE {tables}")] {
            let reads = || baton_simhost::times_reached("catalog: the publications are read");
            let before = reads();
            session.run(sql).await;
            assert!((1..50).contains(&(reads() - before)), "{} reads", reads() - before);
        }
        let count = "SELECT count(*) FROM pg_publication_tables";
        assert_eq!(session.ask(count).await, "1200, SELECT 1");
        session.run("INSERT INTO t0 VALUES (1); INSERT INTO t599 VALUES (2)").await;
        assert_eq!(drain(&node).await, "{ t0(*id) +t0:1 t599(*id) +t599:2 }");
    });
}

#[test]
fn a_list_of_actions_is_short() {
    with_session(async |session| {
        for (length, answer) in [(1000, "ERROR:  54000"), (100, "CREATE PUBLICATION")] {
            let actions = list(length, ",", |_| "insert".into());
            let sql = format!("CREATE PUBLICATION p WITH (publish = '{actions}')");
            assert_eq!(session.ask(&sql).await, answer);
        }
    });
}

//! The settings that `ALTER ROLE` and `ALTER DATABASE` give to new sessions.

use crate::across_nodes::with_two;
use crate::harness::*;

async fn shown(node: &Node, user: &str, options: &str) -> String {
    let login = [("user", user), ("database", "baton"), ("options", options)];
    let mut session = node.connect_with(&login).await.unwrap();
    session.run("SET lock_timeout = 99; RESET ALL").await;
    session.ask("SHOW lock_timeout").await.replace(", SHOW", "")
}

#[test]
fn the_most_particular_default_prevails_on_every_node() {
    with_two(1, async |nodes, admin, _| {
        admin.run("CREATE USER u; CREATE USER other").await;
        let scopes = ["ROLE ALL", "DATABASE baton", "USER u", "ROLE u IN DATABASE baton"];
        for (seconds, scope) in (1..).zip(scopes) {
            admin.run(&format!("ALTER {scope} SET lock_timeout = '{seconds}s'")).await;
            assert_eq!(shown(&nodes[2], "u", "").await, format!("{seconds}s"));
        }
        assert_eq!(shown(&nodes[1], "other", "").await, "2s");
        assert_eq!(shown(&nodes[1], "u", "-c lock_timeout=7s").await, "7s");
        assert_eq!(admin.ask("SHOW lock_timeout").await, "0, SHOW");
        let own = "SELECT rolconfig FROM pg_roles WHERE rolname = 'u'";
        assert_eq!(admin.ask(own).await, "{lock_timeout=3s}, SELECT 1");

        admin.run("BEGIN; ALTER ROLE u IN DATABASE baton RESET ALL; ROLLBACK").await;
        assert_eq!(shown(&nodes[2], "u", "").await, "4s");
        admin
            .run("ALTER ROLE u IN DATABASE baton RESET ALL; ALTER ROLE u RESET LOCK_TIMEOUT")
            .await;
        assert_eq!(shown(&nodes[2], "u", "").await, "2s");
        admin.run("ALTER ROLE u SET search_path = a, \"B\"; DROP ROLE u").await;
        let left = admin.ask("SELECT * FROM pg_db_role_setting ORDER BY 1").await;
        assert_eq!(left, "0|0|{lock_timeout=1s}, 5|0|{lock_timeout=2s}, SELECT 2");
    });
}

#[test]
fn a_default_is_checked_and_grants_nothing() {
    with_two(1, async |nodes, admin, _| {
        admin.run("CREATE USER u; CREATE ROLE team; GRANT team TO u").await;
        let login = [("user", "u"), ("database", "baton")];
        let mut user = nodes[1].connect_with(&login).await.unwrap();
        for (sql, answer) in [
            ("ALTER ROLE u SET lock_timeout = soon", "ERROR:  22023"),
            ("ALTER ROLE u SET no_such_thing = 1", "ERROR:  42704"),
            ("ALTER ROLE u SET is_superuser = on", "ERROR:  55P02"),
            ("ALTER ROLE u SET role = baton", "ERROR:  42501"),
            ("ALTER ROLE team SET lock_timeout = 1", "ERROR:  42501"),
            ("ALTER DATABASE baton SET lock_timeout = 1", "ERROR:  42501"),
            ("ALTER DATABASE other SET lock_timeout = 1", "ERROR:  3D000"),
            ("ALTER ROLE u SET role = team", "ALTER ROLE"),
        ] {
            assert_eq!(user.ask(sql).await, answer, "{sql}");
        }
        for (change, role) in [("SELECT", "team"), ("REVOKE team FROM u", "u")] {
            admin.run(change).await;
            let mut user = nodes[2].connect_with(&login).await.unwrap();
            assert_eq!(user.ask("SELECT current_user").await, format!("{role}, SELECT 1"));
        }
    });
}

#[test]
fn only_a_superuser_may_log_in_with_a_deadlock_timeout() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let setup = "CREATE ROLE r LOGIN; ALTER ROLE r SET deadlock_timeout = '2s'";
        node.connect().await.run(setup).await;
        let refused = node
            .connect_with(&[("user", "r"), ("database", "baton"), ("deadlock_timeout", "1h")])
            .await;
        assert_eq!(refused.err().expect("it is refused").state.code(), "42501");
        let mut session = node.connect_with(&[("user", "r"), ("database", "baton")]).await.unwrap();
        session.run("DISCARD ALL").await;
        assert_eq!(session.ask("SHOW deadlock_timeout").await, "2s, SHOW");
    });
}

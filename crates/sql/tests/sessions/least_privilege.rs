//! Rights that are passed on or held in part, where a script can't compare them: across sessions, nodes and levels.

mod audit_log;
mod open_grants;

use futures::future::join;

use crate::across_nodes::with_two;
use crate::harness::*;
use crate::observing::{ACCOUNTS, guest};

const DENIED: &str = "ERROR:  42501";

#[test]
fn a_forwarded_pipeline_has_only_its_roles_columns() {
    with_two(1, async |nodes, admin, _| {
        admin.run(ACCOUNTS).await;
        admin.run("GRANT SELECT (bank, id, v), UPDATE (v) ON accounts TO guest").await;
        let mut guests = [guest(&nodes[1]).await, guest(&nodes[2]).await];
        let update = "UPDATE accounts SET v = v + 1 WHERE bank = 'north' AND id = 1 RETURNING id";
        make_hot(&mut guests, || pipeline(&[update])).await;
        let ([mut a, mut b], before) = (guests, errands_committed());
        let work = async |session: &mut Connection, times, expected| {
            for _ in 0..times {
                session.send(pipeline(&[update]));
                assert_eq!(session.answer().await, expected);
            }
        };
        join(work(&mut a, 300, "1, UPDATE 1"), work(&mut b, 300, "1, UPDATE 1")).await;
        assert!(errands_committed() >= before + 300);
        admin.run("REVOKE SELECT (v) ON accounts FROM guest").await;
        join(work(&mut a, 5, DENIED), work(&mut b, 5, DENIED)).await;
    });
}

#[test]
fn a_grant_that_can_change_nothing_waits_for_no_lock_and_holds_none() {
    with_two(1, async |nodes, admin, _| {
        admin.run(ACCOUNTS).await;
        let mut guest = guest(&nodes[1]).await;
        admin.run("GRANT SELECT ON accounts TO guest; SET lock_timeout = 100").await;
        let grants = "GRANT SELECT ON accounts TO public; GRANT ALL ON SCHEMA public TO guest;
            GRANT ALL ON DATABASE baton TO guest; GRANT ALL ON ALL TABLES IN SCHEMA public TO guest";
        guest.run(&format!("BEGIN; {grants}")).await;
        admin.run(grants).await;
    });
}

#[test]
fn an_admin_of_a_role_keeps_nobody_from_locking_it_out() {
    with_two(1, async |nodes, admin, _| {
        admin.run("CREATE USER guest").await;
        let mut guest = guest(&nodes[1]).await;
        admin.run("CREATE ROLE team ADMIN guest; CREATE ROLE other; SET lock_timeout = 100").await;
        guest.run("BEGIN; GRANT team TO other").await;
        admin.run("ALTER ROLE guest NOLOGIN; GRANT other TO team").await;
        assert_eq!(guest.ask("COMMIT").await, "ERROR:  0LP01");
        let members = "SELECT pg_has_role('other', 'team', 'MEMBER')";
        assert_eq!(admin.ask(members).await, "f, SELECT 1");
    });
}

#[test]
fn predefined_roles_see_and_signal_the_sessions_of_other_nodes() {
    with_two(1, async |nodes, admin, other| {
        admin.run("CREATE USER app; CREATE USER guest IN ROLE pg_monitor, pg_signal_backend").await;
        let mut guest = guest(&nodes[2]).await;
        let mut app =
            nodes[1].connect_with(&[("user", "app"), ("database", "baton")]).await.unwrap();
        app.run("SELECT 'mine'").await;
        let of = |what: &str, user: &str| {
            format!("SELECT {what} FROM pg_stat_activity WHERE usename = '{user}' AND node_id = 2")
        };
        assert_eq!(guest.ask(&of("query", "app")).await, "SELECT 'mine', SELECT 1");
        assert_eq!(guest.ask(&of("pg_terminate_backend(pid)", "app")).await, "t, SELECT 1");
        assert_eq!(guest.ask(&of("pg_terminate_backend(pid)", "baton")).await, DENIED);
        other.run("SELECT").await;
    });
}

#[test]
fn a_barrier_lets_a_key_through_but_no_column_that_can_fail() {
    with_session(async |session| {
        session
            .run(
                "CREATE TABLE card (id int PRIMARY KEY, holder int, number text);
                CREATE TABLE open AS SELECT 1 AS holder;
                INSERT INTO card VALUES (1, 1, '41'), (2, 2, 'secret');
                CREATE VIEW shown WITH (security_barrier) AS
                    SELECT id, number, number::int AS digits FROM card JOIN open USING (holder)",
            )
            .await;
        assert!(
            session.ask("EXPLAIN SELECT * FROM shown WHERE id = 1").await.contains("card_pkey")
        );
        assert_eq!(session.ask("SELECT id FROM shown WHERE digits > 0").await, "1, SELECT 1");
    });
}

#[test]
fn a_guest_enters_the_tables_that_a_forwarded_routine_writes() {
    with_two(1, async |nodes, admin, _| {
        let entries = std::sync::Arc::new(std::sync::Mutex::new(Vec::new()));
        for node in nodes {
            let entries = entries.clone();
            node.engine.audit_to(baton_sql::AuditLog(std::sync::Arc::new(
                move |entry: &baton_sql::AuditEntry<'_>| {
                    if entry.event == "nested write" && entry.user == Some("guest") {
                        entries.lock().unwrap().push((entry.pid.unwrap(), entry.relations.clone()));
                    }
                },
            )));
        }
        admin.run(ACCOUNTS).await;
        admin
            .run(
                "GRANT ALL ON accounts TO guest; ALTER ROLE guest SET log_statement = 'mod';
                CREATE FUNCTION pay(k int) RETURNS int LANGUAGE sql AS $$
                    UPDATE accounts SET v = v + 1 WHERE bank = 'north' AND id = k RETURNING 1 $$",
            )
            .await;
        let mut guests = [guest(&nodes[1]).await, guest(&nodes[2]).await];
        make_hot(&mut guests, || pipeline(&["SELECT pay(1)"])).await;
        let before = errands_committed();
        let work = async |session: &mut Connection| {
            let pid = session.ask("SELECT pg_backend_pid()").await;
            let pid: i32 = pid.split(',').next().unwrap().parse().unwrap();
            entries.lock().unwrap().retain(|it| it.0 != pid);
            for _ in 0..300 {
                session.send(pipeline(&["SELECT pay(1)"]));
                assert_eq!(session.answer().await, "1, SELECT 1");
            }
            let own = (pid, Some(vec!["public.accounts".to_owned()]));
            assert!(entries.lock().unwrap().iter().filter(|it| **it == own).count() >= 300);
        };
        let [a, b] = &mut guests;
        join(work(a), work(b)).await;
        assert!(errands_committed() >= before + 300);
    });
}

#[test]
fn an_admins_open_transaction_undoes_no_revocation() {
    for (change, revoked, outcome) in [
        ("REVOKE ADMIN OPTION FOR team FROM guest", "guest", DENIED),
        ("GRANT team TO friend", "guest", DENIED),
        ("REVOKE ADMIN OPTION FOR team FROM other", "other", "COMMIT"),
    ] {
        with_two(1, async move |nodes, admin, _| {
            admin.run("CREATE USER guest; CREATE ROLE other; CREATE ROLE friend").await;
            admin.run("CREATE ROLE team ADMIN guest, other").await;
            let mut guest = guest(&nodes[1]).await;
            guest.run(&format!("BEGIN; {change}")).await;
            admin.run(&format!("REVOKE team FROM {revoked}")).await;
            assert_eq!(guest.ask("COMMIT").await, outcome, "{change}");
            let members = "SELECT count(*) FROM pg_auth_members WHERE roleid = 'team'::regrole";
            assert_eq!(admin.ask(members).await, "1, SELECT 1", "{change}");
        });
    }
}

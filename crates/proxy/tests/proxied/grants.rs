//! A session keeps the settings that its role could not have chosen, or else it ends.

use crate::PASSWORD;
use crate::raw::{Raw, query};
use crate::stage::{Stage, millis, tell, tell_at_the_level_before};

const SETTINGS: [(&str, &str); 4] = [
    ("session_replication_role", "replica"),
    ("log_statement", "ddl"),
    ("plpgsql.variable_conflict", "use_column"),
    ("deadlock_timeout", "7s"),
];

impl Stage {
    /// A session of `app`, which logs in after `sql`, and may call `put`.
    async fn app_after(&self, sql: &str) -> Raw {
        let schema = format!(
            "DROP ROLE IF EXISTS app; CREATE USER app PASSWORD '{PASSWORD}';
             CREATE OR REPLACE FUNCTION put(name text, value text) RETURNS text LANGUAGE sql
                SECURITY DEFINER AS 'SELECT set_config(name, value, false)'; {sql}"
        );
        assert!(!self.direct().await.say(&schema).await.contains("E("));
        let mut client = self.call().await;
        client.log_in("app", PASSWORD, None).await;
        client
    }
}

#[test]
fn one_that_a_function_has_set_outlasts_each_move() {
    tell(async |stage| {
        for (name, value) in SETTINGS {
            let mut client = stage.app_after("").await;
            client.say(&format!("SELECT put('{name}', '{value}')")).await;
            for _ in 0..2 {
                stage.lose_node(&mut client).await;
                assert_eq!(client.value(&format!("SHOW {name}")).await, value);
            }
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn so_does_one_whose_commit_has_lost_its_reply() {
    tell(async |stage| {
        let mut client = stage.app_after("GRANT ALL ON paid TO PUBLIC").await;
        let put = "INSERT INTO paid VALUES (1, put('deadlock_timeout', '7s'))";
        stage.lose_replies(&mut client, &query(put)).await;
        assert_eq!(client.replies().await.replace(" S", ""), "C Z(I)");
        assert_eq!(client.value("SHOW deadlock_timeout").await, "7s");
    });
}

#[test]
fn so_does_a_default_that_has_changed_since_the_log_in() {
    tell(async |stage| {
        for (name, value) in SETTINGS {
            let mut client =
                stage.app_after(&format!("ALTER ROLE app SET {name} = '{value}'")).await;
            stage.direct().await.say(&format!("ALTER ROLE app RESET {name}")).await;
            stage.lose_node(&mut client).await;
            client.say("RESET ALL").await;
            assert_eq!(client.value(&format!("SHOW {name}")).await, value);
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn before_finalize_such_a_session_stays_on_its_node_and_ends_with_it() {
    tell_at_the_level_before(async |stage| {
        for _ in 0..3 {
            let mut client = stage.app_after("").await;
            let node = client.node().await;
            client.say("SELECT put('session_replication_role', 'replica')").await;
            millis(1000).await;
            assert_eq!(client.value("SHOW session_replication_role").await, "replica");
            assert_eq!(client.node().await, node);
            stage.lose_node(&mut client).await;
            assert_eq!(client.say("SHOW session_replication_role").await, "E(57P01) closed");
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn finalize_frees_it_though_it_is_idle() {
    tell_at_the_level_before(async |stage| {
        stage.roll_to(0).await;
        let mut client = stage.app_after("").await;
        client.say("SELECT put('deadlock_timeout', '7s')").await;
        let node = stage.node_of(&mut client).await;
        stage.finalize().await;
        node.kill();
        assert_eq!(client.value("SHOW deadlock_timeout").await, "7s");
    });
}

#[test]
fn before_finalize_a_default_follows_its_session_only_while_it_stands() {
    tell_at_the_level_before(async |stage| {
        let mut client = stage.app_after("ALTER ROLE app SET deadlock_timeout = '7000ms'").await;
        stage.lose_node(&mut client).await;
        assert_eq!(client.value("SHOW deadlock_timeout").await, "7s");
        stage.restart_the_dead().await;
        let node = stage.node_of(&mut client).await;
        stage.direct().await.say("ALTER ROLE app SET deadlock_timeout = '8s'").await;
        node.kill();
        assert_eq!(client.say("SHOW deadlock_timeout").await, "E(57P01) closed");
    });
}

#[test]
fn a_new_default_changes_no_session_that_moves() {
    tell(async |stage| {
        let default = "ALTER ROLE app SET session_replication_role";
        let mut client = stage.app_after(&format!("{default} = origin")).await;
        stage.direct().await.say(&format!("{default} = replica")).await;
        stage.lose_node(&mut client).await;
        assert_eq!(client.value("SHOW session_replication_role").await, "origin");
    });
}

#[test]
fn a_first_role_that_has_been_lost_fails_only_the_return_to_it() {
    for (loss, error) in [("REVOKE first FROM app", "42501"), ("DROP ROLE first", "42704")] {
        tell(async move |stage| {
            let roles = "CREATE ROLE first; CREATE ROLE second; GRANT first, second TO app;
                ALTER ROLE app SET role = first";
            let mut client = stage.app_after(roles).await;
            client.say("SET ROLE second").await;
            assert_eq!(stage.direct().await.say(loss).await, "C Z(I)");
            for _ in 0..3 {
                assert_eq!(client.say("RESET ROLE").await, format!("E({error}) Z(I)"));
                assert_eq!(client.value("SELECT current_user").await, "second");
                stage.lose_node(&mut client).await;
            }
        });
    }
}

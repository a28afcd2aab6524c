//! A pipeline that runs on another node gives its client just what it would have got from its own.

use std::time::Duration;

use baton_sql::Request;

use crate::harness::*;

const PAY: &str = "UPDATE account SET balance = balance - $1 WHERE id = 1 RETURNING *";

pub struct Stage {
    /// A session of the node that is not the row's home.
    pub origin: Connection,
    pub origin_node: Node,
    /// A superuser's session at the row's home.
    pub home: Connection,
    pub home_node: Node,
    pub storage: baton_simhost::Machine,
}

fn call(statement: &str, params: &[&str]) -> [Request; 3] {
    [bind("", statement, params), Request::DescribePortal(bytes("")), execute("", 0)]
}

async fn pay(session: &mut Connection, amount: &str) -> Vec<String> {
    session.exchange(call("pay", &[amount]).into_iter().chain([Request::Sync])).await
}

impl Stage {
    pub async fn new() -> Self {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut sessions = [nodes[0].connect().await, nodes[1].connect().await];
        let schema = "
            CREATE TABLE account (id int PRIMARY KEY, balance int CHECK (balance >= 0));
            CREATE TABLE entry (id bigserial PRIMARY KEY, at timestamptz);
            INSERT INTO account VALUES (1, 100)";
        sessions[0].run(schema).await;
        for session in &mut sessions {
            session.exchange([parse("pay", PAY), Request::Sync]).await;
        }
        make_hot(&mut sessions, || {
            call("pay", &["0"]).into_iter().chain([Request::Sync]).collect()
        })
        .await;
        for session in &mut sessions {
            pay(session, "0").await;
        }
        let origin = nodes.iter().position(|node| node.errands() > 0).expect("one sends errands");
        let origin_node = nodes[origin].clone();
        let home_node = nodes[1 - origin].clone();
        sessions.swap(0, origin);
        let [origin, home] = sessions;
        Self { origin, origin_node, home, home_node, storage: cluster.storage() }
    }

    /// Runs unnamed statements after a payment of nothing, and checks that an errand was sent.
    pub async fn beside_a_payment(&mut self, statements: &[&str]) -> String {
        for sql in statements {
            self.origin.exchange([parse("", sql), Request::Sync]).await;
        }
        let before = self.origin_node.errands();
        self.origin.send(call("pay", &["0"]).into_iter().chain(pipeline(statements)));
        let answer = self.origin.answer().await;
        assert_eq!(self.origin_node.errands(), before + 1, "{statements:?}");
        answer.trim_start_matches("1|100, UPDATE 1, ").to_owned()
    }
}

fn story(tell: impl AsyncFnOnce(Stage) + 'static) {
    baton_simhost::run(1, async move { tell(Stage::new().await).await });
}

#[test]
fn the_replies_are_those_of_the_home_itself() {
    story(async |mut stage| {
        for amount in ["0", "1000", "many"] {
            assert_eq!(pay(&mut stage.origin, amount).await, pay(&mut stage.home, amount).await);
        }
        for (name, sql) in [("begin", "BEGIN"), ("commit", "COMMIT")] {
            for session in [&mut stage.origin, &mut stage.home] {
                session.exchange([parse(name, sql), Request::Sync]).await;
            }
        }
        for (amount, ending) in [("0", "<ready>"), ("1000", "<ready failed>")] {
            let block = || {
                let calls = [call("begin", &[]), call("pay", &[amount]), call("commit", &[])];
                calls.into_iter().flatten().chain([Request::Sync])
            };
            let before = stage.origin_node.errands();
            let replies = stage.origin.exchange(block()).await;
            assert_eq!(replies, stage.home.exchange(block()).await);
            assert_eq!(replies.last().unwrap(), ending);
            assert_eq!(stage.origin_node.errands(), before + 1);
        }
    });
}

#[test]
fn the_sessions_settings_and_sequences_follow_it() {
    story(async |mut stage| {
        stage.origin.run("SET TIME ZONE 'Asia/Tokyo'").await;
        let insert = "INSERT INTO entry (at) SELECT to_timestamp(balance) FROM account RETURNING *";
        let answer = stage.beside_a_payment(&[insert]).await;
        let (id, rest) = answer.split_once('|').unwrap();
        assert_eq!(rest, "1970-01-01 09:01:40+09, INSERT 0 1");
        assert_eq!(stage.origin.ask("SELECT lastval()").await, format!("{id}, SELECT 1"));
    });
}

#[test]
fn what_only_its_own_node_knows_is_answered_there() {
    story(async |mut stage| {
        let own = stage.origin.ask("SELECT baton_node_id()").await;
        assert_eq!(stage.beside_a_payment(&["SELECT baton_node_id()"]).await, own);
    });
}

#[test]
fn it_has_the_privileges_of_its_sender() {
    story(async |mut stage| {
        stage.home.run("CREATE ROLE clerk; GRANT SELECT, UPDATE ON account TO clerk").await;
        stage.origin.run("SET ROLE clerk").await;
        assert_eq!(stage.beside_a_payment(&["SELECT current_user"]).await, "clerk, SELECT 1");
        stage.home.run("REVOKE UPDATE ON account FROM clerk").await;
        assert!(pay(&mut stage.origin, "1").await.contains(&"ERROR:  42501".into()));
        assert_eq!(stage.home.ask("SELECT balance FROM account").await, "100, SELECT 1");
    });
}

#[test]
fn a_statement_whose_columns_have_changed_is_refused() {
    story(async |mut stage| {
        stage.home.run("ALTER TABLE account ADD note text").await;
        for _ in 0..2 {
            assert!(pay(&mut stage.origin, "1").await.contains(&"ERROR:  0A000".into()));
        }
        assert_eq!(stage.home.ask("SELECT balance FROM account").await, "100, SELECT 1");
    });
}

#[test]
fn a_long_wait_ends_on_its_own_node() {
    story(async |mut stage| {
        stage.home.run("BEGIN; UPDATE account SET balance = 50 WHERE id = 1").await;
        stage.origin.send(call("pay", &["1"]).into_iter().chain([Request::Sync]));
        baton_host::sleep(std::time::Duration::from_secs(3)).await;
        let waiting = "SELECT count(*) FROM baton_lock_waits WHERE node_id <> baton_node_id()";
        assert_eq!(stage.home.ask(waiting).await, "1, SELECT 1");
        stage.home.run("COMMIT").await;
        assert_eq!(stage.origin.answer().await, "1|49, UPDATE 1");
    });
}

#[test]
fn a_crowd_stays_at_the_home_until_its_queue_has_long_stood_still() {
    story(async |mut stage| {
        stage.home.run("BEGIN; UPDATE account SET balance = 50 WHERE id = 1").await;
        let mut payers = Vec::new();
        for _ in 0..12 {
            let payer = payers.push_mut(stage.origin_node.connect().await);
            payer.exchange([parse("pay", PAY), Request::Sync]).await;
            payer.send(call("pay", &["1"]).into_iter().chain([Request::Sync]));
        }
        let are_back = "SELECT count(*) > 6 FROM baton_lock_waits WHERE node_id <> baton_node_id()";
        for expected in ["f, SELECT 1", "t, SELECT 1"] {
            baton_host::sleep(Duration::from_secs(8)).await;
            assert_eq!(stage.home.ask(are_back).await, expected);
        }
    });
}

#[test]
fn time_spent_at_the_home_counts_in_the_queue_on_its_own_node() {
    story(async |mut stage| {
        stage.home.run("BEGIN; UPDATE account SET balance = 50 WHERE id = 1").await;
        stage.origin.send(call("pay", &["1"]).into_iter().chain([Request::Sync]));
        let mut later = [stage.origin_node.connect().await, stage.origin_node.connect().await];
        for session in &mut later {
            session.start_waiting("UPDATE account SET balance = balance * 2 WHERE id = 1").await;
        }
        baton_host::sleep(Duration::from_secs(3)).await;
        stage.home.run("COMMIT").await;
        assert_eq!(stage.origin.answer().await, "1|49, UPDATE 1");
    });
}

#[test]
fn it_keeps_its_place_at_the_home_while_the_queue_moves() {
    story(async |mut stage| {
        const HOLD: &str = "BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1";
        stage.home.run(HOLD).await;
        let mut holders = vec![stage.home];
        for _ in 0..20 {
            holders.push_mut(stage.home_node.connect().await).start_waiting(HOLD).await;
        }
        let before = errands_committed();
        stage.origin.send(call("pay", &["1"]).into_iter().chain([Request::Sync]));
        for (at, holder) in holders.iter_mut().enumerate() {
            if at > 0 {
                holder.answer().await;
            }
            baton_host::sleep(Duration::from_millis(700)).await;
            holder.run("COMMIT").await;
        }
        assert_eq!(stage.origin.answer().await, "1|120, UPDATE 1");
        assert_eq!(errands_committed(), before + 1, "it was sent back");
    });
}

#[test]
fn a_read_times_out_while_its_home_cannot_answer() {
    story(async |mut stage| {
        let read = "SELECT balance FROM account WHERE id = 1";
        stage.origin.exchange([parse("read", read), Request::Sync]).await;
        stage.origin.run("SET statement_timeout = 200").await;
        let before = stage.origin_node.errands();
        stage.storage.pause();
        stage.home_node.machine.pause();
        stage.origin.send(call("read", &[]).into_iter().chain([Request::Sync]));
        let answer = baton_host::timeout(Duration::from_millis(600), stage.origin.answer()).await;
        assert_eq!(answer.as_deref(), Ok("ERROR:  57014"));
        assert_eq!(stage.origin_node.errands(), before + 1);
    });
}

#[test]
fn a_cancel_or_a_timeout_reaches_it_at_its_home() {
    story(async |mut stage| {
        stage.home.run("BEGIN; SELECT FROM account FOR UPDATE").await;
        let (cancel, before) = (
            format!("SELECT pg_cancel_backend({})", stage.origin.key.pid),
            stage.origin_node.errands(),
        );
        let (soon, start) = (Duration::from_millis(200), baton_host::now());
        let cancel = async {
            baton_host::sleep(soon).await;
            stage.home.run(&cancel).await;
        };
        let (replies, ()) = futures::join!(pay(&mut stage.origin, "1"), cancel);
        assert!(replies.contains(&"ERROR:  57014".into()) && start.elapsed() < 2 * soon);

        stage.origin.run("SET statement_timeout = 200").await;
        let start = baton_host::now();
        assert!(pay(&mut stage.origin, "1").await.contains(&"ERROR:  57014".into()));
        assert!(start.elapsed() < 2 * soon);
        assert_eq!(stage.origin_node.errands(), before + 2);
        assert_eq!(stage.home.ask("SELECT balance FROM account").await, "100, SELECT 1");
    });
}

#[test]
fn inserts_with_an_ordered_key_go_to_one_node() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut sessions = [nodes[0].connect().await, nodes[1].connect().await];
        for (table, cache, errands) in [("cached", 1000, 0), ("ordered", 1, 1)] {
            let key = format!("id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY (CACHE {cache})");
            sessions[0].run(&format!("CREATE TABLE {table} ({key})")).await;
            let insert = format!("INSERT INTO {table} DEFAULT VALUES");
            make_hot(&mut sessions, || pipeline(&[&insert])).await;
            for session in &mut sessions {
                session.exchange(pipeline(&[&insert])).await;
            }
            assert_eq!(nodes[0].errands().max(nodes[1].errands()).min(1), errands, "{table}");
        }
    });
}

/// A pipeline needs a leaf that is slow to come, `delay` after its other leaf has turned hot. Says
/// whether it began to wait on its own node, and then left.
fn leaves_while_waiting(delay: Duration) -> bool {
    baton_simhost::run(1, async move {
        let (cluster, mut nodes) = (Cluster::new(), Vec::new());
        for id in 1..=3 {
            nodes.push(cluster.start_node(id).await);
        }
        let mut heaters = [nodes[0].connect().await, nodes[1].connect().await];
        let mut late = nodes[2].connect().await;
        // A plain addition would be posted, and its pipeline would stay.
        let both =
            ["UPDATE hot SET v = abs(v) + 1 WHERE k = 1", "UPDATE cold SET v = v + 1 WHERE k = 1"];
        for table in ["hot", "cold"] {
            let make = format!("CREATE TABLE {table} (k int PRIMARY KEY, v int)");
            heaters[0].run(&format!("{make}; INSERT INTO {table} VALUES (1, 0)")).await;
        }
        late.exchange(pipeline(&both)).await;
        heaters[1].run(both[1]).await;
        for turn in 0..100 {
            heaters[turn % 2].exchange(pipeline(&both[..1])).await;
        }
        baton_host::sleep(delay).await;
        let cold_leafs_way = nodes[1].machine.link_to(nodes[2].machine);
        cold_leafs_way.hold();
        late.send(pipeline(&both));
        baton_host::sleep(Duration::from_millis(10)).await;
        let at_first = nodes[2].errands();
        baton_host::sleep(Duration::from_millis(100)).await;
        let has_left = nodes[2].errands() > at_first;
        cold_leafs_way.heal();
        assert_eq!(late.answer().await, "UPDATE 1, UPDATE 1");
        assert_eq!(late.ask("SELECT hot.v, cold.v FROM hot, cold").await, "102|3, SELECT 1");
        has_left
    })
}

#[test]
fn a_pipeline_that_waits_for_its_leaves_goes_to_a_home_that_one_gets_meanwhile() {
    // The plan comes within two of its periods, and so during one of these waits.
    assert!((0..12).any(|step| leaves_while_waiting(step * Duration::from_millis(50))));
}

#[test]
fn the_clock_moves_on_between_an_errands_statements() {
    story(async |mut stage| {
        let later = "SELECT statement_timestamp() - now() > '0.2 s'";
        stage.origin.exchange([parse("", later), Request::Sync]).await;
        stage.home.run("BEGIN; UPDATE account SET balance = balance").await;
        let before = errands_committed();
        stage.origin.send(call("pay", &["0"]).into_iter().chain(pipeline(&[later])));
        baton_host::sleep(Duration::from_millis(300)).await;
        stage.home.run("COMMIT").await;
        assert_eq!(stage.origin.answer().await, "1|100, UPDATE 1, t, SELECT 1");
        assert_eq!(errands_committed(), before + 1);
    });
}

#[test]
fn an_errand_times_out_while_storage_is_silent() {
    story(async |mut stage| {
        let read = "SELECT balance FROM account WHERE id = 1";
        stage.origin.exchange([parse("read", read), Request::Sync]).await;
        stage.origin.run("SET statement_timeout = 400").await;
        let before = stage.origin_node.errands();
        stage.storage.pause();
        stage
            .origin
            .send(call("read", &[]).into_iter().chain(call("pay", &["1"])).chain([Request::Sync]));
        let answer = baton_host::timeout(Duration::from_secs(2), stage.origin.answer()).await;
        assert_eq!(answer.as_deref(), Ok("ERROR:  57014"));
        assert_eq!(stage.origin_node.errands(), before + 1);
    });
}

#[test]
fn stopping_an_errand_that_changed_no_row_ends_no_life() {
    story(async |mut stage| {
        let debit = "UPDATE account SET balance = balance - $1 WHERE id = 1 AND balance >= $1";
        stage.origin.exchange([parse("debit", debit), Request::Sync]).await;
        stage.origin.run("SET statement_timeout = 200").await;
        let (before, link) =
            (stage.origin_node.errands(), stage.origin_node.machine.link_to(stage.storage));
        link.hold();
        stage.origin.send(call("debit", &["1000"]).into_iter().chain([Request::Sync]));
        baton_host::sleep(Duration::from_millis(300)).await;
        link.heal();
        let answer = stage.origin.answer().await;
        assert_eq!((stage.origin_node.errands(), &*answer), (before + 1, "ERROR:  57014"));
        assert_eq!(stage.origin.ask("SELECT balance FROM account").await, "100, SELECT 1");
    });
}

#[test]
fn an_errand_has_only_its_share_of_the_transactions_time() {
    story(async |mut stage| {
        let rows = 2..14;
        stage.home.run("INSERT INTO account SELECT generate_series(2, 13), 0").await;
        let mut holders = Vec::new();
        for id in rows.clone() {
            holders.push(stage.origin_node.connect().await);
            holders[id - 2]
                .run(&format!("BEGIN; UPDATE account SET balance = 0 WHERE id = {id}"))
                .await;
        }
        let add = "UPDATE account SET balance = balance + 1 WHERE id = $1";
        stage.origin.exchange([parse("add", add), Request::Sync]).await;
        stage.origin.run("SET transaction_timeout = '2s'").await;
        let before = stage.origin_node.errands();
        let adds = rows.flat_map(|id| call("add", &[&id.to_string()]));
        stage.origin.send(call("pay", &["0"]).into_iter().chain(adds).chain([Request::Sync]));
        for holder in &mut holders {
            baton_host::sleep(Duration::from_millis(200)).await;
            holder.run("ROLLBACK").await;
        }
        let answer = stage.origin.answer().await;
        assert!(answer.ends_with("FATAL:  25P04, <closed>"), "{answer}");
        assert_eq!(stage.origin_node.errands(), before + 1);
    });
}

/// Each statement may write, so its last row waits for the commit, but none does.
#[test]
fn a_long_reply_is_declined_though_nothing_was_written() {
    story(async |mut stage| {
        let get =
            "WITH new AS (UPDATE account SET balance = 0 WHERE id = $1 AND false RETURNING id)
            SELECT length(repeat('x', $2)), repeat('x', $2)";
        let read = "SELECT balance FROM account WHERE id = $1";
        stage.origin.exchange([parse("get", get), parse("read", read), Request::Sync]).await;
        let declined = || baton_simhost::times_reached("errand: it is declined");
        for (length, is_declined) in [("10", false), ("40000", true)] {
            let (sent, before) = (stage.origin_node.errands(), declined());
            let calls = [call("read", &["1"]), call("get", &["1", length])];
            stage.origin.send(calls.into_iter().flatten().chain([Request::Sync]));
            assert!(stage.origin.answer().await.starts_with(&format!("100, SELECT 1, {length}|x")));
            assert_eq!(stage.origin_node.errands(), sent + 1);
            assert_eq!(declined() > before, is_declined, "{length}");
        }
    });
}

//! Log-ins and cancel requests.

use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

use crate::PASSWORD;
use crate::raw::{Raw, message, opening, query, startup};
use crate::stage::{HOLD_MS, Stage, millis, tell, tell_against, within};

/// Logs in, with `pause` before the proof of the password, and returns the key for cancels.
async fn log_in(stage: &Stage, pause: impl Future<Output = ()>) -> (Raw, Vec<u8>) {
    let mut client = stage.call().await;
    let mut scram = ScramSha256::new(PASSWORD.as_bytes(), ChannelBinding::unsupported());
    client.send(&startup("baton")).await;
    client.receive().await.unwrap();
    let length = (scram.message().len() as u32).to_be_bytes();
    client.send(&message(b'p', &[b"SCRAM-SHA-256\0", &length[..], scram.message()].concat())).await;
    scram.update(&client.receive().await.unwrap().1[4..]).unwrap();
    pause.await;
    client.send(&message(b'p', scram.message())).await;
    scram.finish(&client.receive().await.unwrap().1[4..]).unwrap();
    loop {
        if let (b'K', key) = client.receive().await.unwrap() {
            assert!(client.replies().await.ends_with("Z(I)"));
            return (client, key);
        }
    }
}

async fn cancel(stage: &Stage, key: &[u8]) {
    assert_eq!(stage.call().await.ask(&opening(80_877_102, key)).await, "closed");
}

#[test]
fn a_wrong_password_gets_the_nodes_error() {
    tell(async |stage| assert_eq!(stage.call().await.log_in("baton", "?", None).await, "E(28P01)"));
}

#[test]
fn a_log_in_outlasts_the_node_that_began_it() {
    tell(async |stage| {
        let restart = async {
            stage.nodes.iter().for_each(|node| node.machine.kill());
            (0..3).for_each(|node| stage.start_node(node));
        };
        assert_eq!(log_in(stage, restart).await.0.value("SELECT current_user").await, "baton");
    });
}

#[test]
fn a_log_in_waits_for_a_node_and_is_then_told_to_try_elsewhere() {
    tell(async |stage| {
        stage.nodes.iter().for_each(|node| node.machine.kill());
        let began = baton_host::now();
        assert_eq!(stage.call().await.ask(&startup("baton")).await, "E(57P03) closed");
        assert!(began.elapsed().as_millis() >= HOLD_MS.into());
    });
}

#[test]
fn a_client_cannot_speak_as_a_proxy_through_one() {
    tell(async |stage| {
        let hello = baton_continuity::Hello::Watch(baton_continuity::PublicKey([0; 32]));
        let mut client = stage.call().await;
        let parameters = format!("user\0baton\0{}\0{hello}\0\0", baton_continuity::OPTION);
        client.send(&opening(3 << 16, parameters.as_bytes())).await;
        assert_eq!(client.receive().await.unwrap().0, b'v');
        assert!(client.prove(PASSWORD, None).await.ends_with("Z(I)"));
        assert_eq!(client.ask(&message(baton_continuity::KIND, &[0, 1])).await, "E(08P01) closed");
    });
}

#[test]
fn the_first_key_cancels_on_every_later_node_and_no_other_does() {
    tell(async |stage| {
        let (mut client, key) = log_in(stage, async {}).await;
        stage.lose_requests(&mut client, &query("SELECT 1 FROM pg_sleep(1)")).await;
        cancel(stage, &[&key[..4], &[0; 4]].concat()).await;
        assert_eq!(client.replies().await, "T D(1) C Z(I)");
        client.send(&query("SELECT pg_sleep(100)")).await;
        millis(10).await;
        cancel(stage, &key).await;
        assert!(within(100, client.replies()).await.ends_with("E(57014) Z(I)"));
    });
}

#[test]
fn a_cancel_that_is_lost_with_its_node_stops_the_rerun_and_nothing_later() {
    tell_against(&["proxy-forgets-a-cancel"], async |stage| {
        let (mut client, key) = log_in(stage, async {}).await;
        let node = stage.node_of(&mut client).await;
        client.send(&query("SELECT pg_sleep(100)")).await;
        millis(10).await;
        node.pause();
        within(500, cancel(stage, &key)).await;
        assert!(within(500, client.replies()).await.ends_with("E(57014) Z(I)"));
        cancel(stage, &key).await;
        stage.lose_requests(&mut client, &query("SELECT 1 FROM pg_sleep(1)")).await;
        assert_eq!(client.replies().await, "T D(1) C Z(I)");
    });
}

#[test]
fn a_goodbye_before_the_startup_packet_gets_no_error() {
    tell(async |stage| {
        assert_eq!(stage.call().await.ask(&crate::raw::message(b'X', b"")).await, "closed");
    });
}

async fn try_as(stage: &Stage, user: &str, password: &str) -> (Raw, String) {
    let mut client = stage.call().await;
    let replies = client.log_in(user, password, None).await;
    let error = replies.split(' ').find(|reply| reply.starts_with("E("));
    (client, error.unwrap_or("in").to_owned())
}

#[test]
fn a_password_expires_but_its_sessions_go_on() {
    tell(async |stage| {
        let create = "DO $$ BEGIN EXECUTE format('CREATE USER temp PASSWORD ''x'' VALID UNTIL %L',
            now() + interval '5 s'); END $$";
        stage.direct().await.say(create).await;
        let (mut client, outcome) = try_as(stage, "temp", "x").await;
        assert_eq!(outcome, "in");
        millis(6000).await;
        assert_eq!(try_as(stage, "temp", "x").await.1, "E(28P01)");
        stage.lose_requests(&mut client, &query("SELECT user")).await;
        assert_eq!(client.replies().await, "T D(temp) C Z(I)");
        stage.direct().await.say("ALTER ROLE temp VALID UNTIL 'infinity'").await;
        assert_eq!(try_as(stage, "temp", "x").await.1, "in");
    });
}

#[test]
fn a_roles_limit_counts_its_sessions_on_all_nodes_and_lets_them_move() {
    tell(async |stage| {
        stage.direct().await.say("CREATE USER few PASSWORD 'x' CONNECTION LIMIT 3").await;
        let mut clients = Vec::new();
        for expected in ["in", "in", "in", "E(53300)"] {
            let (client, outcome) = try_as(stage, "few", "x").await;
            assert_eq!(outcome, expected);
            clients.push(client);
        }
        stage.lose_requests(&mut clients[0], &query("SELECT user")).await;
        assert_eq!(clients[0].replies().await, "T D(few) C Z(I)");
        assert_eq!(try_as(stage, "few", "x").await.1, "E(53300)");
        clients[0].ask(&message(b'X', b"")).await;
        millis(100).await;
        assert_eq!(try_as(stage, "few", "x").await.1, "in");
    });
}

#[test]
fn a_crowd_of_wrong_passwords_is_cut_short_and_locks_no_account() {
    tell(async |stage| {
        let began = baton_host::now();
        let guesses = (0..200).map(|_| async { try_as(stage, "baton", "?").await.1 });
        let outcomes = futures::future::join_all(guesses).await;
        let count = |code| outcomes.iter().filter(|it| *it == code).count();
        let (judged, refused) = (count("E(28P01)"), count("E(28000)"));
        // Each of three nodes looks at ten at once, and then at one a second, for up to 30 s.
        let seconds = began.elapsed().as_secs() as usize + 1;
        assert!(judged + refused == 200 && seconds <= 32, "{judged}, {refused} in {seconds} s");
        assert!((10..=3 * (10 + seconds)).contains(&judged), "{judged} in {seconds} s");
        assert_eq!(try_as(stage, "baton", PASSWORD).await.1, "in");
    });
}

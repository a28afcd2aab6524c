//! What a stranger can learn from the salts that a node offers.

use std::time::Duration;

use baton_pgwire::Config;

use crate::raw::{Raw, message, startup};
use crate::server;

#[test]
fn an_unknown_users_salt_outlasts_the_secret() {
    baton_simhost::run(1, async {
        let (engine, mut salts) = (server::engine("/data".as_ref()).await, Vec::new());
        for secret in ["old", "new"] {
            let config = Config { decoy_key: secret.into(), ..Config::default() };
            let mut node = Raw::connect(server::listen(engine.clone(), config)).await;
            let first = message(b'p', b"SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc");
            node.send(&[startup("stranger"), first].concat()).await;
            let (_mechanisms, challenge) = (node.receive().await, node.receive().await.unwrap().1);
            salts.push(challenge.split(|byte| *byte == b',').nth(1).unwrap().to_vec());
            baton_host::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(salts[0], salts[1]);
    });
}

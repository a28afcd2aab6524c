//! What those who send wrong passwords cost the others at their address.

use std::net::SocketAddr;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_pgwire::Config;

use crate::raw::{Raw, opening};
use crate::{PASSWORD, with_server};

async fn log_in(address: SocketAddr, application: &str, password: &str) -> String {
    let mut client = Raw::connect(address).await;
    let parameters = format!("user\0baton\0application_name\0{application}\0\0");
    client.send(&opening(3 << 16, parameters.as_bytes())).await;
    client.prove(password, None).await
}

/// Lets the shop log in once, and then has a crowd try wrong passwords for good.
async fn besiege(address: SocketAddr, application: &'static str, crowd: usize) {
    assert!(log_in(address, "shop", PASSWORD).await.ends_with("Z(I)"));
    for _ in 0..crowd {
        baton_host::spawn(async move {
            while log_in(address, application, "wrong").await.starts_with("E(28") {}
        });
    }
    sleep(Duration::from_secs(5)).await;
}

#[test]
fn an_application_that_has_logged_in_does_not_wait_for_a_guesser() {
    with_server(Config::default(), async |address| {
        besiege(address, "guesser", 50).await;
        let began = now();
        for _ in 0..10 {
            let greeting = log_in(address, "shop", PASSWORD).await;
            assert!(greeting.ends_with("Z(I)"), "{greeting}");
        }
        assert!(began.elapsed() < Duration::from_secs(1));
    });
}

#[test]
fn the_right_password_gets_its_turn_beside_a_pool_that_has_the_old_one() {
    with_server(Config::default(), async |address| {
        besiege(address, "shop", 20).await;
        for _ in 0..5 {
            let greeting = log_in(address, "shop", PASSWORD).await;
            assert!(greeting.ends_with("Z(I)"), "{greeting}");
        }
    });
}

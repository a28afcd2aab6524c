//! The protocol as clients meet it, against a real engine on a simulated network.

mod admission;
mod authorities;
mod driver;
mod fuzz;
mod guesses;
mod login;
mod messages;
mod pki;
mod proxies;
mod raw;
mod rules;
mod salts;
mod server;
mod trunks;

use std::net::SocketAddr;

use baton_pgwire::Config;
use server::PASSWORD;

/// Runs a test against a new one-node database.
fn with_server(config: Config, test: impl AsyncFnOnce(SocketAddr) + 'static) {
    baton_simhost::run(1, async move {
        test(server::start("/data".as_ref(), config).await).await;
    });
}

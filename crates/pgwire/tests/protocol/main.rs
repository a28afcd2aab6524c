//! The protocol as clients meet it, against a real engine on a simulated network.

mod admission;
mod driver;
mod fuzz;
mod login;
mod messages;
mod proxies;
mod raw;

use std::net::SocketAddr;

use baton_pgwire::Config;
use baton_sql::Engine;
use baton_transactions::Database;

const PASSWORD: &str = "correct horse";

/// Runs a test against a new one-node database.
fn with_server(config: Config, test: impl AsyncFnOnce(SocketAddr) + 'static) {
    baton_simhost::run(1, async move {
        let listener = baton_host::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr();
        let (life, cache) = baton_testbed::solo("/data", 8192).await;
        let database = Database::start(&life, &cache, Default::default());
        let first_password = Some(PASSWORD.into());
        let engine = Engine::new(baton_sql::Config {
            node: life.node(),
            first_password,
            spill: Default::default(),
        });
        let attached = engine.attach(&life, &cache, &database);
        life.start();
        database.open().await.unwrap();
        attached.serve().await.unwrap();
        baton_host::spawn(baton_pgwire::serve(listener, engine, config));
        test(address).await;
    });
}

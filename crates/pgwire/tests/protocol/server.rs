//! A new one-node database that serves the protocol.

use std::net::SocketAddr;
use std::path::Path;

use baton_sql::Engine;
use baton_transactions::Database;

pub const PASSWORD: &str = "correct horse";

pub async fn start(dir: &Path, config: baton_pgwire::Config) -> SocketAddr {
    listen(engine(dir).await, config)
}

pub async fn engine(dir: &Path) -> std::sync::Arc<Engine> {
    let (life, cache) = baton_testbed::solo(dir, 8192).await;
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
    engine
}

pub fn listen(engine: std::sync::Arc<Engine>, config: baton_pgwire::Config) -> SocketAddr {
    let listener = baton_host::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr();
    baton_host::spawn(baton_pgwire::serve(listener, engine, config));
    address
}

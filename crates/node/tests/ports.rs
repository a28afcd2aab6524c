//! What whole nodes tell a caller who has proved nothing, on a simulated cluster.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use baton_model::NodeId;
use baton_node::{Config, Node};
use baton_simhost::{Machine, Stuck};
use baton_storage::{Server, ServerConfig};
use baton_testbed::Cluster;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SQL: u16 = 5433;
const HTTP: u16 = 8433;

async fn start_node(cluster: &Cluster, id: u16) -> Machine {
    start_on(Machine::new(&format!("node {id}")), cluster, id).await
}

async fn start_on(machine: Machine, cluster: &Cluster, id: u16) -> Machine {
    let (storage, peer) = (cluster.storage_address(), machine.address(7433).to_string());
    let mut config = Config::new(baton_membership::Config {
        sql: machine.address(SQL).to_string(),
        buckets: baton_testbed::BUCKETS,
        ..baton_membership::Config::new(NodeId(id), &storage, &peer, baton_testbed::secret())
    });
    config.http = Some(machine.address(HTTP).to_string());
    machine.start(2, async move {
        let _node = Node::start(config).await.unwrap();
        pending().await
    });
    baton_host::sleep(Duration::from_secs(2)).await;
    machine
}

/// Sends some bytes, and returns all that comes back within a second.
async fn exchange(address: SocketAddr, request: &[u8]) -> String {
    exchange_within(Duration::from_secs(1), address, request).await
}

async fn exchange_within(limit: Duration, address: SocketAddr, request: &[u8]) -> String {
    let (mut stream, mut response) = (baton_host::connect(address).await.unwrap(), Vec::new());
    stream.write_all(request).await.unwrap();
    let _ = baton_host::timeout(limit, stream.read_to_end(&mut response)).await;
    String::from_utf8_lossy(&response).into()
}

#[test]
fn health_is_good_only_while_the_node_can_commit() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new(8192, Default::default());
        let node = start_node(&cluster, 1).await;
        let health_after = async |seconds| {
            baton_host::sleep(Duration::from_secs(seconds)).await;
            exchange(node.address(HTTP), b"GET /health HTTP/1.1\r\n\r\n").await[9..12].to_owned()
        };
        assert_eq!(health_after(0).await, "200");

        cluster.storage.disk().set_full(true);
        // Storage learns of it at its next write, which a checkpoint brings.
        assert_eq!(health_after(20).await, "503");
        cluster.storage.disk().set_full(false);
        assert_eq!(health_after(3).await, "200");

        cluster.storage.pause();
        assert_eq!(health_after(2).await, "503");
        cluster.storage.resume();
        assert_eq!(health_after(3).await, "200");
    });
}

#[test]
fn every_node_names_a_sick_one_and_why() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new(8192, Default::default());
        let nodes = [start_node(&cluster, 1).await, start_node(&cluster, 2).await];
        let key = baton_node::page_key(&baton_testbed::secret());
        let get = async |node: Machine, path: &str| {
            let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {key}\r\n\r\n");
            exchange(node.address(HTTP), request.as_bytes()).await
        };
        nodes[1].set_stuck(0, Some(Stuck::Blocked));
        baton_host::sleep(Duration::from_secs(1)).await;
        for (node, status) in nodes.into_iter().zip(["200", "503"]) {
            let health = get(node, "/health").await;
            assert_eq!(&health[9..12], status);
            assert!(
                health.ends_with("\nnode 2 is sick: its worker thread 0 is stuck\n"),
                "{health}"
            );
            let page = get(node, "/cluster.json").await;
            assert!(page.contains(r#""sick":[{"id":2,"why":"its worker thread 0 is stuck"}]"#));
        }
        assert!(get(nodes[1], "/metrics").await.contains("\nbaton_sick 1\n"));

        nodes[1].set_stuck(0, None);
        baton_host::sleep(Duration::from_secs(2)).await;
        for node in nodes {
            assert!(get(node, "/health").await.ends_with("\r\n\r\nok\n"));
        }
    });
}

#[test]
fn all_nodes_give_an_unknown_user_the_same_salt() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new(8192, Default::default());
        let nodes = [start_node(&cluster, 1).await, start_node(&cluster, 2).await];
        let salt = async |node: Machine, user: u8| {
            let startup = [b"\0\0\0\x10\0\x03\0\0user\0", &[user][..], b"\0\0"].concat();
            let first = b"p\0\0\0\x1fSCRAM-SHA-256\0\0\0\0\x09n,,n=,r=x";
            let challenge = exchange(node.address(SQL), &[&startup, &first[..]].concat()).await;
            challenge.split_once(",s=").expect("a salt").1.to_owned()
        };
        assert_eq!(salt(nodes[0], b'x').await, salt(nodes[1], b'x').await);
        assert_ne!(salt(nodes[0], b'x').await, salt(nodes[0], b'y').await);
    });
}

async fn scrape(node: Machine) -> String {
    exchange_within(Duration::from_secs(2), node.address(HTTP), b"GET /metrics HTTP/1.1\r\n\r\n")
        .await
}

#[test]
fn a_frozen_mirror_costs_no_scraper_its_answer() {
    baton_simhost::run(1, async {
        let mirrors = ["a", "b", "c"].map(Machine::new);
        let addresses = mirrors.map(|mirror| mirror.address(7000).to_string());
        for (mirror, address) in mirrors.iter().zip(&addresses) {
            let alone = ServerConfig::tiny("/data", address, baton_testbed::secret(), 8192);
            let config = ServerConfig { mirrors: addresses.to_vec(), ..alone };
            mirror
                .start(2, async { panic!("{}", Server::start(config).await.unwrap().run().await) });
        }
        let node =
            start_node(&Cluster { storage: mirrors[0], config: Default::default() }, 1).await;
        mirrors[2].pause();
        let scrapes = (0..20).map(async |turn| {
            baton_host::sleep(Duration::from_millis(130) * turn).await;
            scrape(node).await
        });
        let frozen = format!("baton_storage_in_sync{{address={:?}}} 0\n", addresses[2]);
        for (turn, text) in join_all(scrapes).await.iter().enumerate() {
            assert!(text.contains(&frozen), "scrape {turn}: {text}");
        }
    });
}

#[test]
fn the_last_recovery_is_still_shown_when_its_node_is_back() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new(8192, Default::default());
        let nodes = [start_node(&cluster, 1).await, start_node(&cluster, 2).await];
        let phases = async || {
            let text = scrape(nodes[0]).await;
            let lines = text.lines().filter(|it| it.starts_with("baton_last_recovery_seconds"));
            Vec::from_iter(lines.map(str::to_owned))
        };
        nodes[1].kill();
        baton_host::sleep(Duration::from_secs(3)).await;
        let before = phases().await;
        assert!(before.len() == 3 && !before.iter().any(|it| it.ends_with(" 0")), "{before:?}");
        start_on(nodes[1], &cluster, 2).await;
        assert!(scrape(nodes[0]).await.contains("\nbaton_members 2\n"));
        assert_eq!(phases().await, before);
    });
}

#[test]
fn a_node_is_live_unless_a_restart_would_help() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new(8192, Default::default());
        let node = start_node(&cluster, 1).await;
        let probe = async || {
            baton_host::sleep(Duration::from_secs(30)).await;
            exchange(node.address(HTTP), b"GET /live HTTP/1.1\r\n\r\n").await[9..12].to_owned()
        };
        cluster.storage.pause();
        assert_eq!(probe().await, "200");
        cluster.storage.resume();
        node.set_stuck(1, Some(Stuck::Blocked));
        assert_eq!(probe().await, "503");
        node.set_stuck(1, None);
        assert_eq!(probe().await, "200");
    });
}

#[test]
fn nodes_that_listen_on_every_address_are_known_by_those_that_they_advertise() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new(8192, Default::default());
        let (storage, secret) = (cluster.storage_address(), baton_testbed::secret());
        for id in 1..=2 {
            let mut config = Config::new(baton_membership::Config {
                sql: format!("0.0.0.0:{SQL}"),
                advertised_peer: Some(format!("pod{id}:7433")),
                buckets: baton_testbed::BUCKETS,
                ..baton_membership::Config::new(
                    NodeId(id),
                    &storage,
                    "0.0.0.0:7433",
                    secret.clone(),
                )
            });
            config.advertised_sql = Some(format!("outside:{id}"));
            Machine::new(&format!("pod{id}")).start(2, async move {
                let _node = Node::start(config).await.unwrap();
                pending().await
            });
            baton_host::sleep(Duration::from_secs(10)).await;
        }
        let view = baton_storage::Storage::connect(&storage, &secret).await.unwrap().view().await;
        let members =
            Vec::from_iter(view.members.iter().map(|it| format!("{} {}", it.sql, it.peer)));
        assert_eq!(members, ["outside:1 pod1:7433", "outside:2 pod2:7433"]);
        assert_eq!(view.last_life.0, 2);
    });
}

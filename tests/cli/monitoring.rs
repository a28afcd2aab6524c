//! The `--http` port.

use serde_json::Value;

use crate::harness::{Cluster, baton, get, output};

#[test]
fn metrics_count_commits_and_the_page_opens_only_to_its_key() {
    let cluster = Cluster::start(2);
    let http = &cluster.nodes[0].http;
    let metric = |name: &str| -> f64 {
        let (_, text) = get(http, "/metrics", "").unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap().parse().unwrap()
    };
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (n int)").unwrap();
    let before = metric("baton_commits_total");
    (0..5).for_each(|_| client.batch_execute("INSERT INTO t VALUES (1)").unwrap());
    assert_eq!(metric("baton_commits_total"), before + 5.0);
    assert!(metric("baton_worker_seconds_total{worker=\"0\",state=\"working\"}") > 0.0);
    assert_eq!((metric("baton_members"), metric("baton_sessions")), (2.0, 1.0));

    assert!(get(http, "/", "").unwrap().1.contains("<title>Baton"));
    assert_eq!(get(http, "/nothing", "").unwrap().0, 404);
    assert_eq!(get(http, "/cluster.json", "a guess").unwrap().0, 403);
    let key = output(&mut baton("page-key"));
    let figures: Value = get(http, "/cluster.json", key.trim()).unwrap().1.parse().unwrap();
    let nodes = figures["nodes"].as_array().unwrap();
    assert_eq!(nodes.iter().map(|node| node["buckets"].as_u64().unwrap()).sum::<u64>(), 4096);
}

//! A request is given up once three nodes have died under it, and nothing else counts as such a death.

use crate::raw::query;
use crate::stage::{Stage, millis, tell};

impl Stage {
    async fn node_of_only_client(&self) -> usize {
        let page = self.get("/metrics").await;
        (0..3).find(|at| page.contains(&format!("node=\"{}\"}} 1", at + 1))).unwrap()
    }
}

#[test]
fn a_reset_connection_is_no_death_even_if_its_node_dies_later() {
    for reset in 0..3 {
        tell(async move |stage| {
            let mut client = stage.client().await;
            client.send(&query("SELECT 1 FROM pg_sleep(10)")).await;
            for loss in 0..3 {
                millis(3000).await;
                let node = stage.node_of_only_client().await;
                if loss == reset {
                    let losses =
                        || baton_simhost::times_reached("proxy: a node is lost with requests");
                    let before = losses();
                    stage.proxy.machine.link_to(stage.nodes[node].machine).reset_connections();
                    // The cut must not swallow the reset.
                    while losses() == before {
                        millis(1).await;
                    }
                    stage.proxy.machine.link_to(stage.nodes[node].machine).cut_both_ways();
                    millis(3000).await;
                    baton_simhost::heal_network();
                }
                stage.nodes[node].machine.kill();
                stage.start_node(node);
            }
            assert_eq!(client.replies().await, "T D(1) C Z(I)");
        });
    }
}

/// A power cut closes nothing, so the proxy still takes each address for its earlier life's.
#[test]
fn a_session_stays_with_a_new_life_that_the_proxy_had_not_heard_of() {
    tell(async |stage| {
        let mut client = stage.client().await;
        stage.proxy.machine.pause();
        stage.nodes.iter().for_each(|node| node.machine.cut_power());
        (0..3).for_each(|node| stage.start_node(node));
        millis(1200).await;
        stage.proxy.machine.resume();
        assert_eq!(client.say("BEGIN; INSERT INTO paid VALUES (1)").await, "C C Z(T)");
        millis(5000).await;
        assert_eq!(client.say("COMMIT").await, "C Z(I)");
        assert_eq!(stage.metric("losses_total").await, 1);
    });
}

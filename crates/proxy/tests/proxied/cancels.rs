//! A statement that an operator has cancelled does not run again, though its error is lost.

use crate::raw::query;
use crate::stage::{millis, tell, tell_against};

const SLOW: &str = "INSERT INTO paid SELECT 1 FROM pg_sleep(2)";

#[test]
fn it_stays_cancelled_whether_its_node_or_only_its_connection_is_lost() {
    for (dies, before) in [(true, None), (false, None), (true, Some("SELECT 1"))] {
        tell_against(&["operators-cancel-is-not-stored"], async move |stage| {
            let mut client = stage.client().await;
            let (pid, node) = (client.value("SELECT pg_backend_pid()").await, client.node().await);
            let mut operator = stage.direct_to((node + 1) % 3).await;
            let link = stage.nodes[node].machine.link_to(stage.proxy.machine);
            link.hold();
            client.send(&Vec::from_iter(before.into_iter().chain([SLOW]).flat_map(query))).await;
            millis(100).await;
            assert_eq!(operator.value(&format!("SELECT pg_cancel_backend({pid})")).await, "t");
            millis(100).await;
            link.reset_connections();
            dies.then(|| link.from.kill());
            link.heal();
            if before.is_some() {
                assert_eq!(client.replies().await, "T D(1) C Z(I)");
            }
            assert_eq!(client.replies().await, "E(57014) Z(I)");
            assert_eq!(client.say("INSERT INTO paid VALUES (2)").await, "C Z(I)");
            assert_eq!(stage.invoices().await, "2");
        });
    }
}

#[test]
fn a_cancel_of_an_idle_session_stops_no_second_run() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let pid = client.value("SELECT pg_backend_pid()").await;
        let node = stage.node_of(&mut client).await;
        stage.direct().await.say(&format!("SELECT pg_cancel_backend({pid})")).await;
        stage.lose(node, node.link_to(stage.proxy.machine), &mut client, &query(SLOW)).await;
        assert_eq!(client.replies().await, "C Z(I)");
    });
}

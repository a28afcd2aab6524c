//! Errands between their arrival at the home and their start.

use baton_host::{sleep, timeout};
use baton_transactions::Error;
use bytes::Bytes;

use crate::harness::*;

#[test]
fn a_cancel_reaches_an_errand_between_the_inbox_and_its_guest() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(2).await;
        let (client, guest) = (cluster.client(0).await, cluster.client(1).await);
        let (home, handle) = (cluster.nodes[1].life.id(), client.connection.handle());
        let started = guest.call(async |connection| {
            let mut errand = connection.database().next_errand().await;
            sleep(millis(300)).await;
            errand.run_on(&connection);
            connection.check()
        });
        sleep(millis(10)).await;
        let reading = client.call(async move |connection| {
            // The home's other workers have no guests, and decline.
            while connection.check().is_ok() {
                connection.send_errand(home, Bytes::new(), false, None).await.unwrap();
            }
        });
        let reading = reading.blocks().await;
        handle.cancel();
        reading.await;
        assert_eq!(timeout(millis(500), started).await.ok(), Some(Err(Error::Canceled)));
    });
}

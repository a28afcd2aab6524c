//! A replication connection, whose bytes are only passed on. It ends with its node, and its consumer resumes.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use baton_host::Keepalive;
use baton_pgwire::Connection;
use futures::future::select;
use tokio::io::{AsyncWriteExt, copy_bidirectional_with_sizes};

use crate::Shared;
use crate::link::Link;
use crate::nodes::Place;

/// A consumer sends little but its status.
const UPSTREAM_BYTES: usize = 4 << 10;
const DOWNSTREAM_BYTES: usize = 64 << 10;

/// A session's default. The node's own setting reaches only its connection to the proxy.
pub const KEEPALIVE: Keepalive = Keepalive {
    idle: Duration::from_secs(15),
    interval: Duration::from_secs(5),
    count: 3,
    user_timeout: None,
};

pub async fn relay(shared: &Shared, client: Connection, mut link: Link, place: Place) {
    let (mut client, early) = client.into_stream();
    let pass_on = async {
        link.send(&early).await?;
        client.write_all(&link.input).await?;
        client.flush().await?;
        copy_bidirectional_with_sizes(
            &mut client,
            &mut link.stream,
            UPSTREAM_BYTES,
            DOWNSTREAM_BYTES,
        )
        .await
    };
    let stopping = poll_fn(|_| shared.clients.drain().map_or(Poll::Pending, |_| Poll::Ready(())));
    select(pin!(shared.unless_lost(&place.node, pass_on)), pin!(stopping)).await;
}

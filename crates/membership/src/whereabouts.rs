//! Finding storage again through other nodes, after every mirror that this process knew has moved.

use std::time::Duration;

use baton_host::{planted, sleep, timeout};
use baton_storage::Storage;
use baton_wire::{HANDSHAKE_TIME, Secret};
use futures::future::join_all;

use crate::port::{Purpose, call};

const PERIOD: Duration = Duration::from_secs(1);

/// While storage is out of reach, asks the members of the last view where it is.
pub(crate) async fn follow_storage(storage: Storage, secret: Secret) {
    let ask = async |peer: &String| {
        let answer = async {
            let (_sender, mut receiver) = call(peer, &secret, Purpose::FindStorage).await?;
            receiver.recv::<Vec<String>>().await
        };
        timeout(HANDSHAKE_TIME, answer).await.ok()?.ok()
    };
    loop {
        sleep(PERIOD).await;
        if storage.is_out_of_reach() && !planted!("nodes-never-ask-where-storage-is") {
            let (view, known) = (storage.roster().view, storage.whereabouts());
            let answers = join_all(view.members.iter().map(|member| ask(&member.peer))).await;
            let mut addresses: Vec<_> = answers.into_iter().flatten().flatten().collect();
            addresses.retain(|address| !known.contains(address));
            addresses.sort();
            addresses.dedup();
            storage.look_at(&addresses).await;
        }
    }
}

//! Looks names up, and remembers the answers.
//!
//! With one name server down, every look-up takes 5 s, which is longer than any caller waits for a
//! connection. So a look-up outlives its caller, and a slow one gives way to the last answer. An
//! address that has passed to another is found out by the handshake.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

/// How long a name that has an answer waits for a newer one.
const PATIENCE: Duration = Duration::from_millis(50);

type Answer = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Default)]
struct Name {
    known: Option<Vec<SocketAddr>>,
    pending: Option<Shared<BoxFuture<'static, Answer>>>,
}

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

pub async fn resolve(address: String) -> io::Result<Vec<SocketAddr>> {
    let name = address.clone();
    remember(address, async move {
        let found: Vec<_> = tokio::net::lookup_host(&name).await?.collect();
        if found.is_empty() {
            return Err(io::Error::new(ErrorKind::NotFound, format!("{name} has no address")));
        }
        Ok(found)
    })
    .await
}

/// Runs `look_up`, unless an earlier one for this name is still under way.
async fn remember(
    address: String,
    look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let (known, pending) = {
        let mut names = NAMES.lock();
        let name = names.entry(address.clone()).or_default();
        let known = name.known.clone();
        let pending = name.pending.get_or_insert_with(|| {
            let noting = look_up.map(move |found| {
                let mut names = NAMES.lock();
                let name = names.entry(address).or_default();
                name.known = found.as_ref().ok().cloned().or(name.known.take());
                name.pending = None;
                found.map_err(Arc::new)
            });
            let shared = noting.boxed().shared();
            tokio::spawn(shared.clone());
            shared
        });
        (known, pending.clone())
    };
    match known {
        Some(known) => Ok(tokio::time::timeout(PATIENCE, pending)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(known)),
        None => pending.await.map_err(|error| io::Error::new(error.kind(), error)),
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_slow_look_up_gives_way_to_the_last_answer_and_serves_the_next_caller() {
        crate::run(1, async {
            let at = |port| vec![SocketAddr::from(([10, 0, 0, 1], port))];
            let ask = async |answer: oneshot::Receiver<_>| {
                remember("node.test:1".into(), answer.map(Result::unwrap)).await.unwrap()
            };
            let [first, late, failing] = [(); 3].map(|()| oneshot::channel());
            first.0.send(Ok(at(1))).unwrap();
            assert_eq!(ask(first.1).await, at(1));
            assert_eq!(ask(late.1).await, at(1));
            late.0.send(Ok(at(2))).unwrap();
            crate::sleep(PATIENCE).await;
            failing.0.send(Err(ErrorKind::TimedOut.into())).unwrap();
            assert_eq!(ask(failing.1).await, at(2));
        });
    }
}

//! What all of one client's connections share: how to reach the server, and what it has said.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{LifeId, View};
use baton_wire::{Receiver, Secret, Sender, WireError};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::history::{Progress, Witness, WrongFolder};
use crate::protocol::{Greeting, Hello, PROTOCOL, Purpose};
use crate::{Joiner, Roster};

/// Short enough that an attempt made during a partition does not outlast it by much.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("the server did not answer in time")]
    TimedOut,
    #[error(transparent)]
    WrongFolder(#[from] WrongFolder),
}

impl ConnectError {
    /// Whether an operator must act before another attempt can succeed.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Wire(error) => error.is_permanent(),
            Self::TimedOut => false,
            Self::WrongFolder(_) => true,
        }
    }
}

pub struct Link {
    address: String,
    secret: Secret,
    known: Mutex<Known>,
    pub roster_changed: Notify,
}

#[derive(Default)]
pub struct Known {
    witness: Option<Witness>,
    pub block_size: usize,
    pub roster: Roster,
    pub joiner: Option<Joiner>,
    /// The life that heartbeats speak for.
    pub life: Option<LifeId>,
    pub disk_full: bool,
    pub trouble: Option<String>,
    /// Whether `trouble` is one that an operator must see to.
    is_refused: bool,
}

impl Link {
    pub fn new(address: &str, secret: &Secret) -> Self {
        Self {
            address: address.to_owned(),
            secret: secret.clone(),
            known: Mutex::default(),
            roster_changed: Notify::new(),
        }
    }

    pub fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock()
    }

    pub async fn connect(&self, purpose: Purpose) -> Result<(Sender, Receiver), ConnectError> {
        let attempt = baton_host::timeout(CONNECT_TIMEOUT, self.greet(purpose)).await;
        attempt.unwrap_or(Err(ConnectError::TimedOut))
    }

    async fn greet(&self, purpose: Purpose) -> Result<(Sender, Receiver), ConnectError> {
        let (sender, mut receiver) =
            baton_wire::connect(&self.address, &self.secret, PROTOCOL).await?;
        sender.send(&Hello { purpose, witness: self.known().witness });
        let welcome = receiver.recv::<Greeting>().await??;

        let mut known = self.known();
        known.block_size = welcome.block_size;
        let witness = known.witness.get_or_insert(welcome.witness);
        // A greeting from an earlier run can arrive late, on another connection.
        if welcome.witness.run.began_at.control > witness.run.began_at.control {
            witness.run = welcome.witness.run;
        }
        drop(known);
        self.saw(welcome.witness.progress);
        if let Some(roster) = welcome.roster {
            self.roster_pushed(Some(roster.view), roster.joiners);
        }
        Ok((sender, receiver))
    }

    pub fn saw(&self, progress: Progress) {
        if let Some(witness) = &mut self.known().witness {
            witness.progress = witness.progress.furthest(progress);
        }
    }

    pub fn roster_pushed(&self, view: Option<Arc<View>>, joiners: Vec<Joiner>) {
        let mut known = self.known();
        known.roster.joiners = joiners;
        if let Some(view) = view {
            assert!(view.number >= known.roster.view.number, "the view went back");
            known.joiner.take_if(|joiner| joiner.is_admitted_by(&view));
            known.roster.view = view;
        }
        drop(known);
        self.roster_changed.notify_waiters();
    }

    /// Records how an attempt to reconnect went, and logs each new cause of failure once.
    pub fn report(&self, failure: Option<&ConnectError>) {
        let trouble = failure.map(ToString::to_string);
        let is_refused = failure.is_some_and(ConnectError::is_permanent);
        let mut known = self.known();
        // A server on an older folder exits, and "connection refused" must not hide why.
        if known.trouble == trouble || (known.is_refused && failure.is_some() && !is_refused) {
            return;
        }
        (known.trouble, known.is_refused) = (trouble, is_refused);
        drop(known);
        let address = &self.address;
        match failure {
            None => tracing::info!("storage at {address} is back"),
            Some(error) if error.is_permanent() => {
                tracing::error!("refusing storage at {address}: {error}");
            }
            Some(error) => tracing::warn!("waiting for storage at {address}: {error}"),
        }
    }
}

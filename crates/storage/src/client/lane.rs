//! One connection's worth of requests, kept going across reconnections.
//!
//! A request is sent when it is made, and kept until it is answered. A new connection starts by
//! resending the unanswered ones in their original order.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_wire::{Receiver, Sender};
use futures::future::select;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::link::{ConnectError, Link};
use crate::Error;
use crate::history::Progress;
use crate::protocol::{Answer, BEAT, Envelope, Purpose, Request, SILENT_BEATS, ToClient, ToServer};

const HEARTBEAT: Duration = Duration::from_millis(50);
const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(100);

/// Closes when dropped.
pub struct Lane(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    sender: Option<Sender>,
    last_id: u64,
    unanswered: BTreeMap<u64, (Request, oneshot::Sender<Result<Answer, Error>>)>,
    closed: bool,
}

impl Lane {
    /// Connects in the background. The answers are read on `worker`.
    pub fn open(worker: usize, link: &Arc<Link>, purpose: Purpose) -> Self {
        let driver = Driver { calls: Arc::default(), link: link.clone(), purpose };
        let lane = Self(driver.calls.clone());
        baton_host::spawn_on(worker, move || driver.run(None));
        lane
    }

    /// Starts with a connection that is already up. The answers are read on this thread.
    pub fn over(
        (sender, receiver): (Sender, Receiver),
        link: &Arc<Link>,
        purpose: Purpose,
    ) -> Self {
        let driver = Driver { calls: Arc::default(), link: link.clone(), purpose };
        let lane = Self(driver.calls.clone());
        driver.resume(&sender);
        baton_host::spawn(driver.run(Some((sender, receiver))));
        lane
    }

    pub fn call(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Answer, Error>> + Send + use<> {
        let (answer, answered) = oneshot::channel();
        let mut calls = self.0.lock();
        if !calls.closed {
            calls.last_id += 1;
            let id = calls.last_id;
            if let Some(sender) = &calls.sender {
                sender.send(&ToServer::Call(id, &request));
            }
            calls.unanswered.insert(id, (request, answer));
        }
        async { answered.await.unwrap_or(Err(Error::Fenced)) }
    }

    /// Sends a message that has no answer, if the connection is up.
    pub fn tell(&self, message: &ToServer) {
        if let Some(sender) = &self.0.lock().sender {
            sender.send(message);
        }
    }

    pub fn is_connected(&self) -> bool {
        self.0.lock().sender.is_some()
    }

    pub fn close(&self) {
        close(&self.0);
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.close();
    }
}

fn close(calls: &Mutex<Calls>) {
    let old = std::mem::replace(&mut *calls.lock(), Calls { closed: true, ..Calls::default() });
    if let Some(sender) = old.sender {
        sender.close();
    }
}

/// The task that keeps a lane connected, and hands out its answers.
struct Driver {
    calls: Arc<Mutex<Calls>>,
    link: Arc<Link>,
    purpose: Purpose,
}

impl Driver {
    async fn run(self, mut connection: Option<(Sender, Receiver)>) {
        let mut retry = FIRST_RETRY;
        loop {
            if let Some((sender, receiver)) = connection.take() {
                let silence = Cell::new(Duration::ZERO);
                let reading = pin!(self.read(receiver, &silence));
                select(reading, pin!(self.until_silent(&sender, &silence))).await;
                sender.close();
                self.calls.lock().sender = None;
                retry = FIRST_RETRY;
            }
            if !self.forget_abandoned_calls() {
                return;
            }
            let attempt = self.link.connect(self.purpose).await;
            let is_refused = attempt.as_ref().is_err_and(ConnectError::is_permanent);
            if self.purpose == Purpose::Membership || is_refused {
                self.link.report(attempt.as_ref().err());
            }
            match attempt {
                Ok(opened) if self.resume(&opened.0) => connection = Some(opened),
                Ok(_) => return,
                Err(_) => {
                    baton_host::sleep(retry).await;
                    retry = LONGEST_RETRY.min(retry * 2);
                }
            }
        }
    }

    /// Keeps a long outage from piling up requests that nobody waits for. False once closed.
    fn forget_abandoned_calls(&self) -> bool {
        let mut calls = self.calls.lock();
        // Later appends build on an earlier one, whether or not its caller waits.
        calls.unanswered.retain(|_, (request, answer)| {
            matches!(request, Request::Append(..)) || !answer.is_closed()
        });
        !calls.closed
    }

    /// Tells a new connection all that the last one may have lost. False once closed.
    fn resume(&self, sender: &Sender) -> bool {
        let mut calls = self.calls.lock();
        if calls.closed {
            return false;
        }
        if self.purpose == Purpose::Membership {
            let known = self.link.known();
            sender.send(&<ToServer>::Heartbeat(known.life));
            sender.send(&<ToServer>::Join(known.joiner.clone()));
        }
        for (&id, (request, _)) in &calls.unanswered {
            sender.send(&ToServer::Call(id, request));
        }
        calls.sender = Some(sender.clone());
        true
    }

    async fn read(&self, mut receiver: Receiver, silence: &Cell<Duration>) {
        let mut seen = Progress::default();
        while let Ok((progress, message)) = receiver.recv::<Envelope>().await {
            silence.set(Duration::ZERO);
            if progress != seen {
                seen = progress;
                self.link.saw(progress);
            }
            match message {
                ToClient::Answer(id, result) => {
                    let call = self.calls.lock().unanswered.remove(&id);
                    if let Some((_, answer)) = call {
                        let _ = answer.send(result);
                    }
                }
                ToClient::Beat { disk_full } => self.link.known().disk_full = disk_full,
                ToClient::Roster(view, joiners) => self.link.roster_pushed(view, joiners),
                ToClient::Fenced => return close(&self.calls),
            }
        }
    }

    /// Sends heartbeats until the server has been silent too long. Silence is counted in sleeps and
    /// not read from the clock, so that a pause of this process is not blamed on the server.
    async fn until_silent(&self, sender: &Sender, silence: &Cell<Duration>) {
        let sends_heartbeats = self.purpose == Purpose::Membership;
        let interval = if sends_heartbeats { HEARTBEAT } else { BEAT };
        while silence.get() <= BEAT * SILENT_BEATS {
            baton_host::sleep(interval).await;
            silence.set(silence.get() + interval);
            if sends_heartbeats {
                sender.send(&<ToServer>::Heartbeat(self.link.known().life));
            } else if !self.calls.lock().unanswered.is_empty() {
                // A machine that lost power resets a connection only when something arrives on it.
                sender.send(&<ToServer>::Heartbeat(None));
            }
        }
        baton_host::rare!("storage-silent");
    }
}

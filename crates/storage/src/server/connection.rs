//! Serves one connection. A request that needs no disk is answered on the thread that read it.

use std::sync::Arc;
use std::time::Duration;

use baton_host::TcpStream;
use baton_model::{BlockId, LifeId};
use baton_wire::{Receiver, Secret, Stranger, WireError};

use super::ServerError;
use super::clients::{Client, Replier};
use super::service::Service;
use crate::history::WrongFolder;
use crate::protocol::{
    Answer, BEAT, Greeting, Hello, MAX_APPEND, MAX_LOG_READ, MAX_TICKS, MAX_VERSIONS, MAX_WRITE,
    PROTOCOL, Purpose, Request, ToServer, Welcome,
};
use crate::{Error, Verification};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that leaves this much unread is not listened to until it catches up.
const MAX_BACKLOG: usize = 32 << 20;

/// Greets a client, and serves it on a worker that suits its purpose.
pub async fn accept(service: Arc<Service>, secret: Secret, caller: (TcpStream, Stranger), id: u64) {
    let (stream, stranger) = caller;
    let peer = stream.peer_addr();
    let handshake = async {
        let (sender, mut receiver) = baton_wire::accept(stream, &secret, PROTOCOL).await?;
        let hello = receiver.recv::<Hello>().await?;
        Ok::<_, WireError>((sender, receiver, hello))
    };
    let (sender, mut receiver, hello) = match baton_host::timeout(HELLO_TIMEOUT, handshake).await {
        Ok(Ok(opened)) => opened,
        Ok(Err(error)) if error.is_permanent() => return stranger.log_refusal(error),
        Ok(Err(_)) | Err(_) => return,
    };
    drop(stranger);
    let progress = service.health.progress();
    if let Some(Err(wrong)) = hello.witness.map(|seen| service.history.check(&seen, progress)) {
        baton_host::rare!("storage-wrong-folder");
        sender.send(&Greeting::Err(wrong));
        // The client closes the connection once it has read why.
        let _ = baton_host::timeout(BEAT, receiver.recv::<ToServer>()).await;
        // Nodes that saw less would accept this folder, and could evict the one that knows better.
        if wrong == WrongFolder::Older {
            service.health.fail(ServerError::Older(peer));
        }
        return;
    }

    let (purpose, health) = (hello.purpose, service.health.clone());
    let client = Arc::new(Client { id, purpose, sender, health });
    baton_host::spawn_on(worker_for(purpose, id), move || async move {
        let connection = Connection { service, client };
        connection.welcome();
        connection.serve(receiver).await;
        connection.service.clients.lock().disconnected(id);
    });
}

/// Commits get half of the workers to themselves, so they never wait while blocks are copied.
fn worker_for(purpose: Purpose, id: u64) -> usize {
    let workers = baton_host::workers();
    let for_commits = workers / 2;
    let spread = |count: usize| (id.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize % count;
    match purpose {
        Purpose::Membership => 0,
        Purpose::Commits(life) => life.0 as usize % for_commits.max(1),
        Purpose::Bulk(_) => for_commits + spread(workers - for_commits),
    }
}

struct Connection {
    service: Arc<Service>,
    client: Arc<Client>,
}

impl Connection {
    fn welcome(&self) {
        let Self { service, client } = self;
        let mut clients = service.clients.lock();
        client.sender.send(&Greeting::Ok(Welcome {
            witness: service.history.witness(service.health.progress()),
            block_size: service.blocks.block_size(),
            roster: (client.purpose == Purpose::Membership).then(|| clients.roster().clone()),
        }));
        clients.connected(client.clone());
    }

    async fn serve(&self, mut receiver: Receiver) {
        let Self { service, client } = self;
        while let Ok(message) = receiver.recv::<ToServer>().await {
            match message {
                ToServer::Heartbeat(life) => service.clients.lock().heartbeat(client.id, life),
                ToServer::Join(joiner) => service.clients.lock().asks_to_join(client.id, joiner),
                ToServer::Call(call, request) => {
                    let replier = Replier { client: client.clone(), call };
                    match client.purpose.life() {
                        _ if !self.is_within_limits(&request) => {
                            refuse(replier, "it is past a limit")
                        }
                        None => self.unfenced(request, replier),
                        Some(life) if service.admits(life) => {
                            self.fenced(life, request, replier).await
                        }
                        Some(_) => baton_host::rare!("storage-fenced-request"),
                    }
                }
            }
            if client.sender.backlog() > MAX_BACKLOG {
                let _ = client.sender.drained(MAX_BACKLOG / 2).await;
            }
        }
    }

    fn is_within_limits(&self, request: &Request) -> bool {
        match request {
            Request::Tick(count) => (1..=MAX_TICKS).contains(count),
            Request::Append(_, bytes) => (1..=MAX_APPEND).contains(&bytes.len()),
            Request::ReadLog(_, range) => range.end.0.saturating_sub(range.start.0) <= MAX_LOG_READ,
            Request::StoredVersions(ids) => ids.len() <= MAX_VERSIONS,
            Request::WriteBlocks(pages) => {
                pages.len() <= MAX_WRITE && pages.iter().all(|page| self.service.blocks.fits(page))
            }
            _ => true,
        }
    }

    fn unfenced(&self, request: Request, replier: Replier) {
        match request {
            Request::Contacts => {
                let contacts = self.service.clients.lock().contacts();
                replier.reply(Ok(Answer::Contacts(contacts)));
            }
            Request::SwapView(next, joiners) => self.later(replier, async |service| {
                service.swap_view(next, joiners).await.map(Answer::Swapped)
            }),
            Request::VerifyLogs => self.later(replier, async |service| {
                let problems = service.logs.verify().await.err().into_iter().collect();
                Ok(Answer::Verified(Verification { blocks: 0, problems }, Some(BlockId(0))))
            }),
            Request::VerifyBlocks(from) => self.later(replier, async move |service| {
                let (found, next) = service.blocks.verify(from).await?;
                Ok(Answer::Verified(found, next))
            }),
            _ => refuse(replier, "only a life may make it"),
        }
    }

    /// Waits only while a queue is full, which in turn holds up the client.
    async fn fenced(&self, life: LifeId, request: Request, replier: Replier) {
        let Service { logs, blocks, .. } = &*self.service;
        match request {
            Request::Tick(count) => match self.service.try_tick(count) {
                Some(first) => self.answer(replier, Ok(Answer::Tick(first))),
                None => self.later(replier, async move |service| {
                    baton_host::rare!("storage-tick-waits-for-ceiling");
                    loop {
                        service.save().await;
                        if let Some(first) = service.try_tick(count) {
                            return Ok(Answer::Tick(first));
                        }
                    }
                }),
            },
            Request::Append(at, bytes) => logs.append(life, at, bytes, replier).await,
            Request::Trim(before) => {
                if logs.trim(life, before) {
                    self.later(replier, async |service| {
                        service.save().await;
                        Ok(Answer::Done)
                    });
                }
            }
            Request::LogExtent(of) => self.answer(replier, logs.extent(of).map(Answer::Extent)),
            Request::ReadLog(of, range) => self.later(replier, async move |service| {
                service.logs.read(of, range).await.map(Answer::Appends)
            }),
            Request::ReadBlock(id) => match blocks.remembered(id) {
                Some(page) => self.answer(replier, Ok(Answer::Block(page))),
                None => {
                    blocks.room_to_read().await;
                    self.later(replier, async move |service| {
                        service.blocks.read(id).await.map(Answer::Block)
                    });
                }
            },
            Request::StoredVersions(ids) => self.later(replier, async move |service| {
                let versions = service.blocks.versions(&ids).await;
                versions.into_iter().collect::<Result<_, _>>().map(Answer::Versions)
            }),
            Request::WriteBlocks(pages) => blocks.write(life, pages, replier).await,
            _ => refuse(replier, "it belongs on the connection for membership"),
        }
    }

    fn answer(&self, replier: Replier, result: Result<Answer, Error>) {
        answer(&self.service, replier, result);
    }

    /// Answers from a task of its own, so that later requests need not wait.
    fn later(
        &self,
        replier: Replier,
        work: impl AsyncFnOnce(&Arc<Service>) -> Result<Answer, Error> + 'static,
    ) {
        let service = self.service.clone();
        baton_host::spawn(async move { answer(&service, replier, work(&service).await) });
    }
}

/// Rule 1: the fence is checked after the result is known, so a life is told nothing that storage
/// worked out after someone saw it evicted.
fn answer(service: &Service, replier: Replier, result: Result<Answer, Error>) {
    if replier.client.purpose.life().is_none_or(|life| service.admits(life)) {
        replier.reply(result);
    }
}

fn refuse(replier: Replier, why: &str) {
    replier.reply(Err(Error::Invalid(why.to_owned())));
}

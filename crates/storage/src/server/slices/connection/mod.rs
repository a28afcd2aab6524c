//! Serves one connection to a block server. A request that needs no disk is answered as it is read.

mod relaying;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_host::{TcpListener, TcpStream, planted, rare};
use baton_model::{BlockId, Page, Version};
use baton_wire::{Lobby, Receiver, Stranger};
use futures::FutureExt;
use futures::future::join_all;
use smallvec::{SmallVec, smallvec};
use tokio::sync::OwnedSemaphorePermit;

use super::service::Service;
use crate::map::Stamp;
use crate::protocol::{
    Answer, ForBackup, Hello, MAX_VERSIONS, Refusal, Request, ToClient, ToServer,
};
use crate::server::clients::Client;
use crate::server::connection::{self, SCAN_STEP};
use crate::server::greeting::{hear_hello, turn_away};
use crate::{Error, Fingerprint};

/// About how many versions one answer lists for another server.
const LIST_STEP: usize = 8 * MAX_VERSIONS;

pub async fn listen(listener: TcpListener, service: Arc<Service>) {
    let lobby = Lobby::new("blocks");
    for id in 0.. {
        let caller = lobby.admit(&listener).await;
        baton_host::spawn(accept(service.clone(), caller, id));
    }
}

async fn accept(service: Arc<Service>, caller: (TcpStream, Stranger), id: u64) {
    let (config, liaison) = (&service.config, &service.root.liaison);
    let hello =
        hear_hello(caller, &config.secret, baton_model::Levels::ours().since(liaison.level()))
            .await;
    let Some((sender, receiver, hello)) = hello else { return };
    let has_our_root = |theirs: &Fingerprint| {
        theirs.shares_a_server_with(&liaison.link.fingerprint())
            || planted!("slices-serve-any-root")
    };
    let is_meant = |server, least| {
        server == service.id
            && (least <= service.incarnation || planted!("slices-serve-beside-a-later-run"))
    };
    let purpose = match hello {
        Hello::OpenSlices(server, least, purpose, root)
            if is_meant(server, least) && has_our_root(&root) =>
        {
            purpose
        }
        _ => return turn_away(&sender, receiver, Some(Refusal::NotSeated)).await,
    };
    let health = service.store.folder.health.clone();
    let client = Client::new(id, purpose, sender, health, &service.buffers);
    baton_host::spawn_on(id as usize % baton_host::workers(), move || async move {
        service.clients.lock().welcome(&client, &service.store.folder.history);
        Arc::new(Connection { service: service.clone(), client }).serve(receiver).await;
        service.clients.lock().disconnected(id);
    });
}

struct Connection {
    service: Arc<Service>,
    client: Arc<Client>,
}

/// What must hold before the answer to a request may leave.
enum Scope {
    /// The server votes in the slices of these blocks, and the root has recorded them.
    Blocks(SmallVec<[BlockId; 1]>),
    Range(Range<BlockId>),
    /// The same for all slices that the sender believes to be here.
    AllSlices,
    /// Only the root's record matters, since what another server copies is true wherever it comes from.
    Copies(Vec<BlockId>),
    Folder,
}

impl Scope {
    fn of(request: &Request) -> Self {
        match request {
            Request::ReadBlock(id)
            | Request::ListBlocks(id)
            | Request::Backup(ForBackup::ReadBlock(id)) => Self::Blocks(smallvec![*id]),
            Request::StoredVersions(ids) => Self::Blocks(SmallVec::from_slice(ids)),
            Request::WriteBlocks(pages, _) => {
                Self::Blocks(pages.iter().map(|page| page.id).collect())
            }
            Request::Relay(relay) => Self::Blocks(relay.pages.iter().map(|page| page.id).collect()),
            Request::Reserve { blocks, .. }
            | Request::Backup(ForBackup::ReadRange(blocks) | ForBackup::RangeVersions(blocks)) => {
                Self::Range(blocks.clone())
            }
            Request::Backup(ForBackup::Occupied) => Self::AllSlices,
            Request::FetchBlocks(ids) | Request::FetchInBulk(ids) => Self::Copies(ids.clone()),
            // It lists only what is recorded.
            Request::SliceChanges(_) => Self::Copies(Vec::new()),
            _ => Self::Folder,
        }
    }
}

impl Connection {
    async fn serve(self: Arc<Self>, mut receiver: Receiver) {
        let Client { account, sender, .. } = &*self.client;
        while let Some((message, _room)) = account.next_message(sender, &mut receiver).await {
            match message {
                ToServer::Stamped(call, stamp, request) => self.take(call, stamp, request).await,
                ToServer::Call(call, _) => self.reply(call, Err(invalid("it has no stamp"))),
                _ => {}
            }
        }
    }

    /// Waits only for a seal, or while a queue is full, which in turn holds up the client.
    async fn take(self: &Arc<Self>, call: u64, stamp: Stamp, request: Request) {
        let Service { store, root, counts, room_to_read, .. } = &*self.service;
        if !connection::Connection::is_within_limits(&request, &store.blocks) {
            return self.reply(call, Err(invalid("it is past a limit")));
        } else if stamp.map > root.liaison.link.chart.number() {
            root.liaison.is_wanted.notify_one();
        }
        store.seal(stamp.view).await;
        let (scope, at_hand) = (Scope::of(&request), self.answer_at_hand(&request));
        if let Err(refusal) = self.check_generations(stamp, &scope) {
            return self.reply(call, Err(refusal));
        }
        let request = match request {
            Request::Relay(relay) => return self.take_relay(call, stamp, *relay, scope).await,
            request => request,
        };
        let mut room = None;
        match &request {
            Request::ReadBlock(_) => {
                counts.read.fetch_add(1, Relaxed);
                if at_hand.is_none() {
                    room = room_to_read.clone().acquire_owned().await.ok();
                }
            }
            Request::WriteBlocks(pages, _) => room = self.room_for(pages).await,
            _ => {}
        }
        match at_hand {
            Some(answer) if self.until_recorded(&scope).now_or_never().is_some() => {
                self.reply(call, self.check_generations(stamp, &scope).and(answer))
            }
            _ => {
                let size = connection::Connection::answer_size(&request, &store.blocks);
                let (this, promise) = (self.clone(), self.client.account.promise(size));
                baton_host::spawn(async move {
                    let answer = match at_hand {
                        Some(answer) => answer,
                        None => this.work_out(stamp, request).await,
                    };
                    drop(room);
                    this.until_recorded(&scope).await;
                    // Rule 4: the slice may have been sealed for a move meanwhile, or even freed.
                    let verdict = this.check_generations(stamp, &scope);
                    let is_unchecked = planted!("slices-test-the-generation-once");
                    this.reply(call, if is_unchecked { answer } else { verdict.and(answer) });
                    drop(promise);
                });
            }
        }
    }

    async fn room_for(&self, pages: &[Page]) -> Option<OwnedSemaphorePermit> {
        self.service.counts.written.fetch_add(pages.len() as u64, Relaxed);
        self.service.room_to_write.clone().acquire_many_owned(pages.len().max(1) as u32).await.ok()
    }

    fn reply(&self, call: u64, result: Result<Answer, Error>) {
        self.client.send(&ToClient::Answer(call, result));
    }

    fn answer_at_hand(&self, request: &Request) -> Option<Result<Answer, Error>> {
        let blocks = &self.service.store.blocks;
        match request {
            Request::ReadBlock(id) => blocks.remembered(*id).map(|page| Ok(found(page))),
            Request::StoredVersions(ids) => {
                let versions = ids.iter().map(|&id| blocks.version(id));
                Some(versions.collect::<Result<_, _>>().map(Answer::Versions))
            }
            _ => None,
        }
    }

    async fn work_out(&self, stamp: Stamp, request: Request) -> Result<Answer, Error> {
        let store = &self.service.store;
        match (request, self.client.purpose.life()) {
            (Request::ReadBlock(id), _) => store.blocks.read(id).await.map(found),
            (Request::WriteBlocks(pages, frontier), Some(life)) => {
                Box::pin(store.write(life, pages, &frontier)).await.map(|()| Answer::Done)
            }
            // Each read has a task, which must not be as large as the rarer requests need.
            (request, _) => Box::pin(self.work_out_rarer(stamp, request)).await,
        }
    }

    async fn work_out_rarer(&self, stamp: Stamp, request: Request) -> Result<Answer, Error> {
        let (service, blocks) = (&self.service, &self.service.store.blocks);
        let fetched = |pages| Answer::Fetched(pages, service.root.liaison.basis().frontier);
        Ok(match request {
            Request::Reserve { blocks, is_urgent } => {
                service.store.reserve(blocks, is_urgent).await.map(|()| Answer::Done)?
            }
            Request::ScanBlocks(from) => Answer::Scanned(blocks.scan(from, SCAN_STEP).await?),

            Request::SliceChanges(asked) => {
                Answer::Changes(Box::new(service.changes(stamp, asked.0, &asked.1).await))
            }
            Request::ListSlices(from, slices) => {
                Answer::Scanned(blocks.list_slices(from, &slices, LIST_STEP))
            }
            Request::FetchBlocks(ids) => {
                fetched(join_all(ids.iter().map(|&id| blocks.read(id))).await)
            }
            Request::FetchInBulk(ids) => fetched(service.read_in_bulk(&ids).await?),

            Request::Backup(ForBackup::Occupied) => Answer::Ranges(blocks.occupied()),
            Request::Backup(ForBackup::ReadRange(range)) => {
                blocks.range_pages(service.id.0.into(), range).await?
            }
            Request::Backup(ForBackup::RangeVersions(range)) => {
                blocks.range_versions(range).await?
            }
            Request::Backup(ForBackup::ReadBlock(id)) => Answer::Block(blocks.read(id).await?),
            // A backup asks so for the version of one block that it can't read here.
            Request::ListBlocks(id) => Answer::Scanned(blocks.list(id, 1)),
            _ => return Err(invalid("a block server does not serve it")),
        })
    }

    /// Rule 3.
    async fn until_recorded(&self, scope: &Scope) {
        let store = &self.service.store;
        match scope {
            Scope::Blocks(ids) => store.until_recorded(ids).await,
            Scope::Copies(ids) => store.until_recorded(ids).await,
            Scope::Range(_) | Scope::AllSlices | Scope::Folder => {
                store.until_all_is_recorded().await
            }
        }
    }

    /// Rule 4. A block that the server lacks would read as blank, so no answer leaves without this.
    fn check_generations(&self, stamp: Stamp, scope: &Scope) -> Result<(), Error> {
        let (map, id) = (self.service.map(), self.service.id);
        let check = |block: BlockId| {
            let slice = map.slice_of(block).ok_or_else(|| invalid("the block is on the root"))?;
            let team = map.team(slice).ok_or(Error::Behind)?;
            let is_old = team.generation > stamp.map;
            if is_old && planted!("slices-serve-an-old-generation") {
                Ok(())
            } else if is_old {
                rare!("slices-refuse-an-old-generation");
                Err(Error::OldMap(map.number))
            } else if team.voters().any(|it| it == id) {
                Ok(())
            } else {
                Err(Error::Behind)
            }
        };
        match scope {
            Scope::Blocks(ids) => ids.iter().copied().try_for_each(check),
            Scope::Range(range) => (range.start.0..range.end.0).map(BlockId).try_for_each(check),
            Scope::AllSlices if stamp.map > map.number => Err(Error::Behind),
            Scope::AllSlices if map.teams.iter().any(|team| team.generation > stamp.map) => {
                Err(Error::OldMap(map.number))
            }
            Scope::AllSlices | Scope::Copies(_) | Scope::Folder => Ok(()),
        }
    }
}

fn found(page: Page) -> Answer {
    if page.version == Version(0) { Answer::Blank } else { Answer::Block(page) }
}

fn invalid(why: &str) -> Error {
    Error::Invalid(why.to_owned())
}

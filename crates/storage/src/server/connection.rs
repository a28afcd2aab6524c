//! Serves one connection. A request that needs no disk is answered on the thread that read it.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{Levels, LifeId, Page, Version};
use baton_wire::Receiver;
use futures::future::join_all;

use super::blocks::{Author, Blocks};
use super::clients::{Client, Replier};
use super::clock::Clock;
use super::service::Service;
use crate::protocol::{
    Answer, ForBackup, MAX_APPEND, MAX_LOG_READ, MAX_RANGE, MAX_RESERVED, MAX_TICKS, MAX_VERSIONS,
    MAX_WRITE, Request, ToServer,
};
use crate::seats::MAX_MIRRORS;
use crate::{Error, Time};

/// How many blocks one step of a scan reads.
pub const SCAN_STEP: u64 = 512;
/// How long a block write may wait for the logs that it depends on, and hold up those behind it.
const LOG_PATIENCE: Duration = Duration::from_millis(50);

pub struct Connection {
    pub service: Arc<Service>,
    pub client: Arc<Client>,
    /// What the client supports.
    pub levels: Levels,
    pub seat: usize,
}

impl Connection {
    pub async fn serve(&self, mut receiver: Receiver) {
        let Self { service, client, .. } = self;
        while let Some((message, _room)) =
            client.account.next_message(&client.sender, &mut receiver).await
        {
            match message {
                ToServer::Heartbeat(life) => service.clients.lock().heartbeat(client.id, life),
                ToServer::Join(joiner) => service.clients.lock().asks_to_join(client.id, joiner),
                ToServer::Vouch(voucher) => service.take_voucher(voucher),
                ToServer::Call(call, request) | ToServer::Stamped(call, _, request) => {
                    let request = self.take_witnesses(request);
                    let _room =
                        client.account.promise(Self::answer_size(&request, &service.blocks));
                    let replier = Replier::Client { client: client.clone(), call, _room };
                    match client.purpose.life() {
                        _ if !Self::is_within_limits(&request, &service.blocks) => {
                            refuse(replier, "it is past a limit")
                        }
                        _ if !self.may_answer(&request) => replier.reply(Err(Error::Behind)),
                        None => self.unfenced(request, replier),
                        Some(life) if service.admits(life) => {
                            self.fenced(life, request, replier).await
                        }
                        Some(_) => baton_host::rare!("storage-fenced-request"),
                    }
                }
            }
        }
    }

    fn take_witnesses(&self, request: Request) -> Request {
        let Request::Witnessed(both) = request else { return request };
        if !baton_host::planted!("mirrors-ignore-the-witnesses-in-a-request") {
            self.service.link.learn_witnesses(&both.0);
        }
        both.1
    }

    pub fn is_within_limits(request: &Request, blocks: &Blocks) -> bool {
        let fit = |all: &[Page]| all.len() <= MAX_WRITE && all.iter().all(|page| blocks.fits(page));
        match request {
            Request::Tick(count)
            | Request::TimedTick(count, _)
            | Request::TickWithFloors(count, ..) => (1..=MAX_TICKS).contains(count),
            Request::Append(_, bytes) => (1..=MAX_APPEND).contains(&bytes.len()),
            Request::ReadLog(_, range) => range.end.0.saturating_sub(range.start.0) <= MAX_LOG_READ,
            Request::StoredVersions(ids) => ids.len() <= MAX_VERSIONS,
            Request::Reserve { blocks, .. } => {
                blocks.end.0.saturating_sub(blocks.start.0) <= MAX_RESERVED
            }
            Request::FetchBlocks(ids) | Request::FetchInBulk(ids) => ids.len() <= MAX_WRITE,
            Request::Backup(request) => request.is_within_limits(),
            Request::WriteBlocks(pages, _) => fit(pages),
            Request::Relay(relay) => fit(&relay.pages) && relay.onward.len() < MAX_MIRRORS,
            _ => true,
        }
    }

    /// About how much the answer takes, if that is far more than the request. A fetch in bulk takes
    /// nothing while it waits for its turn, and the pace of copying bounds those under way.
    pub fn answer_size(request: &Request, blocks: &Blocks) -> usize {
        match request {
            Request::ReadBlock(_) | Request::Backup(ForBackup::ReadBlock(_)) => blocks.block_size(),
            Request::FetchBlocks(ids) => ids.len() * blocks.block_size(),
            Request::ScanBlocks(_) => SCAN_STEP as usize * blocks.block_size(),
            Request::Backup(ForBackup::ReadRange(range) | ForBackup::RangeVersions(range)) => {
                range.end.0.saturating_sub(range.start.0).min(MAX_RANGE) as usize
                    * blocks.block_size()
            }
            Request::ReadLog(_, range) | Request::Backup(ForBackup::ReadHeld(_, range)) => {
                range.end.0.saturating_sub(range.start.0).min(MAX_LOG_READ) as usize
            }
            _ => 0,
        }
    }

    /// A mirror that is catching up takes writes, but what it lacks must not count as an answer.
    fn may_answer(&self, request: &Request) -> bool {
        match request {
            Request::Append(..)
            | Request::Trim(_)
            | Request::WriteBlocks(..)
            | Request::Reserve { .. }
            | Request::Learn(_) => true,
            Request::Prepare(..) | Request::Accept(..) => self.service.mirroring.votes(),
            _ if self.client.purpose.is_between_mirrors() => self.service.is_whole(),
            Request::VerifyLogs | Request::ScanBlocks(_) => true,
            _ => self.service.mirroring.votes(),
        }
    }

    fn unfenced(&self, request: Request, replier: Replier) {
        let service = &self.service;
        match request {
            Request::Contacts => {
                let contacts = service.clients.lock().contacts();
                replier.reply(Ok(Answer::Contacts(contacts)));
            }
            Request::Time(told) => {
                let latest = service.hear_time(told);
                replier.reply(Ok(Answer::Time { clock: Time::of_machine(), latest }));
            }
            Request::SettleView => self.later(replier, async |service| {
                service.settle_view().await;
                Ok(Answer::Done)
            }),
            Request::SwapView(next, joiners) => self.later(replier, async |service| {
                service.swap_view(next, joiners).await.map(Answer::Swapped)
            }),
            Request::VerifyLogs => self.later(replier, async |service| {
                Ok(Answer::LogDamage(service.logs.verify().await.err()))
            }),
            Request::ScanBlocks(from) => self.later(replier, async move |service| {
                let mut scan = service.blocks.scan(from, SCAN_STEP).await?;
                for (_, found) in scan.iter_mut().flat_map(|scan| &mut scan.found) {
                    *found = found.clone().map_err(|error| service.explain(error));
                }
                Ok(Answer::Scanned(scan))
            }),
            Request::ListBlocks(from) => {
                replier.reply(Ok(Answer::Scanned(service.blocks.list(from, MAX_VERSIONS))));
            }
            Request::Prepare(ballot, last, next) => self.later(replier, async move |service| {
                Ok(service.promise(ballot, &last, next).await)
            }),
            Request::Accept(ballot, proposal) => {
                self.later(replier, async move |service| service.accept(ballot, &proposal).await);
            }
            Request::Learn(decree) => {
                service.vote(|votes| votes.learn(&decree));
                replier.reply(Ok(Answer::Done));
            }
            Request::Claim(seats) => {
                self.later(replier, async move |service| service.bequeath(&seats).await);
            }
            Request::HandOver(life, at, appends) if self.client.purpose.is_between_mirrors() => {
                self.later(replier, async move |service| {
                    if service.logs.accepted(life).is_some_and(|end| end >= at) {
                        service.logs.copy_in(life, at, appends).await;
                    }
                    Ok(Answer::Done)
                });
            }
            Request::CheckIn(check_in) => self.later(replier, async move |service| {
                service.check_in(&check_in).await.map(Box::new).map(Answer::CheckedIn)
            }),
            Request::Summarize(decree) => replier.reply(Ok(service.summarize(decree))),
            Request::Changes(cursor) => self.later(replier, async move |service| {
                Ok(Answer::Changes(Box::new(service.changes(cursor).await)))
            }),
            Request::Backup(request) => {
                let levels = self.levels;
                self.later(replier, async move |service| {
                    service.serve_backup(request, levels).await
                });
            }
            Request::FetchBlocks(ids) => self.later(replier, async move |service| {
                let pages = join_all(ids.iter().map(|&id| service.read_for_a_mirror(id))).await;
                Ok(Answer::Fetched(pages, service.frontier()))
            }),
            request => self.for_anyone(request, replier),
        }
    }

    /// Waits only while a queue is full, which in turn holds up the client.
    async fn fenced(&self, life: LifeId, request: Request, replier: Replier) {
        let Service { logs, blocks, link, mirroring, .. } = &*self.service;
        match request {
            Request::Tick(count) => {
                self.use_clock(replier, move |clock| clock.tick(count).map(Answer::Reading));
            }
            Request::TimedTick(count, told) => {
                let latest = self.service.hear_time(told);
                let answer = move |reading| Answer::TimedReading(reading, latest);
                self.use_clock(replier, move |clock| clock.tick(count).map(answer));
            }
            Request::TickWithFloors(count, told, floors) => {
                let (latest, seat) = (self.service.hear_time(told), self.seat);
                let answer = move |(it, floors)| Answer::ReadingWithFloors(it, latest, floors);
                self.use_clock(replier, move |clock| {
                    clock.tick_with_floors(count, seat, floors).map(answer)
                });
            }
            Request::RaiseClock(to) => {
                self.use_clock(replier, move |clock| clock.raise(to).then_some(Answer::Done));
            }
            Request::Append(at, bytes) => {
                if logs.append(life, at, bytes, replier, link.mirrors() > 1).await {
                    mirroring.logs.hurry();
                }
            }
            Request::Trim(before) => {
                baton_host::observe!("log-trimmed", life.0.into(), before.0);
                logs.trim(life, before);
                self.later(replier, async |service| {
                    service.save().await;
                    Ok(Answer::Done)
                });
            }
            Request::ReadBlock(id) => match blocks.remembered(id) {
                Some(page) if page.version == Version(0) => self.answer(replier, Ok(Answer::Blank)),
                Some(page) => self.answer(replier, Ok(Answer::Block(page))),
                None => {
                    blocks.room_to_read().await;
                    self.later(replier, async move |service| {
                        service.blocks.read(id).await.map(Answer::Block)
                    });
                }
            },
            Request::StoredVersions(ids) => {
                let versions = ids.into_iter().map(|id| blocks.version(id));
                self.answer(replier, versions.collect::<Result<_, _>>().map(Answer::Versions));
            }
            Request::WriteBlocks(pages, frontier) => {
                match self.service.reach(&frontier, LOG_PATIENCE).await {
                    Ok(()) => blocks.write(Author::Life(life), pages, replier).await,
                    Err(behind) => replier.reply(Err(behind)),
                }
            }
            Request::Reserve { blocks, is_urgent } => self.later(replier, async move |service| {
                let make_room = async || {
                    service.end_holds_in_the_way().await;
                    service.logs.drop_spare_segments().await;
                };
                service.blocks.reserve(blocks, is_urgent, make_room).await.map(|()| Answer::Done)
            }),
            request => self.for_anyone(request, replier),
        }
    }

    /// The requests that both lives and mirrors make.
    fn for_anyone(&self, request: Request, replier: Replier) {
        match request {
            Request::AmendMap(amendment) => self.service.amendments.push(*amendment, replier),
            Request::LastCheckIns => {
                self.answer(replier, Ok(Answer::LastCheckIns(self.service.check_ins.last())));
            }
            Request::LogExtent(of) => {
                self.answer(replier, self.service.logs.extent(of).map(Answer::Extent));
            }
            Request::ReadLog(of, range) if self.service.lacks_revived(of, &range) => {
                replier.reply(Err(Error::Behind));
            }
            Request::ReadLog(of, range) => self.later(replier, async move |service| {
                let (at, appends) = service.logs.read(of, range).await?;
                Ok(Answer::Appends(at, appends))
            }),
            _ => refuse(replier, "it belongs on another connection"),
        }
    }

    /// Nothing overtakes a request that waits for a save. Its node would see that the others' ticks
    /// are answered, and take a slow disk for a fault of its own.
    fn use_clock(&self, replier: Replier, work: impl Fn(&mut Clock) -> Option<Answer> + 'static) {
        match self.service.try_clock(|clock| clock.use_or_queue(&work)) {
            Some(answer) => self.answer(replier, Ok(answer)),
            None => self.later(replier, async move |service| {
                baton_host::rare!("storage-tick-waits-for-ceiling");
                let _turn = service.clock_queue.lock().await;
                loop {
                    if let Some(answer) = service.try_clock(|clock| clock.use_in_turn(&work)) {
                        return Ok(answer);
                    }
                    service.save().await;
                }
            }),
        }
    }

    fn answer(&self, replier: Replier, result: Result<Answer, Error>) {
        answer(&self.service, self.client.purpose.life(), replier, result);
    }

    /// Answers from a task of its own, so that later requests need not wait.
    fn later(
        &self,
        replier: Replier,
        work: impl AsyncFnOnce(&Arc<Service>) -> Result<Answer, Error> + 'static,
    ) {
        let (service, life) = (self.service.clone(), self.client.purpose.life());
        baton_host::spawn(async move {
            let result = work(&service).await.map_err(|error| service.explain(error));
            answer(&service, life, replier, result);
        });
    }
}

/// Rule 1: the fence is checked after the result is known, so a life is told nothing that storage
/// worked out after someone saw it evicted.
fn answer(
    service: &Service,
    life: Option<LifeId>,
    replier: Replier,
    result: Result<Answer, Error>,
) {
    if life.is_none_or(|life| service.admits(life)) {
        replier.reply(result);
    }
}

fn refuse(replier: Replier, why: &str) {
    replier.reply(Err(Error::Invalid(why.to_owned())));
}

//! Reads that ask one server of three, and the writes that make that safe.

use std::cell::Cell;
use std::rc::Rc;

use baton_model::{BlockId, Version};
use baton_simhost::{Link, Machine, times_reached};
use baton_storage::Error;

use super::stage::{EXTENT, Holder, Stage, blocks, member, soon, within};
use super::tell;
use crate::load::below;
use crate::rig::{page, pause};

impl Stage {
    async fn with_three_complete() -> Self {
        let stage = Self::start(3, 3).await;
        for holder in &stage.holders {
            stage.until_complete(holder).await;
        }
        stage.write(1..2).await;
        stage
    }

    fn is_complete(&self, holder: &Holder) -> bool {
        self.map().server(self.id(holder)).is_complete
    }

    pub async fn until_complete(&self, holder: &Holder) {
        soon("it is complete", || self.is_complete(holder)).await;
    }

    /// Keeps the first server from copying, and from what the others relay.
    fn isolate_the_first(&self) -> &Holder {
        let (first, others) = self.holders.split_first().unwrap();
        others.iter().for_each(|it| it.machine.link_to(first.machine).cut_both_ways());
        first
    }

    /// Writes all blocks, none of which reaches the first server.
    async fn write_past_the_first(&self, version: u64) {
        let first = self.isolate_the_first().machine;
        let links = [Machine::current().link_to(first), first.link_to(Machine::current())];
        links.into_iter().for_each(Link::cut);
        // The connections are given up, or they would deliver the writes later.
        pause(4000).await;
        self.write(version..version + 1).await;
        links.into_iter().for_each(Link::heal);
        pause(4000).await;
    }
}

#[test]
fn a_read_asks_one_server_and_a_write_leaves_its_node_once() {
    tell(&[], async || {
        let stage = Stage::with_three_complete().await;
        stage.assert_reads(1).await;
        let before = times_reached("storage-reads-one-server");
        stage.assert_reads(1).await;
        assert_eq!(times_reached("storage-reads-one-server") - before, blocks().count() as u64);
        let before = ["storage-write-is-relayed", "storage-relay-fails"].map(times_reached);
        stage.write(2..12).await;
        assert!(times_reached("storage-write-is-relayed") >= before[0] + 10);
        assert_eq!(times_reached("storage-relay-fails"), before[1]);
    });
}

#[test]
fn a_server_that_misses_a_write_is_not_read_alone_until_it_has_caught_up() {
    let bugs = [
        "writes-pass-a-server-over-in-silence",
        "relays-speak-for-the-silent",
        "any-server-is-read-alone",
    ];
    tell(&bugs, async || {
        let stage = Stage::with_three_complete().await;
        stage.write_past_the_first(2).await;
        stage.assert_reads(2).await;
        baton_simhost::heal_network();
        stage.until_complete(&stage.holders[0]).await;
        stage.assert_reads(2).await;
    });
}

#[test]
fn a_dead_or_frozen_server_holds_writes_up_only_for_a_moment() {
    tell(&[], async || {
        let stage = Stage::with_three_complete().await;
        stage.holders[0].stop();
        assert!(within(250, stage.write(2..3)).await.is_some());
        stage.holders[0].restart();
        stage.until_complete(&stage.holders[0]).await;
        stage.holders[1].machine.pause();
        assert!(within(250, stage.write(3..4)).await.is_some());
        assert!(within(100, stage.write(4..5)).await.is_some());
    });
}

#[test]
fn a_server_that_is_awaited_again_first_copies_what_it_has_just_missed() {
    tell(&["slices-complete-without-a-pass"], async || {
        let stage = Stage::with_three_complete().await;
        let (machine, writer) = member(&stage.roots[0]).await;
        let first = stage.isolate_the_first();
        machine.link_to(first.machine).cut_both_ways();
        let pages = Vec::from_iter(blocks().map(|id| page(id, 2)));
        machine.call(async move { writer.write_blocks(pages).await }).await.unwrap().unwrap();
        // Its last passes are still fresh when it asks to be awaited.
        pause(3000).await;
        stage.assert_reads(2).await;
    });
}

#[test]
fn a_writer_that_has_not_heard_of_an_awaited_server_is_refused() {
    tell(&["slices-await-in-the-same-generation"], async || {
        let stage = Stage::with_three_complete().await;
        stage.write_past_the_first(2).await;
        let (machine, stale) = member(&stage.roots[0]).await;
        let news = stage.roots[0].machine.link_to(machine);
        baton_simhost::heal_network();
        news.hold();
        machine.link_to(stage.holders[0].machine).cut_both_ways();
        stage.until_complete(&stage.holders[0]).await;
        stage.isolate_the_first();
        let pages = Vec::from_iter(blocks().map(|id| page(id, 3)));
        let write = machine.call(async move { stale.write_blocks(pages).await });
        let write = baton_host::spawn_task(write);
        pause(500).await;
        news.heal();
        assert_eq!(write.await, Some(Ok(())));
        pause(100).await;
        stage.assert_reads(3).await;
    });
}

#[test]
fn a_dead_writers_version_that_a_complete_server_lacks_is_not_called_stored() {
    tell(&["a-majority-is-durable"], async || {
        let stage = Stage::with_three_complete().await;
        let (machine, writer) = member(&stage.roots[0]).await;
        machine.link_to(stage.isolate_the_first().machine).cut_both_ways();
        machine.link_to(stage.roots[0].machine).hold();
        let id = BlockId(EXTENT + below(3));
        let write = machine.call(async move { writer.write_blocks(vec![page(id.0, 2)]).await });
        assert_eq!(within(3000, write).await, None);
        machine.cut_power();
        assert!(stage.is_complete(&stage.holders[0]));
        assert_eq!(stage.session.stored_versions(vec![id]).await, Ok(vec![Version(2)]));
        stage.holders[1..].iter().for_each(Holder::stop);
        let found = stage.session.read_current(id).await;
        assert!(found == Ok(page(id.0, 2)) || found == Err(Error::Outage), "{found:?}");
    });
}

#[test]
fn a_server_that_gains_a_vote_is_not_read_alone_at_once() {
    tell(&["slices-stay-complete-with-a-new-vote"], async || {
        let stage = Stage::start(3, 4).await;
        for holder in &stage.holders {
            stage.until_complete(holder).await;
        }
        stage.write(1..2).await;
        let (first, root) = (stage.holders[0].machine, stage.roots[0].machine);
        let (recording, is_recording) = (first.link_to(root), Rc::new(Cell::new(false)));
        let flag = is_recording.clone();
        baton_simhost::on_mark(move |mark| {
            if mark == "slices-record-a-pass" && Machine::current() == first && !flag.replace(true)
            {
                recording.hold();
            }
        });
        stage.drain(&stage.holders[3]).await;
        soon("its last pass has ended", || is_recording.get()).await;
        stage.isolate_the_first();
        let (map, id) = (stage.map(), stage.id(&stage.holders[0]));
        let is_arriving = |&block: &u64| {
            map.team(map.slice_of(BlockId(block)).unwrap()).unwrap().newcomer() == Some(id)
        };
        let arriving = Vec::from_iter(blocks().filter(is_arriving));
        stage.session.write_blocks(arriving.iter().map(|&id| page(id, 2)).collect()).await.unwrap();
        recording.heal();
        pause(500).await;
        for id in arriving {
            assert_eq!(stage.session.read_current(BlockId(id)).await, Ok(page(id, 2)));
        }
    });
}

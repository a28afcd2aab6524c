//! An evicted life's late writes, on a block server that has not heard of the eviction.

use baton_model::BlockId;
use baton_storage::Error;

use super::stage::{EXTENT, Holder, Stage, member, read, soon, within};
use super::tell;
use crate::rig::{Rig, evict, page, pause};

const BLOCK: u64 = EXTENT;

#[test]
fn a_write_that_arrives_after_the_eviction_is_never_stored() {
    tell(&["slices-write-without-a-permit"], async || {
        let stage = Stage::start(1, 1).await;
        let (root, server) = (stage.roots[0].machine, stage.holders[0].machine);
        let (machine, doomed) = member(&stage.roots[0]).await;
        let life = doomed.life();
        let write = |version| {
            let doomed = doomed.clone();
            machine.call(async move { doomed.write_blocks(vec![page(BLOCK, version)]).await })
        };
        assert_eq!(write(1).await, Some(Ok(())));
        root.link_to(server).hold();
        root.link_to(machine).hold();
        evict(&stage.storage, life).await;
        let late = baton_host::spawn_task(write(2));
        pause(200).await;
        root.link_to(server).heal();
        assert_eq!(late.await, Some(Err(Error::Fenced)));
        assert_eq!(read(&stage.session, BLOCK).await, Ok(1));
    });
}

#[test]
fn a_permit_on_its_way_is_void_once_a_newer_view_has_read() {
    tell(&["slices-skip-the-seal"], async || {
        let stage = Stage::start(1, 1).await;
        let (root, server) = (stage.roots[0].machine, &stage.holders[0]);
        let (machine, doomed) = member(&stage.roots[0]).await;
        let life = doomed.life();
        stage.write(1..2).await;
        // The next check-in is then the one that asks for the permit.
        pause(100).await;
        let check_ins = server.figures().unwrap().check_ins;
        soon("a check-in", || server.figures().unwrap().check_ins > check_ins).await;
        root.link_to(server.machine).hold();
        let write = machine.call(async move { doomed.write_blocks(vec![page(BLOCK, 2)]).await });
        let _write = baton_host::spawn_task(write);
        pause(100).await;
        evict(&stage.storage, life).await;
        let found = within(100, read(&stage.session, BLOCK)).await;
        assert_eq!(found, Some(Ok(1)), "a read needs no word from the root");
        root.link_to(server.machine).heal();
        pause(1000).await;
        assert_eq!(read(&stage.session, BLOCK).await, Ok(1));
    });
}

#[test]
fn a_member_of_a_copy_of_the_root_is_not_served() {
    tell(&["slices-serve-any-root"], async || {
        let stage = Stage::start(1, 2).await;
        stage.write(1..2).await;
        let copy = Rig::new("copy");
        copy.restart_on(stage.roots[0].machine.disk().image());
        // The copy admits nobody until half of the servers check in, so the other one is copied too.
        let map = stage.map();
        let team = map.team(map.slice_of(BlockId(BLOCK)).unwrap()).unwrap();
        let other = stage.holders.iter().find(|it| !team.involves(stage.id(it))).unwrap();
        Holder { root: copy.address(), ..stage.outsider() }
            .restart_on(other.machine.disk().image());
        let ((machine, stranger), (_, namesake)) =
            (member(&copy).await, member(&stage.roots[0]).await);
        assert_eq!(stranger.life(), namesake.life());
        let write = machine.call(async move { stranger.write_blocks(vec![page(BLOCK, 2)]).await });
        assert_ne!(within(5000, write).await, Some(Some(Ok(()))));
        assert_eq!(read(&stage.session, BLOCK).await, Ok(1));
    });
}

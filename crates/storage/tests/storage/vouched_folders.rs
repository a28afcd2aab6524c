//! A mirror that was rolled back without anyone's noticing, and votes because it has been vouched for.

use std::time::Duration;

use baton_host::timeout;
use baton_model::BlockId;
use baton_simhost::{DiskImage, Machine};
use baton_storage::Storage;

use crate::load::{below, passes};
use crate::rig::{Rig, Set, admit, evict, page, pause};

const LAST: u64 = 2000;
const A_WHILE: Duration = Duration::from_secs(20);

/// Copying all the blocks then takes some seconds.
fn slow_down(rig: &Rig) {
    rig.machine.disk().set_write_rate("/data/blocks".as_ref(), Some(200_000));
}

/// Only a and c get the blocks, from a life that then ends. Nobody else hears from a meanwhile, and it
/// loses power. Returns its disk from before the blocks.
async fn write_unheard(Set([a, b, c]): &Set, storage: &Storage) -> DiskImage {
    let (writer, local) = (Machine::new("writer"), a.clone());
    writer.start(1, std::future::pending());
    let former = writer.call(async move { admit(&local.connect().await).await }).await.unwrap();
    pause(1000).await;
    let (older, life) = (a.machine.disk().image(), former.life());
    let others = [Machine::current(), b.machine, c.machine];
    others.iter().for_each(|it| it.link_to(a.machine).cut_both_ways());
    writer.link_to(b.machine).cut();
    slow_down(b);
    let write =
        async move { former.write_blocks((1..=LAST).map(|id| page(id, 7)).collect()).await };
    writer.call(write).await.unwrap().unwrap();
    [writer, a.machine].into_iter().for_each(Machine::cut_power);
    evict(storage, life).await;
    others.iter().for_each(|&it| a.machine.link_to(it).reset_connections());
    older
}

#[test]
fn a_folder_that_was_rolled_back_at_a_cold_start_hides_no_write_when_another_mirror_dies() {
    let story = || async {
        let (set, storage) = Set::start().await;
        let (older, [a, b, c]) = (write_unheard(&set, &storage).await, &set.0);
        drop(storage);
        [b.machine, c.machine].into_iter().for_each(Machine::cut_power);
        baton_simhost::heal_network();
        b.machine.disk().set_write_rate("/data/blocks".as_ref(), None);
        a.restart_on(older);
        slow_down(a);
        [b, c].into_iter().for_each(Rig::restart);
        // A member vouches over these connections, so they must last as a node's do.
        let storage = c.connect().await;
        let member = admit(&storage).await;
        pause(below(300)).await;
        [b, c][below(2) as usize].machine.kill();
        let found = timeout(A_WHILE, member.read_newest(BlockId(LAST))).await.unwrap();
        assert_eq!(found.unwrap().page, page(LAST, 7));
    };
    assert!((0..8).all(|seed| passes(seed, None, story())));
}

/// Starts a on its older disk, and the `restarted` mirrors with it. Only c has the blocks. It dies before
/// anyone has copied them all, which leaves a and b.
async fn lose_the_only_copy(restarted: &[usize], b_cut_off_after: Option<u64>) {
    let (set, storage) = Set::start().await;
    let (member, [a, b, c]) = (admit(&storage).await, &set.0);
    let older = write_unheard(&set, &storage).await;
    // c finds that b has nothing that it lacks.
    pause(1000).await;
    baton_simhost::heal_network();
    a.restart_on(older);
    slow_down(a);
    restarted.iter().for_each(|&seat| set.0[seat].restart());
    if let Some(millis) = b_cut_off_after {
        pause(millis).await;
        a.machine.link_to(b.machine).cut_both_ways();
    }
    pause(2500).await;
    c.machine.kill();
    baton_simhost::heal_network();
    let read = async || member.read_newest(BlockId(LAST)).await.map(|found| found.page);
    let found = match timeout(A_WHILE, read()).await {
        Ok(found) => found,
        Err(_) => {
            c.restart();
            read().await
        }
    };
    assert!(found == Ok(page(LAST, 7)), "a confirmed write is missed");
}

#[test]
fn a_folder_that_was_vouched_for_makes_no_majority_that_lacks_a_write() {
    for restarted in [&[][..], &[1], &[2], &[1, 2]] {
        for cut in [None, Some(0), Some(300)] {
            let story = || lose_the_only_copy(restarted, cut);
            assert!(passes(1, None, story()), "{restarted:?}, {cut:?}");
            // Without a cut, the planted bug goes wrong only if the restarts fall in a certain order.
            assert!(cut.is_none() || !passes(1, Some("mirrors-lean-on-one-helper"), story()));
        }
    }
}

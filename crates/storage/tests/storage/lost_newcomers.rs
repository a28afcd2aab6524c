//! A new mirror is lost or moved while one server grows to three.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_model::BlockId;
use baton_simhost::{Delay, DiskImage, Machine, times_reached};

use crate::load::passes;
use crate::rig::{Rig, Set, admit, in_sync, page, pause, states};

/// Stands for the moment at which the third mirror has its seat, and has yet to make its last pass.
const AS_THE_THIRD_IS_SEATED: Duration = Duration::from_millis(1);

/// The others keep their options. The loss comes `delay` after the first server has begun to grow.
async fn lose(victim: usize, moves: bool, keeps_disk: bool, delay: Duration) {
    let (first, storage, session) = Rig::with_session().await;
    session.write_blocks(vec![page(1, 1)]).await.unwrap();
    let Set(mut rigs) = Set::of([first, Rig::new("b"), Rig::new("c")]);
    rigs.iter().for_each(Rig::restart);
    while times_reached("storage-begins-to-grow") == 0 {
        pause(1).await;
    }
    sleep(delay).await;
    while delay == AS_THE_THIRD_IS_SEATED && times_reached("storage-mirror-rebuilds") < 2 {
        sleep(Duration::from_micros(1)).await;
    }
    rigs[victim].machine.kill();
    let disk = if keeps_disk { rigs[victim].machine.disk().image() } else { DiskImage::default() };
    if moves {
        rigs[victim] = Rig::new("moved");
    }
    Set::of(rigs.clone()).0[victim].restart_on(disk);
    let growth = async {
        session.write_blocks(vec![page(2, 1)]).await.unwrap();
        in_sync(&storage).await;
    };
    let grown = timeout(Duration::from_secs(20), growth).await;
    let ends = (rigs.each_ref().map(Rig::stopped_by), states(&storage).await);
    assert!(grown.is_ok(), "it never grows, after the loss of {victim} at {delay:?}: {ends:?}");
    rigs[0].machine.kill();
    for id in [1, 2] {
        assert_eq!(admit(&storage).await.read_block(BlockId(id)).await, Ok(page(id, 1)));
    }
}

fn at_any_time(moves: bool, keeps_disk: bool) {
    for seed in 0..120 {
        let delay = Duration::from_millis(seed / 2 * 9);
        baton_simhost::run(seed, lose(1 + seed as usize % 2, moves, keeps_disk, delay));
    }
    if !keeps_disk {
        baton_simhost::run(0, lose(1, moves, keeps_disk, AS_THE_THIRD_IS_SEATED));
    }
}

#[test]
fn a_new_mirrors_disk_can_be_replaced_during_a_growth() {
    at_any_time(false, false);
}

#[test]
fn a_new_mirror_can_be_replaced_at_another_address_during_a_growth() {
    assert!(!passes(0, Some("new-mirrors-cannot-move"), lose(2, true, false, Duration::ZERO)));
    at_any_time(true, false);
}

#[test]
fn a_new_mirror_can_move_with_its_folder_during_a_growth() {
    at_any_time(true, true);
}

/// The second mirror's disk is lost `delay` after the third has begun to claim its seat. Meanwhile a
/// member reaches only those two. Returns how many writes they confirmed.
async fn lose_the_second_amid_writes(delay: Duration) -> u64 {
    let (first, storage, session) = Rig::with_session().await;
    let Set(rigs) = Set::of([first, Rig::new("b"), Rig::new("c")]);
    rigs.iter().for_each(Rig::restart);
    let (confirmed, is_over) = (Cell::new(0), Cell::new(false));
    let writes = async {
        while !is_over.get() {
            session.write_blocks(vec![page(confirmed.get() + 1, 1)]).await.unwrap();
            confirmed.update(|count| count + 1);
        }
    };
    let loss = async {
        while times_reached("storage-adds-the-third-seat") == 0 {
            sleep(Duration::from_micros(20)).await;
        }
        let (before, link) = (confirmed.get(), Machine::current().link_to(rigs[0].machine));
        link.cut();
        // That draws out the third mirror's claim and its last pass.
        rigs[1].machine.link_to(rigs[2].machine).set_delay(Delay::micros(20_000, 20_000));
        sleep(delay).await;
        rigs[1].restart_on(DiskImage::default());
        let without_the_first = (confirmed.get() - before).saturating_sub(1);
        link.heal();
        is_over.set(true);
        in_sync(&storage).await;
        without_the_first
    };
    let grown = timeout(Duration::from_secs(30), futures::future::join(writes, loss)).await;
    let ((), without_the_first) = grown.expect("it never grows");
    rigs[2].machine.kill();
    for id in 1..=confirmed.get() {
        assert_eq!(session.read_block(BlockId(id)).await, Ok(page(id, 1)));
    }
    without_the_first
}

#[test]
fn what_the_two_new_mirrors_have_confirmed_outlives_the_second() {
    let story = |step| lose_the_second_amid_writes(Duration::from_millis(3 * step));
    let confirmed: u64 = (0..50).map(|step| baton_simhost::run(step, story(step))).sum();
    assert!(confirmed > 0);
    assert!(!passes(0, Some("third-mirror-needs-the-second"), async move { _ = story(2).await }));
}

/// A second server sets out for the third seat `delay` after the growth has begun, while the first still runs.
async fn two_want_the_third_seat(delay: Duration) {
    let (first, storage, session) = Rig::with_session().await;
    let Set(rigs) = Set::of([first, Rig::new("b"), Rig::new("c")]);
    let Set([.., rival]) = Set::of([rigs[0].clone(), rigs[1].clone(), Rig::new("rival")]);
    rigs.iter().for_each(Rig::restart);
    let (confirmed, is_over) = (Cell::new(0), Cell::new(false));
    let writes = async {
        while !is_over.get() {
            session.write_blocks(vec![page(confirmed.get() + 1, 1)]).await.unwrap();
            confirmed.update(|count| count + 1);
            pause(2).await;
        }
    };
    let rivalry = async {
        while times_reached("storage-begins-to-grow") == 0 {
            pause(1).await;
        }
        // The member reaches only the new mirrors for a while, and each rival hears late of the other.
        let link = Machine::current().link_to(rigs[0].machine);
        for slow in [&rigs[2], &rival] {
            rigs[1].machine.link_to(slow.machine).set_delay(Delay::micros(0, 20_000));
        }
        sleep(delay).await;
        rival.restart();
        link.cut();
        pause(1000).await;
        link.heal();
        in_sync(&storage).await;
        is_over.set(true);
    };
    let grown = timeout(Duration::from_secs(30), futures::future::join(writes, rivalry)).await;
    assert!(
        grown.is_ok(),
        "it never grows, with a rival at {delay:?}: {:?}",
        states(&storage).await
    );
    rigs[1].machine.kill();
    for id in 1..=confirmed.get() {
        assert_eq!(session.read_block(BlockId(id)).await, Ok(page(id, 1)));
    }
}

#[test]
fn two_rivals_for_the_third_seat_lose_no_write() {
    for seed in 0..60 {
        baton_simhost::run(seed, two_want_the_third_seat(Duration::from_millis(seed * 9)));
    }
}

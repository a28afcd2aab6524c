//! Three mirrors through every fault at once, with a disk lost or rolled back now and then.

use std::cell::Cell;
use std::rc::Rc;

use baton_simhost::{Delay, DiskImage, Machine};
use baton_storage::Storage;

use crate::load::{Load, below, has_epoch_between, passes, seeds};
use crate::rig::{Rig, Set, allow_floors, in_sync, pause};

async fn disturb(set: &Set, client: Machine) {
    let Rig { machine, .. } = set.0[below(3) as usize];
    let other = set.0[below(3) as usize].machine;
    let other = if other == machine { client } else { other };
    disturb_between(machine, other, || below(400)).await;
    start_the_dead(set);
}

/// A fault that loses nothing durable, and its end after some `millis`. It may leave `machine` dead.
pub async fn disturb_between(machine: Machine, other: Machine, millis: fn() -> u64) {
    let link = if below(2) == 0 { machine.link_to(other) } else { other.link_to(machine) };
    match below(9) {
        _ if !machine.is_running() => {}
        0 => machine.kill(),
        1 => machine.cut_power(),
        2 => machine.disk().cut_power_after(below(60) as u32),
        3 => link.reset_connections(),
        4 => machine.disk().set_full(true),
        5 => machine.pause(),
        6 => link.set_delay(Delay::micros(100, 30_000)),
        _ => link.hold(),
    }
    pause(millis()).await;
    link.heal();
    link.set_delay(Delay::micros(20, 200));
    machine.disk().set_full(false);
    machine.resume();
}

fn start_the_dead(set: &Set) {
    set.0.iter().filter(|rig| !rig.machine.is_running()).for_each(Rig::restart);
}

async fn settle(set: &Set, storage: &Storage) {
    while baton_host::timeout(std::time::Duration::from_secs(2), in_sync(storage)).await.is_err() {
        start_the_dead(set);
    }
}

async fn faults(set: Set, storage: Storage, is_over: Rc<Cell<bool>>) {
    let client = Machine::current();
    let storm = async || {
        for _ in 0..below(4) {
            futures::join!(disturb(&set, client), async {
                pause(below(300)).await;
                disturb(&set, client).await;
            });
        }
    };
    while !is_over.get() {
        let (victim, bystander) = (&set.0[below(3) as usize], set.0[below(3) as usize].machine);
        let (older, view) = (victim.machine.disk().image(), storage.roster().view);
        storm().await;
        settle(&set, &storage).await;
        // What a mirror misses now is on just two disks when one of them is lost.
        let links = [client.link_to(bystander), bystander.link_to(client)];
        let link = links[below(2) as usize];
        link.hold();
        pause(below(200)).await;
        let others = || set.0.iter().filter(|rig| rig.machine != victim.machine);
        let others_starts = || others().map(|rig| rig.starts.get()).sum::<u32>();
        let starts = others_starts();
        let is_emptied = below(2) == 0;
        if is_emptied {
            victim.restart_on(DiskImage::default());
            pause(below(200)).await;
            link.reset_connections();
            link.heal();
            storm().await;
        } else {
            victim.restart_on(older);
            pause(below(200)).await;
            link.heal();
        }
        settle(&set, &storage).await;
        // A mirror that restarts while another's disk is empty may have nobody to prove its folder.
        let may_need_epoch = is_emptied && others_starts() > starts;
        assert!(may_need_epoch || !has_epoch_between(&view, &storage.roster().view));
    }
}

async fn scenario() {
    let (set, storage) = Set::start().await;
    go_through_faults(set, storage).await;
}

async fn go_through_faults(set: Set, storage: Storage) {
    let is_over = Rc::new(Cell::new(false));
    let faults = baton_host::spawn_task(faults(set.clone(), storage.clone(), is_over.clone()));
    let mut load = Load::begin(&storage).await;
    load.expects_epochs = true;
    for _ in 0..8 {
        load.replace_a_life().await;
    }
    is_over.set(true);
    faults.await;
    for rig in &set.0 {
        rig.machine.cut_power();
    }
    let spare = below(3) as usize;
    (0..3).filter(|&index| index != spare).for_each(|index| set.0[index].restart());
    let restarts = baton_host::spawn_task(async move {
        loop {
            pause(3000).await;
            start_the_dead(&set);
        }
    });
    load.finish().await;
    drop(restarts);
}

#[test]
fn whatever_three_mirrors_reported_survives() {
    for seed in seeds(6) {
        assert!(passes(seed, None, scenario()), "seed {seed}");
    }
}

#[test]
fn so_it_does_when_ticks_carry_floors() {
    let scenario = async || {
        let (set, storage) = Set::start().await;
        allow_floors(&storage).await;
        go_through_faults(set, storage).await;
        assert!(baton_simhost::times_reached("storage-puts-a-slow-clock-ahead") > 0);
    };
    for seed in seeds(6) {
        assert!(passes(seed, None, async move { scenario().await }), "seed {seed}");
    }
}

#[test]
fn planted_bugs_are_caught() {
    for bug in
        ["mirrors-confirm-on-one", "mirrors-tick-without-raising", "mirrors-read-from-a-minority"]
    {
        assert!((0..40).any(|seed| !passes(seed, Some(bug), scenario())), "{bug} went unnoticed");
    }
}

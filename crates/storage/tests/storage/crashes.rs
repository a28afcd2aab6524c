//! One server through crashes, power cuts, a full disk, lost connections and evictions.

use baton_simhost::Machine;

use crate::load::{Load, below, passes, seeds};
use crate::rig::{Rig, pause};

async fn faults(rig: Rig, client: Machine) {
    loop {
        pause(below(100)).await;
        match below(6) {
            0 => rig.machine.kill(),
            1 => rig.machine.cut_power(),
            2 | 3 => rig.machine.disk().cut_power_after(below(60) as u32),
            4 => rig.machine.link_to(client).reset_connections(),
            _ => rig.machine.disk().set_full(true),
        }
        pause(below(60)).await;
        rig.machine.disk().set_full(false);
        if !rig.machine.is_running() {
            rig.restart();
            // Now and then the clients get time to notice a power cut, and to work again.
            pause(below(3) * 1500).await;
        }
    }
}

async fn scenario() {
    let rig = Rig::start();
    let storage = rig.connect().await;
    let faults = baton_host::spawn_task(faults(rig.clone(), Machine::current()));
    let mut load = Load::begin(&storage).await;
    for _ in 0..5 {
        load.replace_a_life().await;
    }
    drop(faults);
    rig.machine.disk().set_full(false);
    rig.machine.cut_power();
    rig.restart();
    load.finish().await;
}

#[test]
fn whatever_storage_reported_survives() {
    for seed in seeds(20) {
        assert!(passes(seed, None, scenario()), "seed {seed}");
    }
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [
        "rule-1-no-fence",
        "rule-2-lower-version",
        "rule-3-acknowledge-before-sync",
        "rule-3-no-torn-block-repair",
    ] {
        assert!((0..100).any(|seed| !passes(seed, Some(bug), scenario())), "{bug} went unnoticed");
    }
}

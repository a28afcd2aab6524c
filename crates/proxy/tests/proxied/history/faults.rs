//! Faults at random moments. Most begin by holding back a node's replies, so that commits are in doubt.

use baton_simhost::{Machine, heal_network};

use super::{Trouble, below};
use crate::stage::{Stage, millis};

/// Makes one fault, and repairs it.
pub async fn strike(stage: &Stage, trouble: &Trouble) {
    let first = below(3) as usize;
    let [node, second] = [first, (first + 1 + below(2) as usize) % 3].map(|it| &stage.nodes[it]);
    let (victim, proxy) = (node.machine, stage.proxy.machine);
    let lose = |count| trouble.losses.update(|it| it + count);
    let kind = below(12);
    if kind == 0 {
        node.stop().await;
        return repair(stage).await;
    }
    lose(1);
    match below(5) {
        0 => {}
        1 => stage.cluster.storage.link_to(victim).hold(),
        2 => second.machine.link_to(victim).hold(),
        _ => victim.link_to(proxy).hold(),
    }
    millis(below(60)).await;
    let kill = |machine: Machine| {
        machine.link_to(proxy).reset_connections();
        machine.kill();
    };
    match kind {
        1 | 2 => kill(victim),
        3 => victim.cut_power(),
        4 => victim.pause(),
        5 => Machine::all().filter(|&it| it != victim).for_each(|it| {
            victim.link_to(it).cut_both_ways();
        }),
        6 => {
            victim.link_to(proxy).cut_both_ways();
            millis(2500).await;
        }
        7 => victim.link_to(proxy).reset_connections(),
        // The second may be the home of the first's errands, or be resuming its sessions.
        8 | 9 => {
            lose(1);
            if kind == 8 {
                second.machine.link_to(proxy).hold_large_writes(64);
            }
            kill(victim);
            millis(below(80)).await;
            kill(second.machine);
        }
        10 => {
            lose(2);
            stage.nodes.iter().for_each(|it| kill(it.machine));
        }
        _ if trouble.logging_in.get() > 0 => {}
        _ => {
            trouble.proxy_deaths.update(|it| it + 1);
            proxy.kill();
            stage.start_proxy();
        }
    }
    millis(below(600)).await;
    repair(stage).await;
}

async fn repair(stage: &Stage) {
    heal_network();
    for (number, node) in stage.nodes.iter().enumerate() {
        if node.machine.is_paused() {
            node.machine.resume();
        } else if !node.machine.is_running() {
            stage.start_node(number);
        }
    }
    millis(1500).await;
}

//! Finds a member that only the proxy can't reach.
//!
//! Silence alone says little, since a busy node is silent too, and leaving it would abort its sessions'
//! transactions. But its kernel would still accept a connection. So the proxy dials a node that has missed a
//! beat, and leaves it only if nothing gets through while other nodes are heard.

use std::cell::Cell;
use std::io::ErrorKind;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_continuity::BEAT;
use baton_host::{planted, sleep, spawn_task};

use crate::Shared;
use crate::nodes::Node;

/// Time is counted in these, so that a pause of the proxy itself uses up only one.
const STEP: Duration = Duration::from_millis(50);
const STEPS_A_BEAT: usize = (BEAT.as_millis() / STEP.as_millis()) as usize;

/// `silence` is how long the cluster waits for a node. The proxy waits one beat longer.
pub async fn mind(shared: &Shared, node: &Arc<Node>, silence: Duration) {
    let _turn = node.counting.lock().await;
    while !node.is_lost() {
        // Each step dials anew, so that one lost packet decides nothing.
        let (is_reached, mut calls) = (Rc::new(Cell::new(false)), Vec::new());
        while is_still_quiet(shared, node).await && !is_reached.get() {
            calls.push(spawn_task(call(node.address.clone(), is_reached.clone())));
            if STEP * calls.len() as u32 >= silence {
                return shared.nodes.lose_path_to(node);
            }
        }
    }
}

/// Waits one step, and says whether this node has missed a beat while another has not.
async fn is_still_quiet(shared: &Shared, node: &Arc<Node>) -> bool {
    sleep(STEP).await;
    node.quiet_steps.fetch_add(1, Relaxed);
    let is_heard = |it: &Arc<Node>| it.is_open() && it.quiet_steps.load(Relaxed) <= STEPS_A_BEAT;
    !is_heard(node) && shared.nodes.all().iter().any(is_heard)
}

async fn call(address: String, is_reached: Rc<Cell<bool>>) {
    let error = baton_host::connect_any(&address).await.err();
    if error.is_none_or(|error| error.kind() == ErrorKind::ConnectionRefused) {
        is_reached.set(!planted!("proxy-takes-silence-for-a-cut"));
    }
}

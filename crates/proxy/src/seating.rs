//! What a session keeps of its connection to a node besides the bytes, and how long that node has to seat it.

use std::task::Context;

use baton_host::{Instant, Sleep, Task, TcpStream, sleep_until};
use baton_pgwire::Ride;
use futures::FutureExt;

use crate::link::Link;
use crate::nodes::Node;
use crate::trunks;

#[derive(Default)]
pub struct Seating {
    pub ride: Option<Ride>,
    /// For a connection of its own.
    _minding: Option<Task<()>>,
    timer: Option<Box<(Instant, Sleep)>>,
}

impl Seating {
    pub fn new(link: &Link, node: &Node, client: &TcpStream) -> Self {
        link.ride.iter().for_each(|ride| ride.carry(client));
        let minding = link.ride.is_none().then(|| trunks::mind_own(node, link.socket.clone()));
        Self { ride: link.ride.clone(), _minding: minding, timer: None }
    }

    /// If not, the task is woken then.
    pub fn is_past(&mut self, cx: &mut Context<'_>, deadline: Instant) -> bool {
        self.timer.take_if(|it| it.0 != deadline);
        let timer = self.timer.get_or_insert_with(|| Box::new((deadline, sleep_until(deadline))));
        timer.1.poll_unpin(cx).is_ready()
    }
}

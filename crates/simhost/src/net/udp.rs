//! Datagrams, which may be lost, overtaken or duplicated.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use baton_host::platform::Datagrams;

use super::ports::Binding;
use super::{Flow, Link};
use crate::timeline::Event;
use crate::world::{self, World};

/// The datagrams that a socket holds before it drops new ones.
const QUEUE_LIMIT: usize = 256;

#[derive(Clone)]
pub struct Datagram {
    link: Link,
    from_port: u16,
    to_port: u16,
    bytes: Vec<u8>,
}

impl Datagram {
    fn copy_to(self, buffer: &mut [u8]) -> (usize, SocketAddr) {
        let length = self.bytes.len().min(buffer.len());
        buffer[..length].copy_from_slice(&self.bytes[..length]);
        (length, self.link.from.address(self.from_port))
    }
}

struct Socket(Binding);

pub fn bind_udp(address: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
    let binding = world::with(|world| {
        let machine = world.binder(address)?;
        world.network.udp_sockets.bind(machine, address.port())
    })?;
    Ok(Box::new(Socket(binding)))
}

impl Datagrams for Socket {
    fn send_to(&self, bytes: &[u8], to: SocketAddr) {
        world::with(|world| {
            let Some(target) = world.machine_at(to.ip()) else { return };
            if world.network.udp_sockets.get(self.0).is_none() {
                return;
            }
            world.record(bytes);
            let link = self.0.machine.link_to(target);
            let copies = if world.random.network.u8(..) == 0 { 2 } else { 1 };
            for _ in 0..copies {
                let (from_port, to_port) = (self.0.port, to.port());
                let datagram = Datagram { link, from_port, to_port, bytes: bytes.to_vec() };
                let delay = world.transit_time(link);
                world.after(delay, Event::Datagram(datagram));
            }
        });
    }

    fn poll_recv_from(
        &self,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let datagram = world::with(|world| world.network.udp_sockets.poll(self.0, cx));
        datagram.map(|datagram| Ok(datagram.copy_to(buffer)))
    }

    fn try_recv_from(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let datagram =
            world::with(|world| world.network.udp_sockets.get(self.0)?.arrived.pop_front());
        Some(datagram?.copy_to(buffer))
    }

    fn local_addr(&self) -> SocketAddr {
        self.0.address()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        world::if_running(|world| drop(world.network.udp_sockets.unbind(self.0)));
    }
}

impl World {
    pub fn deliver_datagram(&mut self, datagram: Datagram) {
        let state = *self.network.link(datagram.link);
        let lost = state.loss_one_in > 0 && self.random.network.u32(..state.loss_one_in) == 0;
        if state.flow == Flow::Held {
            self.network.held_datagrams.push(datagram);
        } else if state.flow == Flow::Open
            && !lost
            && let Some(port) = self.network.udp_sockets.at(datagram.link.to, datagram.to_port)
            && port.arrived.len() < QUEUE_LIMIT
        {
            port.push(datagram);
        }
    }
}

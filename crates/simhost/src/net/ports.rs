//! Bound ports, each with a queue of what has arrived: connections or datagrams.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::task::{Context, Poll, Waker};

use crate::machine::Machine;
use crate::world::World;

const FIRST_FREE_PORT: u16 = 20_000;

/// One binding of a port. After its process dies, it no longer matches any port.
#[derive(Clone, Copy)]
pub struct Binding {
    pub machine: Machine,
    pub port: u16,
    serial: u64,
}

impl Binding {
    pub fn address(self) -> SocketAddr {
        self.machine.address(self.port)
    }
}

pub struct Port<T> {
    serial: u64,
    pub arrived: VecDeque<T>,
    reader: Option<Waker>,
}

impl<T> Port<T> {
    pub fn push(&mut self, item: T) {
        self.arrived.push_back(item);
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

pub struct Ports<T> {
    bound: BTreeMap<(Machine, u16), Port<T>>,
    bindings_made: u64,
}

impl<T> Default for Ports<T> {
    fn default() -> Self {
        Self { bound: BTreeMap::new(), bindings_made: 0 }
    }
}

impl World {
    /// The current machine, if its process is alive and `address` is its own.
    pub(super) fn binder(&self, address: SocketAddr) -> io::Result<Machine> {
        let machine = self.machine_at(address.ip());
        let own = machine.filter(|&machine| machine == self.machine() && !self.is_ghost());
        own.ok_or_else(|| ErrorKind::AddrNotAvailable.into())
    }
}

impl<T> Ports<T> {
    pub fn bind(&mut self, machine: Machine, port: u16) -> io::Result<Binding> {
        let mut choices = if port == 0 { FIRST_FREE_PORT..=u16::MAX } else { port..=port };
        let port = choices.find(|&port| !self.bound.contains_key(&(machine, port)));
        let port = port.ok_or(ErrorKind::AddrInUse)?;
        self.bindings_made += 1;
        let serial = self.bindings_made;
        self.bound.insert((machine, port), Port { serial, arrived: VecDeque::new(), reader: None });
        Ok(Binding { machine, port, serial })
    }

    pub fn at(&mut self, machine: Machine, port: u16) -> Option<&mut Port<T>> {
        self.bound.get_mut(&(machine, port))
    }

    pub fn get(&mut self, binding: Binding) -> Option<&mut Port<T>> {
        self.at(binding.machine, binding.port).filter(|port| port.serial == binding.serial)
    }

    pub fn poll(&mut self, binding: Binding, cx: &mut Context<'_>) -> Poll<T> {
        let Some(port) = self.get(binding) else { return Poll::Pending };
        if port.arrived.is_empty() {
            port.reader = Some(cx.waker().clone());
        }
        port.arrived.pop_front().map_or(Poll::Pending, Poll::Ready)
    }

    /// Frees the port, and returns what nobody took.
    pub fn unbind(&mut self, binding: Binding) -> VecDeque<T> {
        let Some(port) = self.get(binding) else { return VecDeque::new() };
        let left = std::mem::take(&mut port.arrived);
        self.bound.remove(&(binding.machine, binding.port));
        left
    }

    pub fn unbind_all(&mut self, machine: Machine) {
        self.bound.retain(|(owner, _), _| *owner != machine);
    }
}

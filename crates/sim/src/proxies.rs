//! The proxies, through which some clients go.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, listen, now};
use baton_proxy::{Config, HOLD_SECONDS, Proxy, Trust};
use baton_simhost::Machine;
use baton_simhost::random::{below, one_in};
use tokio::sync::Notify;

use crate::cluster::{Cluster, SQL_PORT};

pub(crate) struct ProxyMachine {
    pub machine: Machine,
    stop: Rc<Notify>,
    /// When its process began, unless that has been killed or told to stop.
    pub sound_since: Cell<Option<Instant>>,
}

impl ProxyMachine {
    pub fn new(number: usize) -> Self {
        let (stop, sound_since) = Default::default();
        Self { machine: Machine::new(&format!("proxy{number}")), stop, sound_since }
    }

    /// Its machine, for a fault that its clients' connections need not outlast.
    pub fn doomed(&self) -> Machine {
        self.sound_since.set(None);
        self.machine
    }

    /// Like `SIGTERM`.
    pub fn ask_to_stop(&self) {
        self.doomed();
        self.stop.notify_waiters();
    }
}

impl Cluster {
    /// A node or a proxy for a client to connect to. The proxies are numbered after the nodes.
    pub(crate) fn any_entrance(&self) -> usize {
        match self.proxies.len() {
            count @ 1.. if !one_in(3) => self.nodes.len() + below(count),
            _ => below(self.nodes.len()),
        }
    }

    pub(crate) fn proxy_at(&self, entrance: usize) -> Option<&ProxyMachine> {
        self.proxies.get(entrance.checked_sub(self.nodes.len())?)
    }

    pub fn proxy_machines(&self) -> Vec<Machine> {
        self.proxies.iter().map(|proxy| proxy.machine).collect()
    }

    pub fn ask_proxy_to_stop(&self, proxy: usize) {
        self.proxies[proxy].ask_to_stop();
    }

    pub fn has_proxy_served_since(&self, proxy: usize, time: Instant) -> bool {
        self.proxies[proxy].sound_since.get().is_some_and(|since| since <= time)
    }

    /// Starts those that are not running.
    pub(crate) fn start_proxies(&self) {
        for proxy in self.proxies.iter().filter(|proxy| !proxy.machine.is_running()) {
            let config = Config {
                nodes: (0..self.nodes.len())
                    .map(|node| self.sql_address(node).to_string())
                    .collect(),
                trust: Trust::in_the_network(),
                clients: Default::default(),
                hold_time: Duration::from_secs(HOLD_SECONDS),
                spreads_sessions: false,
                memory_bytes: 64 << 20,
                files: 65_536,
            };
            let (address, stop) = (proxy.machine.address(SQL_PORT), proxy.stop.clone());
            proxy.sound_since.set(Some(now()));
            proxy.machine.start(self.scenario.workers, async move {
                baton_host::spawn(crate::run::keep_connections_alive());
                let proxy = Proxy::start(listen(address).expect("the port is free"), None, config);
                stop.notified().await;
                proxy.stop(Duration::from_millis(100)).await;
            });
        }
    }
}

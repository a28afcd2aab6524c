//! The machines of the nodes and of storage, and what the clients have recorded so far.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_cache::Cache;
use baton_host::sleep;
use baton_membership::Life;
use baton_model::{BlockId, LifeId, NodeId, View};
use baton_simhost::{Link, Machine};
use baton_storage::Storage;
use tokio::sync::{Notify, SetOnce};

use crate::block_servers::BlockMachine;
use crate::checks::Violation;
use crate::history::History;
use crate::pace::Pace;
use crate::proxies::ProxyMachine;
use crate::scenario::{Scenario, Stack};
use crate::{blocks, mirrors, process, sql};

pub(crate) const PEER_PORT: u16 = 7001;
pub(crate) const SQL_PORT: u16 = 5432;
pub(crate) const POLL: Duration = Duration::from_millis(5);

/// Nodes are numbered from 0 here, and their IDs from 1.
pub struct Cluster {
    pub scenario: Scenario,
    /// The first storage machine, which is the only one unless the scenario has mirrors.
    pub storage: Machine,
    pub mirrors: RefCell<Vec<Machine>>,
    pub(crate) block_servers: RefCell<Vec<Rc<BlockMachine>>>,
    pub(crate) nodes: Vec<NodeMachine>,
    pub(crate) twin: NodeMachine,
    pub(crate) proxies: Vec<ProxyMachine>,
    pub(crate) pace: Pace,
    pub(crate) violation: SetOnce<Violation>,
    /// The commits after healing were too slow. The run goes on, so that its history is checked.
    pub(crate) lateness: Cell<Option<Violation>>,
    pub(crate) disk_has_been_full: Cell<bool>,
    /// While set, storage may stop because its folder is an older copy.
    pub folder_is_older: Cell<bool>,
    /// Storage may stop itself, because its disk has failed.
    pub(crate) disk_has_failed: Cell<bool>,
    /// A server's blocks have been harmed, and it has not been seen without damage since.
    pub may_be_rotten: Cell<bool>,
    /// Several mirrors' disks have failed to read at once.
    pub(crate) majority_was_unreadable: Cell<bool>,
    /// The server that may refuse to start, because it has lost files.
    pub lacks_files: Cell<Option<Machine>>,
    /// The mirror that has been given an older folder, until it is whole again.
    pub(crate) rolled_back: Cell<Option<Machine>>,
    /// The machines that run a copy of the database.
    pub(crate) copies: RefCell<Vec<Machine>>,
    /// A disaster has taken logs and blocks back against the rules.
    pub data_is_lost: Cell<bool>,
    /// The last life that each storage machine has saved as admitted.
    pub(crate) saved_lives: RefCell<BTreeMap<Machine, LifeId>>,
    /// The last of each session, by its key.
    pub(crate) given_up: RefCell<BTreeMap<(i32, i32), GivenUp>>,
    /// When the session of the client at each port last began to store a commit, and under which ID.
    pub(crate) last_commits: RefCell<BTreeMap<u16, (baton_host::Instant, u64)>>,
    /// The options of storage's next start.
    pub sole_survivor: Cell<bool>,
    pub accept_older: Cell<bool>,
    history: RefCell<History>,
    observer: RefCell<Option<Storage>>,
}

/// Looks into a node's process for the life that is serving.
type Probe = Box<dyn Fn() -> Option<(Arc<Life>, Cache)>>;

pub(crate) struct NodeMachine {
    pub machine: Machine,
    pub current: RefCell<Option<Probe>>,
    pub leave: Notify,
    /// The process is to be started again as soon as it has left.
    pub restart: Cell<bool>,
}

impl NodeMachine {
    fn new(name: &str) -> Self {
        Self::on(Machine::new(name))
    }

    pub fn on(machine: Machine) -> Self {
        let (current, leave, restart) = Default::default();
        Self { machine, current, leave, restart }
    }

    pub fn current(&self) -> Option<(Arc<Life>, Cache)> {
        let current = self.current.borrow().as_ref().and_then(|probe| probe());
        current.filter(|(life, _)| self.machine.is_running() && !life.is_ended())
    }
}

/// A request that a proxy did not run again, since three nodes had died under it.
#[derive(Clone, Copy)]
pub(crate) struct GivenUp {
    pub at: baton_host::Instant,
    /// The first may have been fenced before the request was sent, if the proxy had yet to hear of that.
    pub second_death: baton_host::Instant,
}

impl Cluster {
    pub(crate) fn new(scenario: Scenario) -> Rc<Self> {
        let count = if scenario.grows { 1 } else { scenario.storage_servers };
        let mirrors: Vec<_> = (0..count).map(|_| mirrors::new_machine()).collect();
        Rc::new(Self {
            storage: mirrors[0],
            mirrors: RefCell::new(mirrors),
            block_servers: RefCell::default(),
            may_be_rotten: Cell::new(false),
            majority_was_unreadable: Cell::new(false),
            lacks_files: Cell::new(None),
            rolled_back: Cell::new(None),
            saved_lives: RefCell::default(),
            given_up: RefCell::default(),
            nodes: (1..=scenario.nodes).map(|id| NodeMachine::new(&format!("node{id}"))).collect(),
            twin: NodeMachine::new("twin"),
            proxies: (1..=scenario.proxies).map(ProxyMachine::new).collect(),
            scenario,
            pace: Pace::default(),
            violation: SetOnce::new(),
            lateness: Cell::new(None),
            disk_has_been_full: Cell::new(false),
            folder_is_older: Cell::new(false),
            disk_has_failed: Cell::new(false),
            history: RefCell::default(),
            copies: RefCell::default(),
            data_is_lost: Cell::new(false),
            last_commits: RefCell::default(),
            sole_survivor: Cell::new(false),
            accept_older: Cell::new(false),
            observer: RefCell::default(),
        })
    }

    /// Starts every process, and waits until all the nodes serve.
    pub(crate) async fn boot(self: &Rc<Self>) {
        for _ in 0..self.scenario.spreading.map_or(0, |it| it.servers) {
            self.add_block_server(None);
        }
        if self.scenario.begins_at_the_first_level {
            Machine::all().for_each(|machine| machine.set_releases_ahead(-2));
            self.machines().into_iter().for_each(|node| node.set_releases_ahead(-3));
        }
        self.heal();
        if self.scenario.upgrades {
            Machine::current().set_releases_ahead(1);
        }
        self.connect_observer().await;
        self.whole().await;
    }

    /// Connects afresh, as an operator's next command would.
    pub async fn connect_observer(&self) {
        let address = self.storage_addresses().join(",");
        loop {
            sleep(POLL).await;
            if let Ok(storage) = Storage::connect(&address, &process::secret()).await {
                self.observer.replace(Some(storage));
                return;
            }
        }
    }

    pub fn disconnect_observer(&self) {
        self.observer.take();
    }

    pub fn history(&self) -> RefMut<'_, History> {
        self.history.borrow_mut()
    }

    /// Ends the run. Only the first violation counts.
    pub fn report(&self, violation: Violation) {
        let _ = self.violation.set(violation);
    }

    pub fn machine(&self, node: usize) -> Machine {
        self.nodes[node].machine
    }

    pub fn machines(&self) -> Vec<Machine> {
        self.nodes.iter().map(|node| node.machine).collect()
    }

    /// The machines of the nodes and of storage.
    pub fn servers(&self) -> Vec<Machine> {
        [self.machines(), self.storage_machines()].concat()
    }

    pub fn node_id(node: usize) -> NodeId {
        NodeId(node as u16 + 1)
    }

    pub fn peer_address(&self, node: usize) -> String {
        self.machine(node).address(PEER_PORT).to_string()
    }

    /// Of a node, or of a proxy.
    pub fn sql_address(&self, entrance: usize) -> SocketAddr {
        let proxy = self.proxy_at(entrance).map(|proxy| proxy.machine);
        proxy.unwrap_or_else(|| self.machine(entrance)).address(SQL_PORT)
    }

    /// An operator's connection to storage.
    pub fn observer(&self) -> Storage {
        self.observer.borrow().clone().expect("the cluster has booted")
    }

    pub async fn view(&self) -> Arc<View> {
        self.observer().view().await
    }

    /// The node's life and cache, if it is running and believes that it is a member.
    pub fn current(&self, node: usize) -> Option<(Arc<Life>, Cache)> {
        self.nodes[node].current()
    }

    pub async fn wait_for_view(&self, wanted: impl Fn(&View) -> bool) -> Arc<View> {
        loop {
            let view = self.view().await;
            if wanted(&view) {
                return view;
            }
            sleep(POLL).await;
        }
    }

    /// Waits until every node that is running serves, no other is a member, and every dead log has
    /// been retired.
    pub async fn whole(&self) {
        let as_it_should_be = |view: &View, node| {
            let member = view.members.iter().find(|member| member.node == Self::node_id(node));
            let life = self.current(node).map(|(life, _)| life.id());
            member.map(|member| member.life) == life
                && life.is_some() == self.machine(node).is_running()
        };
        let nodes = 0..self.nodes.len();
        self.wait_for_view(|view| {
            view.unretired.is_empty() && nodes.clone().all(|node| as_it_should_be(view, node))
        })
        .await;
    }

    /// Starts the node's process, unless one is running.
    pub fn start_node(self: &Rc<Self>, node: usize) {
        let NodeMachine { machine, current, restart, .. } = &self.nodes[node];
        restart.set(machine.is_running());
        if !machine.is_running() {
            current.take();
            self.copies.borrow_mut().retain(|copy| copy != machine);
            machine.start(self.scenario.workers, process::node(self.clone(), node));
        }
    }

    /// Starts a second process with the node's ID, on another machine, in place of any earlier one.
    pub fn start_twin(self: &Rc<Self>, node: usize) -> Machine {
        let machine = self.twin.machine;
        machine.kill();
        machine.set_releases_ahead(self.scenario.upgrades.into());
        machine.start(self.scenario.workers, process::twin(self.clone(), node));
        machine
    }

    /// Like `SIGTERM`.
    pub fn ask_to_leave(&self, node: usize) {
        self.nodes[node].restart.set(false);
        self.nodes[node].leave.notify_waiters();
    }

    /// Cuts `side` off from the other nodes, and perhaps from storage. Returns the links cut.
    pub fn partition(&self, side: &[usize], from_storage: bool) -> Vec<Link> {
        let others = (0..self.nodes.len()).filter(|node| !side.contains(node));
        let storage = self.storage_machines().into_iter().filter(|_| from_storage);
        let others = others.map(|node| self.machine(node)).chain(storage);
        let links = others
            .flat_map(|other| side.iter().map(move |&node| other.link_to(self.machine(node))));
        let links: Vec<_> = links.flat_map(|link| [link, link.reverse()]).collect();
        links.iter().for_each(|link| link.cut());
        links
    }

    /// Ends every fault, and starts whatever is not running.
    pub fn heal(self: &Rc<Self>) {
        baton_simhost::heal_network();
        Machine::all().for_each(Machine::resume);
        self.twin.machine.kill();
        self.stop_copies();
        self.mend_disks();
        self.start_storage();
        (0..self.nodes.len()).for_each(|node| self.start_node(node));
        self.start_proxies();
    }

    /// Starts the scenario's clients. They end once the pace has stopped.
    pub(crate) fn start_clients(self: &Rc<Self>) -> Vec<baton_host::Task<()>> {
        let start = |client| match self.scenario.stack {
            Stack::Sql => baton_host::spawn_task(sql::client(self.clone())),
            Stack::Blocks => baton_host::spawn_task(blocks::client(self.clone(), client)),
        };
        let crowded = self.scenario.stack == Stack::Sql && baton_simhost::random::one_in(8);
        let crowd = crowded.then(|| baton_host::spawn_task(sql::crowd(self.clone())));
        let mut clients = Vec::from_iter((0..self.scenario.clients).map(start).chain(crowd));
        if self.scenario.has_listeners {
            clients.extend((0..4).map(|_| baton_host::spawn_task(sql::listener(self.clone()))));
        }
        if self.scenario.has_subscribers {
            clients.extend((0..2).map(|_| baton_host::spawn_task(sql::subscriber(self.clone()))));
        }
        if self.scenario.has_partitions {
            clients
                .extend((0..3).map(|_| baton_host::spawn_task(sql::carry_parcels(self.clone()))));
            clients.push(baton_host::spawn_task(sql::turn_months(self.clone())));
        }
        if self.scenario.sets_clocks {
            clients.extend((0..4).map(|_| baton_host::spawn_task(sql::tell_times(self.clone()))));
            clients.push(baton_host::spawn_task(sql::set_clocks(self.clone())));
        }
        if self.scenario.has_tenants {
            clients.push(baton_host::spawn_task(sql::keep_shops(self.clone())));
        }
        if self.scenario.has_lodgers {
            clients.extend((0..3).map(|_| baton_host::spawn_task(sql::keep_notes(self.clone()))));
            clients.push(baton_host::spawn_task(sql::copy_databases(self.clone())));
        }
        clients
    }

    /// Writes the registers in one transaction on `node`, retrying until it commits.
    pub async fn write_through(self: &Rc<Self>, node: usize, keys: Range<u64>) {
        match self.scenario.stack {
            Stack::Sql => sql::write_through(self, node, keys).await,
            Stack::Blocks => blocks::write_through(self, node, keys).await,
        }
    }

    /// Has `node` write damaged blocks again, as `baton check` does.
    pub async fn mend(&self, node: usize) -> Result<Vec<BlockId>, baton_node::OperatorError> {
        let (storage, peer) = (self.observer(), self.peer_address(node));
        let damaged = storage.verify().await.expect("storage answers").damaged;
        baton_node::mend(&storage, &peer, &process::secret(), &damaged).await
    }

    /// What `baton check` would report.
    pub async fn problems(&self) -> Vec<String> {
        let stored = self.observer().verify().await;
        let mut problems = stored.map_or_else(|error| vec![error.to_string()], |all| all.problems);
        if self.scenario.stack == Stack::Sql {
            let found = baton_node::check(
                &self.observer(),
                &self.peer_address(0),
                &process::secret(),
                drop,
            )
            .await;
            problems.extend(found.map_or_else(|error| vec![error.to_string()], |all| all.problems));
        }
        problems
    }
}

//! Nodes that do nothing but stay members and send each other numbered messages, which every
//! receiver checks against rule 6.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_membership::{Channel, Config, Life, Membership, Timing};
use baton_model::{LifeId, NodeId, View, ViewNumber};
use baton_simhost::Machine;
use baton_storage::{Server, ServerConfig, Storage};
use baton_wire::Secret;
use parking_lot::Mutex;

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn secret() -> Secret {
    Secret::new("membership tests")
}

/// Runs `story` once for each seed. `SEEDS` sets how many, and `SEED` the first.
pub fn for_seeds<F: Future<Output = ()> + 'static>(story: impl Fn() -> F) {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    for seed in (number("SEED", 0)..).take(number("SEEDS", 25) as usize) {
        println!("seed {seed}");
        baton_simhost::run(seed, story());
    }
}

type Lives = Rc<RefCell<BTreeMap<Machine, Arc<Life>>>>;

pub struct Cluster {
    pub storage: Machine,
    /// Node `i` runs on `nodes[i]`.
    pub nodes: Vec<Machine>,
    pub observer: Storage,
    /// Set while the nodes are to send no messages.
    pub is_idle: Rc<Cell<bool>>,
    watchers: usize,
    lives: Lives,
}

impl Cluster {
    pub async fn new(size: usize) -> Self {
        Self::watched_by(size, size).await
    }

    pub async fn watched_by(watchers: usize, size: usize) -> Self {
        let storage = Machine::new("storage");
        start_storage(storage);
        let observer = loop {
            match Storage::connect(&storage.address(1).to_string(), &secret()).await {
                Ok(observer) => break observer,
                Err(_) => sleep(ms(10)).await,
            }
        };
        let nodes = (0..size).map(|node| Machine::new(&format!("node{node}"))).collect();
        let (is_idle, lives) = Default::default();
        let cluster = Self { storage, nodes, observer, is_idle, watchers, lives };
        cluster.repair().await;
        cluster
    }

    pub fn start(&self, node: usize) {
        self.start_on(self.nodes[node], node);
    }

    pub fn start_on(&self, machine: Machine, node: usize) {
        let (storage, peer) = (self.storage.address(1).to_string(), machine.address(2).to_string());
        let config = Config::new(NodeId(node as u16), &storage, &peer, secret());
        let config = Config { watchers: self.watchers, ..config };
        let (lives, is_idle) = (self.lives.clone(), self.is_idle.clone());
        lives.borrow_mut().remove(&machine);
        machine.start(2, async move {
            // The stories' limits are in terms of this silence.
            let config = Config { buckets: 60, timing: Timing { silence: ms(300) }, ..config };
            let membership = Membership::start(config).await.unwrap();
            loop {
                let life = membership.join().await;
                lives.borrow_mut().insert(machine, life.clone());
                chatter(&life, is_idle.clone());
                life.ended().await;
            }
        });
    }

    /// Undoes every fault, and waits until all nodes are members and stay so.
    pub async fn repair(&self) {
        baton_simhost::heal_network();
        Machine::all().for_each(Machine::resume);
        if !self.storage.is_running() {
            start_storage(self.storage);
        }
        let all: Vec<_> = (0..self.nodes.len()).collect();
        all.iter().filter(|&&node| !self.nodes[node].is_running()).for_each(|&n| self.start(n));
        let deadline = now() + ms(10_000);
        loop {
            let view = self.view();
            sleep(ms(1000)).await;
            if self.view() == view && self.serving() == all && self.members() == all {
                return;
            }
            assert!(now() < deadline, "stuck with {:?} of {:?}", self.serving(), self.members());
        }
    }

    pub fn view(&self) -> Arc<View> {
        self.observer.roster().view
    }

    pub fn members(&self) -> Vec<usize> {
        let mut nodes: Vec<_> = self.view().members.iter().map(|m| usize::from(m.node.0)).collect();
        nodes.sort_unstable();
        nodes
    }

    /// The running nodes whose life has not ended.
    pub fn serving(&self) -> Vec<usize> {
        let lives = self.lives.borrow();
        let serves = |machine: &Machine| {
            machine.is_running() && lives.get(machine).is_some_and(|life| !life.is_ended())
        };
        (0..self.nodes.len()).filter(|&node| serves(&self.nodes[node])).collect()
    }

    pub fn life(&self, node: usize) -> Arc<Life> {
        self.lives.borrow()[&self.nodes[node]].clone()
    }

    /// Waits until the members are exactly `nodes`, which must take no longer than `limit`.
    pub async fn expect_members(&self, nodes: &[usize], limit: Duration) {
        let arrival = async {
            while self.members() != nodes {
                self.observer.watch(&self.observer.roster()).await;
            }
        };
        let result = baton_host::timeout(limit, arrival).await;
        assert!(result.is_ok(), "the members are {:?}, not {nodes:?}", self.members());
    }

    pub async fn expect_no_change(&self, period: Duration) {
        let (view, serving) = (self.view().number, self.serving());
        sleep(period).await;
        assert_eq!((self.view().number, self.serving()), (view, serving));
    }

    pub fn cut_between(&self, some: &[usize], others: &[usize]) {
        for (&one, &other) in some.iter().flat_map(|one| others.iter().map(move |o| (one, o))) {
            self.nodes[one].link_to(self.nodes[other]).cut_both_ways();
        }
    }
}

pub fn start_storage(machine: Machine) {
    machine.start(1, async move {
        let config = ServerConfig::tiny("/data", machine.address(1), secret(), 512);
        let _server = Server::start(config).await.unwrap();
        std::future::pending().await
    });
}

#[derive(Default)]
struct Heard {
    view: Arc<View>,
    counts: BTreeMap<LifeId, u64>,
}

fn chatter(life: &Arc<Life>, is_idle: Rc<Cell<bool>>) {
    let heard = Arc::new(Mutex::new(Heard::default()));
    let for_views = heard.clone();
    life.on_view(move |view| {
        let last = std::mem::replace(&mut for_views.lock().view, view.clone());
        assert!(last.number < view.number);
    });
    life.on_message(Channel::Locks, move |from, bytes| {
        let (view, count): (ViewNumber, u64) = baton_wire::decode(bytes).unwrap();
        let mut heard = heard.lock();
        assert!(view <= heard.view.number, "a message came before its view");
        assert!(heard.view.has(from), "a message came from outside the view");
        let last = heard.counts.insert(from, count).unwrap_or(0);
        assert_eq!(count, last + 1, "a message was lost or repeated");
    });
    life.start();
    let sender = life.clone();
    life.spawn(async move {
        let mut counts = BTreeMap::<LifeId, u64>::new();
        loop {
            let view = sender.view();
            for to in view.lives().filter(|&to| to != sender.id() && !is_idle.get()) {
                let count = counts.entry(to).or_default();
                *count += 1;
                sender.send(to, Channel::Locks, &(view.number, *count));
            }
            let next_view = sender.wait_for_view(|next| next.number > view.number);
            let _ = baton_host::timeout(ms(25), next_view).await;
        }
    });
}

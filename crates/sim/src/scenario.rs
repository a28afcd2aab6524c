//! The shape of one run, drawn from its seed.

use std::time::Duration;

use baton_simhost::{Config, Delay};
use fastrand::Rng;

/// How much of Baton the nodes run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Stack {
    /// All of it. Clients speak the PostgreSQL protocol.
    Sql,
    /// Membership, locks, the cache and recovery. Clients change blocks directly, which is faster,
    /// and lets a story name the block that it is about.
    Blocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Faults of every kind, on top of each other. Only safety is required until they heal.
    Storm,
    /// One long fault at a time, during which the majority must go on serving.
    Outages,
    /// One long spell of a full, hung or unreadable disk at a time. No seed draws this by itself.
    BadDisks,
    /// Writers outrun the disks, and their node dies. The logs and their readers have shipped limits.
    LongLogs,
    /// The other mirrors, or all three, restart while one is being filled. No disk is rolled back.
    FillingMirrors,
}

/// What a run adds to the scenario that its seed draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    Usual,
    /// Transfers that add to a few hot balances, with audits of their sums and bounds.
    Additions,
    /// The transfers of `additions` on reservable columns, mostly statement by statement.
    Reservable,
    /// Disks that stay full, hung or unreadable.
    BadDisks,
    /// Payments through a function with an exception block, on rows that have triggers.
    Functions,
    /// Timeouts and cancels, and a bound on each client's wait once the faults have healed.
    Impatient,
    /// The death of a node whose log is near the lowest shipped bound, and a bound on each wait.
    LongLogs,
    /// Restarts and power cuts of two or three mirrors, in the midst of growths and rebuilds.
    FillingMirrors,
    /// Most clients go through proxies, as they do by themselves in one seed of four.
    Proxied,
    /// Each write sends a notification, and some clients listen.
    Notifications,
    /// Some clients keep temporary tables, and one copies and drops a database.
    Lodgers,
    /// Some clients keep shops that share nothing, and so are divided among the nodes.
    Tenants,
    /// The registers are partitioned. Other rows move between partitions that come and go, under a policy.
    Partitions,
    /// Functions and triggers, on nodes where every sort, grouping and queued trigger spills.
    Spilling,
    /// Processes go to the next release and back, and the level is raised, all amid the faults.
    Upgrade,
    /// An archive runs through the faults, and is then restored to the times of some commits.
    Archived,
    /// The same, while each write sends a notification and some clients listen.
    ArchivedNotifications,
    /// The clocks of nodes and mirrors jump, while some clients rely on the order of times.
    Clocks,
    /// A steady load makes the proxies gather their sessions, or take them from a slow node, before the faults.
    Placement,
    /// Every node keeps shadows of another's blocks, as a host's successor does, though all have clients.
    Successors,
    /// Consumers keep copies of the tables from the change feed, beside a workload that the seed draws.
    Published,
    /// A node that is slow to answer under a steady load is spared, and stays slow through the faults.
    Laggards,
}

/// The block servers that a database starts with.
#[derive(Clone, Copy, Debug)]
pub struct Spreading {
    pub servers: usize,
    pub copies: usize,
    /// Whether they are dealt into three zones. If not, each is a zone of its own.
    pub has_zones: bool,
    pub extent_blocks: u64,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub stack: Stack,
    pub host: Config,
    /// One, or three mirrors. Odd seeds have three.
    pub storage_servers: usize,
    /// Storage starts as one server, and gets its mirrors during the run.
    pub grows: bool,
    pub spreading: Option<Spreading>,
    pub nodes: usize,
    /// If there are any, most clients go through them.
    pub proxies: usize,
    pub workers: usize,
    pub block_size: usize,
    pub cache_blocks: usize,
    /// The cache may overdraw, as a shipped one of this size does. If not, users keep waiting for room.
    pub cache_overdraws: bool,
    pub lock_limit: usize,
    pub buckets: usize,
    pub checkpoint_horizon: Duration,
    pub log_limit: u64,
    /// How long a silent node goes unsuspected.
    pub silence: Duration,
    pub clients: usize,
    pub registers: u64,
    /// Half of all accesses go to this many registers.
    pub hot_registers: u64,
    /// The longest filler in a row. Rows longer than a block overflow.
    pub longest_filler: u64,
    pub changes_schema: bool,
    /// Clients send what drivers and pools add to a transaction.
    pub has_drivers: bool,
    /// Some clients time out or cancel, and after healing nobody else's wait may reach five seconds.
    pub has_impatience: bool,
    /// The registers have triggers, and many writes go through a function.
    pub has_code: bool,
    /// Statements have no memory to keep rows in.
    pub always_spills: bool,
    pub has_transfers: bool,
    pub has_reservable: bool,
    pub has_listeners: bool,
    pub has_subscribers: bool,
    pub has_lodgers: bool,
    pub has_tenants: bool,
    pub sets_clocks: bool,
    pub shifts_sessions: bool,
    pub has_laggard: bool,
    pub has_successors: bool,
    pub has_archive: bool,
    /// Once the faults have healed, storage's disks fill up under the clients, and are freed by SQL.
    pub fills_disks: bool,
    pub has_partitions: bool,
    /// The operator has the next release, and so does every machine that is added.
    pub upgrades: bool,
    /// The nodes begin with the release before that, and every other machine has the last.
    pub begins_at_the_first_level: bool,
    pub tiny_transaction_limits: bool,
    /// Older snapshots may lose their row versions.
    pub snapshot_lifetime: Duration,
    pub clock_reserve: u64,
    /// Storage keeps making its clients wait for room among the queued appends.
    pub short_append_queue: bool,
    pub weather: Weather,
    pub faults: usize,
    /// Once the run has passed, it goes on to lose data that only an operator can get past.
    pub ends_in_disaster: bool,
    /// The run goes on until this many writing transactions have been acknowledged.
    pub commits: usize,
}

fn is_slow(host: &Config) -> bool {
    host.network_delay.mean().max(host.disk_delay.mean()) > Duration::from_micros(500)
}

impl Scenario {
    pub fn draw(stack: Stack, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut pick = |choices: &[u64]| choices[rng.u32(..choices.len() as u32) as usize];
        let mut host = Config::new(seed);
        host.network_delay = Delay::micros(10, pick(&[30, 200, 200, 1000]));
        host.disk_delay = Delay::micros(20, pick(&[50, 500, 500, 3000]));
        host.stall_one_in = pick(&[0, 16, 64, 256]) as u32;
        host.stall = Delay::micros(2, pick(&[20, 200, 500]));
        host.socket_buffer = pick(&[4 << 10, 256 << 10, 256 << 10]) as usize;
        let many = 6 + seed.wrapping_mul(7) % 11;
        let nodes = pick(&[2, 2, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, many]) as usize;
        let outages = nodes > 2 && pick(&[0, 0, 0, 0, 0, 0, 0, 1]) == 1;
        // A starved run is not held to the pace, so it gets no outages, which are about the pace.
        let overdraws = seed.is_multiple_of(3) || is_slow(&host) && (outages || seed % 3 == 1);
        Self {
            storage_servers: if seed.is_multiple_of(2) { 1 } else { 3 },
            grows: seed % 14 == 7,
            spreading: None,
            short_append_queue: !is_slow(&host) && seed.is_multiple_of(5),
            cache_overdraws: stack == Stack::Sql && overdraws,
            stack,
            host,
            nodes,
            proxies: if stack == Stack::Sql {
                [0, 0, 0, 1, 0, 0, 2, 0][seed as usize % 8]
            } else {
                0
            },
            workers: pick(&[1, 2, 2, 3]) as usize,
            block_size: pick(&[512, 512, 1024, 2048]) as usize,
            cache_blocks: pick(&[16, 48, 128, 1024]) as usize,
            lock_limit: pick(&[4, 64, 1 << 20]) as usize,
            buckets: pick(&[4, 16, 16, 64]) as usize,
            checkpoint_horizon: Duration::from_millis(pick(&[20, 200, 2000, 20_000])),
            log_limit: pick(&[4 << 10, 32 << 10, 1 << 20]),
            silence: Duration::from_millis(if outages { 300 } else { pick(&[120, 300]) }),
            clients: nodes + pick(&[2, 4, 8, 16]) as usize,
            registers: pick(&[4, 16, 48, 160]),
            hot_registers: pick(&[1, 2, 4]),
            longest_filler: pick(&[1, 40, 40, 300, 3000]),
            upgrades: false,
            begins_at_the_first_level: false,
            changes_schema: pick(&[0, 0, 1]) == 1,
            has_drivers: true,
            has_impatience: false,
            has_code: false,
            always_spills: false,
            has_transfers: false,
            has_reservable: false,
            has_listeners: false,
            has_subscribers: false,
            has_lodgers: false,
            has_tenants: false,
            sets_clocks: false,
            shifts_sessions: false,
            has_laggard: false,
            has_successors: false,
            has_archive: false,
            fills_disks: false,
            has_partitions: false,
            tiny_transaction_limits: !(seed / 2).is_multiple_of(4),
            weather: if outages { Weather::Outages } else { Weather::Storm },
            faults: if outages { 2 } else { pick(&[3, 4, 6, 8, 12]) as usize },
            ends_in_disaster: seed % 5 >= 3,
            commits: 1000,
            snapshot_lifetime: Duration::from_millis(pick(&[60, 3_600_000, 3_600_000])),
            clock_reserve: pick(&[16, 512, 512, 512]),
        }
    }

    /// A plain cluster for a scripted story. Nothing is evicted or checkpointed unasked.
    pub fn story(stack: Stack, nodes: usize, seed: u64) -> Self {
        Self {
            stack,
            host: Config::new(seed),
            nodes,
            proxies: 0,
            workers: 2,
            block_size: 1024,
            cache_blocks: 4096,
            cache_overdraws: false,
            storage_servers: 1,
            spreading: None,
            grows: false,
            lock_limit: 1 << 20,
            buckets: 16,
            checkpoint_horizon: Duration::from_secs(3600),
            log_limit: 1 << 30,
            silence: Duration::from_millis(300),
            clients: nodes,
            registers: 64,
            hot_registers: 2,
            longest_filler: 1,
            upgrades: false,
            begins_at_the_first_level: false,
            changes_schema: false,
            has_drivers: false,
            has_impatience: false,
            has_code: false,
            always_spills: false,
            has_transfers: false,
            has_reservable: false,
            has_listeners: false,
            has_subscribers: false,
            has_lodgers: false,
            has_tenants: false,
            sets_clocks: false,
            shifts_sessions: false,
            has_laggard: false,
            has_successors: false,
            has_archive: false,
            fills_disks: false,
            has_partitions: false,
            tiny_transaction_limits: false,
            weather: Weather::Storm,
            faults: 0,
            ends_in_disaster: false,
            commits: 0,
            clock_reserve: 512,
            short_append_queue: false,
            snapshot_lifetime: Duration::from_secs(3600),
        }
    }

    /// A cache that is kept smaller than any shipped one, on the slowest disks or network. That
    /// gives the widest races with eviction, and misses on nearly every block of a payment.
    pub(crate) fn is_starved(&self) -> bool {
        let is_cramped = !self.cache_overdraws && self.cache_blocks <= 48;
        self.stack == Stack::Sql && is_cramped && is_slow(&self.host)
    }

    /// Whether hot rows can take the run's commits in their time. They can't if nearly every block must first
    /// evict another, or if triggers hold them across the slowest round trips. They get four times as long then.
    pub(crate) fn allows_the_pace(&self) -> bool {
        let thrashes = self.stack == Stack::Sql && !self.cache_overdraws && self.cache_blocks <= 16;
        self.is_starved() || !(thrashes || self.has_code && is_slow(&self.host))
    }

    pub fn with_workload(self, workload: Workload) -> Self {
        let single = |weather| Self {
            weather,
            faults: 1,
            grows: false,
            ends_in_disaster: false,
            ..self.clone()
        };
        match workload {
            Workload::Usual => self,
            Workload::Additions | Workload::Reservable => Self {
                has_transfers: true,
                has_reservable: workload == Workload::Reservable,
                has_impatience: self.hot_registers == 1,
                tiny_transaction_limits: true,
                ..self
            },
            Workload::BadDisks => single(Weather::BadDisks),
            Workload::Functions => Self { has_code: true, ..self },
            Workload::Notifications => {
                Self { has_listeners: true, ..self.with_proxy_and_no_disaster() }
            }
            Workload::Published => {
                use Workload::*;
                let others =
                    [Usual, Reservable, Functions, Partitions, Additions, Impatient, Notifications];
                let other = others[self.host.seed as usize % others.len()];
                Self {
                    has_subscribers: true,
                    ..self.with_workload(other).with_proxy_and_no_disaster()
                }
            }
            Workload::Clocks => Self { sets_clocks: true, ..self.with_proxy_and_no_disaster() },
            Workload::Lodgers => Self { has_lodgers: true, ..self.with_proxy_and_no_disaster() },
            Workload::Tenants => Self {
                has_tenants: true,
                tiny_transaction_limits: true,
                ..self.with_proxy_and_no_disaster()
            },
            Workload::Archived => {
                Self { has_archive: self.stack == Stack::Sql, ends_in_disaster: false, ..self }
            }
            Workload::ArchivedNotifications => {
                self.with_workload(Workload::Notifications).with_workload(Workload::Archived)
            }
            Workload::Partitions => Self {
                has_partitions: true,
                has_code: self.hot_registers > 2,
                ..self.with_proxy_and_no_disaster()
            },
            Workload::Impatient => Self { has_impatience: true, ..self },
            Workload::Proxied => Self { proxies: self.proxies.max(1), ..self },
            Workload::Placement => Self {
                shifts_sessions: true,
                nodes: self.nodes.clamp(3, 5),
                clients: self.clients.max(16),
                weather: Weather::Storm,
                ..self.with_proxy_and_no_disaster()
            },
            Workload::Laggards => Self {
                has_laggard: true,
                has_tenants: self.hot_registers > 1,
                nodes: self.nodes.clamp(3, 7),
                clients: self.clients.max(16),
                tiny_transaction_limits: true,
                weather: Weather::Storm,
                ..self.with_proxy_and_no_disaster()
            },
            Workload::Successors => {
                Self { has_successors: true, cache_blocks: self.cache_blocks.max(48), ..self }
            }
            Workload::Spilling => Self { has_code: true, always_spills: true, ..self },
            Workload::Upgrade => {
                Self { upgrades: true, weather: Weather::Storm, faults: self.faults.max(4), ..self }
            }
            Workload::LongLogs => Self {
                nodes: self.nodes.max(3),
                cache_blocks: 1 << 16,
                lock_limit: 1 << 20,
                silence: Duration::from_millis(300),
                tiny_transaction_limits: false,
                ..single(Weather::LongLogs)
            },
            Workload::FillingMirrors => Self {
                storage_servers: 3,
                grows: self.storage_servers == 1,
                faults: 2,
                ..single(Weather::FillingMirrors)
            },
        }
    }

    fn with_proxy_and_no_disaster(self) -> Self {
        Self { ends_in_disaster: false, ..self.with_workload(Workload::Proxied) }
    }

    /// Adds block servers, whose shape the seed draws too.
    pub fn spread(self) -> Self {
        let mut rng = Rng::with_seed(!self.host.seed);
        let copies = if rng.u8(..3) == 0 { 1 } else { 3 };
        let (servers, extent_blocks) = (copies + rng.u32(..4) as usize, 1 << rng.u32(1..4));
        let spreading = Spreading { servers, copies, has_zones: rng.bool(), extent_blocks };
        // A spread database refuses the overrides that get past a disaster.
        Self { spreading: Some(spreading), ends_in_disaster: false, ..self }
    }

    /// Whether each slice has a copy to spare.
    pub fn has_three_copies(&self) -> bool {
        self.spreading.is_some_and(|it| it.copies > 1)
    }

    pub fn with_bug(mut self, bug: Option<&str>) -> Self {
        self.host.planted = bug.map(str::to_owned);
        self
    }

    pub(crate) fn pick_register(&self) -> u64 {
        use baton_simhost::random::{one_in, within};
        let among = if one_in(2) { self.hot_registers } else { self.registers };
        // The hot ones are spread out, so that they do not all share a leaf.
        within(0..=among - 1) * (self.registers / among)
    }
}

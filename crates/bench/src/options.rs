//! The command line.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum};
use serde::{Deserialize, Serialize};

use crate::team::Share;

pub const DEFAULT_TIMEOUT_MS: u64 = 30_000;

#[derive(Args, Debug)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Options {
    #[command(subcommand)]
    pub(crate) mode: Option<Mode>,
    /// A postgresql:// URL. Clients are spread over its hosts. The password may be in PGPASSWORD or PGPASSWORD_FILE
    #[arg(long, required = true)]
    pub(crate) url: Option<String>,
    /// How long to run, in seconds
    #[arg(long, default_value_t = 15.0, value_parser = not_negative)]
    pub(crate) duration: f64,
    #[command(flatten)]
    pub(crate) workload: Workload,
}

#[derive(Debug, Subcommand)]
pub enum Mode {
    /// Start a cluster, inject faults under load, and measure how long clients wait
    Failover(Failover),
    /// Load a running cluster, and measure how long clients wait whenever one of its nodes fails
    Watch(Watch),
}

impl Options {
    pub(crate) fn workload(&self) -> &Workload {
        match &self.mode {
            Some(Mode::Failover(failover)) => &failover.workload,
            Some(Mode::Watch(watch)) => &watch.workload,
            None => &self.workload,
        }
    }
}

#[derive(Args, Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Size {
    /// How many accounts, and how many shipments, there are at first
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(i64).range(100..=100_000_000_000))]
    pub accounts: i64,
    /// How many ledger entries each account has at first
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(i64).range(0..=1000))]
    pub history: i64,
}

#[derive(Args, Clone, Debug)]
pub struct Workload {
    #[command(flatten)]
    pub size: Size,
    /// Drop the tables and load them again. Without this, they are loaded only if missing
    #[arg(long)]
    pub reload: bool,
    /// The tables are still as they were loaded, so the books need not be read before the run
    #[arg(long)]
    pub as_loaded: bool,
    /// Keep the books in this file from run to run, so that the tables need not be read before each
    #[arg(long, value_name = "FILE")]
    pub books: Option<PathBuf>,
    /// Leave the check to a later run with the same --books
    #[arg(long, requires = "books")]
    pub check_later: bool,
    #[arg(long, short, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    pub connections: u32,
    /// Transactions a second, each timed from when it was due [default: flat out]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Offer this many a second for a while, to see what overload does
    #[arg(long, value_name = "RATE", requires = "rate", value_parser = clap::value_parser!(u32).range(1..))]
    pub surge: Option<u32>,
    /// When the surge begins
    #[arg(long, value_name = "SECONDS", requires = "surge", default_value_t = 10.0, value_parser = not_negative)]
    pub surge_at: f64,
    /// How long it lasts
    #[arg(long, value_name = "SECONDS", requires = "surge", default_value_t = 5.0, value_parser = not_negative)]
    pub surge_for: f64,
    /// The Zipf exponent of the keys. 0 is uniform
    #[arg(long, default_value_t = 0.9, value_parser = not_negative)]
    pub skew: f64,
    /// The weights of the four kinds of transaction
    #[arg(long, default_value = "pay=60,book=5,move=10,look=25")]
    pub mix: Mix,
    #[arg(long, value_enum, default_value_t = Routing::Spread)]
    pub routing: Routing,
    /// How a payment updates its accounts
    #[arg(long, value_enum, default_value_t = Payment::Plain)]
    pub payment: Payment,
    /// Declare the balances reservable, so that additions don't wait for each other with --stepwise either
    #[arg(long)]
    pub reservable: bool,
    /// Make one account the payee of every payment
    #[arg(long)]
    pub hot_account: bool,
    /// Keep the ledger's and the shipments' IDs in time order, and not cached on each node
    #[arg(long)]
    pub ordered_ids: bool,
    /// Leave this many seconds at the start out of the figures
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0, value_parser = not_negative)]
    pub discard: f64,
    /// Which of how many client machines this is. Each runs the same command but for this
    #[arg(long, value_name = "N/OF", default_value = "1/1")]
    pub share: Share,
    /// Where the first client machine listens for the others
    #[arg(long, value_name = "HOST:PORT")]
    pub leader: Option<String>,
    /// Wait for each statement's reply, and not send a transaction as one pipeline
    #[arg(long)]
    pub stepwise: bool,
    /// Do not ask Baton for transaction IDs, without which a lost commit cannot be looked up
    #[arg(long)]
    pub no_outcomes: bool,
    /// Give up on a silent server after this many milliseconds [default: 30000, or 1000 for a freeze or a watch]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub timeout_ms: Option<u64>,
    /// [default: new for each run]
    #[arg(long)]
    pub seed: Option<u64>,
    /// The load generator's threads [default: a quarter of the cores, up to 8]
    #[arg(long)]
    pub threads: Option<usize>,
    /// Also write the results to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
}

impl Workload {
    pub fn save_json(&self, results: &impl Serialize) -> Result<()> {
        let Some(path) = &self.json else { return Ok(()) };
        std::fs::write(path, serde_json::to_vec_pretty(results)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Routing {
    /// Any client uses any key
    Spread,
    /// The clients of each host keep to their own range of keys
    ByKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Payment {
    /// It adds to each balance
    Plain,
    /// The addition has a condition on the balance
    Conditional,
    /// The update returns the new balance
    Returning,
    /// One PL/pgSQL call locks both accounts, refuses an overdraft, and stores the resulting balances
    Function,
    /// The function's statements, each awaited
    Locking,
}

impl Payment {
    pub fn stores_balances(self) -> bool {
        matches!(self, Self::Function | Self::Locking)
    }
}

/// The weights of pay, book, move and look.
#[derive(Clone, Copy, Debug)]
pub struct Mix(pub [u16; 4]);

impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut weights = [0; 4];
        for part in text.split(',') {
            let parsed = part.split_once('=').and_then(|(name, weight)| {
                let kind = ["pay", "book", "move", "look"].iter().position(|kind| *kind == name)?;
                Some((kind, weight.parse().ok()?))
            });
            let (kind, weight) = parsed.ok_or("write it like pay=60,book=5,move=10,look=25")?;
            weights[kind] = weight;
        }
        if weights == [0; 4] { Err("every weight is zero".into()) } else { Ok(Self(weights)) }
    }
}

#[derive(Args, Debug)]
pub struct Failover {
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=64))]
    pub nodes: u16,
    /// Each node's cache, such as 1GiB
    #[arg(long, value_name = "SIZE")]
    pub cache: Option<String>,
    /// How many storage servers to run: 1, or 3 mirrors
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub storage_servers: usize,
    /// Each node's threads [default: an equal share of the cores]
    #[arg(long)]
    pub node_threads: Option<usize>,
    /// A further argument for `baton node`. May be repeated
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub node_arg: Vec<String>,
    /// SQL to run on each node each time that it has joined
    #[arg(long, value_name = "SQL")]
    pub after_join: Option<String>,
    /// Keep the data and the processes' logs here, and reuse the data [default: a temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The kinds of fault, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', default_value = "kill")]
    pub faults: Vec<Fault>,
    /// How many faults of each kind. With 0, the run fails if a node is evicted
    #[arg(long, default_value_t = 10)]
    pub repeat: usize,
    /// Seconds of load before the first fault
    #[arg(long, default_value_t = 10.0, value_parser = not_negative)]
    pub warmup: f64,
    /// Seconds for which a victim stays down
    #[arg(long, default_value_t = 3.0, value_parser = not_negative)]
    pub down: f64,
    #[command(flatten)]
    pub chart: Chart,
    #[command(flatten)]
    pub workload: Workload,
}

#[derive(Args, Debug)]
pub struct Watch {
    /// A postgresql:// URL that names every node
    #[arg(long)]
    pub url: String,
    /// How long to run, in seconds
    #[arg(long, default_value_t = 60.0, value_parser = not_negative)]
    pub duration: f64,
    #[command(flatten)]
    pub chart: Chart,
    #[command(flatten)]
    pub workload: Workload,
}

#[derive(Args, Debug)]
pub struct Chart {
    /// Where to draw throughput and latency over time
    #[arg(long = "chart", value_name = "FILE", default_value = "failover.svg")]
    pub path: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL one node
    Kill,
    /// SIGSTOP one node, and wake it later
    Freeze,
    /// SIGKILL one node, and another up to 30 ms later
    DoubleKill,
    /// SIGTERM one node
    Leave,
    /// SIGKILL every storage server, and start them again at once
    KillStorage,
    /// SIGKILL one mirror
    KillMirror,
    /// SIGSTOP one mirror, and wake it later
    FreezeMirror,
    /// SIGKILL one mirror, and delete its folder
    WipeMirror,
    /// SIGKILL one node and one mirror together
    KillWithMirror,
    /// SIGKILL one node, and SIGSTOP one mirror at the same moment
    KillWithFrozenMirror,
    /// SIGKILL every process, and start them again at once
    KillAll,
    /// Whatever `baton bench watch` saw befall a node
    #[value(hide = true)]
    Outage,
}

impl Fault {
    pub(crate) fn strikes_a_mirror(self) -> bool {
        use Fault::{FreezeMirror, KillMirror, KillWithFrozenMirror, KillWithMirror, WipeMirror};
        matches!(
            self,
            KillMirror | FreezeMirror | WipeMirror | KillWithMirror | KillWithFrozenMirror
        )
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(self.to_possible_value().expect("every fault has a name").get_name())
    }
}

fn not_negative(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.0..1e9).contains(number));
    number.ok_or_else(|| "expected a number that is not negative".into())
}

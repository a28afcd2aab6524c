//! Starts a node, and gives it one life after another.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_cache::Cache;
use baton_host::{Task, timeout};
use baton_membership::{Life, Membership, Sickness};
use baton_model::{NodeId, View};
use baton_sql::Engine;
use baton_storage::{Mirror, Spread};
use baton_transactions::Database;
use baton_wire::Secret;
use futures::future::{Either, select};
use parking_lot::Mutex;

use crate::changes::{Changes, inherit_departures};
use crate::check::Pacing;
use crate::operator::Unfinished;
use crate::{http, operator, ports};

/// The default of [`Config::drain_time`].
pub const DRAIN_SECONDS: u64 = 2;
/// How long a leaving node waits for its dirty blocks to be stored. What is left after that is
/// recovered as after a crash.
const CHECKPOINT_TIME: Duration = Duration::from_secs(3);
/// How long it waits for the change feed to take its last changes.
const SEALING_TIME: Duration = Duration::from_secs(1);

/// The SQLSTATE with which each layer refuses a stored format.
const UNKNOWN_FORMAT: &str = "0A000";

pub struct Config {
    /// Its `sql` is the address at which this node serves clients.
    pub membership: baton_membership::Config,
    /// What proxies and operators are told instead, if they reach that port by another address.
    pub advertised_sql: Option<String>,
    pub http: Option<String>,
    /// The superuser's password, if this node is the one to set up a new database.
    pub first_password: Option<String>,
    pub cache: baton_cache::Config,
    pub spill: baton_sql::SpillConfig,
    pub transactions: baton_transactions::Config,
    pub clients: baton_pgwire::Config,
    /// How long open transactions get to finish when the node leaves.
    pub drain_time: Duration,
    /// A statement that takes this long is logged.
    pub slow_statement_ms: u64,
    pub audit_log: Option<baton_sql::AuditLog>,
}

impl Config {
    pub fn new(membership: baton_membership::Config) -> Self {
        let (cache, spill, transactions, clients) = Default::default();
        let drain_time = Duration::from_secs(DRAIN_SECONDS);
        Self {
            membership,
            advertised_sql: None,
            http: None,
            first_password: None,
            cache,
            spill,
            transactions,
            clients,
            drain_time,
            slow_statement_ms: baton_sql::SLOW_STATEMENT_MS,
            audit_log: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {cause}; choose another {flag} address")]
    Listen { flag: &'static str, address: String, cause: std::io::Error },
    #[error("{0}: run the release of Baton that wrote it")]
    Format(String),
    #[error(transparent)]
    WrongLevel(#[from] baton_model::WrongLevel),
    #[error(transparent)]
    Membership(#[from] baton_membership::StartError),
}

/// The layers of one life.
#[derive(Clone)]
pub struct Parts {
    pub life: Arc<Life>,
    pub cache: Cache,
    pub database: Database,
}

/// What the node's ports share.
pub(crate) struct State {
    pub engine: Arc<Engine>,
    pub secret: Secret,
    /// Set once storage has answered.
    pub membership: OnceLock<Membership>,
    pub changes: Mutex<Changes>,
    pub started: baton_host::Instant,
    pub check_pacing: Pacing,
    parts: Mutex<Option<Parts>>,
}

impl State {
    pub fn current(&self) -> Option<Parts> {
        self.parts.lock().clone()
    }

    pub fn serving(&self) -> Result<Parts, Unfinished> {
        self.current().filter(|_| self.is_serving()).ok_or(Unfinished::NotServing)
    }

    /// The newest view that this process has seen, member or not.
    pub fn view(&self) -> Arc<View> {
        self.membership.get().map(Membership::view).unwrap_or_default()
    }

    /// For those who run only once storage has answered.
    pub fn membership(&self) -> &Membership {
        self.membership.get().expect("storage has answered")
    }

    /// Empty until storage has first answered.
    pub async fn mirrors(&self) -> Vec<Mirror> {
        match self.membership.get() {
            Some(membership) => membership.storage().mirrors_with_room().await,
            None => Vec::new(),
        }
    }

    pub async fn spread(&self) -> Option<Spread> {
        self.membership.get()?.storage().spread().await
    }

    pub fn is_serving(&self) -> bool {
        self.engine.is_serving() && self.membership.get().is_some_and(Membership::is_healthy)
    }

    pub fn can_commit(&self) -> bool {
        self.is_serving()
            && self.current().is_some_and(|it| !it.life.storage().is_disk_full())
            && !self.sickness().is_some_and(Sickness::stops_commits)
    }

    pub fn lacks_room(&self) -> bool {
        self.current().is_some_and(|it| it.database.lacks_room())
    }

    pub fn sickness(&self) -> Option<Sickness> {
        self.membership.get()?.sickness()
    }

    /// Each sick node that this one hears of, with the reason.
    pub fn sick_nodes(&self) -> BTreeMap<NodeId, Sickness> {
        self.membership.get().map(Membership::sick_nodes).unwrap_or_default()
    }
}

/// Dropping it stops the node from taking new connections and new lives.
pub struct Node {
    state: Arc<State>,
    living: Task<StartError>,
    drain_time: Duration,
    _ports: Vec<Task<()>>,
}

impl Node {
    /// Takes the node's ports and waits for storage. The node then joins, and serves, by itself.
    pub async fn start(mut config: Config) -> Result<Self, StartError> {
        let (node, first_password) = (config.membership.node, config.first_password);
        let engine = Engine::new(baton_sql::Config { node, first_password, spill: config.spill });
        engine.log_statements_from(config.slow_statement_ms);
        config.audit_log.iter().for_each(|log| engine.audit_to(log.clone()));
        let secret = config.membership.secret.clone();
        config.clients.decoy_key = secret.token("unknown users");
        config.clients.ticket_key = Some(secret.for_purpose("tickets"));
        let (membership, changes, check_pacing, parts) = Default::default();
        let started = baton_host::now();
        let state = Arc::new(State {
            engine: engine.clone(),
            started,
            secret,
            membership,
            changes,
            check_pacing,
            parts,
        });

        let listener = ports::listen("--sql", &mut config.membership.sql).await?;
        config.membership.sql = config.advertised_sql.unwrap_or(config.membership.sql);
        let tls = config.clients.tls.clone();
        let mut tasks =
            vec![baton_host::spawn_task(baton_pgwire::serve(listener, engine, config.clients))];
        if let Some(address) = &mut config.http {
            let listener = ports::listen("--http", address).await?;
            tasks.push(http::start(listener, state.clone(), tls));
        }

        let membership = Membership::start(config.membership).await?;
        *state.changes.lock() = Changes::after(&membership.storage().roster().view);
        state.membership.get_or_init(|| membership);
        tasks.push(baton_host::spawn_task(operator::serve(state.clone())));
        let living = baton_host::spawn_task(live(state.clone(), config.cache, config.transactions));
        Ok(Self { state, living, drain_time: config.drain_time, _ports: tasks })
    }

    pub fn engine(&self) -> &Arc<Engine> {
        &self.state.engine
    }

    /// The layers of the present life, if the node has one.
    pub fn current(&self) -> Option<Parts> {
        self.state.current()
    }

    /// Waits until the node finds a database that it cannot read. It then takes no further life.
    pub async fn refusal(&mut self) -> StartError {
        (&mut self.living).await
    }

    /// Lets open transactions finish, stores what is dirty here, and leaves the cluster. The others
    /// then have nothing to replay, and no client is left with an unknown outcome.
    pub async fn leave(self) {
        drop(self.living);
        let Some(parts) = self.state.current() else { return };
        if !self.state.engine.drain(self.drain_time).await {
            tracing::warn!("some transactions did not finish in time, and were aborted");
        }
        if !matches!(timeout(SEALING_TIME, parts.database.hand_in_notes()).await, Ok(Ok(()))) {
            tracing::info!(
                "some changes may not be in the feed yet, and will be added by another node"
            );
        }
        if !matches!(timeout(CHECKPOINT_TIME, parts.cache.checkpoint()).await, Ok(Ok(()))) {
            tracing::info!("some blocks are not stored yet, and will be recovered from the log");
        }
        parts.life.leave().await;
    }
}

async fn live(
    state: Arc<State>,
    cache: baton_cache::Config,
    transactions: baton_transactions::Config,
) -> StartError {
    let membership = state.membership();
    loop {
        let life =
            match select(pin!(membership.join()), pin!(membership.storage().outdated())).await {
                Either::Left((life, _)) => life,
                Either::Right((error, _)) => return error.into(),
            };
        let cache = Cache::start(&life, cache.clone());
        let database = Database::start(&life, &cache, transactions.clone());
        let attachment = state.engine.attach(&life, &cache, &database);
        let (watcher, id) = (state.clone(), life.id());
        life.on_view(move |view| watcher.changes.lock().adopt(id, view, watcher.membership()));
        life.start();
        *state.parts.lock() = Some(Parts { life: life.clone(), cache, database: database.clone() });
        let heir = state.clone();
        let _inheriting = baton_host::spawn_task(async move { inherit_departures(&heir).await });
        let open = async {
            let opened = database.open().await;
            if matches!(opened, Err(baton_transactions::Error::Evicted)) {
                life.end_as_fenced();
            }
            opened.map_err(|error| {
                (matches!(error, baton_transactions::Error::Format(_)), error.to_string())
            })?;
            attachment
                .serve()
                .await
                .map_err(|error| (error.state.code() == UNKNOWN_FORMAT, error.to_string()))
        };
        match life.until_ended(open).await {
            Ok(Ok(())) => tracing::info!(life = %life.id(), "serving clients"),
            Ok(Err((is_format, error))) if is_format => {
                life.leave().await;
                return StartError::Format(error);
            }
            Ok(Err((_, error))) => life.end(format!("it could not open the database: {error}")),
            Err(_evicted) => {}
        }
        let why = life.ended().await;
        state.changes.lock().note_end(&life.view(), life.id(), why, membership);
        state.parts.lock().take();
    }
}

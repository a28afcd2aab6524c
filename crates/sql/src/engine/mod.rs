//! What a process's sessions share, and how it passes from one life of the node to the next.

mod cancels;
mod databases;
mod desertions;
mod line;
mod orphans;
mod peers;
mod pids;
mod placement;
mod registry;
mod revisions;
mod roll;
mod roster;
mod statements;
mod statistics;
mod turnstile;
mod upgrade;
mod usage;
mod waits;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use baton_cache::Cache;
use baton_catalog::{
    Access, Catalog, Directory, FIRST_DATABASE, SUPERUSER, ScramVerifier, to_sql_error,
};
use baton_host::Instant;
use baton_membership::Life;
use baton_model::{Level, NodeId};
use baton_spill::MemoryPool;
use baton_transactions::{CommitError, Database, Timeouts};
use baton_values::{Result, SqlError, SqlState, sql_error};
use parking_lot::Mutex;

pub(crate) use databases::{OpenDatabase, no_database};
pub use desertions::Desertions;
pub use line::{Line, Order, Place};
pub(crate) use peers::{Answer, Peers, Question};
pub(crate) use registry::{
    Activity, Handle, MOVING_TIME, Phase, Presence, Registry, SHOWN_QUERY_BYTES, Signal, Which,
};
pub(crate) use roster::Whereabouts;
pub(crate) use statements::{Cost, Costs, StatementKind, StatementTable, add_costs};
pub use statistics::Statistics;
pub(crate) use turnstile::Turnstile;
pub(crate) use usage::DatabaseUsage;
use usage::UsageTable;
pub use waits::Waits;
pub(crate) use waits::{Stopwatch, WaitTable};

use crate::huge::Converters;

use crate::session::receive_errands;
use crate::{CancelKey, Drain, FIRST_SUPERUSER, Session, password, system};

/// The default of [`Engine::log_statements_from`].
pub const SLOW_STATEMENT_MS: u64 = 1000;
/// How long a reset of the password waits for a transaction whose client may never end it.
const RESET_WAIT: Duration = Duration::from_secs(10);
/// How long a login waits for storage before it sends the client to another node.
const LOGIN_PATIENCE: Duration = Duration::from_secs(3);
/// A node whose transactions wait this long to start has more clients than it can serve.
const LONG_LINE: Duration = Duration::from_millis(250);
const DECOY_RETRY_PAUSE: Duration = Duration::from_secs(10);
/// How long a leaving node waits for the sessions that it has told to end.
const TERMINATION_TIME: Duration = Duration::from_secs(2);

pub struct Config {
    pub node: NodeId,
    /// Given to the first superuser, if the database is new.
    pub first_password: Option<String>,
    pub spill: baton_spill::Config,
}

/// How much room a node has for more clients.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pressure {
    Low,
    FullLink,
    /// Another client would only lengthen the others' waits.
    Overrun,
}

pub struct Engine {
    config: Config,
    service: Mutex<Option<Arc<Service>>>,
    /// It has a receiver for each connection of a proxy's session.
    partings: tokio::sync::watch::Sender<()>,
    pub(crate) draining: OnceLock<Drain>,
    pub(crate) sessions: Arc<Registry>,
    pub memory: MemoryPool,
    pub(crate) converters: Converters,
    pub(crate) waits: Arc<WaitTable>,
    pub(crate) statements: Arc<StatementTable>,
    pub(crate) usage: Arc<UsageTable>,
    slow_ms: AtomicU64,
    pub(crate) audit_log: OnceLock<crate::AuditLog>,
    /// When a transaction last had to wait long for its turn to start.
    long_line: Mutex<Option<Instant>>,
    workers: Arc<[Worker]>,
}

/// What the sessions of one worker share, so that they meet no other thread.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Worker {
    pub turnstile: Arc<Turnstile>,
    pub statistics: Mutex<Statistics>,
}

/// The parts of one life that sessions use.
pub(crate) struct Service {
    pub life: Arc<Life>,
    pub cache: Cache,
    pub database: Database,
    /// The first database's.
    catalog: Arc<Catalog>,
    open_databases: Mutex<Vec<Arc<OpenDatabase>>>,
    pub peers: Arc<Peers>,
    /// As a timestamp of SQL's.
    pub attached_at: i64,
    decoy_key: OnceLock<String>,
    clean_ups: orphans::Turns,
    /// Whether nothing that release 0.7 may have computed is left to be checked.
    code_checks: revisions::CodeChecks,
}

/// A life that answers other nodes' questions, but has no sessions yet.
pub struct Attached {
    engine: Arc<Engine>,
    service: Arc<Service>,
}

impl Engine {
    pub fn new(config: Config) -> Arc<Self> {
        Arc::new(Self {
            sessions: Arc::new(Registry::new(config.node)),
            memory: MemoryPool::new(config.spill.clone()),
            config,
            service: Mutex::default(),
            draining: OnceLock::new(),
            partings: Default::default(),
            audit_log: OnceLock::new(),
            converters: Converters::new(),
            waits: Arc::default(),
            statements: Arc::default(),
            usage: Arc::default(),
            slow_ms: SLOW_STATEMENT_MS.into(),
            long_line: Mutex::default(),
            workers: (0..baton_host::workers()).map(|_| Worker::default()).collect(),
        })
    }

    /// Call this before [`Life::start`].
    pub fn attach(
        self: &Arc<Self>,
        life: &Arc<Life>,
        cache: &Cache,
        database: &Database,
    ) -> Attached {
        let waits = self.waits.clone();
        database.meter_load_with(move || waits.total().load());
        let service = Service {
            life: life.clone(),
            cache: cache.clone(),
            database: database.clone(),
            catalog: Catalog::new(FIRST_DATABASE, system::definitions()),
            open_databases: Mutex::default(),
            decoy_key: Default::default(),
            peers: Peers::start(life, cache, database, self),
            clean_ups: orphans::Turns::default(),
            code_checks: Default::default(),
            attached_at: baton_values::timestamp_from_unix_micros(
                baton_host::wall_clock()
                    .duration_since(std::time::UNIX_EPOCH)
                    .unwrap_or_default()
                    .as_micros() as i64,
            ),
        };
        Attached { engine: self.clone(), service: Arc::new(service) }
    }

    pub fn is_serving(&self) -> bool {
        self.draining.get().is_none() && self.service().is_some()
    }

    /// The life that has sessions, if any.
    pub fn life(&self) -> Option<Arc<Life>> {
        Some(self.service()?.life.clone())
    }

    pub fn statistics(&self) -> Statistics {
        let sessions = Statistics { sessions: self.sessions.len() as u64, ..Statistics::default() };
        self.workers.iter().fold(sessions, |sum, worker| sum.plus(&worker.statistics.lock()))
    }

    /// Sets how long a statement must take to be logged.
    pub fn log_statements_from(&self, ms: u64) {
        self.slow_ms.store(ms, Ordering::Relaxed);
    }

    pub(crate) fn slow_time(&self) -> Duration {
        Duration::from_millis(self.slow_ms.load(Ordering::Relaxed))
    }

    pub fn waits(&self) -> Waits {
        self.waits.total()
    }

    /// Admits no more sessions, and ends each one between two transactions, or else after `grace`.
    /// A commit that is under way gets its answer. Says whether all ended within the grace.
    pub async fn drain(&self, grace: Duration) -> bool {
        self.draining.get_or_init(|| Drain::begin(grace));
        self.sessions.signal_all(Signal::Drain);
        let deadline = baton_host::now() + grace;
        let in_time = baton_host::timeout(grace, self.sessions.emptied()).await.is_ok();
        if !in_time {
            self.sessions.signal_all(Signal::Release);
            let _ = baton_host::timeout(TERMINATION_TIME, self.sessions.emptied()).await;
        }
        let _or_lost = baton_host::timeout_at(deadline, self.partings.closed()).await;
        in_time
    }

    /// A drain lasts, within its grace, until this is dropped.
    pub fn delay_exit(&self) -> impl Sized + use<> {
        self.partings.subscribe()
    }

    /// Cancels the statement of the session that has its seat on this node under this key.
    pub fn cancel_seat(&self, key: CancelKey) {
        self.sessions.cancel_seat(key);
    }

    /// What to check a login against. `None` if there is no such role or it has no password.
    pub async fn credentials(&self, user: &str) -> Result<Credentials> {
        let (service, directory) = self.admit().await?;
        let role = directory.role_named(user);
        let verifier = role.and_then(|role| role.password_at(service.time())).cloned();
        Ok(Credentials { verifier, role: role.map(|role| role.oid), directory })
    }

    /// The database's key for making up salts. If it has none yet, it gets `first`.
    pub async fn decoy_key(&self, first: &str) -> Result<String> {
        let service = self.service().ok_or_else(not_serving)?;
        if let Some(key) = service.decoy_key.get() {
            return Ok(key.clone());
        }
        let stored = self.for_login(service.begin().decoy_key()).await?;
        let key = stored.clone().unwrap_or_else(|| first.to_owned());
        // No log-in waits for the write, since it must work on a full disk too.
        if service.decoy_key.set(key.clone()).is_ok() && stored.is_none() {
            service.life.spawn(service.clone().keep_decoy_key(key.clone()));
        }
        Ok(key)
    }

    /// Lets the first superuser log in with this password. Returns its name, which may have changed.
    pub async fn reset_password(&self, password: &str) -> Result<String> {
        let (verifier, access) =
            (password::verifier(password).await, self.admit().await?.0.begin());
        let timeouts = Timeouts { lock: Some(RESET_WAIT), ..Timeouts::default() };
        access.transaction().connection().set_timeouts(timeouts);
        let _need = access.transaction().connection().declare_need(baton_transactions::Need::Vital);
        access.refresh().await?;
        let mut name = String::new();
        let reset = |directory: &mut Directory| {
            let superuser = directory.roles.iter_mut().find(|role| role.oid == SUPERUSER);
            let superuser = superuser.expect("the first superuser can't be dropped");
            (superuser.password, superuser.login) = (Some(verifier), true);
            superuser.valid_until = None;
            name.clone_from(&superuser.name);
            Ok(())
        };
        access.change_directory(reset).await.map_err(|error| match error.state {
            SqlState::LOCK_NOT_AVAILABLE => sql_error!(
                LOCK_NOT_AVAILABLE,
                "an open transaction has changed a role or a schema: end it, or restart its node"
            ),
            _ => error,
        })?;
        commit(&access).await.map(|()| name)
    }

    /// Opens a session for a client that has proved to be `user`, given its other startup parameters.
    /// `proved` is the verifier that it has matched, if it had to.
    pub async fn connect(
        self: &Arc<Self>,
        user: &str,
        proved: Option<&ScramVerifier>,
        client: Option<SocketAddr>,
        parameters: &[(String, String)],
    ) -> Result<Session> {
        let (service, directory) = self.admit().await?;
        // During the log-in the password may have changed, or the name passed to another role.
        let current = directory.role_named(user).and_then(|role| role.password_at(service.time()));
        if proved.is_some() && proved != current {
            return Err(sql_error!(
                INVALID_PASSWORD,
                "password authentication failed for user \"{user}\""
            ));
        }
        Session::new(self, service, &directory, user, client, parameters).await
    }

    /// Cancels the statement of a session, which may be on another node. A client takes the end of
    /// its cancel request to mean that its next statement is safe, so this waits for that node.
    pub async fn cancel(&self, key: CancelKey) {
        if !self.sessions.cancel(key)
            && let Some(service) = self.service()
        {
            service.peers.cancel(key).await;
        }
    }

    /// Says whether the proxy of the sessions with these [numbers](Session::number), which are in order,
    /// is silent. If their connections end meanwhile, it may only have been cut off.
    pub fn note_cut_off(&self, numbers: &[u64], is_cut_off: bool) {
        self.sessions.note_cut_off(|it| numbers.binary_search(&it).is_ok(), is_cut_off);
    }

    /// The [numbers](Session::number) of this node's sessions whose locks somebody wants.
    pub async fn blockers(&self) -> Vec<u64> {
        let Some(service) = self.service() else { return Vec::new() };
        service.database.blockers().await.unwrap_or_default()
    }

    pub fn pressure(&self) -> Pressure {
        if self.long_line.lock().is_some_and(|seen| seen.elapsed() < LONG_LINE) {
            Pressure::Overrun
        } else if self.service().is_some_and(|service| service.life.is_congested()) {
            Pressure::FullLink
        } else {
            Pressure::Low
        }
    }

    /// Says that a client of this worker has hung up, so long after its transaction began to wait for its turn.
    pub fn note_desertion(&self, waited: Duration) {
        self.worker().turnstile.desertions.note(waited);
    }

    pub(crate) fn note_wait_to_start(&self, waited: Duration) {
        if waited >= LONG_LINE {
            *self.long_line.lock() = Some(baton_host::now());
        }
    }

    pub(crate) fn worker(&self) -> &Worker {
        &self.workers[baton_host::worker()]
    }

    pub(crate) fn service(&self) -> Option<Arc<Service>> {
        self.service.lock().clone().filter(|service| !service.life.is_ended())
    }

    /// The life that a new session gets, and the roles as they are now,
    /// which a node that is cut off can't know (rule 17).
    pub(crate) async fn admit(&self) -> Result<(Arc<Service>, Arc<Directory>)> {
        let service = self.service().filter(|_| self.is_serving()).ok_or_else(not_serving)?;
        let read = async {
            let access = service.begin();
            access.refresh().await?;
            access.transaction().connection().confirm().await.map_err(to_sql_error)?;
            service.keep_only(&access.directory());
            Ok::<_, SqlError>(access.directory())
        };
        let directory = self.for_login(read).await?;
        Ok((service, directory))
    }

    /// Sends the client to another node unless this one can do that part of a log-in soon.
    pub(crate) async fn for_login<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        const PASSING: [SqlState; 2] = [SqlState::SERIALIZATION_FAILURE, SqlState::ADMIN_SHUTDOWN];
        match baton_host::timeout(LOGIN_PATIENCE, read).await {
            Ok(Err(error)) if !PASSING.contains(&error.state) => Err(error),
            // A drain that has begun meanwhile would miss the new session.
            Ok(Ok(found)) if self.is_serving() => Ok(found),
            _ => Err(not_serving()),
        }
    }

    /// Lets go of a life when it ends, and wakes its sessions, which end with it (rule 5).
    async fn outlive(self: Arc<Self>, life: Arc<Life>) {
        life.ended().await;
        let ended = self.service.lock().take_if(|service| Arc::ptr_eq(&service.life, &life));
        drop(ended);

        self.sessions.wake_all();
    }
}

/// What a log-in needs to know of a user, who may not exist.
pub struct Credentials {
    /// `None` if no password will do.
    pub verifier: Option<ScramVerifier>,
    role: Option<baton_values::Oid>,
    directory: Arc<Directory>,
}

impl Credentials {
    pub fn is_member(&self, group: &str) -> bool {
        // It is about no database yet, and so has no owner of one.
        let group = self.directory.role_named(group).map(|it| it.oid);
        let group = group.filter(|it| *it != baton_catalog::Predefined::DatabaseOwner.oid());
        self.role.zip(group).is_some_and(|(role, group)| self.directory.is_member(role, group))
    }
}

fn not_serving() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "this node is not serving as a member of the cluster now")
}

impl Service {
    /// For what all databases share, or what earlier releases have left.
    pub fn begin(&self) -> Access {
        self.begin_in(&self.catalog)
    }

    async fn keep_decoy_key(self: Arc<Self>, key: String) {
        let attempt = async || {
            let access = self.begin();
            access.keep_decoy_key(key.clone()).await?;
            commit(&access).await
        };
        while self.life.view().level < Level::SECOND || attempt().await.is_err() {
            baton_host::sleep(DECOY_RETRY_PAUSE).await;
        }
    }

    /// Gives a new database its schemas and its superuser. Nodes may race to do it.
    async fn initialize(&self, first_password: Option<&str>) -> Result<()> {
        let access = self.begin();
        access.refresh().await?;
        if !access.directory().roles.is_empty() {
            return Ok(());
        }
        let password = match first_password {
            Some(password) => Some(password::verifier(password).await),
            None => None,
        };
        let initialize = |directory: &mut Directory| {
            if directory.roles.is_empty() {
                *directory = Directory::initial(FIRST_SUPERUSER);
                directory.roles[0].password = password;
            }
            Ok(())
        };
        access.change_directory(initialize).await?;
        access.note_checked_level(self.life.view().level).await?;
        commit(&access).await
    }
}

pub(crate) async fn commit(access: &Access) -> Result<()> {
    access.transaction().commit().await.map_err(|error| match error {
        CommitError::Aborted(error) => to_sql_error(error),
        CommitError::Unknown(_) => not_serving(),
    })
}

impl Attached {
    /// Call this after [`Life::start`] and `Database::open`. Returns once sessions are admitted,
    /// which they are until the life ends.
    pub async fn serve(self) -> Result<()> {
        let Self { engine, service } = self;
        service.upgrade(&engine).await?;
        service.initialize(engine.config.first_password.as_deref()).await?;
        let life = service.life.clone();
        service.follow_up_upgrade(&engine).await?;
        for worker in baton_host::workers_for_clients() {
            let (engine, service) = (engine.clone(), service.clone());
            life.spawn_on(worker, || receive_errands(engine, service));
        }
        life.spawn(service.clone().watch_for_orphans(engine.clone()));
        life.spawn(service.clone().keep_up_feed());
        life.spawn(service.peers.clone().follow_views());
        let watched = service.clone();
        life.spawn_on(baton_host::workers() - 1, || crate::analyze::keep_fresh(watched));
        *engine.service.lock() = Some(service);
        baton_host::spawn(engine.outlive(life));
        Ok(())
    }
}

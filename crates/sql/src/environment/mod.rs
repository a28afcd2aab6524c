//! What a running statement sees of its session and of the node's current life.

mod activity;
mod clock;
mod declaring;
mod functions;
mod guests;
mod listings;
mod modes;
mod notices;
mod notifications;
mod sequences;
mod sessions;
mod snapshots;
mod spilling;
mod state;
mod temporaries;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use baton_catalog::{
    Access, Database, Directory, Identity, OrSqlError, Relation, SUPERUSER, Viewpoint,
};
use baton_query::{DeferredChecks, Firing, Invocation, SessionFunction, Set};
use baton_syntax::SettingScope;
use baton_transactions::{Connection, Isolation, Statement, Transaction};
use baton_values::{Context, EnumType, Oid, Result, SqlError, TimeZone, Type, Value, sql_error};
use futures::future::{LocalBoxFuture, ready};
use futures::stream::{LocalBoxStream, once};
use futures::{FutureExt, StreamExt};

pub(crate) use declaring::declare_functions;
pub(crate) use notifications::{ChannelChange, NotificationMark, Notifications};
pub(crate) use snapshots::Exported;
pub(crate) use state::{Drawn, Local, SessionState};

use crate::code::Frames;
use crate::engine::{OpenDatabase, Service};
use crate::replication;
use crate::runner::Runner;
use crate::settings::{Settings, Values};
use crate::system::{self, Listing, Names};

/// A session's connection to one life.
pub(crate) struct Environment {
    pub session: SessionState,
    pub local: Local,
    pub service: Arc<Service>,
    pub database: Arc<OpenDatabase>,
    pub temporaries: temporaries::Temporaries,
    pub connection: Connection,
    pub access: Access,
    pub deferred: DeferredChecks,
    pub frames: Frames,
    /// The last level from which some result of the transaction differs: see [`baton_values::revised`].
    pub revised: Cell<baton_model::Level>,
    shown_time: clock::ShownTime,
    pub notifications: Notifications,
    pub replication: crate::replication::Replication,
    /// How many the transaction has, with those of blocks that have handlers.
    pub savepoints: Rc<Cell<usize>>,
    /// They hold the snapshots that the transaction has exported.
    exported: RefCell<Vec<Statement>>,
    this: Weak<Self>,
    /// Set when a value is computed from the clock, the time zone or a name, and so may differ
    /// for another session or at another time.
    pub consulted: Cell<Consulted>,
    /// Whether the transaction has run a query, after which its modes are fixed.
    pub queried: Cell<bool>,
    /// Whether the transaction has called `baton_next_xact_id()`.
    pub asked_for_id: Cell<bool>,
    /// The point of view of the last statement, if that only read, and nothing has been done or
    /// received since it started.
    pub last_read: RefCell<Option<Statement>>,
    /// The enum and the position of each label that the transaction has added.
    pub new_labels: RefCell<Vec<(Oid, i64)>>,
    /// An enum whose labels the statement has needed after it was dropped.
    missing_label: Cell<Option<Oid>>,
    /// While DDL runs, the relations that cursors, portals and the statements around it are using.
    pub read_by_cursors: RefCell<Vec<Oid>>,
    /// The settings that are in force, and the definer whose role has replaced theirs.
    applied: RefCell<Option<(Rc<Values>, Option<Oid>)>>,
    listing: RefCell<Option<Arc<Listing>>>,
    listings: listings::Listings,
    /// Whether a routine has run a statement for which the outermost one's `listing` was dropped.
    owes_listing: Cell<bool>,
    /// What the transaction has read of `pg_stat_activity`.
    listed_sessions: RefCell<Option<Vec<crate::engine::Activity>>>,
    /// The running statement's last survey.
    blockers: Cell<Option<Box<crate::system::Blockers>>>,
    /// As of the transaction's one snapshot. `pg_dump` sends thousands of queries so.
    snapshots_listing: RefCell<Option<Arc<Listing>>>,
    snapshots_directory: RefCell<Option<Arc<Directory>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Consulted {
    #[default]
    Nothing,
    Session,
    Clock,
    RelationNames,
}

impl Environment {
    /// Call it in each round of a loop whose length a client decides. It ends a long turn, and fails
    /// if the statement has been cancelled or has run out of time.
    pub async fn pace(&self) -> Result<()> {
        baton_query::end_long_turn().await;
        self.connection.pace().await.or_sql()
    }

    pub fn new(
        session: SessionState,
        local: Local,
        service: Arc<Service>,
        database: Arc<OpenDatabase>,
    ) -> Rc<Self> {
        let connection = service.database.connect();
        connection.set_realm(Database::realm(database.oid));
        {
            let mut activity = local.handle.activity.lock();
            if activity.origin == 0 {
                activity.origin = connection.handle().connection();
            }
            connection.set_user(activity.role);
        }
        *local.handle.canceller.lock() = Some(connection.handle());
        let (deferred, consulted, queried, last_read, applied, listing) = Default::default();
        let notifications = Notifications::default();
        notifications.sender.set(local.handle.key.pid);
        Rc::new_cyclic(|this| Self {
            notifications,
            savepoints: Rc::default(),
            replication: Default::default(),
            exported: RefCell::default(),
            this: this.clone(),
            frames: Frames::default(),
            revised: Default::default(),
            shown_time: Default::default(),
            listings: Default::default(),
            owes_listing: Cell::new(false),
            blockers: Cell::default(),
            session,
            local,
            access: Access::new(database.catalog.clone()),
            database,
            temporaries: Default::default(),
            service,
            connection,
            deferred,
            consulted,
            queried,
            asked_for_id: Cell::default(),
            last_read,
            applied,
            listing,
            listed_sessions: RefCell::default(),
            snapshots_listing: RefCell::default(),
            snapshots_directory: RefCell::default(),
            new_labels: RefCell::default(),
            missing_label: Cell::new(None),
            read_by_cursors: RefCell::default(),
        })
    }

    /// The node's own work, such as checking an index, has none until it calls a routine.
    pub fn runner(&self) -> Rc<Runner> {
        let runner = self.frames.runner.borrow().upgrade();
        runner.unwrap_or_else(|| Runner::new(self.this.upgrade().expect("it is in use")))
    }

    pub fn begin(&self) {
        self.access.set_transaction(Some(self.connection.begin(self.session.modes().isolation)));
        self.local.transaction_time.set(self.local.statement_time.get());
        self.show_transaction();
        self.queried.set(false);
        self.asked_for_id.set(false);
        self.revised.take();
        self.frames.start_epoch();
    }

    /// Lets go of the transaction, which has committed or rolled back.
    pub fn end(&self) {
        self.access.set_transaction(None);
        self.listed_sessions.take();
        self.deferred.clear();
        self.frames.end_transaction();
        self.notifications.end_transaction(false);
        self.withdraw_snapshots();
        self.settle_temporaries();
        self.new_labels.take();
        self.missing_label.take();
        self.listing.take();
        self.blockers.take();
        self.snapshots_listing.take();
        self.snapshots_directory.take();
        self.listings.end_transaction();
        self.last_read.take();
    }

    /// Runs a client's work, so that a bug in it ends nothing else, and a cancel reaches into its functions.
    pub async fn supervise<T>(
        &self,
        work: std::pin::Pin<&mut impl Future<Output = T>>,
    ) -> Result<T, baton_host::Bug> {
        let connection = self.connection.clone();
        let interruption = Box::new(move || connection.check().or_sql());
        baton_values::meter::heeding(interruption, std::pin::pin!(baton_host::contain(work))).await
    }

    pub fn transaction(&self) -> Transaction {
        self.access.transaction()
    }

    pub fn statement(&self) -> Statement {
        self.transaction().statement()
    }

    /// Starts the clock of a statement, and brings its settings and the directory up to date.
    pub async fn start_statement(&self) -> Result<()> {
        self.apply_settings();
        self.start_clock();
        self.frames.start_epoch();
        self.last_read.take();
        self.blockers.take();
        let had_listing = self.listing.take().is_some();
        if self.frames.are_any_open() {
            self.owes_listing.update(|owes| owes || had_listing);
        } else {
            self.missing_label.take();
            self.owes_listing.set(false);
        }
        if self.access.has_changes() {
            self.snapshots_listing.take();
        }
        self.access.start_statement().await
    }

    /// Lets the running statements go on after a routine has changed settings or definitions, or has
    /// rolled some back.
    pub async fn resume_statement(&self) -> Result<()> {
        self.start_statement().await?;
        if self.owes_listing.get() {
            self.listing().await?;
        }
        Ok(())
    }

    pub fn begin_deferred_work(&self) {
        self.connection.stay();
        // A rollback to a savepoint may have changed the role and given up locks.
        self.apply_settings();
        self.frames.start_epoch();
    }

    /// For what no rollback undoes.
    pub fn require_first_run(&self, what: &str) -> Result<()> {
        if self.local.rerun.get().is_some() {
            let why = "is not repeated, since a lost node may have seen to it";
            return Err(sql_error!(SERIALIZATION_FAILURE, "{what} {why}"));
        }
        Ok(())
    }

    /// Starts the statement timeout anew. What a routine does has only the time that is left to the
    /// outermost statement.
    pub fn start_clock(&self) {
        if self.frames.are_any_open() && !baton_host::planted!("nested-statement-restarts-timeout")
        {
            return;
        }
        let limit = self.session.settings.borrow().current.statement_timeout;
        let spent = || {
            self.local.rerun.get().filter(|_| !self.local.is_rerun_shared.get()).unwrap_or_default()
        };
        self.connection.start_request(limit.map(|limit| limit.saturating_sub(spent())));
    }

    /// Above read committed, a transaction's first query takes its snapshot, whatever it reads.
    pub async fn note_query(&self, statement: &Statement) -> Result<()> {
        if !self.queried.replace(true) && self.session.modes().isolation != Isolation::ReadCommitted
        {
            Box::pin(statement.snapshot()).await.or_sql()?;
        }
        Ok(())
    }

    /// Call it before a query is planned. The transaction's one snapshot comes before any wait for a lock.
    pub async fn expect_query(&self) -> Result<()> {
        self.note_query(&self.statement()).await
    }

    /// That of a statement which starts now, unless it will take one of its own.
    pub fn next_snapshot(&self) -> Option<baton_model::Timestamp> {
        self.transaction().snapshot_if_taken()
    }

    pub fn apply_settings(&self) {
        let (current, mut applied) =
            (&self.session.settings.borrow().current, self.applied.borrow_mut());
        let definer = self.frames.definer.get();
        if !applied.as_ref().is_some_and(|it| Rc::ptr_eq(&it.0, current) && it.1 == definer) {
            let viewpoint = match definer {
                Some(role) => Arc::new(Viewpoint { role, ..(*current.viewpoint).clone() }),
                None => current.viewpoint.clone(),
            };
            if viewpoint != self.access.viewpoint() {
                self.frames.start_epoch();
            }
            self.access.set_viewpoint(viewpoint);
            self.connection.set_timeouts(current.timeouts);
            *applied = Some((current.clone(), definer));
        }
    }

    /// For the node's own work on a role's table, whose functions must compute what they do in that role's
    /// sessions. Other defaults, such as timeouts and the role, would change the work itself.
    pub fn adopt_defaults_of(&self, owner: Oid) -> Result<()> {
        const OF_VALUES: [&str; 6] = [
            "search_path",
            "TimeZone",
            "DateStyle",
            "IntervalStyle",
            "extra_float_digits",
            "bytea_output",
        ];
        let directory = self.access.directory();
        let superuser = directory.role(SUPERUSER).expect("the first superuser can't be dropped");
        let matters = |name: &str| name.contains('.') || OF_VALUES.contains(&name);
        let defaults = Vec::from_iter(directory.settings_of(owner).filter(|it| matters(&it.0)));
        let settings = Settings::new(superuser, &directory, &defaults, &[], &mut Vec::new())?;
        self.session.settings.replace(settings);
        self.frames.forget_constants();
        self.apply_settings();
        Ok(())
    }

    /// Changes a setting. `None` restores its default.
    pub fn set(&self, name: &str, value: Option<&str>, scope: SettingScope) -> Result<()> {
        replication::refuse_narrow_bound(name)?;
        if self.access.is_acting() {
            crate::settings::refuse_change_of_role(name)?;
        }
        let before = self.session.modes();
        Settings::require_right(self.access.role(), name, &self.access.directory())?;
        self.session.settings.borrow_mut().set(name, value, scope, &self.access.directory())?;
        self.apply_settings();
        self.local.handle.activity.lock().application =
            self.session.settings.borrow().get("application_name")?.1.to_owned();
        self.adopt_modes(before)
    }

    /// Call it before anything that the statement has computed is sent or kept.
    pub fn require_labels(&self) -> Result<()> {
        match self.missing_label.take() {
            Some(oid) => Err(sql_error!(UNDEFINED_OBJECT, "the enum with OID {oid} was dropped")),
            None => Ok(()),
        }
    }

    /// Whether the session's role has the rights of a predefined one.
    pub fn has_power(&self, power: baton_catalog::Predefined) -> bool {
        self.access.directory().has_power(self.access.role(), power)
    }

    pub fn require_superuser(&self, action: &str) -> Result<()> {
        if self.access.directory().is_superuser(self.access.role()) {
            return Ok(());
        }
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied to {action}"))
    }

    fn consult(&self, what: Consulted) {
        self.consulted.set(self.consulted.get().max(what));
    }
}

impl Context for Environment {
    fn time_zone(&self) -> TimeZone {
        self.consult(Consulted::Session);
        self.session.settings.borrow().current.time_zone.clone()
    }

    fn interval_style(&self) -> baton_values::IntervalStyle {
        self.consult(Consulted::Session);
        self.session.settings.borrow().current.interval_style
    }

    fn transaction_time(&self) -> i64 {
        self.consult(Consulted::Clock);
        self.show_time(self.local.transaction_time.get())
    }

    fn statement_time(&self) -> i64 {
        self.consult(Consulted::Clock);
        self.show_time(self.local.statement_time.get())
    }

    fn clock_time(&self) -> i64 {
        self.consult(Consulted::Clock);
        // The next statement must see all that was committed by this time.
        self.last_read.take();
        self.show_time(self.service.time())
    }

    fn random_u64(&self) -> u64 {
        assert!(!baton_host::planted!("a-function-panics"), "a planted bug");
        baton_host::random_u64()
    }

    fn checked_level(&self) -> baton_model::Level {
        self.service.checked_level()
    }

    fn note_revised(&self, level: baton_model::Level) {
        self.revised.update(|last| last.max(level));
    }

    fn enum_type(&self, oid: Oid) -> Option<Arc<EnumType>> {
        Some(self.access.directory().enum_type(oid)?.definition.clone())
    }

    fn row_type(&self, relation: Oid) -> Option<Arc<baton_values::RowType>> {
        self.access.known_row_type(relation)
    }

    fn note_missing_label(&self, oid: Oid) {
        self.missing_label.set(Some(oid));
    }

    fn is_label_uncommitted(&self, oid: Oid, position: i64) -> bool {
        self.new_labels.borrow().contains(&(oid, position))
    }

    fn report_of(&self, event: &str) -> Option<Vec<Vec<Value>>> {
        match &*self.frames.event.borrow() {
            Some((running, report)) if running.name() == event => Some(report.clone()),
            // Any event trigger may ask for the commands that are done.
            running => {
                (running.is_some() && event == baton_catalog::DdlEvent::End.name()).then(Vec::new)
            }
        }
    }

    fn object_name(&self, alias: Type, oid: Oid) -> Option<String> {
        if alias == Type::RegClass
            || alias.names_listed_objects()
                && oid >= baton_values::FIRST_USER_OID
                && !self.access.directory().has(oid)
        {
            self.consult(Consulted::RelationNames);
        }
        Names::new(&self.access, self.listing.borrow().as_deref()).spell(self, alias, oid)
    }

    fn partition_family(&self, relation: Oid) -> Vec<Oid> {
        self.consult(Consulted::RelationNames);
        self.listing.borrow().iter().flat_map(|it| it.partition_family(relation)).collect()
    }

    fn object_oid(&self, alias: Type, name: &str) -> Result<Oid> {
        if alias.names_listed_objects() {
            self.consult(Consulted::RelationNames);
        }
        match self.listing.borrow().as_deref() {
            listing if alias != Type::RegClass => {
                Names::new(&self.access, listing).read(alias, name)
            }
            Some(listing) => listing.read(&self.access, name),
            None => Err(SqlError::unsupported("naming a relation by regclass here")),
        }
    }
}

impl baton_query::Environment for Environment {
    fn trigger_depth(&self) -> &baton_query::TriggerDepth {
        &self.frames.triggers
    }

    fn access(&self) -> &Access {
        &self.access
    }

    fn functions(&self, name: &str) -> Vec<&'static SessionFunction> {
        Self::all_functions().filter(|function| function.name == name).collect()
    }

    fn call(
        &self,
        function: &'static SessionFunction,
        args: Vec<Value>,
    ) -> LocalBoxFuture<'_, Result<Value>> {
        // It may wait for something, whose effects the next statement must see.
        self.last_read.take();
        let among = |list: &[SessionFunction]| list.as_ptr_range().contains(&&raw const *function);
        if !guests::suits_guests(function.name, &args)
            && let Err(error) = self.require_own_session(format_args!("{}()", function.name))
        {
            return ready(Err(error)).boxed_local();
        }
        let call = if among(functions::FUNCTIONS) {
            async move { self.call_session_function(function.name, &args).await }.boxed_local()
        } else if among(sequences::FUNCTIONS) {
            async move { self.call_sequence_function(function.name, &args).await }.boxed_local()
        } else if among(replication::functions::FUNCTIONS) {
            async move { replication::functions::call(self, function.name, &args).await }
                .boxed_local()
        } else {
            async move { system::call(self, function.name, &args).await }.boxed_local()
        };
        self.confined(function, call)
    }

    fn call_routine<'a>(&'a self, call: Invocation<'a>) -> LocalBoxFuture<'a, Result<Value>> {
        self.run_routine(call).boxed_local()
    }

    fn call_for_set<'a>(&'a self, call: Invocation<'a>) -> LocalBoxFuture<'a, Result<Set>> {
        self.run_for_set(call).boxed_local()
    }

    fn call_trigger<'a>(
        &'a self,
        firing: Firing<'a>,
    ) -> LocalBoxFuture<'a, Result<Option<Vec<Value>>>> {
        self.run_trigger(firing).boxed_local()
    }

    fn next_value(
        &self,
        sequence: Oid,
        identity: Option<Identity>,
    ) -> LocalBoxFuture<'_, Result<i64>> {
        self.draw_default(sequence, identity).boxed_local()
    }

    fn permit_write(&self, table: Oid) -> Result<()> {
        self.frames.permit_write(table)
    }

    fn is_upgrading(&self) -> bool {
        self.access.is_upgrading()
    }

    fn confines_code(&self) -> bool {
        self.confining_role().is_some()
    }

    fn seems_ordered(&self, sequence: Oid) -> bool {
        matches!(self.access.last_seen(sequence), Some(Relation::Sequence(it)) if it.counter().ordered)
    }

    fn rows<'a>(
        &'a self,
        statement: &'a Statement,
        relation: &'a Relation,
        key: Option<&'a Value>,
    ) -> LocalBoxStream<'a, Result<Vec<Vec<Value>>>> {
        match relation {
            Relation::Sequence(sequence) => once(self.sequence_rows(sequence)).boxed_local(),
            _ if let Err(error) = self.require_own_session("a system table") => {
                once(ready(Err(error))).boxed_local()
            }
            _ => system::rows(self, statement, relation.oid, key),
        }
    }

    fn load_relation_names(&self) -> LocalBoxFuture<'_, Result<()>> {
        async move { self.listing().await.map(drop) }.boxed_local()
    }

    fn deferred_checks(&self) -> &DeferredChecks {
        &self.deferred
    }

    fn count_usage(&self, relation: Oid, usage: baton_query::Usage) {
        self.local.engine.usage.count(self.access.database(), relation, usage);
    }

    fn counters(&self) -> Vec<(&'static str, u64)> {
        let node = self.service.cache.statistics();
        vec![
            ("Node's Blocks Received", node.blocks_received),
            ("Node's Blocks Sent", node.blocks_sent),
            ("Node's Blocks Read", node.blocks_read),
            ("Node's Kilobytes Spilled", self.local.engine.memory.bytes_spilled() >> 10),
        ]
    }
}

//! Statements' plans: making them, checking them before each run, and sharing them.
//!
//! Thousands of sessions prepare the same few texts, and some drivers parse anew for every run. So
//! each worker keeps the texts that it has seen, parsed and planned. A shared plan is checked
//! against the catalog like any other, which covers the role and the search path too.

use std::hash::BuildHasher;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use baton_catalog::{Dependencies, Relation};
use baton_model::Level;
use baton_model::{HashMap, Timestamp, heap};
use baton_query::{Execution, Variables};
use baton_syntax::{Command, Ddl, Outline, Query, Statement};
use baton_values::meter::metered;
use baton_values::{Reshape, Result, RowType, Type, Value, quote_ident, sql_error};
use parking_lot::Mutex;

use super::habit::{Habit, Habits};
use super::reading::LiteralReading;
use crate::code::Bodies;
use crate::environment::{Consulted, Environment};

/// A worker forgets all its texts when they add up to more than this.
const CACHE_BYTES: usize = 256 << 10;
const LONGEST_CACHED: usize = 16 << 10;
/// A guess, for a tree that was parsed as a part of another.
const TREE_BYTES_PER_BYTE: usize = 16;
const WITHHELD: &str = "-- it may hold a password";

pub(crate) struct Plan {
    pub prepared: Arc<baton_query::Prepared>,
    pub dependencies: Dependencies,
    consulted: Consulted,
    checked_level: Level,
    /// As in [`Environment::revised`], for what was computed while it was made.
    revised: Level,
    pub(super) reading: Option<Box<LiteralReading>>,
    /// It reads or spells `regclass` values while it runs.
    pub names_relations: bool,
    /// A digest of what a client is told of it: its parameters and its columns.
    pub shape: u64,
    /// Planning its [`Source`] again gives the same plan, in any session and on any node, for as
    /// long as it holds. That is not so if a literal was read with the clock or the time zone, or
    /// if its parameters kept the types of an earlier plan.
    pub is_portable: bool,
    pub habit: Arc<Habit>,
    /// About how much memory it takes.
    pub bytes: usize,
}

impl Plan {
    pub async fn new(
        env: &Environment,
        query: &Query,
        types: &[Option<Type>],
    ) -> Result<Arc<Self>> {
        Self::make(env, query, types).await.map(Arc::new)
    }

    /// For a statement in a routine's body, which may have to read at its caller's `snapshot`.
    pub async fn in_body(
        env: &Environment,
        query: &Query,
        variables: &dyn Variables,
        snapshot: Option<Timestamp>,
    ) -> Result<Arc<Self>> {
        let prepare = || baton_query::prepare_in_body(env, query, variables);
        let plan = Self::record(env, query, snapshot, prepare).await?;
        heap::make_room_in_caches(plan.bytes);
        Ok(Arc::new(Self { is_portable: plan.consulted == Consulted::Nothing, ..plan }))
    }

    async fn make(env: &Environment, query: &Query, types: &[Option<Type>]) -> Result<Self> {
        Self::record(env, query, env.next_snapshot(), || baton_query::prepare(env, query, types))
            .await
    }

    /// Notes all that `prepare` takes from the catalog and the session.
    async fn record<F: Future<Output = Result<baton_query::Prepared>>>(
        env: &Environment,
        query: &Query,
        snapshot: Option<Timestamp>,
        prepare: impl Fn() -> F,
    ) -> Result<Self> {
        env.access.refresh().await?;
        let (checked_level, mut revised) = (env.service.checked_level(), Level::UNSET);
        let (prepared, dependencies, bytes) = loop {
            let had_names = env.has_listing();
            env.consulted.take();
            env.access.start_recording(snapshot);
            let earlier = env.revised.take();
            let (prepared, bytes) = heap::weighed(pin!(prepare())).await;
            revised = revised.max(env.revised.get());
            env.revised.set(revised.max(earlier));
            let dependencies = env.access.finish_recording();
            if had_names || env.consulted.get() != Consulted::RelationNames {
                break (prepared?, dependencies, bytes);
            }
            env.listing().await?;
        };
        baton_values::check_room(bytes)?;
        let names_relations = query.mentions_regclass
            || prepared.names_relations()
            || dependencies.field_types().any(Type::names_listed_objects)
            || prepared.parameters().iter().copied().any(Type::names_listed_objects)
            || prepared
                .columns()
                .unwrap_or_default()
                .iter()
                .any(|column| column.ty.names_listed_objects())
            || prepared.relations().iter().any(|relation| match relation {
                Relation::View(view) => view.mentions_regclass,
                _ => false,
            });
        let (prepared, consulted) = (Arc::new(prepared), env.consulted.get());
        let shape = shape(&prepared);
        Ok(Self {
            prepared,
            dependencies,
            consulted,
            checked_level,
            revised,
            reading: LiteralReading::of(env, consulted),
            names_relations,
            shape,
            is_portable: false,
            habit: Arc::default(),
            bytes,
        })
    }

    pub async fn without_parameters(env: &Environment, query: &Query) -> Result<Arc<Self>> {
        Self::with_only(env, query, &[]).await
    }

    /// For a query of a query string, ahead of its turn.
    pub async fn in_string(env: &Environment, source: &Source) -> Result<Arc<Self>> {
        let plan = Self::make(env, source.query().expect("only a query is planned"), &[]).await?;
        let (is_portable, habit) =
            (plan.consulted == Consulted::Nothing, env.plans().habits.of(&source.outline));
        Self { is_portable, habit, ..plan }.taking_only(0)
    }

    /// Fails if the query has more parameters than these.
    pub async fn with_only(
        env: &Environment,
        query: &Query,
        types: &[Option<Type>],
    ) -> Result<Arc<Self>> {
        Self::make(env, query, types).await?.taking_only(types.len())
    }

    /// It describes a new view's query, and must not be run.
    pub async fn for_view(env: &Environment, query: &Query) -> Result<Arc<Self>> {
        Self::record(env, query, None, || baton_query::prepare_for_view(env, query))
            .await?
            .taking_only(0)
    }

    fn taking_only(self, parameters: usize) -> Result<Arc<Self>> {
        match self.prepared.parameters().len() {
            count if count == parameters => Ok(Arc::new(self)),
            count => Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${count}")),
        }
    }

    /// Starts a run of the plan, whose locks are held.
    pub async fn start(
        self: &Arc<Self>,
        env: &Rc<Environment>,
        params: Vec<Value>,
        statement: baton_transactions::Statement,
    ) -> Result<Execution> {
        if self.prepared.writes() && env.session.modes().read_only {
            Box::pin(self.require_temporary_targets(env)).await?;
        }
        self.prepared.require_privileges()?;
        env.audit_if_nested(self);
        // DDL may have come between the making of a parameter and this run.
        if env.access.has_changes() {
            let mut typed = params.iter().zip(self.prepared.parameters());
            typed.try_for_each(|(value, ty)| RowType::require_current(&**env, value, *ty))?;
        }
        env.note_query(&statement).await?;
        self.load_names(env).await?;
        let execution = Execution::new(env.clone(), self.prepared.clone(), params, statement);
        env.frames.note_query(&execution, self);
        Ok(execution)
    }

    /// A read-only transaction may change only those.
    async fn require_temporary_targets(&self, env: &Environment) -> Result<()> {
        if !env.access.may_see_temporary() {
            return env.require_writable(self.action());
        }
        for oid in self.dependencies.targets() {
            if let Some(target) = env.access.peek_at(oid).await? {
                env.require_right_to_change(&target, self.action())?;
            }
        }
        Ok(())
    }

    /// The statements that its routines are likely to run, with their parameters.
    pub fn foresee(&self, params: &[Value]) -> Vec<(Arc<Plan>, Vec<Value>)> {
        match self.prepared.runs_code() {
            true => self.habit.footprint.foresee(self.prepared.arguments(params)),
            false => Vec::new(),
        }
    }

    pub fn is_likely_to_write(&self) -> bool {
        self.prepared.writes() || self.prepared.runs_code() && self.habit.footprint.has_writes()
    }

    /// What it does, for an error that says that it may not write.
    pub fn action(&self) -> &'static str {
        match self.prepared.command() {
            baton_query::Command::Insert => "INSERT",
            baton_query::Command::Update => "UPDATE",
            baton_query::Command::Delete => "DELETE",
            _ => "a query that locks or changes rows",
        }
    }

    /// How the composite types that it knows have changed since it was made.
    pub async fn changes_of_row_types(&self, env: &Environment) -> Result<Vec<Reshape>> {
        let mut changes = Vec::new();
        for old in self.dependencies.row_types() {
            let new = env.access.find_row_type(old.oid).await?.filter(|new| new != old);
            changes.extend(new.map(|new| Reshape { old: old.clone(), new }));
        }
        Ok(changes)
    }

    /// Lets it read and spell `regclass` values, if it does that.
    pub async fn load_names(&self, env: &Environment) -> Result<()> {
        if self.names_relations {
            Box::pin(env.listing()).await?;
        }
        Ok(())
    }

    /// Whether no client could tell this plan of a text from an earlier one, until it is checked and run.
    fn can_stand_for(&self, earlier: &Self) -> bool {
        let is_plain = |it: &Self| it.is_portable && it.dependencies.row_types().is_empty();
        is_plain(self)
            && is_plain(earlier)
            && self.shape == earlier.shape
            && self.prepared.declared_parameters() == earlier.prepared.declared_parameters()
            && self.dependencies.have_same_users(&earlier.dependencies)
    }

    /// A digest of its columns' names and types, which a prepared statement must keep.
    pub(super) fn result_type(&self) -> u64 {
        let columns = self.prepared.columns().unwrap_or_default();
        digest(&Vec::from_iter(columns.iter().map(|it| (&*it.name, it.ty, it.typmod))))
    }

    /// A digest of what its [`LiteralReading`] lasts for, if it has one.
    pub(super) fn basis(&self) -> Option<u64> {
        self.reading.as_ref().map(|_| digest(&self.dependencies.basis()))
    }

    /// Takes the plan's locks, and says whether a statement that starts now may run it.
    pub fn holds(&self, env: &Environment) -> impl Future<Output = Result<bool>> {
        self.holds_at(env, env.next_snapshot())
    }

    /// The same for one that reads at this snapshot. A plan that turned a relation's name into a
    /// constant holds no lock on that relation, so it can't know.
    pub async fn holds_at(&self, env: &Environment, snapshot: Option<Timestamp>) -> Result<bool> {
        env.revised.update(|last| last.max(self.revised));
        Ok(self.consulted != Consulted::RelationNames
            && self.checked_level == env.service.checked_level()
            && env.access.still_hold(&self.dependencies, snapshot).await?)
    }
}

/// It goes by words, since the code may build its statement as a string.
fn may_set_password(code: &str) -> bool {
    let words = || code.split(|it: char| !it.is_alphanumeric() && it != '_');
    let has = |word: &str| words().any(|it| it.eq_ignore_ascii_case(word));
    has("password") && ["role", "user", "group"].into_iter().any(has)
}

fn shape(prepared: &baton_query::Prepared) -> u64 {
    let columns = prepared.columns().map(|columns| {
        columns.iter().map(|it| (&*it.name, it.ty, it.typmod, it.origin)).collect::<Vec<_>>()
    });
    let shape = digest(&(prepared.parameters(), columns));
    // A domain decides what a parameter's text means, and which values it may have.
    let declared = prepared.declared_parameters().iter().enumerate();
    let narrowed = declared.filter(|(_, it)| it.typmod >= 0 || it.domain.is_some());
    narrowed.fold(shape, |shape, (at, it)| digest(&(shape, at, it.typmod, it.domain)))
}

pub(crate) fn digest(value: &impl serde::Serialize) -> u64 {
    let mut encoded = Vec::new();
    baton_wire::encode(value, &mut encoded);
    let digest = ring::digest::digest(&ring::digest::SHA256, &encoded);
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("32 bytes"))
}

/// The plan of some sessions' prepared statements. After DDL, the first of them to plan again replaces it
/// for all. Otherwise each would keep the plan of its last run, which is of no more use.
#[derive(Clone)]
pub(super) struct KeptPlan(Arc<Mutex<Arc<Plan>>>);

impl KeptPlan {
    fn new(plan: Arc<Plan>) -> Self {
        Self(Arc::new(plan.into()))
    }

    pub fn get(&self) -> Arc<Plan> {
        self.0.lock().clone()
    }
}

/// One statement's text with its declared parameter types, parsed.
pub(crate) struct Source {
    pub text: Arc<str>,
    pub outline: Outline,
    pub declared: Vec<Option<Type>>,
    /// `None` if the text is empty.
    pub statement: Option<Arc<Statement>>,
    /// The text of the query, if `PREPARE` made it.
    pub(super) query_text: Option<Box<str>>,
    /// About how much memory `statement` takes.
    pub(super) bytes: usize,
    /// The last plan that any session may use.
    shared: Mutex<Option<KeptPlan>>,
}

impl Source {
    fn new(text: Arc<str>, declared: Vec<Option<Type>>, statement: Option<Arc<Statement>>) -> Self {
        let (outline, shared) = Default::default();
        Self { text, outline, declared, statement, query_text: None, bytes: 0, shared }
    }

    /// One statement of a query string. Others see the whole string.
    pub fn in_string(shown: Arc<str>, statement: Statement, outline: Outline) -> Self {
        Self { outline, ..Self::new(shown, Vec::new(), Some(Arc::new(statement))) }
    }

    /// What `PREPARE` makes. Others see it by its name.
    pub fn named(
        name: &str,
        declared: Vec<Option<Type>>,
        query: Arc<Statement>,
        text: &str,
    ) -> Self {
        let shown = format!("EXECUTE {}", quote_ident(name)).into();
        let outline = Outline::of(text).unwrap_or_default();
        let bytes = text.len() * TREE_BYTES_PER_BYTE;
        Self {
            query_text: Some(text.into()),
            outline,
            bytes,
            ..Self::new(shown, declared, Some(query))
        }
    }

    /// The text that `statement` was parsed from, unless that has been withheld.
    pub(super) fn sql(&self) -> Option<&str> {
        Some(self.query_text.as_deref().unwrap_or(&self.text)).filter(|text| *text != WITHHELD)
    }

    fn has_types(&self, oids: &[u32]) -> bool {
        self.declared.iter().map(|ty| ty.map_or(0, Type::oid)).eq(oids.iter().copied())
    }

    /// What other sessions may see of a text.
    pub fn shown<'t>(text: &'t str, statements: &[Statement]) -> &'t str {
        let is_secret = |statement: &Statement| match statement {
            Statement::Ddl(ddl) => ddl.may_hold_password(),
            Statement::Command(command) => {
                matches!(&**command, Command::Do { body, .. } if may_set_password(body))
            }
            _ => false,
        };
        if statements.iter().any(is_secret) { WITHHELD } else { text }
    }

    /// The part of the statement that takes its parameters.
    pub fn query(&self) -> Option<&Query> {
        match &**self.statement.as_ref()? {
            Statement::Query(query) => Some(query),
            Statement::Command(command) => match &**command {
                Command::Declare(declare) => Some(&declare.query),
                _ => None,
            },
            Statement::Ddl(ddl) => match &**ddl {
                Ddl::CreateTable(create) => create.from_query.as_ref().map(|(_, query, _)| query),
                _ => None,
            },
            _ => None,
        }
    }

    /// Good for a guess at the blocks that the statement needs, and nothing more.
    pub fn unchecked_plan(&self) -> Option<Arc<Plan>> {
        self.shared.lock().as_ref().map(KeptPlan::get)
    }

    /// What a prepared statement holds for one of its plans.
    pub(super) fn keep(&self, plan: Arc<Plan>) -> KeptPlan {
        let shared = self.shared.lock().clone().filter(|it| Arc::ptr_eq(&it.0.lock(), &plan));
        shared.unwrap_or_else(|| KeptPlan::new(plan))
    }

    fn share(&self, plan: &Arc<Plan>) {
        match &mut *self.shared.lock() {
            Some(kept) if plan.can_stand_for(&kept.get()) => *kept.0.lock() = plan.clone(),
            shared => *shared = plan.is_portable.then(|| KeptPlan::new(plan.clone())),
        }
    }

    /// A plan that holds now, with its locks taken.
    pub async fn plan(&self, env: &Environment) -> Result<Arc<Plan>> {
        let before = self.unchecked_plan();
        if let Some(plan) = &before
            && plan.holds(env).await?
        {
            return Ok(plan.clone());
        }
        let query = self.query().expect("only a query is planned");
        let mut plan = Box::pin(Plan::make(env, query, &self.declared)).await?;
        plan.is_portable = self.query_text.is_none() && plan.consulted == Consulted::Nothing;
        // Sessions that plan at the same time end with one plan, and so learn one footprint.
        let is_newer = |it: &Arc<Plan>| before.as_ref().is_none_or(|old| !Arc::ptr_eq(old, it));
        if let Some(other) = self.unchecked_plan().filter(|it| plan.is_portable && is_newer(it))
            && other.holds(env).await?
        {
            return Ok(other);
        }
        if let Some(before) = before.filter(|it| plan.can_stand_for(it)) {
            plan.habit = before.habit.clone();
        } else if plan.prepared.parameters().is_empty() && plan.is_portable {
            plan.habit = env.plans().habits.of(&self.outline);
        }
        heap::make_room_in_caches(plan.bytes);
        let plan = Arc::new(plan);
        self.share(&plan);
        Ok(plan)
    }
}

#[derive(Default)]
pub(crate) struct PlanCache {
    /// A text may have been given several lists of types.
    sources: HashMap<Arc<str>, Vec<Arc<Source>>>,
    bytes: usize,
    pub bodies: Bodies,
    habits: Habits,
}

impl PlanCache {
    pub fn find(&self, text: &str, oids: &[u32]) -> Option<Arc<Source>> {
        self.sources.get(text)?.iter().find(|it| it.has_types(oids)).cloned()
    }

    fn add(&mut self, source: Arc<Source>) {
        let size = source.text.len() + source.declared.len() + 64;
        if self.bytes + size > CACHE_BYTES {
            (self.sources, self.bytes) = Default::default();
        }
        self.bytes += size;
        self.sources.entry(source.text.clone()).or_default().push(source);
    }
}

/// Finds the texts that a worker's cache has forgotten, for as long as some session has them prepared.
#[derive(Default)]
pub(crate) struct SourcesInUse {
    /// By a hash of the text and its types.
    sources: HashMap<u64, Weak<Source>>,
}

impl SourcesInUse {
    fn find(&self, text: &str, oids: &[u32]) -> Option<Arc<Source>> {
        let found = self.sources.get(&self.sources.hasher().hash_one((text, oids)))?.upgrade();
        found.filter(|it| *it.text == *text && it.has_types(oids))
    }

    fn add(&mut self, source: &Arc<Source>, oids: &[u32]) {
        let sources = &mut self.sources;
        if sources.len() == sources.capacity() {
            sources.retain(|_, it| it.strong_count() > 0);
            sources.reserve(sources.len());
        }
        sources.insert(sources.hasher().hash_one((&*source.text, oids)), Arc::downgrade(source));
    }
}

impl Environment {
    /// Parses what a `Parse` message holds, unless that has been done.
    pub fn source(&self, text: &str, oids: &[u32]) -> Result<Arc<Source>> {
        if let Some(source) = self.plans().find(text, oids) {
            return Ok(source);
        }
        let in_use =
            Some(self.database.sources_in_use()).filter(|_| !self.access.may_see_temporary());
        if let Some(source) = in_use.and_then(|it| it.lock().find(text, oids)) {
            heap::make_room_in_caches(
                source.bytes + source.unchecked_plan().map_or(0, |it| it.bytes),
            );
            self.plans().add(source.clone());
            return Ok(source);
        }
        baton_host::rare!("plans: a statement is parsed");
        let parse = || baton_syntax::parse_with_outlines(&self.database.name, text);
        let (parsed, bytes) = heap::weigh(|| metered(parse));
        let (mut statements, mut outlines) = parsed?;
        if statements.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(sql_error!(SYNTAX_ERROR, "{message}"));
        }
        let declare = |&oid: &u32| match Type::from_oid(oid) {
            None if oid != 0 => {
                Err(baton_values::SqlError::unsupported(format_args!("type OID {oid}")))
            }
            ty => Ok(ty.filter(|ty| *ty != Type::Unknown)),
        };
        let declared = oids.iter().map(declare).collect::<Result<_>>()?;
        let text = Source::shown(text, &statements);
        let statement = statements.pop().map(Arc::new);
        // DDL is seldom repeated, and texts that are withheld all look alike.
        let is_kept = text != WITHHELD && !matches!(statement.as_deref(), Some(Statement::Ddl(_)));
        let outline = outlines.pop().unwrap_or_default();
        let source =
            Arc::new(Source { outline, bytes, ..Source::new(text.into(), declared, statement) });
        if text.len() <= LONGEST_CACHED && is_kept && !oids.contains(&Type::Unknown.oid()) {
            heap::make_room_in_caches(bytes);
            self.plans().add(source.clone());
            in_use.inspect(|it| it.lock().add(&source, oids));
        }
        Ok(source)
    }
}

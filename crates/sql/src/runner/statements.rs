//! A session's prepared statements by name, and how they follow it to another node.
//!
//! Each travels as a [`Definition`]. On the new node it stays *dormant* until its first use, since a
//! dead node's sessions all arrive at once, and each may have hundreds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use baton_model::Level;
use baton_values::{Oid, Result, SqlError, Type, sql_error};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::names::{ByName, check_count};
use super::prepared::{Domains, plan_again};
use super::reading::LiteralReading;
use super::{Caller, Outcome, Plan, Prepared, Runner, Source, Undo};
use crate::environment::Environment;
use crate::settings::Values;

#[derive(Default)]
pub(crate) struct PreparedStatements {
    awake: RefCell<ByName<Rc<Prepared>>>,
    /// What those of them take that have a name.
    bytes: Rc<Cell<usize>>,
    /// Encoded definitions, whose names are not among those that are awake.
    dormant: RefCell<ByName<Bytes>>,
    /// The names whose meaning has changed, if anybody asks for them.
    changed: RefCell<BTreeSet<Box<[u8]>>>,
    is_tracked: Cell<bool>,
    /// The names whose definitions were sent without their [`LiteralReading`], which takes level 2.
    abridged: RefCell<BTreeSet<Box<[u8]>>>,
}

/// What a name stands for.
pub(crate) enum Kept {
    Awake(Rc<Prepared>),
    Dormant(Bytes),
}

/// All that a statement follows from, and all that its client knows of it. Its [`Meaning`] comes behind it.
#[derive(Serialize, Deserialize)]
struct Definition<'a> {
    sql: &'a str,
    is_from_prepare: bool,
    declared: SmallVec<[u32; 8]>,
    types: SmallVec<[u32; 8]>,
    result_type: u64,
}

/// What a statement's last plan has settled, beyond its text. Level 2 sends only the reading, if there is
/// one. Level 3 sends all of it behind a zero, with which no reading begins.
#[derive(Serialize, Deserialize)]
struct Meaning<Reading = LiteralReading> {
    reading: Option<Reading>,
    domains: Option<Domains>,
}

impl Meaning {
    /// Release 0.9 reads one domain for each parameter and no more. So a reading's [basis](Plan::basis)
    /// follows those, in two halves, and needs no level.
    fn pack(mut domains: Domains, basis: Option<u64>) -> Domains {
        domains.extend(basis.into_iter().flat_map(|it| [Some((it >> 32) as Oid), Some(it as Oid)]));
        domains
    }

    fn take_basis(&mut self, parameters: usize) -> Option<u64> {
        let domains = self.domains.as_mut()?;
        let &[Some(high), Some(low)] = domains.get(parameters..)? else { return None };
        domains.truncate(parameters);
        Some(u64::from(high) << 32 | u64::from(low))
    }
}

impl<'a> Definition<'a> {
    fn decode(encoded: &'a [u8]) -> Option<(Self, Meaning)> {
        if let Ok((definition, 0u8, meaning)) = baton_wire::decode(encoded) {
            return Some((definition, meaning));
        }
        let alone = baton_wire::decode(encoded).map(|it| (it, None));
        let with_reading = |_| baton_wire::decode(encoded).map(|(it, reading)| (it, Some(reading)));
        let (definition, reading) = alone.or_else(with_reading).ok()?;
        Some((definition, Meaning { reading, domains: None }))
    }
}

impl PreparedStatements {
    /// `None` for a dormant one too.
    pub fn find(&self, name: &[u8]) -> Option<Rc<Prepared>> {
        self.awake.borrow().get(name).cloned()
    }

    /// Call [`Runner::wake`] first.
    pub fn get(&self, name: &[u8]) -> Result<Rc<Prepared>> {
        self.find(name).ok_or_else(|| no_statement(name))
    }

    pub fn is_dormant(&self, name: &[u8]) -> bool {
        self.dormant.borrow().contains_key(name)
    }

    pub fn are_any_dormant(&self) -> bool {
        self.dormant.borrow().len() > 0
    }

    pub fn add(&self, caller: &mut impl Caller, name: &[u8], mut prepared: Prepared) -> Result<()> {
        if self.find(name).is_some() || self.is_dormant(name) {
            let message = format!("prepared statement \"{}\" already exists", name.escape_ascii());
            return Err(sql_error!(DUPLICATE_PREPARED_STATEMENT, "{message}"));
        }
        let count = self.awake.borrow().len() + self.dormant.borrow().len();
        check_count(count, "prepared statements")?;
        if !name.is_empty() {
            prepared.count_in(&self.bytes)?;
        }
        self.put(name, Some(Kept::Awake(Rc::new(prepared))));
        caller.note_undo(name, Undo::Statement(None));
        Ok(())
    }

    /// Says whether there was one.
    pub fn close(&self, caller: &mut impl Caller, name: &[u8]) -> bool {
        self.remove(name).map(|it| caller.note_undo(name, Undo::Statement(Some(it)))).is_some()
    }

    pub(super) fn close_all_named(&self, caller: &mut impl Caller) {
        let mut names = Vec::from_iter(self.awake.borrow().names().map(<[u8]>::to_vec));
        names.extend(self.dormant.borrow().names().map(<[u8]>::to_vec));
        for name in names {
            self.close(caller, &name);
        }
    }

    /// For a change that can't be taken back, or that takes another back.
    pub fn put(&self, name: &[u8], named: Option<Kept>) {
        self.remove(name);
        match named {
            Some(Kept::Awake(prepared)) => self.awake.borrow_mut().insert(name, prepared),
            Some(Kept::Dormant(definition)) => self.dormant.borrow_mut().insert(name, definition),
            None => return,
        }
        self.note_change(name);
    }

    fn remove(&self, name: &[u8]) -> Option<Kept> {
        let awake = self.awake.borrow_mut().remove(name).map(Kept::Awake);
        let removed = awake.or_else(|| self.dormant.borrow_mut().remove(name).map(Kept::Dormant));
        removed.inspect(|_| self.note_change(name))
    }

    fn note_change(&self, name: &[u8]) {
        if self.is_tracked.get() {
            self.changed.borrow_mut().insert(name.into());
        }
    }

    /// Call this when a new plan has changed a statement's [`Meaning`].
    pub(super) fn note_new_meaning(&self, prepared: &Prepared) {
        let awake = self.awake.borrow();
        let is_its = |name: &&[u8]| awake.get(name).is_some_and(|it| std::ptr::eq(&**it, prepared));
        if let Some(name) = [&b""[..]].into_iter().chain(awake.names()).find(is_its) {
            self.note_change(name);
        }
    }

    /// Forgets the changes so far, and keeps track of those from now on.
    pub fn track_changes(&self) {
        self.is_tracked.set(true);
        self.changed.borrow_mut().clear();
    }

    /// Whoever asks for the changes now has this definition.
    pub fn note_sent(&self, name: &[u8], definition: &[u8]) {
        let mut abridged = self.abridged.borrow_mut();
        if self.has_reading(name, |_| true)
            && Definition::decode(definition).is_some_and(|(_, it)| it.reading.is_none())
        {
            abridged.insert(name.into());
        } else {
            abridged.remove(name);
        }
    }

    fn has_reading(&self, name: &[u8], such_as: impl FnOnce(&LiteralReading) -> bool) -> bool {
        let plan = self.find(name).and_then(|it| it.last_plan());
        plan.is_some_and(|plan| plan.reading.as_deref().is_some_and(such_as))
    }

    /// Whether a session with these settings would take some definition of this level amiss.
    pub fn would_change_meaning(&self, level: Level, settings: &Values) -> bool {
        let (changed, abridged) = (self.changed.borrow(), self.abridged.borrow());
        let mut names = changed.iter().take_while(|_| level < Level::SECOND).chain(&*abridged);
        names.any(|name| self.has_reading(name, |it| !it.follows_from(settings)))
    }

    /// Gives each name that has changed, or that has a fuller definition at this level, with what it now
    /// stands for.
    pub fn for_each_change(&self, level: Level, mut visit: impl FnMut(&[u8], Option<Kept>)) {
        if level >= Level::SECOND {
            self.changed.borrow_mut().append(&mut self.abridged.borrow_mut());
        }
        for name in &*self.changed.borrow() {
            let dormant = || self.dormant.borrow().get(name).cloned().map(Kept::Dormant);
            visit(name, self.find(name).map(Kept::Awake).or_else(dormant));
        }
    }

    /// It is still the same statement, so this counts as no change.
    fn wake_as(&self, name: &[u8], mut prepared: Prepared) -> Result<()> {
        if !name.is_empty() {
            prepared.count_in(&self.bytes)?;
        }
        self.dormant.borrow_mut().remove(name);
        self.awake.borrow_mut().insert(name, Rc::new(prepared));
        Ok(())
    }
}

impl Kept {
    pub fn text_of(definition: &[u8]) -> Option<&str> {
        Some(Definition::decode(definition)?.0.sql)
    }

    /// What [`Kept::Dormant`] takes. `None` if its text is longer than `limit`, or may hold a password.
    pub fn definition(self, limit: usize, level: Level) -> Option<Bytes> {
        let prepared = match self {
            Self::Awake(prepared) => prepared,
            Self::Dormant(definition) => return Some(definition),
        };
        let (source, mut encoded) = (&prepared.source, Vec::new());
        let definition = Definition {
            sql: source.sql().filter(|sql| sql.len() <= limit)?,
            is_from_prepare: source.query_text.is_some(),
            declared: source.declared.iter().map(|ty| ty.map_or(0, Type::oid)).collect(),
            types: prepared.types.iter().map(|ty| ty.oid()).collect(),
            result_type: prepared.last_plan().map_or(0, |plan| plan.result_type()),
        };
        baton_wire::encode(&definition, &mut encoded);
        let plan = prepared.last_plan();
        let reading = plan.as_ref().and_then(|plan| plan.reading.as_deref());
        if level >= Level::THIRD {
            let meaning = Meaning {
                reading,
                domains: Some(Meaning::pack(
                    prepared.domains(),
                    plan.as_ref().and_then(|it| it.basis()),
                )),
            };
            baton_wire::encode(&(0u8, meaning), &mut encoded);
        } else if let Some(reading) = reading.filter(|_| level >= Level::SECOND) {
            baton_wire::encode(reading, &mut encoded);
        }
        Some(encoded.into())
    }
}

/// A dormant statement that has been parsed, and has yet to be planned.
struct Waking {
    source: Arc<Source>,
    types: Vec<Type>,
    result_type: u64,
    meaning: Meaning,
}

impl Waking {
    fn parse(env: &Environment, name: &[u8], encoded: &[u8]) -> Result<Self> {
        let lost = || sql_error!(SERIALIZATION_FAILURE, "the statement was lost with its node");
        let (definition, meaning) = Definition::decode(encoded).ok_or_else(lost)?;
        let mut source = env.source(definition.sql, &definition.declared)?;
        if definition.is_from_prepare {
            let (name, query) = (String::from_utf8_lossy(name), source.statement.clone());
            let (declared, query) = (source.declared.clone(), query.ok_or_else(lost)?);
            source = Arc::new(Source::named(&name, declared, query, definition.sql));
        }
        let types = definition.types.iter().map(|&oid| Type::from_oid(oid).ok_or_else(lost));
        Ok(Self {
            source,
            types: types.collect::<Result<_>>()?,
            result_type: definition.result_type,
            meaning,
        })
    }

    /// With another session's plan, which is checked before it is run, as any is. It must agree in all
    /// that a plan hands on to the next, and be for the same role and search path, since it is described first.
    fn without_planning(&self, env: &Environment) -> Option<Prepared> {
        let Meaning { reading, domains } = &self.meaning;
        Prepared::unchecked(self.source.clone()).filter(|prepared| {
            prepared.last_plan().is_none_or(|plan| {
                prepared.types == self.types
                    && plan.result_type() == self.result_type
                    && plan.dependencies.is_for(&env.session.settings.borrow().current.viewpoint)
                    && reading.is_none()
                    && (self.types.is_empty() || *domains == Some(prepared.domains()))
            })
        })
    }
}

impl Runner {
    /// Returns a dormant statement that can't be woken without planning it.
    fn start_waking(&self, name: &[u8]) -> Result<Option<Waking>> {
        let statements = &self.env.session.statements;
        let Some(encoded) = statements.dormant.borrow().get(name).cloned() else { return Ok(None) };
        let waking = Waking::parse(&self.env, name, &encoded)?;
        let Some(prepared) = waking.without_planning(&self.env) else { return Ok(Some(waking)) };
        statements.wake_as(name, prepared)?;
        Ok(None)
    }

    /// It wakes a dormant statement if that takes no wait. Any error comes again in its turn.
    pub fn find_prepared(&self, name: &[u8]) -> Option<Rc<Prepared>> {
        let statements = &self.env.session.statements;
        if statements.are_any_dormant() {
            let _left_dormant = self.start_waking(name);
        }
        statements.find(name)
    }

    /// Makes the statement with this name fit to use, if it is dormant.
    pub async fn wake(&self, caller: &mut impl Caller, name: &[u8]) -> Outcome {
        if let Some(Waking { source, types, result_type, mut meaning }) = self.start_waking(name)? {
            self.start_statement(caller).await?;
            let (told, basis) = ((&types[..], result_type), meaning.take_basis(types.len()));
            let planning =
                || Box::pin(plan_again(&self.env, &source, told, meaning.domains.clone()));
            let repeated = match &meaning.reading {
                Some(reading) => Some(reading.repeat(&self.env, planning()).await?),
                None => None,
            };
            // A session that had stayed would keep its reading only for as long as its plan.
            let holds = |plan: &Arc<Plan>| basis.is_none() || basis == plan.basis();
            let plan = match repeated.filter(holds) {
                Some(plan) => plan,
                None => planning().await?,
            };
            let statements = &self.env.session.statements;
            if plan.basis() != basis {
                statements.note_change(name);
            }
            statements.wake_as(name, Prepared::planned(plan, source))?;
        }
        Ok(())
    }
}

pub(super) fn no_statement(name: &[u8]) -> SqlError {
    let message = match name {
        b"" => "unnamed prepared statement does not exist".to_owned(),
        _ => format!("prepared statement \"{}\" does not exist", name.escape_ascii()),
    };
    sql_error!(INVALID_SQL_STATEMENT_NAME, "{message}")
}

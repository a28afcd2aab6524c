//! A *batch*: the waiting requests up to the end of their exchange, read once as the statements that they bind.
//! A query [string](super::string) is one by itself.
//!
//! It is what a session routes, fetches for, forwards and [drives](super::driver). An errand arrives as one too.
//! Its plans and values are a guess until each statement runs, so whatever is wrong with a request is reported
//! in its turn.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use baton_syntax::{Control, Statement};
use baton_values::Value;
use bytes::Bytes;
use smallvec::SmallVec;

use super::parameters::{decode, is_long};
use crate::environment::Environment;
use crate::runner::{Habit, Plan, Prepared, Runner};
use crate::{Bind, Request, Requests};

/// A longer pipeline is several batches.
pub(super) const MAX_STATEMENTS: usize = 64;

#[derive(Default)]
pub(super) struct Batch {
    pub statements: SmallVec<[Bound; 5]>,
    /// The [number](Requests::next_number) of the request behind it.
    pub end: usize,
    /// The open transaction commits at its end.
    pub commits: bool,
    /// It ends in a `Sync`. Each statement is bound and run once and to its end, and it has no other requests.
    is_regular: bool,
    /// The statement at which its [tail](super::tail) may begin.
    pub tail: Option<usize>,
    /// It binds a text that no session has parsed lately, and so lacks that statement.
    pub has_new_text: bool,
    /// Its text, if it is a query string. That request has been taken.
    pub string: Option<Bytes>,
    /// That of its first statement whose rows may not all be foreseen, once it has been routed.
    pub leader: OnceCell<Arc<Habit>>,
}

/// One statement of a batch.
pub(super) struct Bound {
    pub prepared: Rc<Prepared>,
    pub plan: Option<Arc<Plan>>,
    /// Its parameters, from when they are decoded until it runs.
    pub values: Option<Vec<Value>>,
    /// The numbers of its `Bind`, and of the request behind its `Execute`. An errand has none.
    pub requests: std::ops::Range<usize>,
}

impl Bound {
    pub fn new(prepared: Rc<Prepared>, values: Option<Vec<Value>>) -> Self {
        Self { plan: prepared.last_plan(), prepared, values, requests: 0..0 }
    }

    /// For one of a query string, none of which is empty.
    pub fn statement(&self) -> &Statement {
        self.prepared.source.statement.as_deref().expect("it is of a query string")
    }

    pub fn control(&self) -> Option<&Control> {
        match self.prepared.source.statement.as_deref()? {
            Statement::Control(control) => Some(control),
            _ => None,
        }
    }

    pub fn is_commit(&self) -> bool {
        matches!(self.control(), Some(Control::Commit { .. }))
    }

    /// Its `Bind`, which must still be waiting.
    pub fn bind<'r>(&self, requests: &'r Requests) -> &'r Bind {
        let request = &requests[self.requests.start - requests.next_number()];
        let Request::Bind(bind) = request else { unreachable!("it was a Bind") };
        bind
    }

    /// Its plan and its parameters, if it is a query and they have been decoded.
    pub fn query(&self) -> Option<(&Plan, &[Value])> {
        Some((self.plan.as_ref()?, self.values.as_ref()?))
    }

    pub fn is_planned_query(&self) -> bool {
        self.prepared.is_query() && self.plan.is_some()
    }

    /// `None` unless it gives rows.
    fn width(&self) -> Option<usize> {
        Some(self.plan.as_ref()?.prepared.columns()?.len())
    }

    fn fits(&self, bind: &Bind) -> bool {
        let formats = bind.result_formats.len();
        bind.params.len() == self.prepared.types.len()
            && !is_long(bind)
            && (formats <= 1 || Some(formats) == self.width())
    }
}

impl Batch {
    pub fn read(runner: &Runner, requests: &Requests) -> Self {
        let mut batch = Self::default();
        let (mut is_in_block, mut is_regular, mut is_bound) =
            (!runner.block.is_idle(), true, false);
        let mut parsed: Option<(&[u8], Option<Rc<Prepared>>)> = None;
        for (at, request) in requests.iter().enumerate() {
            batch.end = requests.next_number() + at + 1;
            is_regular &= match request {
                Request::Parse { statement, sql, param_types } => {
                    let find = |sql| runner.env.plans().find(sql, param_types);
                    let source = str::from_utf8(sql).ok().and_then(find);
                    batch.has_new_text |= source.is_none() && statement.is_empty();
                    parsed = Some((statement, source.and_then(Prepared::unchecked).map(Rc::new)));
                    let is_its = |bind: &Bind| statement.is_empty() && bind.statement.is_empty();
                    matches!(requests.get(at + 1), Some(Request::Bind(bind)) if is_its(bind))
                }
                Request::Bind(_) if batch.statements.len() == MAX_STATEMENTS => {
                    batch.end -= 1;
                    break;
                }
                Request::Bind(bind) => {
                    let prepared = match &parsed {
                        Some((name, prepared)) if *name == bind.statement => prepared.clone(),
                        _ => runner.find_prepared(&bind.statement),
                    };
                    let was_bound = std::mem::replace(&mut is_bound, true);
                    prepared.is_some_and(|prepared| {
                        let bound = Bound {
                            requests: batch.end - 1..batch.end,
                            ..Bound::new(prepared, None)
                        };
                        if let Some(control) = bound.control() {
                            is_in_block = !matches!(control, Control::Commit { chain: false });
                        }
                        let fits = !was_bound && bind.portal.is_empty() && bound.fits(bind);
                        batch.statements.push(bound);
                        fits
                    })
                }
                Request::DescribePortal(name) => is_bound && name.is_empty(),
                Request::Execute { portal, max_rows } => {
                    let was_bound = std::mem::take(&mut is_bound);
                    batch.statements.last_mut().is_some_and(|last| {
                        last.requests.end = batch.end;
                        was_bound && portal.is_empty() && (*max_rows == 0 || last.width().is_none())
                    })
                }
                Request::Sync => {
                    (batch.commits, batch.is_regular) = (!is_in_block, is_regular && !is_bound);
                    break;
                }
                Request::Query(_) if at > 0 => {
                    batch.end -= 1;
                    break;
                }
                Request::Flush
                | Request::Query(_)
                | Request::InvalidQuery(_)
                | Request::Forgotten { .. } => break,
                _ => false,
            };
        }
        batch
    }

    /// An errand's statements.
    pub fn of(statements: SmallVec<[Bound; 5]>) -> Self {
        Self { statements, commits: true, ..Self::default() }
    }

    /// It is taken to commit only if it is a whole transaction, and no other is ever planned ahead.
    pub fn whole_string(statements: SmallVec<[Bound; 5]>, text: Bytes) -> Self {
        Self { string: Some(text), is_regular: true, ..Self::of(statements) }
    }

    pub fn leader(&self) -> Option<&Habit> {
        self.leader.get().map(|it| &**it)
    }

    /// Decodes the queries' parameters, but for any that are long or wrong.
    pub fn decode(&mut self, env: &Environment, requests: &Requests) {
        for bound in
            self.statements.iter_mut().filter(|it| it.plan.is_some() && it.values.is_none())
        {
            let (bind, types) =
                (bound.bind(requests), (&bound.prepared.types[..], bound.plan.as_deref()));
            if !is_long(bind) {
                let params = bind.params.iter().map(Option::as_deref);
                bound.values = decode(env, types, &bind.param_formats, params).ok();
            }
        }
    }

    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.statements.iter().filter_map(|it| it.plan.as_deref())
    }

    /// Whether it is likely to write, and then commits at once.
    pub fn dashes(&self) -> bool {
        self.commits && self.plans().any(Plan::is_likely_to_write)
    }

    /// Whether it is regular, and has only fit statements, alone or between a `BEGIN` and a `COMMIT`.
    pub fn is_whole_transaction(&self, is_fit: impl Fn(&Bound) -> bool) -> bool {
        let within = match &self.statements[..] {
            [first, within @ .., last]
                if matches!(first.control(), Some(Control::Begin { .. }))
                    && matches!(last.control(), Some(Control::Commit { chain: false })) =>
            {
                within
            }
            all => all,
        };
        self.is_regular && within.iter().all(is_fit)
    }
}

//! Fetches at once the blocks of all the statements that are about to run as one unit, so that none
//! of them is waited for while an earlier statement's row is locked. It is only a guess: whatever
//! is wrong with a request is reported in its turn.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_syntax::{Control, Statement};
use baton_transactions::Course;
use baton_values::Value;
use futures::future::join_all;
use smallvec::SmallVec;

use super::Conversation;
use super::errand::Trip;
use super::parameters::{decode, is_long};
use super::tail::Tail;
use crate::Request;
use crate::environment::Environment;
use crate::runner::{Plan, Runner, Source};

/// The most statements of a pipeline whose blocks are fetched together.
const MAX_PREFETCHED: usize = 64;

/// When rows turn hot, thousands of pipelines queue for their leaves before those have homes. If they
/// stayed, they would keep the leaves from their homes for many seconds (journal/placement.md).
const ROUTE_AGAIN: Duration = Duration::from_millis(100);

impl Conversation<'_> {
    /// If the pipeline has been `routed`, gives up when one of its leaves gets a home on another node.
    pub(super) async fn prefetch(&mut self, routed: Option<Trip>) -> Option<Trip> {
        let Runner { env, block } = self.runner;
        self.tail = Tail::default();
        let mut guesses = SmallVec::<[(Arc<Plan>, usize); 8]>::new();
        let mut parsed: Option<(&[u8], Arc<Source>)> = None;
        let (mut in_block, mut commits) = (!block.is_idle(), false);
        for (at, request) in self.link.requests.iter().enumerate() {
            self.link.prefetched = at + 1;
            match request {
                Request::Bind(bind) => {
                    let prepared = env.session.statements.find(&bind.statement);
                    let (source, plan) = match (&parsed, &prepared) {
                        (Some((name, source)), _) if *name == bind.statement => {
                            (source, source.unchecked_plan())
                        }
                        (_, Some(prepared)) => (&prepared.source, prepared.last_plan()),
                        _ => continue,
                    };
                    guesses.extend(plan.map(|plan| (plan, at)));
                    if let Some(Statement::Control(control)) = source.statement.as_deref() {
                        in_block = !matches!(control, Control::Commit { chain: false });
                    }
                }
                Request::Parse { statement, sql, param_types } => {
                    let plans = env.plans();
                    let source =
                        str::from_utf8(sql).ok().and_then(|sql| plans.find(sql, param_types));
                    parsed = source.map(|source| (&statement[..], source));
                }
                Request::Sync | Request::Flush | Request::Query(_) => {
                    commits = !in_block && matches!(request, Request::Sync);
                    break;
                }
                _ => {}
            }
            if guesses.len() == MAX_PREFETCHED {
                break;
            }
        }
        let dashes = commits && guesses.iter().any(|(plan, _)| plan.is_likely_to_write());
        if guesses.len() < 2 && !dashes {
            return None;
        }
        block.enter().ok()?;
        let may_add = routed.as_ref().is_some_and(|trip| trip.has_tail);
        let is_alone = guesses.len() < 2 && !may_add;
        let binds = SmallVec::<[usize; 8]>::from_iter(guesses.iter().map(|&(_, at)| at));
        let with_params = |(plan, at): (Arc<Plan>, usize)| {
            let (Request::Bind(bind), types) =
                (&self.link.requests[at], plan.prepared.parameters())
            else {
                return None;
            };
            let params = bind.params.iter().map(Option::as_deref);
            let params = match is_alone && !plan.prepared.runs_code() {
                true => Vec::new(),
                false if is_long(bind) => return None,
                false => decode(env, (types, Some(&plan)), &bind.param_formats, params).ok()?,
            };
            Some((plan, params))
        };
        let guesses: SmallVec<[_; 4]> = guesses.into_iter().filter_map(with_params).collect();
        if may_add && guesses.len() == binds.len() {
            self.tail = Tail::of(&guesses, |at| self.link.prefetched - binds[at]);
        }
        let follow = |trip: &Trip| self.tail.set_course(env, trip.course);
        let may_leave = routed.inspect(follow).is_some();
        let trip = {
            let mut fetching = pin!(env.fetch_together(&guesses, commits));
            if !(may_leave && dashes) {
                fetching.await;
                return None;
            }
            loop {
                baton_host::timeout(ROUTE_AGAIN, &mut fetching).await.err()?;
                match self.find_trip() {
                    Some(trip @ Trip { course: Course::Away(_), .. }) => break trip,
                    trip => trip.iter().for_each(follow),
                }
            }
        };
        baton_host::rare!("errand: it leaves after waiting for its leaves");
        block.forget_transaction();
        Some(trip)
    }
}

impl Environment {
    /// `commits` says that the open transaction will commit right after these statements.
    pub(super) async fn fetch_together(
        &self,
        statements: &[(Arc<Plan>, impl AsRef<[Value]>)],
        commits: bool,
    ) {
        self.start_clock();
        let nested: Vec<_> =
            statements.iter().flat_map(|(plan, params)| plan.foresee(params.as_ref())).collect();
        // One statement fetches its own blocks just as soon.
        let fetched = if statements.len() + nested.len() < 2 { &[] } else { statements };
        let fetched = fetched.iter().map(|(plan, params)| (plan, params.as_ref()));
        let fetched = fetched.chain(nested.iter().map(|(plan, params)| (plan, &params[..])));
        let statement = self.statement();
        let fetches =
            join_all(fetched.map(|(plan, params)| {
                baton_query::prefetch(self, &plan.prepared, params, &statement)
            }));
        if commits && statements.iter().any(|(plan, _)| plan.is_likely_to_write()) {
            self.connection.gather(fetches).await;
            let mut plans = statements.iter().map(|it| &it.0).chain(nested.iter().map(|it| &it.0));
            if plans.any(|plan| plan.prepared.declines_to_wait()) {
                self.connection.never_give_way();
            }
        } else {
            fetches.await;
        }
    }
}

//! Routes a batch, and fetches the blocks of all its statements at once, so that none of them is waited
//! for while an earlier statement's row is locked. Both go by the same keys, which are only a guess.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_model::LifeId;
use baton_query::{Command, Keys};
use baton_syntax::Control;
use baton_transactions::{Course, Isolation, Route};
use futures::future::join_all;

use super::Conversation;
use super::batch::{Batch, Bound};
use super::hindrance::{Hindrance, Leave};
use crate::code::Foreseen;
use crate::environment::Environment;
use crate::runner::{Habit, Plan, Runner};

/// When rows turn hot, thousands of pipelines queue for their leaves before those have homes. If they
/// stayed, they would keep the leaves from their homes for many seconds (journal/placement.md).
const ROUTE_AGAIN: Duration = Duration::from_millis(100);

/// A direct session tells the placement of one in this many exchanges. Few applications have such a cycle.
const ASK_EVERY: u32 = 13;

/// The statements that a batch's routines are likely to run, each with the position of its caller.
pub(super) struct Nested(Vec<(usize, Foreseen)>);

/// A batch's queries, with the keys that they are likely to use.
pub(super) struct Forecast<'b> {
    env: &'b Environment,
    queries: Vec<Query<'b>>,
}

struct Query<'b> {
    plan: &'b Plan,
    keys: Keys<'b>,
    is_in_tail: bool,
    nested: Vec<Query<'b>>,
}

impl Batch {
    pub fn nested(&self) -> Nested {
        let mut nested = Vec::new();
        for (at, bound) in self.statements.iter().enumerate() {
            if let Some((plan, params)) = bound.query() {
                nested.extend(plan.foresee(params).into_iter().map(|it| (at, it)));
            }
        }
        Nested(nested)
    }

    pub fn forecast<'b>(&'b self, env: &'b Environment, nested: &'b Nested) -> Forecast<'b> {
        let query = |plan: &'b Plan, params, is_in_tail| Query {
            plan,
            keys: Keys::of(env, &plan.prepared, params),
            is_in_tail,
            nested: Vec::new(),
        };
        let mut queries = Vec::with_capacity(self.statements.len());
        for (at, bound) in self.statements.iter().enumerate() {
            let Some((plan, params)) = bound.query() else { continue };
            let outer = queries.push_mut(query(plan, params, self.is_in_tail(at)));
            for (_, (plan, params)) in nested.0.iter().filter(|it| it.0 == at) {
                outer.nested.push(query(plan, params, false));
            }
        }
        Forecast { env, queries }
    }
}

/// `may_add` says that the transaction runs at read committed.
fn add_to_route(queries: &[Query<'_>], may_add: bool, route: &mut Route<'_>) {
    // All of a table's inserts may meet at an edge, so it counts only where nothing else can.
    let inserts = |query: &Query<'_>| query.plan.prepared.command() == Command::Insert;
    let only_inserts = queries.iter().all(inserts);
    for query in queries.iter().rev().filter(|it| only_inserts || !inserts(it)) {
        let adds = may_add && (query.is_in_tail || query.plan.prepared.is_reservable());
        query.keys.add_to_route(adds, route);
        add_to_route(&query.nested, may_add, route);
    }
}

impl<'b> Forecast<'b> {
    fn all(&self) -> impl Iterator<Item = &Query<'b>> {
        self.queries.iter().chain(self.queries.iter().flat_map(|it| &it.nested))
    }

    fn leader(&self) -> Option<&Arc<Habit>> {
        self.queries.iter().find(|it| it.keys.may_be_incomplete()).map(|it| &it.plan.habit)
    }

    /// With a [leader](Batch::leader), the connection follows the run from now on.
    fn course(&self, may_add: bool, leader: Option<&Habit>) -> Course {
        let Some(mut route) = self.env.service.database.route() else { return Course::Posting };
        for query in self.all() {
            if route.wants_tenants() {
                query.keys.add_tenants(route.tenancy());
            }
        }
        if route.wants_leaves() {
            add_to_route(&self.queries, may_add, &mut route);
        }
        let Some(leader) = leader else { return route.course() };
        let (course, itinerary) = route.course_with(leader.route.usual());
        self.env.connection.follow(itinerary);
        course
    }

    fn follow(&self, course: Course) {
        self.env
            .set_course(course, self.queries.iter().filter(|it| it.is_in_tail).map(|it| &it.keys));
    }

    /// An errand from a slow node has not come for any leaf. It must leave the hot ones at their homes.
    pub async fn fetch_as_guest(&self, dashes: bool) {
        if self.env.service.peers.expects_detours() && self.course(true, None) == Course::Posting {
            self.follow(Course::Posting);
        }
        self.fetch(dashes).await;
    }

    /// If the batch [dashes](Batch::dashes), its leaves are gathered.
    pub async fn fetch(&self, dashes: bool) {
        let env = self.env;
        env.start_clock();
        let all = || self.all();
        // One statement fetches its own blocks just as soon.
        let count = Some(all().count()).filter(|&count| count > 1).unwrap_or(0);
        if !dashes && !all().any(|it| it.plan.prepared.may_write()) {
            return all().take(count).for_each(|it| it.keys.foresee_reads(&env.connection));
        }
        let statement = env.statement();
        let fetches = join_all(all().take(count).map(|it| it.keys.prefetch(&statement)));
        if dashes {
            env.connection.gather(fetches).await;
            if all().any(|it| it.plan.prepared.declines_to_wait()) {
                env.connection.never_give_way();
            }
        } else {
            fetches.await;
        }
    }
}

impl Conversation<'_> {
    /// Whether a whole transaction that begins now is routed.
    pub(super) fn is_routing(&self) -> bool {
        self.runner.block.is_idle() && self.runner.env.service.life.view().members.len() > 1
    }

    /// Where the cluster would rather have the batch run, whatever its rows are.
    fn detour(&self, batch: &Batch, may_travel: bool) -> Option<LifeId> {
        let peers = &self.runner.env.service.peers;
        let uses_rows = |Plan { prepared, .. }: &Plan| {
            prepared.runs_code()
                || !prepared.relations().is_empty() && !prepared.reads_system_tables()
        };
        // A proxy takes its sessions to the better node itself.
        (self.link.notes.is_none() && batch.plans().any(uses_rows)).then_some(())?;
        if self.routed.replace(self.routed.get().wrapping_add(1)).is_multiple_of(ASK_EVERY) {
            match may_travel {
                true => peers.note_work(true),
                false => peers.note_anchored(ASK_EVERY),
            }
        }
        peers.detour().filter(|_| may_travel)
    }

    /// Whether the session wants to know the tenants of a batch that continues its block.
    fn is_watched(&mut self, batch: &Batch) -> bool {
        self.link.notes.as_mut().is_some_and(|it| it.affinity.watched().is_some())
            && !self.runner.block.is_idle()
            && batch.string.is_none()
            && batch.plans().next().is_some()
    }

    /// A whole transaction is routed first, and again while it waits. If it has `leave`, and another node would
    /// serve it better, this gives up, and returns that.
    pub(super) async fn prefetch(&mut self, batch: &mut Batch, leave: Leave) -> Option<LifeId> {
        let Runner { env, block } = self.runner;
        let (is_routed, may_travel) = (leave != Err(Hindrance::NotRouted), leave.is_ok());
        let dashes = batch.dashes();
        let detour = self.detour(batch, may_travel);
        // The host has all work, so no leaf needs a home.
        if detour.is_some() && env.service.peers.host().is_some() {
            return detour;
        }
        let fetches = dashes || batch.plans().nth(1).is_some();
        if is_routed {
            env.local.transaction_time.set(env.local.statement_time.get());
        } else if !(fetches || self.is_watched(batch)) || block.enter().is_err() {
            return None;
        }
        batch.decode(env, &self.link.requests);
        let may_add = is_routed && self.isolation_of(batch) == Isolation::ReadCommitted;
        if may_add {
            batch.find_tail();
        }
        let (batch, nested) = (&*batch, batch.nested());
        let forecast = batch.forecast(env, &nested);
        if let Some(tenancy) = self.link.notes.as_mut().and_then(|it| it.affinity.watched()) {
            forecast.all().for_each(|it| it.keys.add_tenants(tenancy));
        }
        if is_routed {
            // Parameters of a user's type may not have been read yet.
            let unread = batch.statements.iter().filter(|it| it.values.is_none());
            let mut unread = unread.filter_map(|it| it.plan.as_deref());
            let unread = unread.find(|it| it.prepared.may_write()).map(|it| &it.habit);
            forecast.leader().or(unread).inspect(|&it| _ = batch.leader.set(it.clone()));
            let course = forecast.course(may_add, batch.leader());
            match (course, leave) {
                (Course::Away(home), Ok(())) => return Some(home),
                (Course::Away(_), Err(hindrance)) => self.note_unforwarded(batch, hindrance),
                (Course::Posting, _) if detour.is_some() => return detour,
                _ => {}
            }
            if !fetches || block.enter().is_err() {
                return None;
            }
            forecast.follow(course);
        } else if !fetches {
            return None;
        }
        let home = {
            let mut fetching = pin!(forecast.fetch(dashes));
            if !(may_travel && dashes) {
                fetching.await;
                return None;
            }
            loop {
                baton_host::timeout(ROUTE_AGAIN, &mut fetching).await.err()?;
                // Its routines' footprints may have been learnt meanwhile.
                let course =
                    || batch.forecast(env, &batch.nested()).course(may_add, batch.leader());
                match batch.leave(env).is_ok().then(course) {
                    Some(Course::Away(home)) => break home,
                    course => course.into_iter().for_each(|it| forecast.follow(it)),
                }
            }
        };
        baton_host::rare!("errand: it leaves after waiting for its leaves");
        block.forget_transaction();
        Some(home)
    }

    fn isolation_of(&self, batch: &Batch) -> Isolation {
        let mut modes = self.runner.env.session.modes();
        let first = batch.statements.first().and_then(Bound::control);
        if let Some(Control::Begin { modes: named, .. }) = first {
            named.iter().for_each(|(name, value)| modes.set(name, value));
        }
        modes.isolation
    }
}

//! A pipeline's *tail*: its last statements, which read nothing, and whose updates may thus be additions.
//!
//! The pipeline's plans are only a guess until they run. So before its first addition the session checks
//! that the plans of the whole tail hold. It keeps no lock from that, so a later statement may still gain a
//! trigger during a wait. The tail is then [run again](super::rerun).

use std::sync::Arc;
use std::time::Duration;

use baton_query::Command;
use baton_transactions::{Course, Isolation, Tree};
use baton_values::Value;
use smallvec::SmallVec;

use crate::environment::Environment;
use crate::runner::Plan;

/// The plans' check has usually no need to wait. If it does, a change of a table is probably under way.
const CHECK_FOR: Duration = Duration::from_millis(50);

/// What is left of it, from its first update on.
#[derive(Default)]
pub(super) struct Tail(Vec<Step>);

struct Step {
    plan: Arc<Plan>,
    params: SmallVec<[Value; 2]>,
    /// Where it is in the pipeline, by the caller's count.
    position: usize,
}

/// How many of a whole transaction's last queries are in its tail.
pub(super) fn tail_len<'p>(plans: impl DoubleEndedIterator<Item = &'p Arc<Plan>>) -> usize {
    let is_blind = |plan: &&Arc<Plan>| {
        plan.prepared.is_blind() || baton_host::planted!("rule-25-addition-before-a-read")
    };
    plans.rev().take_while(is_blind).count()
}

impl Tail {
    /// `queries` are all that a transaction has, and `position` takes an index of those.
    pub fn of(
        queries: &[(Arc<Plan>, impl AsRef<[Value]>)],
        position: impl Fn(usize) -> usize,
    ) -> Self {
        let first = queries.len() - tail_len(queries.iter().map(|(plan, _)| plan));
        let blind = queries.iter().enumerate().skip(first);
        let tail = blind.skip_while(|(_, (plan, _))| {
            plan.prepared.command() != Command::Update || plan.prepared.is_reservable()
        });
        let steps = tail.map(|(at, (plan, params))| Step {
            plan: plan.clone(),
            params: params.as_ref().into(),
            position: position(at),
        });
        Self(steps.collect())
    }

    /// Lets the pipeline leave the leaves that take posts unfetched.
    pub fn set_course(&self, env: &Environment, course: Course) {
        let rows = env.service.database.takes_additions().then(|| self.rows(env));
        env.transaction().set_course(course == Course::Posting, rows.into_iter().flatten());
    }

    fn rows(&self, env: &Environment) -> impl Iterator<Item = (Tree, Vec<u8>)> {
        self.0
            .iter()
            .flat_map(|it| baton_query::possible_additions(env, &it.plan.prepared, &it.params))
    }

    /// Call this just before the statement at each position. If anything is in doubt, that takes its lock.
    ///
    /// Locks are cheaper while the pipeline can dash to its commit. Once it has to wait for anything, all
    /// its updates had better be additions, even on cold rows: no convoy can form behind those.
    ///
    /// Says whether the tail begins here. It may then fail with an error that [`super::rerun`] deals with.
    #[inline]
    pub async fn reach(&mut self, env: &Environment, position: usize) -> bool {
        if self.0.first().is_none_or(|next| next.position != position) {
            return false;
        }
        if (env.transaction().foresees_additions() || !env.connection.can_dash())
            // A deferred check reads at the commit.
            && env.deferred.is_empty()
            && let Ok(Some(())) = Box::pin(baton_host::timeout(CHECK_FOR, self.check_plans(env))).await
        {
            env.transaction().begin_tail(std::mem::take(self).rows(env));
            return true;
        }
        self.0.remove(0);
        false
    }

    async fn check_plans(&self, env: &Environment) -> Option<()> {
        env.start_statement().await.ok()?;
        let _locks = env.transaction().lock_briefly();
        for step in &self.0 {
            step.plan.holds(env).await.ok()?.then_some(())?;
        }
        Some(())
    }
}

impl Environment {
    /// For a simple query that is a transaction by itself. It can't go as an errand, but it can post.
    pub(crate) fn post_if_hot(&self, plan: &Arc<Plan>, params: &[Value]) {
        let tail = Tail::of(&[(plan.clone(), params)], |at| at);
        if tail.0.is_empty() || self.service.life.view().members.len() == 1 {
            return;
        }
        let Some(mut route) = self.service.database.route() else { return };
        let may_add = self.transaction().isolation() == Isolation::ReadCommitted;
        baton_query::add_to_route(self, &plan.prepared, params, may_add, &mut route);
        tail.set_course(self, route.course());
        if self.transaction().foresees_additions() {
            self.transaction().begin_tail(tail.rows(self));
        }
    }
}

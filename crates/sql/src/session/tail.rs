//! A batch's *tail*: its last statements, which read nothing, and whose updates may thus be additions.
//!
//! The batch's plans are only a guess until they run, so a statement may turn out to have gained a trigger. The
//! tail is then [run again](super::driver). Most DDL changes nothing of the kind, so an outdated plan will do.

use baton_query::{Command, Keys};
use baton_transactions::Course;

use super::batch::{Batch, Bound};
use crate::environment::Environment;
use crate::runner::Plan;

fn is_blind(plan: &Plan) -> bool {
    plan.prepared.is_blind() || baton_host::planted!("rule-25-addition-before-a-read")
}

/// A reservable column takes additions anywhere.
fn needs_tail(plan: &Plan) -> bool {
    plan.prepared.command() == Command::Update && !plan.prepared.is_reservable()
}

impl Batch {
    /// For a whole transaction whose parameters have been decoded.
    pub fn find_tail(&mut self) {
        let queries = self.statements.iter().enumerate().filter(|(_, it)| it.plan.is_some());
        let last_first = queries.rev().map_while(|(at, it)| Some((at, it.query()?.0)));
        let blind = last_first.take_while(|(_, plan)| is_blind(plan));
        self.tail = blind.filter(|(_, plan)| needs_tail(plan)).last().map(|(at, _)| at);
    }

    /// Whether the tail, which has not begun, could begin with this statement.
    pub fn is_in_tail(&self, at: usize) -> bool {
        self.tail.is_some_and(|first| first <= at) && self.statements[at].plan.is_some()
    }

    /// Says whether it has begun. If not, this statement takes its lock.
    ///
    /// Locks are cheaper while the batch can dash to its commit. Once it has to wait for anything, all
    /// its updates had better be additions, even on cold rows: no convoy can form behind those.
    pub fn begin_tail(&mut self, env: &Environment, at: usize) -> bool {
        let tail = || self.statements[at..].iter().filter_map(Bound::query);
        let begins = (env.transaction().foresees_additions() || !env.connection.can_dash())
            // A deferred check reads at the commit.
            && env.deferred.is_empty();
        if begins {
            let keys =
                Vec::from_iter(tail().map(|(plan, params)| Keys::of(env, &plan.prepared, params)));
            env.transaction().begin_tail(keys.iter().flat_map(Keys::possible_additions));
            self.tail = None;
        }
        begins
    }
}

impl Environment {
    /// Lets a batch leave the leaves that take its `tail`'s posts unfetched.
    pub(super) fn set_course<'k, 'p: 'k>(
        &self,
        course: Course,
        tail: impl IntoIterator<Item = &'k Keys<'p>>,
    ) {
        let tail = self.service.database.takes_additions().then_some(tail).into_iter().flatten();
        self.transaction()
            .set_course(course == Course::Posting, tail.flat_map(Keys::possible_additions));
    }
}

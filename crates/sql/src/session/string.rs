//! A *query string*: the simple protocol's one request, whose statements are a [`Batch`] like any other.
//!
//! In a cluster, one that is a whole transaction is planned ahead, so that it can be routed and fetched for. It
//! travels as its text, and its home describes its results.

use std::rc::Rc;
use std::sync::Arc;

use baton_values::Result;
use baton_values::meter::metered;
use bytes::Bytes;

use super::Conversation;
use super::ahead::is_brief;
use super::batch::{Batch, Bound};
use super::output::Sink;
use super::proxied::{Sequel, Stage};
use super::resets::may_reset;
use crate::engine::SHOWN_QUERY_BYTES;
use crate::environment::Environment;
use crate::runner::{Call, Outcome, Plan, Prepared, Runner, Source, Stop};
use crate::{Reply, Request, TransactionStatus};

impl Batch {
    /// `text` is what it would travel as.
    pub fn of_string(env: &Environment, sql: &str, text: Bytes) -> Result<Self> {
        let (statements, outlines) =
            metered(|| baton_syntax::parse_with_outlines(&env.database.name, sql))?;
        let shown: Arc<str> =
            Source::shown(&sql[..sql.floor_char_boundary(SHOWN_QUERY_BYTES)], &statements).into();
        let bound = statements.into_iter().zip(outlines).map(|(statement, outline)| {
            let source = Source::in_string(shown.clone(), statement, outline);
            Bound::new(Rc::new(Prepared::unplanned(Arc::new(source))), Some(Vec::new()))
        });
        Ok(Self::whole_string(bound.collect(), text))
    }

    /// Plans a string's queries in an open transaction, and neither waits for a table nor keeps its lock.
    pub async fn plan_ahead(&mut self, env: &Environment) -> Result<()> {
        for Bound { prepared, plan, .. } in &mut self.statements {
            if prepared.is_query() {
                let _guessing = env.transaction().guess();
                *plan = Some(Plan::in_string(env, &prepared.source).await?);
            }
        }
        Ok(())
    }

    /// For a statement of a string. A plan that went by the settings can't outlast another query, which may change them.
    pub fn call_in_string(&self, at: usize) -> Call<'_> {
        let Bound { prepared, plan, .. } = &self.statements[at];
        let is_first = || self.statements[..at].iter().all(|it| it.plan.is_none());
        Call {
            outline: Some(&prepared.source.outline),
            plan: plan.clone().filter(|plan| plan.is_portable || is_first()),
            among_several: self.statements.len() > 1,
            ..Call::default()
        }
    }
}

impl Conversation<'_> {
    /// Takes the next request if it is a query string that is to be run.
    pub(super) fn take_string(&mut self) -> Option<Bytes> {
        let is_run = !self.link.replies.is_skipping();
        let request =
            self.link.requests.pop_front_if(|it| is_run && matches!(it, Request::Query(_)));
        let Request::Query(text) = request? else { unreachable!("it was a query string") };
        self.link.replies.note_request();
        self.link.serving = Some(Stage::InQuery);
        Some(text)
    }

    pub(super) async fn open_string(&mut self, text: Bytes) -> Outcome<Batch> {
        let sql = self.read_text(&text)?;
        let Runner { env, block } = self.runner;
        if env.replication.takes_commands.get() && Box::pin(self.replicate(sql)).await? {
            return Ok(Batch::whole_string(Default::default(), text));
        }
        env.session.statements.close(&mut self.link, b"");
        block.portals.remove_portal(b"");
        let mut batch = Batch::of_string(env, sql, text.clone())?;
        let statements = || batch.statements.iter().map(Bound::statement);
        let is_reset = statements().all(may_reset);
        if batch.statements.is_empty() {
            self.link.reply(Reply::EmptyQuery);
        } else if batch.statements.len() > 1 && !is_reset {
            self.link.replies.note_work();
            if statements().filter(|it| !is_brief(it)).nth(1).is_some() {
                env.local.is_rerun_shared.set(true);
            }
        }
        if !is_reset
            && self.is_routing()
            && batch.is_short()
            && batch.is_whole_transaction(|it| it.prepared.is_query())
            && env.session.settings.borrow().current.has_time_for_errands()
        {
            env.show_statement(&batch.statements[0].prepared.source.text);
            if !Box::pin(self.try_to_plan(batch.plan_ahead(env))).await? {
                batch.statements.iter_mut().for_each(|it| it.plan = None);
            }
        }
        Ok(batch)
    }

    pub(super) async fn step_in_string(&mut self, batch: &Batch, at: usize) -> Outcome {
        let (Runner { env, block }, bound) = (self.runner, &batch.statements[at]);
        baton_query::end_long_turn().await;
        env.show_statement(&bound.prepared.source.text);
        self.link.sink = Sink::simple();
        self.link.begin_statement().await?;
        let is_last = at + 1 == batch.statements.len();
        let then = is_last.then_some(Stage::Ending);
        let ran = self.run(bound.statement(), batch.call_in_string(at), then).await?;
        self.link.end_statement();
        // The last tag says that the implicit transaction has committed.
        if is_last && block.status() == TransactionStatus::Idle {
            let tag = || ran.tag().cloned();
            self.link.foresee(|| Some(Sequel { tag: tag(), stage: Stage::Ending, chains: false }));
            self.link.replies.note_completion();
            self.link.commit_implicit().await?;
        }
        self.link.complete(ran);
        Ok(())
    }

    pub(super) async fn end_string(&mut self, mut outcome: Outcome) -> Outcome {
        if outcome.is_ok() {
            outcome = self.end_exchange().await;
        }
        match outcome {
            Err(Stop::Error(error)) => Box::pin(self.fail(error)).await?,
            other => other?,
        }
        self.ready().await
    }
}

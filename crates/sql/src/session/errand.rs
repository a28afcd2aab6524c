//! Sends a pipeline that is a whole transaction to the home of its hottest contended leaf.
//!
//! The home runs the statements (see `guest`) and returns their rows and tags, and the session
//! replies as if it had run them itself. Whatever is out of the ordinary there, such as an error, a
//! long wait or a long result, makes the home roll back and decline. The session then runs the
//! pipeline in the usual way, so a client only ever sees failures that its own node met. But an error
//! that a routine raises, such as a lack of funds, is a result like any other, and so is a statement's
//! own error after a wait for a row.
//!
//! Work means the same wherever it runs. The home gets only a statement's text, so a statement
//! travels only if its plan follows from that text (see [`Plan::is_portable`]). Neither node's plan
//! need hold when the errand starts, so the home commits only if the plan that it did run is
//! portable too, and has the parameters and columns that the session expects.

use std::rc::Rc;
use std::sync::Arc;

use baton_query::Command;
use baton_syntax::{Control, Statement};
use baton_transactions::{Course, Delivery, Error, Isolation, Route, RowMark};
use baton_values::{SqlError, Type, check_utf8};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Conversation;
use super::output::describe_columns;
use super::parameters::{decode, is_long};
use super::tail::tail_len;
use crate::environment::{Drawn, Environment};
use crate::runner::{Caller, Commit, Kept, Outcome, Plan, Prepared, Stop, needs_catalog};
use crate::{Bind, Formats, Reply, Request, TransactionStatus};

const MAX_STEPS: usize = 16;
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// What the home is asked to run.
#[derive(Serialize, Deserialize)]
pub(super) struct Order<'a> {
    #[serde(with = "serde_bytes")]
    pub settings: &'a [u8],
    /// The origin's clock, for `now()`.
    pub time: i64,
    /// The session's process ID, for its notifications.
    pub pid: i32,
    /// The OID and the name of its database.
    pub database: (u32, &'a str),
    #[serde(borrow)]
    pub steps: SmallVec<[Step<'a>; 5]>,
    /// What the reply is to begin with, so that a node which resumes the session knows its receipt.
    #[serde(with = "serde_bytes")]
    pub heading: &'a [u8],
}

/// One statement, but never the closing `COMMIT`.
#[derive(Serialize, Deserialize)]
pub(super) struct Step<'a> {
    pub text: &'a str,
    pub declared: SmallVec<[u32; 8]>,
    /// The [`Plan::shape`] that the client has been told of, if it is a query.
    pub shape: Option<u64>,
    pub param_formats: Formats,
    #[serde(borrow)]
    pub params: SmallVec<[Option<Raw<'a>>; 8]>,
    pub result_formats: Formats,
}

/// Bytes that are copied as a whole, where a plain slice is written one by one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Raw<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

/// The reply is these, one after another.
#[derive(Serialize, Deserialize)]
pub(super) enum Output<'a> {
    Row(#[serde(borrow)] Raw<'a>),
    /// It ends a step.
    Tag(&'a str),
    /// It comes last.
    Drawn(Drawn),
    /// With its severity.
    Notice(&'a str, SqlError),
    /// It takes the place of a tag or of `Drawn`, and of all that would follow. The home has rolled back.
    Raised(SqlError, Drawn),
    /// It follows that if the transaction had an ID. A node of level 1 reads no further than the error.
    HadWritten,
}

/// The reason for a decline that need not recur, if the transaction had an ID.
pub(super) const HAD_WRITTEN: &[u8] = b"wrote";
/// What a decline begins with if its guest had waited for rows. An origin at level 1 takes that for no reason.
const WITH_MARKS: &[u8] = b"marks";

pub(super) fn with_marks(reason: Bytes, marks: Vec<RowMark>) -> Bytes {
    if marks.is_empty() {
        return reason;
    }
    let mut decline = WITH_MARKS.to_vec();
    baton_wire::encode(&(reason, marks), &mut decline);
    decline.into()
}

fn split_marks(decline: Bytes) -> (Bytes, Vec<RowMark>) {
    let parts = decline.strip_prefix(WITH_MARKS).and_then(|rest| baton_wire::decode(rest).ok());
    parts.unwrap_or((decline, Vec::new()))
}

/// One statement of the pipeline, as the session has it.
struct Bound {
    prepared: Rc<Prepared>,
    plan: Option<Arc<Plan>>,
    /// Where its `Bind` is among the requests.
    at: usize,
}

type Pipeline = SmallVec<[Bound; 5]>;

/// A pipeline that is a whole transaction, and where it is best run.
pub(super) struct Trip {
    pipeline: Pipeline,
    pub course: Course,
    /// It ends in statements that read nothing, at read committed.
    pub has_tail: bool,
}

/// A digest of the statements' parameters and columns.
fn shapes(pipeline: &Pipeline) -> u64 {
    let plans = pipeline.iter().filter_map(|bound| bound.plan.as_ref());
    plans.fold(0, |digest, plan| digest.rotate_left(1) ^ plan.shape)
}

impl Bound {
    fn control(&self) -> Option<&Control> {
        match self.prepared.source.statement.as_deref()? {
            Statement::Control(control) => Some(control),
            _ => None,
        }
    }

    fn can_travel(&self) -> bool {
        let is_plain =
            |plan: &Arc<Plan>| plan.is_portable && plan.prepared.command() != Command::Explain;
        self.prepared.is_query()
            && self.plan.as_ref().is_some_and(is_plain)
            && !self.prepared.types.iter().copied().any(needs_catalog)
            && !self.prepared.source.is_grounded()
    }
}

impl Conversation<'_> {
    /// Runs the requests up to the next `Sync` on another node, if that is better and works.
    /// Otherwise it fetches their blocks.
    pub(super) async fn send_or_fetch(&mut self) -> Outcome {
        let trip = match self.may_send_errand().then(|| self.find_trip()).flatten() {
            trip @ Some(Trip { course: Course::Away(_), .. }) => trip,
            trip => self.prefetch(trip).await,
        };
        if let Some(Trip { pipeline, course: Course::Away(home), .. }) = trip {
            self.link.prefetched = 0;
            Box::pin(self.send_errand(pipeline, home)).await?;
            self.prefetch(None).await;
        }
        Ok(())
    }

    pub(super) fn find_trip(&self) -> Option<Trip> {
        let (env, pipeline) = (&self.runner.env, self.whole_transaction(Bound::can_travel)?);
        let mut modes = env.session.modes();
        if let Some(Control::Begin { modes: named, .. }) = pipeline.first().and_then(Bound::control)
        {
            named.iter().for_each(|(name, value)| modes.set(name, value));
        }
        let tail = match modes.isolation {
            Isolation::ReadCommitted => tail_len(pipeline.iter().filter_map(|it| it.plan.as_ref())),
            _ => 0,
        };
        let has_tail = tail > 0;
        let Some(mut route) = env.service.database.route() else {
            return Some(Trip { pipeline, course: Course::Posting, has_tail });
        };
        // All of a table's inserts may meet at an edge, so it counts only where nothing else can.
        let inserts = |bound: &&Bound| {
            bound.plan.as_ref().is_some_and(|plan| plan.prepared.command() == Command::Insert)
        };
        let only_inserts = pipeline.iter().all(|bound| bound.plan.is_none() || inserts(&bound));
        env.local.transaction_time.set(env.local.statement_time.get());
        let queries = pipeline.iter().rev().filter(|bound| bound.plan.is_some()).enumerate();
        for (later, bound) in queries.filter(|(_, bound)| only_inserts || !inserts(bound)) {
            let may_add = |plan: &Plan| {
                later < tail
                    || modes.isolation == Isolation::ReadCommitted && plan.prepared.is_reservable()
            };
            self.add_to_route(env, bound, may_add, &mut route);
        }
        Some(Trip { pipeline, course: route.course(), has_tail })
    }

    fn may_send_errand(&mut self) -> bool {
        self.runner.block.is_idle()
            && (self.link.notes.is_none() || self.link.is_at_note() && self.link.is_rest_kept())
            && self.link.replies.withheld.is_confirmed()
            && self.runner.env.connection.may_send_errands()
// On another node, the name of a temporary table could find a permanent one.
&& (!self.runner.env.access.may_see_temporary() || baton_host::planted!("temporary-table-in-an-errand"))
            && self.runner.env.service.life.view().members.len() > 1
    }

    fn bind_at(&self, at: usize) -> &Bind {
        let Request::Bind(bind) = &self.link.requests[at] else { unreachable!("it was a Bind") };
        bind
    }

    /// The statements up to the next `Sync`, if each is bound and run once and to its end, and they
    /// are fit queries, alone or between a `BEGIN` and a `COMMIT`.
    fn whole_transaction(&self, is_fit: impl Fn(&Bound) -> bool) -> Option<Pipeline> {
        let (mut pipeline, mut unnamed, mut is_bound) = (Pipeline::new(), None, false);
        for (at, request) in self.link.requests.iter().enumerate() {
            match request {
                Request::Parse { statement, sql, param_types } if statement.is_empty() => {
                    let source =
                        self.runner.env.plans().find(str::from_utf8(sql).ok()?, param_types)?;
                    let is_followed_by_its_bind = matches!(
                        self.link.requests.get(at + 1)?,
                        Request::Bind(bind) if bind.statement.is_empty()
                    );
                    unnamed = Some(Rc::new(Prepared::unchecked(source)?));
                    is_followed_by_its_bind.then_some(())?;
                }
                Request::Bind(bind) if !is_bound && bind.portal.is_empty() => {
                    let parsed = unnamed.clone().filter(|_| bind.statement.is_empty());
                    let statements = &self.runner.env.session.statements;
                    let prepared = parsed.or_else(|| statements.find(&bind.statement))?;
                    let plan = prepared.last_plan();
                    let columns = plan.as_ref().and_then(|plan| plan.prepared.columns());
                    let formats = bind.result_formats.len();
                    let fits = bind.params.len() == prepared.types.len()
                        && !is_long(bind)
                        && (formats <= 1 || Some(formats) == columns.map(<[_]>::len));
                    (fits && pipeline.len() < MAX_STEPS).then_some(())?;
                    pipeline.push(Bound { prepared, plan, at });
                    is_bound = true;
                }
                Request::DescribePortal(name) if is_bound && name.is_empty() => {}
                Request::Execute { portal, max_rows } if is_bound && portal.is_empty() => {
                    let plan = pipeline.last()?.plan.as_ref();
                    let has_rows = plan.is_some_and(|plan| plan.prepared.columns().is_some());
                    (*max_rows == 0 || !has_rows).then_some(())?;
                    is_bound = false;
                }
                Request::Sync if !is_bound => {
                    let queries = match &pipeline[..] {
                        [first, queries @ .., last]
                            if matches!(first.control(), Some(Control::Begin { .. }))
                                && matches!(
                                    last.control(),
                                    Some(Control::Commit { chain: false })
                                ) =>
                        {
                            queries
                        }
                        queries => queries,
                    };
                    return queries.iter().all(is_fit).then_some(pipeline);
                }
                _ => return None,
            }
        }
        None
    }

    fn add_to_route(
        &self,
        env: &Environment,
        bound: &Bound,
        may_add: impl Fn(&Plan) -> bool,
        route: &mut Route<'_>,
    ) {
        let (Some(plan), bind) = (&bound.plan, self.bind_at(bound.at)) else { return };
        let params = bind.params.iter().map(Option::as_deref);
        if let Ok(params) = decode(
            env,
            (&bound.prepared.types, bound.prepared.last_plan().as_deref()),
            &bind.param_formats,
            params,
        ) {
            baton_query::add_to_route(env, &plan.prepared, &params, may_add(plan), route);
            let nested = plan.foresee(&params);
            let inserts = |plan: &Plan| plan.prepared.command() == Command::Insert;
            let only_inserts = nested.iter().all(|(plan, _)| inserts(plan));
            for (plan, params) in nested.iter().filter(|(plan, _)| only_inserts || !inserts(plan)) {
                baton_query::add_to_route(env, &plan.prepared, params, may_add(plan), route);
            }
        }
    }

    fn order(&self, pipeline: &Pipeline, heading: &[u8]) -> Option<Bytes> {
        let settings = self.runner.env.session.settings.borrow().current.clone();
        let is_sent = |bound: &&Bound| !matches!(bound.control(), Some(Control::Commit { .. }));
        let steps = pipeline.iter().filter(is_sent).map(|Bound { prepared, plan, at }| {
            let (source, bind) = (&prepared.source, self.bind_at(*at));
            Step {
                text: &source.text,
                declared: source.declared.iter().map(|ty| ty.map_or(0, Type::oid)).collect(),
                shape: plan.as_ref().map(|plan| plan.shape),
                param_formats: bind.param_formats.clone(),
                params: bind.params.iter().map(|param| param.as_deref().map(Raw)).collect(),
                result_formats: bind.result_formats.clone(),
            }
        });
        let time = self.runner.env.local.statement_time.get();
        let (pid, open) = (self.runner.env.local.handle.key.pid, &self.runner.env.database);
        let order = Order {
            settings: settings.for_errands()?,
            time,
            pid,
            database: (open.oid, &open.name),
            steps: steps.collect(),
            heading,
        };
        let params = order.steps.iter().flat_map(|step| step.params.iter().flatten());
        let texts = order.steps.iter().map(|step| step.text.len());
        let size = params.map(|param| param.0.len()).chain(texts).sum::<usize>();
        let size = Some(size + order.settings.len()).filter(|&size| size <= MAX_REQUEST_BYTES)?;
        let mut encoded = Vec::with_capacity(size + 32 * order.steps.len());
        baton_wire::encode(&order, &mut encoded);
        Some(encoded.into())
    }

    async fn send_errand(&mut self, pipeline: Pipeline, home: baton_model::LifeId) -> Outcome {
        let env = &self.runner.env;
        let plans = || pipeline.iter().filter_map(|bound| Some((bound, bound.plan.as_ref()?)));
        let writes = plans().any(|(_, plan)| plan.prepared.may_write());
        plans().next_back().inspect(|(last, _)| env.show_statement(&last.prepared.source.text));
        env.start_clock();
        let heading = match writes && self.link.notes.is_some() {
            true => self.link.prepare_errand(shapes(&pipeline)).await?,
            false => Vec::new(),
        };
        let Some(order) = self.order(&pipeline, &heading) else { return Ok(()) };
        let (sent, promises) = (baton_host::now(), self.link.notes.as_ref().map(|it| &it.promises));
        let delivery = env.connection.send_errand(home, order, writes, promises).await;
        if let Ok(Delivery::Read(_)) = delivery {
            env.show_time(env.service.time());
        }
        match delivery {
            Ok(Delivery::Committed(reply)) => {
                self.link.note_commit(Commit::Stored);
                self.answer_from(pipeline, &reply, &heading)
            }
            Ok(Delivery::Read(reply)) => self.answer_from(pipeline, &reply, &heading),
            Ok(Delivery::Declined(decline)) => {
                let (reason, marks) = split_marks(decline);
                baton_host::rare!("errand: it is declined");
                if let &[step] = &reason[..] {
                    pipeline[usize::from(step)].prepared.source.ground();
                }
                self.runner.block.enter_late(sent.elapsed())?;
                env.transaction().take_over_marks(marks);
                // The first statement would get its time anew.
                match env.connection.check() {
                    Err(error @ (Error::Canceled | Error::StatementTimeout)) => {
                        let error = baton_catalog::to_sql_error(error);
                        self.fail_pipeline(
                            pipeline[0].control().is_some(),
                            error,
                            reason == HAD_WRITTEN,
                        )
                    }
                    _ => Ok(()),
                }
            }
            // A client would read any error as an abort.
            Err(baton_transactions::OutcomeUnknown) => {
                baton_host::rare!("errand: outcome unknown");
                self.link.note_commit(Commit::Unknown);
                Err(Stop::Close)
            }
        }
    }

    /// The error leaves a block failed, if it `is_in_block`. A pipeline that `had_written` has spent the ID
    /// that its client was shown, as it would have on this node.
    fn fail_pipeline(&self, is_in_block: bool, error: SqlError, had_written: bool) -> Outcome {
        let connection = &self.runner.env.connection;
        if had_written && connection.has_shown_next_xid() {
            connection.abort_next_xid();
        }
        if is_in_block {
            self.runner.block.set_status(TransactionStatus::InTransaction);
        }
        Err(error.into())
    }

    /// For an [`Output::Raised`] and what follows it.
    fn raise(
        &self,
        is_in_block: bool,
        (error, drawn): (SqlError, Drawn),
        next: Option<Output<'_>>,
    ) -> Outcome {
        self.runner.env.session.drawn.borrow_mut().absorb(drawn);
        self.fail_pipeline(is_in_block, error, matches!(next, Some(Output::HadWritten)))
    }

    /// Replies to a pipeline that a lost node had sent as an errand, and that has committed. `heading`
    /// gives what that node would have had its reply begin with.
    pub(super) async fn answer_again(
        &mut self,
        reply: &[u8],
        heading: impl FnOnce(u64) -> Vec<u8>,
    ) -> Outcome {
        let runner = self.runner;
        let requests = self.link.requests.iter().take_while(|it| !matches!(it, Request::Sync));
        for request in Vec::from_iter(requests.cloned()) {
            // A statement that can't be planned here leaves no whole transaction to be found.
            let _planned = match request {
                Request::Bind(bind) => runner.wake(&mut self.link, &bind.statement).await,
                Request::Parse { sql, param_types, .. } => {
                    self.prepare(check_utf8(&sql)?, &param_types).await.map(drop)
                }
                _ => Ok(()),
            };
        }
        runner.block.forget_transaction();
        self.link.confirm().await.map_err(|_| Stop::Evicted)?;
        let pipeline = self.whole_transaction(|it| it.prepared.is_query()).ok_or(Stop::Close)?;
        let heading = heading(shapes(&pipeline));
        self.answer_from(pipeline, reply, &heading)
    }

    /// Replies to the pipeline's requests, but for its `Sync`. Nothing here may wait. A reply that can't
    /// be read closes the connection, since the client would take an error for an abort.
    fn answer_from(&mut self, pipeline: Pipeline, reply: &[u8], heading: &[u8]) -> Outcome {
        let mut outputs = baton_wire::decode_each(reply.strip_prefix(heading).ok_or(Stop::Close)?);
        let unreadable = || {
            tracing::warn!("the reply to a forwarded transaction could not be read");
            Err(Stop::Close)
        };
        let mut steps = pipeline.iter().peekable();
        let mut formats = Formats::new();
        while let Some(request) = self.link.requests.pop_front_if(|it| !matches!(it, Request::Sync))
        {
            let step = *steps.peek().expect("each request belongs to a statement");
            match request {
                Request::Parse { .. } => {
                    self.runner
                        .env
                        .session
                        .statements
                        .put(b"", Some(Kept::Awake(step.prepared.clone())));
                    self.link.reply(Reply::ParseComplete);
                }
                Request::Bind(bind) => {
                    formats = bind.result_formats;
                    self.link.reply(Reply::BindComplete);
                }
                Request::DescribePortal(_) => {
                    let columns = step.plan.as_ref().and_then(|plan| plan.prepared.columns());
                    describe_columns(self.link.client, columns, &formats);
                }
                _ => {
                    steps.next();
                    let tag = loop {
                        match outputs.next() {
                            Some(Ok(Output::Row(row))) => self.link.reply(Reply::DataRow(row.0)),
                            Some(Ok(Output::Tag(tag))) => break tag,
                            Some(Ok(Output::Notice(severity, ref notice))) => {
                                self.link.reply(Reply::Notice { severity, notice })
                            }
                            Some(Ok(Output::Raised(error, drawn))) => {
                                let is_in_block =
                                    pipeline[0].control().is_some() && step.control().is_none();
                                let next = outputs.next().and_then(Result::ok);
                                return self.raise(is_in_block, (error, drawn), next);
                            }
                            _ => return unreadable(),
                        }
                    };
                    self.link.reply(Reply::CommandComplete(tag));
                }
            }
        }
        while let Some(output) = outputs.next() {
            match output {
                Ok(Output::Notice(severity, ref notice)) => {
                    self.link.reply(Reply::Notice { severity, notice })
                }
                Ok(Output::Drawn(drawn)) => {
                    self.runner.env.session.drawn.borrow_mut().absorb(drawn);
                    break;
                }
                Ok(Output::Raised(error, drawn)) => {
                    return self.raise(false, (error, drawn), outputs.next().and_then(Result::ok));
                }
                _ => return unreadable(),
            }
        }
        Ok(())
    }
}

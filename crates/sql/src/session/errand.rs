//! Sends a pipeline or a query string that is a whole transaction to the home of its hottest contended leaf.
//!
//! The home runs the statements (see `guest`) and returns their rows and tags, and the session
//! replies as if it had run them itself. Whatever is out of the ordinary there, such as an error, a
//! long wait or a long result, makes the home roll back and decline. The session then runs the
//! pipeline in the usual way, so a client only ever sees failures that its own node met. But an error
//! that a routine raises, such as a lack of funds, is a result like any other, and so is a statement's
//! own error after a wait for a row.
//!
//! Work means the same wherever it runs. The home gets only a statement's text, so a statement
//! travels only if its plan follows from that text (see [`Plan::is_portable`](crate::runner::Plan)). Neither node's plan
//! need hold when the errand starts, so the home commits only if the plan that it did run is
//! portable too, and has the parameters and columns that the session expects. A query string has
//! neither parameters nor a description beforehand, so any plan will do for it.

use baton_model::LifeId;
use baton_transactions::{Delivery, Error, LeafUse, RowMark};
use baton_values::{SqlError, Type, check_utf8};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Conversation;
use super::batch::{Batch, Bound};
use super::hindrance::{Hindrance, takes_prefaces};
use super::output::Fields;
use super::proxied::Stage;
use crate::environment::{Drawn, Environment};
use crate::runner::{Caller, Commit, Kept, Outcome, Stop};
use crate::{Formats, Reply, Request, TransactionStatus};

pub(super) const MAX_REQUEST_BYTES: usize = 64 << 10;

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

/// From level 3, an order may have this before it, behind a zero. No order's settings are empty.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Preface<'a> {
    /// A query string, which takes the place of the steps.
    #[serde(borrow)]
    pub string: Option<&'a str>,
    /// The reply is to end with [`Output::Used`].
    pub is_followed: bool,
    /// If the session's queries are audited: each statement's [facts](Environment::audited_facts), as they were entered.
    pub entered: Vec<Option<u64>>,
}

impl<'a> Order<'a> {
    fn encode(&self, preface: &Preface<'_>, out: &mut Vec<u8>) {
        if *preface != Preface::default() {
            baton_wire::encode(&(0u8, preface), out);
        }
        baton_wire::encode(self, out);
    }

    pub fn decode(encoded: &'a [u8]) -> Option<(Preface<'a>, Self)> {
        match encoded.strip_prefix(&[0]) {
            Some(both) => baton_wire::decode(both).ok(),
            None => Some((Preface::default(), baton_wire::decode(encoded).ok()?)),
        }
    }
}

/// One statement, but never the closing `COMMIT`.
#[derive(Serialize, Deserialize)]
pub(super) struct Step<'a> {
    pub text: &'a str,
    pub declared: SmallVec<[u32; 8]>,
    /// The [`shape`](crate::runner::Plan) that the client has been told of, if it is a query.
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
    /// It comes before the rows of a query string's statement.
    Columns(#[serde(borrow)] Box<Fields<'a>>),
    /// It follows `Drawn` with the leaves that the transaction has locked, if the order asks. No receipt has it.
    Used(Option<Vec<LeafUse>>),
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

impl Batch {
    /// A digest of the parameters and columns that the client has been told of.
    fn shapes(&self) -> u64 {
        let plans = self.plans().filter(|_| self.string.is_none());
        plans.fold(0, |digest, plan| digest.rotate_left(1) ^ plan.shape)
    }

    fn audited_facts(&self, env: &Environment) -> Vec<Option<u64>> {
        let facts = |it: &Bound| Some(env.audited_facts(it.plan.as_ref()?));
        match env.audits_queries() && takes_prefaces(env) {
            true => self.statements.iter().map(facts).collect(),
            false => Vec::new(),
        }
    }

    /// For a whole transaction.
    fn is_block(&self) -> bool {
        self.statements.first().and_then(Bound::control).is_some()
    }
}

impl Conversation<'_> {
    /// Runs the batch on another node, and then leaves only its `Sync`. If that fails, it fetches its blocks.
    pub(super) async fn send(&mut self, batch: &mut Batch, home: LifeId) -> Outcome {
        batch.tail = None;
        self.send_errand(batch, home).await?;
        self.prefetch(batch, Err(Hindrance::NotRouted)).await;
        Ok(())
    }

    fn order(&self, batch: &Batch, heading: &[u8]) -> Option<Bytes> {
        let settings = self.runner.env.session.settings.borrow().current.clone();
        let string = batch.string.as_deref().map(str::from_utf8).transpose().ok()?;
        let is_sent = |bound: &&Bound| string.is_none() && !bound.is_commit();
        let steps = batch.statements.iter().filter(is_sent).map(|bound| {
            let (source, bind) = (&bound.prepared.source, bound.bind(&self.link.requests));
            Step {
                text: &source.text,
                declared: source.declared.iter().map(|ty| ty.map_or(0, Type::oid)).collect(),
                shape: bound.plan.as_ref().map(|plan| plan.shape),
                param_formats: bind.param_formats.clone(),
                params: bind.params.iter().map(|param| param.as_deref().map(Raw)).collect(),
                result_formats: bind.result_formats.clone(),
            }
        });
        let time = self.runner.env.local.statement_time.get();
        let (pid, open) = (self.runner.env.local.handle.key.pid, &self.runner.env.database);
        let order = Order {
            settings: settings.for_errands(),
            time,
            pid,
            database: (open.oid, &open.name),
            steps: steps.collect(),
            heading,
        };
        let is_followed =
            self.runner.env.connection.is_followed() && takes_prefaces(&self.runner.env);
        let params = order.steps.iter().flat_map(|step| step.params.iter().flatten());
        let texts = order.steps.iter().map(|step| step.text).chain(string).map(str::len);
        let size = params.map(|param| param.0.len()).chain(texts).sum::<usize>();
        let size = Some(size + order.settings.len()).filter(|&size| size <= MAX_REQUEST_BYTES)?;
        let mut encoded = Vec::with_capacity(size + 32 * order.steps.len());
        let entered = batch.audited_facts(&self.runner.env);
        order.encode(&Preface { string, is_followed, entered }, &mut encoded);
        Some(encoded.into())
    }

    async fn send_errand(&mut self, batch: &mut Batch, home: LifeId) -> Outcome {
        let env = &self.runner.env;
        if env.audits_queries() && !Box::pin(self.check_plans(batch)).await? {
            return Ok(());
        }
        let plans =
            || batch.statements.iter().filter_map(|bound| Some((bound, bound.plan.as_ref()?)));
        let writes = plans().any(|(_, plan)| plan.prepared.may_write());
        plans().next_back().inspect(|(last, _)| env.show_statement(&last.prepared.source.text));
        env.start_clock();
        let heading = match writes && self.link.notes.is_some() {
            true => self.link.prepare_errand(batch.shapes()).await?,
            false => Vec::new(),
        };
        let Some(order) = self.order(batch, &heading) else {
            self.note_unforwarded(batch, Hindrance::TooLong);
            return Ok(());
        };
        batch.statements.iter().for_each(|it| it.prepared.audit(env, it.plan.as_deref(), true));
        let (sent, promises) = (baton_host::now(), self.link.notes.as_ref().map(|it| &it.promises));
        let delivery = env.connection.send_errand(home, order, writes, promises).await;
        if let Ok(Delivery::Read(_)) = delivery {
            env.show_time(env.service.time());
        }
        match delivery {
            Ok(Delivery::Committed(reply)) => {
                self.link.note_commit(Commit::Stored);
                self.answer_from(batch, &reply, &heading)
            }
            Ok(Delivery::Read(reply)) => self.answer_from(batch, &reply, &heading),
            Ok(Delivery::Declined(decline)) => {
                let (reason, marks) = split_marks(decline);
                baton_host::rare!("errand: it is declined");
                if let &[step] = &reason[..] {
                    batch.statements[usize::from(step)]
                        .plan
                        .iter()
                        .for_each(|it| it.habit.ground());
                }
                self.runner.block.enter_late(sent.elapsed())?;
                env.transaction().take_over_marks(marks);
                // The first statement would get its time anew.
                match env.connection.check() {
                    Err(error @ (Error::Canceled | Error::StatementTimeout)) => {
                        let error = baton_catalog::to_sql_error(error);
                        self.fail_pipeline(batch.is_block(), error, reason == HAD_WRITTEN)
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
    fn fail_pipeline<T>(
        &self,
        is_in_block: bool,
        error: SqlError,
        had_written: bool,
    ) -> Outcome<T> {
        let connection = &self.runner.env.connection;
        if had_written && connection.has_shown_next_xid() {
            connection.abort_next_xid();
        }
        if is_in_block {
            self.runner.block.set_status(TransactionStatus::InTransaction);
        }
        Err(error.into())
    }

    /// Replies to a pipeline that a lost node had sent as an errand, and that has committed. `heading`
    /// gives what that node would have had its reply begin with. Returns how far the exchange has then got.
    pub(super) async fn answer_again(
        &mut self,
        reply: &[u8],
        heading: impl FnOnce(u64) -> Vec<u8>,
    ) -> Outcome<Stage> {
        let runner = self.runner;
        if let Some(Request::Query(text)) =
            self.link.requests.pop_front_if(|it| matches!(it, Request::Query(_)))
        {
            let batch =
                check_utf8(&text).and_then(|sql| Batch::of_string(&runner.env, sql, text.clone()));
            let batch = &mut batch.or(Err(Stop::Close))?;
            runner.env.session.statements.put(b"", None);
            let heading = heading(batch.shapes());
            return self.answer_from(batch, reply, &heading).map(|()| Stage::Ending);
        }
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
        // During a wait, another session may replace the plans that this one has just shared.
        let batch = &mut Batch::read(runner, &self.link.requests);
        runner.block.forget_transaction();
        self.link.confirm().await.map_err(|_| Stop::Evicted)?;
        if !batch.is_whole_transaction(|it| it.prepared.is_query()) {
            return Err(Stop::Close);
        }
        let heading = heading(batch.shapes());
        self.answer_from(batch, reply, &heading).map(|()| Stage::Open)
    }

    /// Replies to the batch's requests, and leaves only its `Sync`. Nothing here may wait. A reply that can't
    /// be read closes the connection, since the client would take an error for an abort.
    fn answer_from(&mut self, batch: &mut Batch, reply: &[u8], heading: &[u8]) -> Outcome {
        let mut outputs = baton_wire::decode_each(reply.strip_prefix(heading).ok_or(Stop::Close)?);
        let (is_block, mut formats) = (batch.is_block(), Formats::new());
        for bound in std::mem::take(&mut batch.statements) {
            let is_in_block = is_block && bound.control().is_none();
            if batch.string.is_some() {
                self.pass_statement(&mut outputs, is_in_block)?;
            }
            while self.link.requests.next_number() < bound.requests.end {
                match self.link.requests.pop_front().expect("it is of the batch") {
                    Request::Parse { .. } => {
                        let unnamed = Some(Kept::Awake(bound.prepared.clone()));
                        self.runner.env.session.statements.put(b"", unnamed);
                        self.link.reply(Reply::ParseComplete);
                    }
                    Request::Bind(bind) => {
                        formats = bind.result_formats;
                        self.link.reply(Reply::BindComplete);
                    }
                    Request::DescribePortal(_) => {
                        let columns = bound.plan.as_ref().and_then(|plan| plan.prepared.columns());
                        self.link.describe(columns, &formats);
                    }
                    _ => self.pass_statement(&mut outputs, is_in_block)?,
                }
            }
        }
        let Output::Drawn(drawn) = self.pass_on(&mut outputs, false)? else {
            return Err(unreadable());
        };
        self.runner.env.session.drawn.borrow_mut().absorb(drawn);
        if let Some(Ok(Output::Used(uses))) = outputs.next() {
            self.runner.env.connection.note_used_elsewhere(uses.as_deref());
        }
        Ok(())
    }

    fn pass_statement<'o, E>(
        &mut self,
        outputs: &mut impl Iterator<Item = Result<Output<'o>, E>>,
        is_in_block: bool,
    ) -> Outcome {
        let Output::Tag(tag) = self.pass_on(outputs, is_in_block)? else {
            return Err(unreadable());
        };
        self.link.reply(Reply::CommandComplete(tag));
        Ok(())
    }

    /// Passes on columns, rows, notices and an error, and returns the output that follows them.
    fn pass_on<'o, E>(
        &mut self,
        outputs: &mut impl Iterator<Item = Result<Output<'o>, E>>,
        is_in_block: bool,
    ) -> Outcome<Output<'o>> {
        loop {
            match outputs.next().and_then(Result::ok).ok_or_else(unreadable)? {
                Output::Columns(fields) => self.link.reply(Reply::RowDescription(&fields)),
                Output::Row(row) => self.link.reply(Reply::DataRow(row.0)),
                Output::Notice(severity, ref notice) => {
                    self.link.reply(Reply::Notice { severity, notice })
                }
                Output::Raised(error, drawn) => {
                    self.runner.env.session.drawn.borrow_mut().absorb(drawn);
                    let had_written = matches!(outputs.next(), Some(Ok(Output::HadWritten)));
                    return self.fail_pipeline(is_in_block, error, had_written);
                }
                other => return Ok(other),
            }
        }
    }
}

fn unreadable() -> Stop {
    tracing::warn!("the reply to a forwarded transaction could not be read");
    Stop::Close
}

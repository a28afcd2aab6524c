//! Runs other nodes' errands (see `errand`), each in a *guest*: a session with no client, which
//! borrows the settings and the role of the session that sent it.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{OrSqlError, to_sql_error};
use baton_host::Instant;
use baton_model::waits::Cause;
use baton_model::{HashMap, Level};
use baton_query::Column;
use baton_syntax::{Copy, Outline};
use baton_transactions::{Errand, Error, Itinerary};
use baton_values::{ErrorCause, Result, SqlError, SqlState, Value};
use bytes::Bytes;
use smallvec::SmallVec;
use tokio::sync::Semaphore;

use super::Session;
use super::batch::{Batch, Bound};
use super::driver::{Stepper, drive};
use super::errand::{HAD_WRITTEN, Order, Output, Preface, Raw, Step, with_marks};
use super::output::{RowEncoder, fields_of};
use super::parameters::decode;
use crate::engine::{Engine, Service, Turnstile};
use crate::environment::Environment;
use crate::runner::{
    Call, Caller, Commit, Outcome, Plan, Prepared, Runner, Stop, Undo, needs_catalog,
};
use crate::settings::Settings;
use crate::{Format, TransactionStatus, huge};

/// A longer reply is better sent in pieces, by the client's own node.
const MAX_REPLY_BYTES: usize = 32 << 10;
/// The reply to an errand that writes is stored with its commit, and so must be short.
const MAX_SIGNED_BYTES: usize = 8 << 10;
/// How many idle guests a worker keeps, and how many different settings.
const MAX_KEPT: usize = 256;

/// How many errands a worker has under way. The rest wait in order of arrival, where they hold up
/// nobody. Let in together, they would keep leaves past their time and crowd round the same rows.
const UNDER_WAY: usize = 128;
/// An errand that takes this long is waiting for some client's lock, and no longer counts.
const STALLED: Duration = Duration::from_millis(250);

/// What one worker keeps between errands.
struct Lodge {
    engine: Arc<Engine>,
    service: Arc<Service>,
    guests: Vec<Rc<Environment>>,
    settings: HashMap<Box<[u8]>, Settings>,
}

impl Lodge {
    fn guest_for(&mut self, &Order { database: (oid, name), .. }: &Order<'_>) -> Rc<Environment> {
        match self.guests.iter().rposition(|guest| guest.database.is(oid, name)) {
            Some(at) => self.guests.remove(at),
            None => {
                Session::guest(&self.engine, self.service.clone(), self.service.open(oid, name))
            }
        }
    }
}

/// Serves this worker's share of the errands, for as long as the life lasts.
pub(crate) async fn receive_errands(engine: Arc<Engine>, service: Arc<Service>) {
    let (guests, settings) = Default::default();
    let lodge = Rc::new(RefCell::new(Lodge { engine, service: service.clone(), guests, settings }));
    // Guests don't queue behind this node's own clients, or a busy home would hold up all nodes.
    let turnstile = Arc::new(Turnstile::default());
    let seats = Arc::new(Semaphore::new(UNDER_WAY));
    loop {
        let seat = seats.clone().acquire_owned().await.expect("it is never closed");
        let errand @ Errand { origin, .. } = service.database.next_errand().await;
        if service.life.view().fences(origin) {
            errand.decline(Bytes::new());
            continue;
        }
        turnstile.pass(service.peers.host() == Some(service.life.id())).await;
        let lodge = lodge.clone();
        service.life.spawn(async move {
            let request = errand.request.clone();
            let Some((preface, order)) = Order::decode(&request) else {
                tracing::warn!(
                    "a forwarded transaction could not be read, so its own node runs it"
                );
                return errand.decline(Bytes::new());
            };
            let guest = lodge.borrow_mut().guest_for(&order);
            let local = &guest.local;
            local.stopwatch.add(Cause::Admission, errand.arrived.elapsed());
            let is_sound = {
                let errand = pin!(run(&guest, &lodge, &preface, &order, errand));
                let mut running = pin!(local.run(errand));
                let mut seat = Some(seat);
                loop {
                    if let Ok(is_sound) = baton_host::timeout(STALLED, &mut running).await {
                        break is_sound;
                    }
                    drop(seat.take());
                    // It can't commit any more, and no one else is left to make it let go of its rows.
                    if guest.service.life.view().fences(origin) {
                        guest.connection.handle().cancel();
                    }
                }
            };
            local.engine.waits.enter(&local.stopwatch, true);
            let guests = &mut lodge.borrow_mut().guests;
            if guests.len() == MAX_KEPT {
                guests.remove(0);
            }
            guests.extend(is_sound.then_some(guest));
        });
    }
}

/// Says whether the guest can be used again.
async fn run(
    env: &Rc<Environment>,
    lodge: &RefCell<Lodge>,
    preface: &Preface<'_>,
    order: &Order<'_>,
    mut errand: Errand,
) -> bool {
    let settings = {
        let known = &mut lodge.borrow_mut().settings;
        if !known.contains_key(order.settings) {
            let Some(settings) = Settings::of_guest(order.settings) else {
                errand.decline(Bytes::new());
                return true;
            };
            if known.len() == MAX_KEPT {
                known.clear();
            }
            known.insert(order.settings.into(), settings);
        }
        known[order.settings].clone()
    };
    env.session.settings.replace(settings);
    env.local.statement_time.set(order.time);
    env.notifications.sender.set(order.pid);
    env.show_errand(order.pid, env.session.settings.borrow().current.session_role);
    env.session.drawn.take();
    env.frames.forget_constants();
    env.connection.forget_cancel();
    errand.run_on(&env.connection);
    if preface.is_followed {
        env.connection.follow(Itinerary::default());
    }

    let runner = &Runner::new(env.clone());
    let mut guest = Guest::new(runner, preface, order, &errand);
    let ran = env.supervise(pin!(guest.run(&mut errand))).await;
    let is_sound = ran.is_ok();
    env.show_no_errand();
    let itinerary = env.connection.take_itinerary();
    match ran.unwrap_or(Err(Stop::Close)) {
        Ok(reply) if let Some(itinerary) = itinerary => {
            let mut reply = Vec::from(reply);
            baton_wire::encode(&Output::Used(itinerary.unforeseen().map(Vec::from)), &mut reply);
            errand.answer(reply.into());
        }
        Ok(reply) => errand.answer(reply),
        // The origin will read the receipt once this life is fenced.
        Err(_) if guest.may_have_committed => {
            env.service.life.end("it could not answer an errand that it may have committed");
        }
        Err(stop) => {
            let marks = runner.block.is_open().then(|| env.transaction().hand_over_marks());
            let had_written = guest.roll_back();
            env.local.notices.take();
            if let Stop::Error(error) = &stop {
                guest.note_unforwarded(error);
            }
            let will_recur = match stop {
                Stop::Error(error) => error.cause() == ErrorCause::Unsupported,
                Stop::Fatal(_) | Stop::Close => true,
                Stop::Evicted => false,
            };
            let reason = match (will_recur, had_written) {
                (true, _) => vec![guest.step].into(),
                (false, true) => HAD_WRITTEN.into(),
                (false, false) => Bytes::new(),
            };
            errand.decline(with_marks(reason, marks.unwrap_or_default()));
        }
    }
    is_sound
}

/// Whether the statement's own text is at fault. That is found before it meets a row, perhaps by its `Parse`.
fn is_of_planning(error: &SqlError) -> bool {
    error.state.class() == SqlState::SYNTAX_ERROR.class()
        && error.state != SqlState::INSUFFICIENT_PRIVILEGE
        && error.context.is_none()
}

fn unfit(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("{what} in an errand"))
}

/// Runs one errand's statements, and writes down their rows and tags.
struct Guest<'r, 'o> {
    runner: &'r Runner,
    string: Option<&'r str>,
    order: &'r Order<'o>,
    entered: &'r [Option<u64>],
    may_write: bool,
    arrived: Instant,
    /// The statement that it has got to.
    step: u8,
    /// Where that statement's part of the reply begins.
    start_of_step: usize,
    encoder: RowEncoder,
    reply: Vec<u8>,
    may_have_committed: bool,
}

impl<'r, 'o> Guest<'r, 'o> {
    fn new(
        runner: &'r Runner,
        preface: &'r Preface<'r>,
        order: &'r Order<'o>,
        errand: &Errand,
    ) -> Self {
        let (encoder, reply) = (RowEncoder::default(), Vec::with_capacity(256));
        Self {
            runner,
            string: preface.string,
            order,
            entered: &preface.entered,
            may_write: errand.may_write(),
            arrived: errand.arrived,
            step: 0,
            start_of_step: 0,
            encoder,
            reply,
            may_have_committed: false,
        }
    }

    /// Commits the errand, and returns its reply.
    async fn run(&mut self, errand: &mut Errand) -> Outcome<Bytes> {
        let (runner @ Runner { env, block }, order) = (self.runner, self.order);
        block.enter()?;
        self.reply.extend(order.heading);
        let batch = &mut match self.string {
            Some(sql) => Box::pin(self.read_string(sql)).await?,
            None => self.read_steps().await?,
        };
        batch.find_tail();
        batch.forecast(env, &batch.nested()).fetch_as_guest(batch.dashes()).await;
        if let Err(error) = drive(runner, batch, self).await? {
            let at = usize::from(self.step);
            if self.is_result(&error) && self.fits(at, &batch.statements[at].prepared) {
                return Box::pin(self.end_with(error)).await;
            }
            return Err(error.into());
        }
        // A deferred trigger may add to what the reply must tell, so it runs before that is signed.
        if !env.deferred.is_empty()
            && !baton_host::planted!("errand-signs-before-deferred-triggers")
        {
            // An origin of the first level expects no error from a commit.
            let may_tell = env.service.life.view().level >= Level::SECOND;
            match Box::pin(block.finish_deferred_work()).await {
                Err(error) if may_tell && self.follows_a_wait(&error) => {
                    // A string's last tag would say that it has committed.
                    if batch.string.is_some() && block.status() == TransactionStatus::Idle {
                        self.reply.truncate(self.start_of_step);
                    }
                    return Box::pin(self.end_with(error)).await;
                }
                finished => finished?,
            }
            self.require_plain_reply()?;
        }

        let mut reply = std::mem::take(&mut self.reply);
        if block.status() == TransactionStatus::InTransaction {
            baton_wire::encode(&Output::Tag("COMMIT"), &mut reply);
        }
        baton_wire::encode(&Output::Drawn(env.session.drawn.take()), &mut reply);
        let reply = Bytes::from(reply);
        errand.sign(&env.transaction(), &reply).await.or_sql()?;
        block.set_status(TransactionStatus::Idle);
        block.commit(self).await.map(|()| reply)
    }

    async fn read_steps(&mut self) -> Outcome<Batch> {
        let (runner @ Runner { env, .. }, order) = (self.runner, self.order);
        let mut steps = SmallVec::new();
        for step in &order.steps {
            self.step = steps.len() as u8;
            let source = env.source(step.text, &step.declared)?;
            let prepared = match Prepared::unchecked(source.clone()).filter(|it| step.fits(it)) {
                Some(prepared) => prepared,
                None => {
                    runner.start_statement(self).await?;
                    let _locks = env.transaction().lock_briefly();
                    Box::pin(Prepared::new(env, source)).await?
                }
            };
            if prepared.types.iter().copied().any(needs_catalog) {
                Box::pin(runner.start_statement_with_names(self, &prepared.types)).await?;
            }
            let params = step.values(env, &prepared)?;
            steps.push(Bound::new(Rc::new(prepared), Some(params)));
        }
        Ok(Batch::of(steps))
    }

    /// Its closing `COMMIT` is left out, as among steps.
    async fn read_string(&mut self, sql: &str) -> Outcome<Batch> {
        let runner @ Runner { env, .. } = self.runner;
        let mut batch = Batch::of_string(env, sql, Bytes::new())?;
        if !batch.is_whole_transaction(|it| it.prepared.is_query()) {
            return Err(unfit("a part of a transaction").into());
        }
        batch.statements.retain(|it| !it.is_commit());
        runner.start_statement(self).await?;
        batch.plan_ahead(env).await?;
        Ok(batch)
    }

    /// Whether the statement has the plan that its client expects.
    fn fits(&self, at: usize, prepared: &Prepared) -> bool {
        self.order.steps.get(at).is_none_or(|step| step.fits(prepared))
    }

    /// Any other error's message may hold data.
    fn note_unforwarded(&self, error: &SqlError) {
        let text = self.string.or(self.order.steps.get(usize::from(self.step)).map(|it| it.text));
        let reason = match error.message.strip_suffix(" in an errand is not supported") {
            Some(what) if error.cause() == ErrorCause::Unsupported => {
                format!("it was handed back for {what}")
            }
            _ => format!("it was handed back for error {}", error.state),
        };
        if let Some(outline) = text.and_then(|it| Outline::of(it).ok()) {
            self.runner.env.count_unforwarded(&outline, &reason);
        }
    }

    /// Says whether the transaction had an ID.
    fn roll_back(&self) -> bool {
        let Runner { env, block } = self.runner;
        let had_written = block.is_open() && env.transaction().xid_if_assigned().is_some();
        block.roll_back();
        had_written
    }

    /// Whether the client is to get this error, and not the outcome of a second run.
    fn is_result(&self, error: &SqlError) -> bool {
        error.is_raised() || self.follows_a_wait(error)
    }

    /// Whether the error may come from what happened to a row during a wait, which no second run would meet.
    fn follows_a_wait(&self, error: &SqlError) -> bool {
        let Runner { env, block } = self.runner;
        block.is_open()
            && match error.cause() {
                ErrorCause::Statement => env.transaction().has_marks() && !is_of_planning(error),
                ErrorCause::Conflict => env.transaction().has_lost_track(),
                _ => false,
            }
    }

    /// Rolls back, and returns a reply that ends with the error. That shows data too (rules 17 and 18).
    async fn end_with(&mut self, error: SqlError) -> Outcome<Bytes> {
        baton_host::rare!("errand: a routine raises an error");
        let had_written = self.roll_back();
        if !baton_host::planted!("errand-raises-unconfirmed") {
            self.confirm().await?;
        }
        self.pass_notices()?;
        let raised = Output::Raised(error, self.runner.env.session.drawn.take());
        baton_wire::encode(&raised, &mut self.reply);
        if had_written {
            baton_wire::encode(&Output::HadWritten, &mut self.reply);
        }
        self.require_short(MAX_REPLY_BYTES).map(|()| std::mem::take(&mut self.reply).into())
    }

    fn pass_notices(&mut self) -> Result<()> {
        for (severity, notice) in self.runner.env.local.notices.take() {
            if self.reply.len() + notice.memory_size() > MAX_REPLY_BYTES {
                return Err(unfit("a long notice"));
            }
            baton_wire::encode(&Output::Notice(severity, notice), &mut self.reply);
        }
        Ok(())
    }

    fn require_plain_reply(&self) -> Outcome {
        let env = &self.runner.env;
        if !env.local.notices.borrow().is_empty() {
            return Err(unfit("a notice at the commit").into());
        }
        let has_written = env.transaction().xid_if_assigned().is_some();
        self.require_short(if has_written { MAX_SIGNED_BYTES } else { MAX_REPLY_BYTES })
    }

    fn require_short(&self, limit: usize) -> Outcome {
        if self.reply.len() > limit { Err(unfit("a long result").into()) } else { Ok(()) }
    }
}

impl Stepper for Guest<'_, '_> {
    /// The length of the reply.
    type Point = usize;

    async fn step(&mut self, batch: &mut Batch, at: usize) -> Outcome<Result<()>> {
        let (runner @ Runner { env, .. }, order) = (self.runner, self.order);
        (self.step, self.start_of_step) = (at as u8, self.reply.len());
        let params = batch.statements[at].values.take();
        let (step, prepared) = (order.steps.get(at), &batch.statements[at].prepared);
        if at > 0 {
            if env.session.settings.borrow().current.is_errand_overdue(self.arrived.elapsed()) {
                return Err(to_sql_error(Error::StatementTimeout).into());
            }
            // A string's statements all have its time.
            if step.is_some() {
                env.local.statement_time.set(env.service.time().max(order.time));
            }
        }
        let call = match step {
            Some(step) => {
                Call::prepared(prepared, params.map_or_else(|| step.values(env, prepared), Ok)?)
            }
            None => batch.call_in_string(at),
        };
        let statement = prepared.source.statement.as_deref().ok_or_else(|| unfit("nothing"))?;
        let ran = match runner.run(self, statement, call).await {
            Err(Stop::Error(error)) => return Ok(Err(error)),
            ran => ran?,
        };
        if !self.fits(at, prepared) {
            baton_host::rare!("errand: its statement has changed shape");
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "a stale plan").into());
        }
        self.pass_notices()?;
        let tag = ran.tag().expect("a guest takes every row");
        baton_wire::encode(&Output::Tag(tag), &mut self.reply);
        self.require_plain_reply().map(Ok)
    }

    fn can_withhold_a_tail(&self) -> bool {
        true
    }

    fn point(&self, _: &Batch) -> usize {
        self.reply.len()
    }

    fn rewind(&mut self, point: usize) {
        baton_host::rare!("errand: its tail is run again with locks");
        self.reply.truncate(point);
    }
}

/// Its reply leaves only after the commit, or not at all, so it never takes a part of it back.
impl Caller for Guest<'_, '_> {
    fn expect_data(&mut self) {}

    async fn confirm(&mut self) -> Result<()> {
        self.runner.confirm().await
    }

    /// The origin has gone by another plan, which may never have held.
    fn admit_plan(&mut self, plan: &Plan) -> Result<()> {
        let entered = self.entered.get(usize::from(self.step)).copied().flatten();
        let is_foreseen = (self.may_write || !plan.prepared.may_write())
            && entered.is_none_or(|it| it == self.runner.env.audited_facts(plan));
        if is_foreseen { Ok(()) } else { Err(unfit("a plan that its own node didn't foresee")) }
    }

    fn note_undo(&mut self, _: &[u8], _: Undo) {}

    fn note_commit(&mut self, commit: Commit) {
        self.may_have_committed |= commit != Commit::ReadOnly;
    }

    fn rows_wanted(&self) -> Option<u64> {
        None
    }

    fn begin_rows(&mut self, columns: &[Column], _: Option<Format>) {
        if self.string.is_some() {
            baton_wire::encode(&Output::Columns(fields_of(columns, &[]).into()), &mut self.reply);
        }
    }

    async fn send_row(&mut self, columns: &[Column], row: &[Value]) -> Result<()> {
        // It would be copied, only for the reply to be found too long.
        if huge::is_huge(row)? {
            return Err(unfit("a huge row"));
        }
        self.pass_notices()?;
        let step = self.order.steps.get(usize::from(self.step));
        let formats = step.map_or(&[][..], |step| &step.result_formats);
        let encoded = self.encoder.encode(&self.runner.env, columns, row, formats)?;
        baton_wire::encode(&Output::Row(Raw(&encoded)), &mut self.reply);
        Ok(())
    }

    async fn flush_if_full(&mut self) -> Outcome {
        self.require_short(MAX_REPLY_BYTES)
    }

    async fn copy(&mut self, _: &Copy) -> Outcome<u64> {
        Err(unfit("COPY").into())
    }
}

impl Step<'_> {
    fn values(&self, env: &Environment, prepared: &Prepared) -> Result<Vec<Value>> {
        let params = self.params.iter().map(|param| param.map(|raw| raw.0));
        decode(env, (&prepared.types, prepared.last_plan().as_deref()), &self.param_formats, params)
    }

    /// A statement that is planned again keeps the types with which its parameters were decoded.
    /// Here those were only a guess, which is wrong unless the new plan is portable.
    fn fits(&self, prepared: &Prepared) -> bool {
        match prepared.last_plan() {
            Some(plan) => plan.is_portable && self.shape == Some(plan.shape),
            None => self.shape.is_none(),
        }
    }
}

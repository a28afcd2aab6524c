//! Runs other nodes' errands (see `errand`), each in a *guest*: a session with no client, which
//! borrows the settings and the role of the session that sent it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_model::HashMap;
use baton_model::waits::Cause;
use baton_transactions::Errand;
use baton_values::{SqlError, SqlState, Value};
use bytes::Bytes;
use smallvec::SmallVec;
use tokio::sync::Semaphore;

use super::errand::{Order, Output, Raw, Step};
use super::output::{FLUSH_BYTES, Sink};
use super::parameters::decode;
use super::portal::Prepared;
use super::{Conversation, LastCommit, Outcome, Session, Stop};
use crate::engine::{Engine, Service, Turnstile};
use crate::environment::Environment;
use crate::settings::Settings;
use crate::{Client, Disconnected, Reply, Request, TransactionStatus};

/// The reply to an errand that writes is stored with its commit, and so must be short.
const MAX_SIGNED_BYTES: usize = 1 << 10;
/// How many idle guests a worker keeps, and how many different settings.
const MAX_KEPT: usize = 256;

/// How many errands a worker has under way. The rest wait in order of arrival, where they hold up
/// nobody. Let in together, they would keep leaves past their time and crowd round the same rows.
const UNDER_WAY: usize = 128;
/// An errand that takes this long is waiting for some client's lock, and no longer counts.
const STALLED: Duration = Duration::from_millis(250);

/// What one worker keeps between errands.
#[derive(Default)]
struct Lodge {
    guests: Vec<Rc<Environment>>,
    settings: HashMap<Box<[u8]>, Settings>,
}

/// Serves this worker's share of the errands, for as long as the life lasts.
pub(crate) async fn receive_errands(engine: Arc<Engine>, service: Arc<Service>) {
    let lodge = Rc::new(RefCell::new(Lodge::default()));
    // Guests don't queue behind this node's own clients, or a busy home would hold up all nodes.
    let turnstile = Arc::new(Turnstile::default());
    let seats = Arc::new(Semaphore::new(UNDER_WAY));
    loop {
        let errand = service.database.next_errand().await;
        let seat = seats.clone().acquire_owned().await.expect("it is never closed");
        turnstile.pass().await;
        let guest = lodge.borrow_mut().guests.pop();
        let guest = guest.unwrap_or_else(|| Session::unlisted(&engine, service.clone()));
        let lodge = lodge.clone();
        service.life.spawn(async move {
            let session = &guest.session;
            session.stopwatch.add(Cause::Admission, errand.arrived.elapsed());
            let is_sound = {
                let errand = pin!(run(&guest, &lodge, errand));
                let mut running = pin!(session.run(errand));
                let in_time = baton_host::timeout(STALLED, &mut running).await;
                drop(seat);
                match in_time {
                    Ok(is_sound) => is_sound,
                    Err(_) => running.await,
                }
            };
            session.engine.waits.enter(&session.stopwatch, true);
            let guests = &mut lodge.borrow_mut().guests;
            if is_sound && guests.len() < MAX_KEPT {
                guests.push(guest);
            }
        });
    }
}

/// Says whether the guest can be used again.
async fn run(guest: &Rc<Environment>, lodge: &RefCell<Lodge>, mut errand: Errand) -> bool {
    let request = errand.request.clone();
    let order: Order = baton_wire::decode(&request).expect("a member sends valid errands");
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
    guest.session.settings.replace(settings);
    guest.session.statement_time.set(order.time);
    guest.session.drawn.take();
    guest.connection.forget_cancel();
    errand.run_on(&guest.connection);

    let written = RefCell::new(Vec::with_capacity(256));
    let mut clerk = Clerk { written: &written };
    let mut conversation = Conversation::new(guest.clone(), &mut clerk);
    let mut step = 0;
    let ran = baton_host::contain(pin!(conversation.run_errand(
        &order,
        &mut errand,
        &written,
        &mut step
    )))
    .await;
    let is_sound = ran.is_ok();
    match ran.unwrap_or(Err(Stop::Close)) {
        Err(_) if conversation.last_commit == LastCommit::Unanswered => {
            guest.service.life.end("it could not answer an errand that it had committed");
        }
        Ok(Some(reply)) => errand.answer(reply),
        // This life has ended, and the origin will read the receipt.
        Ok(None) => {}
        Err(stop) => {
            conversation.roll_back();
            guest.session.notices.take();
            let will_recur = match stop {
                Stop::Error(error) => error.state == SqlState::FEATURE_NOT_SUPPORTED,
                Stop::Fatal(_) | Stop::Close => true,
                Stop::Evicted => false,
            };
            errand.decline(if will_recur { vec![step].into() } else { Bytes::new() });
        }
    }
    is_sound
}

fn unfit(what: &str) -> Stop {
    SqlError::unsupported(format_args!("{what} in an errand")).into()
}

impl Conversation<'_> {
    /// Returns the reply, or `None` if the commit's outcome is unknown. `at` follows the steps.
    async fn run_errand(
        &mut self,
        order: &Order<'_>,
        errand: &mut Errand,
        written: &RefCell<Vec<u8>>,
        at: &mut u8,
    ) -> Outcome<Option<Bytes>> {
        let env = self.enter()?;
        let mut steps = SmallVec::<[(Prepared, Vec<Value>); 5]>::new();
        for step in &order.steps {
            *at = steps.len() as u8;
            let source =
                self.state.engine.worker().plans.lock().source(step.text, &step.declared)?;
            let prepared = match Prepared::unchecked(source.clone()).filter(|it| step.fits(it)) {
                Some(prepared) => prepared,
                None => Box::pin(Prepared::new(&*self.start_statement().await?, source)).await?,
            };
            let params = step.params.iter().map(|param| param.map(|raw| raw.0));
            let params = decode(&env, &prepared.types, &step.param_formats, params)?;
            steps.push((prepared, params));
        }
        let plans = steps.iter().filter_map(|(it, params)| Some((it.last_plan()?, &params[..])));
        env.fetch_together(&plans.collect::<SmallVec<[_; 4]>>(), true).await;

        for (index, (step, (prepared, params))) in order.steps.iter().zip(steps).enumerate() {
            *at = index as u8;
            if index > 0 {
                let elapsed = errand.arrived.elapsed().as_micros() as i64;
                self.state.statement_time.set(order.time + elapsed);
            }
            let statement = prepared.source.statement.as_deref().ok_or_else(|| unfit("nothing"))?;
            let mut sink = Sink::portal(&step.result_formats, 0);
            let ran = self.run(statement, Some(&prepared), params, &mut sink).await?;
            if !step.fits(&prepared) {
                baton_host::rare!("errand: its statement has changed shape");
                return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "a stale plan").into());
            }
            if !self.state.notices.borrow().is_empty() {
                return Err(unfit("a notice"));
            }
            self.complete(ran, sink);
            let has_written = env.transaction().xid_if_assigned().is_some();
            if written.borrow().len() > if has_written { MAX_SIGNED_BYTES } else { FLUSH_BYTES } {
                return Err(unfit("a long result"));
            }
        }

        let mut reply = written.take();
        if self.block.status == TransactionStatus::InTransaction {
            baton_wire::encode(&Output::Tag("COMMIT"), &mut reply);
        }
        baton_wire::encode(&Output::Drawn(self.state.drawn.take()), &mut reply);
        let reply = Bytes::from(reply);
        errand.sign(&env.transaction(), &reply).await.or_sql()?;
        self.block.status = TransactionStatus::Idle;
        match self.commit_implicit().await {
            Err(Stop::Close) => Ok(None),
            committed => committed.map(|()| Some(reply)),
        }
    }
}

impl Step<'_> {
    /// A statement that is planned again keeps the types with which its parameters were decoded.
    /// Here those were only a guess, which is wrong unless the new plan is portable.
    fn fits(&self, prepared: &Prepared) -> bool {
        match prepared.last_plan() {
            Some(plan) => plan.is_portable && self.shape == Some(plan.shape),
            None => self.shape.is_none(),
        }
    }
}

/// A guest's client, which writes down the rows and tags.
struct Clerk<'w> {
    written: &'w RefCell<Vec<u8>>,
}

impl Client for Clerk<'_> {
    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut VecDeque<Request>,
    ) -> Poll<Result<(), Disconnected>> {
        Poll::Ready(Err(Disconnected))
    }

    fn reply(&mut self, reply: Reply<'_>) {
        let output = match reply {
            Reply::DataRow(row) => Output::Row(Raw(row)),
            Reply::CommandComplete(tag) => Output::Tag(tag),
            other => unreachable!("a guest's statement replied {other:?}"),
        };
        baton_wire::encode(&output, &mut self.written.borrow_mut());
    }

    fn buffered(&self) -> usize {
        self.written.borrow().len()
    }

    fn retract(&mut self, size: usize) {
        self.written.borrow_mut().truncate(size);
    }

    /// A result that is long enough to be sent in pieces ends the errand.
    fn poll_flush(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        Poll::Ready(Err(Disconnected))
    }
}

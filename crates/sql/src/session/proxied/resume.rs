//! Goes on with a session that another node had: ends it there, settles its last commit, and takes up
//! the conversation where its client is.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use baton_catalog::{Directory, ScramVerifier};
use baton_continuity::{MAX_STATE_BYTES, Resume};
use baton_host::{planted, rare};
use baton_model::LifeId;
use baton_transactions::{ReceiptKey, Settlement};
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};
use futures::future::select;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::changes::{Belongings, Change, ENTRY_BYTES, restore, was_enrolled};
use super::mark::{Doubt, Mark, Stage, Standing, Work};
use super::notes::{Notes, Receipt, heading};
use crate::engine::{Peers, Signal};
use crate::runner::{Caller, Commit, Outcome, Runner, Stop, terminated};
use crate::session::parting::check_signal;
use crate::session::{Conversation, Session};
use crate::settings::Settings;
use crate::{Engine, Request, Requests, TransactionStatus, Word};

/// Whose a session is, and where it was. A node believes it only under the cluster's seal.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    cluster: u64,
    database: Oid,
    /// See [`Activity::origin`](crate::engine::Activity::origin).
    origin: u64,
    life: LifeId,
    pid: i32,
    connection: u64,
    /// That of its receipts.
    place: u32,
    role: Oid,
    /// A digest of the verifier that its client matched.
    password: [u8; 32],
    client: Option<SocketAddr>,
    connected: i64,
}

type Seal = dyn Fn(&Identity) -> Vec<u8>;

pub(super) struct Ticket {
    identity: Identity,
    seal: Box<Seal>,
    is_sent: bool,
}

impl Ticket {
    pub fn is_sent(&self) -> bool {
        self.is_sent
    }

    pub fn take_unsent(&mut self) -> Option<Vec<u8>> {
        (!std::mem::replace(&mut self.is_sent, true)).then(|| (self.seal)(&self.identity))
    }
}

/// What a proxy has kept of a session.
pub struct Resumption {
    key: ReceiptKey,
    answered: u64,
    mark: Mark,
    state: Vec<Change>,
    lacks_state: bool,
    doubt: Doubt,
    has_sent: bool,
    tried: u64,
    is_cancelled: bool,
    waited: Duration,
}

/// Why no node would resume a session. The claim may be a stray, of one that lives on under a newer ticket.
pub struct Refusal {
    pub why: &'static str,
    /// Its client could take an error for the failure of something that has committed.
    pub is_in_doubt: bool,
    /// For the proxy to echo.
    pub promise: u64,
    peers: Arc<Peers>,
    session: (i32, u64),
}

impl Refusal {
    /// Keeps the session from being listed until it is overdue.
    pub async fn end_session(self, _: Word) {
        let _or_it_lapses = self.peers.end_for_good(vec![self.session]).await;
    }
}

/// The session that a new one takes over from.
pub(crate) struct Forerunner {
    identity: Identity,
    kept: Resumption,
    directory: Arc<Directory>,
}

/// A role that logs in by certificate may have none.
fn digest_of(verifier: Option<&ScramVerifier>) -> [u8; 32] {
    let Some(verifier) = verifier else { return [0; 32] };
    digest(&SHA256, &verifier.stored_key).as_ref().try_into().expect("it has 32 bytes")
}

pub(crate) fn lost() -> SqlError {
    sql_error!(SERIALIZATION_FAILURE, "the transaction was aborted because its node was lost")
}

impl Resumption {
    pub fn new(resume: Resume<'_>, ticket: &[u8]) -> Result<Self> {
        let Resume {
            answered,
            mark,
            state,
            lacks_state,
            echoed,
            has_sent,
            tried,
            is_cancelled,
            waited,
        } = resume;
        let fits = |_: &Mark| state.len() <= MAX_STATE_BYTES / ENTRY_BYTES;
        let mark = (baton_wire::decode(mark.0).ok().filter(fits))
            .ok_or_else(|| sql_error!(PROTOCOL_VIOLATION, "the session to resume is malformed"))?;
        // A node that had answered all that it was sent has nothing more to commit.
        let may_have_run = has_sent || mark.standing.stage.is_within_request();
        let doubt = mark.doubt(echoed.filter(|_| may_have_run));
        let state = state.into_iter().map(Change::from).collect();
        Ok(Self {
            key: ReceiptKey::of_ticket(ticket),
            answered,
            mark,
            state,
            lacks_state,
            doubt,
            has_sent,
            tried,
            is_cancelled,
            waited,
        })
    }
}

impl Engine {
    /// Opens a session that will go on from an earlier one. `seal` makes its ticket.
    pub async fn resume(
        self: &Arc<Self>,
        identity: Identity,
        kept: Resumption,
        seal: impl Fn(&Identity) -> Vec<u8> + 'static,
    ) -> Result<Result<Session, Refusal>> {
        let (service, directory) = self.admit().await?;
        if identity.cluster != service.life.database() {
            return Err(sql_error!(CANNOT_CONNECT_NOW, "this node serves another database"));
        }
        let (peers, former) = (service.peers.clone(), (identity.pid, identity.origin));
        let refuse = |why| {
            let is_in_doubt = kept.doubt != Doubt::Nothing || kept.mark.standing.has_committed;
            let promise = kept.mark.promise_of_several();
            Ok(Err(Refusal { why, is_in_doubt, promise, peers, session: former }))
        };
        let role = directory
            .role(identity.role)
            .filter(|role| role.login && digest_of(role.password.as_ref()) == identity.password);
        let Some(role) = role else {
            let why = "Its role has been dropped, has a new password, or may no longer log in.";
            return refuse(why);
        };
        let Some(database) = directory.find_database(identity.database) else {
            return refuse("Its database has been dropped.");
        };
        // Whoever keeps it out with a lock on the database must count it, now and until its next try.
        self.sessions.note_moving(identity.connection, database.oid);
        let entered = Session::enter(self, service, role, database, Some(former)).await;
        self.sessions.note_moving(identity.connection, database.oid);
        let env = match entered.as_ref().map_err(|error| error.state) {
            Err(SqlState::INSUFFICIENT_PRIVILEGE | SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE) => {
                return refuse("Its role may no longer connect to its database.");
            }
            _ => entered?,
        };
        self.sessions.forget_moving(identity.connection);
        env.session.settings.replace(Settings::new(role, &directory, &[], &[], &mut Vec::new())?);
        let directory = env.access.directory();
        {
            let mut activity = env.local.handle.activity.lock();
            (activity.client, activity.connected) = (identity.client, identity.connected);
        }
        let session = Session::direct(env).with_ticket(identity.password, seal);
        let forerunner = Some(Forerunner { identity, kept, directory }.into());
        Ok(Ok(Session { forerunner, ..session }))
    }
}

impl Session {
    /// For a client that has logged in through a proxy, and has matched `proved` if it had to.
    /// `seal` makes its ticket.
    #[must_use]
    pub fn behind_proxy(
        self,
        proved: Option<&ScramVerifier>,
        seal: impl Fn(&Identity) -> Vec<u8> + 'static,
    ) -> Self {
        let (directory, role) =
            (self.env.access.directory(), self.env.local.handle.activity.lock().role);
        self.with_ticket(
            digest_of(proved.or(directory.role(role).and_then(|it| it.password.as_ref()))),
            seal,
        )
    }

    fn with_ticket(
        self,
        password: [u8; 32],
        seal: impl Fn(&Identity) -> Vec<u8> + 'static,
    ) -> Self {
        let (life, activity) =
            (&self.env.service.life, self.env.local.handle.activity.lock().clone());
        let identity = |place| Identity {
            cluster: life.database(),
            database: activity.database,
            origin: activity.origin,
            life: life.id(),
            pid: activity.pid,
            connection: self.env.connection.handle().connection(),
            place,
            role: activity.role,
            password,
            client: activity.client,
            connected: activity.connected,
        };
        self.env.temporaries.is_resumable.set(true);
        self.env.local.handle.note_ticket();
        let notes = Notes::new(&self.env, |place| Ticket {
            identity: identity(place),
            seal: Box::new(seal),
            is_sent: false,
        });
        Self { notes: Some(notes.into()), ..self }
    }
}

impl Conversation<'_> {
    /// Until this has its [seat](super::seat), the proxy can resume the forerunner on yet another node.
    /// That is what [`Stop::Evicted`] leads to.
    pub(in crate::session) async fn take_over(&mut self, forerunner: Box<Forerunner>) -> Outcome {
        let Forerunner { identity, mut kept, directory } = *forerunner;
        let env = &self.runner.env;
        self.link.notes().mark = kept.mark;
        self.link.requests = Requests::starting_at(kept.answered);
        let Identity { life, pid, connection, origin, .. } = identity;
        let (peers, handle) = (&env.service.peers, &env.local.handle);
        let own = env.connection.handle().connection();
        let releasing = peers.release(life, pid, connection, origin, own);
        let may_resume = releasing.await.map_err(|_| Stop::Evicted)?
            && (peers.answer_roll(handle, was_enrolled(&kept.state)).await)
                .map_err(|_| Stop::Evicted)?;
        env.begin_request(false);

        let settlement = match kept.doubt {
            Doubt::Only(xid) if !planted!("proxy-rerun-without-settling") => env
                .connection
                .settle(xid, identity.place, &kept.key)
                .await
                .map_err(|_| Stop::Evicted)?,
            Doubt::Several => Settlement::Committed(None),
            _ => Settlement::Aborted,
        };
        let mut standing = kept.mark.standing;
        if settlement != Settlement::Aborted || standing.has_committed {
            self.link.note_commit(Commit::Stored);
        }
        if !may_resume {
            return Err(Stop::Fatal(terminated("it was told to end")));
        }
        let user = directory.role(identity.role).expect("it was admitted");
        let mut belongings = Belongings::default();
        let mut restore = |changes: &[Change]| {
            restore(changes, env, user, &directory, &mut belongings).map_err(|error| {
                let fatal = terminated("its node was lost, and its state can't be restored");
                Stop::Fatal(fatal.with_detail(error.message.clone()))
            })
        };
        restore(&kept.state)?;
        let settings = env.session.settings.borrow().clone();
        self.link.notes().noted.record(&mut kept.state, env, settings);
        self.link.notes().noted.is_vouched_for = false;

        self.link.notes().carried.tried = kept.tried;
        if let Settlement::Committed(receipt) = settlement {
            let receipt = receipt.ok_or(Stop::Close)?;
            let heading = |shapes| heading(identity.connection, &kept.mark, shapes);
            if let Some(own) = receipt.strip_prefix(&heading(None)[..]) {
                rare!("proxy: a reply is read from its receipt");
                let own: Receipt = baton_wire::decode(own).map_err(|_| Stop::Close)?;
                restore(&own.changes)?;
                self.skip_to(own.answered).await?;
                self.link.proxy().replay(own.replies.0);
                (self.link.notes().carried.changes, standing) = (own.changes, own.standing);
            } else if !receipt.starts_with(&heading(None)[..heading(None).len() - 1]) {
                // It follows a note that the proxy never got.
                return Err(Stop::Close);
            } else {
                self.receive_exchange_up_to(u64::MAX).await?;
                let stage = self.answer_again(&receipt, |shapes| heading(Some(shapes))).await?;
                rare!("proxy: a reply is read from an errand's receipt");
                standing = Standing { stage, has_committed: true, has_shown_id: false, ..standing };
            }
            // The lost node may have gone on to the requests behind the commit.
            let is_rerun = self.link.is_rerun_next();
            env.local.rerun.set(is_rerun.then(Default::default));
            self.link.notes().carried.is_cancelled = kept.is_cancelled && is_rerun;
        } else {
            let lost_run = self.link.is_rerun_next().then_some(kept.waited);
            env.local.rerun.set(lost_run);
            env.connection.set_lost_run(lost_run);
            let carried = &mut self.link.notes().carried;
            (carried.is_cancelled, carried.has_time_to_charge) =
                (kept.is_cancelled, lost_run.is_some());
            if !kept.has_sent {
                carried.idle_time = kept.waited.saturating_add(standing.idle_time);
            } else if let Work::Begun(_) = standing.work {
                carried.idle_time = standing.idle_time;
            }
        }
        standing.is_tied |= !belongings.claim(env).await?;
        standing.is_tied |= kept.lacks_state;
        self.stand_at(standing).await
    }

    /// A new password voids the ticket, but ends no session. So one that leaves by plan gets another.
    pub(in crate::session) async fn renew_ticket(&mut self) {
        let (env, link) = (&self.runner.env, &mut self.link);
        let renewal = async {
            let access = env.service.begin();
            access.refresh().await.ok()?;
            let Ticket { identity, is_sent, .. } = &mut link.notes().ticket;
            let password =
                digest_of(Some(access.directory().role(identity.role)?.password.as_ref()?));
            if password != identity.password {
                (identity.password, *is_sent) = (password, false);
                link.append_note();
                poll_fn(|cx| link.client.poll_flush(cx)).await.ok()?;
            }
            Some(())
        };
        let released = poll_fn(|cx| {
            env.local.handle.waker.register(cx.waker());
            if check_signal(env).is_err() || planted!("renewal-gives-up") {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        });
        // The next node could not admit it without storage either.
        select(pin!(renewal), pin!(released)).await;
    }

    /// Drops the requests that a receipt answers.
    async fn skip_to(&mut self, position: u64) -> Outcome {
        while self.link.requests.taken() < position {
            if self.link.requests.pop_front().is_none() {
                poll_fn(|cx| self.link.poll_receive(cx)).await?;
            }
        }
        if self.link.requests.taken() == position { Ok(()) } else { Err(Stop::Close) }
    }

    /// Puts the session where its client believes it to be, sends the first note, and takes the seat.
    async fn stand_at(&mut self, standing: Standing) -> Outcome {
        let Runner { env, block } = self.runner;
        let Standing { stage, work, has_committed, .. } = standing;
        let is_untold =
            matches!(work, Work::Reading | Work::Implicit | Work::Block { has_failed: false, .. });
        if has_committed && (is_untold || stage.is_within_request()) {
            rare!("proxy: a node is lost between the commits of one exchange");
            return Err(Stop::Close);
        }
        self.link.replies.note_completion();
        self.link.adopt_settings(!standing.has_unreported_settings);
        if standing.has_shown_id && !planted!("proxy-rerun-under-another-id") {
            env.connection.fail_next_write();
        }
        if standing.home == Some(env.service.life.id()) {
            rare!("proxy: a session has moved to its hot rows");
            self.link.notes().affinity.settle_on(env.service.life.id());
        }
        let idle_time = self.link.notes().carried.idle_time;
        let spent = idle_time.saturating_add(env.local.rerun.get().unwrap_or_default());
        match work {
            Work::Nothing | Work::Reading | Work::Implicit => {}
            Work::Begun(modes) => {
                env.session.settings.borrow_mut().modes = modes;
                block.set_status(TransactionStatus::InTransaction);
                self.link.notes().has_only_begun = true;
            }
            Work::Failed(modes) => block.enter_failed(modes, None),
            Work::Block { modes, .. } => block.enter_failed(modes, Some(lost())),
        }
        self.runner.show_pause();
        self.link.notes().carried.untold_loss = is_untold.then_some(work);
        if standing.is_tied {
            env.local.handle.send(Signal::Strand);
            match stage {
                Stage::Open if has_committed => {}
                Stage::Ending => {}
                _ => check_signal(env)?,
            }
        }
        if stage != Stage::Ready {
            self.link.replies.resume_exchange(stage == Stage::Skipping);
        }
        if stage == Stage::BeforeData {
            // The error may have long to wait.
            self.link.serving = Some(stage);
            self.link.flush().await?;
            self.take_seat().await?;
        }
        if stage.is_within_request() {
            self.fail(lost()).await?;
        }
        match stage {
            Stage::InQuery | Stage::Ending => self.ready().await?,
            _ => self.link.flush().await?,
        }
        self.take_seat().await?;
        // A block begins only now, since no listing would have shown a candidate's.
        if block.status() == TransactionStatus::InTransaction {
            env.begin_request(false);
            block.enter_late(spent)?;
            self.runner.show_pause();
        } else if block.is_idle() && self.link.replies.is_ready() && !self.link.requests.is_empty()
        {
            self.pass_turnstile().await?;
        }
        if standing.is_tied && stage == Stage::Open {
            // A `Sync` still gets its answer.
            self.look_ahead_to(u64::MAX).await;
        }
        Ok(())
    }

    /// Tells a client that has sent its next request that its implicit transaction is lost, if that
    /// makes a difference to it.
    pub(super) async fn fail_lost_exchange(&mut self) -> Outcome {
        let has_only_read = self.link.notes().carried.untold_loss == Some(Work::Reading);
        match self.link.requests[0] {
            Request::Flush => {}
            Request::ClosePortal(_) | Request::CloseStatement(_) if has_only_read => {}
            Request::Sync if has_only_read => self.link.notes().carried.untold_loss = None,
            // In PostgreSQL those can't fail, so drivers drop their errors.
            Request::ClosePortal(_) | Request::CloseStatement(_) => {
                return Err(Stop::Fatal(lost()));
            }
            Request::Query(_) => self.link.requests[0] = Request::InvalidQuery(lost()),
            _ => {
                self.fail(lost()).await?;
                self.link.flush().await?;
            }
        }
        Ok(())
    }
}

//! Asking the root's mirrors or a team of block servers, and counting their answers.
//!
//! A mirror that cannot answer is asked again, until so many have failed that no majority is left.
//! An answer from an incarnation that has since been superseded is void, and is asked for again.
//!
//! A round waits for the root for ever, since nothing works without that. It gives up on a team.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_host::{Instant, Sleep, planted, rare};
use baton_model::BlockId;
use baton_wire::Pace;
use futures::FutureExt;
use smallvec::SmallVec;

use super::chart::KnownTeam;
use super::hedging::Hedging;
use super::lane::{Call, Lane, Peer};
use super::link::Link;
use crate::Error;
use crate::map::Stamp;
use crate::protocol::{Answer, Purpose, Request};
use crate::seats::{Incarnation, MAX_MIRRORS, quorum};

/// The wait before a mirror that could not answer is asked again.
const RETRY: Duration = Duration::from_millis(20);

/// How often a round looks whether its team can still answer.
const LOOK: Duration = Duration::from_millis(50);
/// A team that is connected and doesn't answer is given up after this long, unless the round says otherwise.
const PATIENCE: Duration = Duration::from_secs(30);

pub type Lanes = SmallVec<[Arc<Lane>; MAX_MIRRORS]>;

/// A lane to each seat of the root, or to each voter of a team.
#[derive(Clone)]
pub struct Fan(Arc<Seated>);

struct Seated {
    link: Arc<Link>,
    lanes: Lanes,
    team: Option<Arc<KnownTeam>>,
}

impl Fan {
    /// Opens lanes to the root, which close when the last clone and the last round are dropped. The answers
    /// are read on `worker`, or else on this thread.
    pub fn open(worker: Option<usize>, link: &Arc<Link>, purpose: Purpose) -> Self {
        let open = |seat| Arc::new(Lane::open(worker, link, Peer::Mirror(seat), purpose));
        let lanes = (0..MAX_MIRRORS).map(open).collect();
        Self(Arc::new(Seated { link: link.clone(), lanes, team: None }))
    }

    pub fn keeping(self, pace: &Pace) -> Self {
        self.lanes().iter().for_each(|lane| lane.set_pace(pace));
        self
    }

    pub fn of_team(link: &Arc<Link>, team: Arc<KnownTeam>, lanes: Lanes) -> Self {
        // Whoever hears that a version is stored must know which servers that did not wait for.
        link.vector_clock.hear_of_map(team.map);
        Self(Arc::new(Seated { link: link.clone(), lanes, team: Some(team) }))
    }

    pub fn link(&self) -> &Link {
        &self.0.link
    }

    pub fn lanes(&self) -> &[Arc<Lane>] {
        &self.0.lanes
    }

    pub fn team(&self) -> Option<&KnownTeam> {
        self.0.team.as_deref()
    }

    pub fn shared_team(&self) -> Option<Arc<KnownTeam>> {
        self.0.team.clone()
    }

    /// How many servers have a say.
    pub fn voters(&self) -> usize {
        self.team().map_or_else(|| self.link().mirrors(), |team| team.voters.len())
    }

    pub fn quorum(&self) -> usize {
        self.team().map_or_else(|| quorum(self.link().mirrors()), KnownTeam::quorum)
    }

    pub fn connected(&self) -> usize {
        self.lanes().iter().filter(|lane| lane.is_connected()).count()
    }

    /// Whether too few are connected to make a majority.
    pub fn is_out_of_reach(&self) -> bool {
        self.connected() < self.quorum()
    }

    pub fn hedging(&self) -> &Hedging {
        self.team().map_or(&self.link().hedging, |_| &self.link().chart.hedging)
    }

    /// The seats, starting with the one that is likely to answer soonest.
    pub fn by_speed(&self) -> SmallVec<[usize; MAX_MIRRORS]> {
        self.in_turn_from(self.link().fastest())
    }

    /// The same for a block.
    pub fn in_turn_for(&self, block: BlockId) -> SmallVec<[usize; MAX_MIRRORS]> {
        match self.team() {
            Some(_) => self.in_turn_from(self.link().chart.first_choice(block)),
            None => self.by_speed(),
        }
    }

    fn in_turn_from(&self, first: usize) -> SmallVec<[usize; MAX_MIRRORS]> {
        let voters = self.voters();
        let mut seats: SmallVec<[usize; MAX_MIRRORS]> =
            (0..voters).map(|step| (first + step) % voters).collect();
        let flaws =
            |seat: usize| self.team().map(|it| (it.voters[seat].is_late(), !it.are_complete[seat]));
        seats.sort_by_cached_key(|&seat| (!self.lanes()[seat].is_connected(), flaws(seat)));
        seats
    }

    /// Since when too many lanes have been stalled, by this `measure`, to leave a majority.
    pub fn stalled_since(&self, measure: fn(&Lane) -> Option<Instant>) -> Option<Instant> {
        let voters = self.voters();
        let stalled = self.lanes()[..voters].iter().filter_map(|lane| measure(lane));
        let mut stalled: SmallVec<[_; MAX_MIRRORS]> = stalled.collect();
        stalled.sort();
        stalled.get(voters.checked_sub(self.quorum())?).copied()
    }

    /// Asks one server, once.
    pub async fn ask(&self, seat: usize, request: Request) -> Result<Answer, Error> {
        self.call(seat, Arc::new(request)).await.1
    }

    fn call(&self, seat: usize, request: Arc<Request>) -> Call {
        let stamp = |team: &KnownTeam| Stamp { map: team.map, ..self.link().vector_clock.newest() };
        self.lanes()[seat].call(request, self.team().map(stamp))
    }

    pub fn round(&self) -> Round {
        let (for_all, seats_asked, questions, next_look) = Default::default();
        Round { fan: self.clone(), for_all, seats_asked, questions, next_look, patience: PATIENCE }
    }

    /// Sends `request` to every mirror now.
    pub fn ask_all(&self, request: Request) -> Round {
        let mut round = self.round();
        round.ask_the_rest(request);
        round
    }

    /// Sends `request` now, and resolves when a majority has carried it out.
    pub fn on_majority(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Round, Error>> + Send + use<> {
        let mut round = self.ask_all(request);
        async move {
            let is_enough = |round: &mut Round| {
                let needed = if planted!("mirrors-confirm-on-one") { 1 } else { round.quorum() };
                (round.answers().count() >= needed).then_some(())
            };
            round.until(is_enough).await?;
            Ok(round)
        }
    }

    /// Asks the fastest mirror, and one more after each `patience` without an answer.
    pub async fn on_any(
        &self,
        patience: Duration,
        request: impl Fn(usize) -> Request,
    ) -> Result<Answer, Error> {
        self.on_any_of(&self.by_speed(), patience, request).await.map(|(_, answer)| answer)
    }

    /// The same, in this order.
    pub async fn on_any_of(
        &self,
        seats: &[usize],
        patience: Duration,
        request: impl Fn(usize) -> Request,
    ) -> Result<(usize, Answer), Error> {
        let mut round = self.round();
        for (turn, &seat) in (0..).zip(seats) {
            round.ask_after(patience * turn, seat, request(seat));
        }
        let everyone = round.questions.len();
        poll_fn(|cx| {
            round.advance(cx)?;
            let answered = round.questions.iter_mut().find(|it| it.is_answered());
            match answered.map(|it| (it.seat, std::mem::replace(&mut it.state, State::Due))) {
                Some((seat, State::Answered(_, answer))) => Poll::Ready(Ok((seat, answer))),
                _ => round
                    .failure(everyone)
                    .map_or_else(|| round.poll_outage(cx), Poll::Ready)
                    .map(Err),
            }
        })
        .await
    }
}

/// How long a read that has failed on the other mirrors waits for the last, whose disk may hang.
const LAST_HOPE: Duration = Duration::from_millis(4500);

/// The requests of one operation.
pub struct Round {
    fan: Fan,
    /// What each mirror is asked, even one that joins the set meanwhile.
    for_all: Option<Arc<Request>>,
    /// A bit for each seat.
    seats_asked: u8,
    questions: SmallVec<[Question; MAX_MIRRORS + 1]>,
    next_look: Option<Sleep>,
    /// What is left of the time that a team may take. It is counted in sleeps and not read from the clock,
    /// so that a pause of this process is not blamed on the servers.
    pub patience: Duration,
}

struct Question {
    seat: usize,
    request: Arc<Request>,
    state: State,
    /// Why the mirror failed when it was last asked.
    error: Option<Box<Error>>,
    has_replied: bool,
}

enum State {
    Due,
    Resting(Sleep),
    Asked(Call),
    Answered(Incarnation, Answer),
}

impl Round {
    pub fn fan(&self) -> &Fan {
        &self.fan
    }

    pub fn quorum(&self) -> usize {
        self.fan.quorum()
    }

    pub fn ask(&mut self, seat: usize, request: Request) {
        self.ask_after(Duration::ZERO, seat, request);
    }

    pub fn ask_after(&mut self, delay: Duration, seat: usize, request: Request) {
        self.add(delay, seat, Arc::new(request));
    }

    /// Sends `request` to each mirror that has not been asked anything.
    pub fn ask_the_rest(&mut self, request: Request) {
        self.for_all = Some(Arc::new(request));
        self.include_all_seats();
    }

    /// Leaves a seat out of the rest, since it has answered in an earlier round.
    pub fn spare(&mut self, seat: usize) {
        self.seats_asked |= 1 << seat;
    }

    /// What has been asked of whom.
    pub fn requests(&self) -> impl Iterator<Item = (usize, &Request)> {
        self.questions.iter().map(|question| (question.seat, &*question.request))
    }

    /// Like [`Self::requests`], but for those that are put off.
    pub fn sent(&self) -> impl Iterator<Item = (usize, &Request)> {
        let sent = self.questions.iter().filter(|it| !matches!(it.state, State::Resting(_)));
        sent.map(|question| (question.seat, &*question.request))
    }

    /// The answers that count, in the order of asking.
    pub fn answers(&self) -> impl Iterator<Item = (usize, &Answer)> {
        self.exchanges().map(|(seat, _, answer)| (seat, answer))
    }

    /// Like [`Self::answers`], each with its request.
    pub fn exchanges(&self) -> impl Iterator<Item = (usize, &Request, &Answer)> {
        self.questions.iter().filter_map(|question| match &question.state {
            State::Answered(_, answer) => Some((question.seat, &*question.request, answer)),
            _ => None,
        })
    }

    /// Like [`Self::answers`], each with the incarnation that gave it.
    pub fn signed_answers(&self) -> impl Iterator<Item = (usize, Incarnation, &Answer)> {
        self.questions.iter().filter_map(|question| match &question.state {
            State::Answered(by, answer) => Some((question.seat, *by, answer)),
            _ => None,
        })
    }

    pub fn has_failure(&self) -> bool {
        self.failure(1).is_some()
    }

    pub fn failed_seats(&self) -> impl Iterator<Item = usize> {
        self.questions.iter().filter(|it| it.error.is_some()).map(|it| it.seat)
    }

    /// Calls `decide` whenever there may be new answers, until it has a result. It may ask more.
    pub async fn until<T>(
        &mut self,
        decide: impl FnMut(&mut Self) -> Option<T>,
    ) -> Result<T, Error> {
        self.until_hopeless(decide, |_, _| false).await
    }

    /// Like [`Self::until`], where one mirror's page may be enough. So however many have failed, it
    /// first hears out those that are connected, for up to [`LAST_HOPE`].
    pub async fn until_read<T>(
        &mut self,
        decide: impl FnMut(&mut Self) -> Option<T>,
    ) -> Result<T, Error> {
        let mut deadline = None;
        let has_hope = |round: &Self, cx: &mut Context<'_>| {
            let deadline = deadline.get_or_insert_with(|| baton_host::sleep(LAST_HOPE));
            if deadline.poll_unpin(cx).is_ready() && !planted!("reads-wait-for-a-hung-mirror") {
                return false;
            }
            let unheard = round.questions.iter().filter(|question| !question.has_replied);
            unheard.map(|question| &round.fan.lanes()[question.seat]).any(|it| it.is_connected())
        };
        self.until_hopeless(decide, has_hope).await
    }

    /// A mirror that has failed is asked again and again, so `has_hope` is too.
    async fn until_hopeless<T>(
        &mut self,
        mut decide: impl FnMut(&mut Self) -> Option<T>,
        mut has_hope: impl FnMut(&Self, &mut Context<'_>) -> bool,
    ) -> Result<T, Error> {
        poll_fn(|cx| {
            loop {
                self.advance(cx)?;
                let (asked, voters) = (self.questions.len(), self.fan.voters());
                if let Some(result) = decide(self) {
                    return Poll::Ready(Ok(result));
                } else if let Some(error) = self.failure(voters + 1 - self.quorum())
                    && !has_hope(self, cx)
                {
                    return Poll::Ready(Err(error));
                }
                self.include_all_seats();
                if self.questions.len() == asked {
                    return self.poll_outage(cx).map(Err);
                }
            }
        })
        .await
    }

    /// Ready when the round should wait for its team no longer.
    fn poll_outage(&mut self, cx: &mut Context<'_>) -> Poll<Error> {
        let Self { fan, questions, next_look, patience, .. } = self;
        let Some(team) = fan.team().filter(|_| !planted!("requests-wait-for-a-dead-team")) else {
            return Poll::Pending;
        };
        while next_look.get_or_insert_with(|| baton_host::sleep(LOOK)).poll_unpin(cx).is_ready() {
            (*next_look, *patience) = (None, patience.saturating_sub(LOOK));
            let may_answer = |&seat: &usize| {
                let refuses =
                    |it: &Question| it.seat == seat && it.has_replied && !it.is_answered();
                fan.lanes()[seat].is_connected() && !questions.iter().any(refuses)
            };
            let is_short = (0..fan.voters()).filter(may_answer).count() < team.quorum();
            let newest = fan.link().chart.number();
            is_short.then(|| team.note_trouble());
            if is_short && newest > team.map && !team.is_out() {
                return Poll::Ready(Error::OldMap(newest));
            } else if is_short && team.is_out() || patience.is_zero() {
                rare!("storage-gives-up-on-a-team");
                return Poll::Ready(Error::Outage);
            }
        }
        Poll::Pending
    }

    fn add(&mut self, delay: Duration, seat: usize, request: Arc<Request>) {
        let state = match delay {
            Duration::ZERO => State::Asked(self.fan.call(seat, request.clone())),
            _ => State::Resting(baton_host::sleep(delay)),
        };
        self.seats_asked |= 1 << seat;
        self.questions.push(Question { seat, request, state, error: None, has_replied: false });
    }

    fn include_all_seats(&mut self) {
        // A set of two is growing to three, and the third may be the one that completes a majority.
        let seats = if self.fan.voters() == 1 { 1 } else { self.fan.lanes().len() };
        for seat in 0..seats {
            if self.seats_asked & 1 << seat == 0
                && let Some(request) = self.for_all.clone()
            {
                self.add(Duration::ZERO, seat, request);
            }
        }
    }

    /// Takes in what has arrived. Fails with an error that no other mirror could overrule.
    pub fn advance(&mut self, cx: &mut Context<'_>) -> Result<(), Error> {
        let Self { fan, questions, .. } = self;
        let had_answers = questions.iter().any(Question::is_answered);
        questions.iter_mut().try_for_each(|question| question.advance(fan, cx))?;
        if fan.team().is_some() {
            // A block server that has forgotten anything gets a new ID, and its teams a new generation.
            return Ok(());
        }
        if !had_answers && let Some(first) = questions.iter().find(|one| one.is_answered()) {
            fan.link().answered_first(first.seat);
        }
        // Only now, because news of an incarnation arrives ahead of the answers that it affects.
        for question in questions {
            if let State::Answered(by, _) = question.state
                && by < fan.link().incarnation(question.seat)
                && !planted!("mirrors-count-a-former-incarnation")
            {
                rare!("storage-answer-void");
                question.state = State::Resting(baton_host::sleep(RETRY));
                question.advance(fan, cx)?;
            }
        }
        Ok(())
    }

    /// One of the errors, if `enough` mirrors have failed.
    pub fn failure(&self, enough: usize) -> Option<Error> {
        let failed = self.questions.iter().filter(|question| question.error.is_some());
        let seats = failed.clone().fold(0u8, |seats, question| seats | 1 << question.seat);
        let error = failed.filter_map(|question| question.error.as_deref()).next()?;
        (seats.count_ones() as usize >= enough).then(|| error.clone())
    }
}

impl Question {
    fn is_answered(&self) -> bool {
        matches!(self.state, State::Answered(..))
    }

    fn advance(&mut self, fan: &Fan, cx: &mut Context<'_>) -> Result<(), Error> {
        loop {
            self.state = match &mut self.state {
                State::Due => State::Asked(fan.call(self.seat, self.request.clone())),
                State::Resting(sleep) => match sleep.poll_unpin(cx) {
                    Poll::Ready(()) => State::Due,
                    Poll::Pending => return Ok(()),
                },
                State::Asked(call) => match call.poll_unpin(cx) {
                    Poll::Ready((by, Ok(answer))) => {
                        (self.error, self.has_replied) = (None, true);
                        State::Answered(by, answer)
                    }
                    Poll::Ready((
                        _,
                        Err(error @ (Error::Fenced | Error::LogRetired(_) | Error::OldMap(_))),
                    )) => {
                        return Err(error);
                    }
                    Poll::Ready((_, Err(error))) => {
                        self.error = (error != Error::Behind).then(|| Box::new(error));
                        self.has_replied = true;
                        State::Resting(baton_host::sleep(RETRY))
                    }
                    Poll::Pending => return Ok(()),
                },
                State::Answered(..) => return Ok(()),
            };
        }
    }
}

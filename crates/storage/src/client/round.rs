//! Asking the mirrors, and counting their answers.
//!
//! A mirror that cannot answer is asked again, until so many have failed that no majority is left.
//! An answer from an incarnation that has since been superseded is void, and is asked for again.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_host::{Instant, Sleep, planted, rare};
use futures::FutureExt;
use smallvec::SmallVec;

use super::lane::{Call, Lane};
use super::link::Link;
use crate::Error;
use crate::protocol::{Answer, Purpose, Request};
use crate::seats::{Incarnation, MAX_MIRRORS, quorum};

/// The wait before a mirror that could not answer is asked again.
const RETRY: Duration = Duration::from_millis(20);

/// A lane to each seat. They close when the last clone and the last round are dropped.
#[derive(Clone)]
pub struct Fan(Arc<(Arc<Link>, [Lane; MAX_MIRRORS])>);

impl Fan {
    /// The answers are read on `worker`, or else on this thread.
    pub fn open(worker: Option<usize>, link: &Arc<Link>, purpose: Purpose) -> Self {
        let lanes = std::array::from_fn(|seat| Lane::open(worker, link, seat, purpose));
        Self(Arc::new((link.clone(), lanes)))
    }

    pub fn link(&self) -> &Link {
        &self.0.0
    }

    pub fn lanes(&self) -> &[Lane; MAX_MIRRORS] {
        &self.0.1
    }

    /// The seats, starting with the one that is likely to answer soonest.
    pub fn by_speed(&self) -> SmallVec<[usize; MAX_MIRRORS]> {
        let (fastest, mirrors) = (self.link().fastest(), self.link().mirrors());
        let mut seats: SmallVec<[usize; MAX_MIRRORS]> =
            (0..mirrors).map(|step| (fastest + step) % mirrors).collect();
        seats.sort_by_key(|&seat| !self.lanes()[seat].is_connected());
        seats
    }

    /// Since when too many lanes have been stalled, by this `measure`, to leave a majority.
    pub fn stalled_since(&self, measure: fn(&Lane) -> Option<Instant>) -> Option<Instant> {
        let mirrors = self.link().mirrors();
        let stalled = self.lanes()[..mirrors].iter().filter_map(measure);
        let mut stalled: SmallVec<[_; MAX_MIRRORS]> = stalled.collect();
        stalled.sort();
        stalled.get(mirrors - quorum(mirrors)).copied()
    }

    /// Asks one mirror, once.
    pub async fn ask(&self, seat: usize, request: Request) -> Result<Answer, Error> {
        self.lanes()[seat].call(Arc::new(request)).await.1
    }

    pub fn round(&self) -> Round {
        Round { fan: self.clone(), for_all: None, seats_asked: 0, questions: SmallVec::new() }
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
        let mut round = self.round();
        for (turn, seat) in (0..).zip(self.by_speed()) {
            round.ask_after(patience * turn, seat, request(seat));
        }
        let everyone = round.questions.len();
        poll_fn(|cx| {
            round.advance(cx)?;
            let states = round.questions.iter_mut().map(|question| &mut question.state);
            let answered = states.into_iter().find(|state| matches!(state, State::Answered(..)));
            match answered.map(|state| std::mem::replace(state, State::Due)) {
                Some(State::Answered(_, answer)) => Poll::Ready(Ok(answer)),
                _ => round.failure(everyone).map_or(Poll::Pending, |error| Poll::Ready(Err(error))),
            }
        })
        .await
    }
}

/// The requests of one operation.
pub struct Round {
    fan: Fan,
    /// What each mirror is asked, even one that joins the set meanwhile.
    for_all: Option<Arc<Request>>,
    /// A bit for each seat.
    seats_asked: u8,
    questions: SmallVec<[Question; MAX_MIRRORS + 1]>,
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
        quorum(self.fan.link().mirrors())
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

    pub fn has_failure(&self) -> bool {
        self.failure(1).is_some()
    }

    /// Calls `decide` whenever there may be new answers, until it has a result. It may ask more.
    pub async fn until<T>(
        &mut self,
        decide: impl FnMut(&mut Self) -> Option<T>,
    ) -> Result<T, Error> {
        self.until_hopeless(decide, |_| false).await
    }

    /// Like [`Self::until`], where one mirror's page may be enough. So however many have failed, it
    /// first hears out those that are connected.
    pub async fn until_read<T>(
        &mut self,
        decide: impl FnMut(&mut Self) -> Option<T>,
    ) -> Result<T, Error> {
        let has_hope = |round: &Self| {
            let unheard = round.questions.iter().filter(|question| !question.has_replied);
            unheard.map(|question| &round.fan.lanes()[question.seat]).any(Lane::is_connected)
        };
        self.until_hopeless(decide, has_hope).await
    }

    /// A mirror that has failed is asked again and again, so `has_hope` is too.
    async fn until_hopeless<T>(
        &mut self,
        mut decide: impl FnMut(&mut Self) -> Option<T>,
        has_hope: impl Fn(&Self) -> bool,
    ) -> Result<T, Error> {
        poll_fn(|cx| {
            loop {
                self.advance(cx)?;
                let (asked, mirrors) = (self.questions.len(), self.fan.link().mirrors());
                if let Some(result) = decide(self) {
                    return Poll::Ready(Ok(result));
                } else if let Some(error) = self.failure(mirrors - quorum(mirrors) + 1)
                    && !has_hope(self)
                {
                    return Poll::Ready(Err(error));
                }
                self.include_all_seats();
                if self.questions.len() == asked {
                    return Poll::Pending;
                }
            }
        })
        .await
    }

    fn add(&mut self, delay: Duration, seat: usize, request: Arc<Request>) {
        let state = match delay {
            Duration::ZERO => State::Asked(self.fan.lanes()[seat].call(request.clone())),
            _ => State::Resting(baton_host::sleep(delay)),
        };
        self.seats_asked |= 1 << seat;
        self.questions.push(Question { seat, request, state, error: None, has_replied: false });
    }

    fn include_all_seats(&mut self) {
        // A set of two is growing to three, and the third may be the one that completes a majority.
        let seats = if self.fan.link().mirrors() == 1 { 1 } else { MAX_MIRRORS };
        for seat in 0..seats {
            if self.seats_asked & 1 << seat == 0
                && let Some(request) = self.for_all.clone()
            {
                self.add(Duration::ZERO, seat, request);
            }
        }
    }

    /// Takes in what has arrived. Fails with an error that no other mirror could overrule.
    fn advance(&mut self, cx: &mut Context<'_>) -> Result<(), Error> {
        let Self { fan, questions, .. } = self;
        let was_answered = |question: &Question| matches!(question.state, State::Answered(..));
        let had_answers = questions.iter().any(was_answered);
        questions.iter_mut().try_for_each(|question| question.advance(fan, cx))?;
        if !had_answers && let Some(first) = questions.iter().find(|one| was_answered(one)) {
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
    fn advance(&mut self, fan: &Fan, cx: &mut Context<'_>) -> Result<(), Error> {
        loop {
            self.state = match &mut self.state {
                State::Due => State::Asked(fan.lanes()[self.seat].call(self.request.clone())),
                State::Resting(sleep) => match sleep.poll_unpin(cx) {
                    Poll::Ready(()) => State::Due,
                    Poll::Pending => return Ok(()),
                },
                State::Asked(call) => match call.poll_unpin(cx) {
                    Poll::Ready((by, Ok(answer))) => {
                        (self.error, self.has_replied) = (None, true);
                        State::Answered(by, answer)
                    }
                    Poll::Ready((_, Err(error @ (Error::Fenced | Error::LogRetired(_))))) => {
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

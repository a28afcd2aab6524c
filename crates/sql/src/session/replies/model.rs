//! Checks [`Replies`] under every sequence of exchanges of a few requests each, with every failure.
//!
//! A model session calls the real machine as `Conversation` and `Link` do. Wherever those wait for
//! something, the model takes every outcome in turn. What its client has heard is then judged against
//! what really happened, without asking the machine.
//!
//! It leaves out savepoints, simple queries, notices, `COPY`, and statements that commit in steps.

use baton_model::HashSet;

use super::{Dismissal, Ending, Position, Replies, Retraction, Verdict};
use crate::TransactionStatus::{self, Failed, Idle, InTransaction};
use crate::runner::{Commit, Purpose};

/// Before each `Sync`.
const MAX_REQUESTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Read,
    Write,
    /// A write that returns no row, and so has a bare tag if it is in a block.
    BareWrite,
    /// A statement that moves a held cursor, which only an undo entry can put back.
    Fetch,
    /// A statement that takes a session-level advisory lock, which nothing can put back.
    Lock,
    Begin,
    Commit,
    /// No statement, but it too has an undo entry.
    Parse,
    ClosePortal,
    /// Or a full buffer between two requests.
    Flush,
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Reply {
    Row,
    /// The last reply to the request with this number.
    Done(usize),
    Error,
    Fatal,
}

enum Stop {
    Error { is_trouble: bool },
    End(Ending),
    Close,
}

type Outcome = Result<(), Stop>;

/// A mistake that a session could make, to show that the judge would notice it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    SkipsUndo,
    KeepsLastStatement,
    ForgetsBlock,
    IgnoresVerdict,
    ForgetsDataAfterFlush,
    AlwaysSaysWhy,
    TrustsBareTagsMidway,
}

/// Gives each way of taking one step its turn, like an odometer.
#[derive(Default)]
struct Choices {
    /// Each choice so far, with how many options it had.
    taken: Vec<(usize, usize)>,
    next: usize,
}

impl Choices {
    fn one_of(&mut self, options: usize) -> usize {
        if self.next == self.taken.len() {
            self.taken.push((0, options));
        }
        self.next += 1;
        self.taken[self.next - 1].0
    }

    fn advance(&mut self) -> bool {
        self.next = 0;
        while self.taken.pop_if(|(choice, options)| *choice + 1 == *options).is_some() {}
        self.taken.last_mut().map(|(choice, _)| *choice += 1).is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// An undo entry is its request's number.
    replies: Replies<usize>,
    /// Each with whether it shows data that no round trip has confirmed.
    buffer: Vec<(Reply, bool)>,
    status: TransactionStatus,
    has_run_statement: bool,
    has_written: bool,
    is_leaving: bool,
    was_refused: bool,
    record: Record,
}

/// What has happened in this exchange. Sets of requests have a bit for each number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    began_in_block: bool,
    requests: Vec<Request>,
    heard: Vec<Reply>,
    /// The requests whose commits may be stored.
    stored: u8,
    /// Those whose effects would outlast a rollback, and have not been undone.
    lasting: u8,
    locked: u8,
    has_failed_at_sync: bool,
}

struct Step<'a> {
    state: State,
    choices: &'a mut Choices,
    flaw: Option<Flaw>,
    violation: Option<&'static str>,
}

impl Step<'_> {
    fn either(&mut self) -> bool {
        self.choices.one_of(2) == 1
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.violation = self.violation.or((!holds).then_some(otherwise));
    }

    fn number(&self) -> usize {
        self.state.record.requests.len() - 1
    }

    fn position(&self) -> Position {
        let lock_changes = self.state.record.locked.count_ones().into();
        Position { buffered: self.state.buffer.len(), lock_changes }
    }

    fn reply(&mut self, reply: Reply, shows_data: bool) {
        self.state.buffer.push((reply, shows_data));
    }

    fn expect_data(&mut self) {
        let at = self.position();
        self.state.replies.withheld.expect_data(at, self.state.status);
    }

    fn note_round_trip(&mut self) {
        self.state.buffer.iter_mut().for_each(|(_, is_unconfirmed)| *is_unconfirmed = false);
    }

    fn confirm(&mut self) -> Outcome {
        if self.state.replies.withheld.is_confirmed() {
            return Ok(());
        }
        if self.either() {
            self.take_back_unconfirmed();
            return Err(Stop::Error { is_trouble: true });
        }
        self.note_round_trip();
        self.state.replies.withheld.note_confirmed();
        Ok(())
    }

    /// Bare tags need no round trip of their own, and nor does the `Parse` that comes with one.
    fn confirm_exchange(&mut self) -> Outcome {
        if !self.state.replies.withheld.has_only_bare_tags() || self.either() {
            return self.confirm();
        }
        let State { buffer, record, replies, .. } = &mut self.state;
        let is_bare =
            |at: usize| matches!(record.requests[at], Request::BareWrite | Request::Parse);
        for (reply, is_unconfirmed) in buffer {
            *is_unconfirmed &= !matches!(*reply, Reply::Done(at) if is_bare(at));
        }
        replies.withheld.note_confirmed();
        Ok(())
    }

    fn take_back_unconfirmed(&mut self) {
        let now = self.position();
        let retraction = self.state.replies.withheld.take_back_unconfirmed(now);
        self.retract(retraction);
    }

    fn retract(&mut self, retraction: Option<Retraction<usize>>) {
        let Some(Retraction { keep, undo, block, .. }) = retraction else { return };
        self.require(keep <= self.state.buffer.len(), "a mark lies beyond the buffer");
        self.state.buffer.truncate(keep);
        if self.flaw != Some(Flaw::ForgetsBlock) {
            self.state.status = block.unwrap_or(self.state.status);
        }
        if self.flaw != Some(Flaw::SkipsUndo) {
            undo.into_iter().for_each(|number| self.state.record.lasting &= !(1 << number));
        }
    }

    fn send(&mut self) {
        for (reply, is_unconfirmed) in std::mem::take(&mut self.state.buffer) {
            self.require(!is_unconfirmed, "data was sent before its round trip");
            self.state.record.heard.extend(Some(reply).filter(|&it| it != Reply::Row));
        }
    }

    fn flush(&mut self) -> Outcome {
        if self.flaw == Some(Flaw::TrustsBareTagsMidway) {
            self.confirm_exchange()?;
        }
        self.confirm()?;
        self.state.replies.withheld.note_flush();
        self.send();
        Ok(())
    }

    fn roll_back(&mut self) {
        (self.state.has_run_statement, self.state.has_written) = (false, false);
    }

    fn commit(&mut self) -> Outcome {
        let has_written = self.state.has_written;
        self.roll_back();
        if !has_written {
            self.confirm()?;
        }
        // Deferred checks read, and may fail.
        self.expect_data();
        if self.either() {
            return Err(Stop::Error { is_trouble: false });
        }
        self.state.record.stored |= u8::from(has_written) << self.number();
        if has_written && self.either() {
            self.state.replies.note_commit(Commit::Unknown);
            return Err(Stop::Close);
        }
        self.note_round_trip();
        self.state.replies.note_commit(if has_written { Commit::Stored } else { Commit::ReadOnly });
        Ok(())
    }

    /// Nothing in a session should fail behind a commit, but a client must be safe if it does.
    fn fail_behind_commit(&mut self) -> Outcome {
        let has_stored = self.state.record.stored >> self.number() != 0;
        if has_stored && self.either() { Err(Stop::Error { is_trouble: false }) } else { Ok(()) }
    }

    fn note_lasting(&mut self) {
        let number = self.number();
        self.state.record.lasting |= 1 << number;
        self.state.replies.withheld.note_undo(|| number);
    }

    fn query(&mut self, request: Request) -> Outcome {
        if request == Request::Fetch {
            self.confirm()?;
        }
        self.expect_data();
        let has_rows = request != Request::BareWrite;
        if has_rows {
            self.reply(Reply::Row, true);
        }
        if has_rows && self.either() {
            self.flush()?;
            if self.flaw != Some(Flaw::ForgetsDataAfterFlush) {
                self.expect_data();
            }
        }
        if self.either() {
            return Err(Stop::Error { is_trouble: false });
        }
        match request {
            Request::Write | Request::BareWrite => self.state.has_written = true,
            Request::Fetch => self.note_lasting(),
            Request::Lock => self.state.record.locked |= 1 << self.number(),
            _ => {}
        }
        self.state.has_run_statement = true;
        Ok(())
    }

    fn statement(&mut self, request: Request) -> Outcome {
        self.require(!self.state.was_refused, "a statement ran after a refusal");
        let at = self.position();
        self.state.replies.withheld.begin_statement(at);
        self.state.replies.note_run();
        self.state.replies.note_purpose(Purpose::Work, true);
        match (request, self.state.status) {
            (Request::Commit, Failed) => {
                self.confirm()?;
                self.state.status = Idle;
            }
            (_, Failed) => return Err(Stop::Error { is_trouble: false }),
            (Request::Begin, _) => self.state.status = InTransaction,
            (Request::Commit, _) => {
                self.state.status = Idle;
                self.commit()?;
                self.fail_behind_commit()?;
            }
            _ => self.query(request)?,
        }
        match (request, self.state.status) {
            (Request::Begin | Request::BareWrite, InTransaction) => {
                self.state.replies.note_bare_tag()
            }
            _ => self.state.replies.note_completion(),
        }
        self.reply(
            Reply::Done(self.number()),
            !matches!(request, Request::Begin | Request::Commit),
        );
        let State { replies, buffer, status, has_run_statement, .. } = &mut self.state;
        replies.withheld.end_statement(buffer.len(), *status == Idle && *has_run_statement);
        Ok(())
    }

    fn sync(&mut self) -> Outcome {
        if self.state.status == Idle && self.state.has_run_statement {
            let committed = self.commit();
            if committed.is_err() {
                self.state.record.has_failed_at_sync = true;
                let now = self.position();
                let retraction = self.state.replies.withheld.take_back_last_statement(now);
                let is_flawed = self.flaw == Some(Flaw::KeepsLastStatement);
                self.retract(retraction.filter(|_| !is_flawed));
            }
            committed?;
            self.fail_behind_commit()?;
        }
        self.confirm_exchange()
    }

    fn handle(&mut self, request: Request) -> Outcome {
        match request {
            Request::Sync => return self.sync(),
            Request::Flush => return self.flush(),
            Request::Parse => {
                self.expect_data();
                self.note_lasting();
            }
            Request::ClosePortal => {
                let start = self.state.buffer.len();
                self.state.replies.withheld.note_portal_closed(start..start + 1);
            }
            _ => return self.statement(request),
        }
        self.reply(Reply::Done(self.number()), request == Request::Parse);
        Ok(())
    }

    fn fail(&mut self, mut is_trouble: bool) -> Outcome {
        self.roll_back();
        is_trouble |= self.confirm().is_err();
        if self.state.status != Idle {
            self.state.status = Failed;
        }
        match self.state.replies.fail(is_trouble, self.state.status) {
            Verdict::Report(_) => {}
            _ if self.flaw == Some(Flaw::IgnoresVerdict) => {}
            Verdict::End => return Err(Stop::End(Ending::Other)),
            Verdict::Close => return Err(Stop::Close),
        }
        self.reply(Reply::Error, false);
        Ok(())
    }

    fn refuse_if_leaving(&mut self, request: Request) -> Outcome {
        let State { replies, status, has_run_statement, is_leaving, .. } = &mut self.state;
        let is_dismissed = *is_leaving && *status == Idle && !*has_run_statement;
        let is_statement =
            !matches!(request, Request::ClosePortal | Request::Flush | Request::Sync);
        if !(is_dismissed && is_statement && replies.may_be_refused() && !replies.is_skipping()) {
            return Ok(());
        }
        if replies.dismiss(false) == Dismissal::End {
            return Err(Stop::End(Ending::Other));
        }
        self.state.was_refused = true;
        self.reply(Reply::Fatal, false);
        self.flush().or(Err(Stop::Close))
    }

    /// Serves one request, unless the session ends first.
    fn serve(&mut self) -> Outcome {
        use Request::*;
        let requests =
            [Sync, Read, Write, BareWrite, Fetch, Lock, Begin, Commit, Parse, ClosePortal, Flush];
        let is_full = self.state.record.requests.len() == MAX_REQUESTS;
        let request = match self.choices.one_of(if is_full { 3 } else { 2 + requests.len() }) {
            0 => return Err(Stop::End(Ending::Eviction)),
            1 => return Err(Stop::End(Ending::Other)),
            choice => requests[choice - 2],
        };
        self.state.record.requests.push(request);
        self.refuse_if_leaving(request)?;
        self.state.replies.note_request();
        if request != Sync && self.state.replies.is_skipping() {
            return Ok(());
        }
        match self.handle(request) {
            Err(Stop::Error { is_trouble }) => self.fail(is_trouble)?,
            other => other?,
        }
        if request == Sync {
            let shown = self.state.replies.end_exchange(self.state.status);
            self.flush()?;
            self.judge_exchange(shown);
            let began_in_block = self.state.status != Idle;
            self.state.record = Record { began_in_block, ..Record::default() };
            self.state.is_leaving = self.state.is_leaving || self.either();
        } else if self.state.replies.is_skipping() {
            self.flush()?;
        }
        Ok(())
    }

    fn end(&mut self, stop: Stop) {
        self.take_back_unconfirmed();
        let State { replies, status, record, .. } = &self.state;
        let was_in_block = record.began_in_block || record.requests.contains(&Request::Begin);
        let (has_stored, breaks_off) = (record.stored != 0, replies.owes_answer());
        if let Stop::End(ending) = stop
            && (replies.may_say_why(ending, *status, || false)
                || self.flaw == Some(Flaw::AlwaysSaysWhy))
        {
            self.require(!has_stored, "a fatal error followed a commit within its exchange");
            self.require(
                ending == Ending::Other || was_in_block,
                "a fault was told outside a block",
            );
            self.reply(Reply::Fatal, false);
        }
        self.send();
        self.require(!has_stored || breaks_off, "an unanswered commit ended in good order");
    }

    /// Judges an exchange as its client would understand it.
    fn judge_exchange(&mut self, shown: TransactionStatus) {
        let record = self.state.record.clone();
        let is_answered = |number| record.heard.contains(&Reply::Done(number));
        let answerable =
            || (0..record.requests.len()).filter(|&at| record.requests[at] != Request::Flush);
        // The client takes an error for that of the first request without its last reply.
        let failed = answerable().find(|&at| !is_answered(at)).expect("a Sync has no such reply");
        self.require(!answerable().any(|at| at > failed && is_answered(at)), "a reply is missing");
        if !record.heard.iter().any(|reply| matches!(reply, Reply::Error | Reply::Fatal)) {
            return self.require(failed == self.number(), "a request has no answer");
        }
        self.require(record.stored >> failed == 0, "an error answered a stored commit");
        self.require(record.lasting >> failed == 0, "a failed request kept its effect");
        self.require(record.locked >> failed == 0, "a lock was kept untold");
        let mut is_in_block = record.began_in_block;
        for (number, request) in record.requests[..failed].iter().enumerate() {
            match request {
                Request::Fetch | Request::Parse => {
                    self.require(
                        record.lasting >> number & 1 == 1,
                        "an answered request was undone",
                    );
                }
                Request::Begin | Request::Commit => is_in_block = *request == Request::Begin,
                _ => {}
            }
        }
        let stays_in_block = is_in_block && record.requests[failed] != Request::Commit;
        let must_show_failure = stays_in_block || self.state.was_refused;
        self.require(!must_show_failure || shown == Failed, "a failed block seemed to have ended");
        let last =
            record.requests[..self.number()].iter().rposition(|&it| it != Request::ClosePortal);
        if let Some(last) = last.filter(|_| record.has_failed_at_sync)
            && !matches!(record.requests[last], Request::Parse | Request::Flush)
        {
            self.require(failed <= last, "a statement seemed to succeed before its commit failed");
        }
    }
}

/// Returns how many states there are, or the first violation with the state that shows it.
fn explore(flaw: Option<Flaw>) -> Result<usize, (&'static str, Box<State>)> {
    let first = State {
        replies: Replies::new(),
        buffer: Vec::new(),
        status: Idle,
        has_run_statement: false,
        has_written: false,
        is_leaving: false,
        was_refused: false,
        record: Record::default(),
    };
    let (mut seen, mut unvisited) = (HashSet::default(), vec![first]);
    while let Some(state) = unvisited.pop() {
        let mut choices = Choices::default();
        loop {
            let mut step =
                Step { state: state.clone(), choices: &mut choices, flaw, violation: None };
            let goes_on = step.serve().map_err(|stop| step.end(stop)).is_ok();
            if let Some(violation) = step.violation {
                return Err((violation, step.state.into()));
            }
            if goes_on && seen.insert(step.state.clone()) {
                unvisited.push(step.state);
            }
            if !choices.advance() {
                break;
            }
        }
    }
    Ok(seen.len())
}

#[test]
fn an_error_always_means_an_abort() {
    baton_simhost::run(1, async { println!("{} states", explore(None).unwrap()) });
}

#[test]
fn the_judge_notices_each_flaw() {
    baton_simhost::run(1, async {
        for flaw in [
            Flaw::SkipsUndo,
            Flaw::KeepsLastStatement,
            Flaw::ForgetsBlock,
            Flaw::IgnoresVerdict,
            Flaw::ForgetsDataAfterFlush,
            Flaw::AlwaysSaysWhy,
            Flaw::TrustsBareTagsMidway,
        ] {
            let (violation, _) = explore(Some(flaw)).expect_err(&format!("{flaw:?}"));
            println!("{flaw:?}: {violation}");
        }
    });
}

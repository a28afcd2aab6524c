//! Local users who wait for a block.
//!
//! A reader is handed a copy, and holds up nobody. A writer is given a *turn*, and the block does
//! not leave until every turn has been taken.

use std::task::Poll;

use baton_host::planted;
use baton_model::{BlockId, Damage, Lsn, Page};
use serde::{Deserialize, Serialize};

use super::Holder;
use super::frame::{Copy, Frame, Miss, Traffic};
use super::lingering::Seniority;
use crate::effect::{Context, Effect};
use crate::message::{Mode, Need};

/// Names a waiter within its bucket. A later waiter must have a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Want {
    /// Any copy, however old.
    Hint,
    /// A copy that is current at some moment of the wait.
    Look,
    /// The same, leaving this node with a lock.
    Share,
    Write,
    /// Write again, ahead of other nodes, but only if the block has not started to leave.
    Resume,
    /// The exclusive lock alone, without reading the block.
    Lock,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Waiter {
    /// A prefetch has none, and is forgotten once it is served.
    ticket: Option<Ticket>,
    want: Want,
    seniority: Seniority,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum State {
    Waiting {
        /// The outstanding request was sent after this waiter came, so a lent copy will do.
        covered: bool,
    },
    Turn {
        woken: bool,
    },
    Ended(Result<Option<Copy>, Damage>),
}

impl Waiter {
    fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting { .. })
    }

    fn is_looking(&self) -> bool {
        self.want == Want::Look && self.is_waiting()
    }

    fn hand_copy(&mut self, cx: &mut Context, page: &Page) {
        self.wake(cx, State::Ended(Ok(Some(Copy { page: page.clone(), lsn: Lsn(0) }))));
    }

    fn wake(&mut self, cx: &mut Context, state: State) {
        self.state = state;
        if let Some(ticket) = self.ticket {
            cx.emit(Effect::Wake(ticket));
        }
    }
}

impl Traffic {
    pub(super) fn has_turns(&self) -> bool {
        self.waiters.iter().any(|waiter| matches!(waiter.state, State::Turn { .. }))
    }

    /// The needs of those who still wait. An old copy that serves as a hint is renewed by a lock.
    pub(super) fn needs(&self, hint: bool) -> impl Iterator<Item = Need> {
        let waiting = self.waiters.iter().filter(|waiter| waiter.is_waiting());
        waiting.map(move |waiter| match waiter.want {
            Want::Look if !hint => Need::Look,
            Want::Look | Want::Hint | Want::Share => Need::Lock(Mode::Shared),
            Want::Write | Want::Resume | Want::Lock => Need::Lock(Mode::Exclusive),
        })
    }

    /// That of the oldest who still waits.
    pub(super) fn seniority(&self) -> Option<Seniority> {
        self.waiters.iter().filter(|waiter| waiter.is_waiting()).map(|it| it.seniority).min()
    }

    pub(super) fn cover_waiters(&mut self) {
        for waiter in &mut self.waiters {
            if let State::Waiting { covered } = &mut waiter.state {
                *covered = true;
            }
        }
    }

    pub(super) fn lend(&mut self, cx: &mut Context, page: &Page) {
        for waiter in &mut self.waiters {
            let late = waiter.is_waiting() && planted!("rule-20-lend-to-late-readers");
            if waiter.want == Want::Look
                && (waiter.state == State::Waiting { covered: true } || late)
            {
                waiter.hand_copy(cx, page);
            }
        }
    }

    /// The last to come of those who wait only for a copy.
    pub(super) fn last_reader(&self) -> Option<Ticket> {
        self.waiters.iter().rfind(|waiter| waiter.is_looking())?.ticket
    }

    pub(super) fn show(&mut self, cx: &mut Context, page: &Page, up_to: Ticket) {
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.is_looking()) {
            if waiter.ticket <= Some(up_to) || planted!("rule-20-glimpse-for-late-readers") {
                waiter.hand_copy(cx, page);
            }
        }
    }

    pub(super) fn fail(&mut self, cx: &mut Context, cause: &Damage) {
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.is_waiting()) {
            waiter.wake(cx, State::Ended(Err(cause.clone())));
        }
    }
}

impl Frame {
    /// Serves every waiter that the frame can serve as it stands. It is not pinned.
    pub(super) fn serve(&mut self, cx: &mut Context) {
        let mut waiters = std::mem::take(&mut self.traffic().waiters);
        let present = self.page().is_some();
        let arrived = present && std::mem::take(&mut self.traffic().unused);
        let first_use = arrived && self.mode == Some(Mode::Exclusive);
        for waiter in &mut waiters {
            let next = match (&waiter.state, waiter.want) {
                (State::Turn { woken: false }, _) => State::Turn { woken: true },
                (State::Turn { .. } | State::Ended(_), _) => continue,
                (_, Want::Lock) if self.mode == Some(Mode::Exclusive) => State::Ended(Ok(None)),
                (_, Want::Lock) => continue,
                (_, want @ (Want::Write | Want::Resume)) => {
                    if present && self.admits(want) || first_use && !planted!("rule-10-pass-unused")
                    {
                        State::Turn { woken: true }
                    } else if want == Want::Resume {
                        State::Ended(Ok(None))
                    } else {
                        continue;
                    }
                }
                (_, want) => match self.read(want) {
                    Ok(copy) => State::Ended(Ok(Some(copy))),
                    Err(_) => continue,
                },
            };
            waiter.wake(cx, next);
        }
        waiters.retain(|waiter| waiter.ticket.is_some() || waiter.is_waiting());
        self.traffic().waiters = waiters;
    }
}

impl Holder {
    pub(crate) fn wait(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        want: Want,
        seniority: Seniority,
        ticket: Option<Ticket>,
    ) {
        let waiter = Waiter { ticket, want, seniority, state: State::Waiting { covered: false } };
        let waiters = &mut self.frame(block).traffic().waiters;
        if ticket.is_some()
            || !waiters.iter().any(|other| other.want == want && other.ticket.is_none())
        {
            waiters.push(waiter);
        }
        self.touch(block);
        self.advance(cx, block);
    }

    /// Ends a wait if it can. A writer's copy is pinned. Only [`Want::Resume`] and [`Want::Lock`] can get none.
    pub(crate) fn claim(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        ticket: Ticket,
        log_end: Lsn,
    ) -> Poll<Result<Option<Copy>, Damage>> {
        let frame = self.frames.get_mut(&block).expect("a waiter keeps its frame");
        let at = frame.traffic().waiters.iter().position(|waiter| waiter.ticket == Some(ticket));
        let at = at.expect("the ticket is waiting");
        let pinned = match frame.traffic().waiters[at].state {
            State::Waiting { .. } => return Poll::Pending,
            State::Ended(_) => None,
            State::Turn { .. } => match frame.pin(log_end) {
                Ok(copy) => Some(copy),
                Err(miss) => {
                    assert_eq!(miss, Miss::Pinned, "block {block} left before a turn was taken");
                    frame.traffic().waiters[at].state = State::Turn { woken: false };
                    return Poll::Pending;
                }
            },
        };
        let result = match frame.traffic().waiters.remove(at).state {
            State::Ended(result) => result,
            _ => Ok(pinned),
        };
        self.advance(cx, block);
        Poll::Ready(result)
    }

    /// Gives up a wait. A request that is out goes on, so there is no cancelling to get wrong.
    pub(crate) fn abandon(&mut self, cx: &mut Context, block: BlockId, ticket: Ticket) {
        self.frame(block).traffic().waiters.retain(|waiter| waiter.ticket != Some(ticket));
        self.advance(cx, block);
    }
}

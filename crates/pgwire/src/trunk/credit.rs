//! How much each end of a channel may send, without I/O. It keeps rule 6 of `baton-continuity`.
//!
//! Every channel has a small *window*, which limits a bulk transfer to so much a round trip. So a sender that
//! runs out asks for a loan, and gets one if the reader keeps up. It repays once it has gone quiet. All of a
//! process's loans come from one pool, which with the windows bounds what it holds for those who don't read.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use baton_continuity::{CREDIT_BYTES, MAX_CREDIT_BYTES};
use baton_host::planted;

const POOL_BYTES: usize = 32 << 20;

/// What a process has lent. Clones share it.
#[derive(Clone, Default)]
pub struct Loans(Arc<AtomicUsize>);

/// The other end has broken the protocol, which ends its trunk.
#[derive(Debug, PartialEq, Eq)]
pub struct Breach;

/// The receiver's account. Its window is the sum of the three counts.
pub struct Inflow {
    loans: Loans,
    window: usize,
    /// The sender's credit, and what is on its way.
    expected: usize,
    unread: usize,
    /// Not yet given back as credit.
    read: usize,
    is_starved: bool,
}

/// The sender's account.
pub struct Outflow {
    credit: usize,
    borrowed: usize,
    /// Since the last [`Self::repay`].
    sent: usize,
    has_asked: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Grant {
    pub read: usize,
    pub loan: usize,
}

impl Loans {
    fn take(&self, bytes: usize) -> usize {
        let more = |lent| Some(lent + bytes).filter(|&lent| lent <= POOL_BYTES);
        self.0.fetch_update(Relaxed, Relaxed, more).map_or(0, |_| bytes)
    }

    fn give_back(&self, bytes: usize) {
        if bytes > 0 {
            self.0.fetch_sub(bytes, Relaxed);
        }
    }
}

impl Inflow {
    pub fn new(loans: Loans) -> Self {
        let window = CREDIT_BYTES;
        Self { loans, window, expected: window, unread: 0, read: 0, is_starved: false }
    }

    pub fn receive(&mut self, bytes: usize) -> Result<(), Breach> {
        self.expected = self.expected.checked_sub(bytes).ok_or(Breach)?;
        match planted!("trunk-credits-what-is-not-read") {
            true => self.read += bytes,
            false => self.unread += bytes,
        }
        Ok(())
    }

    pub fn consume(&mut self, bytes: usize) {
        let bytes = bytes.min(self.unread);
        (self.unread, self.read) = (self.unread - bytes, self.read + bytes);
    }

    pub fn hear_of_hunger(&mut self) {
        self.is_starved = true;
    }

    pub fn take_back(&mut self, bytes: usize) -> Result<(), Breach> {
        if bytes > self.expected.min(self.window - CREDIT_BYTES) {
            return Err(Breach);
        }
        (self.expected, self.window) = (self.expected - bytes, self.window - bytes);
        self.loans.give_back(bytes);
        Ok(())
    }

    /// What the sender is to be given now. Ask after each change.
    pub fn grant(&mut self) -> Option<Grant> {
        let deserves_loan = self.is_starved && self.unread == 0;
        if !deserves_loan && self.read < self.window / 2 {
            return None;
        }
        let wanted = (3 * self.window).min(MAX_CREDIT_BYTES - self.window);
        let loan = if deserves_loan { self.loans.take(wanted) } else { 0 };
        let read = std::mem::take(&mut self.read);
        self.is_starved &= !deserves_loan;
        (self.window, self.expected) = (self.window + loan, self.expected + read + loan);
        (read + loan > 0).then_some(Grant { read, loan })
    }
}

impl Drop for Inflow {
    fn drop(&mut self) {
        self.loans.give_back(self.window - CREDIT_BYTES);
    }
}

impl Default for Outflow {
    fn default() -> Self {
        Self { credit: CREDIT_BYTES, borrowed: 0, sent: 0, has_asked: false }
    }
}

impl Outflow {
    pub fn has_credit(&self) -> bool {
        self.credit > 0 || planted!("trunk-ignores-credit")
    }

    pub fn is_in_debt(&self) -> bool {
        self.borrowed > 0
    }

    /// Takes credit for as many of `bytes` as it can.
    pub fn spend(&mut self, bytes: usize) -> usize {
        let spent = bytes.min(self.credit);
        (self.credit, self.sent) = (self.credit - spent, self.sent.saturating_add(spent));
        if planted!("trunk-ignores-credit") { bytes } else { spent }
    }

    /// For a sender with no credit. Says whether to ask for a loan.
    pub fn starve(&mut self) -> bool {
        self.borrowed < MAX_CREDIT_BYTES - CREDIT_BYTES
            && !std::mem::replace(&mut self.has_asked, true)
    }

    pub fn receive(&mut self, Grant { read, loan }: Grant) -> Result<(), Breach> {
        let (credit, borrowed) = (self.credit + read + loan, self.borrowed + loan);
        if credit > CREDIT_BYTES + borrowed || CREDIT_BYTES + borrowed > MAX_CREDIT_BYTES {
            return Err(Breach);
        }
        (self.credit, self.borrowed, self.has_asked) = (credit, borrowed, false);
        Ok(())
    }

    /// Call this now and then. Gives up what it can of its loans, unless it has used them since.
    pub fn repay(&mut self) -> usize {
        let is_quiet = std::mem::take(&mut self.sent) < self.borrowed;
        let repaid = if is_quiet { self.credit.min(self.borrowed) } else { 0 };
        (self.credit, self.borrowed) = (self.credit - repaid, self.borrowed - repaid);
        repaid
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::*;

    enum Sent {
        Data(usize),
        Starved,
        Repay(usize),
    }

    /// One direction of a channel, with what is on its way.
    struct Pair {
        outflow: Outflow,
        inflow: Inflow,
        there: VecDeque<Sent>,
        back: VecDeque<Grant>,
    }

    impl Pair {
        fn new(loans: &Loans) -> Self {
            let (outflow, there, back) = Default::default();
            Self { outflow, inflow: Inflow::new(loans.clone()), there, back }
        }

        fn step(&mut self, what: u8, bytes: usize) {
            let Self { outflow, inflow, there, back } = self;
            match what {
                0 if outflow.has_credit() => there.push_back(Sent::Data(outflow.spend(bytes))),
                0 => there.extend(outflow.starve().then_some(Sent::Starved)),
                1 => match there.pop_front() {
                    Some(Sent::Data(bytes)) => inflow.receive(bytes).unwrap(),
                    Some(Sent::Starved) => inflow.hear_of_hunger(),
                    Some(Sent::Repay(bytes)) => inflow.take_back(bytes).unwrap(),
                    None => {}
                },
                2 => inflow.consume(bytes),
                3 => back.pop_front().into_iter().for_each(|it| outflow.receive(it).unwrap()),
                _ => there.push_back(Sent::Repay(outflow.repay())),
            }
            back.extend(inflow.grant());
            assert_eq!(inflow.window, inflow.expected + inflow.unread + inflow.read);
        }

        /// Delivers and reads everything.
        fn settle(&mut self) {
            while !(self.there.is_empty() && self.back.is_empty() && self.inflow.unread == 0) {
                (1..=3).for_each(|what| self.step(what, usize::MAX));
            }
        }

        fn send_in_bulk(&mut self) {
            for _ in 0..4 {
                (0..2).for_each(|_| self.step(0, usize::MAX));
                self.settle();
            }
        }
    }

    proptest! {
        #[test]
        fn a_sender_whose_bytes_are_read_has_credit_and_a_quiet_one_repays_all(
            steps in prop::collection::vec((0..5u8, 1..100_000usize), 0..400),
        ) {
            let loans = Loans::default();
            let mut pair = Pair::new(&loans);
            steps.into_iter().for_each(|(what, bytes)| pair.step(what, bytes));
            for _ in 0..4 {
                pair.settle();
                prop_assert!(pair.outflow.has_credit());
                pair.step(4, 0);
            }
            prop_assert_eq!((pair.outflow.borrowed, loans.0.load(Relaxed)), (0, 0));
        }
    }

    #[test]
    fn loans_stop_at_the_pool_and_come_back_with_their_channels() {
        let loans = Loans::default();
        let mut pairs = Vec::from_iter((0..200).map(|_| Pair::new(&loans)));
        pairs.iter_mut().for_each(Pair::send_in_bulk);
        let windows = Vec::from_iter(pairs.iter().map(|it| it.inflow.window));
        assert_eq!((windows[0], windows[199]), (MAX_CREDIT_BYTES, CREDIT_BYTES));
        assert!(windows.iter().sum::<usize>() <= POOL_BYTES + 200 * CREDIT_BYTES);
        assert!(pairs[199].outflow.has_credit());
        drop(pairs);
        assert_eq!(loans.0.load(Relaxed), 0);
    }

    #[test]
    fn nobody_sends_repays_or_grants_more_than_is_due() {
        let mut pair = Pair::new(&Loans::default());
        assert_eq!(pair.inflow.receive(CREDIT_BYTES + 1), Err(Breach));
        assert_eq!(pair.inflow.take_back(1), Err(Breach));
        assert_eq!(pair.outflow.receive(Grant { read: 1, loan: 0 }), Err(Breach));
        assert_eq!(pair.outflow.receive(Grant { read: 0, loan: MAX_CREDIT_BYTES }), Err(Breach));
    }
}

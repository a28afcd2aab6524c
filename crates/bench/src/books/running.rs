//! Checks the running balances that payments were told, and the overdrafts that were refused.
//!
//! A payment takes an account from one balance to another. The steps of one account must form a
//! chain from its opening balance to its closing one, so every balance is left as often as it is
//! reached. Reports arrive out of order, and only the ends that are still loose are kept.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::workload::{MAX_AMOUNT, overdraws};

/// An account, and a balance of it.
type State = (i64, i64);

#[derive(Default, Serialize, Deserialize)]
pub struct RunningBalances {
    /// How much more often each state has been reached than left. The books' own steps count in
    /// reverse, which cancels the opening and the closing balance.
    loose_ends: BTreeMap<State, i64>,
    /// The states that have been left, and are low enough for a refusal.
    low: BTreeSet<State>,
    refused_at: BTreeSet<State>,
}

impl RunningBalances {
    /// The server said that `change` left the account at `told`. The books, which take the
    /// payments in the order of their reports, have it at `booked`.
    pub fn enter(&mut self, account: i64, change: i64, told: i64, booked: i64) {
        if overdraws(told - change, MAX_AMOUNT) {
            self.low.insert((account, told - change));
        }
        if told == booked {
            return;
        }
        for (balance, count) in [(told, 1), (told - change, -1), (booked, -1), (booked - change, 1)]
        {
            let loose = self.loose_ends.entry((account, balance)).or_default();
            *loose += count;
            if *loose == 0 {
                self.loose_ends.remove(&(account, balance));
            }
        }
    }

    pub fn enter_refusal(&mut self, account: i64, balance: i64) {
        self.refused_at.insert((account, balance));
    }

    /// Each fault, with its account. `closing` gives an account's last balance.
    pub fn faults(&self, closing: impl Fn(i64) -> i64) -> impl Iterator<Item = (i64, String)> {
        let loose = self.loose_ends.keys().map(|&(account, balance)| {
            (account, format!("the running balances of account {account} break off at {balance}"))
        });
        let unfounded = self.refused_at.iter().filter(move |&&(account, balance)| {
            closing(account) != balance && !self.low.contains(&(account, balance))
        });
        loose.chain(unfounded.map(|&(account, balance)| {
            (account, format!("account {account} was refused at {balance}, which it never held"))
        }))
    }
}

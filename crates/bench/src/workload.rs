//! Ferrowing's transactions, and how their keys are drawn. They match `scripts/ferrowing/`.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::options::{Mix, Payment, Routing, Workload};

pub const MAX_AMOUNT: i64 = 100_000;
/// How far below zero the payments that refuse an overdraft let a balance go, as in `function.sql`.
pub const CREDIT: i64 = 200_000;

pub fn overdraws(balance: i64, amount: i64) -> bool {
    balance - amount < -CREDIT
}

/// Each statement's name and text.
pub fn statements(payment: Payment) -> Vec<(&'static str, &'static str)> {
    const RECORD: (&str, &str) =
        ("record", "INSERT INTO ledger (payer, payee, amount) VALUES ($1, $2, $3)");
    let of_payment: &[_] = match payment {
        Payment::Plain => {
            &[RECORD, ("credit", "UPDATE accounts SET balance = balance + $1 WHERE id = $2")]
        }
        // The limit is never reached, so that the books can tell what every payment did.
        Payment::Conditional => &[
            RECORD,
            (
                "credit",
                "UPDATE accounts SET balance = balance + $1 \
                 WHERE id = $2 AND balance + $1 >= -1000000000000000",
            ),
        ],
        Payment::Returning => &[
            RECORD,
            (
                "credit",
                "UPDATE accounts SET balance = balance + $1 WHERE id = $2 RETURNING balance",
            ),
        ],
        Payment::Function => &[("pay", "SELECT from_balance, to_balance FROM pay($1, $2, $3, $4)")],
        Payment::Locking => &[
            ("lock", "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE"),
            ("store", "UPDATE accounts SET balance = $1 WHERE id = $2"),
            (
                "record",
                "INSERT INTO ledger (payer, payee, amount, payer_balance, payee_balance, reference) \
                 VALUES ($1, $2, $3, $4, $5, $6)",
            ),
        ],
    };
    [&STATEMENTS, of_payment].concat()
}

const STATEMENTS: [(&str, &str); 6] = [
    ("begin", "BEGIN"),
    ("commit", "COMMIT"),
    ("book", "INSERT INTO shipments (shipper, state, route) VALUES ($1, 0, 'booked') RETURNING id"),
    ("move", "UPDATE shipments SET state = state + 1, updated_at = now() WHERE id = $1"),
    ("balance", "SELECT balance FROM accounts WHERE id = $1"),
    (
        "entries",
        "SELECT id, payee, amount, created_at FROM ledger WHERE payer = $1 \
         ORDER BY created_at DESC LIMIT 10",
    ),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transaction {
    Pay { payer: i64, payee: i64, amount: i64 },
    Book { shipper: i64 },
    Move { shipment: i64 },
    Look { account: i64 },
}

/// What a client was told of a transaction in the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    /// A payment committed, with these resulting balances.
    Paid {
        payer_balance: i64,
        payee_balance: i64,
    },
    /// A payment was refused as an overdraft, because the payer had this balance.
    Refused {
        balance: i64,
    },
    /// It may have committed.
    Unknown,
}

/// A statement's name and parameters.
pub type Step = (&'static str, Vec<i64>);

impl Transaction {
    /// Its statements, where a payment only adds to the balances.
    pub fn steps(self) -> Vec<Step> {
        match self {
            Self::Pay { payer, payee, amount } => {
                // In key order, so that nothing deadlocks.
                let (low, high) = (payer.min(payee), payer.max(payee));
                let delta = if payer == low { -amount } else { amount };
                vec![
                    ("begin", vec![]),
                    ("record", vec![payer, payee, amount]),
                    ("credit", vec![delta, low]),
                    ("credit", vec![-delta, high]),
                    ("commit", vec![]),
                ]
            }
            Self::Book { shipper } => vec![("book", vec![shipper])],
            Self::Move { shipment } => vec![("move", vec![shipment])],
            Self::Look { account } => vec![("balance", vec![account]), ("entries", vec![account])],
        }
    }

    /// How many rows it must write, and how few and how many it may return.
    pub fn expected_rows(self, payment: Payment) -> (u64, std::ops::RangeInclusive<u64>) {
        match self {
            Self::Pay { .. } if payment == Payment::Returning => (3, 2..=2),
            Self::Pay { .. } if payment == Payment::Function => (0, 1..=1),
            Self::Pay { .. } => (3, 0..=0),
            Self::Book { .. } => (1, 1..=1),
            Self::Move { .. } => (1, 0..=0),
            Self::Look { .. } => (0, 1..=11),
        }
    }

    pub fn writes(self) -> bool {
        !matches!(self, Self::Look { .. })
    }
}

/// One client's stream of transactions.
pub struct Generator {
    pub rng: Rng,
    mix: Mix,
    skew: f64,
    first_key: i64,
    keys: i64,
    /// A payment that stores its resulting balances needs two accounts.
    may_pay_self: bool,
    sole_payee: Option<i64>,
}

impl Generator {
    pub fn new(workload: &Workload, rng: Rng, host: usize, hosts: usize) -> Self {
        let (part, parts) = match workload.routing {
            Routing::Spread => (0, 1),
            Routing::ByKey => (host as i64, hosts as i64),
        };
        let keys = workload.size.accounts / parts;
        let (first_key, may_pay_self) = (1 + part * keys, !workload.payment.stores_balances());
        Self {
            rng,
            mix: workload.mix,
            skew: workload.skew,
            first_key,
            keys,
            may_pay_self,
            sole_payee: workload.hot_account.then_some(workload.size.accounts / 2),
        }
    }

    pub fn draw(&mut self) -> Transaction {
        let [pay, book, moves, look] = self.mix.0.map(u32::from);
        let (choice, key) = (self.rng.u32(..pay + book + moves + look), self.key());
        if choice < pay {
            let mut payee = self.sole_payee.unwrap_or_else(|| self.key());
            if payee == key && !self.may_pay_self {
                payee = if key > 1 { key - 1 } else { 2 };
            }
            Transaction::Pay { payer: key, payee, amount: self.rng.i64(1..=MAX_AMOUNT) }
        } else if choice < pay + book {
            Transaction::Book { shipper: key }
        } else if choice < pay + book + moves {
            Transaction::Move { shipment: key }
        } else {
            Transaction::Look { account: key }
        }
    }

    /// Draws a rank from the continuous form of Zipf's law, and scatters it over the keys.
    fn key(&mut self) -> i64 {
        let (least, most, share) = (0.5f64, self.keys as f64, self.rng.f64());
        let power = 1.0 - self.skew;
        let rank = if power.abs() < 1e-6 {
            least * (most / least).powf(share)
        } else {
            (least.powf(power) + share * (most.powf(power) - least.powf(power))).powf(power.recip())
        };
        self.first_key + (rank.round() as u128 * 2_654_435_761 % self.keys as u128) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of draws that the most popular of 1,000 keys gets.
    fn hottest_share(skew: f64) -> f64 {
        let (rng, mix) = (Rng::with_seed(1), Mix([1; 4]));
        let mut generator = Generator {
            rng,
            mix,
            skew,
            first_key: 1,
            keys: 1000,
            may_pay_self: true,
            sole_payee: None,
        };
        let mut counts = [0; 1000];
        (0..1_000_000).for_each(|_| counts[generator.key() as usize - 1] += 1);
        assert!(!counts.contains(&0));
        f64::from(counts.into_iter().max().unwrap()) / 1e6
    }

    #[test]
    fn keys_reach_every_tenth_of_a_table_of_billions() {
        let (rng, mix, keys) = (Rng::with_seed(1), Mix([1; 4]), 19_000_000_000);
        let mut generator = Generator {
            rng,
            mix,
            skew: 0.9,
            first_key: 1,
            keys,
            may_pay_self: true,
            sole_payee: None,
        };
        let mut tenths = [0; 10];
        (0..10_000).for_each(|_| tenths[((generator.key() - 1) * 10 / keys) as usize] += 1);
        assert!(tenths.iter().all(|&count| count > 700), "{tenths:?}");
    }

    #[test]
    fn keys_are_close_to_zipf() {
        for skew in [0.0, 0.9, 1.0, 1.1] {
            let exact = 1.0 / (1..=1000).map(|rank| f64::from(rank).powf(-skew)).sum::<f64>();
            let ratio = hottest_share(skew) / exact;
            assert!((0.95..1.15).contains(&ratio), "skew {skew}: {ratio}");
        }
    }
}

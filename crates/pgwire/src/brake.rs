//! Limits how fast a user's password can be guessed from one address.
//!
//! Each wrong password adds to a debt that time pays off. While that is too high, no password is looked at, so
//! it gains nothing to hang up early or to use many connections. A right password costs nothing, and
//! forgives nothing. No account is locked, or anybody could lock it.
//!
//! A log-in that looks like a guesser's in every way can't be spared, or the guesser would be too. It takes
//! its place in a line. One that looks like an earlier success has a debt of its own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, now};
use baton_model::HashMap;
use parking_lot::Mutex;

const COST: Duration = Duration::from_secs(1);
/// How many wrong passwords are answered at once.
const BURST: u32 = 10;
/// A guesser who imitates every application at its address gets no more than so many of their shares.
const MOST_SHARES: u32 = 4;
/// How long a log-in stands in line, before it is refused.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// Debts are kept by so many bits of a hash, so that no flood of names can push one out.
const MOST_ACCOUNTS: u64 = 1 << 16;

pub struct Brake {
    /// It keeps a stranger from finding two accounts with one hash.
    secret: String,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    debts: HashMap<u64, Debt>,
    /// The hashes of those who have lately logged in, by some of their bits.
    known: HashMap<u64, u64>,
}

struct Debt {
    paid_at: Instant,
    line: Arc<tokio::sync::Mutex<()>>,
}

/// Who pays for a guess. Anybody can make up all but the address, so the rest counts only once it has
/// come with the right password.
#[derive(Clone, Copy)]
pub struct Account {
    of_address: u64,
    /// For a proxy's client, if the node doesn't take that proxy's word. Otherwise it is the address's.
    of_client: u64,
    /// For those of the client's log-ins that look the same.
    of_application: u64,
    of_all_applications: u64,
}

/// One machine has a whole network of IPv6 addresses.
fn machine(address: IpAddr) -> u128 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits() >> 64 << 64,
    }
}

impl Books {
    /// The keys of the debts that a wrong password adds to, and by how much.
    fn charges(&self, account: Account) -> Vec<(u64, Duration)> {
        let is_known = |hash| self.known.get(&(hash % MOST_ACCOUNTS)) == Some(&hash);
        let charges = if is_known(account.of_application) {
            vec![(account.of_application, COST), (account.of_all_applications, COST / MOST_SHARES)]
        } else if is_known(account.of_client) {
            vec![(account.of_client, COST)]
        } else {
            vec![(account.of_address, COST)]
        };
        charges.into_iter().map(|(hash, cost)| (hash % MOST_ACCOUNTS, cost)).collect()
    }

    fn excess(&self, account: Account) -> Duration {
        let debts = self.charges(account).into_iter().filter_map(|(key, cost)| {
            let debt = self.debts.get(&key)?.paid_at.duration_since(now());
            Some(debt.saturating_sub(cost * (BURST - 1)))
        });
        debts.max().unwrap_or_default()
    }

    fn note(&mut self, account: Account, was_right: bool) {
        if was_right {
            let hashes = [account.of_client, account.of_application];
            return self.known.extend(hashes.map(|hash| (hash % MOST_ACCOUNTS, hash)));
        }
        for (key, cost) in self.charges(account) {
            let debt = self.debts.entry(key);
            let debt = debt.or_insert_with(|| Debt { paid_at: now(), line: Arc::default() });
            debt.paid_at = now().max(debt.paid_at) + cost;
        }
    }
}

impl Brake {
    pub fn new(secret: String) -> Self {
        Self { secret, books: Mutex::default() }
    }

    /// `looks` is whatever else tells one application from another.
    pub fn account(
        &self,
        user: &str,
        (address, claimed): (IpAddr, Option<IpAddr>),
        looks: impl Hash,
    ) -> Account {
        let mut hasher = DefaultHasher::new();
        (&self.secret, user, machine(address)).hash(&mut hasher);
        let of_address = hasher.finish();
        claimed.filter(|it| *it != address).inspect(|it| machine(*it).hash(&mut hasher));
        let of_client = hasher.finish();
        "applications".hash(&mut hasher);
        let of_all_applications = hasher.finish();
        looks.hash(&mut hasher);
        Account { of_address, of_client, of_application: hasher.finish(), of_all_applications }
    }

    /// Once a password may be looked at, takes note of whether it `is_right`. False if that takes too long,
    /// and the client must then learn nothing of it.
    pub async fn judge(
        &self,
        account: Account,
        is_right: bool,
        mut before_waiting: impl FnMut(),
    ) -> bool {
        let line = {
            let books = self.books.lock();
            books.debts.get(&books.charges(account)[0].0).map(|debt| debt.line.clone())
        };
        let line = line.unwrap_or_default();
        let judge = async {
            let _first = match line.try_lock() {
                Ok(first) => first,
                Err(_) => {
                    before_waiting();
                    line.lock().await
                }
            };
            while let Some(excess) = self.note_unless_indebted(account, is_right) {
                before_waiting();
                baton_host::sleep(excess).await;
            }
        };
        baton_host::timeout(LONGEST_WAIT, judge).await.is_ok()
    }

    /// Otherwise says how long to wait.
    fn note_unless_indebted(&self, account: Account, is_right: bool) -> Option<Duration> {
        let mut books = self.books.lock();
        let excess = Some(books.excess(account)).filter(|it| !it.is_zero());
        if excess.is_none() {
            books.note(account, is_right);
        }
        excess
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a crowd's passwords are looked at in a minute.
    async fn guesses(brake: &Brake, account: impl Fn(u8) -> Account) -> usize {
        let end = now() + Duration::from_secs(60);
        let guess = async |number| {
            let mut count = 0;
            while now() < end {
                let is_judged = brake.judge(account(number), false, || {}).await;
                count += usize::from(is_judged && now() < end);
            }
            count
        };
        futures::future::join_all((0..200).map(guess)).await.into_iter().sum()
    }

    #[test]
    fn a_crowd_guesses_once_a_second_and_holds_up_nobody_elsewhere() {
        baton_simhost::run(1, async {
            let (brake, proxy) = (Brake::new("secret".into()), IpAddr::from([10, 0, 0, 1]));
            let client = |last| Some(IpAddr::from([10, 1, 0, last]));
            let shop = brake.account("app", (proxy, client(255)), ());
            brake.judge(shop, true, || {}).await;
            let excess = |account| brake.books.lock().excess(account);
            let count = guesses(&brake, |it| brake.account("app", (proxy, client(it)), ())).await;
            assert!((69..=73).contains(&count), "{count}");
            assert!(!excess(brake.account("app", (proxy, None), ())).is_zero());
            let elsewhere = brake.account("app", ([10, 0, 0, 2].into(), None), ());
            for account in [shop, elsewhere, brake.account("other", (proxy, None), ())] {
                assert!(excess(account).is_zero());
            }
            let in_one_network = |it: u8| IpAddr::from([1, 2, 3, 4, 5, 6, 7, u16::from(it)]);
            assert!(
                guesses(&brake, |it| brake.account("app", (in_one_network(it), None), ())).await
                    <= 73
            );
        });
    }

    #[test]
    fn a_guesser_gains_nothing_by_new_looks_and_little_by_those_of_others() {
        baton_simhost::run(1, async {
            let (brake, host) = (Brake::new("secret".into()), IpAddr::from([10, 0, 0, 1]));
            let account = |looks: u8| brake.account("app", (host, None), looks);
            assert!((69..=73).contains(&guesses(&brake, account).await));
            for looks in 0..200 {
                assert!(brake.judge(account(looks), true, || {}).await);
            }
            assert!((240..=253).contains(&guesses(&brake, account).await));
        });
    }
}

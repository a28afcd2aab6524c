//! Limits how fast a user's password can be guessed from one address.
//!
//! Each wrong password adds to a debt that time pays off. While that is too high, no password is looked at, so
//! it gains nothing to hang up early or to use many connections. A right password costs nothing, and
//! forgives nothing. No account is locked, or anybody could lock it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::time::Duration;

use baton_host::{Instant, now};
use baton_model::{HashMap, HashSet};
use parking_lot::Mutex;

const COST: Duration = Duration::from_secs(1);
/// How many wrong passwords are answered at once.
const BURST: u32 = 10;
/// How often a log-in waits for the debt to fall, before it is refused.
const WAITS: usize = 3;
/// Debts are kept by so many bits of a hash, so that no flood of names can push one out.
const MOST_ACCOUNTS: u64 = 1 << 16;

pub struct Brake {
    /// It keeps a stranger from finding two accounts with one hash.
    secret: String,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    /// When each debt is paid off.
    debts: HashMap<u64, Instant>,
    /// The clients of proxies that have logged in.
    known: HashSet<u64>,
}

/// Who pays for a guess.
#[derive(Clone, Copy)]
pub struct Account {
    of_address: u64,
    /// For a proxy's client, if the node doesn't take that proxy's word. Anybody can make one up, so it
    /// has a debt of its own only once it has logged in. No other client of the proxy can then hold it up.
    of_client: Option<u64>,
}

/// One machine has a whole network of IPv6 addresses.
fn machine(address: IpAddr) -> u128 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits() >> 64 << 64,
    }
}

impl Books {
    fn key(&self, Account { of_address, of_client }: Account) -> u64 {
        of_client.filter(|it| self.known.contains(it)).unwrap_or(of_address) % MOST_ACCOUNTS
    }
}

impl Brake {
    pub fn new(secret: String) -> Self {
        Self { secret, books: Mutex::default() }
    }

    pub fn account(&self, user: &str, address: IpAddr, claimed: Option<IpAddr>) -> Account {
        let hash = |client: Option<IpAddr>| {
            let mut hasher = DefaultHasher::new();
            (&self.secret, user, machine(address), client.map(machine)).hash(&mut hasher);
            hasher.finish()
        };
        let claimed = claimed.filter(|claimed| *claimed != address);
        Account { of_address: hash(None), of_client: claimed.map(|it| hash(Some(it))) }
    }

    /// Says whether a password may be looked at now.
    pub async fn allows(&self, account: Account) -> bool {
        for _ in 0..WAITS {
            match self.excess(account) {
                Duration::ZERO => break,
                excess => baton_host::sleep(excess).await,
            }
        }
        self.excess(account).is_zero()
    }

    fn excess(&self, account: Account) -> Duration {
        let books = self.books.lock();
        let debt = books.debts.get(&books.key(account)).map(|at| at.duration_since(now()));
        debt.unwrap_or_default().saturating_sub(COST * (BURST - 1))
    }

    pub fn note(&self, account: Account, was_right: bool) {
        let books = &mut *self.books.lock();
        if !was_right {
            let paid_at = books.debts.entry(books.key(account)).or_insert_with(now);
            *paid_at = now().max(*paid_at) + COST;
        } else if books.known.len() < MOST_ACCOUNTS as usize {
            books.known.extend(account.of_client);
        }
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
                if brake.allows(account(number)).await {
                    brake.note(account(number), false);
                    count += 1;
                }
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
            let shop = brake.account("app", proxy, client(255));
            brake.note(shop, true);
            let count = guesses(&brake, |it| brake.account("app", proxy, client(it))).await;
            assert!((69..=73).contains(&count), "{count}");
            assert!(!brake.excess(brake.account("app", proxy, None)).is_zero());
            let elsewhere = brake.account("app", [10, 0, 0, 2].into(), None);
            for account in [shop, elsewhere, brake.account("other", proxy, None)] {
                assert!(brake.excess(account).is_zero());
            }
            let in_one_network = |it: u8| IpAddr::from([1, 2, 3, 4, 5, 6, 7, u16::from(it)]);
            assert!(
                guesses(&brake, |it| brake.account("app", in_one_network(it), None)).await <= 73
            );
        });
    }
}

//! What a panic costs: one connection, or the whole process.
//!
//! A broken invariant in state that sessions share must stop the process before any destructor
//! runs, since the other nodes can recover from a stopped one, but not from a corrupted block. A bug
//! in code that works for one client alone must not, or that client's retries would stop each node
//! in turn. So a panic unwinds only if it is raised under [`contain`], and by code that is known to
//! be of the second kind. Any other aborts.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::task::Poll;

thread_local! {
    static CONTAINING: Cell<bool> = const { Cell::new(false) };
    static COMPUTING: Cell<bool> = const { Cell::new(false) };
    /// The panic that is on its way to [`contain`].
    static CONTAINED: RefCell<Option<Bug>> = const { RefCell::new(None) };
}

/// A panic that was contained.
#[derive(Debug)]
pub struct Bug {
    place: String,
}

/// The panic's message is left out, because it may show data.
impl std::fmt::Display for Bug {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a bug at {}", self.place)
    }
}

/// From now on a panic is reported, and then aborts the process, unless it can be
/// contained. `harmless` names the folders of `crates/` whose code works for one client alone.
/// `last_act` runs just before the abort.
pub fn abort_on_panic(harmless: &'static [&'static str], last_act: fn()) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let is_harmless = |file: &str| match file.strip_prefix("crates/") {
            Some(path) => path.split('/').next().is_some_and(|name| harmless.contains(&name)),
            // A library's panic says nothing of who called it.
            None => COMPUTING.get(),
        };
        match panic.location().filter(|place| CONTAINING.get() && is_harmless(place.file())) {
            Some(place) => {
                // A message that was put together may show a client's data, and a fixed one can't.
                match panic.payload().is::<&str>() {
                    true => report(panic),
                    false => eprintln!("a session panicked at {place}"),
                }
                CONTAINED.set(Some(Bug { place: place.to_string() }));
            }
            None => {
                report(panic);
                last_act();
                std::process::abort()
            }
        }
    }));
}

/// Runs one client's work. Without [`abort_on_panic`], as in the simulator, it contains nothing.
pub async fn contain<T>(mut work: Pin<&mut impl Future<Output = T>>) -> Result<T, Bug> {
    poll_fn(|cx| {
        let outer = CONTAINING.replace(true);
        let polled = catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(cx)));
        CONTAINING.set(outer);
        match polled {
            Ok(polled) => polled.map(Ok),
            Err(panic) => {
                Poll::Ready(Err(CONTAINED.take().unwrap_or_else(|| resume_unwind(panic))))
            }
        }
    })
    .await
}

/// Runs code that changes no shared state, so that a panic in a library can be contained too.
#[inline(always)]
pub fn computing<T>(compute: impl FnOnce() -> T) -> T {
    marked(true, compute)
}

/// Runs code that may change shared state, in the midst of [`computing`].
pub fn not_computing<T>(work: impl FnOnce() -> T) -> T {
    marked(false, work)
}

#[inline]
pub fn is_computing() -> bool {
    COMPUTING.get()
}

#[inline(always)]
fn marked<T>(is_computing: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        #[inline(always)]
        fn drop(&mut self) {
            COMPUTING.set(self.0);
        }
    }
    let _restore = Restore(COMPUTING.replace(is_computing));
    work()
}

/// Whether this thread is unwinding from a panic that the process will not survive.
#[inline]
pub fn is_crashing() -> bool {
    std::thread::panicking() && CONTAINED.with_borrow(Option::is_none)
}

//! Lets tests find work that holds its worker, long before it is large enough to get a node evicted.
//!
//! A *stretch* is the processor time from the start of a task's poll, or from the meter's last look at code that
//! it can stop, to the next such look or the poll's end. The tests' build of the program appends each long one's
//! milliseconds to the file that `BATON_TEST_STRETCHES` names. The clock only says when to read the processor
//! time, so a thread that is stopped or has no core is never blamed.

use std::cell::Cell;
use std::io::Write;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

const LONG: Duration = Duration::from_millis(100);
/// Reading the processor time is a system call, so short stretches share a reading for this long.
const SHARED_FOR: Duration = Duration::from_millis(10);

static FILE: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("BATON_TEST_STRETCHES").map(PathBuf::from));

thread_local! {
    /// The thread's processor time shortly before this stretch, and when it was read.
    static READING: Cell<Option<(Duration, Instant)>> = const { Cell::new(None) };
    static IS_POLLING: Cell<bool> = const { Cell::new(false) };
}

#[inline(always)]
pub fn watched<T>(poll: impl FnOnce() -> T) -> T {
    if !crate::SIMULATION || FILE.is_none() {
        return poll();
    }
    advance();
    IS_POLLING.set(true);
    let polled = poll();
    end();
    IS_POLLING.set(false);
    polled
}

/// Ends the stretch that is under way, if any.
pub fn end() {
    if IS_POLLING.get()
        && let Some(length) = advance().filter(|it| *it > LONG)
        && let Some(path) = &*FILE
    {
        let line = format!("{}\n", length.as_millis());
        let file = std::fs::File::options().append(true).open(path);
        // The test may have ended, and taken its file with it.
        let _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
    }
}

/// Takes a new reading unless the last is recent, and returns the processor time between them.
fn advance() -> Option<Duration> {
    if READING.get().is_some_and(|(_, read)| read.elapsed() < SHARED_FOR) {
        return None;
    }
    let used = super::thread_time();
    READING.replace(Some((used, Instant::now()))).map(|(before, _)| used - before)
}

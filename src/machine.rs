//! What a server process asks of the operating system: files, signals and a log.

use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

use crate::options;

/// Set for the processes that `baton up` starts, which must not outlive it. It is its process ID.
pub const SUPERVISED: &str = "BATON_SUPERVISED";

/// Each client needs a file.
const ENOUGH_FILES: u64 = 4096;
/// With fewer, a cluster could run out of them for its own connections and blocks.
const LEAST_FILES: u64 = 1024;

/// How many lines may wait for a standard error that does not take them. More are dropped.
const WAITING_LINES: usize = 8192;

/// Dropping it writes out the waiting lines.
static LOG: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Starts the log, raises the limit on files, and ties the process to its supervisor if it has one.
pub fn become_server() -> Result<()> {
    let level = options::variable("BATON_LOG").and_then(|level| level.parse().ok());
    // A thread of its own writes the lines, so a reader that stalls holds up no work.
    let queue = NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES);
    let (writer, guard) = queue.thread_name("log").finish(std::io::stderr());
    *LOG.lock().expect("nothing has panicked yet") = Some(guard);
    let log = tracing_subscriber::fmt()
        .with_max_level(level.unwrap_or(Level::INFO))
        .with_target(false)
        .log_internal_errors(false)
        .with_writer(writer);
    match options::variable("BATON_LOG_FORMAT").as_deref() {
        Some("json") => {
            log.json().flatten_event(true).init();
            std::panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
            abort_on_panic();
        }
        _ => log.with_ansi(std::io::stderr().is_terminal()).init(),
    }
    if let Some(supervisor) = options::variable(SUPERVISED) {
        let signal = Some(rustix::process::Signal::KILL);
        rustix::process::set_parent_process_death_signal(signal).expect("the signal is valid");
        // Process 1 can't end before its children do.
        let parent = std::os::unix::process::parent_id().to_string();
        ensure!(
            parent == supervisor || supervisor == "1",
            "the `baton up` that started this process has ended"
        );
    }
    baton_bench::allow_many_connections();
    if let Some(limit) = getrlimit(Resource::Nofile).current.filter(|&n| n < ENOUGH_FILES) {
        let advice = format!(
            "this process may open only {limit} files, and each connection needs one; raise \
             `ulimit -Hn`, or LimitNOFILE under systemd, to {ENOUGH_FILES} or more"
        );
        ensure!(limit >= LEAST_FILES, advice);
        tracing::warn!("{advice}");
    }
    Ok(())
}

/// Servers that listen on loopback would wait for each other for ever if it were down, as it is in a new
/// network namespace.
pub fn require_loopback() -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
    let called = listener
        .and_then(|it| TcpStream::connect_timeout(&it.local_addr()?, Duration::from_secs(10)));
    called.map(drop).context(
        "this command needs the loopback network, but cannot reach 127.0.0.1; \
         `ip link set lo up` may mend that",
    )
}

pub fn most_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Only the owner may read the files and folders that this process makes from now on.
pub fn keep_files_private() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}

/// A broken invariant must stop the process, and not just one of its tasks.
pub fn abort_on_panic() {
    baton_host::abort_on_panic(baton_pgwire::SESSION_CRATES, finish_log);
}

/// Waits a moment for the log's last lines to be written. Later ones are lost.
pub fn finish_log() {
    drop(LOG.lock().ok().and_then(|mut guard| guard.take()));
}

/// Calls `reload` at each SIGHUP from now on, which would otherwise kill the process.
pub fn on_hangup(mut reload: impl FnMut() + 'static) {
    let mut hangups = signal(SignalKind::hangup()).expect("the event loop handles signals");
    baton_host::spawn(async move {
        while hangups.recv().await.is_some() {
            reload();
        }
    });
}

/// From now on a write past `ulimit -f` fails, where it would otherwise kill the process.
pub fn outlive_oversized_writes() {
    let kind = SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw());
    drop(signal(kind).expect("the event loop handles signals"));
}

/// Catches SIGINT and SIGTERM from now on. The future ends at the first of them.
pub fn stop_signal() -> impl Future<Output = ()> {
    let catch = |kind| signal(kind).expect("the event loop handles signals");
    let (mut interrupt, mut terminate) =
        (catch(SignalKind::interrupt()), catch(SignalKind::terminate()));
    async move {
        futures::future::select(pin!(interrupt.recv()), pin!(terminate.recv())).await;
    }
}

/// Runs `work` until it ends or `stop` does.
pub async fn unless<T>(stop: impl Future, work: impl Future<Output = T>) -> Option<T> {
    match futures::future::select(pin!(stop), pin!(work)).await {
        futures::future::Either::Left(_) => None,
        futures::future::Either::Right((output, _)) => Some(output),
    }
}

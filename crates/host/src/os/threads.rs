//! The threads of a process, and the loop that each runs.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::Future;
use std::pin::pin;
use std::sync::Arc;
use std::thread::JoinHandle;

use futures::future::{LocalBoxFuture, select};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::LocalSet;

use super::progress::Progress;
use super::vigil;
use crate::platform::{Job, Pool};

struct Process {
    inboxes: Vec<mpsc::UnboundedSender<Job>>,
    progress: Vec<Arc<Progress>>,
    stopping: watch::Sender<bool>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    /// One pool for all loops. With one each, every loop would keep its own peak of idle threads.
    blocking: tokio::runtime::Handle,
    calls: Mutex<Calls>,
    /// Each crew has its own, since only a pool's limit counts the threads that have yet to go idle.
    crews: Mutex<Vec<Runtime>>,
}

/// The pool starts a thread whenever none is idle, though others may be starting whose calls have been taken.
#[derive(Default)]
struct Calls {
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
    /// The threads that are on their way, which are never fewer.
    summoned: usize,
}

thread_local! {
    static PROCESS: RefCell<Option<Arc<Process>>> = const { RefCell::new(None) };
    static WORKER: Cell<usize> = const { Cell::new(0) };
    static LOOP_ENDING: Cell<bool> = const { Cell::new(false) };
}

fn process() -> Arc<Process> {
    PROCESS.with_borrow(Clone::clone).expect("this thread belongs to baton_host::run")
}

/// The number of cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Starts `workers` workers and runs `main` on the first, which is the calling thread. When `main`
/// ends, every other task is dropped.
pub fn run<T>(workers: usize, main: impl Future<Output = T>) -> T {
    assert!(workers > 0, "a process needs a worker");
    let (inboxes, mut receivers): (Vec<_>, Vec<_>) =
        (0..workers).map(|_| mpsc::unbounded_channel()).unzip();
    let pool = build_pool(&mut Builder::new_current_thread());
    let process = Arc::new(Process {
        blocking: pool.handle().clone(),
        calls: Mutex::default(),
        crews: Mutex::default(),
        inboxes,
        progress: (0..workers).map(|_| Arc::default()).collect(),
        stopping: watch::Sender::new(false),
        threads: Mutex::default(),
    });
    let _stop = StopOnDrop(process.clone());
    let first = receivers.remove(0);
    for (index, inbox) in (1..).zip(receivers) {
        let job: Job = Box::new(move || Box::pin(serve(inbox)));
        start_thread(&process, &format!("worker-{index}"), index, job);
    }
    run_loop(process, 0, async {
        tokio::task::spawn_local(serve(first));
        main.await
    })
}

fn build_pool(builder: &mut Builder) -> Runtime {
    builder
        .thread_name("blocking")
        // Stacks count against `ulimit -d`, there may be many, and no blocking work goes deep.
        .thread_stack_size(512 << 10)
        .build()
        .expect("a pool without a thread needs nothing from the operating system")
}

struct StopOnDrop(Arc<Process>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stopping.send_replace(true);
        while let Some(thread) = { self.0.threads.lock().pop() } {
            let _ = thread.join();
        }
        drop(std::mem::take(&mut *self.0.crews.lock()));
        PROCESS.set(None);
    }
}

async fn serve(mut inbox: mpsc::UnboundedReceiver<Job>) {
    progress(worker()).adopt();
    while let Some(job) = inbox.recv().await {
        tokio::task::spawn_local(vigil::noticed(job()));
    }
}

fn start_thread(process: &Arc<Process>, name: &str, worker: usize, job: Job) {
    let shared = process.clone();
    let body = move || {
        let mut stopping = shared.stopping.subscribe();
        run_loop(shared, worker, async move {
            let task = tokio::task::spawn_local(vigil::noticed(job()));
            select(task, pin!(stopping.wait_for(|&stopping| stopping))).await;
        });
    };
    let builder = std::thread::Builder::new().name(name.to_owned()).stack_size(8 << 20);
    let thread = builder.spawn(body).expect("the operating system starts a thread");
    let mut threads = process.threads.lock();
    threads.retain(|thread| !thread.is_finished());
    threads.push(thread);
}

fn run_loop<T>(process: Arc<Process>, worker: usize, main: impl Future<Output = T>) -> T {
    PROCESS.set(Some(process));
    WORKER.set(worker);
    LOOP_ENDING.set(false);
    let runtime = Builder::new_current_thread()
        .enable_all()
        .build()
        .expect("the operating system starts an event loop");
    let _entered = runtime.enter();
    let tasks = LocalSet::new();
    let _ending = LoopEnding;
    runtime.block_on(vigil::keep(tasks.run_until(main)))
}

/// Dropped before a loop's tasks are, so that their destructors may still call `spawn`.
struct LoopEnding;

impl Drop for LoopEnding {
    fn drop(&mut self) {
        LOOP_ENDING.set(true);
    }
}

pub fn spawn(future: LocalBoxFuture<'static, ()>) {
    if !LOOP_ENDING.get() {
        tokio::task::spawn_local(vigil::noticed(future));
    }
}

pub fn workers() -> usize {
    PROCESS.with_borrow(|process| process.as_ref().map_or(1, |process| process.inboxes.len()))
}

pub fn worker() -> usize {
    WORKER.get()
}

pub fn progress(worker: usize) -> Arc<Progress> {
    process().progress[worker].clone()
}

pub fn spawn_on(worker: usize, job: Job) {
    // This fails only when the process is ending.
    let _ = process().inboxes[worker].send(job);
}

pub fn blocking(work: Box<dyn FnOnce() + Send>) {
    let process = process();
    let mut calls = process.calls.lock();
    calls.waiting.push_back(work);
    if calls.waiting.len() <= calls.summoned {
        return;
    }
    calls.summoned += 1;
    drop(calls);
    process.blocking.clone().spawn_blocking(move || {
        PROCESS.set(Some(process.clone()));
        let mut calls = process.calls.lock();
        calls.summoned -= 1;
        while let Some(call) = calls.waiting.pop_front() {
            MutexGuard::unlocked(&mut calls, call);
        }
    });
}

pub fn pool(threads: usize) -> Pool {
    let pool = build_pool(Builder::new_current_thread().max_blocking_threads(threads));
    let (process, handle) = (process(), pool.handle().clone());
    process.crews.lock().push(pool);
    Box::new(move |work| {
        let process = process.clone();
        handle.spawn_blocking(move || {
            PROCESS.set(Some(process));
            work();
        });
    })
}

pub fn spawn_thread(name: &str, job: Job) {
    start_thread(&process(), name, 0, job);
}

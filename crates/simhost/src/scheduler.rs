//! Processes, their threads and their tasks, and the choice of which task runs next.
//!
//! The next thread is drawn at random. A thread mostly runs its tasks in order, as the real loop
//! does, and sometimes not, so that nothing comes to depend on it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Wake, Waker};

use fastrand::Rng;
use futures::future::LocalBoxFuture;
use slab::Slab;

use crate::machine::{Machine, Stuck};
use crate::world;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId(usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId {
    pub serial: u64,
    slot: usize,
}

pub struct Process {
    pub machine: Machine,
    pub alive: bool,
    pub workers: Vec<ThreadId>,
    /// Runs the jobs of `blocking`.
    pub pool: ThreadId,
    paused: bool,
    threads: Vec<ThreadId>,
}

pub struct Thread {
    pub process: ProcessId,
    pub worker: usize,
    pub turns: u64,
    pub stuck: Option<Stuck>,
    ready: VecDeque<TaskId>,
    ended: bool,
    stalls: u32,
    listed: bool,
}

struct Task {
    serial: u64,
    thread: ThreadId,
    queued: bool,
    is_held: bool,
    /// Taken out while it is polled.
    body: Option<Body>,
}

pub struct Body {
    pub future: LocalBoxFuture<'static, ()>,
    pub waker: Waker,
}

thread_local! {
    static WOKEN: RefCell<Vec<TaskId>> = const { RefCell::new(Vec::new()) };
}

impl Wake for TaskId {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let _ = WOKEN.try_with(|woken| woken.borrow_mut().push(**self));
    }
}

/// The tasks that have been woken since the last was chosen, which then are not.
pub fn take_wakes() -> Vec<TaskId> {
    WOKEN.take()
}

pub fn wake_all(tasks: Vec<TaskId>) {
    WOKEN.with_borrow_mut(|woken| woken.extend(tasks));
}

/// See [`hold_task`].
pub struct HeldTask(TaskId);

/// Lets the current task get no further than its next wait until the result is dropped, while the rest of
/// its process goes on. Call it from a hook of [`on_mark`](crate::on_mark), to script a race.
#[must_use]
pub fn hold_task() -> HeldTask {
    world::with(|world| {
        let id = world.scheduler.current_task.expect("a task is running");
        world.scheduler.task(id).into_iter().for_each(|task| task.is_held = true);
        HeldTask(id)
    })
}

impl Drop for HeldTask {
    fn drop(&mut self) {
        world::if_running(|world| {
            world.scheduler.task(self.0).into_iter().for_each(|task| task.is_held = false);
            wake_all(vec![self.0]);
        });
    }
}

#[derive(Default)]
pub struct Scheduler {
    pub current: ThreadId,
    current_task: Option<TaskId>,
    processes: Vec<Process>,
    threads: Vec<Thread>,
    tasks: Slab<Task>,
    tasks_made: u64,
    /// Threads that have a ready task, or had one when they were last looked at.
    runnable: Vec<ThreadId>,
    /// The futures of ended threads, which the executor drops between polls.
    pub graveyard: Vec<(ThreadId, LocalBoxFuture<'static, ()>)>,
}

impl Scheduler {
    pub fn process(&self, id: ProcessId) -> &Process {
        &self.processes[id.0]
    }

    pub fn thread(&self, id: ThreadId) -> &Thread {
        &self.threads[id.0]
    }

    pub fn add_process(&mut self, machine: Machine, workers: usize) -> ProcessId {
        assert!(workers > 0, "a process needs a worker");
        let id = ProcessId(self.processes.len());
        self.processes.push(Process {
            machine,
            alive: true,
            workers: Vec::new(),
            pool: ThreadId::default(),
            paused: false,
            threads: Vec::new(),
        });
        self.processes[id.0].workers = (0..workers).map(|n| self.add_thread(id, n)).collect();
        self.processes[id.0].pool = self.add_thread(id, 0);
        id
    }

    pub fn add_thread(&mut self, process: ProcessId, worker: usize) -> ThreadId {
        let id = ThreadId(self.threads.len());
        let ended = !self.process(process).alive;
        let ready = VecDeque::new();
        let (turns, stuck, stalls, listed) = Default::default();
        self.threads.push(Thread { process, worker, turns, stuck, ready, ended, stalls, listed });
        self.processes[process.0].threads.push(id);
        id
    }

    pub fn spawn(&mut self, thread: ThreadId, future: LocalBoxFuture<'static, ()>) {
        if self.thread(thread).ended {
            return self.graveyard.push((thread, future));
        }
        self.tasks_made += 1;
        let id = TaskId { serial: self.tasks_made, slot: self.tasks.vacant_key() };
        let waker = Waker::from(Arc::new(id));
        waker.wake_by_ref();
        let body = Some(Body { future, waker });
        self.tasks.insert(Task { serial: id.serial, thread, queued: false, is_held: false, body });
    }

    pub fn end_thread(&mut self, thread: ThreadId) {
        self.threads[thread.0].ended = true;
        self.threads[thread.0].ready.clear();
        self.tasks.retain(|_, task| {
            if task.thread == thread {
                self.graveyard.extend(task.body.take().map(|body| (thread, body.future)));
            }
            task.thread != thread
        });
    }

    pub fn end_process(&mut self, id: ProcessId) {
        self.processes[id.0].alive = false;
        for thread in self.process(id).threads.clone() {
            self.end_thread(thread);
        }
    }

    pub fn is_paused(&self, id: ProcessId) -> bool {
        self.process(id).paused
    }

    pub fn set_paused(&mut self, id: ProcessId, paused: bool) {
        self.processes[id.0].paused = paused;
        for thread in self.process(id).threads.clone() {
            self.list(thread);
        }
    }

    pub fn set_stuck(&mut self, thread: ThreadId, stuck: Option<Stuck>) {
        self.threads[thread.0].stuck = stuck;
        self.list(thread);
    }

    pub fn stall(&mut self, thread: ThreadId) {
        self.threads[thread.0].stalls += 1;
    }

    pub fn end_stall(&mut self, thread: ThreadId) {
        self.threads[thread.0].stalls -= 1;
        self.list(thread);
    }

    fn list(&mut self, id: ThreadId) {
        let thread = &mut self.threads[id.0];
        if !thread.listed && !thread.ready.is_empty() {
            thread.listed = true;
            self.runnable.push(id);
        }
    }

    fn task(&mut self, id: TaskId) -> Option<&mut Task> {
        self.tasks.get_mut(id.slot).filter(|task| task.serial == id.serial)
    }

    fn queue_woken(&mut self) {
        WOKEN.with_borrow_mut(|woken| {
            // tokio's `watch` wakes its waiters in an order that no seed controls.
            woken.sort_unstable();
            for id in woken.drain(..) {
                let Some(task) = self.task(id).filter(|task| !task.queued && !task.is_held) else {
                    continue;
                };
                task.queued = true;
                let thread = task.thread;
                self.threads[thread.0].ready.push_back(id);
                self.list(thread);
            }
        });
    }

    /// Chooses a task, and makes its thread the current one.
    pub fn take_next(&mut self, rng: &mut Rng) -> Option<(TaskId, Body)> {
        self.queue_woken();
        while !self.runnable.is_empty() {
            let place = rng.u32(..self.runnable.len() as u32) as usize;
            let id = self.runnable[place];
            let thread = &mut self.threads[id.0];
            let held = thread.stalls > 0
                || thread.stuck.is_some()
                || self.processes[thread.process.0].paused;
            if held || thread.ready.len() <= 1 {
                thread.listed = false;
                self.runnable.swap_remove(place);
            }
            if held || thread.ready.is_empty() {
                continue;
            }
            let shuffled = thread.ready.len() > 1 && rng.u8(..) < 16;
            let turn = if shuffled { rng.u32(..thread.ready.len() as u32) as usize } else { 0 };
            let task_id = thread.ready.remove(turn).expect("the turn is in range");
            let Some(task) = self.task(task_id) else { continue };
            task.queued = false;
            let body = task.body.take().expect("one task runs at a time");
            self.threads[id.0].turns += 1;
            (self.current, self.current_task) = (id, Some(task_id));
            return Some((task_id, body));
        }
        None
    }

    pub fn put_back(&mut self, id: TaskId, body: Body) {
        match self.task(id) {
            Some(task) => task.body = Some(body),
            None => self.graveyard.push((self.current, body.future)),
        }
    }

    pub fn finish(&mut self, id: TaskId) {
        if self.task(id).is_some() {
            self.tasks.remove(id.slot);
        }
    }
}

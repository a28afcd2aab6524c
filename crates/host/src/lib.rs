//! The seam between Baton and the machine.
//!
//! Shipped code gets time, randomness, tasks, sockets and disks from here and nowhere else, so
//! the simulator can run that same code on one thread from one seed.
//!
//! A process is a few *workers*, each a single-threaded async loop. [`run`] starts them on the
//! operating system. Clocks, randomness and [`disk`] also work outside [`run`].

mod bugs;
mod crew;
pub mod disk;
mod marks;
mod net;
mod os;
pub mod platform;
mod prefetch;
mod random;
mod task;
mod time;
mod unless;
mod until;

pub use bugs::{Bug, abort_on_panic, computing, contain, is_computing, is_crashing, not_computing};
pub use crew::Crew;
pub use net::{
    Keepalive, Silence, TcpListener, TcpStream, UdpSocket, bind_udp, connect, connect_any, listen,
    listen_any, resolve,
};
pub use os::{AwaitedMessage, cores, hurry, run, sleep_when_idle};
pub use prefetch::prefetch;
pub use random::{fill_random, random_u64};
pub use task::{
    Task, WorkerTimes, blocking, is_worker_runnable, lull, resident_bytes, spawn, spawn_on,
    spawn_task, spawn_thread, worker, worker_times, worker_turns, workers, workers_for_clients,
    yield_now,
};
pub use time::{
    Instant, Sleep, TimedOut, now, processor_time, sleep, sleep_until, timeout, timeout_at,
    wall_clock,
};
pub use unless::unless;
pub use until::{until, until_true};

#[doc(hidden)]
pub use marks::{SIMULATION, is_planted, observe, reach, releases_ahead};

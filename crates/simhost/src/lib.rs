//! Simulated machines, network and disks behind `baton-host`, on one thread and from one seed.
//!
//! ```
//! use baton_simhost::Machine;
//! use tokio::io::AsyncReadExt;
//!
//! baton_simhost::run(7, async {
//!     let server = Machine::new("server");
//!     server.start(2, async move {
//!         let listener = baton_host::listen(server.address(80)).unwrap();
//!         let _held = listener.accept().await;
//!         std::future::pending().await
//!     });
//!     baton_host::sleep(std::time::Duration::from_secs(1)).await;
//!     let mut stream = baton_host::connect(server.address(80)).await.unwrap();
//!     server.kill();
//!     assert!(stream.read_u8().await.is_err());
//! });
//! ```
//!
//! The future given to [`run`] is a process on a machine of its own, and `127.0.0.1` is each
//! machine's own address, so a test without faults needs no [`Machine`]. Time is virtual. A task
//! runs until it awaits: races between threads inside one poll are not simulated. All state is
//! thread-local, so threads can run seeds side by side.

mod config;
mod counting;
mod disk;
mod executor;
mod machine;
mod marks;
mod net;
mod platform;
pub mod random;
mod scheduler;
mod timeline;
mod world;

pub use config::{Config, Delay};
pub use counting::count_polls_of;
pub use disk::{DiskControl, DiskImage, Quirk};
pub use executor::{Report, panic_message, run, run_with};
pub use machine::{Machine, Stuck};
pub use marks::{on_mark, on_observation, times_reached};
pub use net::{Link, heal_network};
pub use scheduler::{HeldTask, hold_task};
pub use world::{elapsed, trace};

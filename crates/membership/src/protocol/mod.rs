//! The membership protocol, free of I/O: it takes an event and the time, and says what to do.
//!
//! Every process, member or not, tells every other in its heartbeats whom it hears and whom it
//! would evict. Whoever counts enough consent (rule 4) offers storage the next view, and storage's
//! compare-and-swap picks between rivals. Timeouts only choose when to act: a wrong eviction costs
//! a recovery, never an answer.

mod consent;
mod detector;
mod events;
mod health;
mod heartbeat;
mod loss;
mod machine;
mod next_view;
mod rest;
mod sickness;
mod timing;
mod unheard;

pub(crate) use detector::LinkState;
pub use events::EndReason;
pub(crate) use events::{Effect, Event};
pub(crate) use health::{PathTests, StuckWorker, Vitals};
pub(crate) use heartbeat::Heartbeat;
pub(crate) use machine::Machine;
pub(crate) use next_view::Change;
pub use next_view::view_without;
pub use sickness::Sickness;
pub use timing::Timing;

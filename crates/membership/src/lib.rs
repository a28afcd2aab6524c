//! Who is in the cluster, and how members talk to each other. See `docs/internals/membership.md`.
//!
//! A process starts one [`Membership`], and through it lives one [`Life`] after another. The
//! decisions are made by the I/O-free machine in `protocol`, which `driver` runs on a thread of
//! its own. A life's messages travel over one `link` per other member, served by the workers.

mod acquaintances;
mod datagrams;
mod driver;
mod finalize;
mod life;
mod link;
mod membership;
mod operator;
mod outsiders;
mod pace;
mod peers;
mod port;
mod protocol;
mod unacked;
mod watchdog;
mod whereabouts;

pub use finalize::{FinalizeError, Finalized, finalize, finalize_patiently};
pub use life::{Channel, Life};
pub use membership::{Config, Membership, StartError};
pub use operator::{OverrideError, connect_operator, force_eviction};
pub use pace::Congestion;
pub use protocol::{EndReason, Sickness, Timing, view_without};

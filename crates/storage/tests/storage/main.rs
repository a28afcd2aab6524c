//! The server and the client together, mostly on simulated machines.

mod crashes;
mod damage;
mod folders;
mod operations;
mod real_disk;
mod rig;
mod views;

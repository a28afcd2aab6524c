//! Backups of simulated clusters under load and faults, judged by what their restores hold.

mod archive;
mod backlogs;
mod books;
mod bucket;
mod epochs;
mod faults;
mod full_disks;
mod increments;
mod losses;
mod new_mirrors;
mod pointers;
mod rivals;
mod shares;
mod spread;
mod stage;
mod stalls;
mod writers;

//! `baton finalize`: ends a rolling upgrade by raising the view's level.

use anyhow::Result;
use baton_membership::{Finalized, finalize_patiently};
use baton_storage::{LEASE, Storage};

use super::{remark, say};
use crate::options::Target;

pub fn run(target: &Target) -> Result<()> {
    let on_wait = || {
        let seconds = LEASE.as_secs();
        remark(format_args!(
            "waiting about {seconds} s to see whether an older backup or archive still runs"
        ));
    };
    let raise = async |storage: &Storage| Ok(finalize_patiently(storage, on_wait).await?);
    match baton_host::run(1, target.with_storage(raise))? {
        Finalized::Raised(level) => say(format_args!(
            "the cluster is now at level {level}, and no release without that level can join it"
        )),
        Finalized::Already(level) => say(format_args!(
            "the cluster is at level {level} already, the newest that its programs support"
        )),
    }
}

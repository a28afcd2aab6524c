//! The steps of an upgrade, which are taken in the midst of the other faults.

use std::time::Duration;

use baton_host::timeout;

use super::{Injector, at_least_one_of};

impl Injector {
    /// Some processes go to the next release, and some that have it go back.
    pub async fn mix_releases(&self) {
        for machine in at_least_one_of(self.cluster.programs()) {
            self.cluster.replace_program(machine, machine.releases_ahead() == 0);
        }
        self.last().await;
    }

    pub async fn finalize(&self) {
        let _or_later = timeout(Duration::from_secs(2), self.cluster.finish_upgrade()).await;
    }
}

//! Tells the operator of background work that takes long.

use std::time::Duration;

use baton_host::Instant;

const PERIOD: Duration = Duration::from_secs(60);

/// Logs how many blocks a job has done: once a minute, and at its end if it has lasted that long.
pub struct Progress {
    job: &'static str,
    blocks: usize,
    began: Instant,
    told: Instant,
}

impl Progress {
    pub fn of(job: &'static str) -> Self {
        let began = baton_host::now();
        Self { job, blocks: 0, began, told: began }
    }

    pub fn advance(&mut self, blocks: usize) {
        self.blocks += blocks;
        if self.told.elapsed() >= PERIOD {
            self.tell("still");
        }
    }

    fn tell(&mut self, state: &str) {
        self.told = baton_host::now();
        let seconds = self.began.elapsed().as_secs();
        tracing::info!(blocks = self.blocks, seconds, "{state} {}", self.job);
    }

    pub fn end(mut self) {
        if self.told != self.began {
            self.tell("done");
        }
    }
}

//! An archive that runs beside the whole cluster, and restores to times within the run.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use baton_backup::{Backup, Error, Health, Store, Time};
use baton_host::{Instant, now, sleep, wall_clock};
use baton_simhost::Machine;
use baton_simhost::random::pick;
use baton_storage::Storage;

use crate::checks::{Checker, Verdict};
use crate::cluster::{Cluster, POLL};
use crate::copies::{SIZES, new_store};
use crate::history::{Attempt, Restored};
use crate::run::step;
use crate::{process, sql};

/// How far a restored moment may lie before the time that was asked for.
const PRECISION: Duration = Duration::from_secs(1);
const RESTORES: usize = 4;

pub struct Archive {
    machine: Machine,
    store: Store,
    /// One instant, by the history's clock and by the archive's.
    began: (Instant, Time),
}

impl Archive {
    /// Returns once it has a moment.
    pub async fn start(cluster: &Rc<Cluster>) -> Verdict<Self> {
        let (machine, health) = (Machine::new("archive"), Rc::new(Health::default()));
        let began = (now(), Time::before(wall_clock()));
        let archive = Self { machine, store: new_store(), began };
        let (cluster, store, watched) = (cluster.clone(), archive.store.clone(), health.clone());
        machine.start(1, async move {
            let addresses = cluster.storage_addresses().join(",");
            let storage = Storage::connect(&addresses, &process::secret()).await;
            let storage = storage.expect("the cluster has booted");
            let period = Duration::from_secs(pick(&[1, 3600]));
            let error = baton_backup::archive(&storage, &store, SIZES, period, &health).await;
            cluster.report(Checker::Restore.violation(format!("the archive stopped: {error}")));
            pending().await
        });
        let first_moment = async {
            while watched.check().is_err() {
                sleep(POLL).await;
            }
        };
        step("starting the archive", first_moment).await.map(|()| archive)
    }

    /// Ends it, and adds to the history what it gives for the times of some commits.
    pub async fn restore_some(self, cluster: &Rc<Cluster>) -> Verdict {
        let end = self.time_of(now());
        let catch_up = async {
            while let Err(Error::TooLate(_)) = Backup::open_at(self.store.clone(), end).await {
                sleep(PRECISION).await;
            }
        };
        step("waiting for the archive", catch_up).await?;
        self.machine.kill();
        let commits =
            Vec::from_iter(cluster.history().attempts.iter().filter_map(Attempt::acknowledged));
        for _ in 0..RESTORES {
            let restore = self.restore(cluster, self.time_of(pick(&commits)));
            let restored = step("restoring", restore).await?;
            let restored = restored.map_err(|error| Checker::Restore.violation(error.to_string()));
            cluster.history().restores.push(restored?);
            cluster.stop_copies();
        }
        Ok(())
    }

    async fn restore(&self, cluster: &Rc<Cluster>, time: Time) -> Result<Restored, Error> {
        let time = match Backup::open_at(self.store.clone(), time).await {
            Err(Error::Gap(from, to)) => pick(&[from, to]),
            _ => time,
        };
        let backup = Backup::open_at(self.store.clone(), time).await?;
        let named: Time = backup.manifest.taken_at.parse().expect("a moment has a time");
        let replica = cluster.start_restored(backup).await.expect("the faults are over")?;
        let registers = sql::read_registers_at(replica.start_node(0)).await;
        // The archive's times are whole milliseconds.
        let [asked, named] =
            [time, named].map(|it| self.began.0 + Duration::from_millis(it.0 - self.began.1.0));
        let within = asked - PRECISION - Duration::from_millis(1)..asked.min(named);
        Ok(Restored { within, registers })
    }

    fn time_of(&self, instant: Instant) -> Time {
        Time(self.began.1.0 + (instant - self.began.0).as_millis() as u64)
    }
}

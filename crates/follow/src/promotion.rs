//! Keeps on the target what a promotion by hand needs, since the source may then be gone: the values of its
//! sequences, and which of its triggers fire on a replica. They are steps that only the manual's script runs.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::client::{Connection, Purpose};
use crate::progress::Progress;
use crate::schema::Firings;
use crate::sequences::Sequences;
use crate::sql::{list, literal};
use crate::{Follower, Result};

const PAUSE: Duration = Duration::from_secs(1);
/// It works for at most this share of the time, however large the catalogs are.
const SHARE: u32 = 20;

#[derive(Default)]
pub struct Keeper {
    sessions: Option<[Connection; 2]>,
    stored: String,
    pause: Duration,
    said: String,
}

impl Keeper {
    async fn store(&mut self, follower: &Follower, progress: &Progress) -> Result<()> {
        let [mut source, mut target] = match self.sessions.take() {
            Some(kept) => kept,
            None => {
                [follower.source.connect(Purpose::Reading).await?, follower.writer(None).await?]
            }
        };
        let began = Instant::now();
        let values = Sequences::read(&mut source).await?.setting(&mut target).await?.statements;
        let triggers =
            Firings::read(&mut source).await?.enabling(&Firings::read(&mut target).await?);
        // The script goes on after a row that fails.
        let values = values.chunks(100).map(|some| ("Promotion", list(some, ";")));
        let steps = values.chain(triggers.into_iter().map(|sql| ("Last", sql)));
        let insertions = steps.zip(i32::MIN / 2..).map(|((stage, sql), number)| {
            format!("INSERT INTO baton_follow.steps VALUES ({number}, '{stage}', {})", literal(sql))
        });
        let sql = format!("BEGIN; DELETE FROM baton_follow.steps; {}", list(insertions, ";"));
        if sql != self.stored {
            self.stored.clear();
            target.run(&sql).await?;
            progress.commit(&mut target).await?;
        }
        (self.sessions, self.stored) = (Some([source, target]), sql);
        self.pause = began.elapsed() * SHARE;
        Ok(())
    }

    /// A failure is no reason to stop applying, and DDL can cause one at any time.
    pub async fn refresh(&mut self, follower: &Follower, progress: &Progress) {
        if let Err(failure) = self.store(follower, progress).await
            && !failure.is_passing()
            && !failure.has_code(&["42P01", "3F000"])
            && self.said != failure.to_string()
        {
            self.said = failure.to_string();
            follower.say(format_args!("note: the sequences' values can't be stored: {failure}"));
        }
    }

    pub async fn run(mut self, follower: &Follower, progress: &Progress) -> Infallible {
        loop {
            sleep(self.pause.max(PAUSE)).await;
            self.refresh(follower, progress).await;
        }
    }
}

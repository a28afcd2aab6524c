//! A load that comes from several client machines, since one can't keep a large cluster busy.
//!
//! Every machine runs the same command. The first is the *leader*: it loads the tables, says when to
//! start and stop, and keeps the figures and the books. The others send it what their clients did.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::load::{Report, Shared};

/// How long the machines wait for each other to start, loading the tables aside.
const PATIENCE: Duration = Duration::from_secs(300);
const REPORT_PERIOD: Duration = Duration::from_millis(20);
const MAX_REPORT_BYTES: u32 = 1 << 28;

/// Which of how many machines this is, counted from 1.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub number: u32,
    pub of: u32,
}

impl Share {
    pub fn leads(self) -> bool {
        self.number == 1
    }

    /// The connections that this machine opens.
    pub fn of_connections(self, all: u32) -> std::ops::Range<u32> {
        let bound = |number| (u64::from(all) * u64::from(number) / u64::from(self.of)) as u32;
        bound(self.number - 1)..bound(self.number)
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('/');
        let share =
            parts.and_then(|(a, b)| Some(Self { number: a.parse().ok()?, of: b.parse().ok()? }));
        share.filter(|it| (1..=it.of).contains(&it.number)).ok_or("write it like 2/5")
    }
}

/// The leader's connections to the others, or another's to the leader.
pub struct Team(Vec<TcpStream>);

impl Team {
    pub async fn gather(share: Share, leader: Option<&str>) -> Result<Self> {
        let Some(leader) = leader.filter(|_| share.of > 1) else {
            ensure!(share.of == 1, "--share needs --leader");
            return Ok(Self(Vec::new()));
        };
        let gathering = async {
            let mut streams = Vec::new();
            if share.leads() {
                let listener = TcpListener::bind(leader).await;
                let listener = listener.with_context(|| format!("cannot listen on {leader}"))?;
                for _ in 1..share.of {
                    streams.push(listener.accept().await?.0);
                }
            }
            while streams.is_empty() {
                match TcpStream::connect(leader).await {
                    Ok(stream) => streams.push(stream),
                    Err(_) => sleep(Duration::from_millis(200)).await,
                }
            }
            streams.iter().try_for_each(|stream| stream.set_nodelay(true))?;
            Ok(Self(streams))
        };
        timeout(PATIENCE, gathering).await.context("the other client machines did not start")?
    }

    /// Returns once every machine has called it.
    pub async fn meet(&mut self, share: Share) -> Result<()> {
        let meeting = async {
            if !share.leads() {
                self.0[0].write_u8(0).await?;
            }
            try_join_all(self.0.iter_mut().map(|stream| stream.read_u8())).await?;
            if share.leads() {
                try_join_all(self.0.iter_mut().map(|stream| stream.write_u8(0))).await?;
            }
            std::io::Result::Ok(())
        };
        meeting.await.context("another client machine has failed")
    }

    /// As the leader, takes in the others' reports until their last, which follows the stop.
    pub fn lead(self, shared: &Arc<Shared>, tasks: &mut JoinSet<()>) {
        for (mut reports, mut orders) in self.0.into_iter().map(TcpStream::into_split) {
            let own = shared.clone();
            shared.spawn(tasks, async move {
                let stopping = async {
                    own.stopped().await;
                    Ok(orders.write_u8(0).await?)
                };
                let both = futures::future::try_join(receive(&mut reports, &own), stopping);
                both.await.map(drop).context("another client machine has failed")
            });
        }
    }

    /// As one of the others, reports until the leader has said to stop and `clients` have ended.
    pub async fn follow(mut self, shared: &Shared, clients: JoinSet<()>) -> Result<()> {
        let (mut orders, mut reports) = self.0.remove(0).into_split();
        let obeying = async {
            let order =
                futures::future::select(Box::pin(orders.read_u8()), Box::pin(shared.stopped()));
            drop(order.await);
            shared.stop();
            clients.join_all().await;
        };
        let mut obeying = std::pin::pin!(obeying);
        while timeout(REPORT_PERIOD, &mut obeying).await.is_err() {
            send(&mut reports, Some(shared.take_report())).await?;
        }
        shared.take_failure()?;
        send(&mut reports, Some(shared.take_report())).await?;
        send(&mut reports, None).await
    }
}

async fn send(to: &mut OwnedWriteHalf, report: Option<Report>) -> Result<()> {
    let body = postcard::to_stdvec(&report)?;
    let frame = [&(body.len() as u32).to_be_bytes()[..], &body].concat();
    to.write_all(&frame).await.context("the leader has failed")
}

async fn receive(from: &mut OwnedReadHalf, shared: &Shared) -> Result<()> {
    loop {
        let length = from.read_u32().await?;
        ensure!(length <= MAX_REPORT_BYTES, "a report of {length} bytes");
        let mut body = vec![0; length as usize];
        from.read_exact(&mut body).await?;
        match postcard::from_bytes(&body)? {
            Some(report) => shared.add_report(report),
            None => return Ok(()),
        }
    }
}

//! Records what clients send and get through the proxy while machines fail, and checks the record
//! against what is stored and against `docs/proxy.md`.
//!
//! `HISTORIES=100..200` runs other seeds.

mod faults;
mod judge;
mod payments;

use std::cell::Cell;
use std::panic::catch_unwind;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::raw::{Raw, word};
use crate::stage::{Stage, millis, tell_once};
use payments::{SCHEMA, Shape, preparations};

const CLIENTS: usize = 12;
const FAULTS: usize = 8;

/// How many faults have begun.
#[derive(Default)]
struct Trouble {
    losses: Cell<usize>,
    proxy_deaths: Cell<usize>,
    /// How many clients are logging in. The proxy is not killed under them.
    logging_in: Cell<usize>,
}

/// One try at a payment, or at two. Nothing is tried again.
#[derive(Debug)]
struct Record {
    shape: Shape,
    invoice: i64,
    /// The replies, with neither rows' values nor reports of settings.
    replies: Vec<String>,
    values: Vec<String>,
    ending: Ending,
    /// How many nodes it may have lost.
    losses: usize,
    has_lost_proxy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ending {
    Answered,
    Closed,
    Reset,
}

fn below(bound: u64) -> u64 {
    baton_host::random_u64() % bound
}

impl Record {
    async fn make(client: &mut Raw, shape: Shape, invoices: &Cell<i64>) -> Self {
        let (invoice, ending) = (invoices.replace(invoices.get() + 2), Ending::Answered);
        let (replies, values, losses, has_lost_proxy) = Default::default();
        let mut record = Self { shape, invoice, replies, values, ending, losses, has_lost_proxy };
        record.ending = match record.converse(client).await.map_err(|error| error.kind()) {
            Ok(()) => Ending::Answered,
            Err(std::io::ErrorKind::UnexpectedEof) => Ending::Closed,
            Err(_) => Ending::Reset,
        };
        record
    }

    async fn converse(&mut self, Raw(stream): &mut Raw) -> std::io::Result<()> {
        for (bytes, mut prompts) in self.shape.turns(self.invoice) {
            stream.write_all(&bytes).await?;
            while prompts > 0 {
                let kind = stream.read_u8().await?;
                let mut body = vec![0; stream.read_u32().await? as usize - 4];
                stream.read_exact(&mut body).await?;
                let text = |from| String::from_utf8_lossy(&body[from..]);
                match kind {
                    b'S' => {}
                    b'D' => self.values.push(text(6).trim_end().into()),
                    b'C' => self.replies.push(text(0).trim_end_matches('\0').into()),
                    _ => self.replies.push(word(kind, &body)),
                }
                prompts -= usize::from(b"ZG".contains(&kind));
            }
            if self.error().is_some() {
                break;
            }
        }
        Ok(())
    }

    fn error(&self) -> Option<&str> {
        self.replies.iter().map(String::as_str).find(|it| it.starts_with("E("))
    }

    fn is_paid(&self) -> bool {
        self.ending == Ending::Answered && self.error().is_none()
    }
}

struct Run<'s> {
    stage: &'s Stage,
    shapes: &'s [Shape],
    invoices: Cell<i64>,
    trouble: Trouble,
    is_over: Cell<bool>,
}

/// `None` if the connection has ended.
async fn try_to_ask(client: &mut Raw, bytes: &[u8]) -> Option<String> {
    client.0.write_all(bytes).await.ok()?;
    Some(client.replies().await.replace(" S", "")).filter(|it| !it.ends_with("closed"))
}

impl Run<'_> {
    /// Pays on one connection for as long as that lasts.
    async fn pay(&self, records: &mut Vec<Record>) {
        let deaths = self.trouble.proxy_deaths.get();
        let has_lost_proxy = || self.trouble.proxy_deaths.get() > deaths;
        let session = async {
            self.trouble.logging_in.update(|it| it + 1);
            let mut client = self.stage.client().await;
            self.trouble.logging_in.update(|it| it - 1);
            assert!(!try_to_ask(&mut client, &preparations()).await?.contains("E("));
            let mut setting = 0;
            while !self.is_over.get() {
                let shape = self.shapes[below(self.shapes.len() as u64) as usize];
                let losses = self.trouble.losses.get();
                let mut record = Record::make(&mut client, shape, &self.invoices).await;
                record.losses = self.trouble.losses.get() - losses;
                record.has_lost_proxy = has_lost_proxy();
                records.push(record);
                let record = records.last()?;
                if record.ending != Ending::Answered {
                    break;
                } else if record.is_paid() && shape.sets_invoice() {
                    setting = record.invoice;
                }
                if record.replies.last()? != "Z(I)" {
                    let replies = try_to_ask(&mut client, &crate::raw::query("ROLLBACK")).await?;
                    assert_eq!(replies, "C Z(I)");
                }
                millis(below(100)).await;
                if below(2) == 0 {
                    check_state(&mut client, setting, record).await?;
                }
            }
            Some(())
        };
        assert!(session.await.is_some() || has_lost_proxy(), "a session ended between payments");
    }
}

async fn check_state(client: &mut Raw, setting: i64, last: &Record) -> Option<()> {
    let drawn = last.values.last().filter(|_| last.is_paid());
    let (asked, drawn) = drawn.map_or(("''", ""), |it| ("lastval()", it));
    let state =
        format!("SELECT concat(current_user, current_setting('app.invoice'), '/', {asked})");
    let state = try_to_ask(client, &crate::raw::query(&state)).await?;
    assert_eq!(state, format!("T D(clerk{setting}/{drawn}) C Z(I)"), "after {last:?}");
    Some(())
}

async fn pay_through_faults(stage: &Stage) {
    let shapes = if below(3) == 0 { &Shape::ALL[..Shape::PORTABLE] } else { &Shape::ALL };
    let (trouble, is_over) = Default::default();
    let run = Run { stage, shapes, invoices: 1.into(), trouble, is_over };
    let (mut direct, mut models) = (stage.direct().await, Vec::new());
    assert!(!direct.say(SCHEMA).await.contains("E("));
    direct.ask(&preparations()).await;
    for &shape in shapes {
        models.push(Record::make(&mut direct, shape, &run.invoices).await);
    }
    let client = async |_| {
        let mut records = Vec::new();
        while !run.is_over.get() {
            run.pay(&mut records).await;
            millis(10).await;
        }
        records
    };
    let faults = async {
        millis(1000).await;
        for _ in 0..FAULTS {
            faults::strike(stage, &run.trouble).await;
        }
        run.is_over.set(true);
    };
    let (records, ()) = futures::join!(join_all((0..CLIENTS).map(client)), faults);
    let records = Vec::from_iter(records.into_iter().flatten());
    judge::check(&mut stage.client().await, &models, &records).await;
}

#[test]
fn no_commit_is_doubled_lost_or_misreported() {
    let seeds = std::env::var("HISTORIES").unwrap_or("0..4".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| catch_unwind(|| tell_once(seed, None, pay_through_faults)).is_err();
    let failed = Vec::from_iter((from.parse().unwrap()..to.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

#[test]
fn the_record_shows_each_planted_bug() {
    for bug in ["proxy-rerun-without-settling", "proxy-forgets-its-echo", "proxy-keeps-no-requests"]
    {
        let fails = |seed| catch_unwind(|| tell_once(seed, Some(bug), pay_through_faults)).is_err();
        assert!((0..4).any(fails), "{bug} went unnoticed");
    }
}

//! A payment that waits for a row ends the same however it is sent.
//!
//! Each drawn race is run once in every form, and compared with the payment that is sent statement by
//! statement: in its counts or its error, the rows, the session's role and settings, and `baton_outcome`.
//! One that is handed back may get `40001` instead, if the holder has freed its key and filled it again.
//! So may one whose tail is run again from before the update that waited.
//! On a published table it must end the same too, and the feed must lead to the same rows.
//! `SEEDS=n` runs more seeds.

mod consumer;
mod plans;
mod race;
mod rights;

use std::pin::pin;

use baton_simhost::random::{below, one_in};
use baton_simhost::times_reached;
use futures::future::{join_all, select};

use self::consumer::Consumer;
use self::race::{KINDS_OF_HOLDER, Race};
use crate::raw::{Raw, extended, query, word};
use crate::stage::{Stage, millis, tell_once};
use crate::standing::{call, parse, synced};

/// A pipeline that begins with this goes to the home of its row.
const LOCK_HOT_ROW: &str = "SELECT 0 FROM hot WHERE id = 1 FOR UPDATE";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sending {
    Statements,
    Pipeline,
    Function,
    String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    OwnNode,
    Forwarded,
    /// It is forwarded, and ends by asking for its process ID.
    AsksForPid,
    /// It ends by asking for something that only its own node knows.
    HandedBack,
    /// It finds the hot row by a query, and is rolled back and forwarded only then.
    Rerouted,
    /// Its accounts' leaf takes additions at a home, to which it posts them from the row's line.
    Posted,
    /// Each account is in another node's territory.
    Territory,
}

impl Place {
    /// How often any transaction has come to what this place is about.
    fn times_reached(self) -> u64 {
        times_reached(match self {
            Self::Rerouted => "errand: it departs for a row that was not foreseen",
            Self::HandedBack => "errand: it is declined",
            Self::Posted => "addition: it is posted from its row's line",
            Self::Territory => "territories: another member's draws some work",
            Self::OwnNode | Self::Forwarded | Self::AsksForPid => "errand: it commits",
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct Form {
    sending: Sending,
    place: Place,
    is_reservable: bool,
    is_proxied: bool,
}

#[derive(Debug, PartialEq, Eq)]
struct Ending {
    /// The updates' counts, or the error.
    answer: String,
    rows: String,
    session: String,
    has_committed: bool,
}

impl Ending {
    /// Whether it has got `40001` and paid nothing. Every account starts with 100, and a holder may empty one.
    fn is_refusal_of(&self, plain: &Self) -> bool {
        let is_unpaid = |row: &str| row.ends_with("100") || row.ends_with("bob0");
        self.answer.contains("40001")
            && !self.has_committed
            && self.rows.split(' ').all(is_unpaid)
            && self.session == plain.session
    }
}

impl Raw {
    async fn must(&mut self, sql: &str) {
        let replies = self.counts(&query(sql)).await;
        assert!(replies.is_ok(), "{sql}: {replies:?}");
    }

    /// The counts in the tags of updates, and those that a function returns behind a `=`.
    async fn counts(&mut self, requests: &[u8]) -> Result<String, String> {
        self.send(requests).await;
        let (mut counts, mut error) = (String::new(), None);
        loop {
            let (kind, body) = self.receive().await.expect("the session goes on");
            let count = match kind {
                b'C' => body.strip_prefix(b"UPDATE ").map(|count| &count[..1]),
                b'D' => body.get(6..).and_then(|text| text.strip_prefix(b"=")),
                b'Z' => return error.map_or(Ok(counts), Err),
                _ => None,
            };
            counts += str::from_utf8(count.unwrap_or_default()).unwrap();
            error = error.or((kind == b'E').then(|| word(kind, &body)));
        }
    }
}

/// Prepares the payment, and returns its exchanges.
async fn prepare(payer: &mut Raw, updates: Vec<String>, table: &str, form: Form) -> Vec<Vec<u8>> {
    let mut statements = match form.sending {
        Sending::Function => vec![format!("SELECT pay_{table}()")],
        _ => updates,
    };
    // Whatever its updates find, it writes, and so has an outcome.
    statements.insert(0, "INSERT INTO paid VALUES (1, '')".into());
    let lock = match form.place {
        Place::OwnNode | Place::Posted | Place::Territory => None,
        Place::Rerouted => Some(format!(
            "SELECT 0 AS {table} FROM hot WHERE id = (SELECT current_setting('app.row')::int) FOR UPDATE"
        )),
        _ => Some(LOCK_HOT_ROW.into()),
    };
    statements.splice(..0, lock);
    match form.place {
        Place::AsksForPid => statements.push(format!("SELECT pg_backend_pid() AS {table}")),
        Place::HandedBack => statements.push(format!("SELECT baton_node_id() AS {table}")),
        _ => {}
    }
    if form.sending == Sending::Statements {
        let block = ["BEGIN"].into_iter().chain(statements.iter().map(String::as_str));
        return block.chain(["COMMIT"]).map(query).collect();
    }
    let names = || (0..statements.len()).map(|at| format!("{table} {at}"));
    let parses = Vec::from_iter(names().zip(&statements).map(|(name, sql)| parse(&name, sql)));
    payer.counts(&synced(&parses)).await.unwrap();
    let first = |count: usize| match form.sending {
        Sending::String => query(&statements[..count].join("; ")),
        _ => synced(&Vec::from_iter(names().take(count).map(|name| call(&name)))),
    };
    if form.place == Place::Rerouted {
        // Only a statement that is known to be short departs.
        payer.must("SET app.row = 0").await;
        payer.counts(&first(1)).await.unwrap();
        payer.must("SET app.row = 1").await;
    }
    vec![first(statements.len())]
}

/// Also says whether the payment came to what its place is about.
async fn run(
    (holders, payer): (&mut [Raw], &mut Raw),
    consumer: Option<&mut Consumer>,
    race: &Race,
    table: &str,
    form: Form,
) -> (Ending, bool) {
    let (named, on) = (|sql: &str| sql.replace('#', table), below(3));
    let holder = &mut holders[on];
    let body =
        String::from_iter(race.updates.iter().map(|it| format!("{it}; t = t || found::int;")));
    let function = format!(
        "CREATE FUNCTION pay_#() RETURNS text LANGUAGE plpgsql
        AS $$ DECLARE t text = '='; BEGIN {body} RETURN t; END $$"
    );
    holder.must(&named(&format!("{}; {function}", race.schema))).await;
    if form.is_reservable {
        holder.must(&named("ALTER TABLE # ALTER balance SET (reservable = true)")).await;
    }
    if consumer.is_some() {
        holder.must(&named("ALTER PUBLICATION p ADD TABLE #")).await;
    }
    let exchanges =
        prepare(payer, race.updates.iter().map(|it| named(it)).collect(), table, form).await;
    plans::make_for(form.place, holders, table).await;
    let id = payer.value("SELECT baton_next_xact_id()").await;

    let (holder, before) = (&mut holders[on], form.place.times_reached());
    holder.must(&named(&format!("BEGIN; {}", race.holder.0))).await;
    let pay = async {
        let mut counts = String::new();
        for requests in exchanges {
            counts += &payer.counts(&requests).await?;
        }
        Ok(counts)
    };
    let hold = async {
        millis(race.hold_millis).await;
        holder.must(&named(&format!("{}; COMMIT", race.holder.1))).await;
    };
    let (Ok(answer) | Err(answer), ()) = futures::join!(pay, hold);
    let has_reached = form.place.times_reached() > before;
    payer.must("ROLLBACK").await;

    let rows = named("SELECT string_agg(concat(id, owner, balance), ' ' ORDER BY id) FROM #");
    let ending = Ending {
        answer,
        rows: holder.value(&rows).await,
        session: payer.value("SELECT current_user || current_setting('TimeZone')").await,
        has_committed: payer.value(&format!("SELECT baton_outcome('{id}')")).await == "committed",
    };
    holder.must(&named("DROP TABLE #; DROP FUNCTION pay_#")).await;
    if let Some(consumer) = consumer {
        let end = holder.value("SELECT pg_current_wal_lsn()").await;
        assert_eq!(consumer.accounts_at(&end).await, ending.rows, "{race:?}\n{form:?}");
    }
    (ending, has_reached)
}

/// The plain one comes first.
fn ways() -> Vec<(Sending, Place)> {
    let mut ways = vec![(Sending::Statements, Place::OwnNode)];
    for place in
        [Place::OwnNode, Place::Forwarded, Place::AsksForPid, Place::HandedBack, Place::Rerouted]
    {
        ways.extend([Sending::Pipeline, Sending::Function, Sending::String].map(|it| (it, place)));
    }
    ways
}

fn tails_run_again() -> u64 {
    times_reached("addition: its tail is run again with locks")
        + times_reached("errand: its tail is run again with locks")
}

/// Returns the forms that came to what their places are about, once for each race.
async fn compare(stage: &Stage, ways: &[(Sending, Place)], is_published: bool) -> Vec<Form> {
    let mut consumer = match is_published {
        true => Some(Consumer::start(stage).await),
        false => None,
    };
    let mut holders = join_all((0..3).map(|node| stage.direct_to(node))).await;
    let mut payers = join_all((0..3).map(|node| stage.direct_to(node))).await;
    payers.extend(join_all((0..3).map(|_| stage.client())).await);
    for session in holders.iter_mut().chain(&mut payers) {
        session.must("SET ROLE clerk; SET TIME ZONE 'Asia/Tokyo'").await;
    }
    let (mut tables, mut differences) = ((0..).map(|number| format!("account{number}")), vec![]);
    let mut reached = Vec::new();
    let drawn = (0..2 * KINDS_OF_HOLDER).map(|number| Race::draw(number / 2, number % 2 == 1));
    let scripted = [Race::with_a_departing_row, Race::with_a_tail_to_run_again];
    for race in drawn.chain(scripted.into_iter().map(|make| make())) {
        let mut plain = None;
        for is_reservable in [false, true] {
            for &(sending, place) in ways {
                let is_proxied = plain.is_some() && one_in(2);
                let form = Form { sending, place, is_reservable, is_proxied };
                let payer = &mut payers[3 * usize::from(form.is_proxied) + below(3)];
                let table = tables.next().unwrap();
                let before = tails_run_again();
                let consumer = consumer.as_mut().filter(|_| plain.is_some());
                let (ending, has_reached) =
                    run((&mut holders, payer), consumer, &race, &table, form).await;
                reached.extend(has_reached.then_some(form));
                let has_let_go = tails_run_again() > before && race.waits_between_updates();
                match &plain {
                    None => plain = Some(ending),
                    Some(plain) if *plain == ending => {}
                    Some(plain)
                        if (place == Place::HandedBack || has_let_go)
                            && race.refills_key()
                            && ending.is_refusal_of(plain) => {}
                    Some(plain) => {
                        differences.push(format!("{race:?}\n{form:?}\n{ending:?}\nnot {plain:?}"))
                    }
                }
            }
        }
    }
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n\n"));
    reached
}

async fn compare_forms(stage: &Stage, is_published: bool) {
    compare(stage, &ways(), is_published).await;
    for path in [
        "errand: it commits",
        "errand: it is declined",
        "errand: it departs for a row that was not foreseen",
        "addition: its tail is run again with locks",
    ] {
        assert!(times_reached(path) > 0, "no race came to this: {path}");
    }
}

async fn keep_hot(stage: &Stage, node: usize) {
    let mut session = stage.direct_to(node).await;
    let update = synced(&[extended("UPDATE hot SET n = 1 - n WHERE id = 2")]);
    loop {
        session.counts(&update).await.unwrap();
        millis(50).await;
    }
}

fn tell_beside_a_hot_row(seed: u64, bug: Option<&str>, story: impl AsyncFn(&Stage) + 'static) {
    tell_once(seed, bug, async move |stage| {
        let schema = "CREATE TABLE hot (id int PRIMARY KEY, n int);
            INSERT INTO hot VALUES (1, 0), (2, 0); CREATE ROLE clerk SUPERUSER";
        stage.direct().await.must(schema).await;
        let load = join_all((0..3).map(|node| keep_hot(stage, node)));
        select(pin!(story(stage)), load).await;
    });
}

#[test]
fn every_form_of_a_waiting_payment_ends_the_same() {
    compare_with_seeds(8, false);
}

#[test]
fn every_form_of_a_waiting_payment_ends_the_same_on_a_published_table() {
    compare_with_seeds(2, true);
}

fn compare_with_seeds(usual: u64, is_published: bool) {
    with_seeds(usual, |seed| {
        tell_beside_a_hot_row(seed, None, async move |stage| {
            compare_forms(stage, is_published).await
        })
    });
}

fn with_seeds(usual: u64, tell: impl Fn(u64) + Copy + Send) {
    let seeds =
        std::env::var("SEEDS").map_or(usual, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seeds in Vec::from_iter(0..seeds).chunks(8) {
        std::thread::scope(|scope| {
            for &seed in seeds {
                scope.spawn(move || tell(seed));
            }
        });
    }
}

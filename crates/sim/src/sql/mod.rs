//! The workload of the whole stack: applications that speak the PostgreSQL protocol.

mod code;
mod connection;
mod cost;
mod full_disks;
mod impatience;
mod listeners;
mod lodgers;
mod migrations;
mod partitions;
mod program;
mod session;
mod statement;
mod subscribers;
mod tenants;
mod times;
mod transfers;
mod wallets;

use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use baton_host::sleep;
use baton_simhost::random::{millis, one_in, pick, within};

use crate::checks::{Checker, LONGEST_STALL, Verdict, require};
use crate::cluster::Cluster;
use crate::history::{Attempt, AttemptId, Ending, FinalState, Outcome, Register, Row};
use crate::scenario::Weather;
use connection::Replies;
use impatience::Impatience;
use program::Author;
use session::number;
use statement::{SCHEMA, SCRATCH, TABLES};

pub use connection::PASSWORD;
pub use connection::{Connection, Failure, Protocol, Query, cancel};
pub use cost::run_counted;
pub(crate) use full_disks::fill_and_free_disks;
pub(crate) use impatience::stop_long_transactions;
pub(crate) use listeners::listener;
pub(crate) use lodgers::{copy_databases, keep_notes};
pub(crate) use partitions::{carry_parcels, turn_months};
pub use program::{Delivery, Program};
pub use session::Session;
pub use statement::Statement;
pub(crate) use subscribers::subscriber;
pub(crate) use tenants::keep_shops;
pub(crate) use times::{set_clocks, tell_times};

/// Connects to `node`, or to any node or proxy, however long that takes.
pub async fn connect(cluster: &Rc<Cluster>, node: Option<usize>) -> Session {
    connect_as(cluster, node, None).await
}

async fn connect_as(
    cluster: &Rc<Cluster>,
    node: Option<usize>,
    impatience: Option<Impatience>,
) -> Session {
    let mut longest_pause = 2;
    loop {
        let node = node.unwrap_or_else(|| cluster.any_entrance());
        if let Some(session) = Session::open_as(cluster, node, impatience).await {
            return session;
        }
        sleep(millis(0..longest_pause)).await;
        longest_pause = (longest_pause * 2).min(500);
    }
}

/// Like [`connect`], always with the protocol that has prepared statements.
pub async fn connect_for_pipelines(cluster: &Rc<Cluster>, node: usize) -> Session {
    loop {
        let session = connect(cluster, Some(node)).await;
        if session.prepares() {
            return session;
        }
    }
}

/// Repeats `work` on new connections until it succeeds.
async fn persist<T>(
    cluster: &Rc<Cluster>,
    node: Option<usize>,
    mut work: impl AsyncFnMut(&mut Session) -> Option<T>,
) -> T {
    loop {
        let mut session = connect(cluster, node).await;
        session.patience = Duration::from_secs(10);
        if let Some(output) = work(&mut session).await {
            return output;
        }
        sleep(millis(1..50)).await;
    }
}

pub async fn set_up(cluster: &Rc<Cluster>) {
    let keys: Vec<_> = (0..cluster.scenario.registers).map(|key| format!("({key})")).collect();
    let fill = format!("INSERT INTO registers (key) VALUES {}", keys.join(", "));
    let migrated = migrations::SCHEMA.iter().filter(|_| cluster.scenario.changes_schema);
    let code = code::SCHEMA.iter().copied().filter(|_| cluster.scenario.has_code);
    let code =
        code.chain(listeners::SCHEMA.iter().copied().filter(|_| cluster.scenario.has_listeners));
    let code = code.chain(lodgers::SCHEMA.iter().copied().filter(|_| cluster.scenario.has_lodgers));
    let code = code.chain(tenants::SCHEMA.iter().copied().filter(|_| cluster.scenario.has_tenants));
    let code = code.chain(times::SCHEMA.iter().copied().filter(|_| cluster.scenario.sets_clocks));
    let published = wallets::SCHEMA.iter().chain(subscribers::SCHEMA).copied();
    let code = code.chain(published.filter(|_| cluster.scenario.has_subscribers));
    let accounts = transfers::SCHEMA.iter().filter(|_| cluster.scenario.has_transfers);
    let accounts = accounts.chain(cluster.scenario.has_reservable.then_some(&transfers::DECLARE));
    let schema = match cluster.scenario.has_partitions {
        true => partitions::schema(cluster.scenario.registers),
        false => SCHEMA.iter().map(|sql| sql.to_string()).collect(),
    };
    let tables = schema.iter().map(String::as_str).chain(migrated.chain(accounts).copied());
    for sql in tables.chain([fill.as_str()]).chain(code) {
        // An earlier try may have committed after all.
        let done_already = ["42P07", "42710", "23505"];
        let run = async |session: &mut Session| {
            let failure = session.query(&Query::new(sql), &done_already).await.err();
            failure
                .is_none_or(|f| f.code().is_some_and(|code| done_already.contains(&code)))
                .then_some(())
        };
        persist(cluster, None, run).await;
    }
}

pub async fn look_up(cluster: &Rc<Cluster>, id: AttemptId) -> Outcome {
    persist(cluster, None, async |session| session.ask("baton_outcome", id).await).await
}

/// Runs random transactions until the run is over.
pub async fn client(cluster: Rc<Cluster>) {
    let mut own_rows = Vec::new();
    let reconnect = async || {
        let is_impatient = cluster.scenario.has_impatience && one_in(2);
        connect_as(&cluster, None, is_impatient.then(Impatience::draw)).await
    };
    let mut session = reconnect().await;
    while cluster.pace.turn().await {
        if !session.is_open() || one_in(if session.impatience.is_some() { 30 } else { 100 }) {
            session = reconnect().await;
        }
        if session.impatience == Some(Impatience::Cancels) && one_in(2) {
            impatience::cancel_soon(&session);
        }
        if one_in(12) {
            pry(&cluster, &mut session).await;
            continue;
        }
        let orderly = cluster.pace.orderly.get();
        // As in PostgreSQL, a partitioned table can't be indexed concurrently.
        let may_index = cluster.scenario.changes_schema && !cluster.scenario.has_partitions;
        if may_index && !orderly && one_in(200) {
            let sql = "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_version ON registers (version)";
            // Another client may make or drop it meanwhile.
            let _ = session.query(&Query::new(sql), &["42P07", "42704"]).await;
            continue;
        }
        let may_migrate = cluster.scenario.changes_schema && !orderly && one_in(50);
        if may_migrate && !cluster.pace.migrating.replace(true) {
            // Each session has judged its own error, and hanging up rolls back the rest.
            let _ = migrations::migrate(&cluster).await;
            cluster.pace.migrating.set(false);
            continue;
        }
        let id = session.begin_attempt();
        let author = Author { scenario: &cluster.scenario, id, own_rows: &own_rows };
        let program = match orderly {
            _ if cluster.scenario.has_transfers && !one_in(8) => author.draw_transfer(orderly),
            true => author.draw_orderly(),
            false => author.draw(),
        };
        if orderly {
            session.patience = LONGEST_STALL * 2;
        } else if cluster.scenario.weather == Weather::Storm && one_in(100) {
            // Hanging up early makes a look-up race the commit.
            session.patience = Duration::from_micros(within(0..=3000));
        }
        let ending = session.run(id, program).await;
        session.patience = session.patience.max(Duration::from_millis(200));
        let has_xid = cluster.history().attempt(id).xid.is_some();
        let committed = match ending {
            Ending::Unknown if has_xid => look_up(&cluster, id).await == Outcome::Committed,
            ending => matches!(ending, Ending::Acknowledged(_)),
        };
        let mut history = cluster.history();
        let attempt = history.attempt(id);
        if committed && attempt.changes_data() {
            cluster.pace.count_commit();
            let private =
                attempt.added.iter().filter(|row| ["ledger", SCRATCH].contains(&row.table));
            own_rows.extend(private);
        }
        if committed {
            own_rows.retain(|row| !attempt.removed.contains(row));
        }
    }
}

/// More sessions than fit in a row's cell all share its lock.
pub async fn crowd(cluster: Rc<Cluster>) {
    sleep(millis(0..1000)).await;
    let key = cluster.scenario.pick_register();
    let share = async |_| {
        let mut session = connect(&cluster, None).await;
        let id = session.begin_attempt();
        let statements = vec![Statement::read(key, "FOR SHARE")];
        let (delivery, dawdle) = (Delivery::OneByOne, millis(50..100));
        session.run(id, Program { delivery, dawdle, ..Program::autocommit(statements) }).await;
    };
    futures::future::join_all((0..48).map(share)).await;
}

/// Asks about someone else's attempt, which may be long over or still under way.
async fn pry(cluster: &Cluster, session: &mut Session) {
    let newest = cluster.history().attempts.len() as u64;
    let age = within(0..=pick(&[4, 16, newest]));
    if age < newest {
        let function = pick(&["baton_outcome", "pg_xact_status", "pg_xact_status"]);
        session.ask(function, AttemptId(newest - age)).await;
    }
}

/// Shows that `node` commits, and that none of the registers is left locked.
pub async fn write_through(cluster: &Rc<Cluster>, node: usize, keys: Range<u64>) {
    let write = async |session: &mut Session| {
        let id = session.begin_attempt();
        let writes = keys.clone().map(|key| Statement::write(id, key, ""));
        let statements = writes.chain([Statement::sign_ledger(id, "")]).collect();
        let ending = session.run(id, Program::autocommit(statements)).await;
        matches!(ending, Ending::Acknowledged(_)).then_some(())
    };
    persist(cluster, Some(node), write).await;
}

/// Asks again about every outcome that was ever unknown, and about some others.
pub async fn recall_outcomes(cluster: &Rc<Cluster>) {
    ask_for_outcomes(cluster, |attempt| attempt.ending == Ending::Unknown || one_in(40)).await;
}

pub async fn ask_for_outcomes(cluster: &Rc<Cluster>, is_chosen: impl Fn(&Attempt) -> bool) {
    let attempts = cluster.history().attempts.clone();
    let chosen = attempts.iter().filter(|attempt| attempt.xid.is_some() && is_chosen(attempt));
    let mut ids: Vec<_> = chosen.map(|attempt| attempt.id).collect();
    let ask = async |session: &mut Session| {
        while let Some(&id) = ids.last() {
            session.ask("baton_outcome", id).await?;
            ids.pop();
        }
        Some(())
    };
    persist(cluster, None, ask).await;
}

/// Of a copy of the database, and in order of key.
pub async fn read_registers_at(address: SocketAddr) -> Vec<Register> {
    let rows = ask_at(address, "SELECT key, version, writer FROM registers ORDER BY key").await;
    rows.iter().map(|row| session::register(row)).collect()
}

/// Repeats a query on a copy of the database until it succeeds.
pub async fn ask_at(address: SocketAddr, sql: &str) -> Vec<Vec<String>> {
    let query = Query::new(sql);
    let read = async || {
        let mut connection = Connection::open(address, Protocol::Simple, None).await.ok()?;
        let mut replies = Replies::default();
        connection.send(&[&query], None).await.ok()?;
        connection.receive(&mut replies).await.ok()?;
        replies.completed.pop()
    };
    loop {
        match read().await {
            Some((rows, _)) => return rows,
            None => sleep(millis(1..50)).await,
        }
    }
}

pub async fn read_everything(cluster: &Rc<Cluster>) -> Verdict<FinalState> {
    let read = async |session: &mut Session| {
        let id = session.begin_attempt();
        let scan = Statement::scan(0..cluster.scenario.registers);
        session.send(id, &[scan], false).await.ok()?;
        let registers = cluster.history().attempt(id).readings.first()?.registers.clone();
        let mut rows = Vec::new();
        let mut sources = TABLES.map(|table| (table, table.to_owned())).to_vec();
        if cluster.scenario.has_transfers {
            session.send(id, &[transfers::audit(0, 39)], false).await.ok()?;
            sources.push((transfers::TABLE, transfers::TABLE.into()));
        }
        if cluster.scenario.changes_schema {
            let sql =
                "SELECT relname FROM pg_class WHERE relkind = 'r' AND relname LIKE 'scratch%'";
            let names = session.query(&Query::new(sql), &[]).await.ok()?;
            sources.extend(names.into_iter().flatten().map(|name| (SCRATCH, name)));
        }
        for (table, name) in sources {
            let ids =
                session.query(&Query::new(format!("SELECT id FROM {name}")), &[]).await.ok()?;
            rows.extend(ids.iter().map(|row| Row { table, id: AttemptId(number(&row[0])) }));
        }
        Some((registers, rows))
    };
    let (registers, rows) = persist(cluster, None, read).await;
    let state = FinalState { registers, rows: rows.iter().copied().collect() };
    require!(Checker::Atomicity, state.rows.len() == rows.len(), "a row is there twice: {rows:?}");
    Ok(state)
}

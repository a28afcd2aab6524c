//! Creates and fills Ferrowing's tables.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::options::{Payment, Size, Workload};
use crate::postgres::Servers;
use crate::rows::HistoryEntry;

const SCHEMA: &str = include_str!("../../../scripts/ferrowing/schema.sql");
const HISTORY: &str = include_str!("../../../scripts/ferrowing/history.sql");
const BALANCES: &str = include_str!("../../../scripts/ferrowing/balances.sql");
const FUNCTION: &str = include_str!("../../../scripts/ferrowing/function.sql");
const ROWS_PER_TRANSACTION: i64 = 100_000;
const ROWS_PER_LINE: i64 = 1_000_000;
const HISTORY_SESSIONS: i64 = 4;

/// A script's statements before its first insert, and those from there on.
fn split(script: &str) -> (&str, &str) {
    script.split_at(script.find("INSERT").expect("it fills a table"))
}

/// Creates the tables, and sets their sequences past the rows that they are about to get.
pub fn definitions(size: Size) -> String {
    let for_history = if size.history > 0 { split(HISTORY).0 } else { "" };
    with_size(&[split(SCHEMA).0, for_history].concat(), size)
}

/// Loads the tables, unless they are there already. Says whether it did.
pub async fn ensure(servers: &Servers, workload: &Workload) -> Result<bool> {
    let size @ Size { accounts, .. } = workload.size;
    if !workload.reload && are_there(servers, size).await? {
        return Ok(false);
    }

    let entries = accounts * size.history;
    println!("loading {accounts} accounts, {accounts} shipments and {entries} ledger entries");
    let started = Instant::now();
    let mut server = servers.connect(0).await?;
    if workload.reload {
        server.run("DROP TABLE IF EXISTS accounts, shipments, ledger").await?;
    }
    server.run(&definitions(size)).await.context("cannot create the tables")?;

    // The first session tells how far all have come.
    let fill = async |session: usize, insert: &str, ids: RangeInclusive<i64>, rows_each: i64| {
        let mut server = servers.connect(session % servers.count()).await?;
        let (batch, mut lines) = (ROWS_PER_TRANSACTION / rows_each, 0);
        for first in ids.clone().step_by(batch as usize) {
            let last = (first + batch - 1).min(*ids.end());
            let insert = insert.replace("(1, :accounts)", &format!("({first}, {last})"));
            server.run(&with_size(&insert, size)).await?;
            if session == 0 && last * rows_each / ROWS_PER_LINE > lines {
                lines += 1;
                let (seconds, table) = (started.elapsed().as_secs(), insert.split(' ').nth(2));
                println!("{seconds:4} s  {}% of {}", last * 100 / ids.end(), table.unwrap_or(""));
            }
        }
        anyhow::Ok(())
    };
    // The history comes first, so that a load that was cut short lacks its last account.
    if size.history > 0 {
        let insert = split(HISTORY).1;
        let bound = |part| accounts * part / HISTORY_SESSIONS;
        let parts = (0..HISTORY_SESSIONS).map(|part| {
            fill(part as usize, insert, bound(part) + 1..=bound(part + 1), size.history)
        });
        try_join_all(parts).await.context("cannot fill the ledger")?;
    }
    let inserts = split(SCHEMA).1.lines().enumerate();
    let tables = inserts.map(|(session, insert)| fill(session, insert, 1..=accounts, 1));
    try_join_all(tables).await.context("cannot fill the tables")?;
    println!("loaded in {:.1} s", started.elapsed().as_secs_f64());
    Ok(true)
}

fn with_size(sql: &str, Size { accounts, history }: Size) -> String {
    sql.replace(":accounts", &accounts.to_string()).replace(":history", &history.to_string())
}

/// Fails if the tables are there with another size.
async fn are_there(servers: &Servers, size: Size) -> Result<bool> {
    let Size { accounts, history } = size;
    let last_id = HistoryEntry::of(size, history - 1, accounts).id;
    let sql = format!(
        "SELECT (SELECT id FROM accounts ORDER BY id DESC LIMIT 1), \
         (SELECT id FROM shipments ORDER BY id DESC LIMIT 1), \
         (SELECT count(*) FROM ledger WHERE id = {last_id} AND created_at < '2025-01-01')"
    );
    let found = servers.on_any(0, async |server| server.row(&sql).await?.numbers()).await;
    let [last_account, last_shipment, last_entries] = match found {
        Err(failure) if failure.has_code(&["42P01"]) => return Ok(false),
        other => other.context("cannot read the tables")?,
    };
    if last_account != accounts.into() || last_shipment < accounts.into() {
        bail!(
            "the tables hold {last_account} accounts and {last_shipment} shipments, \
             not {accounts}: change --accounts, or pass --reload"
        );
    }
    ensure!(
        history == 0 || last_entries == 1,
        "the ledger was loaded with fewer than {history} entries an account: \
         change --history, or pass --reload"
    );
    Ok(true)
}

/// Makes the tables' sequences ordered or cached, whichever an earlier run left them, and adds what
/// the run's payments need.
pub async fn adapt(servers: &Servers, workload: &Workload) -> Result<()> {
    let run = async |sql: &str| servers.on_any(0, async |server| server.run(sql).await).await;
    let cache = if workload.ordered_ids { 1 } else { 1000 };
    for table in ["ledger", "shipments"] {
        let sql = format!("ALTER SEQUENCE {table}_id_seq CACHE {cache}");
        run(&sql).await.context("cannot change a sequence")?;
    }
    // The change locks the table, and another client machine may have begun its run.
    let declared =
        "SELECT count(attoptions) FROM pg_attribute WHERE attrelid = 'accounts'::regclass";
    let [declared] =
        servers.on_any(0, async |server| server.row(declared).await?.numbers()).await?;
    if (declared > 0) != workload.reservable {
        let verb = if workload.reservable { "SET" } else { "RESET" };
        let sql = format!("ALTER TABLE accounts ALTER balance {verb} (reservable)");
        run(&sql).await.context("--reservable needs Baton")?;
    }
    if workload.payment == Payment::Function {
        run(FUNCTION).await.context("--payment function needs PL/pgSQL")?;
    }
    if workload.payment.stores_balances() {
        run(BALANCES).await.context("cannot add the resulting balances to the ledger")?;
    }
    Ok(())
}

//! Creates and fills Ferrowing's tables.

use anyhow::{Context, Result, bail};
use tokio::time::Instant;

use crate::options::Workload;
use crate::postgres::Servers;

const SCHEMA: &str = include_str!("../../../scripts/ferrowing/schema.sql");
const ROWS_PER_TRANSACTION: i64 = 100_000;
const ROWS_PER_LINE: i64 = 1_000_000;

/// Loads the tables, unless they are there already.
pub async fn ensure(servers: &Servers, workload: &Workload) -> Result<()> {
    let accounts = workload.accounts;
    if !workload.reload {
        let sql = "SELECT (SELECT id FROM accounts ORDER BY id DESC LIMIT 1), \
                   (SELECT id FROM shipments ORDER BY id DESC LIMIT 1)";
        match servers.on_any(0, async |server| server.row(sql).await).await {
            Ok(row) if row.number(0)? == accounts.into() && row.number(1)? >= accounts.into() => {
                return Ok(());
            }
            Ok(row) => bail!(
                "the tables hold {} accounts and {} shipments, not {accounts}: \
                 change --accounts, or pass --reload",
                row.number(0)?,
                row.number(1)?
            ),
            Err(failure) if failure.has_code(&["42P01"]) => {}
            Err(failure) => return Err(failure).context("cannot read the tables"),
        }
    }

    println!("loading {accounts} accounts and {accounts} shipments");
    let started = Instant::now();
    let (definitions, inserts) =
        SCHEMA.split_at(SCHEMA.find("INSERT").expect("it fills the tables"));
    let mut server = servers.connect(0).await?;
    if workload.reload {
        server.run("DROP TABLE IF EXISTS accounts, shipments, ledger").await?;
    }
    server.run(definitions).await.context("cannot create the tables")?;

    // One session fills each table in order, so that shipments are numbered without gaps.
    let fill = async |(host, insert): (usize, &str)| {
        let mut server = servers.connect(host % servers.count()).await?;
        for first in (1..=accounts).step_by(ROWS_PER_TRANSACTION as usize) {
            let last = accounts.min(first + ROWS_PER_TRANSACTION - 1);
            server.run(&insert.replace("1, :accounts", &format!("{first}, {last}"))).await?;
            if host == 0 && last % ROWS_PER_LINE == 0 {
                println!("{:4} s  {last} accounts", started.elapsed().as_secs());
            }
        }
        anyhow::Ok(())
    };
    let filled = futures::future::try_join_all(inserts.lines().enumerate().map(fill)).await;
    filled.context("cannot fill the tables")?;
    println!("loaded in {:.1} s", started.elapsed().as_secs_f64());
    Ok(())
}

/// Makes the tables' sequences ordered or cached, whichever an earlier run left them.
pub async fn order_ids(servers: &Servers, ordered: bool) -> Result<()> {
    let cache = if ordered { 1 } else { 1000 };
    for table in ["ledger", "shipments"] {
        let sql = format!("ALTER SEQUENCE {table}_id_seq CACHE {cache}");
        let altered = servers.on_any(0, async |server| server.run(&sql).await).await;
        altered.context("cannot change a sequence")?;
    }
    Ok(())
}

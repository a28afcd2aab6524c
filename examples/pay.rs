//! Pays exactly once, whichever node dies or freezes meanwhile. See README.md.

#![allow(clippy::disallowed_methods, reason = "a client uses the real clock and sockets")]

use std::env;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{sleep, timeout};
use tokio_postgres::config::LoadBalanceHosts;
use tokio_postgres::{Client, Config, NoTls};

const DEADLINE: Duration = Duration::from_secs(2);
const TRIES: usize = 50;

/// Does some work on any node that answers. `None` means that it is worth trying again.
async fn attempt<T>(
    cluster: &Config,
    work: impl AsyncFnOnce(&Client) -> Result<T, tokio_postgres::Error>,
) -> Result<Option<T>> {
    let connected = async {
        let (client, connection) = cluster.connect(NoTls).await?;
        // Dropping this set closes the socket, even while an answer is awaited.
        let mut driver = tokio::task::JoinSet::new();
        driver.spawn(connection);
        work(&client).await
    };
    // A frozen node's kernel still answers keepalives, so only a deadline notices it.
    match timeout(DEADLINE, connected).await {
        Ok(Ok(value)) => return Ok(Some(value)),
        Ok(Err(error)) => match error.code().map(|state| state.code()) {
            // A lost connection has no code. Any but these is the application's own problem.
            None | Some("40001" | "40P01" | "57P01" | "57P03") => {
                eprintln!("trying again after: {error}");
            }
            Some(_) => return Err(error.into()),
        },
        Err(_) => eprintln!("trying again after: the node is silent"),
    }
    sleep(Duration::from_millis(100)).await;
    Ok(None)
}

/// Any node knows. After "aborted", the commit can never happen, even if its node wakes.
async fn has_committed(cluster: &Config, xid: &str) -> Result<bool> {
    for _ in 0..TRIES {
        let ask =
            async |db: &Client| db.query_one("SELECT baton_outcome($1::text::xid8)", &[&xid]).await;
        if let Some(row) = attempt(cluster, ask).await? {
            let outcome: &str = row.get(0);
            println!("looked up {xid}: {outcome}");
            return Ok(outcome == "committed");
        }
    }
    bail!("the outcome is unknown: ask baton_outcome('{xid}') later")
}

async fn pay(cluster: &Config, payer: i64, payee: i64, amount: i64) -> Result<()> {
    for _ in 0..TRIES {
        let mut xid: Option<String> = None;
        let transfer = async |db: &Client| {
            db.batch_execute("BEGIN").await?;
            db.execute("INSERT INTO payments VALUES ($1, $2, $3)", &[&payer, &payee, &amount])
                .await?;
            let change = "UPDATE wallets SET balance = balance + $1 WHERE id = $2";
            db.execute(change, &[&-amount, &payer]).await?;
            db.execute(change, &[&amount, &payee]).await?;
            xid = db.query_one("SELECT pg_current_xact_id()::text", &[]).await?.get(0);
            db.batch_execute("COMMIT").await
        };
        if attempt(cluster, transfer).await?.is_some() {
            return Ok(());
        }
        // Without an ID, no commit was sent.
        if let Some(xid) = xid
            && has_committed(cluster, &xid).await?
        {
            return Ok(());
        }
    }
    bail!("nothing was paid")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut cluster: Config = format!("postgresql://{}/baton", env::var("BATON_HOSTS")?).parse()?;
    cluster.user(env::var("PGUSER")?).password(env::var("PGPASSWORD")?);
    cluster.load_balance_hosts(LoadBalanceHosts::Random);
    let numbers: Result<Vec<i64>, _> = env::args().skip(1).map(|word| word.parse()).collect();
    let [payer, payee, amount] = numbers?[..] else { bail!("give PAYER PAYEE AMOUNT") };
    pay(&cluster, payer, payee, amount).await?;
    println!("paid");
    Ok(())
}

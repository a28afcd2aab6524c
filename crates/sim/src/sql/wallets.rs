//! Writers that are hard on the change feed: additions of both signs near a `CHECK`, and tables that swap their names.

use baton_host::sleep;
use baton_simhost::random::{millis, one_in, pick};

use super::connection::Failure;
use super::subscribers::{ask, open};
use crate::cluster::Cluster;

pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance BETWEEN 0 AND 10))",
    "CREATE TABLE wallets_to_be (LIKE wallets INCLUDING ALL)",
    "ALTER TABLE wallets ALTER balance SET (reservable)",
    "ALTER TABLE wallets_to_be ALTER balance SET (reservable)",
    "INSERT INTO wallets VALUES (1, 5)",
    "INSERT INTO wallets_to_be VALUES (1, 5)",
];

const SWAP: &str = "ALTER TABLE wallets RENAME TO wallets_of_old;
    ALTER TABLE wallets_to_be RENAME TO wallets; ALTER TABLE wallets_of_old RENAME TO wallets_to_be";

/// False for a row that its table's `CHECK` would have refused.
pub(super) fn is_possible(table: &str, row: &[String]) -> bool {
    let (column, most) = match table {
        "accounts" => (3, 200.0),
        _ if table.starts_with("wallets") => (1, 10.0),
        _ => return true,
    };
    row[column].parse().is_ok_and(|balance: f64| (0.0..=most).contains(&balance))
}

async fn swing(cluster: &Cluster) -> Result<(), Failure> {
    let mut connection = open(cluster, false).await?;
    let add = |amount| format!("UPDATE wallets SET balance = balance + {amount} WHERE id = 1");
    while !one_in(10) {
        let amount: i32 = pick(&[-5, -3, 3, 5]);
        ask(&mut connection, &format!("BEGIN; {}", add(amount))).await?;
        if !one_in(3) {
            ask(&mut connection, &add(-amount)).await?;
            sleep(millis(0..30)).await;
        }
        if one_in(10) {
            ask(&mut connection, SWAP).await?;
        }
        ask(&mut connection, "COMMIT; SELECT * FROM wallets, wallets_to_be").await?;
    }
    Ok(())
}

pub(super) async fn keep_swinging(cluster: &Cluster) {
    while cluster.pace.turn().await {
        // They meet the bounds, deadlocks and faults. Only what comes through the feed is judged.
        let _ = futures::join!(swing(cluster), swing(cluster));
        sleep(millis(0..3000)).await;
    }
}

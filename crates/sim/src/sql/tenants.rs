//! Shops that share nothing, so that each node gets a territory. Its borders are cut while trees grow, shrink and go.

use std::cell::Cell;
use std::rc::Rc;

use baton_simhost::random::{below, one_in};
use futures::future::join_all;

use super::session::{Session, number};
use super::{Query, connect};
use crate::checks::{Checker, Verdict, require};
use crate::cluster::Cluster;

const SHOPS: usize = 12;
const CLERKS: usize = 6;
/// A clerk's transactions for each of its turns, so that the planner has enough to go by.
const BURST: usize = 6;

pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE shops (shop int PRIMARY KEY, sales int)",
    "CREATE TABLE sales (shop int, number int, PRIMARY KEY (shop, number))",
    "CREATE TABLE slips (shop int, number int, PRIMARY KEY (shop, number))",
    "INSERT INTO shops SELECT generate_series(0, 11), 0",
    "CREATE OR REPLACE FUNCTION sell(s int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
        UPDATE shops SET sales = sales + 1 WHERE shop = s RETURNING sales INTO n;
        INSERT INTO sales VALUES (s, n);
        INSERT INTO slips VALUES (s, n);
        RETURN n;
    END $$",
];

pub async fn keep_shops(cluster: Rc<Cluster>) {
    // The highest number of each shop that any client has been told.
    let told = [const { Cell::new(0) }; SHOPS];
    let clerk = async |_| {
        while cluster.pace.turn().await {
            let mut session = connect(&cluster, None).await;
            while session.is_open() && !one_in(50) && cluster.pace.turn().await {
                for _ in 0..BURST {
                    if let Err(violation) = serve(&mut session, &told).await {
                        cluster.report(violation);
                    }
                }
            }
        }
    };
    join_all((0..CLERKS).map(clerk)).await;
}

async fn serve(session: &mut Session, told: &[Cell<u64>]) -> Verdict {
    let shop = below(SHOPS);
    let (known, is_sale) = (told[shop].get(), !one_in(4));
    let query = match below(40) {
        _ if is_sale => Query::new("SELECT n, n FROM sell($1) n").bind(shop),
        0 => Query::new("TRUNCATE slips"),
        1..5 => Query::new("DELETE FROM slips WHERE shop = $1").bind(shop),
        _ => Query::new(
            "SELECT sales, (SELECT count(*) FROM sales WHERE shop = $1) FROM shops WHERE shop = $1",
        )
        .bind(shop),
    };
    let rows = session.query(&query, &[]).await.unwrap_or_default();
    let Some([sales, stored]) = rows.first().map(|row| [0, 1].map(|at| number(&row[at]))) else {
        return Ok(());
    };
    told[shop].update(|it| it.max(sales));
    require!(Checker::Atomicity, sales == stored, "shop {shop} has {stored} of {sales} sales");
    let least = known + u64::from(is_sale);
    require!(Checker::Visibility, sales >= least, "shop {shop} is at {sales} after {known}");
    Ok(())
}

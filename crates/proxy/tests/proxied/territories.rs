//! Work that keeps to one tenant goes to that tenant's node, with its leaves.

use std::cell::Cell;

use baton_simhost::random::below;
use baton_simhost::times_reached;
use futures::future::join_all;

use crate::raw::{Raw, extended};
use crate::stage::{Stage, millis, tell, tell_against};
use crate::standing::synced;

/// All shops lie in one leaf, and all tills in another.
const SCHEMA: &str = "CREATE TABLE shop (shop int PRIMARY KEY, sales int);
    CREATE TABLE till (shop int, till int, sales int, PRIMARY KEY (shop, till));
    INSERT INTO shop SELECT generate_series(1, 9), 0;
    INSERT INTO till SELECT shop, generate_series(1, 2), 0 FROM shop;
    CREATE FUNCTION sell(s int) RETURNS void LANGUAGE sql AS $$
        UPDATE shop SET sales = sales + 1 WHERE shop = s;
        UPDATE till SET sales = sales + 1 WHERE shop = s AND till = 1 $$;
    CREATE FUNCTION sell_by_name(s text) RETURNS void LANGUAGE sql AS $$ SELECT sell(s::int) $$";

/// They are behind a proxy that names no host, so nothing but a territory draws them.
async fn pool(stage: &Stage) -> Vec<Raw> {
    stage.spread_sessions().await;
    stage.direct().await.say(SCHEMA).await;
    // No host is tried among so many.
    let idle = join_all((0..300).map(|_| stage.client())).await;
    join_all((0..9).map(|_| stage.client())).await.into_iter().chain(idle).collect()
}

/// Any client serves any shop. Returns how many sales they made.
async fn sell(pool: &mut [Raw], functions: &[&str], meanwhile: impl Future<Output = ()>) -> usize {
    let (is_over, count) = (&Cell::new(false), &Cell::new(0));
    let work = async |client: &mut Raw| {
        while !is_over.get() {
            let function = functions[below(functions.len())];
            let replies = client.say(&format!("SELECT {function}('{}')", 1 + below(9))).await;
            assert!(replies.ends_with("C Z(I)"), "{replies}");
            count.update(|count| count + 1);
            millis(10).await;
        }
    };
    let end = async {
        meanwhile.await;
        is_over.set(true);
    };
    futures::join!(join_all(pool[..9].iter_mut().map(work)), end);
    count.get()
}

/// The blocks that each running node has sent, and the errands that it has run.
async fn counts(stage: &Stage) -> Vec<[usize; 2]> {
    let sql =
        "SELECT blocks_sent || ' ' || (SELECT coalesce(sum(transactions), 0) FROM (SELECT DISTINCT
        at_least_ms, transactions FROM baton_waits w WHERE is_errand AND w.node_id = n.id) w)
        FROM baton_nodes n WHERE id = baton_node_id()";
    let mut counts = Vec::new();
    for node in (0..3).filter(|&it| stage.nodes[it].machine.is_running()) {
        let both = stage.direct_to(node).await.value(sql).await;
        counts.push(<[&str; 2]>::from(both.split_once(' ').unwrap()).map(|it| it.parse().unwrap()));
    }
    counts
}

/// Requires that each node runs a good part of a second's sales, and that hardly a block moves.
async fn sell_apart(stage: &Stage, pool: &mut [Raw], functions: &[&str]) -> usize {
    let before = counts(stage).await;
    let sales = sell(pool, functions, millis(1000)).await;
    for ([blocks, errands], then) in counts(stage).await.into_iter().zip(before) {
        let (blocks, errands) = (blocks - then[0], errands - then[1]);
        assert!(blocks < sales / 20 && errands > sales / 8, "{blocks}, {errands} of {sales}");
    }
    sales
}

#[test]
fn shops_that_share_leaves_get_nodes_and_leaves_of_their_own_and_outlast_a_node() {
    tell_against(&["borders-are-not-cut"], async |stage| {
        let pool = &mut pool(stage).await;
        let mut sales = sell(pool, &["sell"], millis(3000)).await;
        sales += sell_apart(stage, pool, &["sell"]).await;
        let crash = async {
            millis(100).await;
            stage.nodes[0].machine.kill();
            millis(3000).await;
        };
        sales += sell(pool, &["sell"], crash).await;
        sales += sell_apart(stage, pool, &["sell"]).await;
        let sums = "SELECT (SELECT sum(sales) FROM shop) || ' ' || (SELECT sum(sales) FROM till)";
        assert_eq!(pool[0].value(sums).await, format!("{sales} {sales}"));
    });
}

#[test]
fn a_dead_owners_shops_have_one_heir_at_once_so_their_leaves_stay_put() {
    tell_against(&["territory-has-no-heir"], async |stage| {
        let pool = &mut pool(stage).await;
        // The survivors alone must have too many for a host, since a dead node's idle ones come late.
        let _idle = join_all((0..150).map(|_| stage.client())).await;
        sell(pool, &["sell"], millis(3000)).await;
        let crash = async {
            millis(100).await;
            let before = counts(stage).await;
            stage.nodes[0].machine.kill();
            millis(500).await;
            let blocks = |counts: &[[usize; 2]]| counts.iter().map(|it| it[0]).sum::<usize>();
            let sent = blocks(&counts(stage).await) - blocks(&before[1..]);
            assert!(sent < 50, "the survivors sent {sent} blocks");
        };
        let (some, more) = pool.split_at_mut(9);
        let others = more.chunks_mut(9).take(2).map(|it| sell(it, &["sell"], millis(600)));
        futures::join!(sell(some, &["sell"], crash), join_all(others));
    });
}

#[test]
fn a_call_whose_shop_nobody_foresaw_departs_for_its_territory() {
    tell(async |stage| {
        let pool = &mut pool(stage).await;
        sell(pool, &["sell", "sell_by_name"], millis(3000)).await;
        sell_apart(stage, pool, &["sell", "sell_by_name"]).await;
        assert!(times_reached("errand: it departs for a row that was not foreseen") > 100);
    });
}

#[test]
fn a_terminal_that_sends_statement_by_statement_moves_to_its_shop() {
    tell_against(&["session-ignores-its-territory"], async |stage| {
        let pool = &mut pool(stage).await;
        let work = async |(client, shop): (&mut Raw, usize), sales| {
            for _ in 0..sales {
                for sql in [
                    "BEGIN".into(),
                    format!("UPDATE shop SET sales = sales + 1 WHERE shop = {shop}"),
                    format!("UPDATE till SET sales = sales + 1 WHERE shop = {shop} AND till = 1"),
                    "COMMIT".into(),
                ] {
                    client.ask(&synced(&[extended(&sql)])).await;
                }
                millis(5).await;
            }
        };
        join_all(pool[..9].iter_mut().zip(1..).map(|it| work(it, 400))).await;
        let before = counts(stage).await;
        join_all(pool[..9].iter_mut().zip(1..).map(|it| work(it, 100))).await;
        for ([blocks, errands], then) in counts(stage).await.into_iter().zip(before) {
            assert!(blocks - then[0] < 45 && errands == 0, "{then:?} rose to {blocks}, {errands}");
        }
        let nodes = join_all(pool[..9].iter_mut().map(Raw::node)).await;
        let territories = nodes.chunk_by(|a, b| a == b).count();
        assert!(territories == 3 && (0..3).all(|it| nodes.contains(&it)), "{nodes:?}");
        assert_eq!(pool[0].value("SELECT sum(sales) FROM till").await, "4500");
    });
}

//! A forwarded transaction is stopped just when a local one would be.

use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_sql::Request;

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

const PAY: &str = "UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING id";

#[test]
fn an_errand_lets_go_of_its_rows_once_its_origin_is_dead() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        let mut holder = stage.home_node.connect().await;
        holder.run("INSERT INTO entry DEFAULT VALUES").await;
        holder.run("BEGIN; SELECT FROM entry FOR UPDATE").await;
        let paying = stage.beside_a_payment(&["DELETE FROM entry"]);
        timeout(Duration::from_millis(100), paying).await.expect_err("it waits");
        stage.origin_node.end_life().await;
        // The home itself would give up the wait after 1.5 s.
        let paid = timeout(Duration::from_secs(1), stage.home.ask(PAY)).await;
        assert_eq!(paid.as_deref(), Ok("1, UPDATE 1"));
    });
}

#[test]
fn a_cancel_reaches_an_errand_that_its_home_has_yet_to_begin() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        let crowd = futures::future::join_all((0..900).map(|_| stage.origin_node.connect())).await;
        let free = "UPDATE account SET balance = 7 WHERE id = 2 RETURNING id";
        stage.home.run("INSERT INTO account VALUES (2, 0)").await;
        stage.origin.exchange([parse("", PAY), parse("", free), Request::Sync]).await;
        stage.home.run("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE").await;
        let before = stage.origin_node.errands();
        crowd.iter().for_each(|payer| payer.send(pipeline(&[PAY])));
        sleep(Duration::from_millis(100)).await;
        stage.origin.send(pipeline(&[free]));
        sleep(Duration::from_millis(50)).await;
        assert_eq!(stage.origin_node.errands(), before + 901);
        stage.home.run(&format!("SELECT pg_cancel_backend({})", stage.origin.key.pid)).await;
        let cancelled = now();
        assert_eq!(stage.origin.answer().await, "ERROR:  57014");
        assert!(cancelled.elapsed() < Duration::from_millis(100));
    });
}

#[test]
fn the_statements_of_an_errand_share_no_timeout() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        stage.home.run("INSERT INTO entry SELECT generate_series(1, 14)").await;
        let (mut holders, mut deletes) = (Vec::new(), Vec::new());
        for id in 1..=14 {
            let mut holder = stage.home_node.connect().await;
            holder.run(&format!("BEGIN; SELECT FROM entry WHERE id = {id} FOR UPDATE")).await;
            holders.push(holder);
            deletes.push(format!("DELETE FROM entry WHERE id = {id}"));
        }
        stage.origin.run("SET statement_timeout = 2000").await;
        let letting_go = async {
            for holder in &mut holders {
                sleep(Duration::from_millis(200)).await;
                holder.run("ROLLBACK").await;
            }
        };
        let deletes = Vec::from_iter(deletes.iter().map(String::as_str));
        let (answer, ()) = futures::join!(stage.beside_a_payment(&deletes), letting_go);
        assert_eq!(answer, ["DELETE 1"; 14].join(", "));
    });
}

//! A batch of reads fetches the leaves that another node is changing side by side, and once.

use std::time::Duration;

use baton_simhost::{Delay, Machine};
use baton_sql::Request::{self, Sync};
use futures::future::join;

use crate::across_nodes::{PLANTED, with_two};
use crate::harness::*;

const SLOW: Delay = Delay::exactly_micros(10_000);
const SCHEMA: &str = "CREATE TABLE account (id int PRIMARY KEY, balance int);
    CREATE TABLE entry (account int, at int, amount int, PRIMARY KEY (account, at));
    CREATE TABLE total (balance int);
    INSERT INTO account VALUES (1, 0); INSERT INTO total VALUES (0)";
const BALANCE: &str = "SELECT balance FROM account WHERE id = 1";
const LAST_ENTRY: &str = "SELECT at FROM entry WHERE account = 1 ORDER BY at DESC LIMIT 1";

fn payment(at: u32) -> String {
    format!(
        "UPDATE account SET balance = {at} WHERE id = 1; INSERT INTO entry VALUES (1, {at}, 1);
        UPDATE total SET balance = {at}"
    )
}

/// Prepares the queries, and returns the requests that run them together.
async fn prepare(session: &mut Connection, queries: &[&str]) -> Vec<Request> {
    let names = || (0..queries.len()).map(|at| format!("q{at}"));
    session.exchange(names().zip(queries).map(|(name, sql)| parse(&name, sql)).chain([Sync])).await;
    names().flat_map(|name| [bind("", &name, &[]), execute("", 0)]).chain([Sync]).collect()
}

#[test]
fn each_leaf_comes_once_and_all_in_one_exchange() {
    with_two(1, async |nodes, writer, reader| {
        writer.run(SCHEMA).await;
        let look = prepare(reader, &[BALANCE, LAST_ENTRY]).await;
        reader.exchange(look.clone()).await;
        for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
            nodes[from].machine.link_to(nodes[to].machine).set_delay(SLOW);
        }
        for at in 1..=5 {
            writer.run(&payment(at)).await;
            let loans = || baton_simhost::times_reached("transfer: the holder sends the block");
            let (before, began) = (loans(), baton_host::now());
            reader.send(look.clone());
            assert_eq!(reader.answer().await, format!("{at}, SELECT 1, {at}, SELECT 1"));
            assert!(began.elapsed() < Duration::from_millis(39), "{:?}", began.elapsed());
            assert_eq!(loans() - before, 2);
        }
    });
}

#[test]
fn foreseen_leaves_show_the_same_snapshot_as_the_others() {
    with_two(1, async |nodes, writer, reader| {
        writer.run(SCHEMA).await;
        writer.run(&payment(1)).await;
        let look = prepare(reader, &[BALANCE, LAST_ENTRY, "TABLE total"]).await;
        let storage = Machine::all().find(|it| it.name() == "storage").unwrap();
        nodes[1].machine.link_to(storage).set_delay(SLOW);
        reader.exchange(look.clone()).await;
        let is_done = std::cell::Cell::new(false);
        let paying = async {
            for at in (2..).take_while(|_| !is_done.get()) {
                writer.run(&payment(at)).await;
            }
        };
        let looking = async {
            for _ in 0..10 {
                reader.send(look.clone());
                let answer = reader.answer().await;
                let at = answer.split(',').next().unwrap();
                assert_eq!(answer, vec![format!("{at}, SELECT 1"); 3].join(", "), "they disagree");
            }
            is_done.set(true);
        };
        join(paying, looking).await;
    });
}

#[test]
#[should_panic = "they disagree"]
fn a_leaf_that_is_older_than_its_snapshot_is_noticed() {
    PLANTED.set(Some("rule-20-leaves-fetched-before-their-snapshot"));
    foreseen_leaves_show_the_same_snapshot_as_the_others();
}

#[test]
fn a_batch_of_reads_sees_its_transactions_writes() {
    with_two(1, async |_, writer, reader| {
        writer.run(SCHEMA).await;
        let look = prepare(reader, &[BALANCE, LAST_ENTRY]).await;
        writer.run(&payment(1)).await;
        reader.run("BEGIN; UPDATE account SET balance = 7 WHERE id = 1").await;
        writer.run("INSERT INTO entry VALUES (1, 2, 1)").await;
        reader.send(look);
        assert_eq!(reader.answer().await, "7, SELECT 1, 2, SELECT 1");
    });
}

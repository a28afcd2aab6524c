//! Overload ends by itself, and the line at a node's door holds up nothing that could end it.

use std::ops::Range;
use std::time::Duration;

use baton_host::{Instant, Task, now, sleep_until, timeout};
use baton_sim::sql::{Connection, Protocol, Query, cancel};
use baton_simhost::random::below;
use baton_simhost::{Delay, Machine};
use futures::future::{join, join_all};

use crate::full_links::*;
use crate::stage::*;

const CLIENTS: usize = 850;
const DEADLINE: Duration = Duration::from_secs(1);
const THINKING_MS: usize = 4000;
const LOCK: &str = "SELECT coins FROM purses WHERE id = 0 FOR UPDATE";

async fn pay_step_by_step(client: &mut Connection) {
    run(client, "BEGIN").await;
    for _ in 0..3 {
        run(client, "SELECT 1").await;
    }
    pay(client).await.expect("nothing is refused");
    run(client, "COMMIT").await;
}

/// A client that gives up on any reply after [`DEADLINE`], and connects again at once. It pays back to back
/// until `calm`, and then now and then. Returns how many payments were answered from `counted` on.
async fn pay_impatiently(
    stage: &Stage,
    first: Connection,
    calm: Instant,
    counted: Range<Instant>,
) -> u32 {
    let (mut client, mut paid) = (first, 0);
    while now() < counted.end {
        if timeout(DEADLINE, pay_step_by_step(&mut client)).await.is_ok() {
            paid += u32::from(counted.contains(&now()));
            if now() >= calm {
                millis(below(2 * THINKING_MS) as u64).await;
            }
            continue;
        }
        drop(client);
        client = loop {
            match timeout(DEADLINE, log_in(stage, below(NODES))).await {
                Ok(answer) => break answer.expect("nobody is refused"),
                Err(_) if now() >= counted.end => return paid,
                Err(_) => {}
            }
        };
    }
    paid
}

async fn a_storm_blows_over(stage: &Stage) {
    let (mut clients, view) = (open_shop(stage, CLIENTS).await, stage.view().await.number);
    cap_links(stage);
    pay_until(&mut clients[..150], seconds_on(2)).await;
    let (calm, counted) = (seconds_on(4), seconds_on(12)..seconds_on(14));
    let payers = clients.into_iter().map(|it| {
        let (stage, counted) = (stage.clone(), counted.clone());
        baton_host::spawn_task(async move {
            millis(below(1000) as u64).await;
            pay_impatiently(&stage, it, calm, counted).await
        })
    });
    let payers = Vec::from_iter(payers);
    millis(3000).await;
    let mut operator = within(5000, log_in(stage, 0)).await.expect("an operator gets in");
    within(5000, run(&mut operator, "SELECT 1")).await;
    let paid: u32 = join_all(payers).await.into_iter().sum();
    let offered = (CLIENTS * 2000 / THINKING_MS) as u32;
    assert!(paid > offered * 2 / 3, "{paid} of about {offered} payments were made");
    assert_eq!(stage.view().await.number, view, "a node was evicted");
}

#[test]
fn clients_with_deadlines_do_not_keep_an_overload_going() {
    (0..3).for_each(|seed| tell_once(scenario(seed), a_storm_blows_over));
    expose_in("door-stays-wide-in-a-storm", scenario, a_storm_blows_over);
}

/// Each client keeps its transactions open for a second, and every fifth gives up on a reply after one.
async fn a_lock_leaves_no_line_behind(stage: &Stage) {
    const CALLERS: usize = 1500;
    let mut operator = open_shop(stage, 1).await.remove(0);
    let (start, counted) = (now(), seconds_on(10)..seconds_on(12));
    // Only a client that has waited for its turn counts as giving up, so they come in bursts.
    Machine::current().link_to(stage.machine(0)).set_delay(Delay::exactly_micros(100));
    let next_burst = move || {
        let bursts = start.elapsed().as_millis() as u32 / 50;
        sleep_until(start + Duration::from_millis(50) * (bursts + 1))
    };
    let call = |number: usize| {
        let (stage, counted) = (stage.clone(), counted.clone());
        let deadline = if number.is_multiple_of(5) { DEADLINE } else { 60 * DEADLINE };
        baton_host::spawn_task(async move {
            millis(below(2000) as u64).await;
            let mut done = 0;
            while now() < counted.end {
                let Ok(Ok(mut client)) = timeout(
                    deadline,
                    Connection::open(stage.sql_address(0), Protocol::Simple, None),
                )
                .await
                else {
                    continue;
                };
                let begin = async |client: &mut Connection| {
                    next_burst().await;
                    client
                        .query(&Query::new("BEGIN; SELECT coins FROM purses WHERE id = 1"))
                        .await
                        .unwrap()
                };
                while now() < counted.end && timeout(deadline, begin(&mut client)).await.is_ok() {
                    millis(750 + below(400) as u64).await;
                    run(&mut client, "COMMIT").await;
                    done += usize::from(counted.contains(&now()));
                }
            }
            done
        })
    };
    let callers = Vec::from_iter((0..CALLERS).map(call));
    millis(3000).await;
    run(&mut operator, "BEGIN").await;
    run(&mut operator, "LOCK purses").await;
    millis(1500).await;
    run(&mut operator, "COMMIT").await;
    let done: usize = join_all(callers).await.into_iter().sum();
    assert!(done > 2 * CALLERS * 9 / 10, "{done} transactions in two seconds");
}

#[test]
fn the_line_does_not_keep_itself_going_on_a_node_with_room() {
    tell_once(scenario(0), a_lock_leaves_no_line_behind);
    expose_in("door-bounds-an-idle-node", scenario, a_lock_leaves_no_line_behind);
}

/// Has node 0 take its link for full, and sends it so many clients for a row that the first result has locked.
async fn crowd_behind_a_lock(stage: &Stage, waiters: usize) -> (Connection, Vec<Task<()>>) {
    let mut holder = open_shop(stage, 1).await.remove(0);
    run(&mut holder, "BEGIN").await;
    run(&mut holder, LOCK).await;
    let waiters = join_all((0..waiters).map(async |_| log_in(stage, 0).await.unwrap())).await;
    for &other in &stage.machines()[1..] {
        stage.machine(0).link_to(other).set_delay(Delay::exactly_micros(10_000));
    }
    millis(2000).await;
    assert!(stage.current(0).expect("it serves").0.is_congested());
    let wait =
        |mut it: Connection| baton_host::spawn_task(async move { drop(run(&mut it, LOCK).await) });
    (holder, waiters.into_iter().map(wait).collect())
}

#[test]
fn those_who_wait_for_a_lock_hold_up_neither_its_holder_nor_a_cancel_nor_others_for_long() {
    tell_once(scenario(0), async |stage| {
        let (mut hasty, mut other) =
            (log_in(stage, 0).await.unwrap(), log_in(stage, 0).await.unwrap());
        let (mut holder, waiters) = crowd_behind_a_lock(stage, 1600).await;
        millis(10).await;
        let (key, asked) = (hasty.key, Query::new("SELECT 1 FROM purses"));
        let canceling = async {
            millis(50).await;
            cancel(stage.sql_address(0), key).await.unwrap();
        };
        let (answer, ()) = within(200, join(hasty.query(&asked), canceling)).await;
        assert_eq!(answer.unwrap_err().code(), Some("57014"));
        within(200, run(&mut holder, "SELECT 1")).await;
        within(1200, run(&mut other, "SELECT 1")).await;
        run(&mut holder, "COMMIT").await;
        join_all(waiters).await;
    });
}

async fn work_of_a_client_that_left_the_line_never_starts(stage: &Stage) {
    let mut leaver = log_in(stage, 0).await.unwrap();
    let (mut holder, waiters) = crowd_behind_a_lock(stage, 1600).await;
    run(&mut holder, "SELECT 1").await;
    let insert = Query::new("INSERT INTO purses VALUES (-1)");
    assert!(timeout(Duration::from_millis(200), leaver.query(&insert)).await.is_err());
    drop(leaver);
    millis(2000).await;
    assert_eq!(run(&mut holder, "SELECT count(*) FROM purses WHERE id < 0").await, [["0"]]);
    run(&mut holder, "COMMIT").await;
    join_all(waiters).await;
}

#[test]
fn a_client_that_leaves_the_line_costs_nothing() {
    tell_once(scenario(0), work_of_a_client_that_left_the_line_never_starts);
    expose_in(
        "door-serves-those-who-left",
        scenario,
        work_of_a_client_that_left_the_line_never_starts,
    );
}

//! The order and the bound of a line.

use std::cell::RefCell;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use futures::future::join_all;

use super::{Line, Order};

const LAPSE: Duration = Duration::from_millis(100);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Callers come 1 ms apart, and each keeps its place for `stay`. Says who got one, and when.
fn admissions(order: Order, room: usize, callers: u64, stay: u64) -> Vec<(u64, u128)> {
    baton_simhost::run(1, async move {
        let (line, start, log) = (Line::new(LAPSE), now(), RefCell::new(Vec::new()));
        let call = async |caller| {
            sleep(millis(caller)).await;
            let _place = line.enter(|| (room, order)).await;
            log.borrow_mut().push((caller, start.elapsed().as_millis() / 10 * 10));
            sleep(millis(stay)).await;
        };
        join_all((0..callers).map(call)).await;
        log.take()
    })
}

#[test]
fn only_so_many_have_a_place_at_once() {
    let expected = [(0, 0), (1, 0), (2, 20), (3, 20), (4, 40)];
    assert_eq!(admissions(Order::OldestFirst, 2, 5, 20), expected);
}

#[test]
fn a_place_that_is_kept_lapses() {
    assert_eq!(admissions(Order::OldestFirst, 1, 3, 5000), [(0, 0), (1, 100), (2, 200)]);
}

#[test]
fn the_newest_go_first_and_the_oldest_are_not_forgotten() {
    let order = Vec::from_iter(admissions(Order::NewestFirst, 1, 10, 20).iter().map(|it| it.0));
    assert_eq!(order, [0, 9, 8, 7, 1, 6, 5, 4, 2, 3]);
}

#[test]
fn whoever_leaves_the_line_holds_up_nobody() {
    baton_simhost::run(1, async {
        let (line, start) = (Line::new(LAPSE), now());
        let _kept = line.enter(|| (1, Order::OldestFirst)).await;
        let (first, _second) = futures::join!(
            timeout(millis(10), line.enter(|| (1, Order::OldestFirst))),
            line.enter(|| (1, Order::OldestFirst))
        );
        assert!(first.is_err() && (LAPSE..LAPSE + millis(10)).contains(&start.elapsed()));
    });
}

#[test]
fn those_who_are_about_to_give_up_go_last_unless_they_stay() {
    baton_simhost::run(1, async {
        let (line, served) = (Line::new(100 * LAPSE), RefCell::new(Vec::new()));
        let call = async |(name, arrival, stay)| {
            sleep(millis(arrival)).await;
            let _place = line.enter(|| (1, Order::InTimeFirst(millis(1000)))).await;
            served.borrow_mut().push(name);
            sleep(millis(stay)).await;
        };
        let (late, patient) = (("late", 600, 10), ("patient", 100, 10));
        join_all(
            [("first", 0, 1500), patient, late, ("timely", 1200, 10), ("new", 1400, 10)].map(call),
        )
        .await;
        assert_eq!(served.take(), ["first", "patient", "timely", "new", "late"]);
    });
}

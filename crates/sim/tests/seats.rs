//! Random runs notice a session that is seated twice.

use baton_sim::checks::Checker;
use baton_sim::{Stack, Sweep, Workload};

#[test]
fn a_stray_that_takes_a_seat_is_caught() {
    let (workload, bug) = (Workload::Proxied, Some("candidate-takes-the-seat".into()));
    let sweep = Sweep { workload, bug, ..Sweep::new(Stack::Sql, 0..100) };
    let (_, violation) = sweep.run(|_, _, _| {}).failures.pop_first().expect("it went unnoticed");
    assert_eq!(violation.checker, Checker::Seats, "{violation}");
}

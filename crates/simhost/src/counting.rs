//! Lets callgrind count the instructions of some machines alone, with `--toggle-collect=*counted_poll*`.

use std::cell::RefCell;

use crate::Machine;

thread_local! {
    static COUNTED: RefCell<Vec<Machine>> = const { RefCell::new(Vec::new()) };
}

/// Replaces the machines whose polls are counted.
pub fn count_polls_of(machines: Vec<Machine>) {
    COUNTED.set(machines);
}

pub fn poll<T>(mut poll: impl FnMut() -> T) -> T {
    match COUNTED.with_borrow(|all| !all.is_empty() && all.contains(&Machine::current())) {
        true => counted_poll(&mut poll),
        false => poll(),
    }
}

/// The result passes through `black_box`, or the call would become a jump and leave no frame.
#[inline(never)]
fn counted_poll<T>(poll: &mut dyn FnMut() -> T) -> T {
    std::hint::black_box(poll())
}

//! What the code under test says through `rare!`, `observe!` and `planted!`.

use std::cell::RefCell;
use std::collections::BTreeMap;

use crate::world;

type MarkHook = Box<dyn FnMut(&'static str)>;
type Observer = Box<dyn FnMut(&'static str, &[u64])>;

thread_local! {
    static PLANTED: RefCell<Option<String>> = const { RefCell::new(None) };
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
    static HOOKS: RefCell<Vec<MarkHook>> = const { RefCell::new(Vec::new()) };
    static OBSERVERS: RefCell<Vec<Observer>> = const { RefCell::new(Vec::new()) };
}

/// Calls `hook` at each `rare!` mark, inside the task that reached it. The hook may inject faults:
/// if it kills `Machine::current()`, nothing after the mark has any effect.
pub fn on_mark(hook: impl FnMut(&'static str) + 'static) {
    HOOKS.with_borrow_mut(|hooks| hooks.push(Box::new(hook)));
}

/// Like [`on_mark`], for each `observe!`.
pub fn on_observation(observer: impl FnMut(&'static str, &[u64]) + 'static) {
    OBSERVERS.with_borrow_mut(|observers| observers.push(Box::new(observer)));
}

pub fn times_reached(mark: &str) -> u64 {
    REACHED.with_borrow(|reached| reached.get(mark).copied().unwrap_or(0))
}

pub fn begin(planted: Option<String>) {
    PLANTED.set(planted);
    REACHED.take();
}

pub fn end() {
    drop((HOOKS.take(), OBSERVERS.take()));
}

pub fn reached() -> BTreeMap<&'static str, u64> {
    REACHED.take()
}

pub fn is_planted(bug: &str) -> bool {
    PLANTED.with_borrow(|planted| planted.as_deref() == Some(bug))
}

fn is_heard() -> bool {
    !std::thread::panicking() && !world::with(|world| world.is_ghost())
}

pub fn reach(mark: &'static str) {
    if is_heard() {
        tracing::debug!(mark);
        REACHED.with_borrow_mut(|reached| *reached.entry(mark).or_default() += 1);
        HOOKS.with_borrow_mut(|hooks| hooks.iter_mut().for_each(|hook| hook(mark)));
    }
}

pub fn observe(name: &'static str, numbers: &[u64]) {
    if is_heard() {
        OBSERVERS
            .with_borrow_mut(|all| all.iter_mut().for_each(|observer| observer(name, numbers)));
    }
}

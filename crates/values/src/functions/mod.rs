//! The built-in operators, functions and aggregates, by subject.

mod aggregates;
mod arithmetic;
mod comparison;
mod datetime;
mod series;
mod statistics;
mod strings;

use crate::registry::Registry;

pub fn register(registry: &mut Registry) {
    aggregates::register(registry);
    arithmetic::register(registry);
    comparison::register(registry);
    datetime::register(registry);
    series::register(registry);
    statistics::register(registry);
    strings::register(registry);
}

//! The built-in operators, functions and aggregates, by subject.

mod aggregates;
mod arithmetic;
mod arrays;
mod bit_strings;
mod bytes;
mod catalog;
mod comparison;
mod datetime;
mod events;
mod generic;
mod hash;
pub mod information;
mod json_access;
mod json_build;
mod json_edit;
mod math;
mod network;
mod ordered;
mod patterns;
pub(crate) mod positions;
mod printing;
mod series;
mod statistics;
mod strings;
pub(crate) mod transcendental;

use crate::Type;
use crate::registry::Registry;

pub fn register(registry: &mut Registry) {
    aggregates::register(registry);
    arithmetic::register(registry);
    arrays::register(registry);
    bit_strings::register(registry);
    bytes::register(registry);
    catalog::register(registry);
    comparison::register(registry);
    datetime::register(registry);
    events::register(registry);
    generic::register(registry);
    hash::register(registry);
    json_access::register(registry);
    json_build::register(registry);
    json_edit::register(registry);
    math::register(registry);
    network::register(registry);
    ordered::register(registry);
    patterns::register(registry);
    positions::register(registry);
    printing::register(registry);
    series::register(registry);
    statistics::register(registry);
    strings::register(registry);
}

/// `json_suffix` or `jsonb_suffix`. The registry is built once and lives for ever, as its names do.
fn json_name(ty: Type, suffix: &str) -> &'static str {
    format!("{}_{suffix}", ty.name()).leak()
}

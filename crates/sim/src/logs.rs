//! The logs of all simulated processes, merged in virtual time.

use std::fmt;

use baton_simhost::Machine;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

/// Only the first call has an effect. At `debug` the marks show, and at `trace` the observations.
pub fn print_logs(filter: Targets) {
    let timer: fn(&mut Writer<'_>) -> fmt::Result = |out| {
        let seconds = baton_simhost::elapsed().as_secs_f64();
        write!(out, "{seconds:10.6} {:7}", Machine::current().name())
    };
    let layer = tracing_subscriber::fmt::layer().with_test_writer().with_timer(timer);
    let _ = tracing_subscriber::registry().with(layer.with_filter(filter)).try_init();
}

//! EXPLAIN in the layout of PostgreSQL's text format.

use baton_syntax::Explain;

use super::step::{Role, Step};
use super::{Measured, Totals, milliseconds};
use crate::plan::Expected;

pub(super) fn lines(root: &Step, options: Explain, totals: Option<Totals>) -> Vec<String> {
    let mut lines = Vec::new();
    write(root, None, options, &mut lines);
    if let Some(Totals { time, pauses, paused, counters }) = totals {
        lines.extend(counters.iter().map(|(name, count)| format!("{name}: {count}")));
        lines.push(format!("Waits: {pauses}, {:.3} ms", milliseconds(paused)));
        lines.push(format!("Execution Time: {:.3} ms", milliseconds(time)));
    }
    lines
}

/// `indent` is where the step's arrow goes. The root has none.
fn write(step: &Step, indent: Option<usize>, options: Explain, lines: &mut Vec<String>) {
    let arrow = indent.map_or(String::new(), |indent| format!("{:indent$}->  ", ""));
    let actual = step.measured.map_or(String::new(), |measured| actual(measured, options));
    let expected = step.expected.map_or(String::new(), |Expected { rows, cost, is_guessed }| {
        format!("  (cost={cost:.0} rows={rows:.0}{})", if is_guessed { " guessed" } else { "" })
    });
    lines.push(format!("{arrow}{}{expected}{actual}", step.title));
    let inner = arrow.len() + 2;
    let output = step.output.iter().filter(|it| !it.is_empty()).map(|it| ("Output", it.join(", ")));
    for (label, text) in output.chain(step.details.iter().map(|(label, it)| (*label, it.text()))) {
        lines.push(format!("{:inner$}{label}: {text}", ""));
    }
    for (role, input) in &step.inputs {
        let mut indent = inner;
        if let Role::Subplan(name) = role {
            lines.push(format!("{:inner$}{name}", ""));
            indent += 2;
        }
        crate::with_stack(|| write(input, Some(indent), options, lines));
    }
}

fn actual(measured: Measured, options: Explain) -> String {
    if measured.loops == 0 {
        return " (never executed)".to_owned();
    }
    let time = format!("time={:.3} ", measured.milliseconds_per_loop());
    let time = if options.timing { &time } else { "" };
    format!(" (actual {time}rows={} loops={})", measured.rows_per_loop(), measured.loops)
}

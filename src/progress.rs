//! Shows on standard error how far a long command has got.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};

use crate::commands::remark;

const TEMPLATE: &str = "{msg} {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
/// Where there is no terminal to draw on, a line is printed this often.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// It is erased when dropped.
pub struct Bar {
    bar: ProgressBar,
    last_line: Cell<Instant>,
}

impl Bar {
    pub fn new(work: &'static str) -> Self {
        let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::new(0).with_style(style).with_message(work);
        Self { bar: bar.with_finish(ProgressFinish::AndClear), last_line: Instant::now().into() }
    }

    pub fn show(&self, done: u64, total: u64) {
        self.bar.set_length(total);
        self.bar.set_position(done);
        if self.bar.is_hidden() && self.last_line.get().elapsed() >= LINE_INTERVAL {
            self.last_line.set(Instant::now());
            remark(format_args!(
                "{}: {} of {}",
                self.bar.message(),
                HumanBytes(done),
                HumanBytes(total)
            ));
        }
    }
}

//! Shows on standard error how far a long command has got.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};

use crate::commands::remark;

const TEMPLATE: &str = "{msg} {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
const PERCENT_TEMPLATE: &str = "{msg} {wide_bar} {pos}%, {eta} left";
/// Where there is no terminal to draw on, a line is printed this often.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// It is erased when dropped.
pub struct Bar {
    bar: ProgressBar,
    last_line: Cell<Instant>,
}

impl Bar {
    /// For work that is counted in bytes.
    pub fn new(work: &'static str) -> Self {
        Self::with(TEMPLATE, work)
    }

    pub fn in_percent() -> Self {
        Self::with(PERCENT_TEMPLATE, "")
    }

    fn with(template: &str, work: &'static str) -> Self {
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::new(0).with_style(style).with_message(work);
        Self { bar: bar.with_finish(ProgressFinish::AndClear), last_line: Instant::now().into() }
    }

    pub fn show(&self, done: u64, total: u64) {
        self.advance(done, total, format_args!("{} of {}", HumanBytes(done), HumanBytes(total)));
    }

    /// Other `work` than the last starts the bar anew.
    pub fn show_percent(&self, work: &str, percent: u8) {
        if self.bar.message() != work {
            self.bar.reset();
            self.bar.set_message(work.to_owned());
        }
        self.advance(percent.into(), 100, format_args!("{percent}%"));
    }

    fn advance(&self, done: u64, total: u64, in_words: impl std::fmt::Display) {
        self.bar.set_length(total);
        self.bar.set_position(done);
        if self.bar.is_hidden() && self.last_line.get().elapsed() >= LINE_INTERVAL {
            self.last_line.set(Instant::now());
            remark(format_args!("{}: {in_words}", self.bar.message()));
        }
    }
}

//! Prometheus's text format.

use std::fmt::Write;

#[derive(Default)]
pub struct Exposition(String);

impl Exposition {
    /// A gauge, or a counter if its name says so.
    pub fn figure(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        self.sample(name, "", value as f64);
    }

    pub fn family(&mut self, name: &str, kind: &str, help: &str) {
        let _ = writeln!(self.0, "# HELP baton_{name} {help}.\n# TYPE baton_{name} {kind}");
    }

    pub fn sample(&mut self, name: &str, suffix: &str, value: f64) {
        let _ = writeln!(self.0, "baton_{name}{suffix} {value}");
    }
}

impl From<Exposition> for String {
    fn from(text: Exposition) -> Self {
        text.0
    }
}

//! What goes wrong, sorted by whether trying again can help.

use std::fmt::{self, Display};

use baton_pgoutput::Oid;

pub type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub struct Failure {
    message: String,
    /// The SQLSTATE, if a server has refused something.
    code: Option<String>,
    is_passing: bool,
    /// The source's table, if the stream can't give its rows, and [a new copy](crate::copy::again) would.
    pub(crate) stale_table: Option<Oid>,
}

/// Returns a failure that only the operator can mend.
macro_rules! stop {
    ($($words:tt)+) => { return Err($crate::Failure::lasting(format!($($words)+))) };
}
pub(crate) use stop;

const CONFLICTS: [&str; 3] = ["40001", "40P01", "55P03"];

impl Failure {
    pub(crate) fn lasting(message: impl Display) -> Self {
        Self { message: message.to_string(), code: None, is_passing: false, stale_table: None }
    }

    pub(crate) fn passing(message: impl Display) -> Self {
        Self { is_passing: true, ..Self::lasting(message) }
    }

    pub(crate) fn stale(table: Oid, message: impl Display) -> Self {
        Self { stale_table: Some(table), ..Self::lasting(message) }
    }

    pub(crate) fn from_server(code: String, message: String) -> Self {
        let classes = ["08", "40", "53", "57"];
        let is_passing = classes.iter().any(|class| code.starts_with(class)) && code != "08P01"
            || ["55006", "55P03"].contains(&&*code);
        Self { message, code: Some(code), is_passing, stale_table: None }
    }

    pub(crate) fn is_passing(&self) -> bool {
        self.is_passing
    }

    /// Whether it came from a clash with another transaction.
    pub(crate) fn is_conflict(&self) -> bool {
        self.has_code(&CONFLICTS)
    }

    /// Whether a server has said it.
    pub(crate) fn has_answered(&self) -> bool {
        self.code.is_some()
    }

    pub(crate) fn has_code(&self, codes: &[&str]) -> bool {
        self.code.as_deref().is_some_and(|code| codes.contains(&code))
    }

    /// Says what was being done.
    pub(crate) fn during(self, work: impl Display) -> Self {
        Self { message: format!("{work}: {}", self.message), ..self }
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}

impl From<baton_pgoutput::Malformed> for Failure {
    fn from(error: baton_pgoutput::Malformed) -> Self {
        Self::lasting(error)
    }
}

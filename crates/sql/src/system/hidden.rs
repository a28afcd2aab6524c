//! Stored calls that no text can repeat, because a later overload would take them.
//!
//! A dump must not have such text, so the `pg_get_` functions refuse to give it. The catalogs don't
//! refuse, since they make all their rows and columns for any query.

use baton_values::{Oid, Result, SqlError, Type, to_text};

use super::Source;

/// With a routine's OID, it is the `pg_node_tree` of such a call. No SQL begins like this.
const HIDDEN: &str = "{HIDDEN} ";

impl Source<'_> {
    /// The `pg_node_tree` for the text that `spell` makes.
    pub(super) fn tree(&self, spell: impl FnOnce() -> Option<String>) -> Option<String> {
        self.hidden.set(None);
        let text = spell()?;
        Some(self.hidden.take().map_or(text, |routine| format!("{HIDDEN}{routine}")))
    }

    pub(super) fn text_of_tree<'t>(&self, tree: &'t str) -> Result<&'t str> {
        self.refuse_hidden(tree.strip_prefix(HIDDEN).and_then(|it| it.parse().ok())).map(|()| tree)
    }

    pub(super) fn refuse_hidden(&self, routine: Option<Oid>) -> Result<()> {
        let Some(oid) = routine else { return Ok(()) };
        let routine = to_text(self, Type::RegProcedure, &oid.into());
        let what = format!("showing a call of {routine} that would now mean another overload");
        Err(SqlError::unsupported(what).with_hint("Rename one of the two functions."))
    }
}

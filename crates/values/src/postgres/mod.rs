//! The names of PostgreSQL 15's built-in objects. Asking for one that Baton lacks is no mistake of the
//! client's, so it gets `0A000`. Each list starts with the query that made it.

use std::sync::LazyLock;

use baton_model::HashSet;

#[derive(Clone, Copy)]
pub enum Postgres {
    /// Or an operator.
    Function,
    Relation,
    Setting,
}

impl Postgres {
    pub fn has(self, name: &str) -> bool {
        static LISTS: LazyLock<[HashSet<&str>; 3]> = LazyLock::new(|| {
            [
                include_str!("functions.txt"),
                include_str!("relations.txt"),
                include_str!("settings.txt"),
            ]
            .map(|list| list.lines().skip(1).flat_map(str::split_whitespace).collect())
        });
        LISTS[self as usize].contains(name)
    }
}

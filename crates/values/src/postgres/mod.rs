//! The names of PostgreSQL 15's built-in objects. Asking for one that Baton lacks is no mistake of the
//! client's, so it gets `0A000`. Each list starts with the query that made it.

#[derive(Clone, Copy)]
pub enum Postgres {
    /// Or an operator.
    Function,
    Relation,
    Setting,
}

impl Postgres {
    pub fn has(self, name: &str) -> bool {
        let list = match self {
            Postgres::Function => include_str!("functions.txt"),
            Postgres::Relation => include_str!("relations.txt"),
            Postgres::Setting => include_str!("settings.txt"),
        };
        list.lines().skip(1).flat_map(str::split_whitespace).any(|listed| listed == name)
    }
}

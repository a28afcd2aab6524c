//! Which of a table's expressions may give other values than under an earlier release: see
//! [`baton_catalog::Semantics`]. Any index's or generated column's may. Checking one reads its table,
//! so checks, on which no answer rests, are spared unless their text is known to have changed.

use baton_catalog::{Index, IndexState, Meaning, StoredSql, Table, Unchecked};
use baton_values::Type;

use crate::ddl::refill::may_read_whole_row;

/// What the upgrade has to check in one table, by position.
#[derive(Default, PartialEq)]
pub(super) struct Suspects {
    pub indexes: Vec<usize>,
    pub checks: Vec<usize>,
    pub has_generated: bool,
}

impl Suspects {
    pub fn of(table: &Table, Unchecked { predates_0_5 }: Unchecked) -> Self {
        let is_suspect = |index: &Index, sql| {
            let text = Text::new(table, sql);
            match index.state {
                IndexState::Ready => true,
                // Release 0.3 set indexes aside in this state, in which writers trust their entries.
                IndexState::Building if index.is_unique() && predates_0_5 => {
                    text.may_have_other_entries() || text.compares_chars_or_rows()
                }
                _ => false,
            }
        };
        let indexes = table
            .secondary_indexes()
            .filter(|(_, index)| index.computed_by.is_outdated())
            .filter(|(_, index)| index.expressions().any(|sql| is_suspect(index, sql)));
        let has_changed = |sql| predates_0_5 && Text::new(table, sql).may_mean_otherwise();
        let checks = table.checks.iter().enumerate();
        let checks = checks.filter(|(_, it)| it.validated && has_changed(&it.expression));
        Self {
            indexes: indexes.map(|(at, _)| at).collect(),
            checks: checks.map(|(at, _)| at).collect(),
            has_generated: table.live_columns().any(|(_, column)| column.may_be_stale()),
        }
    }
}

struct Text<'a> {
    table: &'a Table,
    sql: &'a StoredSql,
    lowercase: String,
}

impl<'a> Text<'a> {
    fn new(table: &'a Table, sql: &'a StoredSql) -> Self {
        Self { table, sql, lowercase: sql.text.to_lowercase() }
    }

    fn mentions(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.lowercase.contains(word))
    }

    fn reads(&self, test: fn(Type) -> bool) -> bool {
        let own = self.sql.binding.as_ref().and_then(|binding| binding.own_table.as_ref());
        let is_named = |at| own.is_some_and(|own| own.columns.iter().any(|it| it.position == at));
        let is_whole = may_read_whole_row(self.sql);
        self.table.live_columns().any(|(at, column)| test(column.ty) && (is_whole || is_named(at)))
    }

    /// Whether it may give another value for the same row.
    fn may_mean_otherwise(&self) -> bool {
        let may_name_zone = |ty: Type| {
            matches!(
                ty.element().unwrap_or(ty),
                Type::Text
                    | Type::Varchar
                    | Type::Bpchar
                    | Type::Json
                    | Type::Jsonb
                    | Type::Enum(_)
            )
        };
        self.mentions(&["msk", "sgt"])
            || self.mentions(&["zone"]) && self.reads(may_name_zone)
            || may_read_whole_row(self.sql)
            || self.compares_chars_or_rows()
    }

    /// Releases before 0.3 also kept an index's entries when its table got a column, or a column
    /// became `timestamptz`.
    fn may_have_other_entries(&self) -> bool {
        let count = |kind: fn(&Meaning) -> bool| {
            self.sql.marks().iter().filter(|it| kind(&it.meaning)).count()
        };
        let combines = count(|it| matches!(it, Meaning::OwnColumn(_))) > 1
            || count(|it| matches!(it, Meaning::Constant { .. })) > 0;
        self.mentions(&["zone", "timestamptz", "msk", "sgt"])
            || may_read_whole_row(self.sql)
            || combines && self.reads(|ty| ty == Type::Timestamptz)
    }

    fn compares_chars_or_rows(&self) -> bool {
        let mut operands =
            self.lowercase.split("case").skip(1).filter_map(|it| it.split("when").next());
        // The subscripts of a `name` are `"char"`s.
        self.reads(|ty| !ty.sorts_as_stored())
            || self.mentions(&["\"char\"", ".char", "_char"])
            || self.mentions(&["["])
                && (self.mentions(&["name"])
                    || self.reads(|ty| ty.element().unwrap_or(ty) == Type::Name))
            || operands.any(|operand| operand.contains('('))
            || self.mentions(&["case"]) && may_read_whole_row(self.sql)
    }
}

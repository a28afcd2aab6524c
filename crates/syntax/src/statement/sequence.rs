//! The options of sequences and of identity columns.

use baton_values::Result;

use crate::Name;
use crate::ast::TypeName;
use crate::parser::Parser;

#[derive(Clone, Debug)]
pub enum SequenceOption {
    Type(TypeName),
    Increment(i64),
    Min(Option<i64>),
    Max(Option<i64>),
    Start(i64),
    Restart(Option<i64>),
    Cache(i64),
    Cycle(bool),
    OwnedBy(Option<(Name, String)>),
    /// Only for an identity column.
    Name(Name),
}

impl Parser<'_> {
    pub(super) fn sequence_options(&mut self) -> Result<Vec<SequenceOption>> {
        std::iter::from_fn(|| self.sequence_option().transpose()).collect()
    }

    pub(super) fn sequence_option(&mut self) -> Result<Option<SequenceOption>> {
        type Read<'s> = fn(&mut Parser<'s>) -> Result<SequenceOption>;
        let readers: &[(&str, Read<'_>)] = &[
            ("AS", |this| this.scalar_type().map(SequenceOption::Type)),
            ("INCREMENT BY", |this| this.integer().map(SequenceOption::Increment)),
            ("INCREMENT", |this| this.integer().map(SequenceOption::Increment)),
            ("MINVALUE", |this| Ok(SequenceOption::Min(Some(this.integer()?)))),
            ("MAXVALUE", |this| Ok(SequenceOption::Max(Some(this.integer()?)))),
            ("NO MINVALUE", |_| Ok(SequenceOption::Min(None))),
            ("NO MAXVALUE", |_| Ok(SequenceOption::Max(None))),
            ("START WITH", |this| this.integer().map(SequenceOption::Start)),
            ("START", |this| this.integer().map(SequenceOption::Start)),
            ("RESTART", |this| {
                let has_value = this.take("WITH") || this.at_number();
                has_value.then(|| this.integer()).transpose().map(SequenceOption::Restart)
            }),
            ("CACHE", |this| this.integer().map(SequenceOption::Cache)),
            ("CYCLE", |_| Ok(SequenceOption::Cycle(true))),
            ("NO CYCLE", |_| Ok(SequenceOption::Cycle(false))),
            ("OWNED BY NONE", |_| Ok(SequenceOption::OwnedBy(None))),
            ("OWNED BY", |this| Ok(SequenceOption::OwnedBy(Some(this.column_name()?)))),
            ("SEQUENCE NAME", |this| this.name().map(SequenceOption::Name)),
        ];
        self.refuse(&["LOGGED", "UNLOGGED"])?;
        self.choose(readers).map(|read| read(self)).transpose()
    }
}

//! Partition keys and bounds, `ATTACH` and `DETACH`.

use baton_catalog::Strategy;
use baton_values::Result;

use super::{Constraint, Kind};
use crate::Name;
use crate::parser::Parser;

/// A bound, with the texts of its expressions.
#[derive(Debug)]
pub enum BoundSpec {
    Default,
    List(Vec<String>),
    /// `None` leaves that end open.
    Range(Option<String>, Option<String>),
}

#[derive(Debug)]
pub enum PartitionChange {
    Attach(Name, BoundSpec),
    Detach(Name, Detaching),
    AttachIndex(Name),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detaching {
    AtOnce,
    Concurrently,
    /// Ends a concurrent one that was interrupted.
    Finalize,
}

impl Parser<'_> {
    pub(super) fn partition_key(&mut self) -> Result<(Strategy, String)> {
        if self.at("HASH") {
            return self.unsupported("PARTITION BY HASH");
        }
        let strategy =
            self.expect_one_of(&[("RANGE", Strategy::Range), ("LIST", Strategy::List)])?;
        if self.at("(") && !self.is_ahead(2, ")") {
            return self.unsupported("a partition key other than one plain column");
        }
        Ok((strategy, self.in_parens(Self::identifier)?))
    }

    pub(super) fn partition_of(
        &mut self,
        constraints: &mut Vec<Constraint>,
    ) -> Result<(Name, BoundSpec)> {
        let parent = self.name()?;
        if self.at("(") {
            *constraints = self.list_in_parens(|this| match this.table_constraint()? {
                Some(constraint) => Ok(constraint),
                None => this.unsupported("a column's options in PARTITION OF"),
            })?;
        }
        Ok((parent, self.partition_bound()?))
    }

    fn partition_bound(&mut self) -> Result<BoundSpec> {
        if self.take("DEFAULT") {
            return Ok(BoundSpec::Default);
        }
        self.refuse(&["FOR VALUES WITH"])?;
        self.expect("FOR VALUES")?;
        if self.take("IN") {
            return self.list_in_parens(Self::expression_text).map(BoundSpec::List);
        }
        let mut end = |word, open| {
            self.expect(word)?;
            self.in_parens(|this| {
                let text = (!this.take(open)).then(|| this.expression_text()).transpose()?;
                if this.at(",") {
                    this.unsupported("a range bound of several columns")
                } else {
                    Ok(text)
                }
            })
        };
        Ok(BoundSpec::Range(end("FROM", "MINVALUE")?, end("TO", "MAXVALUE")?))
    }

    pub(super) fn partition_change(&mut self, kind: Kind) -> Result<Option<PartitionChange>> {
        if let Some(name) = self.after("ATTACH PARTITION", Self::name)? {
            return Ok(Some(match kind {
                Kind::Index => PartitionChange::AttachIndex(name),
                _ => PartitionChange::Attach(name, self.partition_bound()?),
            }));
        }
        if kind == Kind::Index || !self.take("DETACH PARTITION") {
            return Ok(None);
        }
        let name = self.name()?;
        let how = self.choose(&[
            ("CONCURRENTLY", Detaching::Concurrently),
            ("FINALIZE", Detaching::Finalize),
        ]);
        Ok(Some(PartitionChange::Detach(name, how.unwrap_or(Detaching::AtOnce))))
    }
}

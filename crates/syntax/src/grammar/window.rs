//! Sort orders, windows and their frames.

use baton_values::{Result, sql_error};

use crate::ast::{Frame, FrameBound, FrameUnits, Over, SortItem, Window};
use crate::parser::Parser;

impl Parser<'_> {
    pub(super) fn order_by(&mut self) -> Result<Vec<SortItem>> {
        if !self.take("ORDER") {
            return Ok(Vec::new());
        }
        self.expect("BY")?;
        self.list(Self::sort_item)
    }

    pub(super) fn sort_item(&mut self) -> Result<SortItem> {
        let expr = self.expression()?;
        let descending = match self.after("USING", Self::operator)?.as_deref() {
            None => self.descending(),
            Some("<") => false,
            Some(">") => true,
            Some(other) => return self.unsupported(format_args!("ORDER BY USING {other}")),
        };
        Ok(SortItem { expr, descending, nulls_first: self.nulls_first() })
    }

    pub(crate) fn descending(&mut self) -> bool {
        !self.take("ASC") && self.take("DESC")
    }

    pub(crate) fn nulls_first(&mut self) -> Option<bool> {
        self.choose(&[("NULLS FIRST", true), ("NULLS LAST", false)])
    }

    pub(super) fn over(&mut self) -> Result<Over> {
        match self.at("(") {
            true => Ok(Over::Window(Box::new(self.window()?))),
            false => self.ident().map(Over::Named),
        }
    }

    pub(super) fn window(&mut self) -> Result<Window> {
        self.expect("(")?;
        let is_clause = matches!(self.peek(0).bare(), "partition" | "rows" | "range" | "groups");
        let base = (self.is_ident(0) && !is_clause).then(|| self.text());
        let partition = self.list_after("PARTITION BY", Self::expression)?;
        let (order, frame) = (self.order_by()?, self.frame()?);
        self.expect(")")?;
        Ok(Window { base, partition, order, frame })
    }

    fn frame(&mut self) -> Result<Option<Frame>> {
        use FrameBound::*;
        let Some(units) = self.choose(&[
            ("ROWS", FrameUnits::Rows),
            ("RANGE", FrameUnits::Range),
            ("GROUPS", FrameUnits::Groups),
        ]) else {
            return Ok(None);
        };
        let (has_end, start, mut end) = (self.take("BETWEEN"), self.frame_bound()?, CurrentRow);
        if has_end {
            self.expect("AND")?;
            end = self.frame_bound()?;
        }
        let fault = match (&start, &end) {
            (Following(None), _) => "frame start cannot be UNBOUNDED FOLLOWING",
            (_, Preceding(None)) => "frame end cannot be UNBOUNDED PRECEDING",
            (CurrentRow, Preceding(_)) | (Following(_), Preceding(_) | CurrentRow) => {
                "frame cannot end before it starts"
            }
            _ if !self.take("EXCLUDE NO OTHERS") && self.at("EXCLUDE") => {
                return self.unsupported("EXCLUDE in a window frame");
            }
            _ => return Ok(Some(Frame { units, start, end })),
        };
        Err(self.here(sql_error!(WINDOWING_ERROR, "{fault}")))
    }

    fn frame_bound(&mut self) -> Result<FrameBound> {
        if self.take("CURRENT ROW") {
            return Ok(FrameBound::CurrentRow);
        }
        let mut offset = None;
        if self.at("UNBOUNDED PRECEDING") || self.at("UNBOUNDED FOLLOWING") {
            self.skip();
        } else {
            offset = Some(self.expression()?);
        }
        let following = self.expect_one_of(&[("PRECEDING", false), ("FOLLOWING", true)])?;
        Ok(if following { FrameBound::Following(offset) } else { FrameBound::Preceding(offset) })
    }
}

//! Makes a row fit for an addition whose fields its cell lacks.
//!
//! A row that is older than a column gets the fields that its readers assume, or marks in place of long ones.
//! A row in overflow gets an *excerpt* in its [recipe](crate::row::recipe): a short row whose fields replace the
//! stored ones, except where they are NULL. Escrow and folds then work on the excerpt as they would on a whole row.
//! Neither step changes what any reader sees, so both are made in the committed version itself.

use std::collections::BTreeMap;

use baton_fields::{ABSENT_FIELD, VERSION, take_field};
use baton_model::Level;

use super::sheet::Digest;
use super::{Addition, terms};
use crate::row::cell::{Body, Cell};

const NULL: &[u8] = &[0];
/// The longest field that a number can grow to.
const NUMBER_LEN: usize = 10;

/// Each field of a row, with its tag.
fn fields(row: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut rest, mut fields) = (row.strip_prefix(&[VERSION])?, Vec::new());
    while !rest.is_empty() {
        let start = rest;
        take_field(&mut rest)?;
        fields.push(&start[..start.len() - rest.len()]);
    }
    Some(fields)
}

/// Puts an excerpt's fields into the stored row. `None` means damage.
pub fn lay_over(excerpt: &[u8], row: &mut Vec<u8>) -> Option<()> {
    let mut start = size_of_val(&VERSION);
    for field in fields(excerpt)? {
        let mut rest = row.get(start..)?;
        if !rest.is_empty() {
            take_field(&mut rest)?;
        }
        let mut end = row.len() - rest.len();
        if field != NULL || end == start {
            row.splice(start..end, field.iter().copied());
            end = start + field.len();
        }
        start = end;
    }
    Some(())
}

impl Cell<'_> {
    /// Brings the addition's fields into the newest version, whose value is `row`. `defaults` has those that
    /// the row is too old for. `None` if that has changed nothing.
    pub fn bring_in(
        &mut self,
        addition: &Addition,
        row: &[u8],
        defaults: &[u8],
        level: Level,
    ) -> Option<()> {
        let newest =
            self.versions.first().filter(|it| it.stamp().is_some() && it.kind.is_live())?;
        let wanted = Vec::from_iter(terms::lengths(&addition.stored).map(|(column, _)| column));
        let (mut whole, width) = (fields(row)?, wanted.iter().max()? + 1);
        let stored = whole.len();
        whole.resize(stored.max(width), ABSENT_FIELD);
        let defaults = fields(defaults)?;
        for column in wanted.iter().copied().chain(stored..width) {
            if whole[column] == ABSENT_FIELD {
                let default = *defaults.get(column)?;
                if default.len() <= NUMBER_LEN || wanted.contains(&column) || level < Level::SECOND
                {
                    whole[column] = default;
                } else {
                    baton_host::observe!("written-at", Level::SECOND.0.into());
                }
            }
        }
        let mut kept = newest.body.at_hand().map_or(Some(Vec::new()), fields)?;
        kept.resize(kept.len().max(width), NULL);
        for column in wanted.into_iter().chain(stored..width) {
            kept[column] = whole[column];
        }
        let at_hand = [vec![VERSION], kept.concat()].concat();
        (newest.body.at_hand() != Some(&at_hand)).then_some(())?;
        baton_host::rare!("addition: its fields are brought into the cell");
        let body = newest.body.with_at_hand(at_hand);
        self.detach_below(0);
        self.versions[0].body = body;
        Some(())
    }

    /// The longest that the newest version's recipe can become by the pending additions.
    pub(super) fn longest_recipe(&self, unread: &Digest) -> usize {
        let Some(Body::Recipe(recipe)) = self.versions.first().map(|it| &it.body) else { return 0 };
        let mut longest = BTreeMap::new();
        let lengths = self.additions.iter().flat_map(|it| terms::lengths(it.terms));
        for (column, len) in lengths.chain(unread.columns.iter().map(|it| (it.number, it.longest)))
        {
            let so_far = longest.entry(column).or_insert(NUMBER_LEN);
            *so_far = len.max(*so_far);
        }
        recipe.len() + longest.values().sum::<usize>()
    }
}

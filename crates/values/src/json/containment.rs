//! Whether one `jsonb` value contains another, as `@>` asks.

use baton_model::HashMap;

use crate::{Jsonb, Result, sql_error};

/// Up to this many items are looked for by reading the whole array for each.
const FEW: usize = 8;
/// A test holds its worker and can't be cancelled, so one that takes more steps is given up.
const MAX_STEPS: usize = 1 << 25;

pub(crate) fn contains(whole: &Jsonb, part: &Jsonb) -> Result<bool> {
    let mut search = Search { steps: 0 };
    let is_found = match whole {
        // Only at the top does an array contain a bare scalar.
        Jsonb::Array(items) if part.is_scalar() => items.contains(part),
        _ => search.contains(whole, part),
    };
    if search.steps > MAX_STEPS {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "these jsonb values take too long to compare"
        )
        .with_detail(format!("A containment test may take at most {MAX_STEPS} steps.")));
    }
    Ok(is_found)
}

struct Search {
    steps: usize,
}

impl Search {
    /// The answer means nothing once the steps are used up.
    fn contains(&mut self, whole: &Jsonb, part: &Jsonb) -> bool {
        self.steps += 1;
        crate::meter::spend(1);
        match (whole, part) {
            _ if self.steps > MAX_STEPS => false,
            (Jsonb::Object(_), Jsonb::Object(wanted)) => wanted.iter().all(|(key, part)| {
                whole.member(key).is_some_and(|whole| self.contains(whole, part))
            }),
            (Jsonb::Array(items), Jsonb::Array(wanted)) if wanted.len().min(items.len()) <= FEW => {
                wanted.iter().all(|part| items.iter().any(|whole| self.contains(whole, part)))
            }
            (Jsonb::Array(items), Jsonb::Array(wanted)) => self.contains_many(items, wanted),
            _ => whole == part,
        }
    }

    /// An item contains a part only if it has each of the part's scalars somewhere. So each part is
    /// compared just with the items that have its rarest one.
    fn contains_many(&mut self, items: &[Jsonb], wanted: &[Jsonb]) -> bool {
        let mut holders = HashMap::<&Jsonb, Vec<&Jsonb>>::default();
        for item in items {
            self.each_scalar(item, &mut |scalar| holders.entry(scalar).or_default().push(item));
        }
        let all: Vec<_> = items.iter().collect();
        wanted.iter().all(|part| {
            let mut candidates = &all[..];
            self.each_scalar(part, &mut |scalar| {
                let found = holders.get(scalar).map_or(&[][..], Vec::as_slice);
                candidates = std::cmp::min_by_key(candidates, found, |list| list.len());
            });
            candidates.iter().any(|whole| self.contains(whole, part))
        })
    }

    fn each_scalar<'a>(&mut self, json: &'a Jsonb, visit: &mut impl FnMut(&'a Jsonb)) {
        /// Hashing a scalar costs about this many comparisons.
        const HASHING: usize = 8;
        self.steps += HASHING;
        match json {
            _ if self.steps > MAX_STEPS => {}
            _ if json.is_scalar() => visit(json),
            _ => json.children().for_each(|child| self.each_scalar(child, visit)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SqlState;

    fn list(items: impl Iterator<Item = String>) -> Jsonb {
        Jsonb::parse(&format!("[{}]", items.collect::<Vec<_>>().join(","))).unwrap()
    }

    #[test]
    fn long_arrays_are_compared_within_the_limit() {
        let shapes: [fn(usize) -> [String; 2]; 3] = [
            |n| [format!("{n}"), format!("{n}.0")],
            |n| [format!(r#"{{"a": 1, "id": {n}, "b": 2}}"#), format!(r#"{{"a": 1, "id": {n}}}"#)],
            |n| [format!("[0, [{n}]]"), format!("[[{n}], []]")],
        ];
        for shape in shapes {
            let whole = list((0..30_000).map(|n| shape(n)[0].clone()));
            let part = |end: usize| list((0..end).rev().map(|n| shape(n)[1].clone()));
            assert_eq!(contains(&whole, &part(30_000)).ok(), Some(true));
            assert_eq!(contains(&whole, &part(30_001)).ok(), Some(false));
        }
    }

    #[test]
    fn a_scalar_at_another_depth_is_no_match() {
        let [flat, nested] = [false, true].map(|nests| {
            list((0..20).map(|n| if nests { format!("[{n}]") } else { n.to_string() }))
        });
        assert_eq!(contains(&flat, &nested).ok(), Some(false));
        assert_eq!(contains(&nested, &flat).ok(), Some(false));
    }

    #[test]
    fn a_test_that_nothing_shortens_is_given_up() {
        let whole = list((0..20_000).map(|n| format!(r#"{{"k{n}": true}}"#)));
        assert_eq!(contains(&whole, &whole).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    }
}

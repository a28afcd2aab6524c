//! Keeps a restore from passing a copy's history off as the original's.
//!
//! A snapshot of a whole machine can't be told from the original after a restart, so it may be let into
//! the original's place. That shows only when the original comes back, and is refused. If it is not
//! plainly the copy, it leaves its pedigree, and from then on only the moments in its past are restored.

use std::cmp::Ordering;

use baton_host::planted;
use baton_storage::Pedigree;

use crate::moments::Entry;
use crate::{Error, Result, Store};

pub const NAME: &str = "disputed";

/// For a writer that is refused since the place's last moments are those of `holder`.
pub async fn dispute(
    store: &Store,
    ours: &Pedigree,
    holder: &Pedigree,
    has_its_address: bool,
) -> Result<()> {
    let may_be_the_original = match ours.seniority_over(holder) {
        Some(Ordering::Greater) => true,
        Some(Ordering::Equal) => has_its_address,
        Some(Ordering::Less) | None => false,
    };
    if may_be_the_original && store.get(NAME).await?.is_none() && !planted!("archive-has-no-rivals")
    {
        tracing::error!(
            "a copy of this database may have taken its place, whose later moments are now refused"
        );
        store.put_record(NAME, ours).await?;
    }
    Ok(())
}

pub async fn require_undisputed(store: &Store, entry: &Entry) -> Result<()> {
    let is_shared = match store.get_record::<Pedigree>(NAME).await {
        Ok(rival) => rival.zip(entry.milestone.as_ref()).is_none_or(|(it, at)| it.has_passed(at)),
        Err(Error::Damaged(_)) => false,
        Err(error) => return Err(error),
    };
    is_shared.then_some(()).ok_or_else(|| Error::Disputed { place: store.place(), shared: None })
}

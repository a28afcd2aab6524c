//! Which listing of the catalog a statement sees.
//!
//! Names and the functions that describe objects go by the session's newest listing. The system tables
//! show each point of view one listing throughout, even if a routine that it calls has seen a later one.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::{Arc, Weak};

use baton_catalog::{Directory, Edition, Originals};
use baton_transactions::{Sight, Statement, StatementId};
use baton_values::{Result, SqlError};

use super::Environment;
use crate::system::Listing;

/// What the system tables are made from.
type Shown = (Arc<Listing>, Arc<Directory>);

#[derive(Default)]
pub(super) struct Listings {
    /// A routine's query has begun since the newest listing was read.
    is_outdated: Cell<bool>,
    /// The newest listing is no older than this.
    edition: RefCell<Option<Edition>>,
    shown: RefCell<Vec<(StatementId, Shown)>>,
    /// For each of the transaction's listings that has outlines.
    originals: RefCell<Vec<(Weak<Listing>, Rc<Originals>)>>,
}

impl Listings {
    pub fn end_transaction(&self) {
        self.edition.take();
        self.shown.take();
        self.originals.take();
    }
}

impl Environment {
    /// Every relation as it is now, read once for the statement. `regclass` values can be read and
    /// spelled only after this.
    pub async fn listing(&self) -> Result<Arc<Listing>> {
        if self.listings.is_outdated.get() && self.listing.borrow().is_some() {
            Box::pin(self.renew_listing()).await?;
        }
        self.listings.is_outdated.set(false);
        self.list(&self.listing, Sight::Latest).await
    }

    /// Has the next use of the listing bring it up to date. Until then it stays, since the statements
    /// around a routine spell names with it where they can't wait.
    pub fn outdate_listing(&self) {
        self.listings.is_outdated.set(true);
    }

    async fn renew_listing(&self) -> Result<()> {
        let edition = Some(self.access.edition().await?);
        if *self.listings.edition.borrow() != edition {
            self.listing.replace(Some(self.read_listing(Sight::Latest).await?));
            self.listings.edition.replace(edition);
        }
        self.access.refresh().await
    }

    pub async fn shown_to(&self, statement: &Statement) -> Result<Shown> {
        let kept = &self.listings.shown;
        kept.borrow_mut().retain(|(id, _)| id.is_alive());
        if let Some((_, shown)) = kept.borrow().iter().find(|(id, _)| id.is_of(statement)) {
            return Ok(shown.clone());
        }
        let shown = (self.snapshots_listing().await?, self.snapshots_directory().await?);
        kept.borrow_mut().push((statement.id(), shown.clone()));
        Ok(shown)
    }

    /// Every relation as the system tables show it, which above read committed is as of the snapshot.
    pub async fn snapshots_listing(&self) -> Result<Arc<Listing>> {
        match self.transaction().snapshot_if_taken() {
            Some(_) => self.list(&self.snapshots_listing, Sight::Snapshot).await,
            None => self.listing().await,
        }
    }

    /// The schemas, enums and roles that go with [`Self::snapshots_listing`]. The transaction's own
    /// DDL may refer to newer ones, so after any it is shown the latest.
    pub async fn snapshots_directory(&self) -> Result<Arc<Directory>> {
        if self.transaction().snapshot_if_taken().is_none() || self.access.has_changes() {
            return Ok(self.access.directory());
        }
        if let Some(directory) = self.snapshots_directory.borrow().clone() {
            return Ok(directory);
        }
        let directory = Arc::new(self.access.directory_at_snapshot().await?);
        self.snapshots_directory.replace(Some(directory.clone()));
        Ok(directory)
    }

    async fn list(
        &self,
        kept: &RefCell<Option<Arc<Listing>>>,
        sight: Sight,
    ) -> Result<Arc<Listing>> {
        if let Some(listing) = kept.borrow().clone() {
            return Ok(listing);
        }
        let listing = self.read_listing(sight).await?;
        kept.replace(Some(listing.clone()));
        Ok(listing)
    }

    async fn read_listing(&self, sight: Sight) -> Result<Arc<Listing>> {
        let (listing, originals) =
            Listing::read_now(&self.access, sight, &self.database.listing).await?;
        let (mut all, own) = (self.listings.originals.borrow_mut(), Arc::downgrade(&listing));
        all.retain(|(other, _)| other.strong_count() > 0 && !other.ptr_eq(&own));
        all.extend(originals.map(|it| (own, it.into())));
        if !self.access.has_changes() {
            *self.database.listing.lock() = Some(listing.clone());
        }
        Ok(listing)
    }

    pub fn originals_of(&self, listing: &Arc<Listing>) -> Result<Rc<Originals>> {
        let all = self.listings.originals.borrow();
        let found = all.iter().find(|(other, _)| other.as_ptr() == Arc::as_ptr(listing));
        found.map(|(_, originals)| originals.clone()).ok_or_else(|| {
            SqlError::unsupported("reading the catalog as an earlier transaction saw it")
        })
    }

    /// Has the code that a statement runs next see that statement's own changes of definitions.
    pub fn forget_listings(&self) {
        self.frames.start_epoch();
        self.snapshots_listing.take();
        let had_listing = self.listing.take().is_some();
        self.owes_listing.update(|owes| owes || had_listing);
    }

    pub fn has_listing(&self) -> bool {
        self.listing.borrow().is_some() && !self.listings.is_outdated.get()
    }
}

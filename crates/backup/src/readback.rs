//! Reads an archive's objects back, since one that is there may still not be what was written.
//!
//! Each is read once, and again whenever the store shows it with another length, time or tag.

use std::cell::RefCell;
use std::collections::BTreeMap;

use baton_host::{Instant, blocking, now, planted};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;

use crate::{Backup, Error, Result, Store, frame};

const OBJECTS_IN_FLIGHT: usize = 4;
const READ_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Readback {
    /// How the store showed each object when it was found sound. `None` if its reading has only begun.
    read: BTreeMap<String, Option<ObjectMeta>>,
}

impl Readback {
    /// Reads what a restore of `backup` needs, and begins no object after `deadline`. Those that have
    /// changed come first, and then the stream's, whose lengths are on no record.
    pub async fn go_on(&mut self, backup: &Backup, deadline: Instant) -> Result<()> {
        if planted!("archive-reads-nothing-back") {
            return Ok(());
        }
        let (mut before, mut unread) = (std::mem::take(&mut self.read), Vec::new());
        for (number, (name, shown)) in backup.shown.iter().enumerate() {
            let known = before.remove(name);
            if known.as_ref().and_then(Option::as_ref) != Some(shown) {
                unread.push((known.is_none(), number));
            }
            self.read.extend(known.map(|it| (name.clone(), it)));
        }
        unread.sort_unstable();
        let read = RefCell::new(&mut self.read);
        let check = async |(_, number): (bool, usize)| {
            let (name, shown) = &backup.shown[number];
            read.borrow_mut().insert(name.clone(), None);
            read_back(&backup.store, name, shown.size, number < backup.later.len()).await?;
            read.borrow_mut().insert(name.clone(), Some(shown.clone()));
            Ok(())
        };
        let in_time = stream::iter(unread).take_while(|_| ready(now() < deadline));
        in_time.map(&check).buffer_unordered(OBJECTS_IN_FLIGHT).try_collect().await
    }
}

/// Checks every frame. An object whose length is on no record must end with the mark.
async fn read_back(store: &Store, name: &str, length: u64, needs_mark: bool) -> Result<()> {
    let (mut frames, mut has_mark) = (frame::Reader::new(name.into(), length), false);
    for start in (0..length).step_by(READ_BYTES as usize) {
        let bytes = store.get_range(name, start..length.min(start + READ_BYTES)).await?;
        let check = move || {
            frames.feed(&bytes);
            while let Some(contents) = frames.next()? {
                has_mark = contents.is_empty();
            }
            Ok::<_, Error>((frames, has_mark))
        };
        (frames, has_mark) = blocking(check).await?;
    }
    (has_mark || !needs_mark).then_some(()).ok_or_else(|| Error::ends_early(name))
}

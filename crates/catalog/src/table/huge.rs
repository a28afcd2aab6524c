//! Decodes and encodes the row that a change visits, on another thread if it is huge.
//!
//! A visit can't wait. So it starts the work and answers [`Change::Later`], and the change is polled
//! again once the work is done.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Poll, ready};

use baton_transactions::{Change, Current};
use baton_values::{Result, Value};
use futures::future::LocalBoxFuture;

use super::{Wanted, layout};
use crate::Table;

pub(super) struct Codec<'t> {
    table: &'t Table,
    work: RefCell<Option<LocalBoxFuture<'t, Done>>>,
    /// The huge version that was last shown.
    decoded: RefCell<Option<Result<Vec<Value>>>>,
    encoded: Cell<Option<Box<Encoded>>>,
}

enum Done {
    Decoded(Result<Vec<Value>>),
    Encoded(Box<Encoded>),
}

/// A new version, and what it was made from.
struct Encoded {
    new: Vec<u8>,
    /// Unless it is huge.
    old: Option<Vec<u8>>,
    changed: bool,
    is_own: bool,
}

impl<'t> Codec<'t> {
    pub fn new(table: &'t Table) -> Self {
        Self { table, work: None.into(), decoded: None.into(), encoded: None.into() }
    }

    /// Runs a change whose visits use this.
    pub fn drive<T>(
        &self,
        mut change: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = T> {
        self.encoded.take();
        poll_fn(move |cx| -> Poll<T> {
            let mut work = self.work.borrow_mut();
            if let Some(under_way) = &mut *work {
                match ready!(under_way.as_mut().poll(cx)) {
                    Done::Decoded(row) => *self.decoded.borrow_mut() = Some(row),
                    Done::Encoded(encoded) => self.encoded.set(Some(encoded)),
                }
                *work = None;
            }
            drop(work);
            change.as_mut().poll(cx)
        })
    }

    /// The row's values. With `None`, the visit must answer [`Change::Later`].
    pub fn decode(&self, current: Current) -> Result<Option<Vec<Value>>> {
        let table = self.table;
        let Some(bytes) = current.huge.cloned() else {
            return layout::decode(table, current.value, Wanted::ALL).map(Some);
        };
        if let Some(row) = self.decoded.borrow().as_ref().filter(|_| current.is_repeat) {
            return row.clone().map(Some);
        }
        self.decoded.take();
        self.work.replace(Some(Box::pin(async move {
            let mut row = vec![Value::Null; table.columns.len()];
            let decoded = layout::decode_apart(table, bytes, Wanted::ALL, &mut row).await;
            Done::Decoded(decoded.map(|()| row))
        })));
        Ok(None)
    }

    /// The answer of a visit that updates `current`.
    pub fn put(&self, current: Current, new: &[Value]) -> Change {
        if !layout::will_be_huge(new) {
            return Change::Put(layout::encode(self.table, new));
        }
        let Current { value, huge, changed, is_own, .. } = current;
        let (table, new, old) = (self.table, new.to_vec(), huge.is_none().then(|| value.to_vec()));
        self.work.replace(Some(Box::pin(async move {
            let new = layout::encode_apart(table, &new).await;
            Done::Encoded(Box::new(Encoded { new, old, changed, is_own }))
        })));
        Change::Later
    }

    /// What the last visit gave to [`Self::put`], if the row is still as that one saw it.
    pub fn encoded_for(&self, current: Current) -> Option<Vec<u8>> {
        let Encoded { new, old, changed, is_own } = *self.encoded.take()?;
        let is_same = old.map_or(current.is_repeat, |old| old == current.value);
        (is_same && (changed, is_own) == (current.changed, current.is_own)).then_some(new)
    }
}

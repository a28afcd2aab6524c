//! A list of the directory's objects, in which one is found without a scan.
//!
//! What is derived from the list is made when it is first needed. The only way to change the list is
//! through [`DerefMut`], which forgets all of that, so nothing derived can be stale.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use baton_values::Oid;

/// So short a list is scanned.
const SHORT: usize = 16;

pub trait Keyed {
    /// Whatever else is derived from a list of these.
    type Memo: Default;

    fn oid(&self) -> Oid;

    /// With its schema, or else zero.
    fn full_name(&self) -> (Oid, &str);
}

/// The positions of the objects, sorted by some key.
type Order = OnceLock<Arc<[u32]>>;

pub struct Indexed<T: Keyed> {
    objects: Vec<T>,
    by_oid: Order,
    by_name: Order,
    memo: T::Memo,
}

impl<T: Keyed> Indexed<T> {
    pub(super) fn with_oid(&self, oid: Oid) -> Option<&T> {
        Some(&self.objects[self.position(&self.by_oid, T::oid, oid)?])
    }

    pub(super) fn named(&self, schema: Oid, name: &str) -> Option<&T> {
        let found = self.position(&self.by_name, T::full_name, (schema, name))?;
        Some(&self.objects[found])
    }

    pub(super) fn memo(&self) -> &T::Memo {
        &self.memo
    }

    fn position<'a, K: Ord>(
        &'a self,
        order: &Order,
        key: impl Fn(&'a T) -> K,
        wanted: K,
    ) -> Option<usize> {
        if self.objects.len() <= SHORT {
            return self.objects.iter().position(|it| key(it) == wanted);
        }
        let key = |at: &u32| key(&self.objects[*at as usize]);
        let order = order.get_or_init(|| {
            let mut all = Vec::from_iter(0..self.objects.len() as u32);
            all.sort_by_key(key);
            all.into()
        });
        let first = order.get(order.partition_point(|at| key(at) < wanted))?;
        (key(first) == wanted).then_some(*first as usize)
    }
}

impl<T: Keyed> From<Vec<T>> for Indexed<T> {
    fn from(objects: Vec<T>) -> Self {
        Self { objects, by_oid: Order::new(), by_name: Order::new(), memo: T::Memo::default() }
    }
}

impl<T: Keyed> Default for Indexed<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T: Keyed + Clone> Clone for Indexed<T> {
    fn clone(&self) -> Self {
        let (by_oid, by_name) = (self.by_oid.clone(), self.by_name.clone());
        Self { by_oid, by_name, ..self.objects.clone().into() }
    }
}

impl<T: Keyed + PartialEq> PartialEq for Indexed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.objects == other.objects
    }
}

impl<T: Keyed + std::fmt::Debug> std::fmt::Debug for Indexed<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(f)
    }
}

impl<T: Keyed> Deref for Indexed<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.objects
    }
}

impl<T: Keyed> DerefMut for Indexed<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        *self = std::mem::take(&mut self.objects).into();
        &mut self.objects
    }
}

impl<'a, T: Keyed> IntoIterator for &'a Indexed<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.objects.iter()
    }
}

//! How numbers, text and collections are stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_model::{BlockId, Level, LifeId, Lsn, NodeId, Slot, Timestamp, ViewNumber};

use crate::{Malformed, Stores};

macro_rules! unchanged {
    ($($ty:ty),+) => {$(
        impl Stores<$ty> for $ty {
            fn store(live: &$ty) -> Self {
                live.to_owned()
            }

            fn load(self) -> Result<$ty, Malformed> {
                Ok(self)
            }
        }
    )+};
}

unchanged!((), bool, u8, u32, u64, i32, i64, f32, f64, String);

macro_rules! ids {
    ($($id:ident as $number:ty),+) => {$(
        impl Stores<$id> for $number {
            fn store(live: &$id) -> Self {
                live.0.into()
            }

            fn load(self) -> Result<$id, Malformed> {
                self.try_into().map($id).map_err(Malformed::new)
            }
        }
    )+};
}

ids!(BlockId as u64, Lsn as u64, Timestamp as u64);
ids!(Level as u32, LifeId as u32, NodeId as u32, Slot as u32, ViewNumber as u32);

impl Stores<u16> for u32 {
    fn store(live: &u16) -> Self {
        (*live).into()
    }

    fn load(self) -> Result<u16, Malformed> {
        self.try_into().map_err(Malformed::new)
    }
}

impl Stores<usize> for u64 {
    fn store(live: &usize) -> Self {
        *live as u64
    }

    fn load(self) -> Result<usize, Malformed> {
        self.try_into().map_err(Malformed::new)
    }
}

impl<S: Stores<L>, L> Stores<Arc<L>> for S {
    fn store(live: &Arc<L>) -> Self {
        Stores::<L>::store(live)
    }

    fn load(self) -> Result<Arc<L>, Malformed> {
        Stores::<L>::load(self).map(Arc::new)
    }
}

impl<S: Stores<L>, L> Stores<Option<L>> for Option<S> {
    fn store(live: &Option<L>) -> Self {
        live.as_ref().map(S::store)
    }

    fn load(self) -> Result<Option<L>, Malformed> {
        self.map(S::load).transpose()
    }
}

impl<S: Stores<L>, L> Stores<Vec<L>> for Vec<S> {
    fn store(live: &Vec<L>) -> Self {
        live.iter().map(S::store).collect()
    }

    fn load(self) -> Result<Vec<L>, Malformed> {
        self.into_iter().map(S::load).collect()
    }
}

impl<S: Stores<L>, L, const N: usize> Stores<[L; N]> for Vec<S> {
    fn store(live: &[L; N]) -> Self {
        live.iter().map(S::store).collect()
    }

    fn load(self) -> Result<[L; N], Malformed> {
        let found = self.len();
        let items: Vec<L> = self.load()?;
        items.try_into().map_err(|_| Malformed::new(format!("{found} items stand for {N}")))
    }
}

impl<S: Stores<L>, L: Ord> Stores<BTreeSet<L>> for Vec<S> {
    fn store(live: &BTreeSet<L>) -> Self {
        live.iter().map(S::store).collect()
    }

    fn load(self) -> Result<BTreeSet<L>, Malformed> {
        self.into_iter().map(S::load).collect()
    }
}

/// A map is a list of its entries.
impl<S: Stores<(K, V)>, K: Ord + Clone, V: Clone> Stores<BTreeMap<K, V>> for Vec<S> {
    fn store(live: &BTreeMap<K, V>) -> Self {
        live.iter().map(|(key, value)| S::store(&(key.clone(), value.clone()))).collect()
    }

    fn load(self) -> Result<BTreeMap<K, V>, Malformed> {
        self.into_iter().map(S::load).collect()
    }
}

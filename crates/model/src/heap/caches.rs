//! What is kept only to save time, such as plans and definitions.
//!
//! All caches of a process share one budget. They are emptied together when that much has been put
//! into them, or when that gives refused work the room that it needs.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, MutexGuard};

/// To free more at once would hold a worker for too long.
const MOST_BYTES: usize = 256 << 20;

static ALL: Mutex<Vec<Weak<dyn Cache>>> = Mutex::new(Vec::new());
/// What has been put into them since they were last emptied.
static ADDED: AtomicUsize = AtomicUsize::new(0);

pub trait Cache: Send + Sync + 'static {
    /// Any thread may call this whenever it asks for room, so none may ask while it has a cache locked.
    fn empty(&self);
}

/// Has the cache emptied with all others, for as long as it lives.
pub fn register<C: Cache>(cache: C) -> Arc<C> {
    let (cache, mut all) = (Arc::new(cache), ALL.lock());
    if all.len() == all.capacity() {
        all.retain(|it| it.strong_count() > 0);
        let alive = all.len();
        all.reserve(alive);
    }
    all.push(Arc::<C>::downgrade(&cache));
    cache
}

/// A cache that goes back to its default when it is emptied. It costs nothing until it is used.
#[derive(Default)]
pub struct Cached<T>(OnceLock<Arc<Alone<T>>>);

/// Workers that each lock their own must not share a line of the processor's cache.
#[repr(align(128))]
struct Alone<T>(Mutex<T>);

impl<T: Default + Send + 'static> Cached<T> {
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.get_or_init(|| register(Alone(Mutex::default()))).0.lock()
    }

    pub fn empty(&self) {
        self.0.get().inspect(|cache| cache.empty());
    }
}

impl<T: Default + Send + 'static> Cache for Alone<T> {
    fn empty(&self) {
        let _freed_without_the_lock = std::mem::take(&mut *self.0.lock());
    }
}

fn budget() -> usize {
    MOST_BYTES.min(super::for_work() / 4)
}

/// Call this before something that [weighs](super::weighed) so much goes into a cache.
pub fn make_room_in_caches(bytes: usize) {
    if ADDED.fetch_add(bytes, Relaxed) > budget() {
        empty_all();
        ADDED.fetch_add(bytes, Relaxed);
    }
}

/// Small caches stay. Work that fills the heap would take their room too, and would then have cost
/// the ordinary statements their plans.
pub(super) fn give_up(lacking: usize) {
    if ADDED.load(Relaxed) >= lacking.max(budget() / 8) {
        empty_all();
    }
}

fn empty_all() {
    ADDED.store(0, Relaxed);
    let all = Vec::from_iter(ALL.lock().iter().filter_map(Weak::upgrade));
    all.iter().for_each(|cache| cache.empty());
}

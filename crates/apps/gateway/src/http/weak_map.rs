//! A map whose values last only while somebody uses them.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

pub struct WeakMap<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K, V> Default for WeakMap<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V> WeakMap<K, V> {
    /// The value that is in use under `key`, or else a new one.
    pub fn share(&self, key: K, create: impl FnOnce() -> V) -> Arc<V> {
        let mut values = self.0.lock();
        // Those that nobody uses are removed before the table would grow.
        if values.len() == values.capacity() {
            values.retain(|_, it| it.strong_count() > 0);
            let used = values.len();
            values.reserve(used);
        }
        let known = values.entry(key).or_default();
        known.upgrade().unwrap_or_else(|| {
            let new = Arc::new(create());
            *known = Arc::downgrade(&new);
            new
        })
    }
}

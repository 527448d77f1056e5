//! The seeded random number generator behind every choice in a run, except the order of tasks,
//! which the runtime draws from the same seed.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub struct SimRng(Mutex<Xoshiro256PlusPlus>);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(SeedableRng::seed_from_u64(seed)))
    }

    pub fn within(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    pub fn ms(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }

    pub fn percent(&self, chance: u64) -> bool {
        self.within(0..100) < chance
    }

    pub fn one_of<T: Copy, const N: usize>(&self, choices: [T; N]) -> T {
        choices[self.within(0..N as u64) as usize]
    }

    pub fn any<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut *self.0.lock())
    }

    pub fn shuffled<T>(&self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        items.shuffle(&mut *self.0.lock());
        items
    }
}

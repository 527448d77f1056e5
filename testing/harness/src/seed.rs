//! The one number from which all of a run's choices follow.
//!
//! Each purpose draws from a stream of its own, so adding a draw in one place changes no other.

use std::{fmt, num::ParseIntError, str::FromStr};

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A fast generator whose output is the same on every machine. Not for secrets.
pub type Stream = rand_xoshiro::Xoshiro256PlusPlus;

/// A run's seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub u64);

impl Seed {
    /// A new seed, small enough that every JSON reader keeps it exact.
    pub fn fresh() -> Self {
        Self(rand::random::<u64>() >> 16)
    }

    /// The `index`th stream for `purpose`.
    pub fn stream(self, purpose: &str, index: u64) -> Stream {
        let numbers = [self.0.to_be_bytes(), index.to_be_bytes()];
        let digest = Sha256::new().chain_update(numbers.as_flattened()).chain_update(purpose);
        Stream::from_seed(digest.finalize().into())
    }
}

impl fmt::Display for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Seed {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

//! The identifiers of accounts and assets.

use std::{fmt, num::ParseIntError, str::FromStr};

use tidewater_protocol::canonical;

/// The number of an account or a contract within its ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

/// The number of an asset, which is the same on every ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Asset(pub u16);

macro_rules! number {
    ($($name:ident),+) => {$(
        canonical!(struct $name(_));

        impl $name {
            /// The number as an index.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;
            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    )+};
}
number!(AccountId, Asset);

//! How the relayers of a large network divide its destinations.
//!
//! The relayers form a ring, and each destination in turn takes the next few of them. So their shares
//! differ by at most one destination, and a ledger that joins later is served without any change.

use serde::{Deserialize, Serialize};
use tidewater_protocol::LedgerId;

/// With no more relayers than this, or no more ledgers, every relayer serves every destination.
const MAX_UNSHARDED: u16 = 8;
/// The fewest relayers that serve each destination of a larger network.
const MIN_COPIES: u16 = 3;

/// One relayer's share of the destinations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Shard {
    /// The relayer's place in the ring.
    index: u16,
    /// The number of relayers in the ring.
    of: u16,
    /// How many of them serve each destination.
    copies: u16,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    index: u16,
    of: u16,
    copies: u16,
}

impl TryFrom<Unchecked> for Shard {
    type Error = &'static str;

    fn try_from(Unchecked { index, of, copies }: Unchecked) -> Result<Self, Self::Error> {
        (index < of && (1..=of).contains(&copies))
            .then_some(Self { index, of, copies })
            .ok_or("a shard's `index` must be below `of`, and `copies` must be from 1 to `of`")
    }
}

impl Shard {
    /// The share of relayer `index` in a new network. `None` means every destination.
    pub fn by_default(index: u16, relayers: u16, ledgers: u16) -> Option<Self> {
        (relayers.min(ledgers) > MAX_UNSHARDED && index < relayers).then(|| Self {
            index,
            of: relayers,
            copies: relayers.div_ceil(ledgers).max(MIN_COPIES),
        })
    }

    /// Whether the relayer serves `destination`.
    pub fn serves(self, destination: LedgerId) -> bool {
        let [index, of, copies] = [self.index, self.of, self.copies].map(usize::from);
        (index + of - destination.index() * copies % of) % of < copies
    }
}

/// The value as a relayer's configuration file holds it.
impl std::fmt::Display for Shard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{{ index = {}, of = {}, copies = {} }}", self.index, self.of, self.copies)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_destination_has_three_relayers_and_every_relayer_an_equal_share() {
        for (relayers, ledgers) in [(9, 9), (16, 128), (17, 64), (100, 10)] {
            let shards = (0..relayers).map(|it| Shard::by_default(it, relayers, ledgers).unwrap());
            let shares =
                shards.clone().map(|it| (0..ledgers).filter(|id| it.serves(LedgerId(*id))).count());
            let (least, most) = (shares.clone().min().unwrap(), shares.max().unwrap());
            assert!(least > 0 && most <= least + 1, "{least} to {most}");
            for id in (0..ledgers + 50).map(LedgerId) {
                assert!(shards.clone().filter(|it| it.serves(id)).count() >= 3);
            }
        }
    }

    #[test]
    fn few_relayers_or_few_ledgers_are_not_divided() {
        assert_eq!([Shard::by_default(0, 8, 128), Shard::by_default(0, 16, 8)], [None; 2]);
    }

    #[test]
    fn a_shard_is_read_as_it_is_written_and_an_impossible_one_is_refused() {
        let read =
            |text: &str| toml::from_str::<BTreeMap<String, Shard>>(&format!("shard = {text}"));
        let shard = Shard::by_default(4, 16, 128).unwrap();
        assert_eq!(read(&shard.to_string()).unwrap()["shard"], shard);
        for (index, of, copies) in [(0, 0, 0), (3, 3, 1), (0, 3, 0), (0, 3, 4)] {
            assert!(read(&Shard { index, of, copies }.to_string()).is_err());
        }
    }
}

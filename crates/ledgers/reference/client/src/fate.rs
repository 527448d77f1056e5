//! Decides what became of a message from what its two ledgers show (ledger.md, "Ids"). No I/O.
//!
//! A message that its source has lost may have taken effect, so it is never called pending or displaced.
//! `vectors/fates.json` has every case, and the Python client passes it too.

/// What the source has under a message's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtSource {
    /// The message itself.
    Kept,
    /// Nothing, and no restore can have lost the message.
    Unsent,
    /// Nothing that it can show, and it has been restored since the message's era.
    Lost,
    /// Another message, to which a restore has given the number.
    Reused,
    /// It was not asked, or did not answer.
    Unknown,
}

/// What the destination has applied under a message's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtDestination {
    Nothing,
    /// Something, of which it has no record any more.
    Pruned,
    /// The message's own bytes.
    Same,
    /// Bytes that are not the message's.
    Other,
    /// Bytes that could not be compared with the message's.
    Uncompared,
}

/// All that a message's fate depends on.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub source: AtSource,
    pub destination: AtDestination,
    /// Whether a recovery may replace what the destination has under the number: the lane is frozen,
    /// or has yet to adopt its source's recovery.
    pub may_reopen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The destination's receipt has its outcome.
    Applied,
    /// It has not been applied, and still can be.
    Pending,
    /// It has had no effect, because other bytes took its number.
    Displaced,
    /// A restore has lost it, before or after it took effect.
    Lost,
    /// The record of its outcome is gone.
    Pruned,
    Unknown,
}

impl Facts {
    pub fn fate(self) -> Fate {
        use AtDestination::{Nothing, Other, Pruned, Same, Uncompared};
        use AtSource::{Kept, Lost, Reused, Unknown, Unsent};

        match (self.destination, self.source) {
            // A receipt of its own bytes holds whatever has become of the source.
            (Same, _) => Fate::Applied,
            // An adoption takes a lost message's receipt off its number, and leaves its effect.
            (_, Lost | Reused) => Fate::Lost,
            (Pruned, _) => Fate::Pruned,
            // The receipt shows the bytes that it is about.
            (Uncompared, Kept | Unknown) if !self.may_reopen => Fate::Applied,
            // Only the source can rule out that it has lost the message.
            (_, Unknown) | (Uncompared, Kept) => Fate::Unknown,
            (Nothing, Kept | Unsent) => Fate::Pending,
            (Other | Uncompared, Kept | Unsent) if self.may_reopen => Fate::Pending,
            (Other | Uncompared, Kept | Unsent) => Fate::Displaced,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn every_case_has_the_fate_that_the_vectors_give_it() {
        use AtDestination::{Nothing, Other, Pruned, Same, Uncompared};
        use AtSource::{Kept, Lost, Reused, Unknown, Unsent};

        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../../vectors/fates.json");
        let rows: Vec<Value> = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
        for source in [Kept, Unsent, Lost, Reused, Unknown] {
            for destination in [Nothing, Pruned, Same, Other, Uncompared] {
                for may_reopen in [false, true] {
                    let case = [
                        ("source", json!(format!("{source:?}"))),
                        ("destination", json!(format!("{destination:?}"))),
                        ("may_reopen", json!(may_reopen)),
                    ];
                    let covers = |row: &&Value| {
                        case.iter().all(|(key, it)| row[key].as_array().unwrap().contains(it))
                    };
                    let expected = Vec::from_iter(rows.iter().filter(covers).map(|it| &it["fate"]));
                    let facts = Facts { source, destination, may_reopen };
                    assert_eq!(expected, [&json!(format!("{:?}", facts.fate()))], "{facts:?}");
                }
            }
        }
    }
}

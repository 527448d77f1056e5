//! The newest verified address record of each key (protocol.md, rule 5.15). This does no I/O.

use std::collections::BTreeMap;

use tidewater_protocol::{AddressRecord, NetworkId, VerifyError, VerifyingKey};

/// The least time between two records of one key, each of which costs a write.
const SPACING_MS: u64 = 1000;

/// Why a record was not taken.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Refusal {
    #[error("its time is over an hour ahead of this node's clock")]
    Ahead,
    #[error(transparent)]
    Invalid(VerifyError),
    #[error("its key has signed a record with the later time {time_ms}")]
    Superseded { time_ms: u64 },
    #[error("its key's last record came less than a second ago")]
    TooSoon,
}

pub(super) struct Records {
    network: NetworkId,
    /// Each record, with the time at which it was taken.
    by_key: BTreeMap<VerifyingKey, (AddressRecord, u64)>,
}

impl Records {
    pub fn new(network: NetworkId) -> Self {
        Self { network, by_key: BTreeMap::new() }
    }

    pub fn get(&self, key: &VerifyingKey) -> Option<&AddressRecord> {
        self.by_key.get(key).map(|(record, _)| record)
    }

    pub fn iter(&self) -> impl Iterator<Item = &AddressRecord> {
        self.by_key.values().map(|(record, _)| record)
    }

    /// Verifies and takes `record`. Returns false if it is held already.
    pub fn insert(&mut self, record: AddressRecord, now_ms: u64) -> Result<bool, Refusal> {
        match self.by_key.get(&record.key) {
            Some((held, _)) if *held == record => return Ok(false),
            Some((held, _)) if !record.supersedes(held, self.network) => {
                return Err(Refusal::Superseded { time_ms: held.time_ms });
            }
            Some((_, taken_ms)) if taken_ms.abs_diff(now_ms) < SPACING_MS => {
                return Err(Refusal::TooSoon);
            }
            _ => {}
        }
        record.verify(self.network, now_ms).map_err(|error| match error {
            VerifyError::TimeAhead { .. } => Refusal::Ahead,
            error => Refusal::Invalid(error),
        })?;
        self.by_key.insert(record.key, (record, now_ms));
        Ok(true)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&VerifyingKey) -> bool) {
        self.by_key.retain(|key, _| is_kept(key));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::SigningKey;

    use super::*;

    fn record(time_ms: u64, endpoint: &str) -> AddressRecord {
        let key = SigningKey::from_seed([1; 32]);
        AddressRecord::sign(NetworkId::default(), &key, time_ms, endpoint.into())
    }

    #[test]
    fn no_replayed_forged_or_hasty_record_replaces_the_newest() {
        let (mut records, newest) = (Records::new(NetworkId::default()), record(20, "new:1"));
        assert_eq!(records.insert(newest.clone(), 0), Ok(true));
        let forged = AddressRecord { time_ms: 30, ..newest.clone() };
        for (record, now_ms, result) in [
            (newest.clone(), 0, Ok(false)),
            (record(10, "old:1"), 5000, Err(Refusal::Superseded { time_ms: 20 })),
            (forged, 5000, Err(Refusal::Invalid(VerifyError::BadSignature))),
            (record(u64::MAX, "far:1"), 5000, Err(Refusal::Ahead)),
            (record(30, "next:1"), 999, Err(Refusal::TooSoon)),
        ] {
            assert_eq!(records.insert(record, now_ms), result);
            assert_eq!(records.get(&newest.key), Some(&newest));
        }
        assert_eq!(records.insert(record(30, "next:1"), 1000), Ok(true));
    }

    #[test]
    fn two_records_of_one_time_leave_the_same_one_in_either_order() {
        let [first, second] = [["a:1", "b:1"], ["b:1", "a:1"]].map(|[first, second]| {
            let mut records = Records::new(NetworkId::default());
            _ = records.insert(record(7, first), 0);
            _ = records.insert(record(7, second), 5000);
            Vec::from_iter(records.iter().cloned())
        });
        assert_eq!(first, second);
    }
}

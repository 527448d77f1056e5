//! The records of the write-ahead log.
//!
//! A record holds each checkpoint as a [`Delta`] from the one of the same source before it, so a write
//! costs only the rows that changed. A snapshot depends on no earlier record. An earlier release's
//! record is a plain list of checkpoints, which a stamp may follow.

use std::collections::BTreeMap;

use tidewater_connector::Delta;
use tidewater_net::durable_file::seal::Stamp;
use tidewater_protocol::{
    Bytes, Checkpoint, Decode, DecodeError, Digest, Encode, LedgerId, NetworkId, Reader, canonical,
};

/// The first bytes of a record. No plain list is so long.
const MARKER: [u8; 4] = [0xff; 4];

/// One record, as it is on disk.
pub(crate) enum Record {
    Plain(Vec<Checkpoint>, Option<Stamp>),
    Deltas(Deltas),
}

pub(crate) struct Deltas {
    /// The digest of the checkpoints' header digests, by which a batch recognises its record.
    fingerprint: Digest,
    network: NetworkId,
    checkpoints: Vec<(LedgerId, Delta)>,
    /// The stamp of the log's seal.
    stamp: Option<Stamp>,
}

canonical!(struct Deltas { fingerprint, network, checkpoints, stamp });

impl Record {
    pub fn decode(payload: Bytes) -> Result<Self, DecodeError> {
        if payload.starts_with(&MARKER) {
            return Deltas::from_bytes(payload.slice(MARKER.len()..)).map(Self::Deltas);
        }
        let mut reader = Reader::new(payload.clone());
        let (signed, rest) = (reader.read()?, payload.slice(reader.position()..));
        Ok(Self::Plain(signed, (!rest.is_empty()).then(|| Stamp::from_bytes(rest)).transpose()?))
    }

    /// Whether it holds no vote for any other than `network`.
    pub fn is_of(&self, network: NetworkId) -> bool {
        match self {
            Self::Plain(signed, _) => signed.iter().all(|it| it.network == network),
            Self::Deltas(record) => record.network == network || record.checkpoints.is_empty(),
        }
    }
}

fn fingerprint(signed: &[&Checkpoint]) -> Digest {
    Digest::of(&Vec::from_iter(signed.iter().map(|it| it.block)).to_bytes())
}

/// Whether `payload` is the record of exactly the `signed` checkpoints.
pub(crate) fn is_record_of(payload: &[u8], signed: &[&Checkpoint]) -> bool {
    payload.starts_with(&(MARKER, fingerprint(signed)).to_bytes())
}

/// Each source's last checkpoint in the records so far, encoded.
#[derive(Debug, Default)]
pub(crate) struct Bases(BTreeMap<LedgerId, Bytes>);

impl Bases {
    /// Encodes the next record.
    pub fn encode(
        &mut self,
        network: NetworkId,
        signed: &[&Checkpoint],
        stamp: Option<Stamp>,
    ) -> Bytes {
        let delta = |checkpoint: &&Checkpoint| {
            let encoded = checkpoint.to_bytes();
            let base = self.0.insert(checkpoint.source, encoded.clone()).unwrap_or_default();
            (checkpoint.source, Delta::between(&base, &encoded))
        };
        let checkpoints = signed.iter().map(delta).collect();
        (MARKER, Deltas { fingerprint: fingerprint(signed), network, checkpoints, stamp })
            .to_bytes()
    }

    /// Returns the checkpoints and the stamp of the next record.
    pub fn replay(
        &mut self,
        record: Record,
    ) -> Result<(Vec<Checkpoint>, Option<Stamp>), DecodeError> {
        let (deltas, stamp) = match record {
            Record::Plain(signed, stamp) => return Ok((signed, stamp)),
            Record::Deltas(record) => (record.checkpoints, record.stamp),
        };
        let rebuild = |(source, delta): (LedgerId, Delta)| {
            let base = self.0.entry(source).or_default();
            *base = delta.apply(base)?;
            Checkpoint::from_bytes(base.clone())
        };
        Ok((deltas.into_iter().map(rebuild).collect::<Result<_, _>>()?, stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_record_is_read_with_or_without_its_stamp() {
        let (signed, stamp): (Vec<Checkpoint>, Stamp) = (Vec::new(), (1, 2));
        let read = |payload| Bases::default().replay(Record::decode(payload)?);
        assert_eq!(read(signed.to_bytes()), Ok((vec![], None)));
        assert_eq!(read((signed, stamp).to_bytes()), Ok((vec![], Some(stamp))));
    }
}

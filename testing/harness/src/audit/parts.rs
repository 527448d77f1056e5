//! [`LedgerContents`] that were read in parts: their files, and their union.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use bytes::Bytes;
use tidewater_ledger_state::MessageError;
use tidewater_net::durable_file;
use tidewater_protocol::{Decode, DecodeError, Encode, Evidence, Reader, canonical};

use super::{
    DeliveryBytes, ExecutedTransaction, Inbox, Kind, Ledger, LedgerContents, MessageSummary,
    ReceivedRow, ReplicaReport, SendRow, Tables, database,
};
use crate::record::Fingerprint;

const MAGIC: &[u8] = b"tidewater/ledgers/1\n";

impl LedgerContents {
    /// The contents of a network, from `parts` that have each of its ledgers once.
    pub fn join(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut whole = Self::default();
        for Self { ledgers, evidence, flaws, unread } in parts {
            whole.ledgers.extend(ledgers);
            whole.evidence.extend(evidence);
            whole.flaws.absorb(flaws);
            whole.unread.extend(unread);
        }
        whole.ledgers.sort_by_key(|ledger| ledger.id);
        if whole.unread.is_empty() {
            database::rebuild(&mut whole);
        }
        whole
    }

    /// Writes a part to a file.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut bytes = MAGIC.to_vec();
        let (evidence, flaws) =
            (Vec::from_iter(self.evidence.values()), serde_json::to_string(&self.flaws)?);
        (&self.ledgers, evidence, flaws, &self.unread).encode(&mut bytes);
        Ok(durable_file::create(path, &bytes)?)
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let bytes = Bytes::from(fs::read(path)?);
        let content = bytes.starts_with(MAGIC).then(|| bytes.slice(MAGIC.len()..));
        let (ledgers, evidence, flaws, unread): (_, Vec<Evidence>, String, _) =
            Decode::from_bytes(content.context("it is no survey of this release")?)?;
        let evidence = evidence.into_iter().map(|it| (it.id(), it)).collect();
        Ok(Self { ledgers, evidence, flaws: serde_json::from_str(&flaws)?, unread })
    }
}

canonical!(struct Ledger { id, headers, rulings, settled, unrecorded, outboxes, inboxes, witnesses, carried, tables, trusted });
canonical!(struct ExecutedTransaction { id, height, answer });
canonical!(struct Inbox { entries, messages, orders, frozen });
canonical!(struct DeliveryBytes { body_bytes, backlog_bytes, proof_bytes });
canonical!(struct Tables { sends, received, balances, discrepancies, shows_only_refusals, numbers, checkpoints });
canonical!(struct ReceivedRow { height, source, sequence, message, refusal });
canonical!(enum Kind { 0 => Transfer, 1 => Refund, 2 => Other });

impl Encode for MessageSummary {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self {
            body,
            kind,
            from,
            to,
            asset,
            amount,
            cost: [bytes, fuel],
            is_answer,
            reason,
            refused,
        } = self;
        ((body, kind, from, to), (asset, amount, bytes, fuel), (is_answer, reason, refused))
            .encode(out);
    }
}

impl Decode for MessageSummary {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let ((body, kind, from, to), (asset, amount, bytes, fuel), (is_answer, reason, refused)) =
            reader.read()?;
        Ok(Self {
            body,
            kind,
            from,
            to,
            asset,
            amount,
            cost: [bytes, fuel],
            is_answer,
            reason,
            refused,
        })
    }
}

impl Encode for SendRow {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { key, id, destination, message, sequence, outcome } = *self;
        let (key, refusal) = (key.map(|(id, index)| (id, index as u64)), outcome.map(Result::err));
        ((key, id, destination), (message, sequence, refusal)).encode(out);
    }
}

impl Decode for SendRow {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (key, id, destination): (Option<(Fingerprint, u64)>, _, _) = reader.read()?;
        let (message, sequence, refusal): (_, _, Option<Option<MessageError>>) = reader.read()?;
        let key = key.map(|(id, index)| (id, index as usize));
        Ok(Self {
            key,
            id,
            destination,
            message,
            sequence,
            outcome: refusal.map(|it| it.map_or(Ok(()), Err)),
        })
    }
}

impl Encode for ReplicaReport {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { name, first, headers, balances, limits } = self;
        (name.to_string(), (first, headers, balances, limits)).encode(out);
    }
}

impl Decode for ReplicaReport {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (name, (first, headers, balances, limits)): (String, _) = reader.read()?;
        let name = name.parse().map_err(|_| DecodeError::Invalid("node name"))?;
        Ok(Self { name, first, headers, balances, limits })
    }
}

//! The relay state's part of a snapshot, and its encoding.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{AssetId, Decode, DecodeError, Encode, Height, KeyRing, LedgerId, Reader};

use super::earlier_layouts::{self, Conversion};
use super::{closures::Closure, epochs::Epochs, evidence_log::EvidenceLog, outcomes::LaneOutcomes};
use super::{confirmations::Confirmations, past_restores::PastRestores, peer_logs::PeerLogs};
use super::{resolved_refunds::ResolvedRefunds, revisions::RevisionLog};

/// The mark with which this layout begins. The earlier ones begin with the number of past epochs.
const LAYOUT: u32 = u32::MAX;

/// The part of a snapshot that holds this ledger's past committees, the evidence log, the outcomes,
/// the confirmations, the skipped messages and the key ring.
#[derive(Clone, Default)]
pub struct History {
    pub(super) epochs: Epochs,
    pub(super) evidence_log: Arc<EvidenceLog>,
    pub(super) closures: BTreeMap<LedgerId, Closure>,
    pub(super) outcomes: BTreeMap<LedgerId, LaneOutcomes>,
    pub(super) confirmations: BTreeMap<LedgerId, Confirmations>,
    pub(super) peer_logs: PeerLogs,
    pub(super) resolved_refunds: ResolvedRefunds,
    pub(super) successors: BTreeMap<AssetId, AssetId>,
    pub(super) past_restores: PastRestores,
    pub(super) unrecorded_words: Vec<Height>,
    pub(super) disputed_ms: Option<u64>,
    pub(super) keys: (KeyRing, RevisionLog),
    pub(super) conversion: Conversion,
}

impl Encode for History {
    fn encode(&self, out: &mut Vec<u8>) {
        (LAYOUT, &self.epochs, &self.evidence_log, &self.keys).encode(out);
        (&self.closures, &self.outcomes, &self.confirmations, &self.peer_logs).encode(out);
        (&self.resolved_refunds, &self.successors, &self.past_restores, self.disputed_ms)
            .encode(out);
        self.unrecorded_words.encode(out);
    }
}

impl Decode for History {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.skip_prefix(&LAYOUT.to_be_bytes()) {
            return earlier_layouts::convert(reader);
        }
        let (epochs, evidence_log, keys) = reader.read()?;
        let (closures, outcomes, confirmations, peer_logs) = reader.read()?;
        let (resolved_refunds, successors, past_restores, disputed_ms) = reader.read()?;
        Ok(Self {
            epochs,
            evidence_log,
            closures,
            outcomes,
            confirmations,
            peer_logs,
            resolved_refunds,
            successors,
            past_restores,
            unrecorded_words: reader.read()?,
            disputed_ms,
            keys,
            conversion: Conversion::default(),
        })
    }
}

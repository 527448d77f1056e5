//! The encoding of the relay state's part of a snapshot, in this release's layout and the earlier ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_protocol::{Decode, DecodeError, Encode, LedgerId, Reader, TreeHead};

use super::{backups::Backups, confirmations::Confirmations};
use super::{epochs::Epochs, evidence_log::EvidenceLog, outcomes::LaneOutcomes};

/// The mark of the current layout. An earlier release had the number of lanes in its place.
const LAYOUT: u32 = u32::MAX - 1;
const LAYOUT_WITH_HOLDS: u32 = u32::MAX;

/// The part of a snapshot that holds this ledger's past committees, the evidence log, the outcomes,
/// the confirmations and the skipped messages.
#[derive(Clone)]
pub struct History {
    pub(super) epochs: Epochs,
    pub(super) evidence_log: Arc<EvidenceLog>,
    pub(super) outcomes: BTreeMap<LedgerId, LaneOutcomes>,
    pub(super) confirmations: BTreeMap<LedgerId, Confirmations>,
    pub(super) backups: Backups,
    pub(super) disputed_ms: Option<u64>,
}

impl Encode for History {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { epochs, evidence_log, outcomes, confirmations, backups, disputed_ms } = self;
        (epochs, evidence_log, LAYOUT, (outcomes, confirmations, backups), disputed_ms).encode(out);
    }
}

impl Decode for History {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epochs, evidence_log, layout) = reader.read()?;
        let (outcomes, confirmations, backups) = match layout {
            LAYOUT => reader.read()?,
            LAYOUT_WITH_HOLDS => {
                (reader.read()?, reader.read()?, Backups::decode_with_holds(reader)?)
            }
            lanes => {
                let (mut outcomes, mut confirmations) = (BTreeMap::new(), BTreeMap::new());
                for _ in 0..lanes {
                    let (ledger, lane, heads, count): (_, _, VecDeque<TreeHead>, _) =
                        reader.read()?;
                    outcomes.insert(ledger, lane);
                    confirmations.insert(ledger, Confirmations::unsigned(heads, count));
                }
                (outcomes, confirmations, Backups::default())
            }
        };
        Ok(Self {
            epochs,
            evidence_log,
            outcomes,
            confirmations,
            backups,
            disputed_ms: reader.read()?,
        })
    }
}

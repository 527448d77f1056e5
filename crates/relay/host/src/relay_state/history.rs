//! The encoding of the relay state's part of a snapshot, in this release's layout and the earlier ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_protocol::{Decode, DecodeError, Encode, KeyRing, LedgerId, Reader, TreeHead};

use super::{backups::Backups, confirmations::Confirmations, revisions::RevisionLog};
use super::{closures::Closure, epochs::Epochs, evidence_log::EvidenceLog, outcomes::LaneOutcomes};

/// The mark of the current layout. An earlier release had the number of lanes in its place.
const LAYOUT: u32 = u32::MAX - 4;
/// The mark of the layout that has neither resolved refunds nor successors of assets.
const LAYOUT_WITHOUT_SUCCESSORS: u32 = u32::MAX - 1;
/// The mark of the closed lanes. They come before the layout's mark, unless there are none.
const CLOSURES: u32 = u32::MAX - 3;
const LAYOUT_WITH_HOLDS: u32 = u32::MAX;
/// The mark of the key ring and its log. They come before the layout's mark, unless they are empty.
const KEYS: u32 = u32::MAX - 2;

/// The part of a snapshot that holds this ledger's past committees, the evidence log, the outcomes,
/// the confirmations, the skipped messages and the key ring.
#[derive(Clone)]
pub struct History {
    pub(super) epochs: Epochs,
    pub(super) evidence_log: Arc<EvidenceLog>,
    pub(super) closures: BTreeMap<LedgerId, Closure>,
    pub(super) outcomes: BTreeMap<LedgerId, LaneOutcomes>,
    pub(super) confirmations: BTreeMap<LedgerId, Confirmations>,
    pub(super) backups: Backups,
    pub(super) disputed_ms: Option<u64>,
    pub(super) keys: (KeyRing, RevisionLog),
}

impl Encode for History {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self {
            epochs,
            evidence_log,
            closures,
            outcomes,
            confirmations,
            backups,
            disputed_ms,
            keys,
        } = self;
        (epochs, evidence_log).encode(out);
        if *keys != Default::default() {
            (KEYS, keys).encode(out);
        }
        if !closures.is_empty() {
            (CLOSURES, closures).encode(out);
        }
        (LAYOUT, (outcomes, confirmations, backups), disputed_ms).encode(out);
    }
}

impl Decode for History {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epochs, evidence_log) = reader.read()?;
        let has_keys = reader.skip_prefix(&KEYS.to_be_bytes());
        let keys = if has_keys { reader.read()? } else { Default::default() };
        let has_closures = reader.skip_prefix(&CLOSURES.to_be_bytes());
        let closures = if has_closures { reader.read()? } else { BTreeMap::new() };
        let (outcomes, confirmations, backups) = match reader.read()? {
            LAYOUT => reader.read()?,
            LAYOUT_WITHOUT_SUCCESSORS => {
                (reader.read()?, reader.read()?, Backups::decode_without_successors(reader)?)
            }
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
            closures,
            outcomes,
            confirmations,
            backups,
            disputed_ms: reader.read()?,
            keys,
        })
    }
}

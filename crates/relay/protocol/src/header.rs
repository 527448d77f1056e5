//! Block headers, and the replicas' signatures that prove them final (protocol.md, section 4).
//!
//! An honest replica signs a header only once the block is final, executed and on its disk. If more
//! than a third of the replicas are Byzantine, two signed headers can conflict, which is evidence
//! of a fork.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::checkpoint::check_lane_count;
use crate::genesis::verify_quorum;
use crate::{
    Checkpoint, Digest, Encode, Epoch, Era, Genesis, Height, LedgerId, MAX_LEDGERS, MAX_MEMBERS,
    NetworkId, Signature, SigningKey, TreeHead, VerifyError, VerifyingKey, canonical, quorum,
};

/// A block header: a commitment to the ledger's state after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The ledger's network.
    pub network: NetworkId,
    /// The ledger.
    pub ledger: LedgerId,
    /// The block's height.
    pub height: Height,
    /// The digest of the previous header.
    pub parent: Digest,
    /// The block's time, in milliseconds of Unix time.
    pub time_ms: u64,
    /// The block's digest.
    pub block: Digest,
    /// The Merkle head of the block's events.
    pub entries: TreeHead,
    /// The ledger's era.
    pub era: Era,
    /// How many handovers came before this height.
    pub epoch: Epoch,
    /// The digest of the committee that certifies this height.
    pub committee: Digest,
    /// At a handover, the digest of the committee that certifies later heights.
    pub next: Option<Digest>,
    /// The Merkle head of each outbound lane, by destination. The ledger's own entry is its trail:
    /// a Merkle log of the blocks of its checkpoints, so that one branch of a fork never extends
    /// another.
    pub outbound: Vec<TreeHead>,
    /// The Merkle head of the applied messages of each inbound lane, by source.
    pub applied: Vec<TreeHead>,
    /// The era of each source to which its head in `applied` refers.
    pub adopted: Vec<Era>,
    /// By destination, one past the last message whose outcome the ledger has recorded. It is an
    /// index for finding those records, and is not part of the checkpoint.
    pub settled: Vec<u64>,
    /// Whether validators sign this height.
    pub is_checkpoint: bool,
}

canonical!(struct Header {
    network, ledger, height, parent, time_ms, block, entries, era, epoch, committee, next,
    outbound <= MAX_LEDGERS, applied <= MAX_LEDGERS, adopted <= MAX_LEDGERS,
    settled <= MAX_LEDGERS, is_checkpoint
});

impl Header {
    /// The digest that a replica signs.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/header/2", &self.to_bytes())
    }

    /// The header's checkpoint. Validators sign it only if `is_checkpoint` is set.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            network: self.network,
            source: self.ledger,
            height: self.height,
            time_ms: self.time_ms,
            block: self.digest(),
            era: self.era,
            epoch: self.epoch,
            committee: self.committee,
            outbound: self.outbound.clone(),
            applied: self.applied.clone(),
            adopted: self.adopted.clone(),
            next: self.next,
        }
    }

    /// As [`Checkpoint::position`].
    pub fn position(&self) -> (Era, Height) {
        (self.era, self.height)
    }

    /// The epoch of the block after this one.
    pub fn next_epoch(&self) -> Epoch {
        if self.next.is_some() { self.epoch.next() } else { self.epoch }
    }

    /// Each destination with its lane's head. Leaves out the trail.
    pub fn lanes(&self) -> impl Iterator<Item = (LedgerId, TreeHead)> {
        let heads = (0..=u16::MAX).map(LedgerId).zip(self.outbound.iter().copied());
        heads.filter(|(destination, _)| *destination != self.ledger)
    }

    /// The head of the lane to `destination`. It is empty if that ledger joined in a later epoch.
    pub fn lane_head(&self, destination: LedgerId) -> TreeHead {
        self.outbound.get(destination.index()).copied().unwrap_or_else(TreeHead::empty)
    }

    /// How many messages of each inbound lane have been applied, by source.
    pub fn cursors(&self) -> impl Iterator<Item = u64> {
        self.applied.iter().map(|head| head.size)
    }

    /// How many messages from `source` have been applied. It is 0 for an unknown ledger.
    pub fn cursor(&self, source: LedgerId) -> u64 {
        self.applied.get(source.index()).map_or(0, |head| head.size)
    }

    /// Checks that each list has exactly one entry for each of so many `ledgers`.
    pub fn check_lane_count(&self, ledgers: usize) -> Result<(), VerifyError> {
        check_lane_count(
            &[self.outbound.len(), self.applied.len(), self.adopted.len(), self.settled.len()],
            ledgers,
        )
    }

    /// Signs the header as a replica.
    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign_digest(&self.digest())
    }

    /// Checks one replica's signature.
    pub fn verify(&self, key: &VerifyingKey, signature: &Signature) -> Result<(), VerifyError> {
        key.verify_raw(&self.digest().0, signature)
    }
}

/// A header with the replicas' signatures that prove it final. It is unverified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    /// The header.
    pub header: Header,
    /// Replicas' indices, ascending, and their signatures.
    pub signatures: Vec<(u16, Signature)>,
}

canonical!(struct SignedHeader { header, signatures <= MAX_MEMBERS });

impl SignedHeader {
    /// Checks that a quorum of the ledger's replicas signed the header.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedHeader, VerifyError> {
        // Section 4: the header is of this network and of a known ledger.
        let Header { network, ledger, ref outbound, .. } = self.header;
        genesis.check_network(network)?;
        let replicas = &genesis.ledger(ledger)?.replicas;
        // Section 4: its lists have one length, which may be that of a later register. Otherwise a
        // quorum could void a dispute by keeping a join from the destination.
        self.header.check_lane_count(genesis.plausible_lane_count(ledger, outbound.len()))?;
        // Section 4: a quorum of the ledger's replicas signed it.
        verify_quorum(replicas, quorum(replicas.len()), &self.header.digest(), &self.signatures)?;
        let added_ledgers = outbound.len() - genesis.founding_ledgers();
        Ok(VerifiedHeader { signed: Arc::new(self.clone()), added_ledgers })
    }
}

/// A header whose finality has been verified. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeader {
    signed: Arc<SignedHeader>,
    /// How many more entries its lists have than genesis has ledgers.
    pub(crate) added_ledgers: usize,
}

impl VerifiedHeader {
    /// The header.
    pub fn header(&self) -> &Header {
        &self.signed.header
    }

    /// The header with its signatures, in its encodable form.
    pub fn proof(&self) -> &SignedHeader {
        &self.signed
    }
}

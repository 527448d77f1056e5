//! A ledger's header and the proof that it is final: a quorum of its replicas signed it.
//! Assumes that an honest replica signs a header only once the block is final, executed and on
//! its disk. If more than a third of them lie, two proofs can conflict, and that is evidence.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::checkpoint::check_lane_count;
use crate::genesis::verify_quorum;
use crate::{
    Checkpoint, Digest, Encode, Epoch, Era, Genesis, Height, LedgerId, MAX_LEDGERS, MAX_MEMBERS,
    NetworkId, Signature, SigningKey, TreeHead, VerifyError, VerifyingKey, canonical, quorum,
};

/// The outcome of executing one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The ledger's network.
    pub network: NetworkId,
    /// The ledger.
    pub ledger: LedgerId,
    /// The block's height.
    pub height: Height,
    /// The digest of the header before.
    pub parent: Digest,
    /// The block's time, in milliseconds of Unix time.
    pub time_ms: u64,
    /// The block's digest.
    pub block: Digest,
    /// The tree of the block's outcomes.
    pub entries: TreeHead,
    /// The ledger's era.
    pub era: Era,
    /// How many handovers came before this height.
    pub epoch: Epoch,
    /// The digest of the committee that answers for this height.
    pub committee: Digest,
    /// At a handover, the digest of the committee that answers for later heights.
    pub next: Option<Digest>,
    /// The head of each outbound lane, by destination. In the ledger's own place is its trail, which
    /// has a leaf for each checkpoint's block, so that the branches of a fork never extend each other.
    pub outbound: Vec<TreeHead>,
    /// How many messages of each inbound lane have been applied, by source.
    pub applied: Vec<u64>,
    /// The era of each source to which its count in `applied` refers.
    pub adopted: Vec<Era>,
    /// Whether validators sign this height.
    pub is_checkpoint: bool,
}

canonical!(struct Header {
    network, ledger, height, parent, time_ms, block, entries, era, epoch, committee, next,
    outbound <= MAX_LEDGERS, applied <= MAX_LEDGERS, adopted <= MAX_LEDGERS, is_checkpoint
});

impl Header {
    /// What a replica signs.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/header/1", &self.to_bytes())
    }

    /// What this header says about the lanes. Validators sign it only if `is_checkpoint`.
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

    /// Checks that each list has exactly one entry for each of the network's `ledgers`.
    pub fn check_lane_count(&self, ledgers: usize) -> Result<(), VerifyError> {
        check_lane_count(&[self.outbound.len(), self.applied.len(), self.adopted.len()], ledgers)
    }

    /// A replica's signature.
    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign_digest(&self.digest())
    }

    /// Checks one replica's signature.
    pub fn verify(&self, key: &VerifyingKey, signature: &Signature) -> Result<(), VerifyError> {
        key.verify_raw(&self.digest().0, signature)
    }
}

/// A claim that a header is final.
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
        genesis.check_network(self.header.network)?;
        self.header.check_lane_count(genesis.ledgers.len())?;
        let replicas = &genesis.ledger(self.header.ledger)?.replicas;
        verify_quorum(replicas, quorum(replicas.len()), &self.header.digest(), &self.signatures)?;
        Ok(VerifiedHeader(Arc::new(self.clone())))
    }
}

/// A header that is known to be final. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeader(Arc<SignedHeader>);

impl VerifiedHeader {
    /// The header.
    pub fn header(&self) -> &Header {
        &self.0.header
    }

    /// The proof, for passing on.
    pub fn proof(&self) -> &SignedHeader {
        &self.0
    }
}

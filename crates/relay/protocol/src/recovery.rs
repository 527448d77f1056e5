//! Governance recovery, which restarts a source's lanes after a Byzantine quorum, a fork, a
//! restored backup or a missed handover (protocol.md, section 6).
//!
//! A source's governors order a new era with a committee that they name. Validators never sign the
//! order, and it binds no other ledger: a destination accepts it only when its own governors adopt
//! it. Each step takes at least two governors.

use alloc::vec::Vec;

use crate::genesis::verify_quorum;
use crate::{
    Addresses, Certificate, Checkpoint, Committee, Decode, DecodeError, Digest, Encode, Epoch, Era,
    Genesis, Height, LedgerId, LossStatement, MAX_MEMBERS, NetworkId, Reader, Resumption,
    Signature, SignedHeader, SigningKey, VerifyError, canonical,
};

/// The greatest epoch that a recovery may name, which leaves room for any number of handovers.
const LAST_EPOCH: Epoch = Epoch(u32::MAX as u64);

/// A source's governors' order to begin a new era.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The ledger.
    pub source: LedgerId,
    /// The new era. It must be above the source's current era, so the order cannot be replayed.
    pub era: Era,
    /// The epoch in which the era begins.
    pub epoch: Epoch,
    /// That epoch's committee.
    pub committee: Committee,
    /// The members' addresses.
    pub addresses: Addresses,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct Recovery { source, era, epoch, committee, addresses, approvals <= MAX_MEMBERS });

impl Recovery {
    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        let epoch_state = (self.source, self.era, self.epoch, self.committee.digest());
        Digest::tagged("tidewater/recovery/2", &(network, epoch_state, &self.addresses).to_bytes())
    }

    /// Adds the approval of the source's governor number `index`.
    pub fn approve(&mut self, network: NetworkId, index: u16, key: &SigningKey) {
        let signature = key.sign_digest(&self.digest(network));
        add_approval(&mut self.approvals, index, signature);
    }

    /// Checks that enough of the source's governors approved, and that the committee is sound.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        self.verify_order(genesis)?;
        self.check_committee(genesis)
    }

    fn check_committee(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        // Section 6: its register is sound, has the source, and alters no entry that the verifier has.
        let recovered = genesis.at(&self.committee);
        recovered.register.check_agrees(&genesis.register)?;
        recovered.register.check()?;
        recovered.ledger(self.source)?;
        self.committee.check_possession()
    }

    fn verify_order(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        // Section 6: a quorum of the source's governors approved.
        verify_governors(genesis, self.source, &self.digest(genesis.network), &self.approvals)?;
        // Section 6: the epoch is below 2^32.
        if self.epoch > LAST_EPOCH {
            return Err(DecodeError::Invalid("epoch of a recovery").into());
        }
        // Section 3: the committee is large enough, and has valid addresses.
        self.committee.check_size(genesis.min_committee)?;
        self.addresses.check(&self.committee)
    }
}

/// An unverified proof that a ledger once had a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LossProof {
    /// The header, with its replicas' signatures.
    Header(SignedHeader),
    /// The certificate of its checkpoint. Another ledger may keep this when nobody has the header.
    Certificate(Certificate),
    /// The replicas' statement, for a block of which nobody has either.
    Statement(LossStatement),
}

/// What precedes a certificate. A header begins with its network's id, which is never this.
const CERTIFICATE_FOLLOWS: [u8; 32] = [0; 32];
/// What precedes a statement.
const STATEMENT_FOLLOWS: [u8; 32] = [0xff; 32];

impl LossProof {
    /// The header's checkpoint. For a statement, it is that of the block before.
    pub fn checkpoint(&self) -> Checkpoint {
        match self {
            Self::Header(signed) => signed.header.checkpoint(),
            Self::Certificate(certificate) => certificate.checkpoint.clone(),
            Self::Statement(statement) => statement.kept.clone(),
        }
    }

    /// The height of the block.
    pub fn lost_height(&self) -> Height {
        match self {
            Self::Statement(statement) => Height(statement.kept.height.0.saturating_add(1)),
            _ => self.checkpoint().height,
        }
    }
}

impl Encode for LossProof {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Header(signed) => signed.encode(out),
            Self::Certificate(certificate) => {
                out.extend(CERTIFICATE_FOLLOWS);
                certificate.encode(out);
            }
            Self::Statement(statement) => {
                out.extend(STATEMENT_FOLLOWS);
                statement.encode(out);
            }
        }
    }
}

impl Decode for LossProof {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let prefix = reader.clone().slice(CERTIFICATE_FOLLOWS.len())?.to_vec();
        if prefix == CERTIFICATE_FOLLOWS {
            reader.slice(prefix.len())?;
            reader.read().map(Self::Certificate)
        } else if prefix == STATEMENT_FOLLOWS {
            reader.slice(prefix.len())?;
            reader.read().map(Self::Statement)
        } else {
            reader.read().map(Self::Header)
        }
    }
}

/// The governors' consent that a recovery abandon the blocks that their ledger has lost. The recovery
/// then takes effect without its delay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Abandonment {
    /// The proof of a header that the ledger has signed and no longer has.
    pub proof: LossProof,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct Abandonment { proof, approvals <= MAX_MEMBERS });

impl Abandonment {
    /// The digest that a governor signs. It leaves out the proof, since each may be shown another.
    pub fn digest(recovery: &Recovery, network: NetworkId) -> Digest {
        Digest::tagged("tidewater/abandonment/1", &recovery.digest(network).0)
    }

    /// Checks the proof's signatures, and that enough governors let `recovery` abandon blocks. A
    /// certificate must be one of the `committee` that the ledger has.
    pub fn verify(
        &self,
        recovery: &Recovery,
        genesis: &Genesis,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        let digest = Self::digest(recovery, genesis.network);
        verify_governors(genesis, recovery.source, &digest, &self.approvals)?;
        match &self.proof {
            LossProof::Header(signed) => signed.verify(genesis).map(drop),
            LossProof::Certificate(it) if it.checkpoint.network != genesis.network => {
                Err(VerifyError::NothingLost { found: it.checkpoint.height })
            }
            LossProof::Certificate(certificate) => certificate.verify(committee).map(drop),
            LossProof::Statement(statement) => statement.verify(genesis),
        }
    }
}

/// An unverified proof that a recovery has taken effect on its source. The order alone does not
/// show that, because honest replicas sign a header of the new era only after the order's delay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryProof {
    /// The order.
    pub recovery: Recovery,
    /// A signed header with the order's era, epoch and committee.
    pub signed_header: SignedHeader,
}

canonical!(struct RecoveryProof { recovery, signed_header });

impl RecoveryProof {
    /// Checks the order, and that its source finalized a header under it.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        self.verify_began(genesis)?;
        self.recovery.check_committee(genesis)
    }

    /// Like [`verify`](Self::verify), but skips the register and the proofs of possession. That is
    /// enough to show that earlier eras are over. Each proof costs a pairing, and a Byzantine ledger can begin an era
    /// with new keys in every block.
    pub fn verify_began(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        let (Recovery { source, era, epoch, committee, .. }, header) =
            (&self.recovery, &self.signed_header.header);
        // Section 6: a final header has the order's source, era, epoch and committee.
        let ordered = (*source, *era, *epoch, committee.digest());
        if (header.ledger, header.era, header.epoch, header.committee) != ordered {
            return Err(VerifyError::NotARecovery);
        }
        header.check_lane_count(genesis.lane_count(committee))?;
        self.signed_header.verify(genesis)?;
        self.recovery.verify_order(genesis)
    }
}

/// A destination's governors' order to accept a source's recovery and unfreeze its lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adoption {
    /// The ledger that adopts.
    pub destination: LedgerId,
    /// The source's recovery.
    pub proof: RecoveryProof,
    /// Where the lane resumes.
    pub resumption: Resumption,
    /// The destination's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct Adoption { destination, proof, resumption, approvals <= MAX_MEMBERS });

impl Adoption {
    /// An order that nobody has approved yet.
    pub fn new(destination: LedgerId, proof: RecoveryProof, resumption: Resumption) -> Self {
        Self { destination, proof, resumption, approvals: Vec::new() }
    }

    /// The digest that a governor signs. It covers the network, the era and the committee through
    /// the header.
    pub fn digest(&self) -> Digest {
        let Resumption { from, list_from, .. } = self.resumption;
        let order =
            (self.destination, self.proof.signed_header.header.digest(), from.size, list_from);
        Digest::tagged("tidewater/adoption/1", &order.to_bytes())
    }

    /// Adds the approval of the destination's governor number `index`.
    pub fn approve(&mut self, index: u16, key: &SigningKey) {
        let signature = key.sign_digest(&self.digest());
        add_approval(&mut self.approvals, index, signature);
    }

    /// Checks that enough of the destination's governors approved.
    /// [`crate::LightClient::adopt`] checks this and the recovery too.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        verify_governors(genesis, self.destination, &self.digest(), &self.approvals)
    }
}

pub(crate) fn add_approval(
    approvals: &mut Vec<(u16, Signature)>,
    index: u16,
    signature: Signature,
) {
    approvals.retain(|(other, _)| *other != index);
    approvals.push((index, signature));
    approvals.sort();
}

pub(crate) fn verify_governors(
    genesis: &Genesis,
    ledger: LedgerId,
    digest: &Digest,
    approvals: &[(u16, Signature)],
) -> Result<(), VerifyError> {
    let keys = genesis.ledger(ledger)?;
    // Section 6: one governor is never enough, whatever genesis says.
    verify_quorum(&keys.governors, keys.governor_quorum.max(2).into(), digest, approvals)
}

//! Governance recovery, which restarts a source's lanes after a Byzantine quorum, a fork or a
//! missed handover (protocol.md, section 6).
//!
//! A source's governors order a new era with a committee that they name. Validators never sign the
//! order, and it binds no other ledger: a destination accepts it only when its own governors adopt
//! it. Each step takes at least two governors.

use alloc::vec::Vec;

use crate::recovery_order::{LAST_EPOCH, verify_approved};
use crate::rules::MARKER;
use crate::{
    Addresses, Bare, Bytes, Committee, DecodeError, Digest, Encode, Epoch, Era, Genesis, Jumped,
    LedgerId, LossProof, MAX_MEMBERS, Narrow, NetworkId, Reader, RecoveryOrder, Resumption, Rules,
    Signature, SignedHeader, SignedRecoveryOrder, SigningKey, UndecodedRecovery, VerifyError,
    Versioned, canonical, self_describing,
};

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
    /// The committee changes that the ledger will not carry out. Rules 1 carry none.
    pub jumped: Jumped,
    /// The revision of the source's keys that the approvals claim to be of (rule 5.12). Rules 1 state none.
    pub revision: u32,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

impl Versioned for Recovery {
    fn rules(&self) -> Rules {
        self.committee.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        let named = (Bare(&self.committee), &self.addresses);
        match self.signed_order() {
            None => (self.source, self.era, self.epoch, named, &self.approvals).encode(out),
            Some(signed) => (signed, named).encode(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules != Rules::ONE {
            return Self::decode_named(rules, reader.read()?, reader);
        }
        let ((source, era, epoch), committee) = (reader.read()?, reader.bare(rules)?);
        let unsigned = Self::new(source, era, epoch, committee, reader.read()?);
        Ok(Self { approvals: reader.list(MAX_MEMBERS)?, ..unsigned })
    }
}

self_describing!(Recovery, Adoption);

impl Recovery {
    /// An order that jumps over no change, and that nobody has approved yet.
    pub fn new(
        source: LedgerId,
        era: Era,
        epoch: Epoch,
        committee: Committee,
        addresses: Addresses,
    ) -> Self {
        let (jumped, revision, approvals) = Default::default();
        Self { source, era, epoch, committee, addresses, jumped, revision, approvals }
    }

    /// The source and the era of an encoded recovery or recovery proof. This decodes no key.
    pub fn peek(bytes: Bytes) -> Option<(LedgerId, Era)> {
        let mut reader = Reader::new(bytes);
        reader.skip_prefix(&(MARKER, Rules::TWO).to_bytes());
        reader.read().ok()
    }

    /// The order in its stable form. Rules 1 have none.
    fn signed_order(&self) -> Option<SignedRecoveryOrder> {
        let (Self { source, era, epoch, .. }, head) = (self, *self.committee.head()?);
        let (addresses, jumped) = (self.addresses.digest(), self.jumped.digest());
        let order =
            RecoveryOrder { source: *source, era: *era, epoch: *epoch, head, addresses, jumped };
        Some(SignedRecoveryOrder {
            order,
            revision: self.revision,
            approvals: self.approvals.clone(),
        })
    }

    /// Reads the committee and the addresses that `signed` names (rule 6.2).
    fn decode_named(
        rules: Rules,
        signed: SignedRecoveryOrder,
        reader: &mut Reader,
    ) -> Result<Self, DecodeError> {
        let RecoveryOrder { source, era, epoch, head, .. } = signed.order;
        let (committee, addresses): (Committee, Addresses) = (reader.bare(rules)?, reader.read()?);
        if (committee.head(), addresses.digest()) != (Some(&head), signed.order.addresses) {
            return Err(DecodeError::Invalid("detail of a recovery"));
        }
        let jumped = Jumped::omitted(signed.order.jumped);
        let SignedRecoveryOrder { revision, approvals, .. } = signed;
        Ok(Self { source, era, epoch, committee, addresses, jumped, revision, approvals })
    }

    /// The submission `Recover` of this order with `lost`, unless it is of rules 1.
    pub(crate) fn with_detail(&self, lost: Option<&Abandonment>) -> Option<UndecodedRecovery> {
        let (signed, mut detail) = (self.signed_order()?, Vec::new());
        (Bare(&self.committee), &self.addresses, &self.jumped).encode(&mut detail);
        Abandonment::encode_in(self.rules(), lost, &mut detail);
        Some(UndecodedRecovery { signed, detail: detail.into() })
    }

    /// Reads the detail of a submission `Recover`.
    pub(crate) fn decode_detail(
        signed: &SignedRecoveryOrder,
        reader: &mut Reader,
    ) -> Result<(Self, Option<Abandonment>), DecodeError> {
        let rules = signed.order.head.rules;
        let named = Self::decode_named(rules, signed.clone(), reader)?;
        let recovery = Self { jumped: reader.read()?, ..named };
        if recovery.jumped.digest() != signed.order.jumped {
            return Err(DecodeError::Invalid("detail of a recovery"));
        }
        Ok((recovery, Abandonment::decode_in(rules, reader)?))
    }

    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        if let Some(signed) = self.signed_order() {
            return signed.order.digest(network);
        }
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
        self.committee
            .all_entries(&genesis.register)
            .check_extends(genesis.register.genesis_entries())?;
        recovered.register.check(self.committee.rules())?;
        recovered.ledger(self.source)?;
        self.committee.check_possession()
    }

    /// Like [`verify`](Self::verify), but skips the register and the proofs of possession.
    pub fn verify_order(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        // Section 6: a quorum of the source's governors approved, and the epoch is below 2^32.
        match self.signed_order() {
            Some(signed) => signed.verify(genesis)?,
            None if self.epoch > LAST_EPOCH => {
                return Err(DecodeError::Invalid("epoch of a recovery").into());
            }
            None => verify_approved(
                genesis,
                self.source,
                self.digest(genesis.network),
                self.revision,
                &self.approvals,
            )?,
        }
        // Rule 6.2: a network has no committee of rules below those that it began with.
        self.rules().check_not_below(genesis.committee.rules())?;
        // Section 3: the committee is large enough, and has valid addresses.
        self.committee.check_size(genesis.min_committee)?;
        self.addresses.check(self.committee.len(), genesis.added_ledgers(&self.committee))
    }
}

/// The governors' consent that a recovery abandon the blocks that their ledger had lost. Only an earlier
/// release's blocks hold one that took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Abandonment {
    /// The proof of a header that the ledger has signed and no longer has.
    pub proof: LossProof,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
    /// The governors consent to the loss of no block after this time. An earlier release's order has none.
    pub until_ms: Option<u64>,
}

impl Abandonment {
    /// Appends the field `lost` of a recovery of `rules`.
    pub(crate) fn encode_in(rules: Rules, lost: Option<&Self>, out: &mut Vec<u8>) {
        let Some(Self { proof, approvals, until_ms }) = lost else { return out.push(0) };
        out.push(if until_ms.is_some() { 2 } else { 1 });
        proof.encode_in(rules, out);
        approvals.encode(out);
        until_ms.inspect(|it| it.encode(out));
    }

    /// Reads what [`encode_in`](Self::encode_in) wrote.
    pub(crate) fn decode_in(
        rules: Rules,
        reader: &mut Reader,
    ) -> Result<Option<Self>, DecodeError> {
        let has_time = match reader.read()? {
            0 => return Ok(None),
            1 => false,
            2 => true,
            tag => return Err(DecodeError::UnknownTag(tag)),
        };
        Ok(Some(Self {
            proof: LossProof::decode_in(rules, reader)?,
            approvals: reader.list(MAX_MEMBERS)?,
            until_ms: has_time.then(|| reader.read()).transpose()?,
        }))
    }

    /// The digest that a governor signs. It leaves out the proof, since each may be shown another.
    pub fn digest(recovery: &Recovery, until_ms: Option<u64>, network: NetworkId) -> Digest {
        let order = recovery.digest(network);
        match until_ms {
            None => Digest::tagged("tidewater/abandonment/1", &order.0),
            Some(time_ms) => {
                Digest::tagged("tidewater/abandonment/2", &(order, time_ms).to_bytes())
            }
        }
    }

    /// Checks the proof's signatures, and that enough governors let `recovery` abandon blocks. A
    /// certificate must be one of the `committee` that the ledger has.
    pub fn verify(
        &self,
        recovery: &Recovery,
        genesis: &Genesis,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        let digest = Self::digest(recovery, self.until_ms, genesis.network);
        genesis.keys(recovery.source)?.verify_governors(&digest, &self.approvals)?;
        // Section 6, "Recovery": they agreed to the loss of no later block.
        let lost = self.proof.checkpoint();
        if self.until_ms.is_some_and(|it| lost.time_ms > it) {
            return Err(VerifyError::NothingLost { found: lost.height });
        }
        match &self.proof {
            // Rule 6.4: no new key can sign a lost block.
            LossProof::Header(signed) => signed.verify_since(genesis, 0).map(drop),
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

impl Versioned for RecoveryProof {
    fn rules(&self) -> Rules {
        self.recovery.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        (Bare(&self.recovery), Bare(&self.signed_header)).encode(out);
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { recovery: reader.bare(rules)?, signed_header: reader.bare(rules)? })
    }
}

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
        header.rules().check_equals(committee.rules())?;
        self.signed_header.verify_narrowed(genesis)?;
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

impl Versioned for Adoption {
    fn rules(&self) -> Rules {
        self.proof.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        (self.destination, Bare(&self.proof)).encode(out);
        if self.rules() != Rules::ONE {
            self.proof.signed_header.narrowed(self.destination).opening().encode(out);
        }
        (&self.resumption, &self.approvals).encode(out);
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (destination, mut proof): (LedgerId, RecoveryProof) =
            (reader.read()?, reader.bare(rules)?);
        if rules != Rules::ONE {
            let row: Option<_> = reader.read()?;
            // Rule 6.7: it has a row unless the header is older than the lane.
            if row.is_some() != (destination.index() < proof.signed_header.header.ledgers()) {
                return Err(DecodeError::Invalid("row of an adoption"));
            }
            proof.signed_header = proof.signed_header.with_opening(row);
        }
        Ok(Self {
            destination,
            proof,
            resumption: reader.read()?,
            approvals: reader.list(MAX_MEMBERS)?,
        })
    }
}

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
        genesis.keys(self.destination)?.verify_governors(&self.digest(), &self.approvals)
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

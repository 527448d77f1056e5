//! The replicas' signatures that prove a header final (protocol.md, section 4).
//!
//! An honest replica signs a header only once the block is final, executed and on its disk. If more
//! than a third of the replicas are Byzantine, two signed headers can conflict, which is evidence
//! of a fork.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Header;
use crate::{
    Checkpoint, DecodeError, Digest, Genesis, LedgerKeys, Rules, Signature, VerifyError, Versioned,
};

/// A header with the replicas' signatures that prove it final. It is unverified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    /// The header.
    pub header: Header,
    /// The revision of the ledger's keys that the signatures claim to be of. It only chooses the error if
    /// they fail (rule 5.12), and is 0 in the form of rules 1.
    pub revision: u32,
    /// Replicas' indices, ascending, and their signatures.
    pub signatures: Vec<(u16, Signature)>,
}

impl SignedHeader {
    /// The header with these signatures. Verification gives it the number of their revision.
    pub fn new(header: Header, signatures: Vec<(u16, Signature)>) -> Self {
        Self { header, revision: 0, signatures }
    }

    /// The same, stating that its signatures are of the revision with this `number`, if its form can.
    #[must_use]
    pub fn of_revision(self, number: u32) -> Self {
        Self { revision: if self.rules() == Rules::ONE { 0 } else { number }, ..self }
    }

    /// Checks that the header has all of its rows, and that a quorum of the ledger's replicas signed it.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedHeader, VerifyError> {
        if !self.header.has_all_rows() {
            return Err(DecodeError::Invalid("header without its rows").into());
        }
        self.verify_narrowed(genesis)
    }

    /// Like [`verify`](Self::verify), for the header of a proof or a submission, whose lists may be
    /// empty. Its rows must be read through [`Header::row`].
    pub fn verify_narrowed(&self, genesis: &Genesis) -> Result<VerifiedHeader, VerifyError> {
        self.verify_since(genesis, u32::MAX)
    }

    /// Like [`verify_narrowed`](Self::verify_narrowed), but the keys of any revision from number `oldest`
    /// on may have signed. A thief may hold retired keys, so the caller needs another reason to believe
    /// such a header, as when it comes from its own disk.
    pub fn verify_since(
        &self,
        genesis: &Genesis,
        oldest: u32,
    ) -> Result<VerifiedHeader, VerifyError> {
        // Section 4: the header is of this network and of a known ledger.
        let Header { network, ledger, .. } = self.header;
        let ledgers = self.header.ledgers();
        genesis.check_network(network)?;
        let current = genesis.keys(ledger)?;
        // Section 4: its lists have one length, which may be that of a later register. Otherwise a
        // quorum could void a dispute by keeping a join from the destination.
        self.header.check_lane_count(genesis.plausible_lane_count(ledger, ledgers))?;
        // Section 4: a quorum of the ledger's replicas signed it.
        let checkpoint = self.header.checkpoint();
        let signed_by =
            |keys: &LedgerKeys| keys.verify_replicas(&checkpoint.block, &self.signatures);
        let revision =
            signed_by(current).map(|()| genesis.ring.number(ledger)).or_else(|error| {
                let mut earlier =
                    genesis.key_history(ledger).skip(1).take_while(|it| it.0 >= oldest);
                let found = earlier.find(|(_, keys)| signed_by(keys).is_ok());
                found
                    .map(|(number, _)| number)
                    .ok_or_else(|| genesis.explain(ledger, self.revision, error))
            })?;
        let added_ledgers = ledgers - genesis.founding_ledgers();
        Ok(VerifiedHeader {
            signed: Arc::new((self.clone().of_revision(revision), checkpoint)),
            revision,
            added_ledgers,
            extends: None,
        })
    }
}

/// A header whose finality has been verified. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeader {
    signed: Arc<(SignedHeader, Checkpoint)>,
    revision: u32,
    /// How many more entries its lists have than genesis has ledgers.
    pub(crate) added_ledgers: usize,
    /// The digest of an earlier header of which every lane has been verified to be a prefix of this one's.
    extends: Option<Digest>,
}

impl VerifiedHeader {
    /// Whether [`LaneFrontiers`](crate::LaneFrontiers) has verified that the trail and every lane extend
    /// those of `earlier`.
    pub fn extends(&self, earlier: &Checkpoint) -> bool {
        self.extends == Some(earlier.block)
    }

    pub(crate) fn as_extension_of(&self, earlier: &Checkpoint) -> Self {
        Self { extends: Some(earlier.block), ..self.clone() }
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.signed.0.header
    }

    /// The newest revision of the ledger's keys under which the signatures were valid, in the verifier's ring.
    pub fn revision(&self) -> u32 {
        self.revision
    }

    /// The header's checkpoint, whose `block` is the header's digest.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.signed.1
    }

    /// The header with its signatures, in its encodable form.
    pub fn proof(&self) -> &SignedHeader {
        &self.signed.0
    }
}

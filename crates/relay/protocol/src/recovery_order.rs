//! The stable forms of a recovery, which every program reads whatever rules they lead to
//! (protocol.md, section 6).

use alloc::vec::Vec;

use crate::{
    Bytes, CommitteeHead, DecodeError, Digest, Encode, Epoch, Era, Genesis, LedgerId, MAX_MEMBERS,
    NetworkId, Signature, VerifyError, canonical,
};

/// The greatest epoch that a recovery may name, which leaves room for any number of handovers.
pub(crate) const LAST_EPOCH: Epoch = Epoch(u32::MAX as u64);

/// The 184 bytes that governors sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryOrder {
    /// The ledger.
    pub source: LedgerId,
    /// The new era.
    pub era: Era,
    /// The epoch in which the era begins.
    pub epoch: Epoch,
    /// The head of that epoch's committee.
    pub head: CommitteeHead,
    /// The digest of that committee's addresses.
    pub addresses: Digest,
    /// The digest of the changes that the recovery jumps over.
    pub jumped: Digest,
}

canonical!(struct RecoveryOrder { source, era, epoch, head, addresses, jumped });

impl RecoveryOrder {
    /// The greatest era that fits in a height of rules 2 (rule 2.4).
    pub const LAST_ERA: Era = Era((1 << 23) - 1);

    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        Digest::tagged("tidewater/recovery/3", &(network, self).to_bytes())
    }
}

/// An order with its unverified approvals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRecoveryOrder {
    /// The order.
    pub order: RecoveryOrder,
    /// The revision of the source's keys that the approvals claim to be of (rule 5.12).
    pub revision: u32,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct SignedRecoveryOrder { order, revision, approvals <= MAX_MEMBERS });

impl SignedRecoveryOrder {
    /// Checks the bounds of the era and the epoch, and that enough governors approved (rule 6.1).
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        let Self { order, revision, approvals } = self;
        if order.era > RecoveryOrder::LAST_ERA || order.epoch > LAST_EPOCH {
            return Err(DecodeError::Invalid("era or epoch of a recovery").into());
        }
        verify_approved(genesis, order.source, order.digest(genesis.network), *revision, approvals)
    }
}

/// Checks that the governors of `source` have approved the recovery with this `digest`.
pub(crate) fn verify_approved(
    genesis: &Genesis,
    source: LedgerId,
    digest: Digest,
    revision: u32,
    approvals: &[(u16, Signature)],
) -> Result<(), VerifyError> {
    let keys = genesis.keys(source)?;
    // Rule 5.11: in accepting their terms, the current governors have signed the recovery that those name.
    if genesis.ring.newest(source).is_some_and(|terms| terms.recovery == digest) {
        return Ok(());
    }
    keys.verify_governors(&digest, approvals)
        .map_err(|error| genesis.explain(source, revision, error))
}

/// The submission `Recover`, before its detail is decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UndecodedRecovery {
    /// The order.
    pub signed: SignedRecoveryOrder,
    /// All that the order names by a digest, in the layout of its rules.
    pub detail: Bytes,
}

canonical!(struct UndecodedRecovery { signed, detail });

impl UndecodedRecovery {
    /// Why a ledger cannot take it. Only an order that passes rule 6.1 gives
    /// [`VerifyError::UnsupportedRules`].
    pub fn refusal(&self, genesis: &Genesis) -> VerifyError {
        let checked = self
            .signed
            .verify(genesis)
            .and_then(|()| self.signed.order.head.rules.check_supported());
        checked.err().unwrap_or(DecodeError::Invalid("detail of a recovery").into())
    }
}

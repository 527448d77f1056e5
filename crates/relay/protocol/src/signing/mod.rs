//! A validator's signing rules (protocol.md, section 5).
//!
//! [`SigningHistory::accept`] decides whether a final header may be signed. It checks the header's
//! committee here, and then applies the double-sign protection in `history.rs`. The caller must
//! sync the accepted checkpoint to its write-ahead log before the signature leaves.

mod history;

use alloc::vec::Vec;

pub use history::SigningHistory;

use crate::{
    Checkpoint, Committee, ConsistencyProof, Digest, Epoch, Era, Height, LedgerId, PublicKey, Row,
    Rules, TreeHead, ValidatorIndex, VerifiedHeader, Versioned,
};

/// Consistency proofs from the shorter tree to the longer, for each destination whose lane differs
/// between two checkpoints.
pub type LaneProofs = [(LedgerId, ConsistencyProof)];

/// Why a validator does not sign a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignError {
    /// The header is not a checkpoint.
    #[error("height {0} is not a checkpoint")]
    NotACheckpoint(Height),
    /// The committee is not on the validator's chain, or the source's handovers must be read first.
    #[error("the committee of epoch {0} is not known")]
    UnknownCommittee(Epoch),
    /// The header's signatures need a key that has been retired since they were verified.
    #[error("height {0} is signed with a retired key")]
    RetiredKey(Height),
    /// The header does not list one lane for each ledger of its epoch.
    #[error("height {0} does not list the ledgers of its epoch")]
    LaneCount(Height),
    /// The validator is not a member of that epoch's committee.
    #[error("this validator is not a member in epoch {0}")]
    NotAMember(Epoch),
    /// The height is below the remembered ones, or the validator has signed in a later epoch.
    #[error("height {0} is too far below the newest one signed")]
    TooOld(Height),
    /// These lanes need consistency proofs: destination, shorter tree, longer tree.
    #[error("nothing proves that {} lanes continue what was signed", .0.len())]
    MissingProofs(Vec<(LedgerId, TreeHead, TreeHead)>),
    /// The validator has signed, or verified a recovery, in a later era of the source.
    #[error("era {0} is over")]
    EraOver(Era),
    /// The checkpoint conflicts with a signed one, so the source has forked.
    #[error("it conflicts with the checkpoint signed at height {0}")]
    Conflict(Height),
}

/// What a validator has verified for itself about the committees of a header's source.
#[derive(Clone, Copy, Debug)]
pub struct KnownCommittees<'a> {
    /// The source's newest era whose recovery proof it has verified.
    pub era: Era,
    /// The source's newest epoch to which it knows every handover.
    pub epoch: Epoch,
    /// Whether that epoch's committee is on its own chain of committees.
    pub is_on_chain: bool,
    /// The committee that its own chain has for the header's epoch.
    pub committee: Option<&'a Committee>,
    /// The digest of the successor that this committee has decided on.
    pub successor: Option<Digest>,
}

impl SigningHistory {
    /// Records the checkpoint of `header` as signed, if the rules let the holder of `key` sign it.
    /// Returns the checkpoint and the signer's index in its committee. An error changes nothing.
    pub fn accept(
        &mut self,
        header: &VerifiedHeader,
        proofs: &LaneProofs,
        known: KnownCommittees<'_>,
        key: &PublicKey,
    ) -> Result<(Checkpoint, ValidatorIndex), SignError> {
        // Section 5, rule 1: the header is final, as its type shows, and is a checkpoint.
        let checkpoint = header.checkpoint().clone();
        let (verified, added_ledgers, header) = (header, header.added_ledgers, header.header());
        if !header.is_checkpoint {
            return Err(SignError::NotACheckpoint(header.height));
        }
        // Section 5, rule 6: nothing is signed in an era that the source has left.
        if header.era < known.era {
            return Err(SignError::EraOver(header.era));
        }
        // Section 5, rules 5 and 6: a later era needs its recovery proof, and a later epoch the
        // handovers before it, so that every epoch that may still need a vote is remembered.
        let unknown = SignError::UnknownCommittee(header.epoch);
        if header.era > known.era || header.epoch > known.epoch {
            return Err(unknown);
        }
        // Section 6: nothing is signed after a recovery to a committee that is not on the chain.
        if !known.is_on_chain {
            return Err(unknown);
        }
        // Section 5, rule 2: a final header is not consent. Its committee must be on the chain.
        let committee = known
            .committee
            .filter(|it| (it.digest(), it.rules()) == (header.committee, header.rules()))
            .ok_or(unknown)?;
        // Section 5, rule 2: its lists have the length of that committee's register.
        let listed =
            if committee.rules().is_first() { added_ledgers } else { header.outbound.len() };
        if listed != committee.entries().ledgers.len() {
            return Err(SignError::LaneCount(header.height));
        }
        // Rule 3.8: every row that anybody can open later is known, and the source's own is empty.
        let own = checkpoint.row(header.ledger);
        if checkpoint.rules() != Rules::ONE && own != Ok(Row::empty(header.ledger)) {
            return Err(SignError::LaneCount(header.height));
        }
        // Section 5, rule 2: a handover must name the successor that the committee decided on.
        if header.next.is_some() && header.next != known.successor {
            return Err(SignError::UnknownCommittee(header.epoch.next()));
        }
        let signer = committee.index_of(key).ok_or(SignError::NotAMember(header.epoch))?;
        // Section 5, rules 3 to 6: double-sign protection.
        let is_proven_from = |earlier: &Checkpoint| verified.extends(earlier);
        self.check_with(&checkpoint, proofs, is_proven_from)?;
        self.insert(checkpoint.clone());
        Ok((checkpoint, signer))
    }
}

#[cfg(test)]
mod tests;

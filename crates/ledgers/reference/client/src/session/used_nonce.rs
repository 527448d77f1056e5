//! Decides why a nonce that the ledger reports as used has no receipt.

use tidewater_connector::{LedgerError, replicas::Quorums};

/// The reason why a used nonce has no receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UsedNonce {
    /// No transaction used the nonce. It was in a gap that the ledger has closed.
    Retired,
    /// The record has been pruned.
    TooOld,
}

impl UsedNonce {
    /// Interprets a lookup that found no receipt. `used_reports` counts the replicas that reported
    /// the nonce as used **before the lookup began**. Only a quorum of those ensures that one
    /// honest replica said both things, in that order.
    pub fn infer(quorums: Quorums, used_reports: usize, absence: &LedgerError) -> Option<Self> {
        match absence {
            LedgerError::NotYet if quorums.is_quorum(used_reports) => Some(Self::Retired),
            LedgerError::Pruned if quorums.is_quorum(used_reports) => Some(Self::TooOld),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quorum_can_retire_a_nonce() {
        let infer =
            |used_reports| UsedNonce::infer(Quorums::of(4), used_reports, &LedgerError::NotYet);
        assert_eq!([infer(2), infer(3)], [None, Some(UsedNonce::Retired)]);
    }
}

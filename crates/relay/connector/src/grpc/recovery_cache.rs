//! The newest recovery of a ledger that has been verified, so that reading it again is cheap.

use tidewater_protocol::{Genesis, LedgerId, RecoveryProof};

#[derive(Default)]
pub struct RecoveryCache {
    proof: Option<RecoveryProof>,
    /// The number of the ring's revision under which `proof` is valid. The number in the proof itself is
    /// one replica's claim (protocol.md, rule 5.12).
    revision: u32,
}

impl RecoveryCache {
    /// The place for a proof that is valid under `genesis`. A revision may have emptied it, and the ledger
    /// then shows the proof with new signatures (rule 5.11).
    pub fn under(&mut self, genesis: &Genesis, ledger: LedgerId) -> &mut Option<RecoveryProof> {
        let revision = genesis.ring.number(ledger);
        if std::mem::replace(&mut self.revision, revision) != revision {
            self.proof.take_if(|it| it.verify_began(genesis).is_err());
        }
        &mut self.proof
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Rules;
    use tidewater_protocol::testing::{Testnet, revise, spare_key};

    use super::*;

    #[test]
    fn a_proof_is_dropped_with_its_signers_key_whatever_revision_it_claims() {
        let (net, ledger) = (Testnet::under(Rules::TWO, 4, 2), LedgerId(0));
        let mut proof = net.source(ledger).recover(&net.genesis.committee);
        proof.signed_header.revision = u32::MAX;
        let (mut genesis, mut cache) = (net.genesis.clone(), RecoveryCache::default());
        *cache.under(&genesis, ledger) = Some(proof);
        for (replica, has_signed) in [(3, false), (0, true)] {
            let key = spare_key(replica).verifying_key();
            let list = revise(&genesis, ledger, |it| it.keys.replicas[usize::from(replica)] = key);
            genesis = genesis.revised(&list).unwrap();
            assert_eq!(cache.under(&genesis, ledger).is_none(), has_signed);
        }
    }
}

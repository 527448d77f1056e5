//! Finds the revisions of its source's keys under which recorded evidence verifies.
//!
//! A ledger keeps evidence, and the recovery of its era, as they were signed. The source may have revised its
//! keys before, between and after those, and the numbers that signatures claim are unsigned
//! (protocol.md, rule 5.12). So each revision is tried.

use tidewater_protocol::{Attestation, Chain, Evidence, Genesis, LedgerId};

/// The revisions that the file of some evidence must prove.
#[derive(Debug, PartialEq)]
pub struct EvidenceKeys {
    /// The revision under which its chain verifies.
    pub chain: u32,
    /// The revision whose keys signed its headers, if the ring has that. Only in a dispute can it be
    /// a later one (rule 10.6).
    pub headers: Option<u32>,
}

impl EvidenceKeys {
    pub fn of(evidence: &Evidence, chain: &Chain, genesis: &Genesis) -> Self {
        let source = evidence.source();
        let has_signed = |number: &u32| {
            let then = genesis.at_revision(source, *number);
            [&evidence.first, &evidence.second].into_iter().all(|it| match it {
                Attestation::Header(signed) => signed.verify_narrowed(&then).is_ok(),
                Attestation::Halt(halt) => halt.verify(&then).is_ok(),
                _ => true,
            })
        };
        if let Some(common) = revisions_of(chain, source, genesis).find(has_signed) {
            return Self { chain: common, headers: Some(common) };
        }
        let chain = revisions_of(chain, source, genesis).next().unwrap_or_default();
        Self { chain, headers: (chain..=genesis.ring.number(source)).find(has_signed) }
    }
}

/// The revisions of `source` under which the recovery of `chain`, if it has one, is valid. The oldest is first.
pub fn revisions_of(
    chain: &Chain,
    source: LedgerId,
    genesis: &Genesis,
) -> impl Iterator<Item = u32> {
    (0..=genesis.ring.number(source)).filter(move |number| {
        let then = genesis.at_revision(source, *number);
        chain.recovery.as_ref().is_none_or(|it| it.verify_began(&then).is_ok())
    })
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize_under, revise, spare_key};
    use tidewater_protocol::{ConflictKind, Header, OfflineEvidence, Rules};

    use super::*;

    #[test]
    fn a_dispute_has_a_file_although_the_keys_changed_after_its_recovery_and_after_its_header() {
        let (net, ledger) = (Testnet::under(Rules::TWO, 4, 2), LedgerId(0));
        let genesis = (0..2).fold(net.genesis.clone(), |genesis, number| {
            let key = spare_key(number).verifying_key();
            genesis.revised(&revise(&genesis, ledger, |it| it.keys.replicas[0] = key)).unwrap()
        });
        let mut source = net.source(ledger);
        let chain = Chain::from(source.recover(&net.genesis.committee));
        let (header, then) = (source.cut(), genesis.at_revision(ledger, 1));
        let forged = Header { time_ms: header.time_ms + 1, ..header.clone() }.checkpoint();
        let dispute = Evidence {
            first: source.certify(&forged).into(),
            second: finalize_under(&then, &header).of_revision(2).into(),
            conflict: ConflictKind::SameHeight,
            committee: None,
        };
        let keys = |genesis| EvidenceKeys::of(&dispute, &chain, genesis);
        assert_eq!(keys(&genesis), EvidenceKeys { chain: 0, headers: Some(1) });
        assert_eq!(keys(&net.genesis), EvidenceKeys { chain: 0, headers: None });

        let revisions = then.ring.revisions(ledger).into();
        let file = OfflineEvidence { revisions, ..OfflineEvidence::new(dispute, chain) };
        file.verify(&net.genesis).unwrap();
    }
}

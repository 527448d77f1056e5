//! The parts from which an archive's client makes a proof file.

use tidewater_aggregator::anchored_genesis;
use tidewater_ledger_state::{BoundReceipt, OutcomeProof, SourceReceipt, VerifiedOutcome};
use tidewater_net::Network;
use tidewater_protocol::{
    BatchWithProof, Certificate, Chain, Delivery, Era, MessageProof, SignedHeader, WithAdmission,
    canonical,
};

/// All that an archive has of one message, unverified.
#[derive(Clone, Debug)]
pub struct ArchivedProof {
    /// The newest era of the message's source that the archive has followed.
    pub source_era: Era,
    /// The newest era of its destination whose history the archive knows to have the `outcome`.
    pub destination_era: Era,
    /// The message under a header of its source, if that is the archive's ledger.
    pub sent: Option<(SignedHeader, BatchWithProof)>,
    pub outcome: Option<ArchivedOutcome>,
}

canonical!(struct ArchivedProof { source_era, destination_era, sent, outcome });

/// A message with its destination's receipt.
#[derive(Clone, Debug)]
pub struct ArchivedOutcome {
    pub bound: BoundReceipt,
    /// The certificate under which it was delivered, and the chain that leads to its committee.
    pub certificate: Certificate,
    pub chain: Chain,
    /// The receipt of its refund, if one has arrived.
    pub refund: Option<BoundReceipt>,
}

canonical!(struct ArchivedOutcome { bound, certificate, chain, refund });

/// A proof file that has been verified offline.
pub struct VerifiedFile {
    pub file: WithAdmission<OutcomeProof>,
    pub shown: VerifiedOutcome,
}

impl ArchivedProof {
    /// The valid file that shows the most. A file has one set of keys for each ledger, so a refund that
    /// was signed after a revision may have to be left out.
    pub fn into_file(
        self,
        from_source: Option<SourceReceipt>,
        network: &Network,
    ) -> Option<VerifiedFile> {
        let mut proofs = Vec::new();
        if let Some(ArchivedOutcome { bound, certificate, chain, refund }) = self.outcome {
            let delivery = Delivery { certificate, batch: bound.batch };
            let certified = MessageProof { chain, delivery };
            proofs.extend(refund.into_iter().map(Some).chain([None]).map(|refund| {
                let (certified, receipt) = (certified.clone(), bound.receipt.clone());
                OutcomeProof::Settled { certified, receipt, refund }
            }));
        }
        proofs.extend(from_source.map(OutcomeProof::FromSource));
        let sent = |(signed_header, batch)| OutcomeProof::Sent { signed_header, batch };
        proofs.into_iter().chain(self.sent.map(sent)).find_map(|it| verified_file(it, network))
    }
}

/// Adds to `proof` the keys that signed it, and verifies the file. Those keys may have been retired since,
/// which is why only an archive that read them while they were current may supply such a proof.
fn verified_file(proof: OutcomeProof, network: &Network) -> Option<VerifiedFile> {
    let (network, ledgers) = (network.latest(), proof.ledgers());
    let newest = anchored_genesis(&network);
    let mut roots = (*newest).clone();
    for signed in signed_headers(&proof) {
        let revision = signed.verify_since(&newest, 0).ok()?.revision();
        roots = roots.at_revision(signed.header.ledger, revision);
    }
    let file = network.proof_file(proof, &roots, &ledgers);
    let genesis = file.genesis_for(&roots.with_first_keys(), &ledgers).ok()?;
    Some(VerifiedFile { shown: file.proof.verify(&genesis).ok()?, file })
}

fn signed_headers(proof: &OutcomeProof) -> Vec<&SignedHeader> {
    match proof {
        OutcomeProof::Sent { signed_header, .. } => vec![signed_header],
        OutcomeProof::Settled { certified, receipt, refund } => {
            let receipts = refund.iter().map(|it| &it.receipt).chain([receipt]);
            let recovery = certified.chain.recovery.iter().map(|it| &it.signed_header);
            receipts.map(|it| &it.signed_header).chain(recovery).collect()
        }
        OutcomeProof::FromSource(SourceReceipt { chain, signed_header, .. }) => {
            chain.recovery.iter().map(|it| &it.signed_header).chain([signed_header]).collect()
        }
        OutcomeProof::Certified(_) => Vec::new(),
    }
}

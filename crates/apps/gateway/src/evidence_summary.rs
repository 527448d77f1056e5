//! A summary of one piece of evidence. It can only be built by verifying the evidence.

use serde::Serialize;
use tidewater_aggregator::CommitteeHistory;
use tidewater_net::NodeName;
use tidewater_protocol::{
    Attestation, Bytes, Digest, Encode, Evidence, Genesis, LedgerId, Offence, Offender,
    OfflineEvidence, VerifiedEvidence, VerifyError,
};
use utoipa::ToSchema;

/// One piece of evidence, and what it proves.
#[derive(Clone, Serialize, ToSchema)]
pub struct EvidenceSummary {
    /// The evidence's id.
    #[schema(value_type = String)]
    pub id: Digest,
    /// The ledger whose checkpoints or headers conflict.
    #[schema(value_type = u16)]
    pub source: LedgerId,
    /// The source's era. The evidence freezes only lanes that are still in that era.
    pub era: u64,
    /// The epoch of the accused committee.
    pub epoch: u64,
    /// The height of the conflict.
    pub height: u64,
    /// What happened: `equivocation`, `dispute`, `fork` or `guilty-committee`.
    #[schema(value_type = String)]
    pub offence: Offence,
    /// The two kinds of signed statement that conflict, such as "two certificates".
    pub kind: &'static str,
    /// How the statements conflict.
    pub clash: String,
    /// The validators that signed both statements.
    pub validators: Vec<Guilty>,
    /// The replicas that signed both statements.
    pub replicas: Vec<Guilty>,
    /// Whether the evidence freezes the source's lanes until a governance recovery.
    pub freezes: bool,
    /// The ledgers that have recorded the evidence.
    #[schema(value_type = Vec<u16>)]
    pub held_by: Vec<LedgerId>,
    /// The `OfflineEvidence`, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub evidence: Bytes,
    #[serde(skip)]
    verified: VerifiedEvidence,
}

/// A node that evidence convicts.
#[derive(Clone, Serialize, ToSchema)]
pub struct Guilty {
    /// The node's name.
    pub name: String,
    /// The key that signed, in hex.
    pub key: String,
}

impl EvidenceSummary {
    /// Verifies the evidence and its chain.
    pub fn new(offline: &OfflineEvidence, genesis: &Genesis) -> Result<Self, VerifyError> {
        let evidence = &offline.resolve_committee(genesis)?;
        let verified = evidence.verify(&genesis.at(offline.chain.admission.start(genesis).1))?;
        let source = verified.source();
        let validator = |it: &Offender| Guilty { name: it.name.clone(), key: it.key.to_string() };
        let replicas = verified.replicas().iter().map(|(index, key)| Guilty {
            name: NodeName::Replica(source, *index).to_string(),
            key: key.to_string(),
        });
        Ok(Self {
            id: evidence.id(),
            source,
            era: verified.era().0,
            epoch: verified.epoch().0,
            height: verified.height().0,
            offence: verified.offence(),
            kind: kind(evidence),
            clash: verified.conflict().to_string(),
            validators: verified.offenders().iter().map(validator).collect(),
            replicas: replicas.collect(),
            freezes: verified.freezes(),
            held_by: Vec::new(),
            evidence: offline.to_bytes(),
            verified,
        })
    }

    /// Whether the source's governors have begun a new era since.
    pub fn is_overtaken(&self, committee_history: &CommitteeHistory) -> bool {
        self.verified.era() < committee_history.era()
    }
}

fn kind(evidence: &Evidence) -> &'static str {
    use Attestation::{Certificate, Header, Vote};
    match (&evidence.first, &evidence.second) {
        (Vote(_), Vote(_)) => "two votes",
        (Certificate(_), Certificate(_)) => "two certificates",
        (Header(_), Header(_)) => "two finality proofs",
        (Vote(_), Certificate(_)) | (Certificate(_), Vote(_)) => "a vote and a certificate",
        _ => "a certificate and a finality proof",
    }
}

//! A summary of one piece of evidence. It can only be built by verifying the evidence.

use serde::Serialize;
use tidewater_aggregator::CommitteeHistory;
use tidewater_net::NodeName;
use tidewater_protocol::{
    Attestation, Bytes, Digest, Encode, Evidence, EvidenceFile, Genesis, LedgerId, Offence,
    Offender, OfflineEvidence, RivalChanges, VerifyError,
};
use utoipa::ToSchema;

/// One piece of evidence, and what it proves.
#[derive(Clone, Serialize, ToSchema)]
pub struct EvidenceSummary {
    /// The evidence's id.
    #[schema(value_type = String)]
    pub id: Digest,
    /// The ledger whose checkpoints or headers conflict. Two committee changes have no source, era
    /// or height.
    #[schema(value_type = Option<u16>)]
    pub source: Option<LedgerId>,
    /// The source's era. The evidence freezes only lanes that are still in that era.
    pub era: Option<u64>,
    /// The epoch of the accused committee.
    pub epoch: u64,
    /// The height of the conflict.
    pub height: Option<u64>,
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
    /// The evidence file, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub evidence: Bytes,
    /// Whether it verifies only with a trust anchor beside genesis.
    pub rests_on_anchor: bool,
    /// Whether it needs a key that its source has retired. Whoever holds that key could have made it since.
    pub rests_on_retired_key: bool,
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
    /// Verifies the evidence and its chain. The ring of `genesis` only shows which keys are retired.
    pub fn new(file: &EvidenceFile, genesis: &Genesis) -> Result<Self, VerifyError> {
        let summary = match file {
            EvidenceFile::Attestations(it) => Self::of_attestations(it, genesis),
            EvidenceFile::Changes(it) => Self::of_changes(it, genesis),
        }?;
        Ok(Self {
            evidence: file.to_bytes(),
            rests_on_anchor: file.is_anchored(genesis),
            ..summary
        })
    }

    fn of_changes(rivals: &RivalChanges, genesis: &Genesis) -> Result<Self, VerifyError> {
        Ok(Self {
            id: rivals.id(),
            source: None,
            era: None,
            epoch: rivals.epoch().0,
            height: None,
            offence: Offence::GuiltyCommittee,
            kind: "two committee changes",
            clash: "two successors of one committee".into(),
            validators: rivals.verify(genesis)?.iter().map(validator).collect(),
            replicas: Vec::new(),
            freezes: false,
            held_by: Vec::new(),
            evidence: Bytes::new(),
            rests_on_anchor: false,
            rests_on_retired_key: false,
        })
    }

    fn of_attestations(offline: &OfflineEvidence, genesis: &Genesis) -> Result<Self, VerifyError> {
        let roots = genesis.with_first_keys();
        let evidence = &offline.resolve_committee(&roots)?;
        let verified = evidence.verify(&offline.genesis(&roots)?)?;
        let source = verified.source();
        let replicas = verified.replicas().iter().map(|(index, key)| Guilty {
            name: NodeName::Replica(source, *index).to_string(),
            key: key.to_string(),
        });
        Ok(Self {
            id: evidence.id(),
            source: Some(source),
            era: Some(verified.era().0),
            epoch: verified.epoch().0,
            height: Some(verified.height().0),
            offence: verified.offence(),
            kind: kind(evidence),
            clash: verified.conflict().to_string(),
            validators: verified.offenders().iter().map(validator).collect(),
            replicas: replicas.collect(),
            freezes: verified.freezes(),
            held_by: Vec::new(),
            evidence: Bytes::new(),
            rests_on_anchor: false,
            rests_on_retired_key: genesis.ring.number(source) > 0
                && offline.verify(genesis).is_err(),
        })
    }

    /// Whether the source's governors have begun a new era since.
    pub fn is_overtaken(&self, committee_history: &CommitteeHistory) -> bool {
        self.era.is_some_and(|era| era < committee_history.era().0)
    }
}

fn validator(offender: &Offender) -> Guilty {
    Guilty { name: offender.name.clone(), key: offender.key.to_string() }
}

fn kind(evidence: &Evidence) -> &'static str {
    use Attestation::{Certificate, Halt, Header, Vote};
    match (&evidence.first, &evidence.second) {
        (Vote(_), Vote(_)) => "two votes",
        (Certificate(_), Certificate(_)) => "two certificates",
        (Header(_), Header(_)) => "two finality proofs",
        (Vote(_), Certificate(_)) | (Certificate(_), Vote(_)) => "a vote and a certificate",
        (Halt(_), _) => "a certificate and its source's governors' statement of a halt",
        _ => "a certificate and a finality proof",
    }
}

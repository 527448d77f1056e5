//! What a piece of evidence proves, for people and as JSON. It is made only by verifying.

use std::fmt;

use serde::Serialize;
use tidewater_committee::Roster;
use tidewater_proof::{
    Attestation, Conviction, Culprit, Digest, Epoch, Evidence, Genesis, Handover, Height, LedgerId,
    Refusal, VerifyingKey,
};
use tidewater_wire::NodeName;

use crate::table::Table;

#[derive(Serialize)]
pub struct Charge {
    pub id: Digest,
    pub source: LedgerId,
    pub epoch: Epoch,
    pub height: Height,
    /// What contradicts what.
    pub kind: &'static str,
    pub clash: String,
    pub validators: Vec<Culprit>,
    pub replicas: Vec<Replica>,
    pub freezes: bool,
    assumes_no_fork: bool,
    /// Whether other evidence proves the fork that this assumes away. Then it names nobody.
    pub void: bool,
    #[serde(skip)]
    conviction: Conviction,
}

#[derive(Serialize)]
pub struct Replica {
    pub name: NodeName,
    key: VerifyingKey,
}

impl Charge {
    pub fn new(evidence: &Evidence, genesis: &Genesis) -> Result<Self, Refusal> {
        let conviction = evidence.verify(genesis)?;
        let source = conviction.source();
        let replica = |&(index, key)| Replica { name: NodeName::Replica(source, index), key };
        Ok(Self {
            id: evidence.id(),
            source,
            epoch: conviction.epoch(),
            height: conviction.height(),
            kind: kind(evidence),
            clash: conviction.clash().to_string(),
            validators: conviction.guilty().to_vec(),
            replicas: conviction.replicas().iter().map(replica).collect(),
            freezes: conviction.freezes(),
            assumes_no_fork: conviction.assumes_no_fork(),
            void: false,
            conviction,
        })
    }

    /// Whether the source's governors have replaced the committee since.
    pub fn is_overtaken(&self, roster: &Roster) -> bool {
        let last = roster.handovers().into_iter().rfind(Handover::is_decreed);
        self.conviction.recovered() < last.map(|decree| decree.height())
    }

    /// Clears those whom a charge names only by assuming what another disproves.
    pub fn weigh_together(charges: &mut [Self]) {
        let all = Vec::from_iter(charges.iter().map(|charge| charge.conviction.clone()));
        for charge in charges.iter_mut() {
            if all.iter().any(|other| charge.conviction.is_voided_by(other)) {
                (charge.void, charge.freezes, charge.validators) = (true, false, Vec::new());
            }
        }
    }
}

fn kind(evidence: &Evidence) -> &'static str {
    use Attestation::{Certificate, Finality, Vote};
    match (&evidence.first, &evidence.second) {
        (Vote(_), Vote(_)) => "two votes",
        (Certificate(_), Certificate(_)) => "two certificates",
        (Finality(_), Finality(_)) => "two finality proofs",
        (Vote(_), Certificate(_)) | (Certificate(_), Vote(_)) => "a vote and a certificate",
        (Vote(_), _) | (_, Vote(_)) => "a vote and a finality proof",
        _ => "a certificate and a finality proof",
    }
}

impl fmt::Display for Charge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, source, epoch, height, kind, clash, .. } = self;
        writeln!(f, "Evidence {id:.16} is valid: {kind} contradict each other.")?;
        writeln!(f, "They show {clash}, for ledger {source} at height {height} of epoch {epoch}.")?;
        if self.void {
            return writeln!(
                f,
                "It names nobody, because ledger {source} is proven to have forked."
            );
        }
        let mut table = Table::new(["guilty", "key"]).left_aligned();
        self.validators.iter().for_each(|it| table.row([it.name.clone(), it.key.to_string()]));
        self.replicas.iter().for_each(|it| table.row([it.name.to_string(), it.key.to_string()]));
        writeln!(f, "\n{table}")?;
        if self.assumes_no_fork {
            writeln!(f, "This holds unless ledger {source}'s own replicas have forked it.")?;
        }
        match self.freezes {
            true => writeln!(
                f,
                "That is more than may be faulty: it freezes ledger {source}'s lanes, until they are recovered."
            ),
            false => writeln!(f, "It freezes nothing."),
        }
    }
}

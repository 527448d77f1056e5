//! Audits the evidence: each piece is valid, accuses a real committee and names nobody honest. A
//! conflict between two certificates names all who must have signed both, and nothing else freezes
//! a lane.

use std::collections::BTreeSet;

use tidewater_net::NodeName;
use tidewater_protocol::{Attestation, Era};

use super::{AuditInputs, Findings, Promise};

/// Returns the number of conflicts between certificates, and everyone who is named.
pub(super) fn check(case: AuditInputs, findings: &mut Findings) -> (usize, BTreeSet<String>) {
    let genesis = case.network.genesis();
    let overlap = 2 * genesis.committee.quorum() - genesis.committee.len();
    let guilty: BTreeSet<_> = case.run_context.byzantine.iter().map(ToString::to_string).collect();
    let byzantine =
        case.run_context.byzantine.iter().filter(|it| matches!(it, NodeName::Validator(_)));
    let can_forge_a_handover = byzantine.count() >= genesis.committee.quorum();
    let (mut conflicts, mut convicted, mut freezable) = (0, BTreeSet::new(), BTreeSet::new());
    for (id, evidence) in &case.contents.evidence {
        let mut fail = |why: String| findings.add(Promise::Accountable, || format!("{id} {why}"));
        let conviction = match evidence.verify(genesis) {
            Ok(conviction) => conviction,
            Err(refusal) => {
                fail(format!("proves nothing: {refusal}"));
                continue;
            }
        };
        let source = conviction.source();
        let claimed = (conviction.era(), conviction.epoch(), conviction.committee());
        // A captured ledger's headers are not read, but in era 0 all ledgers have the same committees.
        let ledgers =
            case.contents.ledgers.iter().filter(|it| it.id == source || claimed.0 == Era(0));
        let mut headers = ledgers.flat_map(|ledger| &ledger.headers);
        let has_sat = headers.any(|it| (it.era, it.epoch, it.committee) == claimed);
        if !(evidence.is_fork() || has_sat || can_forge_a_handover) {
            fail("accuses a committee that never sat".into());
        }
        let validators = conviction.offenders().iter().map(|culprit| {
            let later =
                case.run_context.later_members.iter().find(|it| it.member.key == culprit.key);
            later.map_or(culprit.name.clone(), |it| it.name.to_string())
        });
        let replicas = conviction.replicas().iter().map(|it| NodeName::Replica(source, it.0));
        for name in validators.chain(replicas.map(String::from)) {
            if !guilty.contains(&name) {
                fail(format!("names {name}, who is honest"));
            }
            convicted.insert(name);
        }
        if let (Attestation::Certificate(_), Attestation::Certificate(_)) =
            (&evidence.first, &evidence.second)
        {
            conflicts += 1;
            if conviction.offenders().len() < overlap {
                fail(format!("names {} signers, and not {overlap}", conviction.offenders().len()));
            }
        }
        freezable.extend(conviction.freezes().then_some(source));
    }
    for lane in case.contents.lanes().filter(|&lane| case.contents.inbox(lane).frozen) {
        if !freezable.contains(&lane.source) {
            findings.add(Promise::Accountable, || format!("{lane} is frozen without evidence"));
        }
    }
    (conflicts, convicted)
}

//! A quorum makes true handovers to the largest committees, each with new keys, so that whoever reads
//! them spends seconds on each.
//!
//! These tests cannot be made quick. They fail only if reading the chain takes longer than a timeout,
//! and eight replicas must each do that same work first.

use std::time::{Duration, Instant};

use tidewater_byzantine::forged_handover::attacker_key;
use tidewater_protocol::*;

use crate::byzantine_quorum::Quorum;
use crate::colluding_validators::ColludingValidators;
use crate::driver::Workspace;
use crate::{THREE_LEDGERS, each, pay, start_relayer_on_an_empty_disk};

const HANDOVERS: usize = 14;

/// Stops the relayer and the guilty validators, and leads ledgers 0 and 1 back to the founders.
fn make_chain(workspace: &Workspace, colluders: &ColludingValidators) -> Quorum {
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0 validator/0..2");
    let genesis = workspace.network_dir().network().genesis().clone();
    let largest = (1..HANDOVERS).map(|round| {
        let keys =
            Vec::from_iter((0..MAX_MEMBERS).map(|it| attacker_key(round * MAX_MEMBERS + it)));
        let members =
            keys.iter().map(|key| ValidatorInfo::new(key, key.batch_key().verifying_key()));
        // Decoding checks no proof of possession.
        let added = tidewater_protocol::RegisterEntries::default();
        let committee = Committee::from_bytes((Vec::from_iter(members), added).to_bytes()).unwrap();
        let committee = genesis
            .committee_under(genesis.committee.rules(), &committee, Default::default())
            .unwrap();
        Quorum { committee, keys }
    });
    largest.chain([Quorum::of_founders(workspace)]).fold(
        Quorum::of_founders(workspace),
        |sitting, next| {
            let handover = Submission::Handover(sitting.hand_over(colluders, &next.committee));
            std::thread::scope(|scope| {
                scope.spawn(|| colluders.show_to(0, &handover));
                colluders.show_until_accepted(&handover);
            });
            next
        },
    )
}

#[test]
fn evidence_at_the_end_of_a_long_chain_can_be_exported() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    let founders = make_chain(workspace, &colluders);
    let truth = Checkpoint { epoch: Epoch(HANDOVERS as u64), ..colluders.truth() };
    let truth = Checkpoint { committee: founders.committee.digest(), ..truth };
    let lie = Checkpoint { block: Digest::of(b"another"), ..truth.clone() };
    let [first, second] = [truth, lie].map(|it| founders.certify(&it).into());
    let committee = Some(founders.committee);
    let evidence = Evidence {
        first,
        second,
        conflict: ConflictKind::SameHeight,
        committee: committee.map(Into::into),
    };
    let id = evidence.id().to_string();
    colluders.show_until_accepted(&Submission::Evidence(evidence));
    workspace.wait_for("lanes", "/lanes/0/frozen", true);

    let listed = workspace.attempt("evidence list").1.to_string();
    assert!(listed.contains(&id), "{listed}");
    workspace.run(&format!("evidence export {id:.16} --out piece.evidence"));
    let verified = workspace.run("evidence verify piece.evidence");
    let guilty = each(&verified["evidence"][0]["validators"], "name");
    assert_eq!(guilty, ["validator/0", "validator/1", "validator/2"]);
}

#[test]
fn a_relayer_that_starts_watches_a_new_era_before_it_has_read_the_old_ones_handovers() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = ColludingValidators::of(workspace);
    let founders = make_chain(workspace, &colluders);
    colluders.recover(workspace, &founders.committee, Epoch(HANDOVERS as u64));

    colluders.show_until_accepted(&colluders.forged_delivery(&colluders.truth()));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    start_relayer_on_an_empty_disk(workspace);
    let began = Instant::now();
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
    println!("The lane froze after {:?}.", began.elapsed());
    assert!(began.elapsed() < Duration::from_secs(10));
}

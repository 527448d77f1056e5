//! A destination accepts a false certificate and then a true one, while no relayer runs.

use std::fs;

use tidewater_protocol::*;

use crate::byzantine_quorum::Quorum;
use crate::colluding_validators::ColludingValidators;
use crate::cut::Cut;
use crate::driver::{Workspace, eventually};
use crate::{THREE_LEDGERS, pay, start_relayer_on_an_empty_disk};

/// The two certificates do not conflict, so only the source's header at the first one's height refutes it.
#[test]
fn a_false_certificate_over_true_messages_freezes_the_lane_after_true_ones_have_replaced_it() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    let colluders = ColludingValidators::of(workspace);
    for applied in 2..6 {
        pay(workspace, 0, 1, 10, "");
        // The newest header that a quorum reports may not yet hold the payment.
        eventually(|| colluders.truth().lane(LedgerId(1)).unwrap().size == applied);
        let mut checkpoint = colluders.truth();
        if applied == 2 {
            checkpoint.block = Digest::of(b"another");
        }
        colluders.show_until_accepted(&colluders.true_delivery(&checkpoint));
        workspace.wait_for("lanes", "/lanes/0/applied", applied);
    }
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("lanes", "/lanes/0/applied", 5);
    workspace.wait_for("lanes", "/lanes/0/frozen", false);
    start_relayer_on_an_empty_disk(workspace);
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
}

/// The committees are not on the relayer's chain, so it holds none of the true handovers. The forged
/// one claims the height after the handover before it, and is on the destination's second page.
#[test]
fn a_forged_handover_between_true_ones_freezes_the_lane() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    workspace.run("nodes stop relayer/0");
    let (colluders, seated) =
        (ColludingValidators::of(workspace), Quorum::of_founders(workspace).of_attackers(4));
    colluders.recover(workspace, &seated.committee, Epoch(1));

    let mut previous = Height(0);
    for number in 0..20 {
        let mut handover = seated.hand_over(&colluders, &seated.committee);
        colluders.show_to(0, &Submission::Handover(handover.clone()));
        let truth = handover.checkpoint();
        if number == 18 {
            let (height, block) = (previous.next(), Digest::of(b"another"));
            handover.certificate = seated.certify(&Checkpoint { height, block, ..truth.clone() });
        }
        colluders.show_until_accepted(&Submission::Handover(handover));
        previous = truth.height;
    }
    workspace.wait_for("lanes", "/lanes/0/frozen", false);
    start_relayer_on_an_empty_disk(workspace);
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
}

/// The false certificate is no longer among the light client's recent ones, but only in a block.
#[test]
fn a_false_certificate_freezes_the_lane_after_more_true_ones_than_the_light_client_keeps() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let _cut = Cut::of(workspace, "");
    bury_a_false_certificate(workspace);
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("lanes", "/lanes/0/frozen", false);
    start_relayer_on_an_empty_disk(workspace);
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
}

/// Ledger 1 accepts a false certificate, and then more true ones than its light client keeps.
fn bury_a_false_certificate(workspace: &Workspace) {
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    let colluders = ColludingValidators::of(workspace);
    let last = RECENT_CERTIFICATES as u64 + 3;
    for applied in 2..=last {
        pay(workspace, 0, 1, 1, "");
        eventually(|| colluders.truth().lane(LedgerId(1)).unwrap().size == applied);
        let mut checkpoint = colluders.truth();
        if applied == 2 {
            checkpoint.block = Digest::of(b"another");
        }
        colluders.show_until_accepted(&colluders.true_delivery(&checkpoint));
    }
    workspace.wait_for("lanes", "/lanes/0/applied", last);
}

#[test]
fn a_destination_keeps_a_false_certificate_until_it_can_ask_the_source_and_needs_no_relayer() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --rules 2"));
    let cut = Cut::of(workspace, "retention_s = 30");
    bury_a_false_certificate(workspace);
    let folders = [0, 1, 2, 3].map(|it| {
        workspace.host().data(format!("ledger/1/{it}").parse().unwrap()).join("unchecked")
    });
    let have_saved = || folders.each_ref().map(|it| it.join("source-0").exists());
    eventually(|| have_saved() == [true; 4]);
    workspace.wait_for("lanes", "/lanes/0/frozen", false);
    // Without this file they read no earlier block, as if all had been pruned.
    let forget_blocks =
        || folders.iter().for_each(|it| fs::remove_file(it.join("first-block")).unwrap());
    cut.restart_with(workspace, "", forget_blocks);
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
    eventually(|| have_saved() == [false; 4]);
}

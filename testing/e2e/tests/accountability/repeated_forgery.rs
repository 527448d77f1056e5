//! A quorum that nobody could name keeps its seats through a recovery, and forges the same message again.
//! The destination passes over it, having applied it before, so it displaces a payment with no effect.

use tidewater_protocol::*;

use crate::colluding_validators::ColludingValidators;
use crate::driver::{OPENING_BALANCE, Workspace, eur};
use crate::recovery::sign;
use crate::{THREE_LEDGERS, pay};

/// Ledger 0 begins a new era with the same committee, and ledger 1 adopts it.
pub fn recover(workspace: &Workspace) {
    std::fs::remove_file(workspace.path("plan.toml")).ok();
    workspace.run("recovery propose plan.toml");
    for (step, ledger) in [("order", 0), ("adopt", 1)] {
        (0..2).for_each(|governor| _ = sign(workspace, step, ledger, governor));
    }
}

#[test]
fn a_payment_that_a_repeated_forgery_displaced_is_applied_after_the_next_recovery() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    let (forged, excerpt) = colluders.continuation(&colluders.truth());
    pay(workspace, 0, 1, 10, "");
    for era in [Era(0), Era(1)] {
        let forged = Checkpoint { era, ..forged.clone() };
        colluders.show_until_accepted(&colluders.delivery(&forged, excerpt.clone()));
        workspace.wait_for("lanes", "/lanes/0/applied", 2);
        recover(workspace);
    }
    workspace.run("nodes start relayer/0");
    pay(workspace, 0, 1, 100, "--wait");
    assert_eq!(workspace.run("balance 1/5")["balances"]["EUR"], eur(OPENING_BALANCE + 111));
    assert_eq!(workspace.run("balance 1/0")["balances"]["EUR"], eur(OPENING_BALANCE + 1_000_000));
}

/// Each message that is passed over ends an entry, so one delivery makes tens of thousands.
#[test]
fn a_forgery_that_repeats_every_other_message_does_not_keep_the_governors_from_recovering() {
    const MESSAGES: u64 = 60_000;
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = ColludingValidators::of(workspace);
    workspace.run("nodes stop relayer/0");
    pay(workspace, 0, 1, 10, "");
    for era in [Era(0), Era(1)] {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let mut run = MessageBatchBuilder::new(lane, Sequence(0));
        (0..MESSAGES).for_each(|number| _ = run.push(&[(number % 2 * era.0) as u8]));
        let excerpt = BatchWithProof { messages: run.finish(), proof: RangeProof::default() };
        let mut forged = Checkpoint { era, ..colluders.truth() };
        forged.edit_rows(|rows| {
            rows.outbound[1] = MemoryTree::from_iter(excerpt.messages.leaf_hashes()).head()
        });
        colluders.show_until_accepted(&colluders.delivery(&forged, excerpt));
        workspace.wait_for("lanes", "/lanes/0/applied", MESSAGES);
        recover(workspace);
    }
    workspace.run("nodes start relayer/0");
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 10));
}

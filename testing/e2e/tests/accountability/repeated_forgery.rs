//! A quorum that nobody could name keeps its seats through a recovery, and forges the same message again.
//! The destination passes over it, having applied it before, so it displaces a payment with no effect.

use tidewater_protocol::*;

use crate::recovery::sign;
use crate::rig::{Desk, OPENING};
use crate::traitors::Traitors;
use crate::{THREE_LEDGERS, pay};

/// Ledger 0 begins a new era with the same committee, and ledger 1 adopts it.
fn recover(desk: &Desk) {
    std::fs::remove_file(desk.path("plan.toml")).ok();
    desk.run("recovery propose plan.toml");
    for (step, ledger) in [("order", 0), ("adopt", 1)] {
        (0..2).for_each(|governor| _ = sign(desk, step, ledger, governor));
    }
}

#[test]
fn a_payment_that_a_repeated_forgery_displaced_is_applied_after_the_next_recovery() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let traitors = Traitors::of(desk);
    pay(desk, 0, 1, 1, "--wait");
    desk.run("nodes stop relayer/0");
    let (forged, excerpt) = traitors.continuation(&traitors.truth());
    pay(desk, 0, 1, 10, "");
    for era in [Era(0), Era(1)] {
        let forged = Checkpoint { era, ..forged.clone() };
        traitors.show_until_accepted(&traitors.delivery(&forged, excerpt.clone()));
        desk.awaits("lanes", "/lanes/0/applied", 2);
        recover(desk);
    }
    desk.run("nodes start relayer/0");
    pay(desk, 0, 1, 100, "--wait");
    assert_eq!(desk.run("balance 1/5")["balances"][0], OPENING + 111);
    assert_eq!(desk.run("balance 1/0")["balances"][0], OPENING + 1_000_000);
}

/// Each message that is passed over ends an entry, so one delivery makes tens of thousands.
#[test]
fn a_forgery_that_repeats_every_other_message_does_not_keep_the_governors_from_recovering() {
    const MESSAGES: u64 = 60_000;
    let desk = &Desk::new();
    let _up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let traitors = Traitors::of(desk);
    desk.run("nodes stop relayer/0");
    pay(desk, 0, 1, 10, "");
    for era in [Era(0), Era(1)] {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let mut run = MessageBatchBuilder::new(lane, Sequence(0));
        (0..MESSAGES).for_each(|number| _ = run.push(&[(number % 2 * era.0) as u8]));
        let excerpt = BatchWithProof { messages: run.finish(), proof: RangeProof::default() };
        let mut forged = Checkpoint { era, ..traitors.truth() };
        forged.outbound[1] = MemoryTree::from_iter(excerpt.messages.leaf_hashes()).head();
        traitors.show_until_accepted(&traitors.delivery(&forged, excerpt));
        desk.awaits("lanes", "/lanes/0/applied", MESSAGES);
        recover(desk);
    }
    desk.run("nodes start relayer/0");
    desk.awaits("balance 1/5", "/balances/0", OPENING + 10);
}

//! A payment whose number was taken by a forgery is shown as applied to nobody.

use tidewater_protocol::{Checkpoint, Height};

use crate::rig::{Desk, OPENING, PATIENTLY};
use crate::traitors::Traitors;
use crate::{THREE_LEDGERS, pay};

#[test]
fn the_sender_of_a_displaced_payment_is_not_given_the_forgerys_receipt() {
    let desk = &Desk::new();
    let _up = desk.up(THREE_LEDGERS);
    let traitors = Traitors::of(desk);
    pay(desk, 0, 1, 1, "--wait");
    let far = Checkpoint { height: Height(1 << 40), ..traitors.truth() };
    traitors.show(&traitors.forged_delivery(&far));
    desk.awaits("lanes", "/lanes/0/applied", 2);

    let payment = format!("send transfer --from 0/5 --to 1/5 --amount 10 --wait {PATIENTLY}");
    desk.refuses(&payment, "message 0/1/1 was displaced");
    desk.awaits("status 0/1/1", "/stage", "displaced");
    let status = desk.run("status 0/1/1");
    assert!(status["receipt"].is_null() && status["body"]["amount"] == 10, "{status}");
    desk.run("proof 0/1/1 --out it.proof");
    let (succeeded, verified) = desk.attempt("verify it.proof");
    assert!(!succeeded && verified["outcome"] == "sent, outcome not shown", "{verified}");
    assert_eq!(desk.run("balance 1/5")["balances"][0], OPENING + 1);
}

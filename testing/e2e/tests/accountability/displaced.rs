//! A payment whose number was taken by a forgery is shown as applied to nobody.

use tidewater_protocol::{Checkpoint, Height, Sequence};

use crate::client::Gateway;
use crate::colluding_validators::ColludingValidators;
use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, Workspace, eur, eventually};
use crate::{THREE_LEDGERS, pay};

#[test]
fn the_sender_of_a_displaced_payment_is_not_given_the_forgerys_receipt() {
    let workspace = &Workspace::new();
    let up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    let far = Checkpoint { height: Height(1 << 39), ..colluders.truth() };
    colluders.show(&colluders.forged_delivery(&far));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);

    let payment = format!("send transfer --from 0/5 --to 1/5 --amount 0.10 --wait {LONG_TIMEOUT}");
    workspace.assert_fails(&payment, "message london/frankfurt/1 was displaced");
    workspace.wait_for("status 0/1/1", "/stage", "displaced");
    let status = crate::known_status(workspace, "0/1/1");
    assert!(status["receipt"].is_null() && status["body"]["amount"] == "0.10", "{status}");
    let listed = |route| Gateway::of(&up).get(route).ok()["items"][0]["outcome"].clone();
    eventually(|| listed("/v1/lanes/0/1/messages?limit=1") == "applied");
    assert_eq!(listed("/v1/lanes/0/1/messages?after=0"), "unknown");
    workspace.run("proof 0/1/1 --out it.proof");
    let (succeeded, verified) = workspace.attempt("verify it.proof");
    assert!(!succeeded && verified["outcome"] == "sent, outcome not shown", "{verified}");
    assert_eq!(workspace.run("balance 1/5")["balances"]["EUR"], eur(OPENING_BALANCE + 1));
}

#[test]
fn no_archive_passes_a_forgerys_receipt_off_as_that_of_the_payment_that_it_displaced() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --archives true"));
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    let far = Checkpoint { height: Height(1 << 39), ..colluders.truth() };
    colluders.show(&colluders.forged_delivery(&far));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    pay(workspace, 0, 1, 10, "");
    workspace.wait_for("statement frankfurt", "/items/1/outcome", "delivered");
    workspace.wait_for("statement london", "/items/1/outcome", "pending");

    let assert_only_sent = |file: &str| {
        eventually(|| workspace.attempt(&format!("proof 0/1/1 --out {file}")).0);
        let (_, verified) = workspace.attempt(&format!("verify {file}"));
        assert_eq!(verified["outcome"], "sent, outcome not shown", "{verified}");
        assert_eq!(verified["contents"]["body"]["amount"], "0.10", "{verified}");
    };
    workspace.run("nodes stop archive/0");
    assert_only_sent("by-the-source.proof");
    workspace.run("nodes start archive/0");
    workspace.wait_for("statement london", "/items/1/outcome", "pending");
    workspace.run("nodes stop ledger/0/0..3");
    assert_only_sent("by-its-archive.proof");
}

#[test]
fn a_statement_gets_the_outcomes_of_the_payments_that_were_applied_around_a_forgery() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --archives true --recovery-delay 0"));
    let colluders = ColludingValidators::of(workspace);
    workspace.run("nodes stop relayer/0");
    (1..=4).for_each(|amount| _ = pay(workspace, 0, 1, amount, ""));
    eventually(|| colluders.header().outbound[1].size == 4);
    colluders
        .show_until_accepted(&colluders.delivery_with_forgery(&colluders.truth(), Sequence(1)));
    workspace.wait_for("lanes", "/lanes/0/applied", 4);
    workspace.wait_for("statement london/5", "/items/0/outcome", "delivered");
    workspace.wait_for("statement london/5", "/items/1/outcome", "pending");

    crate::repeated_forgery::recover(workspace);
    workspace.run("nodes start relayer/0");
    pay(workspace, 0, 1, 5, "--wait");
    for row in 1..5 {
        workspace.wait_for("statement london/5", &format!("/items/{row}/outcome"), "delivered");
    }
    let behind = workspace.attempt("statement london/5").1["items"][3].clone();
    let [id, exact] = ["message", "exact_message"].map(|it| behind[it].as_str().unwrap());
    workspace.run("nodes stop archive/1 ledger/1/0..3");
    // ledger.md, "Ids": this recovery counts as a fork's, so only an id with a digest has a proof.
    let said = workspace.attempt(&format!("proof {id} --out behind.proof")).1.to_string();
    assert!(said.contains(exact.trim_start_matches("0/1")), "{said}");
    workspace.run(&format!("proof {exact} --out behind.proof"));
    assert_eq!(workspace.attempt("verify behind.proof").1["outcome"], "delivered");
}

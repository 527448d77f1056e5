//! What a Rust `Session` reports of the messages that it awaits when its source's operator vouches
//! for an old backup, and its governors then order a recovery.
#![allow(clippy::unwrap_used)]

mod driver;

use driver::{SMALL, Workspace, eventually, holds_in_time};
use tidewater_ledger_client::{Event, Session, SessionOptions};
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest, Transaction};
use tidewater_protocol::LedgerId;
use tokio::runtime::Runtime;

#[test]
fn a_session_gives_up_on_a_lost_message_and_gets_the_receipt_of_a_kept_one() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let (_up, _inside) = (workspace.up(&format!("{SMALL} --recovery-delay 0")), runtime.enter());
    let dir = workspace.network_dir();
    let (session, mut events) =
        Session::start(dir.network(), dir.dialer(), SessionOptions::default());
    let pay = |nonce| {
        let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference: "".into() };
        let (destination, to) = (LedgerId(1), AccountId(1).into());
        let send = Action::Send(vec![SendRequest { destination, to, expires_ms: None, payload }]);
        let (network, key) = (dir.network().id(), dir.faucet().unwrap().key(LedgerId(0), 1));
        let signed = Transaction::sign(network, LedgerId(0), AccountId(1), nonce, send, &key);
        session.submit(signed.unwrap(), nonce).unwrap();
    };
    let mut seen = Vec::new();
    let mut await_event = |expected: (&str, u64)| {
        let has_come = holds_in_time(|| {
            let batches = std::iter::from_fn(|| events.try_recv().ok());
            seen.extend(batches.flat_map(|it| it.events).filter_map(|event| match event {
                Event::Accepted { tag, .. } => Some(("accepted", tag)),
                Event::Receipts { sequences, .. } => Some(("receipt", sequences.start.0)),
                Event::ReceiptTooOld(id) => Some(("too old", id.sequence.0)),
                _ => None,
            }));
            seen.contains(&expected)
        });
        assert!(has_come, "{expected:?} is not among {seen:?}");
    };

    // A validator that had seen the lost block would refute the word.
    workspace.run("nodes stop relayer/0 validator/0..3");
    pay(0);
    await_event(("accepted", 0));
    workspace.run("backup first");
    pay(1);
    await_event(("accepted", 1));

    let replicas = [0, 1, 2, 3].map(|it| format!("ledger/0/{it}"));
    workspace.run("nodes stop ledger/0/0..3");
    for replica in &replicas {
        std::fs::remove_dir_all(workspace.host().data(replica.parse().unwrap())).unwrap();
    }
    workspace.run("restore first --ledger london");
    workspace.run("nodes start ledger/0/0..3 validator/0..3");
    workspace.vouch(0);
    workspace.wait_for("health", "/ledgers/0/margin", 1);
    workspace.run("recovery propose plan.toml");
    let govern = |step, ledger| {
        eventually(|| [0, 1].map(|it| workspace.govern(step, ledger, it))[1]["in_effect"] == true);
    };
    govern("order", 0);
    await_event(("too old", 1));

    workspace.run("nodes start relayer/0");
    govern("adopt", 1);
    await_event(("receipt", 0));
    assert_eq!(seen, [("accepted", 0), ("accepted", 1), ("too old", 1), ("receipt", 0)]);
}

//! What a Rust `Session` reports of the messages that it awaits while their source is restored.
#![allow(clippy::unwrap_used)]

mod driver;

use driver::{SMALL, Workspace, eventually, holds_in_time};
use tidewater_ledger_client::{Event, Session, SessionOptions};
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest, Transaction};
use tidewater_net::checksummed_file;
use tidewater_protocol::{LedgerId, SignedHeader};
use tokio::runtime::Runtime;

#[test]
fn a_session_gives_up_on_a_lost_message_and_gets_the_receipt_of_a_kept_one() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let (_up, _inside) = (workspace.up(SMALL), runtime.enter());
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

    workspace.run("nodes stop relayer/0");
    pay(0);
    await_event(("accepted", 0));
    workspace.run("backup first");
    pay(1);
    await_event(("accepted", 1));
    // Only a validator that has seen the block can show the restored replicas that they have lost it.
    for validator in (0..4).map(|it| format!("validator/{it}")) {
        let file = workspace.host().data(validator.parse().unwrap()).join("latest");
        eventually(|| {
            let saved: Vec<SignedHeader> =
                checksummed_file::read(&file, 2).unwrap().unwrap_or_default();
            saved.first().is_some_and(|proof| proof.header.outbound[1].size == 2)
        });
    }

    let replicas = [0, 1, 2, 3].map(|it| format!("ledger/0/{it}"));
    workspace.run("nodes stop ledger/0/0..3");
    for replica in &replicas {
        std::fs::remove_dir_all(workspace.host().data(replica.parse().unwrap())).unwrap();
    }
    workspace.run("restore first --ledger london");
    workspace.run("nodes start ledger/0/0..3");
    eventually(|| replicas.iter().all(|it| workspace.metric(it, "ledger_blocks_lost") == Some(1)));
    workspace.run("recovery propose plan.toml");
    let govern = |step, ledger| (0..2).for_each(|it| _ = workspace.govern(step, ledger, it));
    govern("order", 0);
    await_event(("too old", 1));

    workspace.run("nodes start relayer/0");
    govern("reconcile", 0);
    govern("adopt", 1);
    await_event(("receipt", 0));
    assert_eq!(seen, [("accepted", 0), ("accepted", 1), ("too old", 1), ("receipt", 0)]);
}

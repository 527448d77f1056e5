//! What a Rust `Session` learns with only one ledger's key.

use std::time::Duration;

use futures::StreamExt;
use tidewater_ledger_client::{Client, Event, Session, SessionOptions, Wallet};
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest};
use tidewater_net::keyfile;
use tidewater_protocol::LedgerId;
use tokio::{runtime::Runtime, time::timeout};

use crate::network::PrivateNetwork;

/// Pays from london in a session of `caller`, and returns the first event that is no acceptance or deferral.
async fn pay(
    network: &PrivateNetwork,
    caller: &str,
    wallet: &mut Wallet,
    destination: LedgerId,
) -> Event {
    let dir = network.folder(caller);
    let (session, mut events) =
        Session::start(dir.network(), dir.dialer(), SessionOptions::default());
    let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference: "".into() };
    let request = SendRequest { destination, to: AccountId(7).into(), expires_ms: None, payload };
    session.submit(wallet.sign(Action::Send(vec![request])).unwrap(), 0).unwrap();
    loop {
        let batch = timeout(Duration::from_secs(120), events.recv()).await.unwrap().unwrap();
        let is_last = |it: &Event| !matches!(it, Event::Accepted { .. } | Event::Deferred { .. });
        if let Some(event) = batch.events.into_iter().find(is_last) {
            return event;
        }
    }
}

#[test]
fn a_session_gets_its_receipts_from_private_ledgers_or_is_told_to_list_its_key() {
    let network = PrivateNetwork::start();
    Runtime::new().unwrap().block_on(async {
        let (london, key) = (network.folder("london"), network.workspace.path("payer.key"));
        let key = keyfile::read_signing_key(&key).unwrap();
        let client = Client::new(london.network(), london.dialer());
        let mut wallet = client.wallet(LedgerId(0), AccountId(1), key).await.unwrap();
        for destination in [LedgerId(1), LedgerId(2)] {
            let event = pay(&network, "london", &mut wallet, destination).await;
            let Event::Receipts { lane, refusals, .. } = event else { panic!("{event:?}") };
            assert_eq!((lane.destination, refusals), (destination, vec![]));
        }
        let event = pay(&network, "stranger", &mut wallet, LedgerId(2)).await;
        let Event::Unreadable { ledger: LedgerId(0), reason } = event else { panic!("{event:?}") };
        assert!(reason.to_string().contains("[access.london]"), "{reason}");
    });
}

#[test]
fn a_stream_of_blocks_ends_for_an_unlisted_key() {
    let network = PrivateNetwork::start();
    Runtime::new().unwrap().block_on(async {
        for (caller, is_listed) in [("london", true), ("stranger", false)] {
            let dir = network.folder(caller);
            let client = Client::new(dir.network(), dir.dialer());
            let mut blocks = client.blocks(LedgerId(0), None).unwrap();
            let first = timeout(Duration::from_secs(120), blocks.next()).await;
            assert_eq!(first.expect("the stream is silent").is_some(), is_listed);
        }
    });
}

//! A Rust client's calls that wait for one lane hold up none of its other calls.
#![allow(clippy::unwrap_used)]

mod driver;

use std::time::Duration;

use driver::{LONG_TIMEOUT, SMALL, Workspace};
use futures::future::{join_all, select_all};
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::{Client, Wallet};
use tidewater_ledger_state::{AccountId, Action, AssetId, Payload, SendRequest, Transaction};
use tidewater_protocol::LedgerId;
use tokio::{runtime::Runtime, sync::Notify, time::timeout};

const PATIENCE: Duration = Duration::from_secs(90);

/// An account's first transaction: `count` transfers to the other of the first two ledgers.
fn transfers(dir: &NetworkDir, ledger: u16, account: u64, count: usize) -> Transaction {
    let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference: "".into() };
    let (destination, to) = (LedgerId(1 - ledger), AccountId(7).into());
    let request = SendRequest { destination, to, expires_ms: None, payload };
    wallet(dir, ledger, account).sign(Action::Send(vec![request; count])).unwrap()
}

fn wallet(dir: &NetworkDir, ledger: u16, account: u64) -> Wallet {
    let (network, ledger) = (dir.network().id(), LedgerId(ledger));
    let key = dir.faucet().unwrap().key(ledger, account as _);
    Wallet { network, ledger, account: AccountId(account as _), key, nonce: 0 }
}

#[test]
fn deferred_transactions_hold_up_no_other_and_all_go_once_there_is_room() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    workspace.run("nodes stop ledger/1/0..3");
    // This takes all of the lane's cap while it is in flight.
    workspace
        .run(&format!("send transfer --from 0/3 --to 1/999 --amount 10000000000 {LONG_TIMEOUT}"));
    let (dir, runtime) = (workspace.network_dir(), Runtime::new().unwrap());
    runtime.block_on(async {
        let client = Client::new(dir.network(), dir.dialer());
        let mut waiting = Vec::new();
        for account in 10..34 {
            let (client, transaction) = (client.clone(), transfers(&dir, 0, account, 1));
            let deferred = std::sync::Arc::new(Notify::new());
            let note = deferred.clone();
            waiting.push(tokio::spawn(async move {
                client.send_noting_limits(transaction, |_| note.notify_one()).await
            }));
            timeout(PATIENCE, deferred.notified()).await.expect("a transaction got no answer");
        }
        let payload = Payload::Call { fuel: 1000, input: Default::default() };
        let (destination, to) = (LedgerId(1), AccountId(7).into());
        let call = Action::Send(vec![SendRequest { destination, to, expires_ms: None, payload }]);
        let other = client.send(wallet(&dir, 0, 2).sign(call).unwrap());
        timeout(PATIENCE, other).await.unwrap().unwrap();

        workspace.run("nodes start ledger/1/0..3");
        for sent in timeout(PATIENCE, join_all(waiting)).await.unwrap() {
            sent.unwrap().unwrap();
        }
    });
}

#[test]
fn waits_for_a_paused_lanes_receipts_hold_up_no_read_and_all_end_once_it_resumes() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let key = |index| format!("--key .tidewater/faucet/governor-1-{index}.key");
    let order =
        |verb| workspace.run(&format!("limits {verb} 0/1 {} {} {LONG_TIMEOUT}", key(0), key(1)));
    order("pause");
    let (dir, runtime) = (workspace.network_dir(), Runtime::new().unwrap());
    runtime.block_on(async {
        let client = Client::new(dir.network(), dir.dialer());
        let sent = client.send(transfers(&dir, 0, 1, 300)).await.unwrap().messages;
        let mut waits = Vec::from_iter(sent.iter().map(|it| Box::pin(client.receipt(it))));
        let others = async {
            for account in 1..6 {
                let sent = client.send(transfers(&dir, 1, account, 1)).await.unwrap();
                client.receipt(&sent.messages[0]).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            (early, ..) = select_all(&mut waits) => panic!("{:?}", early.err()),
            ended = timeout(PATIENCE, others) => ended.expect("the destination is cut off"),
        }
        order("resume");
        for receipt in timeout(PATIENCE, join_all(waits)).await.unwrap() {
            receipt.unwrap();
        }
    });
}

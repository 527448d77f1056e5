//! The limits on users, through real processes and the shipped client.
#![allow(clippy::unwrap_used)]

mod driver;

use std::fs;
use std::time::{Duration, Instant};

use driver::{LONG_TIMEOUT, SMALL, Workspace, play};
use futures::{StreamExt, future::join_all, stream};
use tidewater_connector::replicas::Stub;
use tidewater_ledger_client::{Client, Wallet};
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{AccountId, Action, MAX_FUEL, Payload, SendRequest};
use tidewater_net::Dialer;
use tidewater_protocol::LedgerId;

#[test]
fn a_message_of_a_mebibyte_is_applied_and_proved() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    fs::write(workspace.path("statement"), vec![b'x'; 1 << 20]).unwrap();
    workspace.send("notice --from 0/1 --to 1/2 --file statement");
    assert!(workspace.run("notices 1/2").to_string().len() > 1 << 20);
    workspace.run("proof 0/1/0 --out statement.proof");
    workspace.run("verify statement.proof");
}

#[test]
fn a_load_of_messages_up_to_a_mebibyte_passes_the_audit() {
    play(
        "about = 'Statements.'
        [network]
        ledgers = 2
        validators = 4
        relayers = 2
        [traffic]
        accounts = 200
        payload = { median = 500_000, p99 = 1_048_576, max = 1_048_576 }
        [[phase]]
        name = 'steady'
        seconds = 3
        rate = 20",
    );
}

#[test]
fn a_contract_beyond_the_quota_is_rejected_until_another_is_removed_or_governors_grant_more() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let large = format!(
        r#"(module (memory (export "memory") 0) (func (export "handle") {}))"#,
        "nop ".repeat(20_000)
    );
    fs::write(workspace.path("large.wat"), large).unwrap();
    let deploy = format!("deploy large.wat --from 0/1 {LONG_TIMEOUT}");
    let first = workspace.run(&deploy);
    workspace.assert_fails(&deploy, "quota");
    workspace.run(&format!(
        "undeploy {} --from 0/1 {LONG_TIMEOUT}",
        first["contract"].as_str().unwrap()
    ));
    workspace.run(&deploy);
    workspace.assert_fails(&deploy, "quota");
    let grant =
        |quota: u64| format!("limits share 0/1 --weight 2 --quota {quota} {}", governors(0));
    workspace.assert_fails(&grant(1 << 40), "more than the ledger can hold");
    workspace.run(&grant(16 << 20));
    workspace.run(&deploy);
}

/// The options that sign an order as a quorum of a ledger's governors.
fn governors(ledger: u16) -> String {
    let key = |index| format!("--key .tidewater/faucet/governor-{ledger}-{index}.key");
    format!("{} {} {LONG_TIMEOUT}", key(0), key(1))
}

/// The only claim about time is a lower bound, which a slow machine cannot break.
#[test]
fn a_sender_over_its_rate_is_slowed_and_loses_nothing_while_others_pay() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    fs::write(workspace.path("loop.wasm"), costly_modules::plain_loop().code).unwrap();
    workspace.run(&format!("deploy loop.wasm --from 1/1 {LONG_TIMEOUT}"));
    workspace.run(&format!(
        "limits budget 0/1 --bytes-per-s 5000000 --fuel-per-s 16000000 {}",
        governors(1)
    ));
    assert_eq!(workspace.run("limits show 1")["lanes"][0]["fuel_per_s"], 16_000_000);
    // This follows the announcement on its lane.
    workspace.send("transfer --from 1/1 --to 0/2 --amount 0.01");
    let (dir, ledger) = (workspace.network_dir(), LedgerId(0));
    let key = dir.faucet().unwrap().key(ledger, 7);
    let mut wallet =
        Wallet { network: dir.network().id(), ledger, account: AccountId(7), key, nonce: 0 };
    let payload = Payload::Call { fuel: MAX_FUEL, input: Default::default() };
    let call = SendRequest {
        destination: LedgerId(1),
        to: AccountId(101).into(),
        expires_ms: None,
        payload,
    };

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (_inside, start) = (runtime.enter(), Instant::now());
    let client = Client::new(dir.network(), &Dialer::anonymous());
    let sendings = Vec::from_iter((0..10).map(|_| {
        let transaction = wallet.sign(Action::Send(vec![call.clone(); 16])).unwrap();
        let client = client.clone();
        runtime.spawn(async move { client.send(transaction).await.map(drop) })
    }));
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    sendings.into_iter().for_each(|sending| runtime.block_on(sending).unwrap().unwrap());
    // The budget that was announced lets out one such transaction a second, after the first two.
    assert!(start.elapsed() > Duration::from_millis(7500), "{:?}", start.elapsed());
    // This is behind all the calls.
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
}

#[test]
fn bad_signatures_from_one_address_hold_up_no_batch_from_another() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let (dir, ledger) = (workspace.network_dir(), LedgerId(0));
    let key = dir.faucet().unwrap().key(ledger, 7);
    let mut wallet =
        Wallet { network: dir.network().id(), ledger, account: AccountId(7), key, nonce: 0 };
    let payload = Payload::Notice { text: Default::default() };
    let notice = SendRequest {
        destination: LedgerId(1),
        to: AccountId(1).into(),
        expires_ms: None,
        payload,
    };
    // Only the first `good` are well signed.
    let mut batch = |count: usize, good: usize| {
        let transactions = (0..count).map(|number| {
            let mut bytes =
                wallet.sign(Action::Send(vec![notice.clone()])).unwrap().bytes().to_vec();
            let scalar = bytes.len() - 32;
            bytes[scalar] ^= u8::from(number >= good);
            bytes.into()
        });
        pb::Transactions { transactions: transactions.collect() }
    };
    let (honest, junk) = (batch(100, 99), batch(256, 0));
    let replica = &dir.network().replica_contacts(ledger)[0];
    let connect = |dialer: Dialer| Stub::new(dialer.channel(replica));
    let declines = async |client: Stub, batch: pb::Transactions| {
        let answers = client.ledger().submit_transactions(stream::iter([batch])).await.ok()?;
        let counts = answers.into_inner().map(|answer| answer.map_or(0, |it| it.declines.len()));
        counts.filter(|&count| std::future::ready(count > 0)).next().await
    };

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let hostile =
            (0..300).map(|_| connect(Dialer::anonymous().from_address([127, 0, 1, 1].into())));
        let mut hostile = Vec::from_iter(hostile);
        join_all(hostile.iter_mut().map(async |it| it.relay().status(pb::StatusRequest {}).await))
            .await;
        let streams = hostile.iter().take(8).flat_map(|client| vec![client.clone(); 16]);
        let mut attack =
            stream::FuturesUnordered::from_iter(streams.map(|it| declines(it, junk.clone())));
        _ = tokio::time::timeout(Duration::from_secs(3), attack.by_ref().count()).await;
        let answer = declines(connect(Dialer::anonymous()), honest);
        assert_eq!(tokio::time::timeout(Duration::from_secs(30), answer).await, Ok(Some(1)));
    });
}

#[test]
fn a_caller_who_grants_more_fuel_than_it_needs_is_told_what_would_do() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let call = "call --from 0/1 --to 1/100 --hex 0100000000000000fa";
    let told =
        workspace.command(&format!("send {call} --wait {LONG_TIMEOUT}")).output().unwrap().stdout;
    let told = String::from_utf8(told).unwrap();
    let enough = told.split_once("`--fuel ").and_then(|(_, rest)| rest.split_once('`'));
    let enough: u64 = enough.expect(&told).0.parse().unwrap();
    let again = workspace.send(&format!("{call} --fuel {enough}"));
    assert!((enough / 2..enough).contains(&again["receipt"]["fuel_burned"].as_u64().unwrap()));
}

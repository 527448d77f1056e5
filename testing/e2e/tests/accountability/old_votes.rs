//! An unauthenticated client has the validators sign an old checkpoint again, while the relayer cannot reach their
//! source and so does not yet know that source's committee.

use std::net::TcpListener;
use std::time::Duration;

use tidewater_connector::pb::SignRequest;
use tidewater_net::{NodeName, keyfile};
use tidewater_protocol::Epoch;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::TcpStream;

use crate::driver::{OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use crate::stolen_keys::StolenKeys;
use crate::{pay, vote_key};

/// An HTTP proxy that speaks `CONNECT`.
async fn serve_as_proxy(listener: TcpListener) {
    listener.set_nonblocking(true).unwrap();
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    while let Ok((caller, _)) = listener.accept().await {
        tokio::spawn(async move {
            let (mut caller, mut request) = (BufReader::new(caller), String::new());
            while caller.read_line(&mut request).await.ok()? > 2 {}
            let mut node = TcpStream::connect(request.split(' ').nth(1)?).await.ok()?;
            caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
            copy_bidirectional(&mut caller, &mut node).await.ok()
        });
    }
}

#[test]
fn votes_on_an_old_checkpoint_do_not_displace_those_on_an_idle_sources_last() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    let genesis = workspace.network_dir().network().genesis().clone();
    let keys = [0, 1, 2].map(|it| keyfile::read_vote_key(&workspace.path(vote_key(it))).unwrap());
    let holder = StolenKeys::new(workspace, genesis.committee.clone(), keys.into());
    // The keys serve only to change the committee. The attack needs none.
    holder.end_epoch(Epoch(0), &genesis.addresses);
    workspace.wait_for("committee show", "/settled", true);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.wait_for("status 0/1/0", "/acknowledged", true);
    let signed = |validator| holder.progress(validator).map_or(0, |it| it.signed);
    let old = (0..4).map(signed).max().unwrap();

    workspace.run("nodes stop relayer/0");
    let last = pay(workspace, 0, 1, 10, "")["height"].as_u64().unwrap();
    workspace.run("nodes stop validator/0..3");
    workspace.run("nodes start validator/0..3");
    eventually(|| (0..4).all(|validator| signed(validator) >= last));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = [0, 1, 2, 3].map(|it| format!("ledger/0/{it}").parse().unwrap());
    workspace.host().route(NodeName::Relayer(0), proxy.local_addr().unwrap(), &cut_off).unwrap();
    workspace.run("nodes start relayer/0");
    std::thread::sleep(Duration::from_secs(3));
    for validator in 0..4 {
        let request = SignRequest { source: 0, height: old, bls: false };
        let sign = || async { holder.founder(validator).sign(request).await };
        eventually(|| {
            holder.runtime.block_on(sign()).is_ok_and(|it| !it.get_ref().votes.is_empty())
        });
    }

    holder.runtime.spawn(serve_as_proxy(proxy));
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 11));
}

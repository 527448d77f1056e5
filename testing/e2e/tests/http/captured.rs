//! A ledger whose every replica key is stolen claims to have rejected another ledger's payment.
#![allow(clippy::unwrap_used)]

use futures::stream::BoxStream;
use tidewater_connector::pb::relay_server::{Relay, RelayServer};
use tidewater_ledger_node::Config;
use tidewater_ledger_rpc::pb::{
    self,
    ledger_server::{Ledger, LedgerServer},
};
use tidewater_ledger_state::{
    AccountId, ExecutionError, LedgerEvent, LedgerEvents, Receipt, TransactionEvent,
    TransactionResult,
};
use tidewater_net::tonic::{Request, Response, Status, Streaming, service::Routes};
use tidewater_net::{async_trait, keyfile, listen, serve};
use tidewater_protocol::{
    Decode, Digest, Encode, Header, LedgerId, SignedHeader, SigningKey, Versioned,
};
use tokio::runtime::Runtime;

use crate::client::Gateway;
use crate::driver::{SMALL, Workspace};

type Frames<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

/// Answers every lookup with one receipt.
struct Forger(Receipt);

macro_rules! refusing {
    (ledger { $($call:ident($question:ty) -> $answer:ty;)+ }
     relay { $($relay_call:ident($request:ty) -> $reply:ty;)+ }) => {
        #[async_trait]
        impl Ledger for Forger {
            type SubmitTransactionsStream = Frames<pb::Declines>;
            type FollowStream = Frames<pb::FinalBlock>;

            async fn lookup(&self, _: Request<pb::LookupRequest>) -> Reply<pb::LookupReply> {
                let Receipt { signed_header: finality, salt, event: entry, path, .. } = &self.0;
                let (finality, entry, path) = (finality.to_bytes(), (salt, entry).to_bytes(), path.to_bytes());
                let held = pb::Held::Here.into();
                Ok(Response::new(pb::LookupReply { held, finality, entry, path, ..Default::default() }))
            }

            $(async fn $call(&self, _: Request<$question>) -> Reply<$answer> {
                Err(Status::unavailable("captured"))
            })+
        }

        #[async_trait]
        impl Relay for Forger {
            type CheckpointsStream = Frames<pb::CheckpointUpdate>;
            type SubmitStream = Frames<pb::SubmitReply>;
            type InboundStream = Frames<pb::InboundUpdate>;

            async fn latest_header(&self, _: Request<pb::LatestHeaderRequest>) -> Reply<pb::HeaderReply> {
                Ok(Response::new(pb::HeaderReply { finality: self.0.signed_header.to_bytes() }))
            }

            $(async fn $relay_call(&self, _: Request<$request>) -> Reply<$reply> {
                Err(Status::unavailable("captured"))
            })+
        }
    };
}

refusing! {
    ledger {
        submit_transactions(Streaming<pb::Transactions>) -> Frames<pb::Declines>;
        follow(pb::FollowRequest) -> Frames<pb::FinalBlock>;
        account(pb::AccountRequest) -> pb::AccountReply;
        balances(pb::BalancesRequest) -> pb::BalancesReply;
        contract(pb::ContractRequest) -> pb::ContractReply;
        notices(pb::NoticesRequest) -> pb::NoticesReply;
    }
    relay {
        checkpoints(pb::CheckpointsRequest) -> Frames<pb::CheckpointUpdate>;
        header_at(pb::HeaderAtRequest) -> pb::HeaderReply;
        consistency(pb::ConsistencyRequest) -> pb::ConsistencyReply;
        read_messages(pb::ReadMessagesRequest) -> pb::ReadMessagesReply;
        handovers(pb::HandoversRequest) -> pb::HandoversReply;
        status(pb::StatusRequest) -> pb::StatusReply;
        submit(Streaming<pb::SubmitRequest>) -> Frames<pb::SubmitReply>;
        inbound(pb::InboundRequest) -> Frames<pb::InboundUpdate>;
        claim(pb::ClaimRequest) -> pb::ClaimReply;
        limits(pb::LimitsRequest) -> pb::LimitsReply;
        evidence(pb::EvidenceRequest) -> pb::EvidenceReply;
        trusted_certificates(pb::TrustedCertificatesRequest) -> pb::TrustedCertificatesReply;
        read_lanes(pb::ReadLanesRequest) -> pb::ReadLanesReply;
        past_certificates(pb::PastCertificatesRequest) -> pb::PastCertificatesReply;
        chain_link(pb::ChainLinkRequest) -> pb::ChainLinkReply;
        outcome(pb::OutcomeRequest) -> pb::OutcomeReply;
    }
}

fn rejection(hash: Digest, header: Header, keys: &[SigningKey]) -> Receipt {
    let verdict = TransactionResult::Failed(ExecutionError::DeadlinePassed);
    let entries = [LedgerEvent::Transaction(TransactionEvent {
        account: AccountId(1),
        nonce: 0,
        id: hash,
        result: verdict,
    })];
    let entries = LedgerEvents::new(header.rules(), Default::default(), entries.to_vec());
    let header = Header { entries: entries.head(), ..header };
    let signatures = (0..).zip(keys).map(|(index, key)| (index, header.sign(key))).collect();
    Receipt::build(&SignedHeader { revision: 0, header, signatures }, &entries, 0).unwrap()
}

#[test]
fn a_captured_ledger_cannot_answer_for_another_ledgers_transaction() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let up = workspace.up(SMALL);
    let (gateway, dir) = (Gateway::of(&up), workspace.network_dir());
    let sent = workspace.send("transfer --from 0/1 --to 1/2 --amount 0.05");
    let id = sent["transaction"].as_str().unwrap();
    let applied = gateway.get("/v1/messages/0/1/0/receipt").ok();
    let applied = hex::decode(applied["receipt"].as_str().unwrap()).unwrap();
    let header = Receipt::from_bytes(applied.into()).unwrap().signed_header.header;

    workspace.run("nodes stop ledger/1/0..3");
    let keys = [0, 1, 2, 3].map(|index| {
        let config = workspace.host().config(format!("ledger/1/{index}").parse().unwrap());
        keyfile::read_signing_key(&Config::load(&config).unwrap().key).unwrap()
    });
    let forged = rejection(id[id.len() - 64..].parse().unwrap(), header, &keys);
    forged.verify(dir.network().genesis()).unwrap();
    for (key, replica) in keys.into_iter().zip(&dir.network().ledger(LedgerId(1)).unwrap().replicas)
    {
        let routes = Routes::new(LedgerServer::new(Forger(forged.clone())))
            .add_service(RelayServer::new(Forger(forged.clone())));
        let listener =
            runtime.block_on(async { listen(replica.address.parse().unwrap()).unwrap() });
        runtime.spawn(async move { serve(listener, &key, routes).await });
    }

    for _ in 0..50 {
        assert_eq!(gateway.get(&format!("/v1/transactions/{id}")).ok()["outcome"], "accepted");
    }
    assert_eq!(workspace.run(&format!("proof {id}"))["outcome"], "accepted");
    std::fs::write(workspace.path("forged"), forged.to_bytes()).unwrap();
    assert!(!workspace.command("verify forged --accept failed").output().unwrap().status.success());
    workspace.assert_fails(
        &format!("verify forged --accept failed --transaction {id}"),
        "proves nothing",
    );

    // It cannot answer in the silence of the transaction's own ledger, either.
    workspace.run("nodes stop ledger/0/0..3");
    gateway.get(&format!("/v1/transactions/{id}")).refused(503, "unavailable");
}

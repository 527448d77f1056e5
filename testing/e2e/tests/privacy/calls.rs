//! Tries every gRPC call of the `.proto` files, on a replica, an agent, a validator and an archive.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, time::Duration};

use futures::stream;
use prost::Message;
use tidewater_archive::Query;
use tidewater_archive::pb::{
    ConditionRequest, ProveRequest, RunsRequest, SearchRequest, payments_client::PaymentsClient,
};
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, lookup_request::Subject};
use tidewater_ledger_state::{AccountId, Action, Transaction};
use tidewater_net::tonic::{Code, Response, Status, Streaming};
use tidewater_net::{Channel, keyfile};
use tidewater_protocol::{
    AddressRecord, Bytes, Decode, Encode, Header, Lane, LedgerId, MessageId, Sequence, SignedHeader,
};
use tokio::runtime::Runtime;

use crate::network::{OUTSIDERS, Payments, PrivateNetwork, has_a_secret};

const NAMES: [&str; 2] = ["london", "frankfurt"];

/// The least that a caller must be, for a call to be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Outsider,
    Relayer,
    Peer,
    Own,
    Replica,
}

/// One call, and its encoded reply or the first item of its stream.
struct Attempt {
    call: &'static str,
    needs: Rank,
    reply: Result<Vec<u8>, Status>,
}

/// One end of the two payments.
#[derive(Clone, Copy)]
struct End {
    own: u32,
    peer: u32,
    /// The numbers of the payment that it sent, and of the one that it applied.
    sent: u64,
    applied: u64,
    /// The block that applied the latter.
    height: u64,
}

fn callers(own: usize) -> impl Iterator<Item = (&'static str, Rank)> {
    let insiders =
        [("relayer", Rank::Relayer), (NAMES[1 - own], Rank::Peer), (NAMES[own], Rank::Own)];
    OUTSIDERS.map(|it| (it, Rank::Outsider)).into_iter().chain(insiders)
}

fn channel(network: &PrivateNetwork, caller: &str, ledger: usize) -> Channel {
    let folder = network.folder(caller);
    folder.dialer().channel(&folder.network().replica_contacts(LedgerId(ledger as u16))[0])
}

fn header(finality: &Bytes) -> Header {
    SignedHeader::from_bytes(finality.clone()).unwrap().header
}

/// Makes the payments while every caller is subscribed to both ledgers' new messages.
pub fn pay_while_all_subscribe(network: &PrivateNetwork) -> Payments {
    Runtime::new().unwrap().block_on(async {
        let mut streams = Vec::new();
        for (own, (caller, rank)) in (0..2).flat_map(|own| callers(own).map(move |it| (own, it))) {
            let mut relay = Stub::new(channel(network, caller, own)).relay();
            let opened = relay
                .checkpoints(pb::CheckpointsRequest { with_messages: true, ..Default::default() })
                .await;
            let mut updates = opened.unwrap().into_inner();
            updates.message().await.unwrap();
            streams.push((own, caller, rank, updates, relay));
        }
        let payments = network.pay_both_ways();
        for (own, caller, rank, mut updates, _relay) in streams {
            let (peer, mut was_shown) = (1 - own, false);
            loop {
                let update = updates.message().await.unwrap().unwrap();
                was_shown |= has_a_secret(&update.encode_to_vec());
                let Header { outbound, applied, .. } = header(&update.finality);
                if outbound[peer].size > payments.sequences[own]
                    && applied[peer].size > payments.sequences[peer]
                {
                    break;
                }
            }
            assert_eq!(was_shown, rank >= Rank::Relayer, "{caller} subscribed to {}", NAMES[own]);
        }
        payments
    })
}

pub fn try_all(network: &PrivateNetwork, payments: &Payments) {
    let (runtime, mut tried) = (Runtime::new().unwrap(), BTreeSet::new());
    for (own, name) in NAMES.iter().enumerate() {
        let end = runtime.block_on(settled_end(network, payments, own));
        for (caller, rank) in callers(own) {
            let mut revealing = BTreeSet::new();
            for Attempt { call, needs, reply } in
                runtime.block_on(attempts(network, payments, &end, caller))
            {
                let about = format!("{caller} called {call} of {name}, and got {reply:?}");
                let shown = match &reply {
                    Ok(bytes) => bytes.as_slice(),
                    Err(status) => status.message().as_bytes(),
                };
                revealing.extend(has_a_secret(shown).then_some(call));
                let is_refused =
                    reply.as_ref().is_err_and(|it| it.code() == Code::PermissionDenied);
                // Which votes on a change of committee a validator takes is its own rule.
                if call != "Rotation/Exchange" {
                    assert_eq!(
                        (is_refused, reply.is_ok()),
                        (rank < needs, rank >= needs),
                        "{about}"
                    );
                }
                tried.insert(call.to_owned());
            }
            let expected: &[&str] = match (rank, own) {
                (Rank::Outsider, _) => &[],
                (Rank::Relayer, _) => &["Relay/ReadLanes", "Relay/ReadMessages"],
                (_, 0) => &[
                    "Ledger/Follow",
                    "Ledger/Lookup",
                    "Relay/Limits",
                    "Relay/Outcome",
                    "Relay/ReadLanes",
                    "Relay/ReadMessages",
                ],
                _ => &[
                    "History/Block",
                    "History/Blocks",
                    "History/Receipt",
                    "Relay/Limits",
                    "Relay/Outcome",
                    "Relay/ReadLanes",
                    "Relay/ReadMessages",
                ],
            };
            assert_eq!(
                Vec::from_iter(revealing),
                expected,
                "what shows {name}'s payments to {caller}"
            );
        }
    }
    tried.extend(runtime.block_on(try_archive(network, payments)).map(String::from));
    let mut defined = BTreeSet::new();
    defined_calls(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates"), &mut defined);
    // A connector serves only its agent, on a Unix socket.
    defined.retain(|call| !call.starts_with("Connector/"));
    // Only sealers serve this, and the sealers' own tests try it with each kind of caller.
    defined.remove("Sealing/Seal");
    assert_eq!(tried, defined, "every call must be tried here");
}

/// Asks london's archive for its payment as each caller, and returns the calls.
async fn try_archive(network: &PrivateNetwork, payments: &Payments) -> [&'static str; 4] {
    let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
    let sequence = Sequence(payments.sequences[0]);
    let message = MessageId { lane, sequence }.to_bytes();
    let messages = (lane, sequence..sequence.next()).to_bytes();
    let ask = async |caller: &str| {
        let (folder, mut all) = (network.folder(caller), Attempts::default());
        let contact = folder.network().file().archives[0].contact();
        let mut archive = PaymentsClient::new(folder.dialer().channel(&contact));
        let proof = archive.prove(ProveRequest { message: message.clone() }).await;
        all.add("Payments/Prove", Rank::Peer, proof);
        let page = archive.search(SearchRequest::from(&Query::default())).await;
        all.add("Payments/Search", Rank::Own, page);
        let runs = archive.runs(RunsRequest { messages: messages.clone() }).await;
        all.add("Payments/Runs", Rank::Peer, runs);
        let condition = archive.condition(ConditionRequest {}).await.unwrap().into_inner();
        assert!(!has_a_secret(&condition.condition), "{caller}, Payments/Condition");
        all.0
    };
    let reveals = |it: &Attempt| it.reply.as_ref().is_ok_and(|it| has_a_secret(it));
    while !ask("london").await.iter().all(reveals) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for (caller, rank) in callers(0) {
        for it in ask(caller).await {
            let is_refused = it.reply.as_ref().is_err_and(|it| it.code() == Code::PermissionDenied);
            let due = (rank < it.needs, rank >= it.needs);
            assert_eq!((is_refused, reveals(&it)), due, "{caller}, {}: {:?}", it.call, it.reply);
        }
    }
    ["Payments/Prove", "Payments/Search", "Payments/Runs", "Payments/Condition"]
}

fn defined_calls(path: &Path, calls: &mut BTreeSet<String>) {
    if path.extension().is_some_and(|it| it == "proto") {
        let mut service = "";
        for line in fs::read_to_string(path).unwrap().lines() {
            match Vec::from_iter(line.trim().split([' ', '(']))[..] {
                ["service", name, ..] => service = name,
                ["rpc", name, ..] => _ = calls.insert(format!("{service}/{name}")),
                _ => {}
            }
        }
    }
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        defined_calls(&entry.path(), calls);
    }
}

/// Waits until the node that is tried knows its payment's outcome.
async fn settled_end(network: &PrivateNetwork, payments: &Payments, own: usize) -> End {
    let (stub, peer) = (Stub::new(channel(network, NAMES[own], own)), 1 - own as u32);
    let (sent, applied) = (payments.sequences[own], payments.sequences[1 - own]);
    let outcome = pb::OutcomeRequest { destination: peer, sequence: sent };
    while let Err(status) = stub.clone().relay().outcome(outcome).await {
        assert_eq!(status.code(), Code::OutOfRange);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let finality = if own == 0 {
        let place = pb::LanePlace { ledger: peer, sequence: applied };
        stub.ledger().lookup(lookup(Subject::Inbound(place))).await.unwrap().into_inner().finality
    } else {
        let request = pb::ReceiptRequest { source: peer, sequence: applied, ..Default::default() };
        stub.history().receipt(request).await.unwrap().into_inner().finality
    };
    End { own: own as u32, peer, sent, applied, height: header(&finality).height.0 }
}

fn lookup(subject: Subject) -> pb::LookupRequest {
    pb::LookupRequest {
        subject: Some(subject),
        with_certificate: true,
        from_height: 1,
        with_arrival: true,
        with_message: true,
        with_following: true,
    }
}

#[derive(Default)]
struct Attempts(Vec<Attempt>);

impl Attempts {
    fn add(
        &mut self,
        call: &'static str,
        needs: Rank,
        reply: Result<Response<impl Message>, Status>,
    ) {
        self.0.push(Attempt { call, needs, reply: reply.map(|it| it.get_ref().encode_to_vec()) });
    }
}

async fn first<T>(opened: Result<Response<Streaming<T>>, Status>) -> Result<Response<T>, Status> {
    opened?.into_inner().message().await?.map(Response::new).ok_or(Status::unknown("no item"))
}

async fn attempts(
    network: &PrivateNetwork,
    payments: &Payments,
    end: &End,
    caller: &str,
) -> Vec<Attempt> {
    let (mut all, node) = (Attempts::default(), channel(network, caller, end.own as usize));
    // New-york's keys may read its own lanes, and must be shown nothing of the others there.
    let third = if caller.starts_with("new-york") { Rank::Outsider } else { Rank::Own };
    let lanes = [(None, Rank::Own), (Some(end.peer), Rank::Peer), (Some(2), third)];
    relay_calls(&mut all, node.clone(), end).await;
    limits_calls(&mut all, node.clone(), lanes).await;
    directory_calls(&mut all, node.clone(), network).await;
    let names = Stub::new(node.clone()).accounts().names(pb::NamesRequest::default()).await;
    all.add("Accounts/Names", Rank::Own, names);
    match end.own {
        0 => replica_calls(&mut all, node, end, lanes, payments, forged_transaction(network)).await,
        _ => agent_calls(&mut all, node, end, lanes).await,
    }
    let folder = network.folder(caller);
    let validator = folder.dialer().channel(&folder.network().file().validators[1].contact());
    directory_calls(&mut all, validator.clone(), network).await;
    validator_calls(&mut all, validator, end).await;
    all.0
}

/// Each lane that a request can name, or none, with the rank that may read it.
type Lanes = [(Option<u32>, Rank); 3];

async fn relay_calls(all: &mut Attempts, node: Channel, end: &End) {
    let (mut relay, End { own, peer, sent, height, .. }) = (Stub::new(node.clone()).relay(), *end);
    let anybody = Rank::Outsider;
    all.add("Relay/Status", anybody, relay.status(pb::StatusRequest {}).await);
    all.add(
        "Relay/LatestHeader",
        anybody,
        relay.latest_header(pb::LatestHeaderRequest::default()).await,
    );
    all.add("Relay/HeaderAt", anybody, relay.header_at(pb::HeaderAtRequest { height }).await);
    let request = pb::CheckpointsRequest { with_messages: true, ..Default::default() };
    all.add("Relay/Checkpoints", anybody, first(relay.checkpoints(request).await).await);
    let request = pb::ConsistencyRequest { destination: peer, old_size: sent, new_size: sent + 1 };
    all.add("Relay/Consistency", anybody, relay.consistency(request).await);
    for (destination, size, needs) in [(peer, sent + 1, Rank::Relayer), (own, 1, anybody)] {
        let sequences = Some(pb::Span { start: 0, end: size });
        let request = pb::ReadMessagesRequest { destination, sequences, size, max_bytes: 1 << 20 };
        all.add("Relay/ReadMessages", needs, relay.read_messages(request).await);
    }
    let (sequences, size) = (Some(pb::Span { start: 0, end: sent + 1 }), sent + 1);
    let lanes = vec![pb::ReadMessagesRequest { destination: peer, sequences, size, max_bytes: 0 }];
    let request = pb::ReadLanesRequest { lanes, max_bytes: 1 << 20 };
    all.add("Relay/ReadLanes", Rank::Relayer, relay.read_lanes(request).await);
    let request = pb::OutcomeRequest { destination: peer, sequence: sent };
    all.add("Relay/Outcome", Rank::Peer, relay.outcome(request).await);
    all.add("Relay/Handovers", anybody, relay.handovers(pb::HandoversRequest::default()).await);
    let requests =
        stream::iter([pb::SubmitRequest { submission: "?".into(), ..Default::default() }]);
    all.add("Relay/Submit", anybody, first(relay.submit(requests).await).await);
    let request = pb::InboundRequest { with_certificates: true, ..Default::default() };
    all.add("Relay/Inbound", anybody, first(relay.inbound(request).await).await);
    let request = pb::ClaimRequest { source: peer, ..Default::default() };
    all.add("Relay/Claim", anybody, relay.claim(request).await);
    all.add("Relay/Evidence", anybody, relay.evidence(pb::EvidenceRequest::default()).await);
    let request = pb::TrustedCertificatesRequest { source: peer, page: None };
    all.add("Relay/TrustedCertificates", anybody, relay.trusted_certificates(request).await);
    let request = pb::PastCertificatesRequest { from_height: height, ..Default::default() };
    all.add("Relay/PastCertificates", anybody, relay.past_certificates(request).await);
    all.add("Relay/ChainLink", anybody, relay.chain_link(pb::ChainLinkRequest::default()).await);

    let mut archive = Stub::new(node.clone()).archive();
    let history = archive.checkpoint_history(pb::CheckpointHistoryRequest::default()).await;
    all.add("Archive/CheckpointHistory", anybody, history);
    all.add("Archive/Revisions", anybody, archive.revisions(pb::RevisionsRequest::default()).await);

    let mut diagnostics = pb::diagnostics_client::DiagnosticsClient::new(node);
    all.add("Diagnostics/Condition", anybody, diagnostics.condition(pb::ConditionRequest {}).await);
    let request = pb::WitnessRequest { source: peer, ..Default::default() };
    all.add("Diagnostics/Witness", anybody, diagnostics.witness(request).await);
}

/// Anybody may pass on a node's record. This one names the address that its validator has.
async fn directory_calls(all: &mut Attempts, node: Channel, network: &PrivateNetwork) {
    let key = network.workspace.path(".tidewater/hosts/local/keys/validator-0.identity.key");
    let (key, folder) = (keyfile::read_signing_key(&key).unwrap(), network.folder("london"));
    let endpoint = folder.network().file().validators[0].address.clone();
    let record = AddressRecord::sign(folder.network().id(), &key, 0, endpoint).to_bytes();
    let mut directory = pb::directory_client::DirectoryClient::new(node);
    let announced = directory.announce(pb::AnnounceRequest { record }).await;
    all.add("Directory/Announce", Rank::Outsider, announced);
    all.add("Directory/Records", Rank::Outsider, directory.records(pb::RecordsRequest {}).await);
}

async fn limits_calls(all: &mut Attempts, node: Channel, lanes: Lanes) {
    let (mut relay, plain) = (Stub::new(node.clone()).relay(), pb::LimitsRequest::default());
    for (lane, needs) in lanes {
        for request in [
            pb::LimitsRequest { summary_of: lane, ..plain },
            pb::LimitsRequest { claims_of_source: lane, ..plain },
            pb::LimitsRequest { outcomes_to: lane, ..plain },
            pb::LimitsRequest { unconfirmed_of_source: lane, ..plain },
            pb::LimitsRequest { backups_of: lane, ..plain },
            pb::LimitsRequest { era_starts_of: lane, ..plain },
            pb::LimitsRequest { eras_of: lane, ..plain },
            pb::LimitsRequest { era_ends_of: lane, ..plain },
        ] {
            all.add("Relay/Limits", needs, relay.limits(request).await);
        }
    }
    let needs = lanes.iter().map(|it| it.1).min().unwrap();
    all.add(
        "Relay/Limits",
        needs,
        relay.limits(pb::LimitsRequest { readable_only: true, ..plain }).await,
    );
}

/// A transaction with the payer's public key and its used nonce, and a false signature.
fn forged_transaction(network: &PrivateNetwork) -> Bytes {
    let key = keyfile::read_signing_key(&network.workspace.path("payer.key")).unwrap();
    let (id, action) =
        (network.folder("london").network().id(), Action::Open { key: key.verifying_key() });
    let signed = Transaction::sign(id, LedgerId(0), AccountId(1), 0, action, &key).unwrap();
    let mut bytes = signed.bytes().to_vec();
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    bytes.into()
}

async fn replica_calls(
    all: &mut Attempts,
    node: Channel,
    end: &End,
    lanes: Lanes,
    payments: &Payments,
    forged: Bytes,
) {
    let mut ledger = Stub::new(node.clone()).ledger();
    for (or_lane_from, needs) in lanes {
        let request = pb::FollowRequest {
            from_height: end.height,
            with_blocks: true,
            before_gap: true,
            or_lane_from,
        };
        all.add("Ledger/Follow", needs, first(ledger.follow(request).await).await);
    }
    let place = |sequence| pb::LanePlace { ledger: end.peer, sequence };
    for (subject, needs) in [
        (Subject::Nonce(pb::AccountNonce { account: 1, nonce: 0 }), Rank::Own),
        (Subject::TransactionId(hex::decode(&payments.transaction).unwrap().into()), Rank::Own),
        (Subject::Outbound(place(end.sent)), Rank::Own),
        (Subject::Inbound(place(end.applied)), Rank::Peer),
        (Subject::Inbound(place(u64::MAX)), Rank::Peer),
        (Subject::Acknowledged(place(end.sent)), Rank::Peer),
    ] {
        all.add("Ledger/Lookup", needs, ledger.lookup(lookup(subject)).await);
    }
    let account = ledger.account(pb::AccountRequest { account: 1 }).await;
    let reason = if account.is_ok() { pb::Declined::NonceUsed } else { pb::Declined::BadSignature };
    all.add("Ledger/Account", Rank::Own, account);
    all.add("Ledger/Balances", Rank::Own, ledger.balances(pb::BalancesRequest::default()).await);
    all.add("Ledger/Contract", Rank::Own, ledger.contract(pb::ContractRequest::default()).await);
    all.add("Ledger/Notices", Rank::Own, ledger.notices(pb::NoticesRequest::default()).await);
    let batches = stream::iter([pb::Transactions { transactions: vec![forged] }]);
    let declines = first(ledger.submit_transactions(batches).await).await;
    assert_eq!(declines.as_ref().unwrap().get_ref().declines[0].reason(), reason);
    all.add("Ledger/SubmitTransactions", Rank::Outsider, declines);
    let opened = pb::peer_client::PeerClient::new(node).carry(stream::empty()).await;
    all.add("Peer/Carry", Rank::Replica, first(opened).await);
}

async fn agent_calls(all: &mut Attempts, node: Channel, end: &End, lanes: Lanes) {
    let (mut history, End { peer, applied, height, .. }) = (Stub::new(node).history(), *end);
    all.add("History/Header", Rank::Outsider, history.header(pb::HeaderAtRequest { height }).await);
    let request = pb::ReceiptRequest {
        source: peer,
        sequence: applied,
        with_message: true,
        with_following: true,
    };
    all.add("History/Receipt", Rank::Peer, history.receipt(request).await);
    for (or_lane_from, needs) in lanes {
        let request = pb::BlockRequest { from_height: height, with_deliveries: true, or_lane_from };
        all.add("History/Block", needs, history.block(request).await);
        all.add("History/Blocks", needs, first(history.blocks(request).await).await);
    }
}

async fn validator_calls(all: &mut Attempts, node: Channel, end: &End) {
    let (mut validator, anybody) =
        (pb::validator_client::ValidatorClient::new(node.clone()), Rank::Outsider);
    let votes = validator.votes(pb::VotesRequest::default()).await;
    all.add("Validator/Votes", anybody, first(votes).await);
    let status = validator.status(pb::ValidatorStatusRequest::default()).await;
    let height = status.as_ref().unwrap().get_ref().sources[end.own as usize].signed;
    all.add("Validator/Status", anybody, status);
    let request = pb::SignRequest { source: end.own, height, bls: false };
    all.add("Validator/Sign", anybody, validator.sign(request).await);
    all.add(
        "Validator/Latest",
        anybody,
        validator.latest(pb::LatestRequest { source: end.own }).await,
    );
    let mut rotation = pb::rotation_client::RotationClient::new(node);
    all.add("Rotation/Exchange", anybody, rotation.exchange(pb::RotationMessage::default()).await);
}

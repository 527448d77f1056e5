//! The attack on KelpDAO: the only replica that sends checkpoints to a validator serves blocks that
//! are not final. The others tell it only their newest header, which it needs before its first vote.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::{StreamExt, future::select_all, stream, stream::BoxStream};
use tidewater_connector::connect_all;
use tidewater_deploy::{Shape, Topology};
use tidewater_ledger_rpc::pb::{
    self,
    relay_server::{Relay, RelayServer},
    validator_client::ValidatorClient,
};
use tidewater_net::{
    Dialer, NodeName, StreamEvent, async_trait, keyfile, listen, reconnect, serve,
    tonic::{Request, Response, Status, Streaming, service::Routes},
};
use tidewater_protocol::{
    Decode, Digest, Encode, Epoch, Era, Header, Height, LedgerId, SignedHeader, SigningKey,
    TreeHead, Vote,
};
use tidewater_validator::Config;
use tokio::sync::{Mutex, mpsc};

const LEDGER: LedgerId = LedgerId(0);

enum Replica {
    /// Answers each call for checkpoints with the next of its claims.
    Byzantine(Mutex<mpsc::Receiver<SignedHeader>>),
    /// Answers each call for the latest header with this one.
    Honest(Box<SignedHeader>),
}

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

macro_rules! refusing {
    ($($call:ident($request:ty) -> $reply:ty;)+) => {
        #[async_trait]
        impl Relay for Replica {
            type CheckpointsStream = Replies<pb::CheckpointUpdate>;
            type SubmitStream = Replies<pb::SubmitReply>;
            type InboundStream = Replies<pb::InboundUpdate>;

            async fn checkpoints(&self, _: Request<pb::CheckpointsRequest>) -> Reply<Self::CheckpointsStream> {
                let Self::Byzantine(claims) = self else { return Err(Status::unavailable("no")) };
                let claim = claims.lock().await.recv().await.ok_or(Status::unavailable("no more"))?;
                let (height, finality) = (claim.header.height.0, claim.to_bytes());
                let item = pb::CheckpointUpdate { height, finality, ..Default::default() };
                Ok(Response::new(stream::iter([Ok(item)]).boxed()))
            }

            async fn latest_header(&self, _: Request<pb::LatestHeaderRequest>) -> Reply<pb::HeaderReply> {
                let Self::Honest(latest) = self else { return Err(Status::unavailable("no")) };
                Ok(Response::new(pb::HeaderReply { finality: latest.to_bytes() }))
            }

            $(async fn $call(&self, _: Request<$request>) -> Reply<$reply> {
                Err(Status::unavailable("no"))
            })+
        }
    };
}

refusing! {
    limits(pb::LimitsRequest) -> pb::LimitsReply;
    status(pb::StatusRequest) -> pb::StatusReply;
    header_at(pb::HeaderAtRequest) -> pb::HeaderReply;
    consistency(pb::ConsistencyRequest) -> pb::ConsistencyReply;
    read_messages(pb::ReadMessagesRequest) -> pb::ReadMessagesReply;
    handovers(pb::HandoversRequest) -> pb::HandoversReply;
    submit(Streaming<pb::SubmitRequest>) -> Self::SubmitStream;
    inbound(pb::InboundRequest) -> Self::InboundStream;
    claim(pb::ClaimRequest) -> pb::ClaimReply;
    evidence(pb::EvidenceRequest) -> pb::EvidenceReply;
    trusted_certificates(pb::TrustedCertificatesRequest) -> pb::TrustedCertificatesReply;
    read_lanes(pb::ReadLanesRequest) -> pb::ReadLanesReply;
    past_certificates(pb::PastCertificatesRequest) -> pb::PastCertificatesReply;
    chain_link(pb::ChainLinkRequest) -> pb::ChainLinkReply;
    outcome(pb::OutcomeRequest) -> pb::OutcomeReply;
}

#[tokio::test]
async fn no_vote_appears_for_a_block_without_a_valid_finality_proof() {
    let folder = tempfile::tempdir().unwrap();
    let shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 2 };
    let topology = Topology::local(shape, [127, 0, 0, 1].into()).unwrap();
    let dir = tidewater_deploy::init(&topology, &folder.path().join("site")).unwrap();
    let (network, host) = (dir.network(), dir.local().unwrap());
    let keys = [0, 1, 2, 3].map(|index| {
        let path = host.config(NodeName::Replica(LEDGER, index));
        let config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        keyfile::read_signing_key(&path.with_file_name(config["key"].as_str().unwrap())).unwrap()
    });
    let header = |height| Header {
        network: network.id(),
        ledger: LEDGER,
        height: Height(height),
        parent: Digest::default(),
        time_ms: 0,
        block: Digest::default(),
        entries: TreeHead::empty(),
        era: Era(0),
        epoch: Epoch(0),
        committee: network.genesis().committee.digest(),
        next: None,
        outbound: vec![TreeHead::empty(); 2],
        applied: vec![TreeHead::empty(); 2],
        settled: vec![0; 2],
        form: tidewater_protocol::HeaderForm::first(network.genesis().committee.rules()),
        adopted: vec![Era(0); 2],
        is_checkpoint: true,
    };
    let signed = |height, signers: &[(u16, &SigningKey)]| SignedHeader {
        revision: 0,
        signatures: signers.iter().map(|(index, key)| (*index, header(height).sign(key))).collect(),
        header: header(height),
    };
    let [own, second, third, _] = &keys;
    let truth = signed(1, &[(0, own), (1, second), (2, third)]);
    let (claims, served) = mpsc::channel(8);
    for claim in [
        signed(2, &[]),
        signed(3, &[(0, own), (1, second)]),
        signed(4, &[(0, own), (0, own), (0, own)]),
        signed(5, &[(0, own), (1, own), (2, own)]),
        SignedHeader { revision: 0, header: header(6), ..truth.clone() },
        truth.clone(),
    ] {
        claims.try_send(claim).unwrap();
    }

    // Every lie has the true header's era, time and lanes, so none is skipped for being stale.
    let honest = std::iter::repeat_with(|| Replica::Honest(truth.clone().into()));
    let replicas = std::iter::once(Replica::Byzantine(served.into())).chain(honest);
    let servers = keys.iter().zip(replicas).enumerate().map(|(index, (key, replica))| {
        let listener = listen(network.replicas(LEDGER)[index].address.parse().unwrap()).unwrap();
        Box::pin(serve(listener, key, Routes::new(RelayServer::new(replica))))
    });
    let servers = select_all(servers);
    let config = Config::load(host.config(NodeName::Validator(0))).unwrap();
    let (sources, _) = connect_all(network, &config.dialer().unwrap(), 0);
    let validator = network.file().validators[0].contact();
    let client = ValidatorClient::new(Dialer::anonymous().channel(&validator));
    let mut votes = reconnect(move || {
        let mut client = client.clone();
        async move { client.votes(pb::VotesRequest::default()).await }
    });
    let first_vote = async {
        loop {
            if let Some(StreamEvent::Item(mut batch)) = votes.next().await {
                break Vote::from_bytes(batch.votes.remove(0)).unwrap();
            }
        }
    };
    // A new listener is sent the highest vote, so one on any of the lies would show, however late.
    tokio::select! {
        _ = servers => unreachable!(),
        stopped = tidewater_validator::run(config, |_, ledger, _| sources[ledger.index()].clone()) => panic!("{stopped:?}"),
        () = tokio::time::sleep(Duration::from_secs(120)) => panic!("the final block got no vote"),
        vote = first_vote => assert_eq!(vote.checkpoint, truth.header.checkpoint()),
    }
}

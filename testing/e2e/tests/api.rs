//! One replica's gRPC service, asked directly, in a small network of real processes.

mod driver;

use driver::{SMALL, Workspace, eventually};
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, lookup_request::Subject};
use tidewater_ledger_state::{Block, EventSalt, Item, Receipt, TransactionEvent};
use tidewater_net::tonic::Code;
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{
    Bytes, ConsistencyProof, Decode, Encode, Epoch, EpochState, Era, Header, LedgerId, MemoryTree,
    Recovery, RecoveryProof, SignedHeader, Submission, Versioned,
};
use tokio::runtime::Runtime;

fn pay(workspace: &Workspace) {
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
}

fn read<T: Decode>(bytes: &Bytes) -> T {
    T::from_bytes(bytes.clone()).expect("canonical bytes")
}

fn header(finality: &Bytes) -> Header {
    read::<SignedHeader>(finality).header
}

/// Pays once, and returns a client of a replica of ledger 0 that has sealed the payment.
fn connect(workspace: &Workspace, runtime: &Runtime) -> (Network, Stub) {
    pay(workspace);
    let network = workspace.network_dir().network().clone();
    let contact = &network.replica_contacts(LedgerId(0))[0];
    let client = runtime.block_on(async { Stub::new(Dialer::anonymous().channel(contact)) });
    eventually(|| {
        let status = runtime.block_on(client.relay().status(pb::StatusRequest {}));
        status.is_ok_and(|status| header(&status.get_ref().finality).outbound[1].size == 1)
    });
    (network, client)
}

#[test]
fn streams_lead_from_the_past_into_the_present_without_a_gap() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let _up = workspace.up(SMALL);
    let (_, client) = connect(&workspace, &runtime);
    let mut ledger_api = client.ledger();
    let follow = ledger_api.follow(pb::FollowRequest {
        from_height: 1,
        with_blocks: false,
        before_gap: false,
        or_lane_from: None,
    });
    let mut blocks = runtime.block_on(follow).unwrap().into_inner();
    let mut relay = client.relay();
    let subscribe =
        relay.checkpoints(pb::CheckpointsRequest { with_messages: true, ..Default::default() });
    let mut checkpoints = runtime.block_on(subscribe).unwrap().into_inner();
    (0..3).for_each(|_| pay(&workspace));

    let mut parent = None;
    while parent.as_ref().is_none_or(|parent: &Header| parent.outbound[1].size < 4) {
        let block = runtime.block_on(blocks.message()).unwrap().unwrap();
        let header = header(&block.finality);
        let leaves = block.entries.iter().map(|entry| {
            let (salt, event) =
                EventSalt::split::<TransactionEvent>(header.rules(), entry.clone()).unwrap();
            salt.leaf(header.rules(), &event).unwrap()
        });
        assert_eq!(MemoryTree::from_iter(leaves).head(), header.entries);
        assert!(parent.map_or(header.height.0 == 1, |parent| parent.digest() == header.parent));
        parent = Some(header);
    }

    let mut next = || runtime.block_on(checkpoints.message()).unwrap().unwrap();
    let mut before = header(&next().finality);
    while before.outbound[1].size < 4 {
        let frame = next();
        let after = header(&frame.finality);
        assert_eq!(frame.previous, Some(before.height.0));
        read::<ConsistencyProof>(&frame.consistency_proofs[1])
            .verify(&before.outbound[1], &after.outbound[1])
            .unwrap();
        before = after;
    }
}

#[test]
fn a_replica_proves_what_happened_and_survives_questions_about_what_never_could() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let _up = workspace.up(SMALL);
    let (network, client) = connect(&workspace, &runtime);
    runtime.block_on(async {
        let account =
            client.ledger().account(pb::AccountRequest { account: 1 }).await.unwrap().into_inner();
        let by_nonce = |account, nonce| Subject::Nonce(pb::AccountNonce { account, nonce });
        let ask = |subject| pb::LookupRequest {
            subject: Some(subject),
            with_certificate: true,
            ..Default::default()
        };
        let found = client
            .ledger()
            .lookup(ask(by_nonce(1, account.next_nonce - 1)))
            .await
            .unwrap()
            .into_inner();
        let (signed_header, path) = (read::<SignedHeader>(&found.finality), read(&found.path));
        let (salt, event) = EventSalt::split(signed_header.rules(), found.entry.clone()).unwrap();
        Receipt { signed_header, index: found.index, salt, event, path }
            .verify(network.genesis())
            .unwrap();

        let inbound = |ledger| Subject::Inbound(pb::LanePlace { ledger, sequence: u64::MAX });
        let unheard_of = Subject::TransactionId(vec![0; 32].into());
        for subject in
            [by_nonce(1, account.next_nonce), by_nonce(u64::MAX, 0), inbound(1), unheard_of]
        {
            assert_eq!(
                client.ledger().lookup(ask(subject)).await.unwrap().get_ref().held(),
                pb::Held::NotYet
            );
        }
        for subject in [inbound(0), inbound(65_537), Subject::TransactionId("short".into())] {
            assert_eq!(
                client.ledger().lookup(ask(subject)).await.unwrap_err().code(),
                Code::InvalidArgument
            );
        }

        let far = u64::MAX;
        let messages = |start, size| pb::ReadMessagesRequest {
            destination: 1,
            sequences: Some(pb::Span { start, end: far }),
            size,
            max_bytes: 0,
        };
        assert_eq!(
            client.relay().read_messages(messages(0, far)).await.unwrap_err().code(),
            Code::OutOfRange
        );
        assert_eq!(
            client.relay().read_messages(messages(far, 1)).await.unwrap_err().code(),
            Code::InvalidArgument
        );
        client.relay().read_messages(messages(0, 1)).await.unwrap();
        assert_eq!(
            client.relay().header_at(pb::HeaderAtRequest { height: far }).await.unwrap_err().code(),
            Code::OutOfRange
        );
        let after = Some(pb::NoticePlace { height: far, source: u32::MAX, sequence: far });
        client
            .ledger()
            .notices(pb::NoticesRequest { account: far, after, limit: u32::MAX })
            .await
            .unwrap();
        client
            .relay()
            .handovers(pb::HandoversRequest { from_epoch: far, ..Default::default() })
            .await
            .unwrap();
        client.relay().evidence(pb::EvidenceRequest { skip: far }).await.unwrap();
        client
            .relay()
            .claim(pb::ClaimRequest { source: 1, size: far, max_messages: Some(far) })
            .await
            .unwrap();

        let junk = (0..9).map(|tag| pb::SubmitRequest {
            tag,
            submission: vec![tag as u8; 40].into(),
            ..Default::default()
        });
        let mut verdicts =
            client.relay().submit(futures::stream::iter(junk)).await.unwrap().into_inner();
        for _ in 0..9 {
            assert_eq!(
                verdicts.message().await.unwrap().unwrap().result(),
                pb::SubmitResult::Invalid
            );
        }
    });
    pay(&workspace);
}

#[test]
fn a_ledger_brings_a_recoverys_finality_back_into_its_books_unasked() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    let (network, client) = connect(&workspace, &runtime);
    let (genesis, ledger) = (network.genesis(), LedgerId(0));
    let faucet = workspace.network_dir().faucet().unwrap();
    let mut recovery = Recovery {
        revision: 0,
        jumped: Default::default(),
        source: ledger,
        era: Era(1),
        epoch: Epoch(0),
        committee: genesis.committee.clone(),
        addresses: genesis.addresses.clone(),
        approvals: Vec::new(),
    };
    for index in 0..genesis.register.ledgers()[0].first_keys.governor_quorum {
        recovery.approve(genesis.network, index, &faucet.governor(ledger, index));
    }
    runtime.block_on(async {
        let mut ledger_api = client.ledger();
let follow = ledger_api.follow(pb::FollowRequest { from_height: 0, with_blocks: true, before_gap: false, or_lane_from: None });
        let mut blocks = follow.await.unwrap().into_inner();
        let request = pb::SubmitRequest { tag: 0, submission: Submission::Recovery { recovery, lost: None }.to_bytes(), ..Default::default() };
        let mut verdicts = client.relay().submit(futures::stream::iter([request])).await.unwrap().into_inner();
        assert_eq!(verdicts.message().await.unwrap().unwrap().result(), pb::SubmitResult::Accepted);

        let is_finality = |item: &Item| matches!(item, Item::Submission(it) if matches!(**it, Submission::Header(_)));
        while !read::<Block>(&blocks.message().await.unwrap().unwrap().block).items.iter().any(is_finality) {}
        let reply = client.relay().handovers(pb::HandoversRequest::default()).await.unwrap().into_inner();
        let term = EpochState::from_chain(genesis, ledger, &read::<RecoveryProof>(&reply.recovery).into()).unwrap();
        assert_eq!(term.era(), Era(1));
    });
}

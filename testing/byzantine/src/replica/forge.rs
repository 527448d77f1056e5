//! `forge`: a leader whose blocks seem to deliver each lane's next messages, under false certificates.
//! They are also slow to check, so that one of them always awaits execution when an honest leader proposes.

use std::sync::{Arc, OnceLock};

use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::{IoHooks, Links};
use tidewater_ledger_rpc::Mesh;
use tidewater_ledger_state::{Block, Item};
use tidewater_net::tonic::service::Routes;
use tidewater_protocol::{
    BatchWithProof, Certificate, Checkpoint, Delivery, Digest, Height, LightClient,
    MessageBatchBuilder, RangeProof, Submission, ValidatorIndex, VoteKey,
};

use super::bad_leader::BadLeader;
use crate::Counters;

/// How many empty messages a lane's first false delivery has. It is still sent whole, not as a compact block.
const MESSAGES: usize = 8000;
/// How many false deliveries a block has. Checking them takes about as long as a round of views.
const DELIVERIES: usize = 50;

pub struct Forger {
    replica: Arc<OnceLock<Replica>>,
    leader: BadLeader,
}

impl Forger {
    pub fn new(counters: Counters) -> Self {
        let replica = Arc::new(OnceLock::<Replica>::new());
        let its_replica = replica.clone();
        let edit = move |block: &mut Block, _| {
            block.items = its_replica.get().map(|it| forgeries(it, block.view)).unwrap_or_default();
        };
        Self { replica, leader: BadLeader::new(edit, counters) }
    }
}

impl IoHooks for Forger {
    fn links(&self, mesh: Mesh) -> Arc<dyn Links> {
        self.leader.links(mesh)
    }

    fn routes(&self, replica: Replica) -> Routes {
        let _ = self.replica.set(replica.clone());
        tidewater_ledger_node::hooks::service(replica)
    }
}

/// False deliveries, each of which costs its own check of a BLS signature.
fn forgeries(replica: &Replica, view: u64) -> Vec<Item> {
    let books = replica.state().clone();
    let sources = books.config().genesis.ledger_ids();
    let clients = Vec::from_iter(sources.filter_map(|source| books.light_client(source)));
    let committee = books.relay_state().committee();
    let signature = VoteKey::from_seed([1; 32]).sign(&Digest::default());
    let forge = |(number, client): (usize, &&LightClient)| {
        let messages = if number < clients.len() { MESSAGES } else { 1 };
        let height = Height(view * 100 + number as u64);
        let mut checkpoint = Checkpoint { height, ..books.header().checkpoint() };
        let excerpt = empty_messages(client, messages, &mut checkpoint)?;
        let votes = (0..committee.len() as u16).map(|seat| (ValidatorIndex(seat), &signature));
        let certificate = Certificate::aggregate(checkpoint, committee, votes).ok()?;
        Some(Submission::Delivery(Delivery { certificate, batch: excerpt }).into())
    };
    clients.iter().cycle().take(DELIVERIES).enumerate().filter_map(forge).collect()
}

/// So many empty messages at the lane's cursor. `checkpoint` is changed so that they prove themselves.
fn empty_messages(
    client: &LightClient,
    count: usize,
    checkpoint: &mut Checkpoint,
) -> Option<BatchWithProof> {
    let (lane, first) = (client.lane(), client.cursor());
    let mut run = MessageBatchBuilder::new(lane, first);
    (0..count).for_each(|_| _ = run.push(&[]));
    let left = vec![Digest::default(); first.0.count_ones() as usize];
    let (run, proof) = (run.finish(), RangeProof { left, right: Vec::new() });
    let mut frontier = proof.frontier(first.0)?;
    run.leaf_hashes().for_each(|leaf| frontier.append(leaf));
    checkpoint.source = lane.source;
    checkpoint.edit_rows(|rows| rows.outbound[lane.destination.index()] = frontier.head());
    Some(BatchWithProof { messages: run, proof })
}

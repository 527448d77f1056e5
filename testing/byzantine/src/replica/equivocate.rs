//! `equivocate`: as a leader it proposes two blocks, each to some of its peers, and votes for both.
//!
//! Both are valid, and they differ in what they do. Who gets which is drawn for each view, so now
//! the one gathers a quorum, and now the other, which the leader's own replica has never seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode as _};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal, Vote};
use commonware_cryptography::sha256;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::{Channel, IoHooks, Links, SigningScheme, message::Frame};
use tidewater_ledger_rpc::{Class, Mesh};
use tidewater_ledger_state::Block;
use tidewater_ledger_state::LedgerConfig;
use tidewater_protocol::{Decode, Encode, SigningKey};

use crate::Counters;

/// For how many of its own views it remembers who was told what.
const REMEMBERED: usize = 16;

type ConsensusVote = Vote<Scheme, sha256::Digest>;

#[derive(Clone)]
pub struct Equivocator {
    seats: SigningScheme,
    peers: Vec<u16>,
    counters: Counters,
}

impl Equivocator {
    pub fn new(config: &LedgerConfig, key: &SigningKey, counters: Counters) -> Result<Self> {
        let seats = SigningScheme::new(config, key).context("not one of the ledger's keys")?;
        let replicas = (0..).zip(&config.genesis.keys(config.ledger)?.replicas);
        let peers = replicas.filter(|(_, known)| **known != key.verifying_key()).map(|it| it.0);
        Ok(Self { seats, peers: peers.collect(), counters })
    }
}

impl IoHooks for Equivocator {
    fn links(&self, mesh: Mesh) -> Arc<dyn Links> {
        Arc::new(EquivocatingLinks { mesh, attacker: self.clone(), memory: Mutex::default() })
    }
}

struct EquivocatingLinks {
    mesh: Mesh,
    attacker: Equivocator,
    memory: Mutex<EquivocationState>,
}

#[derive(Default)]
struct EquivocationState {
    /// The newest view with a vote of ours. A block of a later one can only be our own proposal.
    voted: u64,
    twins: BTreeMap<u64, Twin>,
}

struct Twin {
    block: Arc<Block>,
    deceived: Vec<u16>,
}

impl Links for EquivocatingLinks {
    fn send(&self, peer: u16, class: Class, bytes: Bytes) {
        let instead = match Frame::from_bytes(bytes.clone()) {
            Ok(Frame::Block(block)) => self.other_block(peer, &block),
            Ok(Frame::Engine(Channel::Votes, vote)) => self.other_votes(peer, vote),
            _ => None,
        };
        let Some(frames) = instead else { return self.mesh.send(peer, class, bytes) };
        self.attacker.counters.sent(frames.len() as u64);
        frames.iter().for_each(|frame| self.mesh.send(peer, class, frame.to_bytes()));
    }
}

impl EquivocatingLinks {
    fn other_block(&self, peer: u16, block: &Block) -> Option<Vec<Frame>> {
        let mut memory = self.memory.lock();
        if block.view <= memory.voted {
            return None;
        }
        while memory.twins.len() > REMEMBERED {
            memory.twins.pop_first();
        }
        let twin = memory.twins.entry(block.view).or_insert_with(|| self.twin_of(block));
        twin.deceived.contains(&peer).then(|| vec![Frame::Block(twin.block.clone())])
    }

    fn twin_of(&self, block: &Block) -> Twin {
        let items = block.items.iter().skip(1).rev().cloned().collect();
        let block = Arc::new(Block { time_ms: block.time_ms + 1, items, ..block.clone() });
        let peers = &self.attacker.peers;
        let count = rand::random_range(1..peers.len().max(2));
        Twin { block, deceived: peers.iter().copied().choose_multiple(&mut rand::rng(), count) }
    }

    /// The deceived get a vote for the twin, and without waiting for a quorum one to finalize it.
    fn other_votes(&self, peer: u16, vote: Bytes) -> Option<Vec<Frame>> {
        let (vote, mut memory) = (ConsensusVote::decode(vote).ok()?, self.memory.lock());
        let view = vote.view().get();
        memory.voted = memory.voted.max(view);
        let Vote::Notarize(Notarize { proposal, .. }) = vote else { return None };
        let twin = memory.twins.get(&view).filter(|twin| twin.deceived.contains(&peer))?;
        let proposal = Proposal { payload: sha256::Digest(twin.block.digest().0), ..proposal };
        let scheme = self.attacker.seats.scheme();
        let votes: [ConsensusVote; 2] = [
            Vote::Notarize(Notarize::sign(scheme, proposal.clone())?),
            Vote::Finalize(Finalize::sign(scheme, proposal)?),
        ];
        Some(votes.map(|vote| Frame::Engine(Channel::Votes, vote.encode())).into())
    }
}

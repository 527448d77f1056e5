//! The false heights, blocks and snapshots that a Byzantine replica gives to peers that are
//! catching up.

use bytes::Bytes;
use tidewater_ledger_node::hooks::Links;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse, Status};
use tidewater_ledger_rpc::{Class, Mesh};
use tidewater_ledger_store::state_sync::{HistoricBlock, Manifest, Response};
use tidewater_protocol::{Decode, Encode, Height};

use super::{Falsifier, Falsify, either, inflated};

pub struct LyingLinks {
    pub mesh: Mesh,
    pub falsifier: Falsifier,
}

impl Links for LyingLinks {
    fn send(&self, peer: u16, class: Class, bytes: Bytes) {
        let Ok(mut frame) = Frame::from_bytes(bytes.clone()) else { return };
        match &mut frame {
            Frame::Proof(proof) => self.falsifier.retell(&mut **proof),
            Frame::Response(_, PeerResponse::Status(status)) => self.falsifier.retell(status),
            Frame::Response(_, PeerResponse::StateSync(response)) => {
                self.falsifier.retell(response)
            }
            _ => return self.mesh.send(peer, class, bytes),
        }
        self.mesh.send(peer, class, frame.to_bytes());
    }
}

impl Falsify for Status {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.sealed = either(Height(inflated(self.sealed.0)), Height(0));
        self.snapshot = Height(inflated(self.snapshot.0));
        self.clock_ms = either(inflated(self.clock_ms), 0);
        self.is_new = rand::random();
        self.logged_view = either(None, self.logged_view.map(inflated));
        self.decision.falsify(falsifier);
        self.your_vote.falsify(falsifier);
    }
}

impl Falsify for Response {
    fn falsify(&mut self, falsifier: &Falsifier) {
        match self {
            Self::Manifests(manifests) => manifests.falsify(falsifier),
            Self::Chunk(chunk) => chunk.falsify(falsifier),
            Self::Messages(excerpt) => excerpt.falsify(falsifier),
            Self::Blocks(heights) | Self::History(heights) => heights.falsify(falsifier),
            Self::Certificate(signatures) => signatures.iter_mut().for_each(|(by, _)| *by ^= 1),
            Self::Consistency(proof) => *proof = Default::default(),
            Self::ArchiveAge(pruned_ms) => *pruned_ms = either(0, u64::MAX),
            Self::Pruned => *self = Self::NotYet,
            Self::NotYet | Self::Damaged | Self::Archive(_) => *self = Self::Pruned,
        }
    }
}

/// A snapshot newer than any real one, or another state at the true height.
impl Falsify for Manifest {
    fn falsify(&mut self, _: &Falsifier) {
        self.height = either(self.height, Height(inflated(self.height.0)));
        self.chunks.iter_mut().for_each(|chunk| chunk.0[0] ^= 1);
    }
}

/// Other entries, another proof, or another block under the true proof or under a header that names it.
impl Falsify for HistoricBlock {
    fn falsify(&mut self, falsifier: &Falsifier) {
        match rand::random_range(0..4) {
            0 if !self.events.is_empty() => self.events.falsify(falsifier),
            1 => self.finality.falsify(falsifier),
            2 => self.block.falsify(falsifier),
            _ => {
                self.block.falsify(falsifier);
                self.finality.header.block = self.block.digest();
                self.finality.falsify(falsifier);
            }
        }
    }
}

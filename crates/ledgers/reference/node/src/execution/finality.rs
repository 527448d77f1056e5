//! Gathers a quorum of signatures on each durable block's header: its finality proof.
//!
//! Promises that blocks are shown to the world in order, each only with its proof. A header follows
//! from the chain alone, so signing again after a lost disk is signing the same. Signatures that
//! were lost on the way are asked for again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_connector::InboundLane;
use tidewater_ledger_state::{Block, ExecutedBlock, LedgerState, ScheduledRecovery};
use tidewater_protocol::{Height, Signature, SignedHeader, VerifiedHeader};
use tokio::sync::mpsc;

use crate::clock::LedgerClock;
use crate::error::FatalError;
use crate::ledger::Ledger;
use crate::p2p::message::Frame;
use crate::p2p::peers::Peers;
use crate::progress::{Progress, Sealed};
use crate::runtime::Runtime;
use crate::runtime::workers::Workers;
use crate::timing::TIMERS;

/// How far ahead of our own a peer's signature is still kept.
const WINDOW: u64 = 1024;

/// An executed block. The committer hands it on once its effects are on this replica's disk.
pub struct Durable {
    pub block: Arc<Block>,
    pub executed: ExecutedBlock,
    pub inbound: Vec<InboundLane>,
    pub scheduled_recovery: Option<ScheduledRecovery>,
    /// The books after this block, if a snapshot is due.
    pub snapshot: Option<LedgerState>,
    pub proof: Option<VerifiedHeader>,
    /// Our signature, which the peers have been sent, unless the block came with its proof.
    pub signature: Option<Signature>,
}

pub enum Input {
    Durable(Box<Durable>),
    /// The books have jumped to a snapshot.
    Restored(Height),
    /// A peer's signature.
    Signature(u16, Height, Signature),
    /// A peer's whole proof, in answer to a repeated signature.
    Proof(Box<SignedHeader>),
}

pub struct Sealer {
    ledger: Arc<Ledger>,
    progress: Arc<Progress>,
    peers: Peers,
    clock: LedgerClock,
    workers: Workers,
    waiting: VecDeque<Durable>,
    signatures: BTreeMap<Height, BTreeMap<u16, Signature>>,
}

impl Sealer {
    pub fn new(
        ledger: Arc<Ledger>,
        progress: Arc<Progress>,
        peers: Peers,
        clock: LedgerClock,
        workers: Workers,
    ) -> Self {
        let (waiting, signatures) = Default::default();
        Self { ledger, progress, peers, clock, workers, waiting, signatures }
    }

    pub async fn run(
        mut self,
        context: impl Runtime,
        mut inputs: mpsc::Receiver<Input>,
    ) -> Result<(), FatalError> {
        let mut repeat_at = context.current() + TIMERS.signature_retry;
        loop {
            tokio::select! {
                biased;
                () = context.sleep_until(repeat_at), if !self.waiting.is_empty() => {
                    let asked = self.waiting.iter().take(16).chain(self.waiting.iter().skip(16).last());
                    asked.for_each(|durable| self.repeat(durable));
                    repeat_at = context.current() + TIMERS.signature_retry;
                }
                input = inputs.recv() => {
                    let Some(input) = input else { return Ok(()) };
                    let oldest = self.oldest();
                    self.on_input(input);
                    self.seal()?;
                    if self.oldest() != oldest {
                        repeat_at = context.current() + TIMERS.signature_retry;
                    }
                }
            }
        }
    }

    fn oldest(&self) -> Option<Height> {
        self.waiting.front().map(|durable| durable.block.height)
    }

    fn repeat(&self, durable: &Durable) {
        if let Some(signature) = durable.signature {
            let height = durable.block.height;
            self.peers.broadcast(&Frame::Signature { height, signature, again: true });
        }
    }

    fn on_input(&mut self, input: Input) {
        match input {
            Input::Durable(durable) => {
                if let Some(signature) = durable.signature {
                    let signatures = self.signatures.entry(durable.block.height).or_default();
                    signatures.insert(self.peers.me(), signature);
                }
                self.waiting.push_back(*durable);
            }
            Input::Restored(height) => {
                self.waiting.clear();
                self.signatures.clear();
                self.progress.on_restored(height);
            }
            Input::Signature(peer, height, signature) => {
                let sealed = self.progress.sealed_height();
                if height > sealed && height.0 <= sealed.0 + WINDOW {
                    self.signatures.entry(height).or_default().insert(peer, signature);
                }
            }
            Input::Proof(proof) => {
                let mut waiting = self.waiting.iter_mut().filter(|d| d.proof.is_none());
                if let Some(durable) = waiting.find(|d| d.executed.header == proof.header) {
                    durable.proof = proof.verify(self.ledger.genesis()).ok();
                }
            }
        }
    }

    /// Shows the world each block at the front of the queue whose proof is whole.
    fn seal(&mut self) -> Result<(), FatalError> {
        while let Some(mut durable) = self.waiting.pop_front() {
            let is_live = durable.proof.is_none();
            let Some(finality) = durable.proof.take().or_else(|| self.assemble(&durable)) else {
                if self.is_bygone(&durable) {
                    continue;
                }
                self.waiting.push_front(durable);
                break;
            };
            let Durable { block, executed, inbound, scheduled_recovery, snapshot, .. } = durable;
            self.signatures = self.signatures.split_off(&Height(block.height.0 + 1));
            self.ledger.store.seal(finality.proof())?;
            // A proof becomes durable with the next commit, which on a quiet ledger is far off.
            if is_live && block.items.is_empty() {
                self.ledger.store.sync_seals()?;
            }
            self.progress.on_sealed(Sealed {
                finality,
                block,
                executed,
                inbound,
                scheduled_recovery,
            });
            if let Some(books) = snapshot {
                self.save(books);
            }
        }
        Ok(())
    }

    /// Whether to do without a block's proof, which the peers may have pruned: it is older than the
    /// retention, and a later block's proof shows that it is final.
    fn is_bygone(&self, durable: &Durable) -> bool {
        let horizon_ms = self.ledger.store.horizon_ms(self.clock.time_ms());
        durable.executed.header.time_ms <= horizon_ms
            && self.waiting.iter().any(|later| later.proof.is_some())
    }

    /// Verifies a quorum's signatures at once, and only if that fails looks for the bad ones.
    fn assemble(&mut self, durable: &Durable) -> Option<VerifiedHeader> {
        let (header, genesis) = (&durable.executed.header, self.ledger.genesis());
        let signatures = self.signatures.get_mut(&header.height)?;
        let quorum = self.peers.quorum();
        let verify = |signatures: &BTreeMap<u16, Signature>| {
            let signatures: Vec<_> =
                signatures.iter().take(quorum).map(|(&by, &s)| (by, s)).collect();
            (signatures.len() == quorum)
                .then(|| SignedHeader { header: header.clone(), signatures }.verify(genesis))
        };
        verify(signatures)?.ok().or_else(|| {
            let keys = &genesis.ledgers[usize::from(header.ledger.0)].replicas;
            signatures
                .retain(|&by, signature| header.verify(&keys[usize::from(by)], signature).is_ok());
            verify(signatures)?.ok()
        })
    }

    fn save(&self, books: LedgerState) {
        let ledger = self.ledger.clone();
        self.workers.start(move || {
            if let Err(error) = ledger.store.save_snapshot(books.header().height, books.snapshot())
            {
                ledger.fail(error);
            }
        });
    }
}

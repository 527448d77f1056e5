//! The sealer, which collects a quorum of signatures on each durable block's header. Those
//! signatures are the block's finality proof (protocol.md, section 4).
//!
//! Blocks are published in order, each only with its proof. A header is a function of the chain, so
//! a replica that lost its disk signs the same header again. Lost signatures are requested again,
//! and [`crate::sync::missing_proofs`] gets those on headers that the peers have pruned.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_connector::InboundLane;
use tidewater_ledger_state::{Block, ExecutedBlock, LedgerState, ScheduledRecovery};
use tidewater_protocol::{Height, Signature, SignedHeader, VerifiedHeader};
use tokio::sync::mpsc;

use crate::error::FatalError;
use crate::ledger::Ledger;
use crate::oldest_revision::OldestRevision;
use crate::p2p::message::Frame;
use crate::p2p::peers::Peers;
use crate::progress::{Progress, SealedBlock};
use crate::runtime::Runtime;
use crate::runtime::workers::Workers;
use crate::timing::TIMERS;

/// Peers' signatures are buffered for at most this many heights above the sealed height.
const WINDOW: u64 = 1024;

/// An executed block on its way to the sealer, which gets it only after its effects are on disk.
pub struct DurableBlock {
    pub block: Arc<Block>,
    pub executed: ExecutedBlock,
    pub inbound: Vec<InboundLane>,
    pub scheduled_recovery: Option<ScheduledRecovery>,
    /// The ledger state after this block, if a snapshot is due.
    pub snapshot: Option<LedgerState>,
    pub proof: Option<VerifiedHeader>,
    /// This replica's signature on the header. It is absent if the block came with its finality
    /// proof.
    pub signature: Option<Signature>,
}

pub enum SealerInput {
    Durable(Box<DurableBlock>),
    /// A state sync has replaced the ledger state with the snapshot at this height.
    Restored(Height),
    /// A peer's signature on the header at a height.
    Signature(u16, Height, Signature),
    /// A complete finality proof, not yet verified.
    Proof(Box<SignedHeader>),
}

pub struct Sealer {
    ledger: Arc<Ledger>,
    progress: Arc<Progress>,
    peers: Peers,
    workers: Workers,
    oldest_revision: OldestRevision,
    waiting: VecDeque<DurableBlock>,
    signatures: BTreeMap<Height, BTreeMap<u16, Signature>>,
}

impl Sealer {
    pub fn new(
        ledger: Arc<Ledger>,
        progress: Arc<Progress>,
        peers: Peers,
        workers: Workers,
        oldest_revision: OldestRevision,
    ) -> Self {
        let (waiting, signatures) = Default::default();
        Self { ledger, progress, peers, workers, oldest_revision, waiting, signatures }
    }

    pub async fn run(
        mut self,
        context: impl Runtime,
        mut inputs: mpsc::Receiver<SealerInput>,
    ) -> Result<(), FatalError> {
        let mut resend_at = context.current() + TIMERS.signature_retry;
        loop {
            tokio::select! {
                biased;
                () = context.sleep_until(resend_at), if !self.waiting.is_empty() => {
                    let asked = self.waiting.iter().take(16).chain(self.waiting.iter().skip(16).last());
                    asked.for_each(|durable| self.resend(durable));
                    resend_at = context.current() + TIMERS.signature_retry;
                }
                input = inputs.recv() => {
                    let Some(input) = input else { return Ok(()) };
                    let oldest = self.oldest();
                    self.on_input(input)?;
                    self.seal()?;
                    if self.oldest() != oldest {
                        resend_at = context.current() + TIMERS.signature_retry;
                    }
                }
            }
        }
    }

    fn oldest(&self) -> Option<Height> {
        self.waiting.front().map(|durable| durable.block.height)
    }

    fn resend(&self, durable: &DurableBlock) {
        if let Some(signature) = durable.signature {
            let height = durable.block.height;
            self.peers.broadcast(&Frame::Signature { height, signature, again: true });
        }
    }

    fn on_input(&mut self, input: SealerInput) -> Result<(), FatalError> {
        match input {
            SealerInput::Durable(durable) => {
                if let Some(signature) = durable.signature {
                    let signatures = self.signatures.entry(durable.block.height).or_default();
                    signatures.insert(self.peers.me(), signature);
                }
                self.waiting.push_back(*durable);
            }
            SealerInput::Restored(height) => {
                self.waiting.clear();
                self.signatures.clear();
                self.progress.on_restored(height);
            }
            SealerInput::Signature(peer, height, signature) => {
                let sealed = self.progress.sealed_height();
                if height > sealed && height.0 <= sealed.0 + WINDOW {
                    self.signatures.entry(height).or_default().insert(peer, signature);
                }
            }
            SealerInput::Proof(proof) => self.on_proof(*proof)?,
        }
        Ok(())
    }

    /// Takes a peer's finality proof. Fails if a quorum has signed another result of the same block.
    fn on_proof(&mut self, proof: SignedHeader) -> Result<(), FatalError> {
        let mut waiting = self.waiting.iter_mut().filter(|it| it.proof.is_none());
        let Some(durable) = waiting.find(|it| it.executed.header.block == proof.header.block)
        else {
            return Ok(());
        };
        match self.ledger.verify_under_any_keys(&proof) {
            // A thief could call a block final that only this replica has on its disk.
            Ok(proof) if proof.revision() < self.oldest_revision.get() => {}
            Ok(proof) if *proof.header() == durable.executed.header => durable.proof = Some(proof),
            // Any ledger's replicas can sign a header that names this block.
            Ok(proof) if proof.header().ledger != self.ledger.id() => {}
            Ok(_) => return Err(FatalError::Diverged(durable.block.height)),
            Err(error) => tracing::debug!(%error, "a peer sent an invalid finality proof"),
        }
        Ok(())
    }

    /// Stores and publishes each block at the front of the queue whose finality proof is complete.
    fn seal(&mut self) -> Result<(), FatalError> {
        while let Some(mut durable) = self.waiting.pop_front() {
            let is_live = durable.proof.is_none();
            let Some(finality) = durable.proof.take().or_else(|| self.assemble(&durable)) else {
                self.waiting.push_front(durable);
                break;
            };
            let DurableBlock { block, executed, inbound, scheduled_recovery, snapshot, .. } =
                durable;
            self.signatures = self.signatures.split_off(&Height(block.height.0 + 1));
            self.ledger.store.seal(finality.proof())?;
            tracing::debug!(height = %block.height, "sealed a block");
            // A proof normally becomes durable with the next commit, but a quiet ledger may not
            // commit soon.
            if is_live && block.items.is_empty() {
                self.ledger.store.sync_seals()?;
            }
            self.progress.on_sealed(SealedBlock {
                finality,
                block,
                executed,
                inbound,
                scheduled_recovery,
            });
            if let Some(state) = snapshot {
                self.save(state);
            }
        }
        Ok(())
    }

    /// Assembles a finality proof. It batch-verifies a quorum of signatures, and checks them one by
    /// one only if that fails.
    fn assemble(&mut self, durable: &DurableBlock) -> Option<VerifiedHeader> {
        let (header, genesis) = (&durable.executed.header, self.ledger.genesis());
        let signatures = self.signatures.get_mut(&header.height)?;
        let quorum = self.peers.quorum();
        let verify = |signatures: &BTreeMap<u16, Signature>| {
            let signatures: Vec<_> =
                signatures.iter().take(quorum).map(|(&by, &s)| (by, s)).collect();
            (signatures.len() == quorum)
                .then(|| SignedHeader::new(header.clone(), signatures).verify(genesis))
        };
        verify(signatures)?.ok().or_else(|| {
            let keys = &genesis.keys(header.ledger).ok()?.replicas;
            signatures
                .retain(|&by, signature| header.verify(&keys[usize::from(by)], signature).is_ok());
            verify(signatures)?.ok()
        })
    }

    fn save(&self, state: LedgerState) {
        let ledger = self.ledger.clone();
        self.workers.start(move || {
            if let Err(error) = ledger.store.save_snapshot(state.header().height, state.snapshot())
            {
                ledger.fail(error);
            }
        });
    }
}

//! The blocks that a ledger has signed. No fault touches this record, so it is what every copy is held to.

use std::sync::{Arc, LazyLock, OnceLock};

use anyhow::{Result, ensure};
use tidewater_agent::hooks::JournalEntry;
use tidewater_host::Applied;
use tidewater_protocol::testing::{TestSource, Testnet, finalize_by, vote_key};
use tidewater_protocol::{
    Certificate, Delivery, Digest, Header, Height, LedgerId, MessageBatch, SignedHeader,
    ValidatorIndex, Vote, VoteKey, quorum,
};

/// The keys that sign each certificate. Deriving a key takes longer than signing with it.
static SIGNERS: LazyLock<[VoteKey; 3]> = LazyLock::new(|| [0, 1, 2].map(vote_key));

/// All that is needed to execute a block again.
pub enum Input {
    Block(Box<tidewater_ledger_state::Block>),
    Step(Box<JournalEntry>),
}

/// A block that a store has committed. It may never have been signed.
pub struct Block {
    pub header: Header,
    pub input: Input,
    pub sent: Vec<MessageBatch>,
    pub applied: Vec<Applied>,
    /// The deliveries that it was offered, of which some have carried `applied`.
    pub deliveries: Vec<Delivery>,
    /// A digest of the books after it.
    pub books: Digest,
    /// It is set once a quorum has voted.
    pub certificate: OnceLock<Certificate>,
}

pub struct History {
    /// The blocks from height 1 on.
    pub blocks: Vec<Arc<Block>>,
    pub lanes: TestSource,
    replicas: usize,
}

impl History {
    pub fn new(net: &Testnet, ledger: LedgerId) -> Self {
        let replicas = net.genesis.register.ledgers()[ledger.index()].replica_count();
        Self { blocks: Vec::new(), lanes: net.source(ledger), replicas }
    }

    pub fn height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    /// The signed blocks that `chain` lacks.
    pub fn missing_from(&self, chain: &[Arc<Block>]) -> &[Arc<Block>] {
        let shared = self.blocks.iter().zip(chain).take_while(|(a, b)| a.header == b.header);
        &self.blocks[shared.count()..]
    }

    /// Signs the blocks of `chain` that are not signed yet.
    pub fn extend_to(&mut self, chain: &[Arc<Block>]) -> Result<()> {
        let (ledger, signed) = (self.lanes.header.ledger, self.blocks.len());
        // Each header has its parent's digest.
        let is_extended = self
            .blocks
            .last()
            .is_none_or(|last| chain.get(signed - 1).is_some_and(|it| it.header == last.header));
        ensure!(is_extended, "ledger {ledger} signs a second chain");
        for block in &chain[signed..] {
            for batch in block.sent.iter().filter(|it| it.lane().destination != ledger) {
                batch
                    .iter()
                    .for_each(|(_, body)| _ = self.lanes.send(batch.lane().destination, body));
            }
            self.blocks.push(block.clone());
        }
        Ok(())
    }

    /// The checkpoints, the newest first.
    pub fn checkpoints(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().rev().map(Arc::as_ref).filter(|it| it.header.is_checkpoint)
    }

    /// The certificates, the newest first.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.checkpoints().filter_map(|it| it.certificate.get())
    }

    pub fn sign(&self, header: &Header) -> SignedHeader {
        finalize_by(header, 0..quorum(self.replicas) as u16)
    }

    pub fn certify(&self, block: &Block) {
        block.certificate.get_or_init(|| {
            let checkpoint = block.header.checkpoint();
            let vote =
                |(seat, key)| Vote::sign_batch(&[(checkpoint.clone(), ValidatorIndex(seat))], key);
            let votes = Vec::from_iter((0..).zip(&*SIGNERS).flat_map(vote));
            let votes = votes.iter().map(|it| (it.signer, &it.signature));
            Certificate::from_votes(checkpoint, self.lanes.committee(), votes)
                .expect("they are members")
        });
    }
}

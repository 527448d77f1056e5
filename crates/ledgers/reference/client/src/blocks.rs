//! A stream of a ledger's final blocks with all their events, each verified against its signed
//! header.
//!
//! A stream that starts at a given height has no gaps. It ends if the next block has been pruned.

use std::{collections::BTreeSet, sync::Arc};

use futures::stream::BoxStream;
use tidewater_connector::{
    LedgerError,
    replicas::{Feed, Opening, Position, ReplicaError, Replicas, Route, Stub, follow},
};
use tidewater_ledger_rpc::{LedgerStub, pb};
use tidewater_ledger_state::{Block, Item, LedgerEvent};
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{
    Decode, Frontier, Height, SignedHeader, Submission, VerifiedHeader, leaf_hash,
};
use tokio::task::spawn_blocking;

/// More BLS keys than a block can hold. Decoding them takes about a second, so it gets a thread.
const MAX_KEYS: usize = 1 << 14;

/// A final block's header and events.
#[derive(Clone, Debug)]
pub struct FinalBlock {
    /// The verified header.
    pub finality: VerifiedHeader,
    /// The events that executing the block produced.
    pub entries: Vec<LedgerEvent>,
}

/// Follows a ledger's blocks. Without `from`, the stream starts at the newest block. It may then
/// skip ahead once for each replica, because the first replica to answer may have been behind.
pub fn blocks(replicas: Arc<Replicas>, from: Option<Height>) -> BoxStream<'static, FinalBlock> {
    let next = from.map(|height| height.max(Height(1)));
    let (at_newest, pruned) = Default::default();
    follow(replicas.clone(), Blocks { replicas, next, at_newest, pruned })
}

struct Blocks {
    replicas: Arc<Replicas>,
    next: Option<Height>,
    /// The replicas that were asked for their newest block, and may still make the stream skip
    /// ahead.
    at_newest: BTreeSet<usize>,
    /// The replicas that say that they have pruned the next block.
    pruned: BTreeSet<usize>,
}

impl Feed for Blocks {
    type Raw = pb::FinalBlock;
    type Item = FinalBlock;

    fn open(&mut self, replica: usize, stub: Stub) -> Opening<pb::FinalBlock> {
        let mut stub = stub.max_decoding_message_size(MAX_FRAME).ledger();
        if self.next.is_none() {
            self.at_newest.insert(replica);
        }
        let from_height = self.next.unwrap_or_default().0;
        Box::pin(
            async move { stub.follow(pb::FollowRequest { from_height, with_blocks: false }).await },
        )
    }

    fn position(raw: &pb::FinalBlock) -> Result<Position, ReplicaError> {
        Ok(SignedHeader::from_bytes(raw.finality.clone())?.header.position())
    }

    fn verify(&mut self, replica: usize, raw: pb::FinalBlock) -> Result<FinalBlock, ReplicaError> {
        let finality = SignedHeader::from_bytes(raw.finality)?;
        let height = finality.header.height;
        ReplicaError::unless(
            self.at_newest.remove(&replica) || self.next == Some(height),
            "a gap",
        )?;
        let finality = self.replicas.verify(&finality)?;
        let mut tree = Frontier::new();
        raw.entries.iter().for_each(|entry| tree.append(leaf_hash(entry)));
        ReplicaError::unless(
            tree.head() == finality.header().entries,
            "entries that are not the block's",
        )?;
        let entries =
            raw.entries.into_iter().map(LedgerEvent::from_bytes).collect::<Result<_, _>>()?;
        self.next = Some(height.next());
        self.pruned.clear();
        Ok(FinalBlock { finality, entries })
    }

    fn ends_with(&mut self, replica: usize, error: &ReplicaError) -> bool {
        self.at_newest.remove(&replica);
        if matches!(error, ReplicaError::Pruned) {
            self.pruned.insert(replica);
        }
        self.replicas.quorums.is_quorum(self.pruned.len())
    }
}

/// Returns the submissions in the final block at a height, including the invalid ones.
pub async fn submissions(
    replicas: &Replicas,
    height: Height,
) -> Result<Vec<Submission>, LedgerError> {
    let request_fn = |stub: Stub| async move {
        let request = pb::FollowRequest { from_height: height.0, with_blocks: true };
        let reply = stub.ledger().follow(request).await?.into_inner().message().await?;
        let reply = reply.ok_or(ReplicaError::NotYet)?;
        let finality = replicas.verify(&SignedHeader::from_bytes(reply.finality)?)?;
        let block = spawn_blocking(|| Block::with_keys_up_to(MAX_KEYS, reply.block)).await;
        let (header, block) = (finality.header(), block.map_err(|_| ReplicaError::NotYet)??);
        ReplicaError::unless(
            (header.height, header.block) == (height, block.digest()),
            "another block",
        )?;
        // A block's digest covers its deliveries' bodies only through their proofs.
        for delivery in block.deliveries() {
            delivery.batch.verify_under(&delivery.certificate.checkpoint)?;
        }
        let submissions = block.items.into_iter().filter_map(|item| match item {
            Item::Submission(submission) => Some(Submission::clone(&submission)),
            Item::Transaction(_) => None,
        });
        Ok(submissions.collect())
    };
    replicas.ask(Route::Bulk, request_fn).await
}

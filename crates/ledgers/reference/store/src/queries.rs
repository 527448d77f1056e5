//! The store's read methods, which any thread may call. Each returns committed data, the reason for
//! its absence, or an error.

use std::ops::Range;

use bytes::Bytes;
use tidewater_ledger_state::{AccountId, Block};
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Digest, Growth, Header, Height, SignedHeader,
};
use tidewater_protocol::{LedgerId, Sequence};

use crate::history::{HistoryView, Key, StoredCommit};
use crate::outbox::Reader;
use crate::snapshots::Manifest;
use crate::{Lookup, Notice, Notices, Record, Result, Store};

impl Store {
    /// The newest durable height, which is 0 before the first commit.
    pub fn committed(&self) -> Height {
        self.current().history.view().committed
    }

    /// The oldest height in the history, or 1 if the history is empty.
    pub fn oldest(&self) -> Height {
        self.current().history.view().oldest()
    }

    /// The lowest height, from [`Self::oldest`] on, that has no finality proof.
    pub fn first_unsealed(&self) -> Height {
        self.current().history.view().first_unsealed
    }

    /// The oldest height from which the finality proofs have no gap. An earlier release skipped the
    /// proofs of some old blocks, and they are missing until the replica has collected them.
    pub fn oldest_without_gap(&self) -> Height {
        let view = self.current().history.view();
        if view.first_unsealed < view.after_gap { view.after_gap } else { view.oldest() }
    }

    /// Why a committed height has no finality proof: it was skipped, or is yet to come.
    pub fn missing_proof<T>(&self, height: Height) -> Lookup<T> {
        if height < self.oldest_without_gap() { Lookup::Pruned } else { Lookup::NotYet }
    }

    /// The height of the newest snapshot, without reading it.
    pub fn snapshot_height(&self) -> Option<Height> {
        self.current().snapshots.newest().map(|snapshot| snapshot.manifest.height)
    }

    /// The `upgraded_at` of the kept snapshots. The blocks up to it were executed under an earlier
    /// release's rules, so no replica may execute them again.
    pub fn upgraded_at(&self) -> Height {
        self.current().snapshots.upgraded_at()
    }

    /// The manifest of each kept snapshot, oldest first, and whether it has a certificate.
    pub fn manifests(&self) -> Vec<(Manifest, bool)> {
        let kept = self.current().snapshots.kept().into_iter();
        kept.map(|it| (it.manifest, it.certificate.is_some())).collect()
    }

    /// The height and bytes of the newest state snapshot.
    pub fn latest_snapshot(&self) -> Result<Option<(Height, Bytes)>> {
        self.root.read(|| {
            let newest = self.current().snapshots.newest();
            newest.map(|snapshot| Ok((snapshot.manifest.height, snapshot.state()?))).transpose()
        })
    }

    /// The stored blocks above the last commit, lowest first.
    pub fn uncommitted_blocks(&self) -> Result<Vec<Block>> {
        self.root.read(|| self.blocks.above(self.committed()))
    }

    /// Finds a block by digest, among the uncommitted and recently committed blocks.
    pub fn block(&self, digest: &Digest) -> Result<Option<Block>> {
        self.query_history(|view| match self.blocks.location(digest) {
            Some(location) => self.blocks.read(location, digest).map(Some),
            None => {
                let tip = view.stored(view.committed)?.found();
                let tip = tip.filter(|tip| tip.commit.header.block == *digest);
                tip.map(|tip| self.block_of(&tip)).transpose()
            }
        })
    }

    /// The final block at a height.
    pub fn block_at(&self, height: Height) -> Result<Lookup<Block>> {
        self.query_history(|view| view.stored(height)?.try_map(|stored| self.block_of(&stored)))
    }

    /// The header at a height.
    pub fn header(&self, height: Height) -> Result<Lookup<Header>> {
        self.query_history(|view| Ok(view.stored(height)?.map(|stored| stored.commit.header)))
    }

    /// The decision that was committed with the block at a height. It may be empty.
    pub fn decision(&self, height: Height) -> Result<Lookup<Bytes>> {
        self.query_history(|view| Ok(view.stored(height)?.map(|stored| stored.commit.decision)))
    }

    /// The finality proof at a height, which is `NotYet` until it is sealed.
    pub fn finality(&self, height: Height) -> Result<Lookup<SignedHeader>> {
        self.query_history(|view| {
            let stored = view.stored(height)?;
            stored
                .and_then(|stored| Ok(sealed(view, &stored)?.map_or(Lookup::NotYet, Lookup::Found)))
        })
    }

    /// The header, finality proof and events at a height.
    pub fn record(&self, height: Height) -> Result<Lookup<Record>> {
        self.query_history(|view| {
            view.stored(height)?.try_map(|stored| {
                let (finality, events) = (sealed(view, &stored)?, stored.outcomes()?.events);
                Ok(Record { header: stored.commit.header, finality, events })
            })
        })
    }

    /// The height that used a nonce. Once any history is pruned, a miss is `Pruned`, because only
    /// the ledger state knows whether the nonce was ever used.
    pub fn find_transaction(&self, account: AccountId, nonce: u64) -> Result<Lookup<Height>> {
        self.query_history(|view| view.find(Key::nonce(account, nonce)))
    }

    /// The height with a transaction's event. Once any history is pruned, a miss is `Pruned`.
    pub fn find_transaction_id(&self, id: &Digest) -> Result<Lookup<Height>> {
        self.query_history(|view| view.find(Key::transaction(id)))
    }

    /// The height that applied an inbound message.
    pub fn find_applied(&self, source: LedgerId, sequence: Sequence) -> Result<Lookup<Height>> {
        self.query_history(|view| view.find_applied(source, sequence))
    }

    /// The height that applied an inbound message which the cursor only skipped at height `passed`,
    /// after a governance recovery.
    pub fn find_applied_earlier(
        &self,
        source: LedgerId,
        sequence: Sequence,
        passed: Height,
    ) -> Result<Lookup<Height>> {
        self.query_history(|view| view.find_applied_earlier(source, sequence, passed))
    }

    /// The height that put a message in an outbound lane.
    pub fn find_sent(&self, destination: LedgerId, sequence: Sequence) -> Result<Lookup<Height>> {
        self.query_history(|view| view.find_sent(destination, sequence))
    }

    /// The first `limit` notices of `account` after the position `after`.
    pub fn notices(
        &self,
        account: AccountId,
        after: Option<Notice>,
        limit: usize,
    ) -> Result<Notices> {
        self.query_history(|view| view.notices(account, after, limit))
    }

    /// A prefix of `range`, with a range proof for the lane at `size`. It has as many messages as
    /// fit in `max_bytes`, and at least one. A range with none of the lane's messages is `NotYet`.
    pub fn read_messages(
        &self,
        destination: LedgerId,
        range: Range<Sequence>,
        size: u64,
        max_bytes: usize,
    ) -> Result<Lookup<BatchWithProof>> {
        self.ask_lane(destination, |lane| {
            lane.read_messages(range.start.0..range.end.0, size, max_bytes)
        })
    }

    /// The consistency proof between a lane at size `old` and at size `new`.
    pub fn consistency(
        &self,
        destination: LedgerId,
        old: u64,
        new: u64,
    ) -> Result<Lookup<ConsistencyProof>> {
        self.ask_lane(destination, |lane| lane.consistency(old, new))
    }

    /// How the lane to `destination` grew from size `old` to size `new`.
    pub fn growth(&self, destination: LedgerId, old: u64, new: u64) -> Result<Lookup<Growth>> {
        self.ask_lane(destination, |lane| lane.growth(old, new))
    }

    fn block_of(&self, stored: &StoredCommit) -> Result<Block> {
        match stored.commit.location {
            Some(location) => self.blocks.read(location, &stored.commit.header.block),
            None => stored.fetched_block(),
        }
    }

    fn query_history<T>(&self, query: impl Fn(&HistoryView) -> Result<T>) -> Result<T> {
        self.root.read(|| query(&self.current().history.view()))
    }

    pub(crate) fn ask_lane<T>(
        &self,
        destination: LedgerId,
        query: impl Fn(Reader) -> Result<Lookup<T>>,
    ) -> Result<Lookup<T>> {
        self.root.read(|| match self.current().lane(destination) {
            Some(lane) => query(Reader::new(&lane)),
            None => Ok(Lookup::NotYet),
        })
    }
}

fn sealed(view: &HistoryView, stored: &StoredCommit) -> Result<Option<SignedHeader>> {
    let header = &stored.commit.header;
    let signatures = view.signatures(header.height)?;
    Ok(signatures.map(|signatures| SignedHeader::new(header.clone(), signatures)))
}

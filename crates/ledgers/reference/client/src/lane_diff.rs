//! Compares what a destination applied with what its sources sent, so that governors can repair a
//! forged lane.
//!
//! The comparison uses only signed headers and no certificates, because the committee may be
//! guilty. It cannot cover what either ledger has pruned, and reports how much that is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, future::ready, stream};
use parking_lot::Mutex;
use tidewater_connector::{GrpcLedger, LedgerError, Source, replicas::Replicas};
use tidewater_governance::{AppliedSuffix, RecoveredLane, plan_resumption};
use tidewater_ledger_state::{Applied, LedgerEvent};
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Delivery, Era, Header, Height, Lane, LedgerId, LedgerKind,
    MAX_EVM_REOPENED, MAX_REOPENED, MemoryTree, Resumption, Sequence, TreeHead,
};
use tokio::sync::OnceCell;

use crate::blocks::{CONCURRENT_BLOCKS, blocks_or_excerpts, check_readable, deliveries};
use crate::differences::{Difference, Differences};
use crate::{Client, Error, FinalBlock};

const READ_BYTES: usize = 4 << 20;

/// What a comparison keeps in memory.
#[derive(Clone, Copy, Debug)]
pub struct DiffScope {
    /// Differences before this sequence number are left out.
    pub first: Sequence,
    /// About how many bytes of differences are listed, of all lanes together.
    pub listed_bytes: usize,
    /// Whether the result will serve for [`Client::resumption`]. It then has the Merkle tree of the
    /// forged messages, which takes 64 bytes for each.
    pub is_for_adoption: bool,
}

impl Default for DiffScope {
    fn default() -> Self {
        Self { first: Sequence(0), listed_bytes: 64 << 20, is_for_adoption: true }
    }
}

/// The differences between the two ends of one lane.
#[derive(Clone, Debug)]
pub struct LaneDiff {
    /// The lane.
    pub lane: Lane,
    /// How many messages the destination has applied.
    pub applied: u64,
    /// How many applied messages were compared with the source's. The rest have been pruned.
    pub compared: u64,
    /// The applied messages that differ from the source's.
    pub differences: Differences,
    /// The head of the destination's tree of applied messages.
    applied_head: TreeHead,
    /// The source's era that the destination has adopted.
    adopted: Era,
    /// The end of the last range that was counted in `compared`.
    seen: Sequence,
    /// The destination's tree from some sequence number on. It is kept while every message since
    /// then was applied under a head that the source never had.
    suffix: Option<AppliedSuffix>,
}

impl LaneDiff {
    fn new(lane: Lane, applied_head: TreeHead, adopted: Era, listed_bytes: usize) -> Self {
        Self {
            lane,
            adopted,
            applied: applied_head.size,
            applied_head,
            compared: 0,
            differences: Differences::new(listed_bytes),
            seen: Sequence(0),
            suffix: None,
        }
    }

    /// Adds one finding. If a sequence number was applied twice, the later application counts.
    fn add(&mut self, finding: Finding) {
        let Finding { sequences, differences, is_compared, batch } = finding;
        self.suffix =
            batch.and_then(|it| AppliedSuffix::extended(self.suffix.take(), &it, sequences.end));
        self.differences.truncate(sequences.start);
        self.differences.append(differences);
        let unseen = sequences.start.max(self.seen).0..sequences.end.0.min(self.applied);
        self.compared += if is_compared { unseen.end.saturating_sub(unseen.start) } else { 0 };
        self.seen = sequences.end.max(self.seen);
    }
}

/// The result of comparing one delivery.
struct Finding {
    sequences: Range<Sequence>,
    differences: Differences,
    is_compared: bool,
    /// The delivery's messages, if they were applied in the lane's current era under a forged head.
    batch: Option<BatchWithProof>,
}

impl Finding {
    /// Returns the finding that all of `sequences` match the source.
    fn of(sequences: Range<Sequence>) -> Self {
        Self { sequences, differences: Differences::new(0), is_compared: true, batch: None }
    }
}

/// The result of reading a ledger's kept blocks up to its tip.
pub(crate) enum Reading<T> {
    Whole(T),
    /// A quorum lacks this block, although some replica has earlier ones. The next reading begins after it.
    BrokenAt(Height),
}

struct LaneEnds {
    source: GrpcLedger,
    destination: Arc<Replicas>,
    /// The lane's current head on the source.
    source_head: TreeHead,
    /// The source's era that the destination has adopted.
    adopted: Era,
    /// The sequence numbers whose differences count.
    examined: Range<Sequence>,
    /// The scope, with this lane's share of the bytes.
    scope: DiffScope,
}

impl Client {
    /// Compares every unpruned message that `destination` applied from `sources` with what was
    /// sent. Each of the destination's blocks is read once, however many sources there are.
    pub async fn diff_lanes(
        &self,
        destination: LedgerId,
        sources: &[LedgerId],
    ) -> Result<Vec<LaneDiff>, Error> {
        self.diff_lanes_within(destination, sources, DiffScope::default()).await
    }

    /// Like [`Self::diff_lanes`], with another `scope` than the default.
    pub async fn diff_lanes_within(
        &self,
        destination: LedgerId,
        sources: &[LedgerId],
        scope: DiffScope,
    ) -> Result<Vec<LaneDiff>, Error> {
        let scope = DiffScope { listed_bytes: scope.listed_bytes / sources.len().max(1), ..scope };
        let client = self.exhaustive();
        let tip = client.newest(destination).await?;
        let before_gap = Mutex::default();
        let read = |oldest| client.diff_from(oldest, tip.header(), sources, scope, &before_gap);
        client.read_kept_blocks(tip.header(), None, read).await
    }

    /// Compares the blocks from `oldest` on. A reading that ends at a gap leaves its findings in
    /// `before_gap`, and the next goes on from them.
    async fn diff_from(
        &self,
        oldest: Height,
        tip: &Header,
        sources: &[LedgerId],
        scope: DiffScope,
        before_gap: &Mutex<BTreeMap<LedgerId, LaneDiff>>,
    ) -> Result<Reading<Vec<LaneDiff>>, Error> {
        let destination = tip.ledger;
        let (mut ends, mut diffs) = (Vec::new(), Vec::new());
        for &source in sources {
            let source_head = self.newest(source).await?.header().lane_head(destination);
            let adopted = tip.adopted.get(source.index()).copied().unwrap_or_default();
            let applied = tip.applied.get(source.index()).copied().unwrap_or_default();
            ends.push(LaneEnds {
                source: GrpcLedger::new(self.ledger(source)?.clone()),
                destination: self.ledger(destination)?.clone(),
                source_head,
                adopted,
                examined: scope.first..Sequence(applied.size),
                scope,
            });
            let new = || {
                LaneDiff::new(Lane { source, destination }, applied, adopted, scope.listed_bytes)
            };
            diffs.push(before_gap.lock().get(&source).cloned().unwrap_or_else(new));
        }

        let start =
            self.reading_start(oldest, tip, None, |it| were_all_sent(&ends, sources, it)).await?;
        if let Some(start) = &start {
            diffs.iter_mut().for_each(|it| {
                it.add(Finding::of(Sequence(0)..Sequence(start.cursor(it.lane.source))))
            });
        }
        let oldest = start.map_or(oldest, |it| it.height);
        let (mut last, mut last_eras) = (Height(0), None);
        let blocks = blocks_or_excerpts(self.ledger(destination)?.clone(), Some(oldest), None);
        let blocks = until(blocks, tip.height);
        let findings = blocks.flat_map(|FinalBlock { finality, entries, .. }| {
            last = finality.header().height;
            let (height, ends, mut lanes) = (last, &ends, BTreeMap::<_, Vec<_>>::new());
            let eras = last_eras.insert(finality.header().adopted.clone()).clone();
            for entry in entries.into_iter().filter(|_| height <= tip.height) {
                if let LedgerEvent::Applied(applied) = entry
                    && let Some(lane) = sources.iter().position(|it| *it == applied.source)
                {
                    lanes.entry(lane).or_default().push(applied);
                }
            }
            stream::iter(lanes.into_iter().map(move |(lane, entries)| {
                ends[lane]
                    .compare_block(height, eras[sources[lane].index()], entries)
                    .map_ok(move |findings| (lane, findings))
            }))
        });
        let add = |(lane, findings): (usize, Vec<_>)| {
            findings.into_iter().for_each(|finding| diffs[lane].add(finding));
            ready(Ok(()))
        };
        findings.buffered(CONCURRENT_BLOCKS).try_for_each(add).await?;
        if last >= tip.height {
            return Ok(Reading::Whole(diffs));
        }
        // An adoption in the gap may have reopened what was found before it.
        let is_current = |it: &LaneDiff| {
            last_eras.as_ref().and_then(|eras| eras.get(it.lane.source.index()))
                == Some(&it.adopted)
        };
        let kept = diffs.into_iter().filter(is_current);
        *before_gap.lock() = kept.map(|it| (it.lane.source, it)).collect();
        self.broken(last, tip)
    }

    /// Returns the pages that resume a lane after a governance recovery (protocol.md, section 6).
    /// `began` is the recovery's header.
    pub async fn resumption(
        &self,
        diff: &LaneDiff,
        began: &Header,
    ) -> Result<Vec<Resumption>, Error> {
        let LaneDiff { lane, applied, suffix, adopted, .. } = diff;
        let unconfirmed = self.unconfirmed_suffix(*lane, *applied).await?;
        let held = unconfirmed.or_longer(suffix.as_ref());
        let (ledger, sent) = (self.ledger(lane.source)?, began.lane_head(lane.destination));
        let source = RemoteLane {
            client: self,
            source: GrpcLedger::new(ledger.clone()),
            lane: *lane,
            sent,
            applied: diff.applied_head,
        };
        let resumption = plan_resumption(&source, sent, *adopted..began.era, held).await?;
        let leaves = match self.network.latest().ledger(lane.destination).map(|it| it.kind) {
            Some(LedgerKind::Evm) => MAX_EVM_REOPENED,
            _ => MAX_REOPENED,
        };
        Ok(resumption.pages_of(leaves, &held.tree, *applied).expect("the tree holds its suffix"))
    }

    /// Returns the tree of the lane's `applied` messages, from the first that is unconfirmed on.
    async fn unconfirmed_suffix(&self, lane: Lane, applied: u64) -> Result<AppliedSuffix, Error> {
        let mut page = self.unconfirmed_leaves(lane, Sequence(0)).await?;
        let Some(first) = &page else { return Ok(AppliedSuffix::empty(Sequence(applied))) };
        let (start, mut tree) = (first.before.size(), MemoryTree::resume(first.before.clone()));
        while let Some(run) = page.filter(|it| it.before == *tree.frontier()) {
            run.leaves.into_iter().for_each(|leaf| tree.append(leaf));
            page = self.unconfirmed_leaves(lane, Sequence(tree.size())).await?;
        }
        if tree.size() != applied {
            return Err(LedgerError::Unavailable("the lane moved while it was read".into()).into());
        }
        Ok(AppliedSuffix { sequences: Sequence(start)..Sequence(applied), tree })
    }

    /// Calls `read` with the oldest block from which all are kept up to `tip`, and again whenever it
    /// meets a gap or is overtaken by pruning. For `source`, see [`Self::oldest_block`].
    pub(crate) async fn read_kept_blocks<T, F: Future<Output = Result<Reading<T>, Error>>>(
        &self,
        tip: &Header,
        source: Option<LedgerId>,
        read: impl Fn(Height) -> F,
    ) -> Result<T, Error> {
        let oldest_above = |gap| self.oldest_block(tip.ledger, source, gap, tip.height);
        let mut oldest = oldest_above(Height(0)).await?;
        loop {
            oldest = match read(oldest).await {
                Ok(Reading::Whole(result)) => return Ok(result),
                Ok(Reading::BrokenAt(gap)) => oldest_above(gap).await?,
                Err(error @ Error::Ledger(LedgerError::Pruned)) => {
                    let kept = oldest_above(Height(oldest.0.saturating_sub(1))).await?;
                    let is_same_era = self.ledger(tip.ledger)?.seen_era() == tip.era;
                    (kept > oldest && is_same_era).then_some(kept).ok_or(error)?
                }
                Err(error) => return Err(error),
            };
        }
    }

    /// The result of a reading that ended after block `last`, short of `tip`, or gave no block. It
    /// is repeated only if it got somewhere, and the ledger was not restored meanwhile.
    pub(crate) fn broken<T>(&self, last: Height, tip: &Header) -> Result<Reading<T>, Error> {
        let is_gap = last > Height(0)
            && last.next() < tip.height
            && self.ledger(tip.ledger)?.seen_era() == tip.era;
        if is_gap { Ok(Reading::BrokenAt(last.next())) } else { Err(LedgerError::Pruned.into()) }
    }

    /// Returns a block above `gap` that is kept, and whose parent is not. With a `source`, a key
    /// that may read only that ledger's lanes will do.
    async fn oldest_block(
        &self,
        ledger: LedgerId,
        source: Option<LedgerId>,
        gap: Height,
        tip: Height,
    ) -> Result<Height, Error> {
        let replicas = self.ledger(ledger)?;
        check_readable(replicas, source).await?;
        let (mut pruned, mut held, mut probe) = (gap.0, tip.0, gap.0 + 1);
        while pruned + 1 < held {
            match blocks_or_excerpts(replicas.clone(), Some(Height(probe)), source).next().await {
                Some(_) => held = probe,
                None => pruned = probe,
            }
            probe = pruned.midpoint(held);
        }
        Ok(Height(held))
    }
}

/// Whether all that the destination had applied from `sources` at this `header` is on their lanes. One
/// consistency proof shows that for a whole lane.
async fn were_all_sent(
    ends: &[LaneEnds],
    sources: &[LedgerId],
    header: Header,
) -> Result<bool, Error> {
    for (LaneEnds { source, source_head, .. }, id) in ends.iter().zip(sources) {
        let Some(applied) = header.applied.get(id.index()).filter(|it| it.size > 0) else {
            continue;
        };
        if applied.size > source_head.size
            || source.consistency(header.ledger, *applied, *source_head).await.is_err()
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Ends a stream after its first block at or above `end`, without waiting for another.
pub(crate) fn until(
    blocks: BoxStream<'static, FinalBlock>,
    end: Height,
) -> impl Stream<Item = FinalBlock> {
    stream::unfold(Some(blocks), move |blocks| async move {
        let mut blocks = blocks?;
        let block = blocks.next().await?;
        let rest = (block.finality.header().height < end).then_some(blocks);
        Some((block, rest))
    })
}

/// A recovered source's end of a lane, whose head was `sent` when its era began.
struct RemoteLane<'a> {
    client: &'a Client,
    source: GrpcLedger,
    lane: Lane,
    sent: TreeHead,
    /// The head of what the destination has applied.
    applied: TreeHead,
}

impl RemoteLane<'_> {
    async fn read(&self, it: Sequence) -> Result<BatchWithProof, LedgerError> {
        self.source.read(self.lane.destination, it..it.next(), self.sent, 0).await
    }
}

impl RecoveredLane for RemoteLane<'_> {
    type Error = Error;

    async fn head_after(&self, sequence: Sequence) -> Result<Option<TreeHead>, Error> {
        let BatchWithProof { messages, proof } = match self.read(sequence).await {
            Err(LedgerError::Pruned) => return Ok(None),
            batch => batch?,
        };
        let mut frontier = proof.frontier(messages.first().0).expect("the batch was verified");
        messages.leaf_hashes().for_each(|leaf| frontier.append(leaf));
        Ok(Some(frontier.head()))
    }

    async fn prefix(&self, end: Sequence) -> Result<(TreeHead, ConsistencyProof), Error> {
        match self.read(end).await {
            // A restored destination may be behind the source's oldest message.
            Err(LedgerError::Pruned) if end.0 == self.applied.size => {
                Ok((self.applied, self.consistency(self.applied).await?))
            }
            batch => Ok(batch?.prefix(&self.sent).expect("the batch was verified")),
        }
    }

    async fn era_starts(&self) -> Result<Vec<(Era, TreeHead)>, Error> {
        self.client.era_starts(self.lane).await
    }

    async fn consistency(&self, from: TreeHead) -> Result<ConsistencyProof, Error> {
        Ok(self.source.consistency(self.lane.destination, from, self.sent).await?)
    }
}

impl LaneEnds {
    /// Compares the lane's events in one block with the source. A forger can split a delivery into
    /// many events, so the block is fetched at most once, and each delivery is compared once. `era`
    /// is the source's era that the destination had adopted after the block.
    async fn compare_block(
        &self,
        height: Height,
        era: Era,
        entries: Vec<Applied>,
    ) -> Result<Vec<Finding>, LedgerError> {
        let to = self.destination.ledger;
        let (mut entries, block) = (entries.into_iter().peekable(), OnceCell::new());
        let mut findings = Vec::new();
        while let Some(mut applied) = entries.next() {
            let claimed = self.source.header_at(applied.certified.number()).await;
            // A header of a later era confirms nothing, since the destination could only have
            // accepted a forged certificate for it.
            let confirms = |it: &Header| it.era <= self.adopted && it.lane_head(to) == applied.head;
            if claimed.is_ok_and(|block| confirms(block.header())) {
                let Applied { mut sequences, head, .. } = applied;
                while let Some(next) = entries.next_if(|it| it.head == head) {
                    sequences.end = next.sequences.end;
                }
                findings.push(Finding::of(sequences));
                continue;
            }
            // Bodies are fetched only for messages under a head that the source does not confirm.
            let deliveries =
                block.get_or_try_init(|| deliveries(&self.destination, height)).await?;
            let copies = deliveries.iter().filter(|it| applied.is_carried_by(it, to));
            // A faulty leader may add copies whose certificates name any era, and which were not applied.
            let delivery = copies
                .max_by_key(|it| it.certificate.checkpoint.era == era)
                .ok_or_else(|| LedgerError::Unavailable("a block lacks its delivery".into()))?;
            while let Some(next) = entries.next_if(|it| it.is_carried_by(delivery, to)) {
                applied.sequences.end = next.sequences.end;
                applied.failures.extend(next.failures);
            }
            let mut finding = self.compare(height, &applied, delivery).await?;
            let is_current = [era, delivery.certificate.checkpoint.era] == [self.adopted; 2];
            let is_kept = self.scope.is_for_adoption && is_current && finding.is_compared;
            finding.batch = is_kept.then(|| delivery.batch.clone());
            findings.push(finding);
        }
        Ok(findings)
    }

    /// Compares the messages of `applied`, as `delivery` carries them, with those that were sent.
    async fn compare(
        &self,
        height: Height,
        applied: &Applied,
        delivery: &Delivery,
    ) -> Result<Finding, LedgerError> {
        let Range { start, end } = applied.sequences.clone();
        let mut differences = Differences::new(self.scope.listed_bytes);
        let mut check = |(sequence, body): (Sequence, &[u8]), sent: Option<&[u8]>| {
            if sent != Some(body) && self.examined.contains(&sequence) {
                let (forged, displaced) =
                    (Bytes::copy_from_slice(body), sent.map(Bytes::copy_from_slice));
                let refusal = applied.failure(sequence).copied();
                differences.push(sequence, Difference { height, forged, refusal, displaced });
            }
        };
        // A small delivery can displace large messages, so those are compared one read at a time.
        let mut rest = delivery.batch.messages.split_at(end).0.skip_to(start);
        let (to, sent_end) =
            (delivery.lane().destination, end.min(Sequence(self.source_head.size)));
        while rest.first() < sent_end {
            let wanted = rest.first()..sent_end;
            let sent = match self.source.read(to, wanted, self.source_head, READ_BYTES).await {
                Err(LedgerError::Pruned) => {
                    return Ok(Finding { is_compared: false, ..Finding::of(start..end) });
                }
                sent => sent?.messages,
            };
            rest.iter().zip(sent.iter()).for_each(|(it, (_, sent))| check(it, Some(sent)));
            rest = rest.skip_to(sent.end());
        }
        rest.iter().for_each(|it| check(it, None));
        Ok(Finding { differences, ..Finding::of(start..end) })
    }
}

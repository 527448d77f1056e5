//! Gives the resolver a message's records from the feed where it can, and else from the replicas.
//!
//! The resolver judges them as it does one replica's, so its rules on forks and recoveries hold here too.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_ledger_client::{Error, MessageStatus, RecentRecords};
use tidewater_ledger_state::BoundReceipt;
use tidewater_protocol::{
    BatchWithProof, Decode, Encode, Era, Header, InclusionProver, LedgerId, LedgerKind,
    MessageBatch, MessageId, Sequence,
};
use tokio::time::{Instant, timeout};

use super::{Eras, entry::Entry};
use crate::Observer;

/// The most bytes of one receipt's messages that are kept. Each of the others needs a lookup.
const MESSAGE_BYTES: usize = 512 << 10;
/// The memory of a message's hashes in its prover.
const HASH_BYTES: usize = 128;
/// How long the source may take over what many polls share. Each then asks for itself.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(1);

/// The records for one request.
pub struct Records<'a> {
    observer: &'a Observer,
    /// What the feed knew of the message. A resolver that asks again doubts it, and gets a lookup.
    recalled: Mutex<Option<MessageStatus>>,
}

impl RecentRecords for Records<'_> {
    fn applied(&self, id: MessageId) -> BoxFuture<'_, Result<MessageStatus, Error>> {
        Box::pin(async move {
            let recalled = self.recalled.lock().take();
            match recalled {
                Some(status) => Ok(status),
                None => Box::pin(self.look_up(id)).await,
            }
        })
    }

    fn sent_under<'a>(
        &'a self,
        id: MessageId,
        tip: &'a Header,
    ) -> BoxFuture<'a, Result<MessageBatch, Error>> {
        Box::pin(async move {
            match self.confirmed(id, tip).await {
                Some(message) => Ok(message),
                None => self.observer.client.sent_under(id, tip).await,
            }
        })
    }

    fn recent_era(&self, ledger: LedgerId) -> BoxFuture<'_, Result<Era, Error>> {
        Box::pin(self.observer.era(ledger))
    }
}

impl<'a> Records<'a> {
    /// The records of message `id`, for a request that `arrived` then. This waits only for readings that
    /// requests share, and whose number is bounded however many ask.
    pub async fn recall(
        observer: &'a Observer,
        id: MessageId,
        arrived: Instant,
    ) -> Result<Self, Error> {
        let records = Self { observer, recalled: Mutex::default() };
        let status = records.without_lookup(id, arrived).await?;
        if status == Some(MessageStatus::Pending) {
            // The resolver needs these two next, and then finds them cached.
            _ = timeout(SOURCE_TIMEOUT, observer.era(id.lane.source)).await;
            observer.tip(id.lane.destination).await?;
        }
        *records.recalled.lock() = status;
        Ok(records)
    }

    async fn without_lookup(
        &self,
        id: MessageId,
        arrived: Instant,
    ) -> Result<Option<MessageStatus>, Error> {
        let feed = &self.observer.feed;
        let found = feed.find(id);
        let since = match &found {
            Some((_, shown)) if *shown > arrived => Some(arrived),
            _ => feed.leased_since(id.lane),
        };
        let Some(since) = since else { return Ok(None) };
        feed.follow(id.lane);
        Ok(match found {
            Some((entry, shown)) if shown >= since => {
                self.bind(&entry, id).await?.map(|it| MessageStatus::Applied(it.into()))
            }
            Some(_) => None,
            None => self.is_pending(id).await?.then_some(MessageStatus::Pending),
        })
    }

    /// Whether a quorum, which was asked after this call, has applied nothing under `id`.
    async fn is_pending(&self, MessageId { lane, sequence }: MessageId) -> Result<bool, Error> {
        let has_passed = |header: &Header| header.cursor(lane.source) > sequence.0;
        let last = self.observer.ledger(lane.destination)?.tip.last();
        // An EVM chain shows a message before its sealers' headers do, and only a lookup reads the chain.
        let kind = self.observer.network.register().ledger(lane.destination).map(|it| it.kind);
        if kind == Some(LedgerKind::Evm) || matches!(last, Some(Ok((it, _))) if has_passed(&it)) {
            return Ok(false);
        }
        Ok(!has_passed(&*self.observer.newest(lane.destination).await?))
    }

    /// The entry's receipt with message `id`, unless the entry is outdated or lacks the message.
    async fn bind(&self, entry: &Entry, id: MessageId) -> Result<Option<BoundReceipt>, Error> {
        // One lookup is cheaper than reading all the messages, so the first poll makes that.
        if !entry.was_polled.swap(true, Relaxed) {
            return Ok(None);
        }
        let (observer, lane) = (self.observer, id.lane);
        let (era, tip, messages) = futures::try_join!(
            observer.era(lane.destination),
            observer.tip(lane.destination),
            async { Ok(entry.messages.get_or_init(|| self.read_messages(entry)).await) },
        )?;
        // A stale replica's tip is of an era that a quorum has left.
        if tip.era < era || !observer.feed.is_current(entry, Eras::of(&tip, lane.source)) {
            return Ok(None);
        }
        let batch = messages.as_ref().and_then(|it| it.prove(id.sequence));
        Ok(batch.map(|batch| BoundReceipt { batch, receipt: entry.receipt.clone() }))
    }

    /// The receipt's head determines the applied bytes, so it does not matter who shows them.
    async fn read_messages(&self, entry: &Entry) -> Option<InclusionProver> {
        let Entry { lane, numbers, head, .. } = entry;
        let source = self.observer.ledger(lane.source).ok()?;
        let wanted = Sequence(numbers.start)..Sequence(numbers.end);
        let read = async {
            let _permit = source.message_reads.acquire().await;
            source.chain.source.read(lane.destination, wanted, *head, MESSAGE_BYTES).await
        };
        let batch = timeout(SOURCE_TIMEOUT, read).await.ok()?.ok()?;
        // A copy, since the batch keeps alive a replica's whole reply, which it may have padded.
        let batch = BatchWithProof::from_bytes(batch.to_bytes()).ok()?;
        let bytes = batch.messages.packed().len() + HASH_BYTES * batch.messages.iter().count();
        self.observer.feed.ring.lock().grow(*lane, numbers.end, bytes, Instant::now());
        InclusionProver::new(&batch, *head)
    }

    /// The message that the ring has under `id`, if the source's `tip` shows that it sent the same.
    async fn confirmed(&self, id: MessageId, tip: &Header) -> Option<MessageBatch> {
        let (entry, _) = self.observer.feed.find(id)?;
        let message = entry.messages.get()?.as_ref()?.prove(id.sequence)?.messages;
        let head =
            Some(tip.lane_head(id.lane.destination)).filter(|it| it.size >= entry.head.size)?;
        let source = &self.observer.ledger(id.lane.source).ok()?.chain.source;
        let extends = async {
            let proof = source.consistency(id.lane.destination, entry.head, head);
            timeout(SOURCE_TIMEOUT, proof).await.ok()?.ok().map(|_| tip.era)
        };
        let is_confirmed = match head.size == entry.head.size {
            true => head == entry.head,
            false => entry.confirmed_in.or(extends).await == Some(tip.era),
        };
        is_confirmed.then_some(message)
    }

    /// Asks the replicas, and lets the feed learn from their answer.
    async fn look_up(&self, id: MessageId) -> Result<MessageStatus, Error> {
        let feed = &self.observer.feed;
        let (known, sighting) = (feed.find(id), feed.before_lookup(id.lane.destination));
        let status = self.observer.client.status(id).await;
        match &status {
            Ok(MessageStatus::Applied(bound)) => {
                feed.keep(bound.receipt.clone(), sighting);
                feed.find(id).inspect(|(entry, _)| entry.was_polled.store(true, Relaxed));
                feed.leases.lock().renew(id.lane, sighting.at);
            }
            // The ledger no longer has what the ring has.
            Ok(_) if known.is_some() => feed.leases.lock().end(id.lane),
            Ok(_) => feed.leases.lock().renew(id.lane, sighting.at),
            Err(error) if error.is_refusal() => feed.leases.lock().end(id.lane),
            Err(_) => {}
        }
        status
    }
}

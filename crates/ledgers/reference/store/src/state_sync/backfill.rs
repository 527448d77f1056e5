//! Backfills the history from before a restored snapshot, newest first, so that receipts and
//! notices survive the loss of every replica's disk in turn.
//!
//! Each header must be the parent of the one above it, so one honest peer is enough.

use tidewater_ledger_state::AccountNames;
use tidewater_protocol::{Encode, Genesis, Header, Height};

use super::message::RESPONSE_HEIGHTS;
use super::peer_set::PeerSet;
use super::{Peers, Request, Response};
use crate::backfill_progress::{Backfill, Backfilled};
use crate::history::VerifiedBlock;
use crate::{Lookup, Result, Store};

impl Store {
    /// How far the history, the messages and the archives have been backfilled since the store was
    /// opened or restored from a snapshot.
    pub fn backfill(&self) -> Backfill {
        let current = self.current();
        let Backfilled { history, messages, archive, .. } = *current.backfilled.lock();
        history.min(messages).min(archive)
    }

    /// Whether it has room for older messages, and some peer has yet to say that it has none.
    pub fn awaits_peer(&self) -> bool {
        self.current().backfilled.lock().awaits_peer
    }
}

/// Extends the history backwards until it covers the retention period, any extra one and the blocks'
/// share of [`crate::Options::keep_bytes`], or no peer of replica `me` supplies more.
/// Returns the oldest stored height. An interruption keeps what was fetched, and no
/// request is sent if nothing is missing.
pub async fn backfill(
    store: &Store,
    peers: &impl Peers,
    genesis: &Genesis,
    names: &AccountNames,
    me: u16,
    now_ms: u64,
) -> Result<Height> {
    let horizon_ms = store.horizon_ms(now_ms);
    let wanted_ms = horizon_ms.saturating_sub(store.extra_retention_ms());
    let is_enough = |oldest: &Header, has_room: bool| {
        oldest.height.0 <= 1 || (oldest.time_ms <= wanted_ms && !has_room)
    };
    let (sources, current) = (PeerSet::new(store, peers, genesis, me), store.current());
    let outcome = loop {
        let Lookup::Found(mut oldest) = store.header(store.oldest())? else {
            break Backfill::Unfinished;
        };
        let room = store.usage()?.room_for_blocks(store.options.keep_bytes);
        let (mut segment, mut bytes) = (Vec::new(), 0);
        let end = loop {
            if is_enough(&oldest, bytes < room) {
                break Some(Backfill::Complete);
            } else if bytes >= store.options.segment_bytes {
                break None;
            }
            let is_extra = oldest.time_ms <= horizon_ms;
            let heights = match fetch_below(&sources, &oldest, is_extra, genesis, names).await {
                Ok(heights) => heights,
                Err(end) => break Some(end),
            };
            for fetched in heights {
                bytes +=
                    (&fetched.finality, &fetched.block, &fetched.outcomes).to_bytes().len() as u64;
                oldest = fetched.finality.header.clone();
                segment.push(fetched);
            }
        };
        if !segment.is_empty() {
            segment.reverse();
            let _background = store.background.lock();
            if !store.current().history.prepend(&segment)? {
                break Backfill::Unfinished;
            }
        }
        if let Some(end) = end {
            break end;
        }
    };
    let best = &mut current.backfilled.lock().history;
    *best = outcome.max(*best);
    Ok(store.oldest())
}

/// Fetches and verifies one or more of the blocks just below the header `above`, newest first. The
/// peers may have pruned blocks of the extra retention before it began, so their lack is no gap.
async fn fetch_below(
    sources: &PeerSet<'_, impl Peers>,
    above: &Header,
    is_extra: bool,
    genesis: &Genesis,
    names: &AccountNames,
) -> Result<Vec<VerifiedBlock>, Backfill> {
    let verify = |response| {
        let Response::History(heights) = response else { return None };
        let mut awaited = above.parent;
        let verified = heights.into_iter().take(RESPONSE_HEIGHTS).map(|block| {
            let fetched = block.verify(&awaited, genesis, names)?;
            awaited = fetched.finality.header.parent;
            Some(fetched)
        });
        verified.collect::<Option<Vec<_>>>().filter(|heights| !heights.is_empty())
    };
    let request = Request::History { from: Height(above.height.0 - 1) };
    match is_extra {
        true => sources.fetch_if_kept(request, verify).await,
        false => sources.fetch_older(request, verify).await,
    }
}

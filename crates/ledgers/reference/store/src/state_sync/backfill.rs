//! Backfills the history from before a restored snapshot, newest first, so that receipts and
//! notices survive the loss of every replica's disk in turn.
//!
//! Each header must be the parent of the one above it, so one honest peer is enough. Acknowledged
//! messages are not fetched, but their transactions and events are.

use tidewater_ledger_state::AccountNames;
use tidewater_protocol::{Encode, Genesis, Header, Height};

use super::message::RESPONSE_HEIGHTS;
use super::peer_set::PeerSet;
use super::{Peers, Request, Response};
use crate::history::VerifiedBlock;
use crate::{Lookup, Result, Store};

/// Extends the history backwards until it covers the retention period, or no peer of replica `me`
/// has more. Returns the oldest stored height. An interruption keeps what was fetched, and no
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
    let is_enough = |oldest: &Header| oldest.height.0 <= 1 || oldest.time_ms <= horizon_ms;
    let sources = PeerSet::new(store, peers, genesis, me);
    while let Lookup::Found(mut oldest) = store.header(store.oldest())? {
        let (mut segment, mut bytes) = (Vec::new(), 0);
        while !is_enough(&oldest) && bytes < store.options.segment_bytes {
            let Some(heights) = fetch_below(&sources, &oldest, genesis, names).await else { break };
            for fetched in heights {
                bytes +=
                    (&fetched.finality, &fetched.block, &fetched.outcomes).to_bytes().len() as u64;
                oldest = fetched.finality.header.clone();
                segment.push(fetched);
            }
        }
        if segment.is_empty() {
            break;
        }
        segment.reverse();
        let _background = store.background.lock();
        if !store.current().history.prepend(&segment)? {
            break;
        }
    }
    Ok(store.oldest())
}

/// Fetches and verifies one or more of the blocks just below the header `above`, newest first.
async fn fetch_below(
    sources: &PeerSet<'_, impl Peers>,
    above: &Header,
    genesis: &Genesis,
    names: &AccountNames,
) -> Option<Vec<VerifiedBlock>> {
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
    sources.fetch(Request::History { from: Height(above.height.0 - 1) }, verify).await
}

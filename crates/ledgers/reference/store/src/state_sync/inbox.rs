//! Backfills the inbox archive up to the oldest block, oldest first, so that a restored source can
//! learn its lost payments even after every replica here has lost its disk in turn.
//!
//! Every peer is asked, so none can hide a record. A reader trusts what f + 1 replicas show, so a
//! record from fewer peers is taken only if it proves that it leaves nothing out.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use tidewater_ledger_state::inbox_archive::{
    InboxRecord, archive_bytes, lane_position, lanes_to_archive,
};
use tidewater_protocol::{Decode, Era, Genesis, Header, Height, LedgerId};

use super::peer_set::PeerSet;
use super::{Backfill, Peers, RESPONSE_BYTES, Request, Response, serve_quarantined};
use crate::{Result, Store};

/// How many pages a peer is awaited alone, besides those that would fill the archive.
const SPARE_PAGES: u64 = 64;

/// Fetches the records that the archive of replica `me` lacks, once its history has been backfilled.
/// No block is pruned until then. An interruption keeps what was fetched.
pub async fn backfill_inbox(
    store: &Store,
    peers: &impl Peers,
    genesis: &Genesis,
    me: u16,
) -> Result<()> {
    let (current, keep_bytes) = (store.current(), store.options.keep_bytes);
    if !store.awaits_inbox() || current.backfilled.lock().history == Backfill::Unfinished {
        return Ok(());
    }
    let ends = store.header(store.oldest())?.found().zip(store.header(store.committed())?.found());
    let Some((oldest, tip)) = ends else { return Ok(()) };
    let sources = PeerSet::new(store, peers, genesis, me);
    let pages = SPARE_PAGES + archive_bytes(keep_bytes) / RESPONSE_BYTES as u64;
    let lone_pages = sources.others.iter().map(|peer| (*peer, pages)).collect();
    let mut fetcher = Fetcher { store, sources, genesis, oldest: &oldest, lone_pages };
    for source in lanes_to_archive(&oldest, &tip, keep_bytes) {
        if !fetcher.fetch_lane(source).await? {
            return Ok(());
        }
    }
    current.backfilled.lock().has_inbox = true;
    Ok(())
}

/// One store's verified records that are yet to be merged. It has no others below `end`.
struct Page {
    records: BTreeMap<Height, InboxRecord>,
    end: Height,
}

struct Fetcher<'a, P> {
    store: &'a Store,
    sources: PeerSet<'a, P>,
    genesis: &'a Genesis,
    oldest: &'a Header,
    /// How many more pages each peer is awaited while no f others lag too. A Byzantine peer can send
    /// short pages without end.
    lone_pages: BTreeMap<u16, u64>,
}

impl<P: Peers> Fetcher<'_, P> {
    /// Merges the peers' records of one lane into the archive. Returns false if too few answer.
    async fn fetch_lane(&mut self, source: LedgerId) -> Result<bool> {
        let (store, faults, last) =
            (self.store, self.sources.faults, self.store.inbox.last(source));
        let newest = store.inbox_records(source, last, 0)?.pop().map(InboxRecord::from_bytes);
        let reached = newest.and_then(Result::ok).map(|it| it.after(source)).unwrap_or_default();
        // Only a restored ledger has records that move no cursor.
        if self.oldest.era == Era(0) && reached == lane_position(self.oldest, source) {
            return Ok(true);
        }
        let mut heights = last.next()..self.oldest.height.next();
        let empty = || Page { records: BTreeMap::new(), end: heights.start };
        let mut pages = BTreeMap::from_iter(self.sources.others.iter().map(|it| (*it, empty())));
        let mut own = empty();
        while !heights.is_empty() {
            let request = Request::Inbox { source, heights: heights.clone() };
            if own.end <= heights.start {
                own = self.verify(source, &heights, serve_quarantined(store, &request));
            }
            let used_up = pages.extract_if(.., |_, page| page.end <= heights.start);
            let asked = Vec::from_iter(used_up.map(|(peer, _)| peer));
            let asks = asked.iter().map(|peer| self.sources.peers.ask(*peer, request.clone()));
            for (response, peer) in join_all(asks).await.into_iter().zip(&asked) {
                pages.extend(response.map(|it| (*peer, self.verify(source, &heights, it))));
            }
            if pages.len() + faults < self.sources.others.len() {
                return Ok(false);
            }
            heights.start = own.end.min(self.awaited_end(&pages).unwrap_or(heights.end));
            let mut copies = BTreeMap::<Height, Vec<InboxRecord>>::new();
            for page in pages.values_mut() {
                for (height, record) in page.records.extract_if(..heights.start, |_, _| true) {
                    copies.entry(height).or_default().push(record);
                }
            }
            let trusted =
                copies.into_iter().filter_map(|(at, it)| Some((at, self.trusted(source, it)?)));
            let salvaged = own.records.extract_if(..heights.start, |_, _| true);
            let mut records = BTreeMap::from_iter(trusted);
            records.extend(salvaged);
            store.extend_inbox(source, records.into_values())?;
        }
        Ok(true)
    }

    /// The height below which every peer that is still awaited has shown its records.
    fn awaited_end(&mut self, pages: &BTreeMap<u16, Page>) -> Option<Height> {
        let mut ends = Vec::from_iter(pages.iter().map(|(peer, page)| (page.end, *peer)));
        ends.sort_unstable();
        let (vouched, _) = *ends.get(self.sources.faults)?;
        let lone = ends.into_iter().filter(|(end, _)| *end < vouched).find(|(_, peer)| {
            let left = self.lone_pages.entry(*peer).or_default();
            left.checked_sub(1).map(|rest| *left = rest).is_some()
        });
        Some(lone.map_or(vouched, |(end, _)| end))
    }

    /// Keeps the valid records of a response. Any other answer says that its sender has none.
    fn verify(&self, source: LedgerId, heights: &Range<Height>, response: Response) -> Page {
        let (records, end) = match response {
            Response::Inbox { records, end } if end > heights.start => {
                (records, end.min(heights.end))
            }
            _ => (Vec::new(), heights.end),
        };
        let mut wanted = heights.start..end;
        let valid = records.into_iter().map_while(|bytes| {
            let record = InboxRecord::from_bytes(bytes).ok()?;
            let Header { ledger, height, .. } = record.signed_header.header;
            let is_wanted = ledger == self.oldest.ledger && wanted.contains(&height);
            let record =
                is_wanted.then_some(record)?.verify_under_any_keys(source, self.genesis).ok()?;
            wanted.start = height.next();
            Some((height, record))
        });
        Page { records: valid.collect(), end }
    }

    /// Chooses among the peers' copies of one block's record. After a restore of this ledger a lone
    /// copy proves too little: its block may be abandoned, or it may omit a claim. So does one
    /// that needs a retired key.
    fn trusted(&self, source: LedgerId, mut copies: Vec<InboxRecord>) -> Option<InboxRecord> {
        let holders = |record| copies.iter().filter(|it| it.is_same_as(record)).count();
        let agreed = copies.iter().position(|it| holders(it) > self.sources.faults);
        let is_whole = |at: &usize| {
            let (copy, is_first_era) = (&copies[*at], self.oldest.era == Era(0));
            is_first_era && copy.is_whole(source) && copy.verify(source, self.genesis).is_ok()
        };
        let longest = || (0..copies.len()).filter(is_whole).min_by_key(|at| copies[*at].before);
        agreed.or_else(longest).map(|index| copies.swap_remove(index))
    }
}

//! Divides a lane's backlog among relayers. A claim is a short lease on one chunk of messages.
//!
//! A claim delays only relayers of the claimant's rank or lower, and for at most half a second. A
//! relayer earns the highest rank by delivering a chunk, and loses it by letting a claim expire. So
//! a relayer that claims and never delivers delays none that do. See journal/decisions/backlog.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{Sequence, VerifyingKey};

use crate::timing::{FIRST_CLAIM, SECOND_CLAIM};

/// The number of messages in a chunk. Chunks begin at multiples of it, so all relayers agree on
/// them.
pub const CHUNK: u64 = 8192;
/// How many chunks from the cursor on can be granted a second time. A later chunk delays nothing
/// yet, and its claimant may only be slow.
const URGENT_CHUNKS: u64 = 6;

#[derive(Clone, Copy)]
enum Rank {
    Unlisted,
    Listed,
    Reliable,
}

/// What has been granted of one chunk.
struct Claim {
    /// The first claimant, if it is listed.
    holder: Option<VerifyingKey>,
    /// The end of the granted messages. It is before the chunk's end if the lane ends there.
    end: Sequence,
    /// When the lease expires, and the same messages can be granted again.
    until: Duration,
    grants: u32,
}

#[derive(Default)]
pub struct Claims {
    /// The claims, indexed by [`Rank`] and then by chunk.
    ranks: [BTreeMap<u64, Claim>; 3],
    /// The listed relayers that have delivered a chunk since a claim of theirs last expired.
    reliable: BTreeSet<VerifyingKey>,
}

impl Claims {
    pub fn on_delivered(&mut self, relayer: VerifyingKey) {
        self.reliable.insert(relayer);
    }

    pub fn advance(&mut self, cursor: Sequence) {
        self.ranks.iter_mut().for_each(|claims| *claims = claims.split_off(&(cursor.0 / CHUNK)));
    }

    /// Grants the first of the `missing` messages that nobody has claimed, or else those of the overdue
    /// chunk that was granted least often. Each range lies within one chunk, and has `max_messages` at most.
    pub fn grant(
        &mut self,
        now: Duration,
        relayer: Option<VerifyingKey>,
        cursor: Sequence,
        missing: &[Range<Sequence>],
        max_messages: Option<u64>,
    ) -> Option<Range<Sequence>> {
        let rank = match relayer {
            None => Rank::Unlisted,
            Some(key) if self.reliable.contains(&key) => Rank::Reliable,
            Some(_) => Rank::Listed,
        };
        let (own, higher) = self.ranks[rank as usize..].split_first_mut()?;
        let offer = |range: &Range<Sequence>| {
            let chunk = range.start.0 / CHUNK;
            let is_urgent = chunk < cursor.0 / CHUNK + URGENT_CHUNKS;
            let is_overdue = |claim: &Claim| is_urgent && now >= claim.until;
            let leased = higher.iter().filter_map(|it| it.get(&chunk)).filter(|it| !is_overdue(it));
            let start = leased.map(|claim| claim.end).fold(range.start, Sequence::max);
            let (grants, start) = match own.get(&chunk) {
                None => (0, start),
                Some(claim) if claim.end < range.end => (0, start.max(claim.end)),
                Some(claim) => is_overdue(claim).then_some((claim.grants, start))?,
            };
            (start < range.end).then_some((grants, range.start, start..range.end))
        };
        let offers = missing.iter().filter_map(offer);
        let (_, first_missing, mut range) =
            offers.min_by_key(|&(grants, first, _)| (grants, first))?;
        range.end =
            range.end.min(Sequence(range.start.0 + max_messages.unwrap_or(CHUNK).clamp(1, CHUNK)));

        let chunk = first_missing.0 / CHUNK;
        match own.get_mut(&chunk).filter(|claim| claim.end > first_missing) {
            Some(claim) if claim.end < range.end => claim.end = range.end,
            Some(claim) => {
                if let Some(holder) = claim.holder.take() {
                    self.reliable.remove(&holder);
                }
                claim.until = if claim.grants == 1 { now + SECOND_CLAIM } else { claim.until };
                claim.grants = claim.grants.saturating_add(1);
            }
            None => {
                let (end, until) = (range.end, now + FIRST_CLAIM);
                own.insert(chunk, Claim { holder: relayer, end, until, grants: 1 });
            }
        }
        Some(range)
    }
}

//! Which records the ledger's owner may prune (connector.proto, `releases`).
//!
//! A message is released only once its destination's own header has confirmed it, and its outcome has been
//! known, for a retention period. Its leaf is released after a longer one, unless a validator that is offline needs it for a
//! consistency proof from what it last signed. Such leaves end the released prefix, so the later ones are released as ranges.
//! A message without an outcome is released too, once `lane_limit` later ones are confirmed.
//! No block or message is released while it is within the newest `keep_bytes`.
//! Nothing is released during a dispute, when governors may need old messages to repair a lane.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tidewater_connector::api::{LogPrefix, LogRange};
use tidewater_host::{Host, StorageUsage};
use tidewater_protocol::{LedgerId, canonical};

use crate::Config;
use crate::outcomes::Outcomes;
use crate::proof_pages;
use crate::records::Log;

/// The default of [`Config::retention_s`].
pub const DEFAULT_RETENTION_S: u64 = 600;
/// How long a dispute suspends releases.
const DISPUTE_MS: u64 = 24 * 60 * 60 * 1000;
/// No log's number has this bit.
const RANGES_END: u32 = 1 << 31;

/// What was acknowledged at one block.
#[derive(Clone)]
struct Mark {
    time_ms: u64,
    height: u64,
    acknowledged: Vec<u64>,
}

canonical!(struct Mark { time_ms, height, acknowledged });

/// The marks that wait for their retention periods to pass. A record is released after one to two
/// periods.
#[derive(Clone, Default)]
pub struct Retention {
    messages: Option<Mark>,
    leaves: Option<Mark>,
    /// The end of each log's released prefix, and under its number plus [`RANGES_END`] that of its ranges.
    released: BTreeMap<u32, u64>,
}

canonical!(struct Retention { messages, leaves, released });

impl Retention {
    /// Returns the end of a log's released prefix.
    pub fn released(&self, log: Log) -> u64 {
        self.released.get(&log.number()).copied().unwrap_or(0)
    }

    /// Returns the position from which no record of a log is released.
    pub fn first_kept(&self, log: Log) -> u64 {
        let ranges_end = self.released.get(&(log.number() | RANGES_END));
        self.released(log).max(ranges_end.copied().unwrap_or(0))
    }

    /// Returns the prefixes that have grown since the last call, and any ranges beyond them. `signed_from`
    /// has, by destination, the sizes from which validators may need consistency proofs.
    pub fn release(
        &mut self,
        host: &Host,
        outcomes: &Outcomes,
        usage: &StorageUsage,
        config: &Config,
        (keep_bytes, signed_from): (u64, &[Vec<RangeInclusive<u64>>]),
    ) -> (Vec<LogPrefix>, Vec<LogRange>) {
        let (header, relay) = (host.header(), host.relay_state());
        if relay.is_disputed_since(header.time_ms.saturating_sub(DISPUTE_MS)) {
            return Default::default();
        }
        // An outcome is reported only under a root that was checked against the lane.
        let count = |to| relay.first_kept(to, outcomes.reported(to));
        let mut acknowledged = Vec::from_iter(host.register().ledger_ids().map(count));
        // The trail is never delivered, so all of it counts as acknowledged.
        acknowledged[header.ledger.index()] = header.outbound[header.ledger.index()].size;
        let now = Mark { time_ms: header.time_ms, height: header.height.0, acknowledged };
        let first_kept = usage.first_kept_messages(keep_bytes);
        let lanes = |mark: &Mark| {
            let counts = mark.acknowledged.iter().zip(&now.acknowledged).map(|(a, b)| *a.min(b));
            let counts = counts.zip(&first_kept).map(|(count, kept)| count.min(*kept));
            Vec::from_iter(host.register().ledger_ids().zip(counts))
        };
        let expired = |slot: &mut Option<Mark>, seconds: u64| {
            let age_ms = now.time_ms - slot.get_or_insert_with(|| now.clone()).time_ms;
            if age_ms / 1000 >= seconds { slot.replace(now.clone()) } else { None }
        };

        let (mut prefixes, mut ranges) = (Vec::new(), Vec::new());
        if let Some(mark) =
            expired(&mut self.messages, config.retention_s.unwrap_or(DEFAULT_RETENTION_S))
        {
            let blocks = mark.height.min(usage.first_kept_block(keep_bytes));
            prefixes.extend([Log::Headers, Log::Deliveries].map(|it| it.before(blocks)));
            prefixes
                .extend(lanes(&mark).into_iter().map(|(to, end)| Log::Messages(to).before(end)));
        }
        let week_s = 7 * 24 * 60 * 60;
        if let Some(mark) = expired(&mut self.leaves, config.proof_retention_s.unwrap_or(week_s)) {
            for lane in lanes(&mark) {
                let signed = signed_from.get(lane.0.index()).map_or(&[][..], Vec::as_slice);
                let (prefix, later) = release_leaves(host, lane, signed);
                prefixes.push(prefix);
                ranges.extend(later);
            }
        }
        prefixes.retain(|it| it.before > self.released.get(&it.log).copied().unwrap_or(0));
        self.released.extend(prefixes.iter().map(|it| (it.log, it.before)));
        for LogRange { log, before, .. } in &ranges {
            let end = self.released.entry(log | RANGES_END).or_default();
            *end = (*end).max(*before);
        }
        (prefixes, ranges)
    }
}

/// What is released of the leaves of the first `end` messages to a destination. An empty `signed_from` means
/// that the validators have not been polled yet.
fn release_leaves(
    host: &Host,
    (to, end): (LedgerId, u64),
    signed_from: &[RangeInclusive<u64>],
) -> (LogPrefix, Vec<LogRange>) {
    let (log, relay) = (Log::Leaves(to), host.relay_state());
    let least = signed_from.iter().map(|it| *it.start()).min();
    // A consistency proof from a size needs the page of the last leaf within that size.
    let needed_from = relay.proofs_needed_from(to).max(least.unwrap_or(0));
    let prefix = log.before(end.min(needed_from).saturating_sub(1));
    if least.is_none() {
        return (prefix, Vec::new());
    }
    // A validator that returns must first sign these handovers, so its proofs end at them.
    let handovers = relay.epoch_changes().iter().filter(|it| it.awaits_certificate());
    let handovers = handovers.filter_map(|it| it.header.outbound.get(to.index()));
    // In the current epoch, its proofs may begin at the last certified one.
    let handovers = handovers.map(|it| it.size).chain([relay.proofs_needed_from(to)]);
    let sizes = signed_from.iter().cloned().chain(handovers.map(|it| it..=it));
    let gaps = proof_pages::unneeded(prefix.before..end.saturating_sub(1), sizes);
    let range = |it: Range<u64>| LogRange { log: log.number(), start: it.start, before: it.end };
    (prefix, gaps.into_iter().map(range).collect())
}

#[cfg(test)]
mod tests {
    use tidewater_host::UncachedVerifier;
    use tidewater_protocol::{
        Digest, LedgerId, Submission,
        testing::{self, Testnet},
    };

    use super::*;
    use crate::effects::{self, NoEvent};

    #[test]
    fn no_block_within_the_newest_bytes_is_released() {
        let mut host = effects::tests::host(&Testnet::new(4, 2), LedgerId(0));
        let config = Config::new("".into(), LedgerId(0), "".into(), ([127, 0, 0, 1], 0).into());
        let config = Config { retention_s: Some(0), ..config };
        let mut usage = StorageUsage { lanes: vec![Vec::new(); 2], ..StorageUsage::default() };
        for height in 1..=10 {
            host.begin_block::<NoEvent>(1000, Some(Digest::default()))
                .finish(Digest::default(), true);
            crate::usage::count(&mut usage.blocks, height, 100_000, 0);
        }
        let released = [u64::MAX, 500_000, 0].map(|keep_bytes| {
            let mut retention = Retention::default();
            retention.release(&host, &Outcomes::default(), &usage, &config, (keep_bytes, &[]));
            retention.released(Log::Headers)
        });
        assert!(
            released[0] <= 1 && (2..=8).contains(&released[1]) && released[2] == 10,
            "{released:?}"
        );
    }

    /// The captured ledger acknowledges truly, but always withholds its own last messages, so none of
    /// its certificates settles anything. Each message that it does deliver causes a refusal.
    #[test]
    fn a_destination_that_never_settles_cannot_fill_the_store() {
        let (keys, own, other) = (Testnet::new(4, 2), LedgerId(0), LedgerId(1));
        let mut host = effects::tests::host(&keys, own);
        let config = Config::new("".into(), own, "".into(), ([127, 0, 0, 1], 0).into());
        let config = Config { retention_s: Some(0), ..config };
        let (mut captured, mut retention) = (keys.source(other), Retention::default());
        let usage = StorageUsage { lanes: vec![Vec::new(); 2], ..StorageUsage::default() };
        (0..40).for_each(|_| _ = captured.send(own, b"malformed"));
        for sequence in 0..40 {
            captured.send(own, b"malformed");
            captured.applied[own.index()] = host.header().lane_head(other);
            let header = captured.cut();
            let delivery = captured.delivery(&header.checkpoint(), own, sequence..sequence + 1);
            let confirmation = testing::confirmation(&header, own);
            let submissions = [Submission::Delivery(delivery), confirmation];
            assert_eq!(
                effects::plan(&host, 1000, false, &submissions, &mut UncachedVerifier).settled,
                []
            );
            let mut block = host.begin_block(1000, Some(Default::default()));
            effects::execute(&mut block, &submissions, &[], &[], &mut UncachedVerifier);
            block.finish(Digest::default(), true);
            retention.release(&host, &Outcomes::default(), &usage, &config, (0, &[]));
        }
        let released = retention.released.get(&Log::Messages(other).before(0).log);
        let stored = host.header().lane_head(other).size - released.unwrap_or(&0);
        assert!((4..=8).contains(&stored), "{stored} messages cannot be pruned");
    }
}

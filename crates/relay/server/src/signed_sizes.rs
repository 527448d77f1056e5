//! The lane sizes that each validator may have signed last, and so may need a consistency proof from.
//!
//! A ledger keeps every proof for its retention. Beyond that it keeps those from the checkpoint that each
//! member last reported, and from the day after its last answer, in which it may have signed without
//! being heard. So whatever a member says, and however long it is away, it holds a bounded part of the
//! archive. A wrong guess makes that validator abstain, and never affects safety.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use tidewater_net::{checksummed_file, durable_file};
use tidewater_protocol::{Checkpoint, Era, Header, VerifyingKey, canonical};

use crate::timing::{VALIDATOR_ABSENCE, VALIDATOR_POLL};

const VERSION: u16 = 1;

/// By destination, the lane sizes from which a proof may be needed.
pub type NeededSizes = Vec<Vec<RangeInclusive<u64>>>;

/// What the polls of one era have shown. Each list of sizes is by destination.
#[derive(Clone, Default)]
pub(crate) struct SignedSizes {
    era: Era,
    /// The ledger's sizes after the last two polls, the older first.
    polled: (Vec<u64>, Vec<u64>),
    members: BTreeMap<VerifyingKey, Member>,
}

canonical!(struct SignedSizes { era, polled, members });

/// The default is a member that has never answered, and may have signed anything so far.
#[derive(Clone, Default)]
struct Member {
    reported: Vec<u64>,
    /// The ledger's sizes some time before the member's last answer.
    since: Vec<u64>,
    missed_polls: u32,
    /// The ledger's sizes when the member had been silent for [`VALIDATOR_ABSENCE`].
    until: Option<Vec<u64>>,
}

canonical!(struct Member { reported, since, missed_polls, until });

pub(crate) fn lane_sizes(checkpoint: &Checkpoint) -> Vec<u64> {
    checkpoint.lanes().map(|(_, head)| head.size).collect()
}

impl SignedSizes {
    /// Reads what an earlier run has saved. Without that, the ledger only keeps more.
    pub fn load(file: &Path) -> Self {
        checksummed_file::read(file, VERSION).ok().flatten().unwrap_or_default()
    }

    /// Saves it. An outdated file errs on the side of keeping proofs, so a failure is only logged.
    pub fn save(&self, file: &Path) {
        if let Err(error) = durable_file::create(file, &checksummed_file::encode(VERSION, self)) {
            tracing::warn!(%error, "cannot update {}", file.display());
        }
    }

    /// Takes in a whole poll that ended at `header`: every member, with its sizes if it has answered.
    pub fn on_poll(
        &mut self,
        header: &Header,
        answers: impl Iterator<Item = (VerifyingKey, Option<Vec<u64>>)>,
    ) {
        if self.era != header.era {
            *self = Self { era: header.era, ..Self::default() };
        }
        let now = Vec::from_iter(header.outbound.iter().map(|head| head.size));
        let mut before = std::mem::take(&mut self.members);
        for (identity, answer) in answers {
            let mut member = before.remove(&identity).unwrap_or_default();
            if let Some(mut reported) = answer {
                reported.truncate(now.len());
                member = Member { reported, since: self.polled.0.clone(), ..Member::default() };
            } else if member.until.is_none() {
                member.missed_polls += 1;
                let is_absent = VALIDATOR_POLL * member.missed_polls >= VALIDATOR_ABSENCE;
                member.until = is_absent.then(|| now.clone());
            }
            self.members.insert(identity, member);
        }
        self.polled.0 = std::mem::replace(&mut self.polled.1, now);
    }

    /// The sizes from which some member may need a proof.
    pub fn needed(&self) -> NeededSizes {
        let of_lane = |lane: usize| {
            let size = |sizes: &Vec<u64>| sizes.get(lane).copied().unwrap_or(0);
            let ranges = self.members.values().flat_map(|it| {
                [
                    size(&it.reported)..=size(&it.reported),
                    size(&it.since)..=it.until.as_ref().map_or(u64::MAX, size),
                ]
            });
            ranges.collect()
        };
        (0..self.polled.1.len()).map(of_lane).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{LedgerId, testing::Testnet};

    use super::*;

    /// Which of the first 9,000 sizes stay needed after 10,000 polls, with one message in each.
    fn kept(answer: fn(u64) -> Option<u64>) -> Vec<u64> {
        let mut header = Testnet::new(1, 2).source(LedgerId(0)).cut();
        let mut sizes = SignedSizes::default();
        for poll in 1..=10_000 {
            header.outbound[1].size = poll;
            let answer = (VerifyingKey([0; 32]), answer(poll).map(|size| vec![0, size]));
            sizes.on_poll(&header, [answer].into_iter());
        }
        let needed = sizes.needed().remove(1);
        (0..9000).filter(|size| needed.iter().any(|it| it.contains(size))).collect()
    }

    #[test]
    fn a_member_holds_its_reported_checkpoint_and_at_most_the_day_after_its_last_answer() {
        assert_eq!(kept(Some), [0; 0]);
        assert_eq!(kept(|poll| Some(poll / 100)), [100]);
        assert_eq!(kept(|poll| Some(poll).filter(|it| *it <= 500)), Vec::from_iter(498..=1940));
        assert_eq!(kept(|_| None), Vec::from_iter(0..=1440));
    }
}

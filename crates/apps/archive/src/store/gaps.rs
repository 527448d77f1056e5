//! The gaps, and how one shrinks when some of its records are found.

use std::ops::Range;

use tidewater_protocol::{Era, Lane, MessageId, Sequence};

use super::{Reader, Table, Writer};
use crate::{Day, Error, Gap, Missing};

fn key(gap: &Gap) -> Vec<u8> {
    Table::Gaps.key((gap.lane, gap.era, gap.sequences.start, gap.missing))
}

impl Gap {
    fn is_within_a_day(&self) -> bool {
        Day::of(self.period.start) == Day::of(self.period.end.saturating_sub(1))
    }

    /// What is left of it before and after the messages `found`. Either part may be empty.
    pub(super) fn around(&self, found: &Range<Sequence>) -> [Self; 2] {
        let Range { start, end } = self.sequences;
        [start..found.start.min(end), found.end.max(start)..end]
            .map(|sequences| Self { sequences, ..self.clone() })
    }
}

impl Reader<'_> {
    /// Every gap, in the order of their lanes and numbers.
    pub fn gaps(&self) -> impl Iterator<Item = Result<Gap, Error>> + use<> {
        self.records(Table::Gaps.prefix())
    }

    /// The earliest time at which message `id` may have been sent, if its block was pruned unread.
    pub(super) fn earliest_ms(&self, id: MessageId) -> Result<Option<u64>, Error> {
        Ok(self.run(Table::Undated, id, Era(0))?.map(|it| it.1))
    }

    /// The gaps that are of the kind of `gap`, and share a message with it.
    pub fn gaps_within(&self, gap: &Gap) -> Result<Vec<Gap>, Error> {
        self.gaps_among((gap.lane, gap.era), gap.missing, &gap.sequences)
    }

    /// Whether a gap may hide a message of the inbound `lane` that came after `time_ms`. Its `number` may
    /// be known.
    pub(super) fn may_lack(
        &self,
        lane: Lane,
        number: Option<Sequence>,
        time_ms: u64,
    ) -> Result<bool, Error> {
        for gap in self.records::<Gap>(Table::Gaps.key(lane)) {
            let Gap { sequences, period, .. } = gap?;
            if number.map_or(time_ms < period.end, |it| sequences.contains(&it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn gaps_among(
        &self,
        lane_and_era: (Lane, Era),
        missing: Missing,
        sequences: &Range<Sequence>,
    ) -> Result<Vec<Gap>, Error> {
        let shares = |it: &Gap| {
            let own = &it.sequences;
            it.missing == missing && own.start < sequences.end && sequences.start < own.end
        };
        let stored = self.records(Table::Gaps.key(lane_and_era));
        stored.filter(|it| it.as_ref().map_or(true, shares)).collect()
    }
}

impl Writer<'_> {
    pub fn add_gap(&mut self, gap: &Gap) {
        let Gap { missing, lane, sequences, .. } = gap;
        if sequences.is_empty() {
            return;
        }
        if *missing == Missing::Times {
            self.put_run(Table::Undated, (*lane, Era(0)), sequences.clone(), gap.period.start);
            // Its rows say so themselves, and are in the right statements, which are of whole days.
            if gap.is_within_a_day() {
                return;
            }
        }
        tracing::warn!(?missing, %lane, ?sequences, "this was pruned before the archive could read it");
        self.put(key(gap), gap);
    }

    /// Replaces `gap` with what is `left` of it.
    pub(super) fn shrink_gap(&mut self, gap: &Gap, left: &[Gap]) {
        let left = Vec::from_iter(left.iter().filter(|it| !it.sequences.is_empty()));
        if left.iter().all(|it| key(it) != key(gap)) {
            self.remove(key(gap));
        }
        left.into_iter().for_each(|it| self.put(key(it), it));
    }

    /// Takes these messages of an outbound lane out of its gaps of outcomes.
    pub(super) fn close_outcomes(
        &mut self,
        reader: &Reader,
        lane: Lane,
        sequences: &Range<Sequence>,
    ) -> Result<(), Error> {
        for gap in reader.gaps_among((lane, Era(0)), Missing::Outcomes, sequences)? {
            self.shrink_gap(&gap, &gap.around(sequences));
        }
        Ok(())
    }
}

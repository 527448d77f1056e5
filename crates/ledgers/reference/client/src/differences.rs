//! The forged messages of one lane, in bounded memory: a list of the first ones, and totals of the rest.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_ledger_state::{AssetId, Body, Content, MessageFailure};
use tidewater_protocol::{Height, Sequence};

/// What a listed message counts for beside its two bodies. It is about the size of its row in a report.
const ENTRY_BYTES: usize = 1 << 10;

/// A message that a destination applied and its source did not send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The destination's block that applied the forgery.
    pub height: Height,
    /// The forgery's body.
    pub forged: Bytes,
    /// Why the forgery failed on the destination, if it did. Its refund is forged value too.
    pub refusal: Option<MessageFailure>,
    /// The body of the true message with that sequence number, if the source has sent one.
    pub displaced: Option<Bytes>,
}

/// The value of some differences in one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Worth {
    /// Value that forged messages created, on the destination or through their refunds.
    pub forged: u128,
    /// Value that was debited on the source and has not been credited on the destination.
    pub displaced: u128,
}

/// The differences that follow a full list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unlisted {
    /// The sequence number of the first.
    pub first: Sequence,
    /// How many there are.
    pub count: u64,
    /// Whether the count and the value may include messages that an adoption has since replaced. That
    /// takes an adoption which resumed the lane in the middle of these forgeries, and not before them.
    pub may_be_too_high: bool,
    last: Sequence,
    worth: BTreeMap<AssetId, Worth>,
}

/// The differences of one lane, which are added in ascending order.
#[derive(Clone, Debug)]
pub struct Differences {
    listed: BTreeMap<Sequence, Difference>,
    listed_bytes: usize,
    /// The list is full once it has this many bytes, and at least one entry.
    max_bytes: usize,
    unlisted: Option<Unlisted>,
}

impl Difference {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.forged.len() + self.displaced.as_ref().map_or(0, Bytes::len)
    }

    fn add_to(&self, totals: &mut BTreeMap<AssetId, Worth>) {
        let made_value = self.refusal.is_none_or(|refusal| refusal.is_refunded);
        if let Some((asset, forged)) = value(&self.forged).filter(|_| made_value) {
            totals.entry(asset).or_default().add(Worth { forged, displaced: 0 });
        }
        if let Some((asset, displaced)) = self.displaced.as_deref().and_then(value) {
            totals.entry(asset).or_default().add(Worth { forged: 0, displaced });
        }
    }
}

fn value(body: &[u8]) -> Option<(AssetId, u128)> {
    match Body::parse(body)?.content {
        Content::Transfer { asset, amount, .. }
        | Content::Refusal { refund: Some((asset, amount)), .. } => Some((asset, amount)),
        _ => None,
    }
}

impl Worth {
    fn add(&mut self, other: Self) {
        self.forged = self.forged.saturating_add(other.forged);
        self.displaced = self.displaced.saturating_add(other.displaced);
    }
}

impl Differences {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self { listed: BTreeMap::new(), listed_bytes: 0, max_bytes, unlisted: None }
    }

    /// The first differences.
    pub fn listed(&self) -> &BTreeMap<Sequence, Difference> {
        &self.listed
    }

    /// The other differences, if there are any.
    pub fn unlisted(&self) -> Option<&Unlisted> {
        self.unlisted.as_ref()
    }

    /// The value of all differences, listed or not.
    pub fn worth(&self) -> BTreeMap<AssetId, Worth> {
        let mut totals = self.unlisted.as_ref().map(|it| it.worth.clone()).unwrap_or_default();
        self.listed.values().for_each(|it| it.add_to(&mut totals));
        totals
    }

    pub(crate) fn push(&mut self, sequence: Sequence, difference: Difference) {
        let has_room = self.listed_bytes < self.max_bytes || self.listed.is_empty();
        if has_room && self.unlisted.is_none() {
            self.listed_bytes += difference.bytes();
            self.listed.insert(sequence, difference);
        } else {
            difference.add_to(&mut self.count_unlisted(sequence, sequence, 1).worth);
        }
    }

    pub(crate) fn append(&mut self, later: Self) {
        later.listed.into_iter().for_each(|(sequence, it)| self.push(sequence, it));
        if let Some(Unlisted { first, last, count, worth, .. }) = later.unlisted {
            let totals = &mut self.count_unlisted(first, last, count).worth;
            worth.into_iter().for_each(|(asset, it)| totals.entry(asset).or_default().add(it));
        }
    }

    /// Forgets the differences from `start` on, since the lane applies those numbers again.
    pub(crate) fn truncate(&mut self, start: Sequence) {
        let replaced = self.listed.split_off(&start);
        self.listed_bytes -= replaced.values().map(Difference::bytes).sum::<usize>();
        self.unlisted.take_if(|it| start <= it.first);
        if let Some(unlisted) = &mut self.unlisted {
            unlisted.may_be_too_high |= start <= unlisted.last;
        }
    }

    fn count_unlisted(&mut self, first: Sequence, last: Sequence, count: u64) -> &mut Unlisted {
        let unlisted = self.unlisted.get_or_insert_with(|| Unlisted {
            first,
            count: 0,
            may_be_too_high: false,
            last,
            worth: BTreeMap::new(),
        });
        (unlisted.last, unlisted.count) = (last, unlisted.count + count);
        unlisted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two of these `sequences` are listed.
    fn forged(sequences: std::ops::Range<u64>) -> Differences {
        let mut differences = Differences::new(2 * ENTRY_BYTES);
        for sequence in sequences {
            let (height, forged) = (Height(1), Bytes::new());
            let difference = Difference { height, forged, refusal: None, displaced: None };
            differences.push(Sequence(sequence), difference);
        }
        differences
    }

    fn summary(it: &Differences) -> (Vec<u64>, Option<(u64, u64, bool)>) {
        let unlisted = it.unlisted().map(|it| (it.first.0, it.count, it.may_be_too_high));
        (it.listed().keys().map(|it| it.0).collect(), unlisted)
    }

    #[test]
    fn later_deliveries_fill_the_list_and_are_then_only_counted() {
        let mut all = forged(3..4);
        for later in [4..10, 10..11, 20..30] {
            all.truncate(Sequence(later.start));
            all.append(forged(later));
        }
        assert_eq!(summary(&all), (vec![3, 4], Some((5, 16, false))));
    }

    #[test]
    fn an_adoption_frees_the_list_and_never_leaves_a_wrong_count_unmarked() {
        let after_adoption_at = |start| {
            let mut all = forged(3..10);
            all.truncate(Sequence(start));
            all.append(forged(20..21));
            summary(&all)
        };
        assert_eq!(after_adoption_at(3), (vec![20], None));
        assert_eq!(after_adoption_at(4), (vec![3, 20], None));
        assert_eq!(after_adoption_at(5), (vec![3, 4], Some((20, 1, false))));
        assert_eq!(after_adoption_at(9), (vec![3, 4], Some((5, 6, true))));
        assert_eq!(after_adoption_at(10), (vec![3, 4], Some((5, 6, false))));
    }
}

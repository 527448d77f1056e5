//! Searches the rows by account, reference and period, and finds each one's outcome.

use itertools::Itertools;
use tidewater_ledger_state::{Body, Content, MessageError, MessageFailure, Settled};
use tidewater_protocol::{Era, Header, Height, MessageId, RangeProof, Sequence, SignedHeader};

use super::engine::Space;
use super::read::{INCOMPLETE, value_of};
use super::{
    AppliedProof, Reader, Row, Table, address_key, own_address, reference_key, reference_of,
};
use crate::inbound::adopted_era;
use crate::{Entry, EntryOutcome, Error, Gap, MAX_ENTRIES, Query, Statement};

/// A page ends once it has read so many bytes of rows, whether or not they matched.
const PAGE_BYTES: usize = 2 << 20;
/// The most gaps that a page lists.
const MAX_GAPS: usize = 1000;

type Positions<'a> = Box<dyn Iterator<Item = Result<u64, Error>> + 'a>;

impl Reader<'_> {
    pub fn search(&self, query: &Query) -> Result<Statement, Error> {
        let (cursor, period) = (self.cursor()?, &query.period);
        let next = self.bookmark(query.start.position)?;
        let Some(last) = cursor.last else {
            return Ok(Statement { next, ..Statement::default() });
        };
        let overlaps = |it: &Gap| it.period.start < period.end && period.start < it.period.end;
        let gaps = self.gaps().filter(|it| it.as_ref().map_or(true, overlaps)).take(MAX_GAPS);
        let mut page = Statement {
            gaps: gaps.collect::<Result<_, _>>()?,
            next,
            height: last.header.height,
            time_ms: last.header.time_ms,
            is_current: period.end <= last.header.time_ms,
            is_one_spelling: query.account.is_some() && !self.store.knows_addresses(),
            ..Statement::default()
        };
        let (ranges, unposted) = (self.positions_in(period, next.position)?, self.unposted()?);
        let (limit, mut bytes) = (query.limit.clamp(1, MAX_ENTRIES) as usize, 0);
        page.next.position = ranges.last().map_or(next.position, |it| it.end);
        for position in ranges.iter().flat_map(|it| self.candidates(query, it.start, it.end)) {
            let position = position?;
            if page.entries.len() == limit || bytes >= PAGE_BYTES {
                (page.next.position, page.has_more) = (position, true);
                break;
            }
            let row = self.row(position)?;
            bytes += row.body.len();
            if period.contains(&row.time_ms) && self.matches(&row, query) {
                page.entries.push(self.entry(position, row, &last.header, &unposted)?);
            }
        }
        page.next = self.bookmark(page.next.position)?;
        Ok(page)
    }

    /// The `row` at `position` with its outcome, as of the `last` block.
    pub(super) fn entry(
        &self,
        position: u64,
        row: Row,
        last: &Header,
        unposted: &[MessageId],
    ) -> Result<Entry, Error> {
        let outcome = match self.outcome_of(&row)? {
            EntryOutcome::Delivered if unposted.binary_search(&row.id).is_ok() => {
                EntryOutcome::Unposted
            }
            outcome => outcome,
        };
        let Row { time_ms, id, body, .. } = row;
        let source_era = match id.lane.source == self.store.ledger {
            true if last.era == Era(0) => last.era,
            true => self.sending_era(id)?,
            false => self.applying_era(position, id, adopted_era(last, id.lane.source))?,
        };
        let earliest_ms =
            if id.lane.source == self.store.ledger { self.earliest_ms(id)? } else { None };
        Ok(Entry { position, time_ms, earliest_ms, id, source_era, body, outcome })
    }

    /// The era of the page that sent message `id`, or else of the certificate with which it was recovered.
    fn sending_era(&self, id: MessageId) -> Result<Era, Error> {
        if let Some((_, (height, _))) = self.run::<(Height, RangeProof)>(Table::Sent, id, Era(0))? {
            let signed: SignedHeader =
                self.record(Table::Headers.key(height))?.ok_or(INCOMPLETE)?;
            return Ok(signed.header.era);
        }
        let applied = self.run::<AppliedProof>(Table::Applied, id, Era(0))?;
        Ok(applied.map_or(Era(0), |(_, it)| it.certificate.checkpoint.era))
    }

    /// The era, up to the `newest`, under which the inbound message `id` at `position` was applied.
    fn applying_era(&self, position: u64, id: MessageId, newest: Era) -> Result<Era, Error> {
        if newest == Era(0) {
            return Ok(newest);
        }
        for adoption in self.records(Table::Adoptions.key(id.lane.source)).rev() {
            let (era, _): (Era, Sequence) = adoption?;
            let run = self.run::<u64>(Table::Positions, id, era)?;
            if run.is_some_and(|(run, first)| first + (id.sequence.0 - run.start.0) == position) {
                return Ok(era);
            }
        }
        Ok(Era(0))
    }

    /// The position of the first row that is not before `time_ms`, apart from recovered ones.
    pub(super) fn position_at(&self, time_ms: u64) -> Result<Option<u64>, Error> {
        let keys = Table::Times.key(time_ms)..=Table::Times.key((u64::MAX, u64::MAX));
        self.snapshot.range(Space::Records, keys).next().map(value_of).transpose()
    }

    /// The positions from `first` to before `end` that the narrowest index has for `query`.
    fn candidates(&self, query: &Query, first: u64, end: u64) -> Positions<'_> {
        let (index, prefixes) = match (&query.reference, &query.account) {
            (Some(reference), _) => (Space::References, vec![reference_key(reference)]),
            (None, Some(account)) => {
                let mut addresses = self.store.addresses_of(account);
                addresses.extend(query.literal.map(|it| it.to_vec()));
                (Space::Accounts, Vec::from_iter(addresses.iter().map(|it| address_key(it))))
            }
            (None, None) => return Box::new((first..end).map(Ok)),
        };
        let positions = |prefix: Vec<u8>| {
            let [from, to] = [first, end].map(|it| [&prefix[..], &it.to_be_bytes()].concat());
            let pairs = self.snapshot.range(index, from..to);
            pairs.map(|found| Ok(u64::from_be_bytes(*found?.0.last_chunk().ok_or(INCOMPLETE)?)))
        };
        // An error has no position, and so comes first.
        let merged = prefixes.into_iter().map(positions);
        Box::new(merged.kmerge_by(|a: &Result<u64, Error>, b| a.as_ref().ok() < b.as_ref().ok()))
    }

    fn matches(&self, row: &Row, query: &Query) -> bool {
        let (store, body) = (self.store, Body::parse(&row.body));
        let address = body.as_ref().map(|it| own_address(store.ledger, row.id.lane, it));
        query.account.as_ref().is_none_or(|it| {
            address.is_some_and(|own| {
                store.is_one_account(own, it) || query.literal.as_deref() == Some(own)
            })
        }) && query
            .reference
            .as_deref()
            .is_none_or(|it| body.as_ref().and_then(reference_of) == Some(it))
    }

    fn outcome_of(&self, row: &Row) -> Result<EntryOutcome, Error> {
        let of_failure = |failure: Option<&MessageFailure>| match failure.map(|it| it.reason) {
            None => EntryOutcome::Delivered,
            Some(MessageError::Suspended) => EntryOutcome::Suspended,
            Some(reason) => EntryOutcome::Refused(reason),
        };
        let MessageId { lane, sequence } = row.id;
        if lane.destination == self.store.ledger {
            return Ok(of_failure(row.failure.as_ref()));
        }
        if let Some(outcome) = self.refusal_of(row.id, &row.body)? {
            return Ok(outcome);
        }
        let mut refund = None;
        let told = match self.run::<Vec<MessageFailure>>(Table::Failures, row.id, Era(0))? {
            Some((_, failures)) => {
                let failure = failures.iter().find(|it| it.sequence == sequence);
                refund = failure.and_then(|it| it.refund());
                Some(of_failure(failure))
            }
            None => (self.run::<Settled>(Table::Settled, row.id, Era(0))?)
                .and_then(|(_, it)| it.outcome(sequence))
                .map(|it| it.map_or_else(EntryOutcome::Refused, |()| EntryOutcome::Delivered)),
        };
        // A claim for a transfer that was delivered is to be dismissed, so that outcome comes first.
        if told == Some(EntryOutcome::Delivered) {
            return Ok(EntryOutcome::Delivered);
        }
        let is_listed = self.run::<bool>(Table::Listed, row.id, Era(0))?.is_some();
        let content = Body::parse(&row.body).map(|it| it.content);
        let has_value = matches!(content, Some(Content::Transfer { amount: 1.., .. }));
        Ok(match told {
            // "Refused" says that no value has come back, which a gap cannot show.
            Some(EntryOutcome::Refused(_))
                if has_value && self.may_lack(lane.reverse(), refund, row.time_ms)? =>
            {
                EntryOutcome::Unknown
            }
            _ if is_listed && has_value => EntryOutcome::Suspended,
            Some(outcome) => outcome,
            None if is_listed || sequence < self.outcome_cursor(lane.destination)? => {
                EntryOutcome::Unknown
            }
            None => EntryOutcome::Pending,
        })
    }

    /// The outcome of the outbound message `id` with this `body`, if its refusal has come back.
    pub(super) fn refusal_of(
        &self,
        id: MessageId,
        body: &[u8],
    ) -> Result<Option<EntryOutcome>, Error> {
        for position in self.records(Table::Refusals.key(id)) {
            let row = self.row(position?)?;
            let refusal = Body::parse(&row.body);
            let Some(Content::Refusal { root, reason, refund, .. }) = refusal.map(|it| it.content)
            else {
                continue;
            };
            // It may answer a forgery that had this number, or say only that this was applied before.
            let is_due = refusal == Body::refusing(Body::parse(body), id.sequence, root, reason);
            if is_due && reason != MessageError::AppliedEarlier {
                return Ok(Some(match row.failure.map(|it| it.reason) {
                    None if refund.is_some() => EntryOutcome::Refunded(reason),
                    Some(MessageError::Suspended) => EntryOutcome::Suspended,
                    _ => EntryOutcome::Refused(reason),
                }));
            }
        }
        Ok(None)
    }
}

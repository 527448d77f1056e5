//! A search and its result as messages of the service.
//!
//! A canonical encoding cannot grow, and archives, gateways and commands are upgraded in any order. So whatever
//! is added to a [`Query`] or a [`Statement`] travels in a field of its own.

use tidewater_protocol::{Bytes, Decode, DecodeError, Encode, Era, MessageId};

use crate::pb::{SearchReply, SearchRequest};
use crate::{Bookmark, Entry, EntryOutcome, Query, Statement};

impl From<&Query> for SearchRequest {
    fn from(Query { account, literal, reference, period, start, limit }: &Query) -> Self {
        let query = ((account, reference, period), (start.store, start.position), limit).to_bytes();
        Self { query, start_row: start.row, literal: literal.map(|it| it.to_bytes()) }
    }
}

impl TryFrom<&SearchRequest> for Query {
    type Error = DecodeError;

    fn try_from(request: &SearchRequest) -> Result<Self, DecodeError> {
        let ((account, reference, period), (store, position), limit) =
            Decode::from_bytes(request.query.clone())?;
        let start = Bookmark { store, position, row: request.start_row };
        let literal = request.literal.clone().map(Decode::from_bytes).transpose()?;
        Ok(Self { account, literal, reference, period, start, limit })
    }
}

/// The fields of an [`Entry`] that are in [`SearchReply::statement`].
type EntryFields = ((u64, u64), MessageId, Era, (Bytes, EntryOutcome));

impl From<Statement> for SearchReply {
    fn from(page: Statement) -> Self {
        let Statement { next, has_more, is_current, gaps, height, time_ms, .. } = page;
        let mut reply = Self {
            next_row: next.row,
            is_one_spelling: page.is_one_spelling,
            assets: page.assets.iter().map(Encode::to_bytes).collect(),
            ..Self::default()
        };
        let mut entries = Vec::<EntryFields>::new();
        for Entry { position, time_ms, earliest_ms, id, source_era, body, mut outcome } in
            page.entries
        {
            if outcome == EntryOutcome::Unposted {
                outcome = EntryOutcome::Delivered;
                reply.unposted.push(position);
            }
            reply.earliest_ms.extend(earliest_ms.map(|it| (position, it)));
            entries.push(((position, time_ms), id, source_era, (body, outcome)));
        }
        let extent = ((has_more, is_current), gaps, height, time_ms);
        Self { statement: (entries, (next.store, next.position), extent).to_bytes(), ..reply }
    }
}

impl TryFrom<SearchReply> for Statement {
    type Error = DecodeError;

    fn try_from(reply: SearchReply) -> Result<Self, DecodeError> {
        let (entries, (store, position), extent): (Vec<EntryFields>, _, _) =
            Decode::from_bytes(reply.statement)?;
        let ((has_more, is_current), gaps, height, time_ms) = extent;
        let entry = |((position, time_ms), id, source_era, (body, outcome)): EntryFields| {
            let is_unposted = reply.unposted.binary_search(&position).is_ok();
            let outcome = if is_unposted { EntryOutcome::Unposted } else { outcome };
            let earliest_ms = reply.earliest_ms.get(&position).copied();
            Entry { position, time_ms, earliest_ms, id, source_era, body, outcome }
        };
        Ok(Self {
            entries: entries.into_iter().map(entry).collect(),
            next: Bookmark { store, position, row: reply.next_row },
            has_more,
            is_current,
            is_one_spelling: reply.is_one_spelling,
            gaps,
            height,
            time_ms,
            assets: reply.assets.into_iter().map(Decode::from_bytes).collect::<Result<_, _>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_and_its_result_keep_the_encodings_of_42474383() {
        let start: Bookmark = "1.2.3".parse().unwrap();
        let query = Query { period: 4..5, start, limit: 6, ..Query::default() };
        let request = SearchRequest::from(&query);
        assert_eq!(request.query, ([0u8; 2], (4u64, 5u64, 1u64, 2u64), 6u32).to_bytes());
        assert_eq!(Query::try_from(&request), Ok(query));

        let page =
            Statement { next: start, is_one_spelling: true, time_ms: 7, ..Statement::default() };
        let (reply, none) = (SearchReply::from(page.clone()), Vec::<u8>::new());
        assert_eq!(
            reply.statement,
            ((&none, 1u64, 2u64), [0u8; 2], (&none, 0u64, 7u64)).to_bytes()
        );
        assert_eq!(Statement::try_from(reply), Ok(page));
    }
}

//! A search and its result as messages of the service.
//!
//! A canonical encoding cannot grow, and archives, gateways and commands are upgraded in any order. So whatever
//! is added to a [`Query`] or a [`Statement`] travels in a field of its own.

use tidewater_protocol::{Decode, DecodeError, Encode};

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

impl From<Statement> for SearchReply {
    fn from(page: Statement) -> Self {
        let Statement {
            mut entries,
            next,
            has_more,
            is_current,
            is_one_spelling,
            gaps,
            height,
            time_ms,
            assets,
        } = page;
        let mut unposted = Vec::new();
        for entry in entries.iter_mut().filter(|it| it.outcome == EntryOutcome::Unposted) {
            entry.outcome = EntryOutcome::Delivered;
            unposted.push(entry.position);
        }
        let statement =
            (entries, (next.store, next.position), (has_more, is_current), (gaps, height, time_ms))
                .to_bytes();
        let assets = assets.iter().map(Encode::to_bytes).collect();
        Self { statement, next_row: next.row, is_one_spelling, unposted, assets }
    }
}

impl TryFrom<SearchReply> for Statement {
    type Error = DecodeError;

    fn try_from(reply: SearchReply) -> Result<Self, DecodeError> {
        let SearchReply { statement, next_row, is_one_spelling, unposted, assets } = reply;
        let (mut entries, (store, position), (has_more, is_current), (gaps, height, time_ms)): (
            Vec<Entry>,
            _,
            _,
            _,
        ) = Decode::from_bytes(statement)?;
        for entry in entries.iter_mut().filter(|it| unposted.binary_search(&it.position).is_ok()) {
            entry.outcome = EntryOutcome::Unposted;
        }
        let next = Bookmark { store, position, row: next_row };
        let assets = assets.into_iter().map(Decode::from_bytes).collect::<Result<_, _>>()?;
        Ok(Self {
            entries,
            next,
            has_more,
            is_current,
            is_one_spelling,
            gaps,
            height,
            time_ms,
            assets,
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

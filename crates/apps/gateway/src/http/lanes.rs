//! Routes about a lane: its messages, and the stream of its receipts.
//!
//! A stream reads many receipts in one round trip, so it catches up even with a distant ledger. Its
//! only state is its cursor, so it can resume on any gateway, and a slow reader delays nobody. It
//! does not rewind if a governance recovery moves the lane's cursor back.

use std::iter;

use axum::{
    Extension, Json,
    http::HeaderMap,
    response::{
        IntoResponse,
        sse::{Event, KeepAlive, Sse},
    },
};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_protocol::{MessageId, Sequence};
use utoipa::IntoParams;

use super::{
    Shared,
    bulkheads::Bulkhead,
    extractors::{LanePath, Path, Query},
    paging::{Page, Paging},
    problem::{HttpResult, Problem, ProblemKind},
};
use crate::{Contents, MessageReceipt, observer::applied};

const PAGE_BYTES: usize = 256 << 10;

/// A lane's messages, in order. This list's cursor is a sequence number, so it can start anywhere.
#[utoipa::path(
    get,
    path = "/v1/lanes/{source}/{destination}/messages",
    params(LanePath, Paging),
    responses((status = OK, body = Page<Contents>))
)]
pub async fn messages(
    Extension(gateway): Shared,
    Path(path): Path<LanePath>,
    Query(paging): Query<Paging>,
) -> HttpResult<Json<Page<Contents>>> {
    let lane = path.on(&gateway.observer.network)?;
    let first = paging.after(|text| text.parse().ok())?.map_or(Sequence(0), Sequence::next);
    let tip = gateway.observer.client.tip_including(MessageId { lane, sequence: first }).await;
    let head = match tip {
        Err(Error::Ledger(LedgerError::NotYet)) => return paging.page(iter::empty()).map(Json),
        tip => tip?.header().lane_head(lane.destination),
    };
    let wanted = first..Sequence(first.0.saturating_add(paging.limit()? as u64).min(head.size));
    let source = &gateway.observer.ends(lane)?.0.source;
    let run = source.read(lane.destination, wanted, head, PAGE_BYTES).await?.messages;
    let items = run.iter().map(|(sequence, bytes)| {
        (
            sequence.to_string(),
            Contents::of(MessageId { lane, sequence }, bytes, gateway.observer.network.register()),
        )
    });
    paging.page(items).map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Start {
    /// The first sequence number wanted. By default, the next to be applied.
    from: Option<u64>,
}

/// A lane's receipts as server-sent events, in order and without a gap.
///
/// Each `receipt` event holds a `MessageReceipt`, and its id is the cursor to resume from. A `problem`
/// event ends the stream.
#[utoipa::path(
    get,
    path = "/v1/lanes/{source}/{destination}/receipts",
    params(LanePath, Start, ("Last-Event-ID" = Option<u64>, Header, description = "Overrides `from`")),
    responses((status = OK, content_type = "text/event-stream"))
)]
pub async fn receipts(
    Extension(gateway): Shared,
    Path(path): Path<LanePath>,
    Query(Start { from }): Query<Start>,
    headers: HeaderMap,
) -> HttpResult<impl IntoResponse> {
    let lane = path.on(&gateway.observer.network)?;
    let resumed = headers.get("last-event-id").map(|id| {
        let cursor = id.to_str().ok().and_then(|text| text.parse().ok());
        cursor.ok_or_else(|| {
            ProblemKind::Malformed.because("`Last-Event-ID` is not a sequence number")
        })
    });
    let first = match resumed.transpose()?.or(from) {
        Some(first) => first,
        None => applied(&*gateway.observer.tip(lane.destination).await?, lane.source),
    };
    let place = gateway.bulkheads.take(Bulkhead::Waiting(lane.destination), 1)?;
    let events = stream::unfold(Some((gateway, place, first)), move |state| async move {
        let (gateway, place, next) = state?;
        let id = MessageId { lane, sequence: Sequence(next) };
        let found =
            gateway.once_applied(id, Bulkhead::Streams, None, || gateway.lane_receipts(id)).await;
        Some(match found.map_err(Problem::from) {
            Ok(receipts) => {
                let event = |it: &MessageReceipt| {
                    Event::default().event("receipt").id(it.end.to_string()).json_data(it)
                };
                (receipts.iter().map(event).collect(), Some((gateway, place, receipts.last()?.end)))
            }
            Err(problem) => (vec![Event::default().event("problem").json_data(problem)], None),
        })
    });
    Ok(Sse::new(events.flat_map(stream::iter)).keep_alive(KeepAlive::default()))
}

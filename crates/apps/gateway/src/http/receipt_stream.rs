//! One reader's stream of a lane's receipts, as server-sent events.
//!
//! A reader takes its events from the feed, where each is encoded once. It looks up those that the feed
//! lacks, many in one round trip, so it catches up even with a distant ledger. Its only state is its
//! cursor, so it can resume on any gateway. A governance recovery may move the lane's cursor back, so it
//! ends the stream with an error.
//!
//! A response's body is not polled while its reader is slow. So whatever asks the network, or holds what
//! others wait for, runs in a task of its own.

use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    body::Body,
    extract::Request,
    http::{
        StatusCode,
        header::{ACCEPT, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tidewater_ledger_client::Error;
use tidewater_protocol::{Lane, MessageId, Sequence};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Gateway,
    bulkheads::{Bulkhead, Caller, Permits},
    problem::{Problem, ProblemKind},
};
use crate::observer::feed::{Eras, ReceiptEvent};

/// The interval at which a stream looks for a recovery.
const ERA_POLL: Duration = Duration::from_secs(1);
/// After so long without an event a stream sends a comment, so that no proxy closes it.
const KEEP_ALIVE: Duration = Duration::from_secs(15);

/// The headers of a stream. Without the last, nginx holds it back until its buffer is full.
pub const HEADERS: [(&str, &str); 2] =
    [("content-type", "text/event-stream"), ("x-accel-buffering", "no")];

/// Whether `request` asks for a stream as an `EventSource` does.
pub fn is_from_event_source(request: &Request) -> bool {
    request.uri().path().ends_with("/receipts")
        && request.headers().get(ACCEPT).is_some_and(|it| it == "text/event-stream")
}

/// An `EventSource` gives up at any status but 200. So a failure that will pass becomes a stream of one
/// `problem` event, after which it connects again.
pub fn for_event_source(response: Response) -> Response {
    if response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return response;
    }
    let seconds = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok());
    let start = format!("retry: {}000\nevent: problem\ndata: ", seconds.unwrap_or("1"));
    let text = |text: Bytes| stream::iter([Ok(text)]);
    let event = text(start.into()).chain(response.into_body().into_data_stream());
    (HEADERS, Body::from_stream(event.chain(text("\n\n".into())))).into_response()
}

/// The event that tells a reader where its stream begins. Some readers take no id from an event without
/// data, so it has data if the reader would otherwise reconnect to a later start.
pub fn cursor_event(first: u64, was_chosen_by_reader: bool) -> Bytes {
    match was_chosen_by_reader {
        true => format!("id: {first}\n\n").into(),
        false => format!("event: cursor\nid: {first}\ndata: {{\"from\":{first}}}\n\n").into(),
    }
}

/// What a reader shares with its tasks.
pub struct Subscription {
    gateway: Arc<Gateway>,
    caller: Caller,
    lane: Lane,
    opened: Instant,
    /// The lane's eras, by the first quorum that answered after the opening.
    eras: OnceLock<Eras>,
    _place: Permits,
}

impl Subscription {
    pub fn new(gateway: Arc<Gateway>, caller: Caller, lane: Lane, place: Permits) -> Arc<Self> {
        let (opened, eras) = (Instant::now(), OnceLock::new());
        Arc::new(Self { gateway, caller, lane, opened, eras, _place: place })
    }

    /// The events from number `first` on, for a reader that `began` in these eras, or else begins now.
    pub fn events(
        self: Arc<Self>,
        first: u64,
        began: Option<Eras>,
    ) -> impl Stream<Item = Result<Bytes, Infallible>> {
        let mut recovery = JoinSet::new();
        recovery.spawn(self.clone().recovery(began));
        let pages = stream::unfold(Some((self, recovery, first)), |state| async move {
            let (reader, mut recovery, next) = state?;
            let page = tokio::select! {
                biased;
                Some(Ok(problem)) = recovery.join_next() => Err(problem),
                page = reader.page(next) => page,
            };
            Some(match page {
                Ok(page) => {
                    let next = page.last()?.end;
                    (page.into_iter().map(|it| it.text).collect(), Some((reader, recovery, next)))
                }
                Err(problem) => {
                    let data = serde_json::to_string(&problem).ok()?;
                    (vec![Bytes::from(format!("event: problem\ndata: {data}\n\n"))], None)
                }
            })
        });
        let kept_alive = stream::unfold(Box::pin(pages), |mut pages| async move {
            let comment = |_| Some(vec![Bytes::from_static(b":\n\n")]);
            Some((timeout(KEEP_ALIVE, pages.next()).await.unwrap_or_else(comment)?, pages))
        });
        kept_alive.flat_map(stream::iter).map(Ok)
    }

    /// Waits for the event that covers number `next`. Some of those after it may follow.
    async fn page(self: &Arc<Self>, next: u64) -> Result<Vec<ReceiptEvent>, Problem> {
        let id = MessageId { lane: self.lane, sequence: Sequence(next) };
        if self.recent(id).is_none() {
            self.gateway.number_applied(id).await;
        }
        if let Some(event) = self.recent(id) {
            return Ok(vec![event]);
        }
        let (mut lookup, reader) = (JoinSet::new(), self.clone());
        lookup.spawn(async move {
            // Another reader may have found it while this one queued.
            let look = || async {
                match reader.recent(id) {
                    Some(event) => Ok(vec![event]),
                    None => reader.gateway.look_up_events(id, reader.opening_eras().await?).await,
                }
            };
            reader.gateway.once_applied(reader.caller, id, Bulkhead::Streams, None, look).await
        });
        let found = lookup.join_next().await.and_then(Result::ok);
        Ok(found.ok_or_else(|| ProblemKind::Unavailable.because("the lookup has failed"))??)
    }

    async fn opening_eras(&self) -> Result<Eras, Error> {
        if let Some(eras) = self.eras.get() {
            return Ok(*eras);
        }
        let newest = Box::pin(self.gateway.observer.newest(self.lane.destination)).await?;
        Ok(*self.eras.get_or_init(|| Eras::of(&newest, self.lane.source)))
    }

    fn recent(&self, id: MessageId) -> Option<ReceiptEvent> {
        self.gateway.observer.feed.event(id, *self.eras.get()?, self.opened)
    }

    /// Waits until the destination has begun a later era than those in which the reader `began`, or has
    /// adopted a later one of the source.
    async fn recovery(self: Arc<Self>, mut began: Option<Eras>) -> Problem {
        let (observer, Lane { source, destination }) = (&self.gateway.observer, self.lane);
        let last = observer.last_tip(destination).map(|it| Eras::of(&it, source));
        if began.is_none() {
            // One stale replica must not make an old recovery look new.
            began = self.opening_eras().await.ok().or(last);
        }
        loop {
            let tip = Box::pin(observer.tip(destination)).await.map(|it| Eras::of(&it, source));
            if tip.is_ok_and(|it| it > *began.get_or_insert(it)) {
                return ProblemKind::Recovered.because(
                    "a governance recovery may have reused this lane's numbers: ask again from the first that you are unsure of",
                );
            }
            self.opening_eras().await.ok();
            sleep(ERA_POLL).await;
        }
    }
}

//! Follows one ledger through f + 1 replicas at a time, and takes each height from the first to send it.
//! One of them is honest, so no liar can slow the stream. Duplicates cost no cryptography.
//! A replica that fails, lies or lags gives its place to the one that has rested longest.
//! So does one that exceeds its rate limit, which bounds the work that a captured ledger can cause.
//! If all that are followed are far, one gives its place to a replica that is near.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{
    StreamExt, TryFutureExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use tidewater_net::{
    REOPEN,
    tonic::{Response, Status, Streaming},
};
use tidewater_protocol::{Era, Height};
use tokio::time::{Instant, sleep_until};

use super::{RateLimit, ReplicaError, Replicas, Stub};

/// How far a replica may trail the fastest.
const LAG: Duration = Duration::from_secs(1);
/// How often the places are held against the distances.
const REVIEW: Duration = Duration::from_secs(1);

/// Heights may fall where a new era begins.
pub type Position = (Era, Height);

/// A streaming call that is being opened.
pub type Opening<T> = BoxFuture<'static, Result<Response<Streaming<T>>, Status>>;

/// What is followed, and how it is checked.
pub trait Feed: Send + 'static {
    /// A message as a replica sends it.
    type Raw: Send + 'static;
    /// A message after verification.
    type Item;

    /// Asks a replica for what comes after the last item that was verified.
    fn open(&mut self, replica: usize, stub: Stub) -> Opening<Self::Raw>;

    /// The era and height that `raw` claims.
    fn position(raw: &Self::Raw) -> Result<Position, ReplicaError>;

    /// What `raw` costs of its replica's rate limit, which allows one second in each second.
    fn cost(&self, _raw: &Self::Raw) -> Duration {
        Duration::ZERO
    }

    /// Checks an item whose claimed height is above all that were verified.
    fn verify(&mut self, replica: usize, raw: Self::Raw) -> Result<Self::Item, ReplicaError>;

    /// Whether the feed now wants to ask for something else, so that every stream must be opened anew.
    fn has_changed(&mut self) -> bool {
        false
    }

    /// Learns why a replica lost its place. Returns whether the feed is over.
    fn ends_with(&mut self, _replica: usize, _miss: &ReplicaError) -> bool {
        false
    }
}

struct Place<T> {
    replica: usize,
    stream: BoxStream<'static, Result<T, Status>>,
    reached: Option<Position>,
    /// A height that another replica has sent, and when.
    owes: Option<(Position, Instant)>,
}

struct Follower<F: Feed> {
    replicas: Arc<Replicas>,
    feed: F,
    places: Vec<Place<F::Raw>>,
    /// The replicas without a place, longest rested first.
    bench: Vec<usize>,
    /// By replica, when it may next be called.
    callable: Vec<Instant>,
    /// By replica.
    limits: Vec<RateLimit>,
    newest: Option<Position>,
    review_at: Instant,
}

/// Returns the verified items of `feed`, at rising positions.
pub fn follow<F: Feed>(replicas: Arc<Replicas>, feed: F) -> BoxStream<'static, F::Item> {
    let count = replicas.len();
    let mut follower = Follower {
        bench: (0..count).map(|step| (replicas.salt + step) % count).collect(),
        callable: vec![Instant::now(); count],
        limits: vec![RateLimit::new(Instant::now()); count],
        places: Vec::new(),
        newest: None,
        review_at: Instant::now(),
        replicas,
        feed,
    };
    stream::poll_fn(move |cx| follower.poll(cx)).boxed()
}

impl<F: Feed> Follower<F> {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Option<F::Item>> {
        let mut index = 0;
        while index < self.replicas.witnesses() {
            if index == self.places.len() {
                self.seat_next();
            }
            match self.poll_place(index, cx) {
                Poll::Pending => index += 1,
                Poll::Ready(Ok(item)) => {
                    // The others are heard first next time, so that their duplicates do not pile up.
                    self.places[index..].rotate_left(1);
                    self.move_nearer();
                    if self.feed.has_changed() {
                        self.bench.splice(..0, self.places.drain(..).map(|place| place.replica));
                    }
                    return Poll::Ready(Some(item));
                }
                Poll::Ready(Err(miss)) => {
                    let (ledger, replica) =
                        (self.replicas.ledger, self.places.remove(index).replica);
                    tracing::trace!(%ledger, replica, ?miss, "turning to another replica");
                    self.bench.push(replica);
                    if self.feed.ends_with(replica, &miss) {
                        return Poll::Ready(None);
                    }
                }
            }
        }
        Poll::Pending
    }

    fn move_nearer(&mut self) {
        let now = Instant::now();
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW;
        let seated = self.places.iter().map(|place| place.replica);
        if let Some(near) = self.replicas.distances.recent_round_trips().nearer(seated, &self.bench)
        {
            self.bench[..=near].rotate_right(1);
            self.bench.push(self.places.remove(0).replica);
        }
    }

    fn seat_next(&mut self) {
        let replica = self.bench.remove(0);
        let now = Instant::now();
        let due = self.callable[replica].max(self.limits[replica].ready_at(now));
        self.callable[replica] = due.max(now) + REOPEN;
        let opening = self.feed.open(replica, self.replicas.stub(replica));
        let opened = async move {
            if due > now {
                sleep_until(due).await;
            }
            opening.await.map(Response::into_inner)
        };
        let stream = opened.try_flatten_stream().boxed();
        self.places.push(Place { replica, stream, reached: None, owes: None });
    }

    fn poll_place(
        &mut self,
        index: usize,
        cx: &mut Context<'_>,
    ) -> Poll<Result<F::Item, ReplicaError>> {
        let place = &mut self.places[index];
        while let Poll::Ready(next) = place.stream.poll_next_unpin(cx) {
            let raw = next.ok_or_else(|| ReplicaError::Failed("the stream ended".into()))??;
            let is_allowed =
                self.limits[place.replica].charge(Instant::now(), self.feed.cost(&raw));
            ReplicaError::unless(is_allowed, "it exceeds its rate limit")?;
            let position = F::position(&raw)?;
            ReplicaError::unless(place.reached < Some(position), "heights that do not rise")?;
            place.reached = Some(position);
            place.owes.take_if(|(owed, _)| *owed <= position);
            if self.newest < Some(position) {
                let item = self.feed.verify(place.replica, raw)?;
                self.newest = Some(position);
                for other in self.places.iter_mut().filter(|other| other.reached < Some(position)) {
                    other.owes.get_or_insert_with(|| (position, Instant::now()));
                }
                return Poll::Ready(Ok(item));
            }
        }
        // Judged only when it has nothing to read, since the delay might be our own.
        ReplicaError::unless(place.owes.is_none_or(|(_, since)| since.elapsed() < LAG), "it lags")?;
        Poll::Pending
    }
}

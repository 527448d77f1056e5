//! The status exchange: each replica polls every peer for its height and clock, and answers theirs.
//!
//! A rejoining replica adds its recovery nonce to the request. The response then also carries the
//! newest decision, and the newest vote that the responder has received from that replica.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::Clock;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_ledger_store::Salvageable;
use tidewater_protocol::Height;
use tokio::sync::watch;

use super::snapshot_certifier::SignedSnapshots;
use crate::clock::LedgerClock;
use crate::consensus::simplex::{ConsensusWal, Decision, VoteKind};
use crate::ledger::Ledger;
use crate::p2p::message::{MAX_ERA_STARTS, PeerRequest, PeerResponse, Status};
use crate::p2p::peers::{PeerStatus, Peers};
use crate::progress::Progress;
use crate::runtime::{Runtime, unix_us};
use crate::timing::TIMERS;
use crate::view::{View, voting_era};

/// Polls one peer for its status until the replica stops. A lost request does not delay the next.
///
/// A status that comes after its timeout gives only its round trip, without which no view on so slow a
/// link would get enough time. One request in each timeout is kept open for that. Later requests then
/// get three such round trips, so a peer behind a slow link counts as responsive.
pub async fn poll(context: impl Runtime, peers: Peers, progress: Arc<Progress>, peer: u16) {
    let (mut asked, mut late) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut next, mut newest_us) = (context.current(), 0);
    let (mut next_kept, mut answered_us) = (context.current(), 0);
    let mut round_trip = Duration::ZERO;
    loop {
        tokio::select! {
            biased;
            Some(outcome) = asked.next() => {
                let (asked_us, status): (u64, Option<PeerStatus>) = match outcome {
                    (asked_us, Ok(status)) => (asked_us, status),
                    (asked_us, Err(request)) => {
                        if next_kept <= context.current() {
                            next_kept = context.current() + TIMERS.status_timeout;
                            late.push(async move { (asked_us, request.await) });
                        }
                        (asked_us, None)
                    }
                };
                if let Some(status) = &status && asked_us >= answered_us {
                    (answered_us, round_trip) = (asked_us, status.round_trip);
                }
                if asked_us >= newest_us {
                    newest_us = asked_us;
                    peers.record_status(peer, status);
                }
            }
            Some((asked_us, status)) = late.next() => {
                if asked_us >= answered_us {
                    let measured = Option::map(status, |it: PeerStatus| it.round_trip);
                    (answered_us, round_trip) = (asked_us, measured.unwrap_or_default());
                    peers.record_late_status(peer, measured);
                }
            }
            () = context.sleep_until(next) => {
                let timeout = TIMERS.status_timeout.max(3 * round_trip);
                asked.push(in_time(&context, timeout, ask_status(&context, &peers, &progress, peer)));
                next = context.current() + if progress.is_voting() { TIMERS.status_poll } else { TIMERS.joining_status_poll };
            }
        }
    }
}

/// Returns when `request` was sent, and its result, or the request itself if it is still open at its timeout.
async fn in_time<F: Future>(
    clock: &impl Clock,
    timeout: Duration,
    request: F,
) -> (u64, Result<F::Output, Pin<Box<F>>>) {
    let (asked_us, mut request) = (unix_us(clock), Box::pin(request));
    tokio::select! {
        biased;
        result = &mut request => (asked_us, Ok(result)),
        () = clock.sleep(timeout) => (asked_us, Err(request)),
    }
}

/// Sends one status request, and returns the response if one arrives.
async fn ask_status(
    clock: &impl Clock,
    peers: &Peers,
    progress: &Progress,
    peer: u16,
) -> Option<PeerStatus> {
    let (request, asked_us) = (PeerRequest::Status(progress.own_nonce()), unix_us(clock));
    let timeout = TIMERS.status_timeout + TIMERS.late_status_timeout;
    let PeerResponse::Status(status) = peers.ask(clock, peer, request, timeout).await? else {
        return None;
    };
    let answered_us = unix_us(clock);
    let ahead_ms = ahead_ms(status.clock_ms, asked_us / 1000, answered_us / 1000);
    let round_trip = Duration::from_micros(answered_us.saturating_sub(asked_us));
    Some(PeerStatus { status, ahead_ms, round_trip })
}

/// How far a peer's clock is ahead of ours. A reading from within the round trip shows no difference.
fn ahead_ms(clock_ms: u64, asked_ms: u64, answered_ms: u64) -> i64 {
    if (asked_ms..=answered_ms).contains(&clock_ms) {
        return 0;
    }
    clock_ms.wrapping_sub(asked_ms.midpoint(answered_ms)).cast_signed()
}

/// A vote, ranked by the view that it proves the voter's log to have reached, then by its own view.
type RankedVote = ((View, View), Bytes);

/// Answers the peers' status requests.
pub struct StatusResponder {
    pub ledger: Arc<Ledger>,
    pub progress: Arc<Progress>,
    pub clock: LedgerClock,
    pub wal: ConsensusWal,
    pub signed_snapshots: SignedSnapshots,
    pub decisions: watch::Receiver<Option<Decision>>,
    /// Each peer's highest-ranked vote. After a restart, the peer uses it to detect lost votes.
    pub votes: Mutex<BTreeMap<u16, RankedVote>>,
}

impl StatusResponder {
    pub fn on_vote(&self, peer: u16, vote: &Bytes) {
        if let Some(kind) = VoteKind::claimed_by(vote.clone())
            && let (rank, mut votes) = ((kind.logged_view(), kind.view()), self.votes.lock())
            && votes.get(&peer).is_none_or(|(best, _)| *best < rank)
        {
            votes.insert(peer, (rank, vote.clone()));
        }
    }

    pub fn respond(&self, peer: u16, nonce: Option<u64>) -> Status {
        let (store, progress) = (&self.ledger.store, &self.progress);
        progress.on_peer_nonce(peer, nonce);
        // Without a tip, this replica may need the peer's signature on a block that the peer lacks.
        let is_wanted = nonce.is_some() || progress.tip().borrow().is_none();
        let decision =
            self.decisions.borrow().as_ref().filter(|_| is_wanted).map(Decision::to_bytes);
        let your_vote = nonce.and_then(|_| Some(self.votes.lock().get(&peer)?.1.clone()));
        let salvageable = store.salvageable();
        let Salvageable { sealed, snapshot } = salvageable.unwrap_or_default();
        // During the replay after a start, the store is ahead of the sealer.
        let stored = Height(store.first_unsealed().0 - 1);
        Status {
            sealed: progress.sealed_height().max(sealed).max(stored),
            snapshot: store.snapshot_height().unwrap_or_default().max(snapshot),
            keep_bytes: store.keep_bytes(),
            upgraded_at: store.upgraded_at(),
            clock_ms: self.clock.clock_ms(),
            is_running: progress.is_voting() && !progress.lacks_voted_block(),
            is_new: store.committed().0 == 0 && salvageable.is_none(),
            has_current_store: progress.has_current_store(),
            vouched_height: progress.vouched_height(),
            logged_view: self.wal.complete_after().map(|it| it.max(self.wal.view().unwrap_or(0))),
            decision: decision.unwrap_or_default(),
            your_vote: your_vote.unwrap_or_default(),
            voting_era: voting_era(progress.executed_view()),
            era_starts: progress.era_starts(MAX_ERA_STARTS),
            signed_snapshots: self.signed_snapshots.lock().clone(),
            settled_revision: self.ledger.settled_revision.load(Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ahead_ms;

    #[test]
    fn a_late_answer_does_not_make_a_right_clock_wrong() {
        assert_eq!(ahead_ms(5001, 5000, 6900), 0);
        assert_eq!(ahead_ms(6899, 5000, 6900), 0);
        assert_eq!(ahead_ms(4000, 5000, 5010), -1005);
    }
}

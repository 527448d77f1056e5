//! The adapter through which the store's state sync sends requests to the peers, with exponential
//! backoff of their timeout.
//!
//! A late response is lost entirely, so on a slow link a fixed timeout would admit none. The timeout
//! grows only after a whole attempt has failed, so one slow peer cannot raise it while others serve.

use std::pin::pin;
use std::time::Duration;

use commonware_runtime::Clock;
use parking_lot::Mutex;
use tidewater_ledger_store::state_sync::{self, Request, Response};
use tidewater_protocol::{Era, Header};

use crate::p2p::message::{PeerRequest, PeerResponse};
use crate::p2p::peers::Peers;
use crate::runtime::unix_us;
use crate::timing::TIMERS;

/// The timeout of each request in one kind of transfer.
#[derive(Default)]
pub struct TransferTimeout(Mutex<Backoff>);

#[derive(Default)]
struct Backoff {
    timeout: Duration,
    /// Whether a request of the current attempt has timed out.
    was_too_short: bool,
}

impl TransferTimeout {
    fn get(&self) -> Duration {
        self.0.lock().timeout.clamp(TIMERS.transfer_timeout, TIMERS.longest_transfer_timeout)
    }

    /// Doubles the timeout after an attempt that failed for it, and resets it after a success.
    pub fn on_attempt_ended(&self, has_succeeded: bool) {
        let (doubled, backoff) = (2 * self.get(), &mut *self.0.lock());
        match (has_succeeded, std::mem::take(&mut backoff.was_too_short)) {
            (true, _) => backoff.timeout = Duration::ZERO,
            (false, true) => backoff.timeout = doubled,
            (false, false) => {}
        }
    }
}

pub struct StateSyncClient<'a, C> {
    pub clock: &'a C,
    pub peers: &'a Peers,
    pub timeout: &'a TransferTimeout,
    /// The era of this replica's last executed block.
    pub own_era: Era,
    /// For a state sync from a single peer, the newest era that the validators prove to have begun.
    pub proven_era: Option<Era>,
}

impl<C: Clock> state_sync::Peers for StateSyncClient<'_, C> {
    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        // Every attempt waits for all peers' manifests, which are small.
        let is_large = request != Request::Manifests;
        let timeout = if is_large { self.timeout.get() } else { TIMERS.transfer_timeout };
        let request = PeerRequest::StateSync(request);
        let mut response = pin!(self.peers.ask(self.clock, peer, request, timeout));
        // A peer that is down is not awaited, however long the timeout is.
        while self.peers.is_responsive(peer) {
            tokio::select! {
                biased;
                response = &mut response => {
                    self.timeout.0.lock().was_too_short |= is_large && response.is_none();
                    let PeerResponse::StateSync(response) = response? else { return None };
                    return Some(response);
                }
                () = self.clock.sleep(TIMERS.status_poll) => {}
            }
        }
        None
    }

    /// Where f + 1 peers cannot be had, one is believed that says where a proven era began.
    fn is_abandoned(&self, &Header { era, height, .. }: &Header) -> bool {
        let starts = self.peers.statuses().into_iter().flat_map(|(_, status)| status.era_starts);
        let mut proven = starts.filter(|(later, _)| Some(*later) <= self.proven_era);
        era < self.own_era
            || self.peers.has_abandoned(era, height)
            || proven.any(|(later, first)| later > era && first <= height)
    }

    fn now(&self) -> Duration {
        Duration::from_micros(unix_us(self.clock))
    }
}

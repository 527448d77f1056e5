//! A client of the validators' `Rotation` gRPC service, for their peers, relayers and operators.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::pb::{RotationMessage, rotation_client::RotationClient};
use tidewater_connector::replicas::DEADLINE;
use tidewater_net::{Channel, Dialer};
use tidewater_protocol::{Bytes, Decode, Encode, Genesis, Proposal};
use tokio::time::{Instant, timeout, timeout_at};

use crate::timing::TIMERS;
use crate::{CommitteeChain, Reply, Request};

/// The most changes that one search reads from the validators, with no ledger to limit their rate. A
/// ledger carries out about as many in a day, among 40 validators.
pub const MOST_CHANGES_AHEAD: u64 = 400;

/// The most members in a proposal that is decoded. Keys are slow to decode, and a Byzantine member
/// may send many.
pub fn largest_proposal(genesis: &Genesis) -> usize {
    genesis.most_members()
}

/// The most bytes in a request or a reply. A report on the most proposals is shorter.
pub fn largest_message(genesis: &Genesis) -> usize {
    Proposal::most_bytes(largest_proposal(genesis))
}

/// Sends `request` and returns the encoded reply, or `None` if the validator gives none in time.
pub async fn exchange(genesis: &Genesis, channel: Channel, request: &Request) -> Option<Bytes> {
    let mut client =
        RotationClient::new(channel).max_decoding_message_size(largest_message(genesis));
    let reply = client.exchange(RotationMessage { message: request.to_bytes() });
    Some(timeout(TIMERS.rotation_request_timeout, reply).await.ok()?.ok()?.into_inner().message)
}

/// What a committee's members say about its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Successor {
    /// One has shown a valid decision.
    Decided,
    /// A quorum knows of no decision.
    Undecided,
    /// Too few have answered.
    Unknown,
}

/// Extends `chain` by at most [`MOST_CHANGES_AHEAD`] changes that the validators show, and calls `on_change`
/// after each. A guilty quorum can show changes without end, so the caller keeps only those that it needs.
pub(crate) async fn read_ahead(
    genesis: &Genesis,
    dialer: &Dialer,
    chain: &mut CommitteeChain,
    mut on_change: impl FnMut(&CommitteeChain),
) {
    for _ in 0..MOST_CHANGES_AHEAD {
        if !ask_for_change(genesis, dialer, chain, DEADLINE).await {
            return;
        }
        on_change(chain);
    }
}

/// Returns whether [`ask_for_successor`] has extended the chain.
pub async fn ask_for_change(
    genesis: &Genesis,
    dialer: &Dialer,
    chain: &mut CommitteeChain,
    wait: Duration,
) -> bool {
    ask_for_successor(genesis, dialer, chain, wait).await == Successor::Decided
}

/// Asks every member of the chain's newest committee once for a decided successor, and extends the
/// chain with the first valid decision.
pub async fn ask_for_successor(
    genesis: &Genesis,
    dialer: &Dialer,
    chain: &mut CommitteeChain,
    wait: Duration,
) -> Successor {
    let (epoch, committee) = (chain.epoch(), chain.current().digest());
    let request = Request { epoch, committee, offer: None };
    let channels = chain.validators(epoch).into_iter().map(|it| dialer.channel(&it.contact()));
    let mut replies =
        FuturesUnordered::from_iter(channels.map(|it| exchange(genesis, it, &request)));
    let (deadline, mut undecided) = (Instant::now() + wait, 0);
    while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
        match reply.map(|bytes| Reply::with_keys_up_to(largest_proposal(genesis), bytes)) {
            Some(Ok(Reply::Decided(change))) if chain.extend(&change) == Ok(true) => {
                return Successor::Decided;
            }
            Some(Ok(Reply::Undecided(of, digest, _))) if (of, digest) == (epoch, committee) => {
                undecided += 1;
            }
            _ => {}
        }
    }
    if undecided >= chain.current().quorum() { Successor::Undecided } else { Successor::Unknown }
}

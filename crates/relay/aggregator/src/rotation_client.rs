//! A client of the validators' `Rotation` gRPC service, for their peers, relayers and operators.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::pb::{RotationMessage, rotation_client::RotationClient};
use tidewater_net::{Channel, Dialer};
use tidewater_protocol::{Bytes, Decode, Encode, Genesis, Proposal};
use tokio::time::{Instant, timeout, timeout_at};

use crate::timing::TIMERS;
use crate::{CommitteeChain, Reply, Request};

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

/// Asks every member of the chain's newest committee once for a decided successor. At the first
/// valid decision it extends the chain and returns true.
pub async fn ask_for_change(
    genesis: &Genesis,
    dialer: &Dialer,
    chain: &mut CommitteeChain,
    wait: Duration,
) -> bool {
    let (epoch, committee) = (chain.epoch(), chain.current().digest());
    let request = Request { epoch, committee, offer: None };
    let channels = chain.validators(epoch).into_iter().map(|it| dialer.channel(&it.contact()));
    let mut replies =
        FuturesUnordered::from_iter(channels.map(|it| exchange(genesis, it, &request)));
    let deadline = Instant::now() + wait;
    while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
        let reply = reply.map(|bytes| Reply::with_keys_up_to(largest_proposal(genesis), bytes));
        if let Some(Ok(Reply::Decided(change))) = reply
            && chain.extend(&change) == Ok(true)
        {
            return true;
        }
    }
    false
}

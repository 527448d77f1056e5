//! Makes a BLS aggregate certificate on demand, by asking every member for its vote on one checkpoint.
//!
//! A member that is behind is asked again until it has come that far. A member that is far ahead no
//! longer signs that height, so the newest checkpoint is added to the request at intervals.

use std::time::Duration;

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use tidewater_connector::{
    LedgerError, Source,
    pb::{SignRequest, validator_client::ValidatorClient},
};
use tidewater_net::Channel;
use tidewater_protocol::{
    Committee, Decode, Epoch, Genesis, Header, Height, LedgerId, ValidatorIndex,
    VerifiedCertificate, Vote,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{AggregationOutcome, VoteAggregator, frame_limits::largest_frame, timing::TIMERS};

/// Returns a verified BLS certificate by the `committee` of `epoch`, for a checkpoint of `source`
/// that `is_wanted`. `validators` are channels to the members, in committee order. None is trusted.
pub async fn request_aggregate(
    genesis: &Genesis,
    source: &dyn Source,
    is_wanted: impl Fn(&Header) -> bool,
    (epoch, committee): (Epoch, &Committee),
    validators: &[Channel],
) -> Result<VerifiedCertificate, LedgerError> {
    let wanted = source
        .checkpoints(false)
        .map(|tip| Some(tip.finality.header()).filter(|it| is_wanted(it)).map(|it| it.height));
    aggregate_any(genesis, source.ledger(), wanted, (epoch, committee), validators).await
}

/// Like [`request_aggregate`], for the one checkpoint of `header`, which should be its source's newest.
pub async fn request_aggregate_of(
    genesis: &Genesis,
    header: &Header,
    committee: &Committee,
    validators: &[Channel],
) -> Result<VerifiedCertificate, LedgerError> {
    let wanted = futures::stream::iter([Some(header.height)]);
    aggregate_any(genesis, header.ledger, wanted, (header.epoch, committee), validators).await
}

/// `heights` has an item for each of the source's checkpoints, which is `None` unless it is wanted.
async fn aggregate_any(
    genesis: &Genesis,
    source: LedgerId,
    mut heights: impl Stream<Item = Option<Height>> + Unpin,
    (epoch, committee): (Epoch, &Committee),
    validators: &[Channel],
) -> Result<VerifiedCertificate, LedgerError> {
    let mut aggregator = VoteAggregator::new(genesis, source, epoch, committee.clone());
    let mut replies = FuturesUnordered::new();
    let (mut unasked, mut ask_at) = (None, Instant::now());
    let collect = async {
        loop {
            tokio::select! {
                Some(wanted) = heights.next() => unasked = wanted,
                () = tokio::time::sleep_until(ask_at), if unasked.is_some() => {
                    let height = unasked.take().unwrap_or_default().0;
                    let request = SignRequest { source: source.0.into(), height, bls: true };
                    let signers = committee.indices().zip(validators);
                    replies.extend(signers.map(|(signer, it)| bls_vote(genesis, signer, it, request)));
                    ask_at = Instant::now() + TIMERS.sign_request_timeout;
                }
                Some((signer, vote)) = replies.next() => {
                    aggregator.on_vote(signer, vote);
                    for outcome in aggregator.poll(Duration::ZERO) {
                        if let AggregationOutcome::Certified(certified) = outcome {
                            return certified;
                        }
                    }
                }
                else => std::future::pending().await,
            }
        }
    };
    let needed = committee.quorum();
    timeout(TIMERS.aggregate_timeout, collect).await.map_err(|_| {
        LedgerError::Unavailable(format!("fewer than {needed} validators gave a BLS vote in time"))
    })
}

/// Asks one member until it gives a BLS vote at the requested height. The vote is not verified.
async fn bls_vote(
    genesis: &Genesis,
    signer: ValidatorIndex,
    validator: &Channel,
    request: SignRequest,
) -> (ValidatorIndex, Vote) {
    let mut client = ValidatorClient::new(validator.clone())
        .max_decoding_message_size(largest_frame(genesis.ledger_count()));
    loop {
        let reply = client.sign(request).await.ok().and_then(|it| it.into_inner().votes.pop());
        match reply.map(Vote::from_bytes) {
            Some(Ok(vote))
                if vote.signature.bls().is_some() && vote.checkpoint.height.0 == request.height =>
            {
                return (signer, vote);
            }
            _ => sleep(TIMERS.missing_vote_pause).await,
        }
    }
}

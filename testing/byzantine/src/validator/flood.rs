//! Floods its listeners with votes, and the other validators with the calls that cost them most.
//!
//! The votes are for heights and epochs to come, and for rivals of the newest checkpoint, so that a
//! careless aggregator would push honest votes out to make room.

use futures::{StreamExt, future::join_all};
use tidewater_connector::pb::{self, validator_client::ValidatorClient};
use tidewater_net::ValidatorEntry;
use tidewater_protocol::{Checkpoint, Digest, Encode, Epoch, Height, Vote};
use tokio::{sync::watch, task::yield_now};

use super::ByzantineValidator;

const VOTES_IN_FRAME: u64 = 120;

pub async fn attack(validator: &ByzantineValidator) {
    let newest = watch::Sender::new(None);
    let watching = validator.duties().for_each(async |duty| {
        newest.send_replace(Some(validator.sign(&duty, duty.truth.clone())));
    });
    let voting = async {
        loop {
            if let Some(vote) = &*newest.borrow() {
                let frame = (0..VOTES_IN_FRAME).map(|index| variant(vote, index).to_bytes());
                validator.service.tell(|_| true, frame.collect());
            }
            yield_now().await;
        }
    };
    let members = &validator.network.file().validators;
    let calling = join_all(members.iter().map(|member| pester(validator, member, &newest)));
    tokio::join!(watching, voting, calling);
}

fn variant(vote: &Vote, index: u64) -> Vote {
    let Checkpoint { height, epoch, .. } = vote.checkpoint;
    let (height, epoch) = match index % 4 {
        0 => (height, epoch),
        1 => (Height(height.0 + index), epoch),
        2 => (Height(u64::MAX - rand::random_range(0..1 << 20)), epoch),
        _ => (height, Epoch(epoch.0 + index)),
    };
    let checkpoint =
        Checkpoint { height, epoch, block: Digest(rand::random()), ..vote.checkpoint.clone() };
    Vote { checkpoint, ..vote.clone() }
}

/// Holds a stream of `member` open unread, and asks it to sign heights that it must look up first,
/// and for BLS votes on its newest checkpoints.
async fn pester(
    validator: &ByzantineValidator,
    member: &ValidatorEntry,
    newest: &watch::Sender<Option<Vote>>,
) {
    let mut client = ValidatorClient::new(validator.dialer.channel(&member.contact()));
    let mut unread = None;
    loop {
        yield_now().await;
        if unread.is_none() {
            unread = client.votes(pb::VotesRequest::default()).await.ok();
        }
        let tip =
            newest.borrow().as_ref().map(|vote| (vote.checkpoint.source, vote.checkpoint.height));
        let (source, tip) = tip.unwrap_or_default();
        let height = rand::random_range(0..=2 * tip.0);
        for (height, bls) in [(tip.0, true), (height, false)] {
            let answer =
                client.sign(pb::SignRequest { source: source.0.into(), height, bls }).await;
            validator.counters.sent(1);
            validator.counters.refused(answer.is_err().into());
        }
    }
}

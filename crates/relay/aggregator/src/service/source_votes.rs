//! One source's votes and checkpoints, which other tasks add without waking the source's own.
//!
//! A round brings a vote from each validator on each source, and nearly none of them calls for any action.
//! So the source's task is woken only for a quorum, a conflict, a handover or an earlier deadline.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use tidewater_protocol::{Checkpoint, VerifiedHeader, VerifyingKey};
use tokio::{sync::Notify, time::Instant};

use super::vote_streams::{ReceivedVote, VoteForm};
use crate::{DigestResolver, SourceAggregator};

/// A handle on one source's state of aggregation.
#[derive(Clone)]
pub struct SourceVotes(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    has_work: Notify,
    start: Instant,
}

pub(super) struct State {
    pub core: SourceAggregator,
    pub resolver: DigestResolver,
    /// When each validator's stream last brought a vote on this source, if that was lately.
    pub streamed_at: BTreeMap<VerifyingKey, Duration>,
    /// Whether all handovers have been read that the source's checkpoints point to.
    pub has_read: bool,
}

impl SourceVotes {
    pub(super) fn new(core: SourceAggregator) -> Self {
        let (resolver, streamed_at, has_work) = Default::default();
        let state = Mutex::new(State { core, resolver, streamed_at, has_read: false });
        Self(Arc::new(Shared { state, has_work, start: Instant::now() }))
    }

    /// Takes the source's next checkpoint. Votes name their checkpoints only by digest.
    pub fn on_checkpoint(&self, header: &VerifiedHeader) {
        self.update(|state| state.on_checkpoint(header.checkpoint()));
    }

    pub(super) fn on_votes(&self, votes: impl IntoIterator<Item = ReceivedVote>, now: Instant) {
        let now = now - self.0.start;
        self.update(|state| votes.into_iter().for_each(|vote| state.on_vote(vote, now)));
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.lock();
        let (deadline, had_read) = (state.resolver.deadline(), state.has_read);
        change(&mut state);
        let has_new_deadline = deadline.is_none() && state.resolver.deadline().is_some();
        if has_new_deadline || had_read != state.has_read || state.core.needs_poll() {
            self.0.has_work.notify_one();
        }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }

    /// The instant from which the state's times count.
    pub(super) fn start(&self) -> Instant {
        self.0.start
    }

    /// Waits until a vote or a checkpoint calls for some action.
    pub(super) async fn await_work(&self) {
        self.0.has_work.notified().await;
    }
}

impl State {
    fn on_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.has_read &= self.core.committees().knows(checkpoint);
        let released = self.resolver.on_checkpoint(checkpoint);
        released.into_iter().for_each(|(from, vote)| self.core.on_vote(from, vote));
    }

    fn on_vote(&mut self, (from, vote): ReceivedVote, now: Duration) {
        match vote {
            VoteForm::Whole(vote) if !vote.checkpoint.has_all_rows() => {}
            VoteForm::Whole(vote) => {
                let released = self.resolver.release(&vote.checkpoint);
                self.core.on_vote(from, *vote);
                released.into_iter().for_each(|(from, vote)| self.core.on_vote(from, vote));
            }
            VoteForm::Digest(vote) => {
                self.streamed_at.insert(from, now);
                if let Some(vote) = self.resolver.on_vote(from, *vote, now) {
                    self.core.on_vote(from, vote);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewater_protocol::testing::{Testnet, finalize, vote_key};
    use tidewater_protocol::{LedgerId, ValidatorIndex, Vote};

    use super::*;
    use crate::BatchVote;

    /// A source's state among ten validators, and its first checkpoint.
    fn round() -> (Testnet, SourceVotes, VerifiedHeader) {
        let net = Testnet::new(10, 2);
        let header = finalize(&net.source(LedgerId(0)).cut()).verify(&net.genesis).unwrap();
        let core = SourceAggregator::new(&Arc::new(net.genesis.clone()), LedgerId(0));
        (net, SourceVotes::new(core), header)
    }

    /// Lets every member vote for `checkpoint`, and returns after how many votes the task was woken.
    fn wakeups(net: &Testnet, votes: &SourceVotes, checkpoint: &Checkpoint) -> Vec<u16> {
        let wakes = |count: &u16| {
            let signer = ValidatorIndex(count - 1);
            let from = net.genesis.committee.member(signer).unwrap().identity;
            let signed = Vote::sign_batch(&[(checkpoint.clone(), signer)], &vote_key(0));
            let digests = BatchVote::of(&signed).into_values().flat_map(BatchVote::votes);
            votes.on_votes(digests.map(|it| (from, VoteForm::Digest(it.into()))), Instant::now());
            let is_woken = votes.await_work().now_or_never().is_some();
            // The signatures are false, so a quorum of them must not be verified.
            if is_woken && *count < 7 {
                votes.lock().core.poll(Duration::ZERO);
            }
            is_woken
        };
        (1..=7).filter(wakes).collect()
    }

    #[test]
    fn votes_wake_their_source_only_to_start_its_timeout_and_for_a_quorum() {
        let (net, votes, header) = round();
        votes.on_checkpoint(&header);
        assert_eq!(wakeups(&net, &votes, header.checkpoint()), [4, 7]);
    }

    #[test]
    fn votes_before_their_checkpoint_wake_their_source_once_and_the_checkpoint_again() {
        let (net, votes, header) = round();
        assert_eq!(wakeups(&net, &votes, header.checkpoint()), [1]);
        votes.on_checkpoint(&header);
        assert_eq!(votes.await_work().now_or_never(), Some(()));
    }
}

//! Keeps a process's knowledge of committees up to date, from the sources and from the validators.
//! Decoding and verifying run on other threads than the caller's.

use std::sync::Arc;

use futures::future::join_all;
use tidewater_proof::{Decode, Genesis};
use tidewater_wire::{Channel, Dialer, Source, Unanswered};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::timing::TIMERS;
use crate::{CommitteeChain, Reply, Request, Roster, largest_proposal, rotation_client::exchange};

/// After a reply that was slow to check, its sender is left alone for so many times as long.
const PAUSE_PER_COST: u32 = 100;

/// `roster`, continued by the handovers that `source` has now.
pub async fn read_roster(mut roster: Roster, source: &dyn Source) -> Result<Roster, Unanswered> {
    let handovers = source.handovers(roster.settled()).await?;
    let update = spawn_blocking(move || {
        roster.update(handovers);
        roster
    });
    update.await.map_err(|error| Unanswered::Unavailable(error.to_string()))
}

/// The one [`CommitteeChain`] that the tasks of a relayer, a gateway or a command share.
#[derive(Clone, Debug)]
pub struct SharedChain(watch::Sender<CommitteeChain>);

impl From<Arc<Genesis>> for SharedChain {
    fn from(genesis: Arc<Genesis>) -> Self {
        Self(watch::Sender::new(CommitteeChain::from_genesis(&genesis)))
    }
}

impl SharedChain {
    /// The chain as it stands.
    pub fn get(&self) -> CommitteeChain {
        self.0.borrow().clone()
    }

    /// Takes over what `other` has verified beyond this chain's end.
    pub fn merge(&self, other: &CommitteeChain) {
        self.0.send_if_modified(|chain| chain.merge(other));
    }

    /// Extends the chain for ever by what its newest committee decides. One honest member is enough.
    pub async fn follow_validators(&self, dialer: &Dialer) {
        let mut changes = self.0.subscribe();
        loop {
            let chain = changes.borrow_and_update().clone();
            let members = chain.validators(chain.epoch());
            // The members are asked in turn, so the first honest answer comes early in a period.
            let polls = (0..).zip(&members).map(async |(seat, member)| {
                sleep(TIMERS.change_poll * seat / members.len() as u32).await;
                self.poll_member(&chain, dialer.channel(&member.contact())).await
            });
            tokio::select! {
                _ = changes.changed() => {}
                _ = join_all(polls) => {}
            }
        }
    }

    /// Asks one member again and again whether the newest committee of `chain` has a successor.
    async fn poll_member(&self, chain: &CommitteeChain, member: Channel) {
        let (epoch, committee) = (chain.epoch(), chain.sitting().digest());
        let request = Request { epoch, committee, offer: None };
        loop {
            let reply = exchange(chain.genesis(), member.clone(), &request).await;
            let (shared, mut chain) = (self.clone(), chain.clone());
            let check = spawn_blocking(move || {
                let (began, keys) = (Instant::now(), largest_proposal(chain.genesis()));
                if let Some(Ok(Reply::Decided(change))) =
                    reply.map(|bytes| Reply::with_keys_up_to(keys, bytes))
                    && chain.extend(&change) == Ok(true)
                {
                    shared.merge(&chain);
                }
                began.elapsed()
            });
            sleep(TIMERS.change_poll.max(check.await.unwrap_or_default() * PAUSE_PER_COST)).await;
        }
    }
}

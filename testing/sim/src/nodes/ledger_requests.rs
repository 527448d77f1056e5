//! Simulated requests to a ledger, tried on one replica after another, as the connector does. A
//! replica answers only once it has caught up, and only about final, signed blocks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewater_aggregator::CommitteeHistory;
use tidewater_connector::{AwaitedHandover, Handovers, LedgerError};
use tidewater_ledger_node::Replica;
use tidewater_ledger_store::Lookup;
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Header, Height, Lane, LedgerId, RecoveryProof, Sequence,
    SignedHeader, TreeHead, VerifiedHeader, VerifyError, faults,
};
use tidewater_server::FinalChain;

use crate::attack::private_handover;
use crate::net::Name;
use crate::world::{JOINED, REVISED, World};

/// How long a request waits for one replica before it tries the next.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(100);

type Answer<T> = Result<T, LedgerError>;

#[derive(Clone)]
pub struct Caller {
    pub world: Arc<World>,
    pub me: Name,
}

impl Caller {
    /// Runs `question` on a replica that answers, with that replica's newest header.
    pub async fn ask<T>(
        &self,
        ledger: LedgerId,
        question: impl Fn(&Replica, &Header) -> tidewater_ledger_store::Result<Lookup<T>>,
    ) -> Answer<T> {
        Ok(self.ask_whom(ledger, question).await?.1)
    }

    /// Like [`Self::ask`], but also returns which replica answered.
    async fn ask_whom<T>(
        &self,
        ledger: LedgerId,
        question: impl Fn(&Replica, &Header) -> tidewater_ledger_store::Result<Lookup<T>>,
    ) -> Answer<(Name, T)> {
        let Self { world, me } = self;
        let replicas = Vec::from_iter(world.replicas.lock().keys().copied());
        let mut pruned = 0;
        for name in world.rng.shuffled(replicas.into_iter().filter(|it| it.is_replica_of(ledger))) {
            let draw_delay = |from, to| world.net.lock().draw_delay(&world.rng, from, to);
            let ways = draw_delay(*me, name).zip(draw_delay(name, *me));
            let Some((there, back)) =
                ways.filter(|(there, back)| *there + *back < 5 * REPLICA_TIMEOUT)
            else {
                world.sleep(REPLICA_TIMEOUT).await;
                continue;
            };
            world.sleep(there).await;
            let replica = world.replicas.lock().get(&name).cloned();
            let tip = replica.as_ref().and_then(|replica| replica.tip().borrow().clone());
            let answer = replica.zip(tip).map(|(it, tip)| question(&it, tip.finality.header()));
            world.sleep(back).await;
            match answer {
                Some(Ok(Lookup::Found(answer))) => return Ok((name, answer)),
                Some(Ok(Lookup::Pruned)) => pruned += 1,
                Some(Err(error)) if error.is_corruption() => {
                    world.check_invariants(|_| Err(error.into()))
                }
                _ => {}
            }
        }
        Err(if pruned > faults(4) { LedgerError::Pruned } else { LedgerError::NotYet })
    }

    pub async fn header_at(&self, ledger: LedgerId, height: Height) -> Answer<VerifiedHeader> {
        let read = |replica: &Replica, tip: &Header| {
            let books = replica.state();
            let ending =
                books.relay_state().epoch_changes().iter().find(|it| it.header.height == height);
            match ending.and_then(|ending| ending.signed_header.clone()) {
                _ if height > tip.height => Ok(Lookup::NotYet),
                Some(finality) => Ok(Lookup::Found(finality)),
                None => replica.store().finality(height),
            }
        };
        let (replica, finality) = self.ask_whom(ledger, read).await?;
        self.world.check_invariants(|invariants| invariants.on_final(&finality.header));
        self.renew(replica, finality).await.map_err(|it| LedgerError::Unavailable(it.to_string()))
    }

    /// Has the replica that showed a stored header sign it again, if it needs a retired key.
    async fn renew(
        &self,
        name: Name,
        mut signed: SignedHeader,
    ) -> Result<VerifiedHeader, VerifyError> {
        let is_stale =
            self.world.revised.lock().contains(&name) && signed.verify(&REVISED).is_err();
        let replica = self.world.replicas.lock().get(&name).filter(|_| is_stale).cloned();
        if let Some(replica) = replica {
            self.world.note("headers signed again", signed.header.height);
            replica.sign_again(vec![&mut signed]).await;
        }
        verify(&signed)
    }

    pub async fn consistency(&self, lane: Lane, old: u64, new: u64) -> Answer<ConsistencyProof> {
        self.ask(lane.source, |replica, tip| match is_sealed(tip, lane, new) {
            true => replica.store().consistency(lane.destination, old, new),
            false => Ok(Lookup::NotYet),
        })
        .await
    }

    /// Reads messages from a lane. It often returns fewer than requested, as if they were large.
    pub async fn read(
        &self,
        lane: Lane,
        range: Range<Sequence>,
        head: TreeHead,
    ) -> Option<BatchWithProof> {
        let bytes = self.world.rng.one_of([1000, 100_000, 100_000]);
        let read = |replica: &Replica, tip: &Header| match is_sealed(tip, lane, head.size) {
            true => {
                replica.store().read_messages(lane.destination, range.clone(), head.size, bytes)
            }
            false => Ok(Lookup::NotYet),
        };
        self.ask(lane.source, read).await.ok().filter(|excerpt| excerpt.verify(&head).is_ok())
    }

    /// Extends a committee history with its source's newest handovers. This believes one replica,
    /// where the product needs f + 1, so that the signing rules alone must withstand a Byzantine
    /// replica.
    pub async fn read_roster(&self, mut roster: CommitteeHistory) -> Answer<CommitteeHistory> {
        let read = |replica: &Replica, tip: &Header| {
            let (mut handovers, books) = (Handovers::default(), replica.state());
            if books.header().height > tip.height {
                return Ok(Lookup::NotYet);
            }
            if let Some(start) = books.relay_state().recoveries().last() {
                let stored = replica.store().finality(start.header.height)?.found();
                let (recovery, finality) =
                    (start.recovery.clone(), start.signed_header.clone().or(stored));
                handovers.recoveries.extend(
                    finality.map(|finality| RecoveryProof { recovery, signed_header: finality }),
                );
            }
            handovers
                .changes
                .extend(books.relay_state().changes_through(books.relay_state().era()).cloned());
            for ending in books.relay_state().epoch_changes() {
                self.world.check_invariants(|invariants| invariants.on_final(&ending.header));
                let stored = replica.store().finality(ending.header.height)?.found();
                let finality = ending.signed_header.clone().or(stored);
                match (ending.handover(), finality.as_ref().map(verify)) {
                    (Some(handover), _) => handovers.certified.push(handover),
                    (None, Some(Ok(finality))) => {
                        let next = ending.next().clone();
                        handovers.awaited.push(AwaitedHandover { finality, next });
                    }
                    (None, _) => {}
                }
            }
            Ok(Lookup::Found(handovers))
        };
        let (replica, mut handovers) = self.ask_whom(roster.source(), read).await?;
        for awaited in &mut handovers.awaited {
            if let Ok(renewed) = self.renew(replica, awaited.finality.proof().clone()).await {
                awaited.finality = renewed;
            }
        }
        private_handover::reveal(&self.world, (replica, self.me), &mut handovers);
        roster.update(handovers);
        Ok(roster)
    }
}

/// Accepts retired keys too, so that a validator's signing rules alone must refuse them.
fn verify(signed: &SignedHeader) -> Result<VerifiedHeader, VerifyError> {
    signed.verify(&JOINED).or_else(|_| signed.verify(&REVISED))
}

fn is_sealed(tip: &Header, lane: Lane, size: u64) -> bool {
    tip.outbound.get(lane.destination.index()).is_some_and(|head| size <= head.size)
}

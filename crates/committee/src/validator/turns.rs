//! When a validator collects, and what it does with what it finds.
//!
//! Two seats collect at a time, for a turn of many heights. Two more join in after each timeout in which
//! none before them serves a certificate, or a handover's certificate has not reached its source.
//! Nothing depends on validators agreeing whose turn it is: a certificate proves itself.

use std::{io, sync::Arc, time::Duration};

use tidewater_proof::{Encode, Height, LedgerId, Seat, Submission};
use tidewater_wire::{Dialer, ValidatorInfo};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::Node;
use crate::{Finding, Follower, Pace, Signer, follow, follower::BEAT};

/// A turn's length, in heights of the ordering ledger: a minute or two, since a turn costs a connection to each member.
const TURN: u64 = 4096;
const AT_A_TIME: usize = 2;
/// Long enough for a handover to become final: each collector that joins costs a crowded network more.
pub(super) const TIMEOUT: Duration = Duration::from_secs(2);

/// How many timeouts must pass before `seat` collects.
fn rank(seat: Seat, seats: usize, height: Height) -> u32 {
    let first = (height.0 / TURN) as usize % seats * AT_A_TIME % seats;
    ((seat.index() + seats - first) % seats / AT_A_TIME) as u32
}

/// This validator's rank in the oldest committee that still has work to do for `source`.
fn rank_for(signer: &Signer, source: LedgerId, height: Height) -> Option<u32> {
    let (_, committee) = signer.roster(source)?.serving().next()?;
    Some(rank(committee.seat_of(&signer.public_key())?, committee.len(), height))
}

/// Whom this validator stands by for. Nobody, if so many are ahead of it that one must be honest.
pub(super) fn ahead_of(signer: &Signer, ordering: LedgerId) -> Option<Vec<ValidatorInfo>> {
    let height = signer.newest(ordering).map(|newest| newest.height).unwrap_or_default();
    let own = rank_for(signer, ordering, height)?;
    let (epoch, committee) = signer.roster(ordering)?.serving().next()?;
    let validators = signer.roster(ordering)?.validators(epoch);
    let ahead = committee.seats().filter(|&seat| rank(seat, committee.len(), height) < own);
    let ahead: Vec<_> = ahead.filter_map(|seat| validators.get(seat.index()).cloned()).collect();
    (ahead.len() <= committee.faults()).then_some(ahead)
}

/// The other seats that are first to collect: more than may be faulty.
pub(super) fn first_in_line(signer: &Signer, ordering: LedgerId) -> Option<Vec<ValidatorInfo>> {
    let height = signer.newest(ordering).map(|newest| newest.height).unwrap_or_default();
    let (epoch, committee) = signer.roster(ordering)?.serving().next()?;
    let validators = signer.roster(ordering)?.validators(epoch);
    let is_early = |&seat: &Seat| {
        rank(seat, committee.len(), height) as usize * AT_A_TIME <= committee.faults()
    };
    let members =
        committee.seats().filter(is_early).filter_map(|seat| validators.get(seat.index()));
    Some(members.filter(|it| it.member.key != signer.public_key()).cloned().collect())
}

/// Collects whenever it should, until the disk fails.
pub(super) async fn take_turns(
    node: Arc<Node>,
    dialer: &Dialer,
    missed: watch::Receiver<u32>,
) -> io::Result<()> {
    let mut clock = interval(BEAT);
    clock.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut follower: Option<Follower> = None;
    let mut settled_at = Instant::now();
    let mut submissions = JoinSet::new();
    loop {
        let finding = async { follower.as_mut()?.next().await };
        tokio::select! {
            _ = clock.tick() => {
                if !is_due(&node, *missed.borrow(), &mut settled_at) {
                    follower = None;
                } else if follower.is_none() {
                    let (genesis, sources) = (node.genesis.clone(), node.sources.clone());
                    follower = Some(follow(genesis, dialer.clone(), sources, Pace::Paced));
                }
                while submissions.try_join_next().is_some() {}
            }
            Some(finding) = finding => match finding {
                Finding::Certified(certified) => {
                    let bytes = certified.certificate().to_bytes();
                    node.certificates.post([(certified.checkpoint(), bytes)]);
                }
                Finding::Handover(handover) => {
                    let source = node.destinations.get(handover.source().index()).cloned();
                    if let Some(source) = source {
                        let submission = Submission::Handover(handover);
                        submissions.spawn(async move { source.submit(submission).await });
                    }
                }
                Finding::Evidence(evidence) => node.dossier.keep(evidence)?,
            },
        }
    }
}

/// Whether to collect now. Notes in `settled_at` when no handover last awaited its certificate.
fn is_due(node: &Node, missed: u32, settled_at: &mut Instant) -> bool {
    let ordering = LedgerId(0);
    let due = node.voter.with_signer(|signer| {
        let height = signer.newest(ordering).map(|newest| newest.height).unwrap_or_default();
        let awaits = |source: &LedgerId| {
            signer.roster(*source).is_some_and(|roster| roster.settled() < roster.epoch())
        };
        let mut awaiting = node.genesis.ledger_ids().filter(awaits).peekable();
        if awaiting.peek().is_none() {
            *settled_at = Instant::now();
        }
        let ranks = awaiting.chain([ordering]).filter_map(|it| rank_for(signer, it, height));
        Some(TIMEOUT * ranks.min()? <= settled_at.elapsed().max(TIMEOUT * missed))
    });
    due == Some(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_seats_have_each_turn_and_every_seat_gets_one() {
        let in_turn =
            |turn| (0..40).filter(move |&seat| rank(Seat(seat), 40, Height(turn * TURN)) == 0);
        assert!((0..100).all(|turn| in_turn(turn).count() == 2));
        assert!((0..20).flat_map(in_turn).eq(0..40));
    }
}

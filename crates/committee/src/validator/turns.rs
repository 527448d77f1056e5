//! When a validator collects, and what it does with what it finds.
//!
//! Two seats collect at a time, for a turn of many heights. Two more join in after each timeout in which
//! none before them serves a certificate, or a handover's certificate has not reached its source.
//! Nothing depends on validators agreeing whose turn it is: a certificate proves itself.

use std::{io, sync::Arc};

use tidewater_proof::{Checkpoint, Committee, Encode, Height, Seat, Submission};
use tidewater_wire::{Dialer, ValidatorInfo};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::Node;
use crate::timing::TIMERS;
use crate::{Finding, Follower, Pace, Signer, follow};

/// A turn's length, in heights of the median ledger: a minute or two, since a turn costs a connection to each member.
const TURN: u64 = 4096;
const AT_A_TIME: usize = 2;
/// For how many timeouts two seats collect for a source that does not take its handover's certificate.
const LATE_TURN: u32 = 5;

/// How many timeouts must pass before `seat` collects.
fn rank(seat: Seat, seats: usize, height: Height) -> u32 {
    let first = (height.0 / TURN) as usize % seats * AT_A_TIME % seats;
    ((seat.index() + seats - first) % seats / AT_A_TIME) as u32
}

/// This validator's rank in `committee`, if it has a seat there.
fn rank_in(signer: &Signer, committee: &Committee) -> Option<u32> {
    Some(rank(committee.seat_of(&signer.public_key())?, committee.len(), signer.median_height()))
}

/// The sitting members whose rank is below `limit`.
fn ranked_below(signer: &Signer, limit: u32) -> impl Iterator<Item = ValidatorInfo> {
    let (chain, height) = (signer.chain(), signer.median_height());
    let seats = chain.sitting().seats().zip(chain.validators(chain.epoch()));
    seats
        .filter(move |(seat, _)| rank(*seat, chain.sitting().len(), height) < limit)
        .map(|(_, it)| it)
}

/// Whom this validator stands by for. Nobody, if so many are ahead of it that one must be honest.
pub(super) fn ahead_of(signer: &Signer) -> Option<Vec<ValidatorInfo>> {
    let sitting = signer.chain().sitting();
    let ahead = Vec::from_iter(ranked_below(signer, rank_in(signer, sitting)?));
    (ahead.len() <= sitting.faults()).then_some(ahead)
}

/// The other seats that are first to collect: more than may be faulty.
pub(super) fn first_in_line(signer: &Signer) -> Vec<ValidatorInfo> {
    let ranks = signer.chain().sitting().faults() / AT_A_TIME + 1;
    ranked_below(signer, ranks as u32).filter(|it| it.member.key != signer.public_key()).collect()
}

/// Collects whenever it should, until the disk fails.
pub(super) async fn take_turns(
    node: Arc<Node>,
    dialer: &Dialer,
    missed: watch::Receiver<u32>,
) -> io::Result<()> {
    let mut clock = interval(TIMERS.paced_interval);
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
                Finding::Evidence(evidence) => {
                    // A ledger's governors can invent any number of committees that equivocate.
                    let Checkpoint { epoch, committee, .. } = evidence.first.checkpoint();
                    let is_ours = |it: &mut Signer| Some(it.chain().contains(epoch, committee));
                    if node.voter.with_signer(is_ours) == Some(true) {
                        node.dossier.keep(evidence)?;
                    }
                }
            },
        }
    }
}

/// Whether to collect now. Notes in `settled_at` when no handover last awaited its certificate.
fn is_due(node: &Node, missed: u32, settled_at: &mut Instant) -> bool {
    let due = node.voter.with_signer(|signer| {
        let rosters = node.genesis.ledger_ids().filter_map(|source| signer.roster(source));
        let awaiting = rosters.filter(|roster| roster.settled() < roster.epoch());
        let outgoing = Vec::from_iter(awaiting.filter_map(|it| it.committee(it.settled())));
        if outgoing.is_empty() {
            *settled_at = Instant::now();
        }
        let timeouts = settled_at.elapsed().div_duration_f32(TIMERS.collector_failover) as u32;
        let helps_hand_over = |committee: &Committee| {
            let ranks = committee.len().div_ceil(AT_A_TIME) as u32;
            // Once all have tried, the source is at fault, and must not keep every member collecting.
            rank_in(signer, committee).is_some_and(|rank| match timeouts.checked_sub(ranks) {
                None => rank <= timeouts,
                Some(late) => rank == late / LATE_TURN % ranks,
            })
        };
        let sitting = signer.chain().sitting();
        Some(
            rank_in(signer, sitting).is_some_and(|rank| rank <= missed)
                || outgoing.into_iter().any(helps_hand_over),
        )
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

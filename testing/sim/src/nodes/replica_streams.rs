//! A replica's public streams: its newest checkpoint and its inbound lanes. The invariants are
//! checked on each new header before any node sees it.

use std::collections::VecDeque;

use tidewater_ledger_node::{Replica, SealedBlock};
use tidewater_ledger_state::{Item, LedgerEvent};
use tidewater_protocol::{
    BatchWithProof, Certificate, Height, LedgerId, Sequence, SignedHeader, Submission,
};

use super::{Caller, REPEAT};
use crate::net::{Name, Packet};

/// How many recent certificates are repeated in each update.
const RECENT: usize = 4;
/// A lane that gained more than this is a backlog, and comes without its messages.
const EXCERPT_MESSAGES: u64 = 1024;

pub async fn publish(Caller { world, me }: &Caller, replica: &Replica) {
    // Not by waiting on the tip itself: tokio wakes a `watch`'s readers in an order that no seed fixes.
    let (mut sealed, mut seen, mut repeat_at) = (replica.sealed(), Height(0), world.now());
    let (mut newest, mut lanes, mut certificates) = (None, Vec::new(), VecDeque::new());
    loop {
        tokio::select! {
            biased;
            _ = sealed.recv() => {}
            () = world.sleep(REPEAT) => {}
        }
        let Some(tip) = replica.tip().borrow().clone() else {
            // A replica that is still catching up may prune a signed header before it publishes
            // any, so that header is checked here.
            let sealed = Height(replica.store().first_unsealed().0.saturating_sub(1));
            if let Some(proof) = replica.store().finality(sealed).ok().and_then(|it| it.found()) {
                world.check_invariants(|invariants| {
                    invariants.on_tip(&proof.header, replica.store())
                });
            }
            continue;
        };
        world.check_invariants(|invariants| {
            invariants.on_tip(tip.finality.header(), replica.store())
        });
        let evidence = replica.state().relay_state().evidence().to_vec();
        world.check_invariants(|invariants| {
            evidence.iter().try_for_each(|it| invariants.on_evidence(it))
        });
        let is_repeat = repeat_at <= world.now();
        if is_repeat {
            repeat_at = world.now() + REPEAT;
        }

        let unseen = std::mem::replace(&mut seen, tip.block.height).0 + 1..=seen.0;
        if !unseen.is_empty() {
            certificates.extend(relied_on(&tip).map(|it| (seen, it.clone())));
            certificates.drain(..certificates.len().saturating_sub(RECENT));
        }
        let stored = |height| replica.store().finality(Height(height)).ok()?.found();
        let fresh = unseen.rev().map_while(stored).find(|finality| finality.header.is_checkpoint);
        let batches = newest.iter().zip(&fresh).flat_map(|(old, new)| {
            new.header.lanes().filter_map(|(to, head)| gain(replica, old, to, head.size))
        });
        let (batches, is_fresh) = (batches.collect(), fresh.is_some());
        newest = fresh.or(newest);
        if let Some(finality) = newest.clone().filter(|_| is_fresh || is_repeat) {
            world.check_invariants(|invariants| invariants.on_final(&finality.header));
            let follows = |to: Name| to.is_validator() || to.is_relayer();
            world.post(*me, follows, Packet::Checkpoint(finality, batches));
        }
        if std::mem::replace(&mut lanes, tip.inbound.clone()) != lanes || is_repeat {
            let update = Packet::Inbound(seen, lanes.clone(), certificates.clone().into());
            world.post(*me, Name::is_relayer, update);
        }
    }
}

fn gain(
    replica: &Replica,
    old: &SignedHeader,
    destination: LedgerId,
    new: u64,
) -> Option<BatchWithProof> {
    let old = old.header.outbound.get(destination.index()).map_or(0, |head| head.size);
    let range = (new - old <= EXCERPT_MESSAGES).then_some(Sequence(old)..Sequence(new))?;
    replica.store().read_messages(destination, range, new, usize::MAX).ok()?.found()
}

/// The certificates of a block that applied or followed anything.
fn relied_on(tip: &SealedBlock) -> impl Iterator<Item = &Certificate> {
    let relies =
        |entry| matches!(entry, &LedgerEvent::Applied(_) | &LedgerEvent::HandoverFollowed { .. });
    let relied = tip.executed.events.iter().any(relies);
    tip.block.items.iter().filter(move |_| relied).filter_map(|item| match item {
        Item::Submission(submission) => match &**submission {
            Submission::Delivery(delivery) => Some(&delivery.certificate),
            Submission::Handover(handover) => Some(&handover.certificate),
            _ => None,
        },
        Item::Transaction(_) => None,
    })
}

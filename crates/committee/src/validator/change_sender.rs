//! Submits the decided changes of committee to every ledger, until that ledger has carried them out.
//!
//! Each ledger is served on its own, so one that is dead or hostile delays no other. Members start in
//! the order of their seats, so a ledger that works hears from only a few.

use futures::future::join_all;
use tidewater_proof::{Epoch, Submission};
use tidewater_wire::{Destination, Relayed};
use tokio::time::sleep;

use super::Node;
use crate::timing::TIMERS;

pub(super) async fn send_changes(node: &Node) {
    join_all(node.destinations.iter().map(|ledger| send_to(node, &**ledger))).await;
}

async fn send_to(node: &Node, ledger: &dyn Destination) {
    // The ledger has said that it carried out the changes before this epoch.
    let mut confirmed = Epoch(0);
    let (mut pause, mut last) = (TIMERS.first_change_retry, None);
    loop {
        let due = node.voter.with_signer(|signer| {
            let change = signer.change_due(ledger.ledger(), confirmed)?.clone();
            let seat = change.proposal.next.seat_of(&signer.public_key());
            Some((seat.map_or(change.proposal.next.len(), |it| it.index()), change))
        });
        let Some((rank, change)) = due else {
            sleep(TIMERS.first_change_retry).await;
            continue;
        };
        let epoch = change.proposal.epoch;
        if last.replace(epoch) != Some(epoch) {
            pause = TIMERS.first_change_retry;
            sleep(TIMERS.change_stagger * rank as u32).await;
        } else if ledger.submit(Submission::CommitteeChange(change)).await == Relayed::Redundant {
            confirmed = epoch.next();
        } else {
            sleep(pause).await;
            pause = (2 * pause).min(TIMERS.last_change_retry);
        }
    }
}

//! Submits the decided changes of committee to every ledger, until that ledger has carried them out.
//! Each ledger is served on its own, so one that is dead or hostile delays no other.

use std::time::Duration;

use futures::future::join_all;
use tidewater_proof::{Epoch, Submission};
use tidewater_wire::{Destination, Relayed};
use tokio::time::sleep;

use super::Node;

const RETRY: Duration = Duration::from_millis(250);

pub(super) async fn send_changes(node: &Node) {
    join_all(node.destinations.iter().map(|ledger| send_to(node, &**ledger))).await;
}

async fn send_to(node: &Node, ledger: &dyn Destination) {
    let mut from = Epoch(0);
    loop {
        let change = node.voter.with_roster(tidewater_proof::LedgerId(0), |it| {
            it.changes().find(|it| it.proposal.epoch >= from).cloned()
        });
        match change.flatten() {
            Some(change)
                if ledger.submit(Submission::CommitteeChange(change.clone())).await
                    == Relayed::Redundant =>
            {
                from = change.proposal.epoch.next();
            }
            _ => sleep(RETRY).await,
        }
    }
}

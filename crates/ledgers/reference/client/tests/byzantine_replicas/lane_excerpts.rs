//! A reconciliation that reads only its own lane's part of the other ledger's blocks.

use futures::future::join_all;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::{Item, Loss};
use tidewater_net::Dialer;
use tidewater_protocol::{Era, Lane, LedgerId, Sequence};

use crate::{network::TestNetwork, replica::Behaviour};

/// How many payments each of several clients finds in a lost history of one, and whether it says
/// that those are all. Each client chooses the replicas that it asks first at random.
async fn lost_payments(behaviour: Behaviour) -> Vec<Result<(usize, bool), Error>> {
    let network = TestNetwork::start(behaviour);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    network.deliver_from(&network.chains[0]);
    network.chains[1].finalize(Vec::new());
    let lane = Lane { source: LedgerId(1), destination: LedgerId(0) };
    let loss = Loss { backup_era: Era(0), sent: Sequence(0), new_era: Era(1) };
    let committees = [network.file.genesis().committee.clone()];
    let read = async |_| {
        let client = Client::new(&network.file, &Dialer::anonymous());
        let history = client.lost_history(lane, loss, &committees).await?;
        Ok((history.bodies.len(), history.order.has_all_sends))
    };
    join_all((0..16).map(read)).await
}

#[tokio::test]
async fn one_replica_cannot_hide_a_lost_payment_by_leaving_out_its_event() {
    assert_eq!(lost_payments(Behaviour::HidesEvents(1)).await, vec![Ok((1, true)); 16]);
}

#[tokio::test]
async fn one_replica_cannot_hide_a_lost_payment_by_leaving_out_its_delivery() {
    assert_eq!(lost_payments(Behaviour::HidesDeliveries).await, vec![Ok((1, true)); 16]);
}

#[tokio::test]
async fn a_gap_between_two_signed_cursors_is_cannot_tell_even_if_every_replica_shows_it() {
    for found in lost_payments(Behaviour::HidesEvents(4)).await {
        let is_gap = |why: &str| why.contains("applied messages that it does not show");
        assert!(
            matches!(&found, Err(Error::Ledger(LedgerError::Unavailable(why))) if is_gap(why)),
            "{found:?}"
        );
    }
}

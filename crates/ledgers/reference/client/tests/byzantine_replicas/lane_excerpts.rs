//! A succession that reads only its own lane's part of the other ledger's blocks.

use futures::future::join_all;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::Item;
use tidewater_net::Dialer;
use tidewater_protocol::{Lane, LedgerId, Sequence};

use crate::{network::TestNetwork, replica::Behaviour};

/// The payments that each of several clients finds in a history of one. Each client chooses the
/// replicas that it asks first at random.
async fn lost_payments(behaviour: Behaviour) -> Vec<Result<Vec<Sequence>, Error>> {
    let network = TestNetwork::start(behaviour);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    network.deliver_from(&network.chains[0]);
    network.chains[1].finalize(Vec::new());
    let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
    let committees = [network.file.genesis().committee.clone()];
    let read = async |_| {
        let client = Client::new(&network.file, &Dialer::anonymous());
        let applied = client.applied_payments(lane, Sequence(0), &committees).await?;
        Ok(Vec::from_iter(applied.sequences()))
    };
    join_all((0..16).map(read)).await
}

#[tokio::test]
async fn one_replica_cannot_hide_a_lost_payment_by_leaving_out_its_event() {
    assert_eq!(lost_payments(Behaviour::HidesEvents(1)).await, vec![Ok(vec![Sequence(0)]); 16]);
}

#[tokio::test]
async fn one_replica_cannot_hide_a_lost_payment_by_leaving_out_its_delivery() {
    assert_eq!(lost_payments(Behaviour::HidesDeliveries).await, vec![Ok(vec![Sequence(0)]); 16]);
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

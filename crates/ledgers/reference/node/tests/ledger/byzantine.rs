//! Tests of a ledger with one Byzantine replica out of four. Time is simulated.

use tidewater_ledger_node::hooks::leader_of;
use tidewater_ledger_node::hooks::message::{Frame, PeerRequest};
use tidewater_ledger_state::{Block, Item, Transaction};
use tidewater_protocol::{Deadline, Decode, Lane, LimitChange, LimitOrder, Submission};
use tidewater_server::Reputation;

use crate::cluster::{Cluster, HERE, THERE, run_test};

const BYZANTINE: u16 = 3;

/// The number of messages that the ledger has sent, according to its newest sealed header.
fn sent(cluster: &Cluster) -> u64 {
    cluster.replica(0).tip().borrow().as_ref().unwrap().finality.header().outbound[1].size
}

/// A copy of `transaction` with another nonce, which invalidates its signature.
fn forged(transaction: &Transaction, nonce: u64) -> Transaction {
    let mut bytes = transaction.bytes().to_vec();
    bytes[10..18].copy_from_slice(&nonce.to_be_bytes());
    Transaction::from_bytes(bytes.into()).unwrap()
}

#[test]
fn badly_signed_transactions_in_a_leaders_blocks_never_count_and_hold_up_nothing() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let model = cluster.transfer();
        // The forgeries have the nonces that the payer uses next.
        let forgeries = (3..63).map(|nonce| forged(&model, nonce)).chain([model.clone()]);
        let forgeries = Vec::from_iter(forgeries.map(Item::from));
        cluster.edit(BYZANTINE, move |block, _| block.items = forgeries.clone());
        for _ in 0..4 {
            cluster.pay_through(0).await;
        }
        cluster.sleep(2000).await;
        assert_eq!(sent(cluster), 6);
        assert!((0..4).all(|index| cluster.replica(index).pending() == 0));
    });
}

/// The Byzantine replica keeps sending new recovery nonces. Its blocks hold no transaction, and
/// request a checkpoint only if `cuts`.
async fn a_payment_is_checkpointed_despite_a_byzantine_leader(cluster: &mut Cluster, cuts: bool) {
    cluster.pay_through(0).await;
    cluster.edit(BYZANTINE, move |block, _| {
        (block.checkpoint_requested, block.items) = (cuts, Vec::new())
    });
    cluster.tamper(|from, _, frame| match frame {
        Frame::Request(_, PeerRequest::Status(None)) if from == BYZANTINE => None,
        _ => Some(frame),
    });
    let mut sealed = cluster.replica(0).sealed();
    for nonce in 0..2000 {
        cluster.inject(BYZANTINE, &Frame::Request(0, PeerRequest::Status(Some(nonce))));
        if nonce == 500 {
            let transfer = cluster.transfer();
            cluster.replica(0).submit(vec![transfer]).await;
        }
        cluster.sleep(1).await;
        while let Ok(tip) = sealed.try_recv() {
            let header = tip.finality.header();
            if header.is_checkpoint && header.outbound[1].size == 2 {
                return;
            }
        }
    }
    panic!("no checkpoint covers the payment, and {} messages are sent", sent(cluster));
}

#[test]
fn a_byzantine_leader_that_requests_every_checkpoint_cannot_censor_transactions() {
    run_test(async |cluster| {
        a_payment_is_checkpointed_despite_a_byzantine_leader(cluster, true).await
    });
}

#[test]
fn a_leader_that_never_requests_a_checkpoint_cannot_stop_checkpoints() {
    run_test(async |cluster| {
        a_payment_is_checkpointed_despite_a_byzantine_leader(cluster, false).await
    });
}

#[test]
fn a_leader_that_holds_time_still_stops_no_inbound_lane() {
    for byzantine in 0..4 {
        run_test(async |cluster| {
            cluster.pay_through(0).await;
            cluster.edit(byzantine, |block, parent_time_ms| block.time_ms = parent_time_ms);
            cluster.sleep(10 * tidewater_protocol::testing::MAX_CLOCK_SKEW_MS).await;
            let mut source = cluster.network.source(THERE);
            source.send(HERE, b"not a body, so refused");
            source.header.time_ms = cluster.now_ms();
            let checkpoint = source.cut().checkpoint();
            let delivery = Submission::Delivery(source.delivery(&checkpoint, HERE, 0..1));
            for index in 0..4 {
                cluster.replica(index).relay(delivery.clone(), &mut Reputation::Good).await;
            }
            cluster.sleep(1000).await;
            assert_eq!(cluster.replica(1).state().header().applied[1].size, 1);
        });
    }
}

#[test]
fn a_leader_that_omits_recovery_nonces_cannot_keep_a_replica_from_rejoining() {
    for byzantine in [0, 2, 3] {
        run_test(async |cluster| {
            cluster.pay_through(0).await;
            cluster.edit(byzantine, |block, _| block.recovery_nonces.clear());
            cluster.crash(1).await;
            cluster.start(1).await;
            cluster.sleep(1000).await;
            assert!(cluster.replica(1).tip().borrow().is_some());
        });
    }
}

#[test]
fn a_block_under_the_rules_without_windows_gets_no_vote() {
    run_test(async |cluster| {
        cluster.edit(BYZANTINE, |block, _| block.predates_windows = true);
        cluster.pay_through(0).await;
        let mut sealed = cluster.replica(0).sealed();
        for _ in 0..8 {
            assert!(!sealed.recv().await.unwrap().block.predates_windows);
        }
    });
}

#[test]
fn a_block_with_an_order_that_never_expires_gets_no_vote() {
    for deadline in [Deadline::NONE, Deadline::LATEST] {
        run_test(async |cluster| {
            let lane = Lane { source: THERE, destination: HERE };
            let order = LimitOrder { deadline, ..LimitOrder::new(lane, 0, LimitChange::Pause) };
            let item = Item::from(Submission::LimitOrder(order));
            assert_eq!(becomes_final(cluster, item).await, deadline != Deadline::NONE);
        });
    }
}

#[test]
fn a_block_with_a_reserved_nonce_gets_no_vote() {
    let first_reserved = (1 << 52) + (1 << 40);
    for nonce in [first_reserved - 1, first_reserved] {
        run_test(async |cluster| {
            let item = Item::from(cluster.transfer_under(nonce, Default::default()));
            assert_eq!(becomes_final(cluster, item).await, nonce < first_reserved);
        });
    }
}

/// Whether a block with `item` becomes final if one leader adds it to its proposals.
async fn becomes_final(cluster: &mut Cluster, item: Item) -> bool {
    let added = item.clone();
    cluster.edit(3, move |block, _| block.items.push(added.clone()));
    let mut sealed = cluster.replica(0).sealed();
    for _ in 0..16 {
        if sealed.recv().await.unwrap().block.items.contains(&item) {
            return true;
        }
    }
    false
}

#[test]
fn a_block_without_a_seed_gets_no_vote() {
    run_test(async |cluster| {
        cluster.edit(BYZANTINE, |block, _| block.seed = None);
        cluster.pay_through(0).await;
        let (mut sealed, mut seeds) = (cluster.replica(0).sealed(), Vec::new());
        for _ in 0..8 {
            let seed = sealed.recv().await.unwrap().block.seed;
            assert!(seed.is_some() && !seeds.contains(&seed));
            seeds.push(seed);
        }
    });
}

#[test]
fn a_block_with_a_later_eras_nonce_gets_no_vote() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let early = Item::from(cluster.transfer_under((1 << 52) + (1 << 40), Default::default()));
        let (item, (proposed, proposals)) = (early.clone(), std::sync::mpsc::channel());
        cluster.edit(BYZANTINE, move |block, _| {
            block.items.push(item.clone());
            _ = proposed.send(());
        });
        let mut sealed = cluster.replica(0).sealed();
        while proposals.try_recv().is_err() {
            assert!(!sealed.recv().await.unwrap().block.items.contains(&early));
        }
        for _ in 0..8 {
            assert!(!sealed.recv().await.unwrap().block.items.contains(&early));
        }
        cluster.pay_through(0).await;
    });
}

#[test]
fn a_block_whose_whole_encoding_is_too_large_gets_no_vote() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let mut source = cluster.network.source(THERE);
        (0..25).for_each(|_| _ = source.send(HERE, &[0; 1 << 20]));
        let checkpoint = source.cut().checkpoint();
        let deliveries = (0..25).map(|it| source.delivery(&checkpoint, HERE, it..it + 1));
        let items = Vec::from_iter(deliveries.map(|it| Item::from(Submission::Delivery(it))));
        cluster.edit(BYZANTINE, move |block: &mut Block, _| block.items = items.clone());
        let mut sealed = cluster.replica(0).sealed();
        for _ in 0..8 {
            assert_ne!(leader_of(sealed.recv().await.unwrap().block.view, 4), BYZANTINE);
        }
        cluster.pay_through(0).await;
    });
}

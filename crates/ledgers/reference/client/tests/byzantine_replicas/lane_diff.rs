//! The comparison of a destination's lane with its source's, which governors make before a recovery.

use tidewater_ledger_client::{Client, DiffScope, Worth};
use tidewater_ledger_state::Item;
use tidewater_net::Dialer;
use tidewater_protocol::{BatchWithProof, Delivery, Era, LedgerId, Sequence, Submission, testing};

use crate::{network::TestNetwork, replica::Behaviour};

#[tokio::test]
async fn a_leaders_copies_of_a_forged_delivery_with_another_era_do_not_make_the_lane_resume_late() {
    let network = TestNetwork::start(Behaviour::Honest);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    let forged = network.other_history(vec![network.transfer(1, 0, 2, 9)]);
    let checkpoint = forged.tip().header.checkpoint();
    let applied = Delivery {
        certificate: testing::certify(&checkpoint, &network.file.genesis().committee),
        batch: BatchWithProof::build(&forged.tree(), forged.run(0, 1), 1).expect("held"),
    };
    let mut copy = applied.clone();
    copy.certificate.checkpoint.era = Era(1);
    let block = [copy.clone(), applied, copy].map(|it| Submission::Delivery(it).into());
    network.chains[1].finalize(block.into());

    let client = Client::new(&network.file, &Dialer::anonymous());
    let lane = &client.diff_lanes(LedgerId(1), &[LedgerId(0)]).await.expect("an answer")[0];
    assert_eq!(Vec::from_iter(lane.differences.listed().keys()), [&Sequence(0)]);
    let pages = client.resumption(lane, &network.chains[0].tip().header).await.expect("an answer");
    assert_eq!((pages[0].from.size, pages[0].reopened.len()), (0, 1));
}

#[tokio::test]
async fn the_comparison_begins_again_after_a_block_that_no_replica_can_prove() {
    let network = TestNetwork::start(Behaviour::Skipped(2));
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    let forged = network.other_history(vec![network.transfer(1, 0, 2, 9)]);
    let checkpoint = forged.tip().header.checkpoint();
    let applied = Delivery {
        certificate: testing::certify(&checkpoint, &network.file.genesis().committee),
        batch: BatchWithProof::build(&forged.tree(), forged.run(0, 1), 1).expect("held"),
    };
    for _ in 0..3 {
        network.chains[1].finalize(Vec::new());
    }
    network.chains[1].finalize(vec![Submission::Delivery(applied).into()]);

    let client = Client::new(&network.file, &Dialer::anonymous());
    let lane = &client.diff_lanes(LedgerId(1), &[LedgerId(0)]).await.expect("an answer")[0];
    assert_eq!(Vec::from_iter(lane.differences.listed().keys()), [&Sequence(0)]);
}

#[tokio::test]
async fn a_forgery_is_found_before_a_block_that_no_replica_can_prove() {
    let network = TestNetwork::start(Behaviour::Skipped(4));
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    network.deliver_from(&network.other_history(vec![network.transfer(1, 0, 2, 9)]));
    (0..5).for_each(|_| network.chains[1].finalize(Vec::new()));

    let client = Client::new(&network.file, &Dialer::anonymous());
    let lane = &client.diff_lanes(LedgerId(1), &[LedgerId(0)]).await.expect("an answer")[0];
    assert_eq!(
        (Vec::from_iter(lane.differences.listed().keys()), lane.compared),
        (vec![&Sequence(0)], 1)
    );
}

#[tokio::test]
async fn a_forgery_is_found_in_a_block_that_only_a_distant_replica_has() {
    let network = TestNetwork::start(Behaviour::Forgetful);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    network.deliver_from(&network.other_history(vec![network.transfer(1, 0, 2, 9)]));
    network.chains[1].finalize(Vec::new());

    let client = Client::new(&network.file, &Dialer::anonymous());
    let lane = &client.diff_lanes(LedgerId(1), &[LedgerId(0)]).await.expect("an answer")[0];
    assert_eq!(Vec::from_iter(lane.differences.listed().keys()), [&Sequence(0)]);
}

#[tokio::test]
async fn old_blocks_are_read_only_from_the_first_forgery_on() {
    let network = TestNetwork::start(Behaviour::Honest);
    network.chains[0].finalize(vec![Item::Transaction(network.transfer(1, 0, 2, 5))]);
    (0..20).for_each(|_| network.chains[1].finalize(Vec::new()));
    network.deliver_from(&network.other_history(vec![network.transfer(1, 0, 2, 9)]));
    (1..20).for_each(|hour| network.chains[1].finalize_at(hour * 3_600_000, Vec::new()));
    // No replica can prove this block, so a reading that needed it would never end.
    network.chains[1].history.send_modify(|history| history[2].0.signatures.clear());

    let client = Client::new(&network.file, &Dialer::anonymous());
    let lane = &client.diff_lanes(LedgerId(1), &[LedgerId(0)]).await.expect("an answer")[0];
    assert_eq!(
        (Vec::from_iter(lane.differences.listed().keys()), lane.compared),
        (vec![&Sequence(0)], 1)
    );
}

#[tokio::test]
async fn the_comparison_begins_again_if_its_blocks_are_pruned_meanwhile() {
    // The search for the first block to read asks for block 5. The reading asks for the items of block 2.
    for behaviour in [Behaviour::PrunesAt(5, false), Behaviour::PrunesAt(2, true)] {
        let network = TestNetwork::start(behaviour);
        network.deliver_from(&network.other_history(vec![network.transfer(1, 0, 2, 9)]));
        (1..7).for_each(|hour| network.chains[1].finalize_at(hour * 3_600_000, Vec::new()));

        let client = Client::new(&network.file, &Dialer::anonymous());
        let lane = &client.diff_lanes(LedgerId(1), &[LedgerId(0)]).await.expect("an answer")[0];
        assert_eq!((lane.applied, lane.compared), (1, 0));
    }
}

#[tokio::test]
async fn many_forgeries_are_listed_in_pages_and_valued_in_full() {
    let network = TestNetwork::start(Behaviour::Honest);
    let sent = (0..30).map(|nonce| Item::Transaction(network.transfer(1, nonce, 2, 1)));
    network.chains[0].finalize(sent.collect());
    let forged = (0..40).map(|nonce| network.transfer(1, nonce, 2, 2));
    network.deliver_from(&network.other_history(forged.collect()));

    let client = Client::new(&network.file, &Dialer::anonymous());
    let (mut next, mut listed) = (Some(Sequence(0)), Vec::new());
    while let Some(first) = next {
        let scope = DiffScope { first, listed_bytes: 8 << 10, is_for_adoption: false };
        let lanes = client.diff_lanes_within(LedgerId(1), &[LedgerId(0)], scope).await;
        let page = &lanes.expect("an answer")[0].differences;
        let (left, count) = (40 - first.0, page.listed().len() as u64);
        assert!(count <= 8, "{count} forgeries are in memory");
        assert_eq!(count + page.unlisted().map_or(0, |it| it.count), left);
        let worth =
            Worth { forged: 2 * u128::from(left), displaced: left.saturating_sub(10).into() };
        assert_eq!(Vec::from_iter(page.worth().into_values()), [worth]);
        listed.extend(page.listed().keys().map(|it| it.0));
        next = page.unlisted().map(|it| it.first);
    }
    assert_eq!(listed, Vec::from_iter(0..40));
}

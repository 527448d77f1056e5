//! Tests of leader rotation, and of skipping dead or slow leaders. Time is simulated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::channel;

use commonware_codec::{DecodeExt, Encode as _};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Notarize, Proposal, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::sha256;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::message::Frame;
use tidewater_ledger_node::hooks::{Channel, SigningScheme, leader_of};
use tidewater_ledger_state::Block;
use tidewater_protocol::testing::replica_key;

use crate::cluster::{Cluster, HERE, run_test};

/// Keeps the ledger busy for `ms`. Returns the leader and time of each checkpoint that replica 1
/// publishes.
async fn load(cluster: &mut Cluster, ms: u64) -> Vec<(u16, u64)> {
    let (mut sealed, end_ms) = (cluster.replica(1).sealed(), cluster.now_ms() + ms);
    let mut checkpoints = Vec::new();
    while cluster.now_ms() < end_ms {
        let transfer = cluster.transfer();
        cluster.submit(&transfer);
        cluster.sleep(10).await;
        let blocks = std::iter::from_fn(|| sealed.try_recv().ok())
            .filter(|it| it.block.checkpoint_requested);
        checkpoints.extend(blocks.map(|it| (leader_of(it.block.view, 4), cluster.now_ms())));
    }
    checkpoints
}

/// Asserts that nine ticks in ten have a checkpoint, for `ms`. Returns the leaders of those blocks.
async fn keeps_pace(cluster: &mut Cluster, ms: u64) -> BTreeSet<u16> {
    let checkpoints = load(cluster, ms).await;
    let ticks = (ms / cluster.replica(1).config().checkpoint_ms) as usize;
    assert!(checkpoints.len() * 10 >= ticks * 9, "{} of {ticks}", checkpoints.len());
    checkpoints.into_iter().map(|(leader, _)| leader).collect()
}

#[test]
fn every_replica_leads_in_turn_and_none_is_skipped_for_a_silence() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        load(cluster, 500).await;
        cluster.sleep(3000).await;
        assert_eq!(keeps_pace(cluster, 1000).await, [0, 1, 2, 3].into());
    });
}

#[test]
fn a_dead_leader_is_replaced_within_a_third_of_a_second_and_loses_its_later_turns() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        load(cluster, 500).await;
        let died_ms = cluster.now_ms();
        cluster.crash(0).await;
        let times = load(cluster, 1000).await.into_iter().map(|(_, time_ms)| time_ms);
        let times = Vec::from_iter([died_ms].into_iter().chain(times).chain([cluster.now_ms()]));
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 333), "{times:?}");
        assert_eq!(keeps_pace(cluster, 2000).await, [1, 2, 3].into());
    });
}

#[test]
fn a_leader_behind_slow_links_loses_its_turns_and_gets_them_back_when_they_heal() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.delay(|from, to| if from == 0 || to == 0 { 60 } else { 0 });
        load(cluster, 1500).await;
        assert_eq!(keeps_pace(cluster, 2000).await, [1, 2, 3].into());
        cluster.delay(|_, _| 0);
        cluster.sleep(20_000).await;
        assert_eq!(keeps_pace(cluster, 1000).await, [0, 1, 2, 3].into());
    });
}

#[test]
fn replicas_300_ms_apart_all_lead_and_checkpoint_in_every_round_trip() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.delay(|from, to| if from / 2 == to / 2 { 0 } else { 150 });
        load(cluster, 4000).await;
        // One leader may have failed while the timeout grew. No other fails, and that one leads
        // again.
        let skipped = cluster.replica(1).skipped_leaders();
        let checkpoints = load(cluster, 3000).await;
        assert!(checkpoints.len() >= 9, "{checkpoints:?}");
        assert!(cluster.replica(1).skipped_leaders().iter().all(|it| skipped.contains(it)));
        load(cluster, 8000).await;
        let checkpoints = load(cluster, 3000).await;
        let is_in_turn = checkpoints.windows(2).all(|pair| pair[1].0 == (pair[0].0 + 1) % 4);
        assert!(checkpoints.len() >= 9 && is_in_turn, "{checkpoints:?}");
        cluster.sleep(20_000).await;
        assert!((0..4).all(|index| cluster.replica(index).skipped_leaders().is_empty()));
    });
}

#[test]
fn a_transaction_that_one_replica_holds_is_final_within_a_second() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        for index in 0..4 {
            let transfer = cluster.transfer();
            cluster.replica(index).submit(vec![transfer]).await;
            cluster.sleep(1000).await;
            let tip = cluster.replica(1).tip().borrow().clone().unwrap();
            assert_eq!(tip.finality.header().outbound[1].size, 2 + index as u64);
        }
    });
}

#[test]
fn a_replica_that_lost_its_disk_approves_no_second_block_where_leaders_tried_to_run_ahead_with_it()
{
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.sleep(500).await;
        let mut sealed = cluster.replica(3).sealed();
        while leader_of(sealed.recv().await.unwrap().block.view + 1, 4) != 0 {}
        let (cast, approvals) = channel();
        let watch = move |from, to, frame: &Frame| {
            if let (3, 1, Frame::Engine(Channel::Votes, vote)) = (from, to, frame)
                && let Ok(Vote::<Scheme, sha256::Digest>::Notarize(it)) = Vote::decode(vote.clone())
            {
                cast.send((it.view().get(), it.proposal.payload)).unwrap();
            }
        };
        // The leaders show replica 3 a separate chain, of which the other replicas receive only the
        // votes.
        let its_watch = watch.clone();
        cluster.tamper(move |from, to, frame| {
            its_watch(from, to, &frame);
            (to != 3).then_some(frame)
        });
        let mut block = Block::clone(&cluster.replica(3).tip().borrow().as_ref().unwrap().block);
        for _ in 0..40 {
            let (parent, height, view) = (block.digest(), block.height.next(), block.view + 1);
            block = Block {
                parent,
                height,
                view,
                time_ms: block.time_ms,
                seed: block.seed,
                ..Block::default()
            };
            let leader = leader_of(view, 4);
            let signer = SigningScheme::new(&cluster.config, &replica_key(HERE, leader)).unwrap();
            let round = Round::new(Epoch::zero(), View::new(view));
            let proposal =
                Proposal::new(round, View::new(view - 1), sha256::Digest(block.digest().0));
            let vote = Vote::Notarize(Notarize::sign(signer.scheme(), proposal).unwrap());
            cluster.send(leader, 3, &Frame::Block(block.clone().into()));
            cluster.send(leader, 3, &Frame::Engine(Channel::Votes, vote.encode()));
            cluster.sleep(2).await;
        }
        cluster.sleep(200).await;
        cluster.crash(3).await;
        let first_life = BTreeMap::from_iter(approvals.try_iter());
        assert_eq!(Vec::from_iter(first_life.keys()), [&(block.view - 39)]);

        cluster.wipe(3);
        cluster.tamper(move |from, to, frame| {
            watch(from, to, &frame);
            Some(frame)
        });
        cluster.start(3).await;
        cluster.sleep(15_000).await;
        let second_life = Vec::from_iter(approvals.try_iter());
        assert!(!second_life.is_empty());
        assert!(second_life.iter().all(|(view, _)| !first_life.contains_key(view)));
    });
}

//! Tests of leader rotation, and of skipping dead or slow leaders. Time is simulated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::channel;

use commonware_codec::{DecodeExt, Encode as _};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Notarize, Proposal, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::sha256;
use tidewater_ledger_node::message::Frame;
use tidewater_ledger_node::{Channel, SigningScheme, leader_of};
use tidewater_ledger_state::Block;
use tidewater_protocol::testing::replica_key;

use crate::cluster::{HERE, Rig, play};

/// Keeps the ledger busy for `ms`. Returns the leader and time of each checkpoint that replica 1
/// publishes.
async fn load(rig: &mut Rig, ms: u64) -> Vec<(u16, u64)> {
    let (mut sealed, end_ms) = (rig.replica(1).sealed(), rig.now_ms() + ms);
    let mut checkpoints = Vec::new();
    while rig.now_ms() < end_ms {
        let transfer = rig.transfer();
        rig.submit(&transfer);
        rig.sleep(10).await;
        let blocks = std::iter::from_fn(|| sealed.try_recv().ok())
            .filter(|it| it.block.checkpoint_requested);
        checkpoints.extend(blocks.map(|it| (leader_of(it.block.view, 4), rig.now_ms())));
    }
    checkpoints
}

/// Asserts that nine ticks in ten have a checkpoint, for `ms`. Returns the leaders of those blocks.
async fn keeps_pace(rig: &mut Rig, ms: u64) -> BTreeSet<u16> {
    let checkpoints = load(rig, ms).await;
    let ticks = (ms / rig.replica(1).charter().checkpoint_ms) as usize;
    assert!(checkpoints.len() * 10 >= ticks * 9, "{} of {ticks}", checkpoints.len());
    checkpoints.into_iter().map(|(leader, _)| leader).collect()
}

#[test]
fn every_replica_leads_in_turn_and_none_is_skipped_for_a_silence() {
    play(async |rig| {
        rig.pay_through(0).await;
        load(rig, 500).await;
        rig.sleep(3000).await;
        assert_eq!(keeps_pace(rig, 1000).await, [0, 1, 2, 3].into());
    });
}

#[test]
fn a_dead_leader_is_replaced_within_a_third_of_a_second_and_loses_its_later_turns() {
    play(async |rig| {
        rig.pay_through(0).await;
        load(rig, 500).await;
        let died_ms = rig.now_ms();
        rig.crash(0).await;
        let times = load(rig, 1000).await.into_iter().map(|(_, time_ms)| time_ms);
        let times = Vec::from_iter([died_ms].into_iter().chain(times).chain([rig.now_ms()]));
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 333), "{times:?}");
        assert_eq!(keeps_pace(rig, 2000).await, [1, 2, 3].into());
    });
}

#[test]
fn a_leader_behind_slow_links_loses_its_turns_and_gets_them_back_when_they_heal() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.delay(|from, to| if from == 0 || to == 0 { 60 } else { 0 });
        load(rig, 1500).await;
        assert_eq!(keeps_pace(rig, 2000).await, [1, 2, 3].into());
        rig.delay(|_, _| 0);
        rig.sleep(20_000).await;
        assert_eq!(keeps_pace(rig, 1000).await, [0, 1, 2, 3].into());
    });
}

#[test]
fn replicas_300_ms_apart_all_lead_and_checkpoint_in_every_round_trip() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.delay(|from, to| if from / 2 == to / 2 { 0 } else { 150 });
        load(rig, 4000).await;
        // One leader may have failed while the timeout grew. No other fails, and that one leads
        // again.
        let skipped = rig.replica(1).skipped_leaders();
        let checkpoints = load(rig, 3000).await;
        assert!(checkpoints.len() >= 9, "{checkpoints:?}");
        assert!(rig.replica(1).skipped_leaders().iter().all(|it| skipped.contains(it)));
        load(rig, 8000).await;
        let checkpoints = load(rig, 3000).await;
        let is_in_turn = checkpoints.windows(2).all(|pair| pair[1].0 == (pair[0].0 + 1) % 4);
        assert!(checkpoints.len() >= 9 && is_in_turn, "{checkpoints:?}");
        rig.sleep(20_000).await;
        assert!((0..4).all(|index| rig.replica(index).skipped_leaders().is_empty()));
    });
}

#[test]
fn a_transaction_that_one_replica_holds_is_final_within_a_second() {
    play(async |rig| {
        rig.pay_through(0).await;
        for index in 0..4 {
            let transfer = rig.transfer();
            rig.replica(index).submit(vec![transfer]).await;
            rig.sleep(1000).await;
            let tip = rig.replica(1).tip().borrow().clone().unwrap();
            assert_eq!(tip.finality.header().outbound[1].size, 2 + index as u64);
        }
    });
}

#[test]
fn a_replica_that_lost_its_disk_approves_no_second_block_where_leaders_tried_to_run_ahead_with_it()
{
    play(async |rig| {
        rig.pay_through(0).await;
        rig.sleep(500).await;
        let mut sealed = rig.replica(3).sealed();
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
        rig.tamper(move |from, to, frame| {
            its_watch(from, to, &frame);
            (to != 3).then_some(frame)
        });
        let mut block = Block::clone(&rig.replica(3).tip().borrow().as_ref().unwrap().block);
        for _ in 0..40 {
            let (parent, height, view) = (block.digest(), block.height.next(), block.view + 1);
            block = Block { parent, height, view, time_ms: block.time_ms, ..Block::default() };
            let leader = leader_of(view, 4);
            let seats =
                SigningScheme::new(&rig.network.genesis, HERE, &replica_key(HERE, leader)).unwrap();
            let round = Round::new(Epoch::zero(), View::new(view));
            let proposal =
                Proposal::new(round, View::new(view - 1), sha256::Digest(block.digest().0));
            let vote = Vote::Notarize(Notarize::sign(seats.scheme(), proposal).unwrap());
            rig.send(leader, 3, &Frame::Block(block.clone().into()));
            rig.send(leader, 3, &Frame::Engine(Channel::Votes, vote.encode()));
            rig.sleep(2).await;
        }
        rig.sleep(200).await;
        rig.crash(3).await;
        let first_life = BTreeMap::from_iter(approvals.try_iter());
        assert_eq!(Vec::from_iter(first_life.keys()), [&(block.view - 39)]);

        rig.wipe(3);
        rig.tamper(move |from, to, frame| {
            watch(from, to, &frame);
            Some(frame)
        });
        rig.start(3).await;
        rig.sleep(15_000).await;
        let second_life = Vec::from_iter(approvals.try_iter());
        assert!(!second_life.is_empty());
        assert!(second_life.iter().all(|(view, _)| !first_life.contains_key(view)));
    });
}

//! A leader keeps its term while it does its work, and loses it quickly when it does not.

use std::collections::BTreeMap;
use std::sync::mpsc::channel;

use commonware_codec::{DecodeExt, Encode as _};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Notarize, Proposal, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::sha256;
use tidewater_books::Block;
use tidewater_proof::testing::replica_key;
use tidewater_replica::frame::Frame;
use tidewater_replica::{Channel, Seats, Term};

use crate::rig::{HERE, Rig, play};

/// Keeps the ledger busy for `ms`. Returns the term and time of each checkpoint that `index` shows.
async fn load(rig: &mut Rig, index: usize, ms: u64) -> Vec<(Term, u64)> {
    let (mut sealed, end_ms) = (rig.replica(index).sealed(), rig.now_ms() + ms);
    let mut checkpoints = Vec::new();
    while rig.now_ms() < end_ms {
        let (transfer, leader) = (rig.transfer(), leader(rig, index));
        let to = if rig.is_running(leader.into()) { leader.into() } else { index };
        let replica = rig.replica(to).clone();
        rig.spawn(async move { drop(replica.submit(vec![transfer]).await) });
        rig.sleep(10).await;
        let blocks = std::iter::from_fn(|| sealed.try_recv().ok()).filter(|it| it.block.cut);
        checkpoints.extend(blocks.map(|it| (Term::of(it.block.view), rig.now_ms())));
    }
    checkpoints
}

fn leader(rig: &Rig, index: usize) -> u16 {
    *rig.replica(index).leader().borrow()
}

fn is_one_term(checkpoints: &[(Term, u64)]) -> bool {
    !checkpoints.is_empty() && checkpoints.iter().all(|(term, _)| *term == checkpoints[0].0)
}

#[test]
fn a_leader_keeps_its_term_through_load_silence_and_one_replicas_complaints() {
    play(async |rig| {
        rig.pay_through(0).await;
        let mut checkpoints = load(rig, 1, 500).await;
        for _ in 0..100 {
            rig.replica(3).depose(leader(rig, 3));
            rig.inject(3, &Frame::Complaint(Term { number: u64::MAX }));
            rig.sleep(30).await;
        }
        checkpoints.extend(load(rig, 1, 500).await);
        assert!(is_one_term(&checkpoints));
    });
}

#[test]
fn two_replicas_depose_a_leader_that_ignores_them() {
    play(async |rig| {
        rig.pay_through(0).await;
        assert_eq!(leader(rig, 2), 0);
        [2, 3].into_iter().for_each(|index| rig.replica(index).depose(0));
        rig.sleep(50).await;
        assert_eq!([0, 1, 2, 3].map(|index| leader(rig, index)), [1; 4]);
        rig.pay_through(0).await;
    });
}

#[test]
fn a_dead_leader_is_replaced_within_a_third_of_a_second() {
    play(async |rig| {
        rig.pay_through(0).await;
        load(rig, 1, 500).await;
        let died_ms = rig.now_ms();
        rig.crash(0).await;
        let checkpoints = load(rig, 1, 1000).await;
        let (_, first_ms) = checkpoints.iter().find(|(term, _)| term.number == 1).unwrap();
        assert!(first_ms - died_ms < 333, "{}", first_ms - died_ms);
    });
}

#[test]
fn a_leader_behind_slow_links_loses_its_term_and_its_next_one() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.delay(|from, to| if from == 0 || to == 0 { 60 } else { 0 });
        load(rig, 1, 1500).await;
        assert_eq!(leader(rig, 1), 1);
        assert!(is_one_term(&load(rig, 1, 2000).await));
        for deposed in [1, 2, 3] {
            (1..4).for_each(|index| rig.replica(index).depose(deposed));
            rig.sleep(100).await;
        }
        assert_eq!(leader(rig, 1), 1);
    });
}

#[test]
fn replicas_300_ms_apart_keep_their_leader_and_checkpoint_on_every_tick() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.delay(|from, to| if from / 2 == to / 2 { 0 } else { 150 });
        load(rig, 1, 4000).await;
        let checkpoints = load(rig, 1, 3000).await;
        let ticks = 3000 / rig.replica(1).charter().checkpoint_ms as usize;
        assert!(is_one_term(&checkpoints));
        assert!(checkpoints.len() * 10 >= ticks * 9, "{} of {ticks}", checkpoints.len());
    });
}

#[test]
fn a_replica_that_lost_its_disk_approves_no_second_block_where_a_leader_ran_ahead_with_it() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.sleep(500).await;
        rig.replica(3).sealed().recv().await.unwrap();
        let (cast, approvals) = channel();
        let watch = move |from, to, frame: &Frame| {
            if let (3, 1, Frame::Engine(Channel::Votes, vote)) = (from, to, frame)
                && let Ok(Vote::<Scheme, sha256::Digest>::Notarize(it)) = Vote::decode(vote.clone())
            {
                cast.send((it.view().get(), it.proposal.payload)).unwrap();
            }
        };
        // The leader shows replica 3 a chain of its own, of which the others hear only the votes.
        let its_watch = watch.clone();
        rig.tamper(move |from, to, frame| {
            its_watch(from, to, &frame);
            (to != 3).then_some(frame)
        });
        let seats = Seats::new(&rig.network.genesis, HERE, &replica_key(HERE, 0)).unwrap();
        let mut block = Block::clone(&rig.replica(3).tip().borrow().as_ref().unwrap().block);
        for _ in 0..40 {
            let (parent, height, view) = (block.digest(), block.height.next(), block.view + 1);
            block = Block { parent, height, view, time_ms: block.time_ms, ..Block::default() };
            let round = Round::new(Epoch::zero(), View::new(view));
            let proposal =
                Proposal::new(round, View::new(view - 1), sha256::Digest(block.digest().0));
            let vote = Vote::Notarize(Notarize::sign(seats.scheme(), proposal).unwrap());
            rig.send(0, 3, &Frame::Block(block.clone().into()));
            rig.send(0, 3, &Frame::Engine(Channel::Votes, vote.encode()));
            rig.sleep(2).await;
        }
        rig.sleep(200).await;
        rig.crash(3).await;
        let first_life = BTreeMap::from_iter(approvals.try_iter());
        assert!(first_life.contains_key(&block.view));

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

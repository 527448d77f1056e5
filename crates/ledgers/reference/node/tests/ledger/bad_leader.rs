//! Tests that a Byzantine leader cannot disrupt the views of honest leaders. Time is simulated.

use std::collections::BTreeMap;
use std::sync::mpsc::channel;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Nullify, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::sha256;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::message::{Frame, PeerRequest, PeerResponse};
use tidewater_ledger_node::hooks::{Channel, SigningScheme, leader_of};
use tidewater_ledger_state::{AccountId, Action, Block, Item, Payload, SendRequest, Transaction};
use tidewater_ledger_store::state_sync::{HistoricBlock, Request, Response};
use tidewater_protocol::Submission;
use tidewater_protocol::testing::replica_key;
use tidewater_server::Reputation;

use crate::cluster::{Cluster, HERE, THERE, run_test};

const BYZANTINE: u16 = 3;

type EngineVote = Vote<Scheme, sha256::Digest>;

fn vote_in(frame: &Frame) -> Option<EngineVote> {
    let Frame::Engine(Channel::Votes, vote) = frame else { return None };
    EngineVote::decode(vote.clone()).ok()
}

/// Keeps the ledger busy for `ms`, and calls `attack` every millisecond. Returns the longest time
/// in which replica 1 published no block.
async fn longest_stall_ms(
    cluster: &mut Cluster,
    ms: u64,
    mut attack: impl AsyncFnMut(&Cluster),
) -> u64 {
    let (mut tip, began_ms) = (cluster.replica(1).tip(), cluster.now_ms());
    let (mut shown_ms, mut paid_ms, mut longest_ms) = (began_ms, 0, 0);
    while cluster.now_ms() < began_ms + ms {
        if cluster.now_ms() >= paid_ms + 30 {
            let transfer = cluster.transfer();
            cluster.submit(&transfer);
            paid_ms = cluster.now_ms();
        }
        attack(cluster).await;
        cluster.sleep(1).await;
        longest_ms = longest_ms.max(cluster.now_ms() - shown_ms);
        if tip.borrow_and_update().has_changed() {
            shown_ms = cluster.now_ms();
        }
    }
    longest_ms
}

/// The Byzantine leader proposes late and omits one replica. It casts no other vote, so the next
/// view waits until that replica has fetched the block. The time of that request tells it how late
/// it may be.
#[test]
fn a_leader_that_makes_a_replica_fetch_its_blocks_cannot_stretch_the_timeout() {
    for left_out in [1, 2] {
        run_test(async |cluster| {
            cluster.pay_through(0).await;
            cluster.delay(|_, _| 10);
            let (divert, diverted) = channel();
            cluster.tamper(move |from, to, frame| {
                let is_proposal = match (&frame, vote_in(&frame)) {
                    (Frame::GetBlock(..), _) => return divert.send((to, frame)).ok().and(None),
                    _ if from != BYZANTINE => return Some(frame),
                    (Frame::Block(block), _) => leader_of(block.view, 4) == BYZANTINE,
                    (_, Some(Vote::Notarize(it))) => leader_of(it.view().get(), 4) == BYZANTINE,
                    (Frame::Engine(..), _) => false,
                    _ => return Some(frame),
                };
                (is_proposal && to != left_out).then(|| drop(divert.send((to, frame))));
                None
            });
            let (mut held, mut released_ms, mut late_ms) = (Vec::new(), None, 0);
            let attack = async |cluster: &Cluster| {
                for (to, frame) in diverted.try_iter() {
                    if let Frame::GetBlock(..) = frame {
                        late_ms = released_ms.take().map_or(late_ms, |it| cluster.now_ms() - it);
                        cluster.send(left_out, to.into(), &frame);
                    } else {
                        held.push((cluster.now_ms() + late_ms, to, frame));
                    }
                }
                for (_, to, frame) in held.extract_if(.., |it| it.0 <= cluster.now_ms()) {
                    cluster.send(BYZANTINE, to.into(), &frame);
                    released_ms = Some(cluster.now_ms());
                }
            };
            let stall_ms = longest_stall_ms(cluster, 40_000, attack).await;
            assert!(stall_ms < 1000, "{stall_ms} ms");
        });
    }
}

/// Each leader holds a large delivery that starts at a different message, so no peer can rebuild
/// its compact block. No replica is faulty.
#[test]
fn a_relayer_that_gives_each_leader_a_delivery_of_its_own_cannot_stretch_the_timeout() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.delay(|_, _| 10);
        let (notice, proposers) = channel();
        cluster.tamper(move |from, to, frame| {
            let is_proposal = vote_in(&frame).is_some_and(|vote| {
                matches!(vote, Vote::Notarize(_)) && leader_of(vote.view().get(), 4) == from
            });
            (is_proposal && to == (from + 1) % 4).then(|| notice.send(to));
            Some(frame)
        });
        let (mut source, mut cursor) = (cluster.network.source(THERE), 0u64);
        let attack = async |cluster: &Cluster| {
            let Ok(next) = proposers.try_recv() else { return };
            source.send(HERE, &[0; tidewater_connector::LARGE_DELIVERY]);
            source.send(HERE, b"not a body, so refused");
            let (checkpoint, end) = (source.cut().checkpoint(), cursor + 2);
            for index in 0..4 {
                let first = cursor.saturating_sub((index == next).into());
                let delivery = Submission::Delivery(source.delivery(&checkpoint, HERE, first..end));
                cluster.replica(index.into()).relay(delivery, &mut Reputation::Good).await;
            }
            cursor = end;
        };
        let stall_ms = longest_stall_ms(cluster, 20_000, attack).await;
        assert!(stall_ms < 1000, "{stall_ms} ms");
    });
}

/// The Byzantine leader gets its view both notarized and nullified, and shows the notarization to
/// one replica and the nullification to two. The first still skips replica 0, whose view then lacks
/// a vote and runs to its timeout.
#[test]
fn a_leader_that_makes_replicas_disagree_on_who_is_skipped_cannot_stretch_the_timeout() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.delay(|_, _| 10);
        let signer = SigningScheme::new(&cluster.config, &replica_key(HERE, BYZANTINE)).unwrap();
        let (divert, diverted) = channel();
        let mut lost_in = None;
        cluster.tamper(move |from, to, frame| match (&frame, vote_in(&frame)) {
            // One proposal of replica 0 is lost, so that it is skipped to begin with.
            (Frame::Block(it), _) if from == 0 && *lost_in.get_or_insert(it.view) == it.view => {
                None
            }
            (_, Some(vote)) if [1, 2].contains(&leader_of(vote.view().get(), 4)) => Some(frame),
            (_, Some(vote)) if (from, to) == (BYZANTINE, 0) || to == BYZANTINE => {
                divert.send((from, vote)).ok().and((to == BYZANTINE).then_some(frame))
            }
            (Frame::Engine(..), _) if from == BYZANTINE => None,
            _ => Some(frame),
        });
        let (mut early, mut late, mut late_ms) = (1, 2, 20);
        let (mut due, mut split_ms) = (Vec::new(), 0);
        let attack = async |cluster: &Cluster| {
            let (now_ms, frame) =
                (cluster.now_ms(), |it: &EngineVote| Frame::Engine(Channel::Votes, it.encode()));
            for (from, vote) in diverted.try_iter() {
                let (view, leader) = (vote.view().get(), leader_of(vote.view().get(), 4));
                match vote {
                    Vote::Notarize(_) if (from, leader) == (BYZANTINE, BYZANTINE) => {
                        (early, late, split_ms) = (late, early, now_ms + late_ms + 15);
                        let round = Round::new(Epoch::zero(), View::new(view));
                        let nullify =
                            Nullify::sign::<sha256::Digest>(signer.scheme(), round).unwrap();
                        let resignation = Vote::Nullify(nullify);
                        due.push((now_ms, early, frame(&vote)));
                        due.extend([0, early].map(|to| (split_ms, to, frame(&resignation))));
                        due.push((split_ms + 5, late, frame(&vote)));
                    }
                    // This vote reveals the timeout of the replica that will get the next proposal
                    // late.
                    Vote::Nullify(_) if (from, leader) == (early, 0) && split_ms > 0 => {
                        late_ms = 2 * late_ms.min(now_ms - std::mem::take(&mut split_ms));
                    }
                    _ => {}
                }
            }
            for (_, to, frame) in due.extract_if(.., |it| it.0 <= now_ms) {
                cluster.send(BYZANTINE, to.into(), &frame);
            }
        };
        let stall_ms = longest_stall_ms(cluster, 20_000, attack).await;
        assert!(stall_ms < 2000, "{stall_ms} ms");
    });
}

/// Puts `junk` in the Byzantine leader's next block, and submits `work` to every replica once that
/// block is proposed. Returns whether the next honest leader proposes `work`.
async fn successor_proposes(cluster: &mut Cluster, junk: Vec<Item>, work: Item) -> bool {
    cluster.delay(|_, _| 10);
    let (notice, proposed) = channel();
    cluster.edit(BYZANTINE, move |block: &mut Block, _| {
        block.items = junk.clone();
        let _ = notice.send(block.view);
    });
    let view = loop {
        cluster.sleep(1).await;
        if let Ok(view) = proposed.try_recv() {
            break view;
        }
    };
    let mut sealed = cluster.replica(1).sealed();
    match &work {
        Item::Transaction(transaction) => cluster.submit(transaction),
        Item::Submission(it) => {
            for index in 0..4 {
                cluster.replica(index).relay((**it).clone(), &mut Reputation::Good).await;
            }
        }
    }
    loop {
        let block = sealed.recv().await.unwrap().block.clone();
        if block.view > view {
            return block.view == view + 1 && block.items.contains(&work);
        }
    }
}

#[test]
fn a_delivery_that_only_seems_to_be_next_keeps_the_true_one_out_of_no_block() {
    for is_misrouted in [true, false] {
        run_test(async |cluster| {
            cluster.pay_through(0).await;
            let mut source = cluster.network.source(THERE);
            source.send(HERE, b"not a body, so refused");
            source.send(THERE, b"for another ledger");
            let checkpoint = source.cut().checkpoint();
            let work = source.delivery(&checkpoint, HERE, 0..1);
            let mut junk =
                source.delivery(&checkpoint, if is_misrouted { THERE } else { HERE }, 0..1);
            junk.certificate.checkpoint.height.0 += u64::from(!is_misrouted);
            let [junk, work] = [junk, work].map(|it| Item::from(Submission::Delivery(it)));
            assert!(successor_proposes(cluster, vec![junk], work).await);
        });
    }
}

#[test]
fn transactions_forged_in_a_payers_name_keep_its_payment_out_of_no_block() {
    run_test(async |cluster| {
        let payload = Payload::Notice { text: Default::default() };
        let order =
            SendRequest { destination: THERE, to: AccountId(0).into(), expires_ms: None, payload };
        let forge = |orders| {
            let (network, action) =
                (cluster.network.genesis.network, Action::Send(vec![order.clone(); orders]));
            let forged = Transaction::sign(
                network,
                HERE,
                AccountId(0),
                0,
                action,
                &replica_key(HERE, BYZANTINE),
            );
            Item::from(forged.unwrap())
        };
        // If they counted, these forgeries would use up the payer's whole share of the lane.
        let junk = [8192; 15].into_iter().chain([512; 32]).chain([1; 1024]).map(forge).collect();
        cluster.pay_through(0).await;
        let payment = cluster.transfer_with(vec![0; 500_000].into());
        assert!(successor_proposes(cluster, junk, payment.into()).await);
    });
}

#[test]
fn a_leader_stores_no_more_padding_than_its_ledgers_users_could_store_transactions() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        // Only the first copy takes effect.
        let padding = vec![Item::from(cluster.transfer_with(vec![0; 1_000_000].into())); 4];
        cluster.edit(BYZANTINE, move |block, _| block.items = padding.clone());
        let (mut sealed, mut megabytes) = (cluster.replica(1).sealed(), 0);
        let count = async |_: &Cluster| {
            let blocks = std::iter::from_fn(|| sealed.try_recv().ok());
            megabytes += 4 * blocks.filter(|it| leader_of(it.block.view, 4) == BYZANTINE).count();
        };
        assert!(longest_stall_ms(cluster, 6000, count).await < 333);
        // The limit is 5 MiB a second, plus a burst of 8 seconds.
        assert!(megabytes <= 80, "{megabytes} MB");
    });
}

/// One response from each honest peer is lost. The Byzantine peer prunes nothing, and serves one
/// valid block a second.
#[test]
fn a_peer_that_supplies_one_block_a_second_does_not_keep_a_replica_from_the_others() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        let (mut sealed, mut archive) = (cluster.replica(1).sealed(), BTreeMap::new());
        let mut record = async |_: &Cluster| {
            for it in std::iter::from_fn(|| sealed.try_recv().ok()) {
                let (finality, block) = (it.finality.proof().clone(), Block::clone(&it.block));
                archive.insert(
                    block.height,
                    HistoricBlock { finality, events: Default::default(), block },
                );
            }
        };
        longest_stall_ms(cluster, 500, &mut record).await;
        cluster.crash(2).await;
        longest_stall_ms(cluster, 4000, &mut record).await;

        let (divert, requests) = channel();
        let mut has_failed = [false; 4];
        cluster.tamper(move |from, to, frame| match &frame {
            Frame::Request(number, PeerRequest::StateSync(Request::Blocks { heights }))
                if to == BYZANTINE =>
            {
                divert.send((*number, heights.start)).ok().and(None)
            }
            Frame::Response(_, PeerResponse::StateSync(Response::Blocks(_))) => {
                std::mem::replace(&mut has_failed[usize::from(from)], true).then_some(frame)
            }
            _ => Some(frame),
        });
        cluster.start(2).await;
        for _ in 0..8 {
            cluster.sleep(1000).await;
            for (number, height) in requests.try_iter() {
                let blocks = Response::Blocks(Vec::from_iter(archive.get(&height).cloned()));
                cluster.send(
                    BYZANTINE,
                    2,
                    &Frame::Response(number, PeerResponse::StateSync(blocks)),
                );
            }
        }
        assert!(cluster.replica(2).is_ready());
    });
}

/// The Byzantine peer answers each snapshot request correctly, just before it would time out.
#[test]
fn a_peer_that_is_slow_to_supply_a_snapshot_does_not_keep_a_replica_from_restoring_it() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        for _ in 0..14 {
            let deployment = cluster.deployment(250_000);
            cluster.submit(&deployment);
            cluster.sleep(2000).await;
        }
        cluster.crash(2).await;
        cluster.wipe(2);
        let (divert, answers) = channel();
        cluster.tamper(move |from, _, frame| match &frame {
            Frame::Response(_, PeerResponse::StateSync(Response::Chunk(_)))
                if from == BYZANTINE =>
            {
                divert.send(frame).ok().and(None)
            }
            _ => Some(frame),
        });
        cluster.start(2).await;
        let mut held = Vec::new();
        let dawdle = async |cluster: &Cluster| {
            held.extend(answers.try_iter().map(|frame| (cluster.now_ms() + 1900, frame)));
            held.extract_if(.., |it| it.0 <= cluster.now_ms())
                .for_each(|it| cluster.send(BYZANTINE, 2, &it.1));
        };
        longest_stall_ms(cluster, 10_000, dawdle).await;
        assert!(cluster.replica(2).is_ready());
    });
}

//! Tests of a whole-ledger restart, which asks the validators for the time and whether blocks were
//! lost.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use commonware_codec::DecodeExt;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Supervisor};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_connector::pb;
use tidewater_ledger_node::RestartRefusal;
use tidewater_ledger_node::hooks::Channel;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_net::Contact;
use tidewater_protocol::{Checkpoint, Encode, Height, LedgerId, VerifiedHeader, VerifyingKey};
use tidewater_server::{Validators, Witnesses};

use crate::cluster::{Cluster, run_test};

const HOUR_MS: u64 = 3_600_000;

/// Four validators, one of which claims a far later height and has a clock that is far ahead.
pub struct Committee {
    clock: Context,
    byzantine: VerifyingKey,
    pub state: Mutex<State>,
}

#[derive(Clone, Default)]
pub struct State {
    signed: Option<VerifiedHeader>,
    /// Whether the validators have restarted, and so have only their write-ahead logs.
    lack_proofs: bool,
    pub are_down: bool,
    pub memory: Option<pb::Memory>,
    answers: usize,
}

/// The other ledger answers too, and has accepted nothing.
impl Witnesses for Committee {
    fn replicas(&self, _: LedgerId) -> Vec<Contact> {
        vec![Contact { name: String::new(), address: String::new(), identity: self.byzantine }; 4]
    }

    fn witness(
        &self,
        _: &Contact,
        _: pb::WitnessRequest,
    ) -> BoxFuture<'static, Option<pb::WitnessReply>> {
        Box::pin(async { Some(pb::WitnessReply { newest: None, is_complete: true }) })
    }
}

impl Validators for Committee {
    fn witnesses(&self) -> Option<&dyn Witnesses> {
        Some(self)
    }

    fn latest(
        &self,
        validator: &Contact,
        _: LedgerId,
    ) -> BoxFuture<'static, Option<pb::LatestReply>> {
        let State { signed: proof, lack_proofs, are_down, memory, .. } = self.state.lock().clone();
        self.state.lock().answers += usize::from(!are_down);
        let mut signed = proof.as_ref().map(|it| it.header().checkpoint());
        let mut clock_ms =
            self.clock.current().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        if validator.identity == self.byzantine {
            signed = signed.map(|it| Checkpoint { height: Height(u64::MAX), ..it });
            clock_ms += 100 * HOUR_MS;
        }
        let finality = proof.filter(|_| !lack_proofs).map(|it| it.proof().to_bytes());
        let signed = signed.map(|it| it.to_bytes());
        let reply = pb::LatestReply {
            joined: Vec::new(),
            signed,
            finality,
            clock_ms,
            retired: false,
            memory: memory.unwrap_or(pb::Memory::Current).into(),
        };
        Box::pin(async move { (!are_down).then_some(reply) })
    }
}

/// Makes a payment, which the validators certify, and stops the ledger.
pub async fn pay_and_stop(cluster: &mut Cluster) -> Arc<Committee> {
    cluster.pay_through(0).await;
    let signed = cluster.replica(0).tip().borrow().as_ref().map(|tip| tip.finality.clone());
    for index in 0..4 {
        cluster.crash(index).await;
    }
    let byzantine = cluster.network.genesis.committee.members()[0].identity;
    let state = Mutex::new(State { signed, ..State::default() });
    let committee = Committee { clock: cluster.context.child("committee"), byzantine, state };
    cluster.committee.insert(Arc::new(committee)).clone()
}

pub async fn start_all(cluster: &mut Cluster) {
    for index in 0..4 {
        cluster.start(index).await;
    }
}

#[test]
fn a_ledger_that_was_restored_or_wiped_signs_nothing_until_one_replica_brings_the_newer_data() {
    for (is_wiped, lack_proofs) in [(false, false), (true, false), (false, true)] {
        run_test(async |cluster| {
            pay_and_stop(cluster).await;
            let backups = [0, 1, 2, 3].map(|index| cluster.backup(index));
            start_all(cluster).await;
            pay_and_stop(cluster).await.state.lock().lack_proofs = lack_proofs;
            let newest = cluster.backup(3);
            for (index, backup) in backups.into_iter().enumerate() {
                if is_wiped { cluster.wipe(index) } else { cluster.restore(index, backup) }
            }
            start_all(cluster).await;
            cluster.sleep(1000).await;
            let committed = cluster.replica(0).store().committed();
            cluster.sleep(20_000).await;
            for replica in (0..4).map(|index| cluster.replica(index)) {
                assert!(
                    replica.tip().borrow().is_none() && replica.store().committed() == committed
                );
                assert_eq!(
                    replica.restart_refusal().unwrap() == RestartRefusal::AwaitsValidators,
                    lack_proofs
                );
            }

            cluster.crash(3).await;
            cluster.restore(3, newest);
            cluster.start(3).await;
            if is_wiped {
                // The others take its blocks, but one store cannot show that those are all.
                let newest = cluster.replica(3).store().committed();
                cluster.sleep(20_000).await;
                for replica in (0..4).map(|index| cluster.replica(index)) {
                    assert_eq!(replica.restart_refusal(), Some(RestartRefusal::Unproven));
                    assert!(replica.store().committed() >= newest);
                }
                assert!(cluster.replica(0).vouch(cluster.replica(0).store().committed()));
            }
            cluster.pay_through(3).await;
        });
    }
}

#[test]
fn restored_replicas_keep_the_blocks_that_the_intact_one_signed_and_has_no_proof_of() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        let backups = [0, 1, 2].map(|index| cluster.backup(index));
        start_all(cluster).await;
        pay_and_stop(cluster).await;
        start_all(cluster).await;
        cluster.pay_through(3).await;
        cluster.tamper(|_, to, frame| {
            let seals = matches!(frame, Frame::Signature { .. } | Frame::Proof(_));
            (to != 3 || !seals).then_some(frame)
        });
        cluster.sleep(500).await;
        let store = cluster.replica(3).store();
        let height = store.committed();
        assert!(store.finality(height).unwrap().found().is_none());
        let signed = store.header(height).unwrap().found();
        for index in 0..4 {
            cluster.crash(index).await;
        }

        cluster.tamper(|_, _, frame| Some(frame));
        (0..).zip(backups).for_each(|(index, backup)| cluster.restore(index, backup));
        start_all(cluster).await;
        cluster.pay_through(0).await;
        assert_eq!(cluster.replica(0).store().header(height).unwrap().found(), signed);
        cluster.pay_through(3).await;
    });
}

/// Lets the replicas from `first` on vote for a while without learning of any decision. Returns the
/// newest block that replica 0 has published by then.
async fn hide_decisions_from(cluster: &Cluster, first: u16) -> VerifiedHeader {
    cluster.tamper(move |_, to, frame| {
        let decides = match &frame {
            Frame::Engine(Channel::Votes, vote) => {
                matches!(
                    Vote::<Scheme, sha256::Digest>::decode(vote.clone()),
                    Ok(Vote::Finalize(_))
                )
            }
            Frame::Engine(..)
            | Frame::Proof(_)
            | Frame::Response(_, PeerResponse::StateSync(_)) => true,
            _ => false,
        };
        (to < first || !decides).then_some(frame)
    });
    cluster.sleep(250).await;
    cluster.replica(0).tip().borrow().as_ref().unwrap().finality.clone()
}

#[test]
fn restored_replicas_keep_a_shown_block_even_if_the_intact_one_learnt_no_later_decision() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        let backups = [0, 1, 2].map(|index| cluster.backup(index));
        start_all(cluster).await;
        cluster.pay_through(3).await;
        // From here on, every finality proof holds replica 3's signature.
        cluster.crash(2).await;
        cluster.pay_through(3).await;
        let shown = hide_decisions_from(cluster, 3).await;
        for index in [0, 1, 3] {
            cluster.crash(index).await;
        }

        cluster.tamper(|_, _, frame| Some(frame));
        (0..).zip(backups).for_each(|(index, backup)| cluster.restore(index, backup));
        start_all(cluster).await;
        cluster.pay_through(0).await;
        let kept = cluster.replica(0).store().header(shown.header().height).unwrap().found();
        assert_eq!(kept.as_ref(), Some(shown.header()));
    });
}

#[test]
fn a_ledger_restarts_without_the_only_replica_that_learnt_the_newest_decisions() {
    run_test(async |cluster| {
        let committee = pay_and_stop(cluster).await;
        start_all(cluster).await;
        cluster.pay_through(0).await;
        let shown = hide_decisions_from(cluster, 1).await;
        committee.state.lock().signed = Some(shown);
        for index in 0..4 {
            cluster.crash(index).await;
        }

        cluster.tamper(|_, _, frame| Some(frame));
        for index in 1..4 {
            cluster.start(index).await;
        }
        cluster.sleep(10_000).await;
        assert!(
            cluster.replica(1).restart_refusal().is_none(),
            "{:?}",
            cluster.replica(1).restart_refusal()
        );
        cluster.pay_through(1).await;
    });
}

#[test]
fn a_single_replica_restarts_without_the_validators_even_if_its_ledger_needs_it() {
    run_test(async |cluster| {
        let committee = pay_and_stop(cluster).await;
        start_all(cluster).await;
        cluster.pay_through(0).await;
        committee.state.lock().are_down = true;
        cluster.crash(3).await;
        cluster.start(3).await;
        cluster.pay_through(3).await;
        cluster.crash(2).await;
        cluster.crash(3).await;
        cluster.start(3).await;
        cluster.pay_through(3).await;
    });
}

#[test]
fn a_replica_that_joined_without_the_validators_learns_their_time_as_soon_as_they_return() {
    run_test(async |cluster| {
        let committee = pay_and_stop(cluster).await;
        start_all(cluster).await;
        cluster.pay_through(0).await;
        committee.state.lock().are_down = true;
        cluster.crash(3).await;
        cluster.start(3).await;
        cluster.pay_through(3).await;
        cluster.sleep(1000).await;
        committee.state.lock().answers = 0;
        committee.state.lock().are_down = false;
        cluster.sleep(1000).await;
        assert!(committee.state.lock().answers >= 3);
    });
}

#[test]
fn a_ledger_keeps_the_validators_time_when_all_its_replicas_agree_on_another() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        cluster.fast_ms.store(HOUR_MS, Relaxed);
        start_all(cluster).await;
        cluster.sleep(3000).await;
        cluster.pay_through(0).await;
        let tip = cluster.replica(0).tip().borrow().clone().unwrap();
        assert!(tip.finality.header().time_ms.abs_diff(cluster.now_ms()) < 2000);
    });
}

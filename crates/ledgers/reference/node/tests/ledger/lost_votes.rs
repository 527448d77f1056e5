//! Tests of a replica that restarts with an empty disk while the ledger needs its vote.

use std::sync::mpsc::channel;

use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use tidewater_ledger_node::RestartRefusal;
use tidewater_ledger_node::hooks::Channel;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::message::Frame;

use crate::cluster::run_test;

/// After the last vote that a peer saw, the replica may have entered the next view, and notarized a
/// block in the view after that, before its log was synced. Each peer is dead in turn, so every
/// view has a live leader in some run. The replica casts no vote at all until its operator says so.
#[test]
fn a_replica_that_lost_its_votes_abstains_through_every_view_in_which_it_may_have_voted() {
    for dead in 0..3 {
        run_test(async move |cluster| {
            let (cast, votes) = channel();
            cluster.tamper(move |from, _, frame| {
                if let (3, Frame::Engine(Channel::Votes, vote)) = (from, &frame) {
                    let vote = Vote::<Scheme, sha256::Digest>::decode(vote.clone()).unwrap();
                    let _ = cast.send((vote.view().get(), matches!(vote, Vote::Notarize(_))));
                }
                Some(frame)
            });
            cluster.pay_through(0).await;
            cluster.crash(3).await;
            cluster.crash(dead).await;
            let last_seen = votes.try_iter().map(|(view, _)| view).max().unwrap();

            cluster.wipe(3);
            cluster.start(3).await;
            // A restart does not make the new log pass for an intact one.
            for _ in 0..2 {
                cluster.sleep(60_000).await;
                assert_eq!(votes.try_iter().next(), None);
                assert_eq!(cluster.replica(3).restart_refusal(), Some(RestartRefusal::LostVotes));
                cluster.crash(3).await;
                cluster.start(3).await;
            }
            cluster.replica(3).vote_without_log(&[]);
            cluster.pay_through((dead + 1) % 3).await;
            let approved = votes.try_iter().filter(|(_, approves)| *approves).map(|it| it.0).min();
            assert!(approved > Some(last_seen + 2), "view {approved:?}, after {last_seen}");
        });
    }
}

//! Tests of a replica that restarts with an empty disk while the ledger needs its vote.

use std::sync::mpsc::channel;

use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use tidewater_ledger_node::hooks::Channel;
use tidewater_ledger_node::hooks::message::Frame;

use crate::cluster::run_test;

/// After the last vote that a peer saw, the replica may have entered the next view, and notarized a
/// block in the view after that, before its log was synced. Each peer is dead in turn, so every
/// view has a live leader in some run.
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
            cluster.pay_through((dead + 1) % 3).await;
            let approved = votes.try_iter().filter(|(_, approves)| *approves).map(|it| it.0).min();
            assert!(approved > Some(last_seen + 2), "view {approved:?}, after {last_seen}");
        });
    }
}

//! When a governor signs a recovery, and where an adoption resumes its lane.
#![allow(clippy::unwrap_used)]

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use tidewater_aggregator::{CommitteeChain, TrustAnchor};
use tidewater_governance::*;
use tidewater_host::ScheduledRecovery;
use tidewater_protocol::testing::Testnet;
use tidewater_protocol::{
    ConsistencyProof, Digest, Epoch, Era, LedgerId, MemoryTree, Recovery, Sequence, TreeHead,
};

const LEDGER: LedgerId = LedgerId(0);

fn scheduled(it: &Recovery) -> Option<ScheduledRecovery> {
    Some(ScheduledRecovery {
        era: it.era,
        epoch: it.epoch,
        committee: it.committee.digest(),
        due_ms: 9,
    })
}

#[test]
fn a_recovery_is_signed_once_for_the_next_era() {
    let net = Testnet::new(4, 2);
    let order = net.recovery(LEDGER, Era(2), Epoch(0), &net.genesis.committee);
    let running = EraState::new(Era(1), None);
    let pending = EraState::new(Era(1), scheduled(&order));
    for (state, era, expected) in [
        (&running, 1, "false"),
        (&running, 2, "true"),
        (&running, 3, "next is 2"),
        (&pending, 2, "false"),
        (&pending, 3, "true"),
    ] {
        let found = state.needs_signing(Era(era), "london");
        let found = found.map_or_else(|it| it.to_string(), |it| it.to_string());
        assert!(found.contains(expected), "{found}, and not {expected}");
    }
}

#[test]
fn an_order_is_in_effect_only_if_its_era_began_with_its_own_committee() {
    use RecoveryOutcome::{InEffect, Pending, Replaced};
    let net = Testnet::new(4, 2);
    let [ours, rival] =
        [1..5, 2..6].map(|it| net.recovery(LEDGER, Era(1), Epoch(1), &net.committee(it)));
    let outcomes = |header, scheduled, shown| {
        [&ours, &rival].map(|it| RecoveryOutcome::of(it, &header, scheduled, shown, "london").ok())
    };
    let mut source = net.source(LEDGER);
    assert_eq!(outcomes(source.cut(), None, None), [None, None]);
    assert_eq!(
        outcomes(source.cut(), scheduled(&ours), None),
        [Some(Pending { due_ms: 9 }), Some(Replaced)]
    );
    source.recover(&ours.committee);
    assert_eq!(outcomes(source.cut(), None, None), [Some(InEffect), Some(Replaced)]);
    source.hand_over(&rival.committee);
    assert_eq!(outcomes(source.cut(), None, None), [None, None]);
    assert_eq!(outcomes(source.cut(), None, Some(&ours)), [Some(InEffect), Some(Replaced)]);
}

/// Two ledgers that hold the committee of genesis.
fn survey(net: &Testnet) -> Survey {
    let holding = |it| Holding::of(&net.source(it).cut().checkpoint());
    Survey {
        chain: CommitteeChain::from_genesis(&Arc::new(net.genesis.clone())),
        holdings: net.genesis.ledger_ids().map(holding).collect(),
        histories: Vec::new(),
    }
}

#[test]
fn a_plan_is_objected_to_if_it_rivals_or_skips_an_epoch_or_too_few_ledgers_confirm_it() {
    let net = Testnet::new(4, 2);
    let (mut survey, next) = (survey(&net), net.committee(1..5));
    let objections =
        |it: &Survey, epoch| it.objections(Epoch(epoch), &next, &net.genesis.register).concat();
    assert_eq!(objections(&survey, 1), "");
    assert!(objections(&survey, 0).contains("out of date"));
    assert!(objections(&survey, 2).contains("skips some"));
    survey.holdings[1].committee = Digest::default();
    assert!(objections(&survey, 1).contains("this folder does not know"));
    survey.holdings.pop();
    assert!(objections(&survey, 1).contains("ledger frankfurt does not"));
}

#[test]
fn an_unused_draft_of_an_earlier_epoch_becomes_no_trust_anchor() {
    let net = Testnet::new(4, 2);
    let Survey { chain, holdings, .. } = survey(&net);
    let anchor = |epoch, members| {
        let (epoch, committee) = (Epoch(epoch), net.committee(members));
        TrustAnchor { epoch, committee, ..TrustAnchor::of(&net.genesis) }
    };
    let stored = [anchor(2, 2..6), anchor(1, 1..5)];
    let is_sound = |it| is_sound_anchor(&it, &stored, &chain, &holdings, false);
    assert_eq!(
        [anchor(3, 3..7), anchor(1, 1..5), anchor(1, 3..7)].map(is_sound),
        [true, true, false]
    );
}

/// A lane with one message for each letter, whose era 1 began after the first, and that has pruned so many.
struct Sent(MemoryTree, u64);

fn tree(letters: &str) -> MemoryTree {
    letters.bytes().map(|it| Digest::of(&[it])).collect()
}

impl RecoveredLane for Sent {
    type Error = Infallible;

    async fn head_after(&self, sequence: Sequence) -> Result<Option<TreeHead>, Infallible> {
        Ok(self.0.head_at(sequence.next().0).filter(|_| sequence.0 >= self.1))
    }

    async fn prefix(&self, end: Sequence) -> Result<(TreeHead, ConsistencyProof), Infallible> {
        assert!(end.0 >= self.1, "too old to know");
        let head = self.0.head_at(end.0).unwrap();
        Ok((head, self.consistency(head).await?))
    }

    async fn era_starts(&self) -> Result<Vec<(Era, TreeHead)>, Infallible> {
        Ok(vec![(Era(1), self.0.head_at(1).unwrap())])
    }

    async fn consistency(&self, from: TreeHead) -> Result<ConsistencyProof, Infallible> {
        Ok(ConsistencyProof::build(&self.0, from.size, self.0.size()).unwrap())
    }
}

#[test]
fn a_lane_resumes_at_its_first_difference_and_never_after_the_start_of_a_skipped_era() {
    for (sent, applied, held_from, era, expected) in [
        ("abcd", "ab", 0, 1, (2, 2)),
        ("abcd", "abXY", 0, 1, (2, 2)),
        ("a", "aXYZ", 0, 1, (1, 1)),
        ("a", "aXYZ", 3, 1, (1, 3)),
        ("abc", "aXYZ", 4, 2, (1, 4)),
    ] {
        let (source, tree) = (Sent(tree(sent), 0), tree(applied));
        let held = AppliedSuffix { sequences: Sequence(held_from)..Sequence(tree.size()), tree };
        let planned = plan_resumption(&source, source.0.head(), Era(0)..Era(era), &held);
        let Ok(found) = planned.now_or_never().unwrap();
        assert_eq!((found.from.size, found.list_from.0), expected, "{sent} and {applied}");
        assert_eq!(found.proof.verify(&found.from, &source.0.head()), Ok(()));
    }
}

#[test]
fn a_lane_resumes_at_the_start_of_a_skipped_era_whose_messages_are_pruned() {
    for (sent, pruned) in [("abcdef", 5), ("abcdef", 4), ("abcd", 4)] {
        for held_from in 0..=4 {
            let (source, tree) = (Sent(tree(sent), pruned), tree("aXYZ"));
            let held = AppliedSuffix { sequences: Sequence(held_from)..Sequence(4), tree };
            let planned = plan_resumption(&source, source.0.head(), Era(0)..Era(2), &held);
            let Ok(found) = planned.now_or_never().unwrap();
            assert_eq!((found.from.size, found.list_from.0), (1, held_from.max(1)));
        }
    }
}

//! `vectors/approvals.json`, `vectors/committee_changes.json`, `vectors/limit_orders.json` and
//! `vectors/reconciliations.json`. Which signatures make a decision.

use serde_json::json;
use tidewater_protocol::testing::fuzz::{LANE, network};
use tidewater_protocol::testing::{
    approve, approve_until, committee, decide, governor_key, proposal,
};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

#[test]
fn approvals_keep_their_bytes_and_verdicts() {
    let net = network();
    let (id, current) = (net.genesis.network, &net.genesis.committee);
    let mut cases = Cases::new(|bytes| {
        let approved = ApprovedProposal::from_bytes(bytes)?;
        approved.verify(&net.genesis, current)?;
        Ok(
            json!({ "proposal_digest": approved.proposal.digest(id), "expires_ms": approved.expires_ms }),
        )
    });
    let proposed = proposal(Epoch(0), current, &committee(3..7));
    let good = approve_until(1_800_000_000_000, id, proposed.clone(), current);
    let with = |change: fn(&mut ApprovedProposal)| changed(&good, change);
    let commits = decide(id, proposed, current).commits;

    cases.valid("five of seven approve", &good);
    cases.refused("four of seven", "TooFewSigners", &with(|it| it.approvals.signers.0[0] &= !1));
    cases.refused("a later expiry", "BadSignature", &with(|it| it.expires_ms += 1));
    cases.refused("another epoch", "BadSignature", &with(|it| it.proposal.epoch = Epoch(1)));
    cases.refused(
        "commit votes in place of approvals",
        "BadSignature",
        &changed(&good, |it| it.approvals = commits.clone()),
    );
    pin("approvals.json", cases.cases.into());
}

#[test]
fn committee_changes_keep_their_bytes_and_verdicts() {
    let net = network();
    let (id, current) = (net.genesis.network, &net.genesis.committee);
    let mut cases = Cases::new(|bytes| {
        let change = CommitteeChange::from_bytes(bytes)?;
        change.verify(&net.genesis, current)?;
        let proposal = change.proposal;
        Ok(json!({ "proposal_digest": proposal.digest(id), "next": proposal.next.digest() }))
    });
    let proposed = proposal(Epoch(0), current, &committee(3..7));
    let good = decide(id, proposed.clone(), current);
    let with = |change: fn(&mut CommitteeChange)| changed(&good, change);
    let approvals = approve(id, proposed.clone(), current).approvals;
    let unreachable = changed(&proposed, |it| _ = it.addresses.validators.pop());

    cases.valid("five of seven commit", &good);
    cases.refused("four of seven", "TooFewSigners", &with(|it| it.commits.signers.0[0] &= !1));
    cases.refused("a long bitmap", "BitmapLength", &with(|it| it.commits.signers.0.push(0)));
    cases.refused(
        "approvals in place of commit votes",
        "BadSignature",
        &changed(&good, |it| it.commits = approvals.clone()),
    );
    cases.refused("another attempt", "BadSignature", &with(|it| it.attempt = 1));
    let later = CommitteeChange::commit_digest(proposed.digest(id), 1);
    let commits = testing::quorum_signature(current, &later);
    let later = CommitteeChange { attempt: 1, commits, ..good.clone() };
    cases.refused("a quorum's commit votes of a later attempt", "Malformed", &later);
    cases.refused("another epoch", "BadSignature", &with(|it| it.proposal.epoch = Epoch(1)));
    cases.refused(
        "another successor",
        "BadSignature",
        &with(|it| it.proposal.next = NextCommittee::Whole(committee(0..4))),
    );
    cases.refused(
        "another address",
        "BadSignature",
        &with(|it| it.proposal.addresses.validators[0].endpoint.push('0')),
    );
    cases.refused(
        "another network",
        "BadSignature",
        &decide(NetworkId::default(), proposed, current),
    );
    cases.refused(
        "decided by its own members",
        "WrongCommittee",
        &net.change(Epoch(0), &committee(3..7), &committee(3..7)),
    );
    cases.refused(
        "three members",
        "CommitteeTooSmall",
        &net.change(Epoch(0), current, &committee(0..3)),
    );
    cases.refused("a member without an address", "BadAddresses", &decide(id, unreachable, current));
    super::joins::committee_changes(&mut cases);
    pin("committee_changes.json", cases.cases.into());
}

#[test]
fn limit_orders_keep_their_bytes_and_verdicts() {
    let genesis = network().genesis;
    let mut cases = Cases::new(|bytes| {
        let order = LimitOrder::from_bytes(bytes)?;
        order.verify(&genesis)?;
        Ok(json!({ "digest": order.digest(genesis.network) }))
    });
    let signed_by = |ledger, network, change| {
        let mut order = LimitOrder { deadline: Deadline::NONE, ..LimitOrder::new(LANE, 3, change) };
        (0..2).for_each(|index| order.approve(network, index, &governor_key(ledger, index)));
        order
    };
    let signed = |change| signed_by(LANE.destination, genesis.network, change);
    let pause = signed(LimitChange::Pause);
    let with = |change: fn(&mut LimitOrder)| changed(&pause, change);

    cases.valid("a cap", &signed(LimitChange::SetCap { asset: AssetId(1), cap: MAX_CAP }));
    cases.valid("a pause", &pause);
    cases.valid("a resumption", &signed(LimitChange::Resume));
    let (asset, to, amount) = (AssetId(1), "7".parse().unwrap(), 250);
    cases.valid(
        "an earlier release's pay-out",
        &signed(LimitChange::PayOutWithoutClaim { asset, to, amount }),
    );
    cases.valid("a pay-out", &signed(LimitChange::PayOut { claim: 5, asset, to, amount }));
    cases.valid("a dismissal", &signed(LimitChange::Dismiss { claims: 5..9 }));
    cases.valid("a hold", &signed(LimitChange::HoldFrom(Some(Sequence(600)))));
    cases.valid("a hold's limit", &signed(LimitChange::SetHoldLimit { bytes: 1 << 30 }));
    let (era, sequence, from) = (Era(1), Sequence(9), "8".parse().unwrap());
    let lost = vec![tidewater_protocol::LostTransfer { era, sequence, from, to, asset, amount }];
    cases.valid("a debit of a lost transfer", &signed(LimitChange::DebitLost(lost.clone())));
    cases.valid("a claim of a lost transfer", &signed(LimitChange::ClaimLost(lost)));
    cases.valid("a share of disk", &signed(LimitChange::SetQueue { bytes: 1 << 40 }));
    cases.valid(
        "a window that always binds",
        &signed(LimitChange::SetWindow { always_binds: true }),
    );
    let mut source = network().source(LANE.source);
    source.send(LANE.destination, b"gone");
    let header = source.cut();
    let (head, proof) = (header.lane_head(LANE.destination), ConsistencyProof::default());
    let to = Confirmation { lane: LANE, signed_header: testing::finalize(&header), head, proof };
    cases.valid("a skip", &signed(LimitChange::Skip { from: Sequence(0), to: to.into() }));
    cases.refused("one governor", "TooFewSigners", &with(|it| it.approvals.truncate(1)));
    cases.refused(
        "one governor twice",
        "SignersOutOfOrder",
        &with(|it| it.approvals[1] = it.approvals[0]),
    );
    cases.refused("another number", "BadSignature", &with(|it| it.number += 1));
    cases.refused("another source", "BadSignature", &with(|it| it.lane.source = LedgerId(2)));
    cases.refused("another change", "BadSignature", &with(|it| it.change = LimitChange::Resume));
    cases.refused(
        "no such destination",
        "UnknownLedger",
        &with(|it| it.lane.destination = LedgerId(3)),
    );
    cases.refused(
        "the source's governors",
        "BadSignature",
        &signed_by(LANE.source, genesis.network, LimitChange::Resume),
    );
    cases.refused(
        "another network",
        "BadSignature",
        &signed_by(LANE.destination, NetworkId::default(), LimitChange::Resume),
    );
    let to = "7".parse().unwrap();
    let mut timed = LimitOrder::new(LANE, 3, LimitChange::PayOut { claim: 5, asset, to, amount });
    timed.deadline = Deadline(Some(1_800_000_000_000));
    (0..2).for_each(|it| timed.approve(genesis.network, it, &governor_key(LANE.destination, it)));
    cases.valid("an order with a deadline", &timed);
    cases.valid("an order with a proof", &changed(&timed, |it| it.proof = "unsigned".into()));
    for (about, deadline) in
        [("another deadline", Deadline::LATEST), ("no deadline", Deadline::NONE)]
    {
        cases.refused(about, "BadSignature", &changed(&timed, |it| it.deadline = deadline));
    }
    pin("limit_orders.json", cases.cases.into());
}

#[test]
fn reconciliations_keep_their_bytes_and_verdicts() {
    let genesis = network().genesis;
    let mut cases = Cases::new(|bytes| {
        let (order, index, page) = <(Reconciliation, u32, ReconciliationPage)>::from_bytes(bytes)?;
        order.verify(index, &page, &genesis)?;
        Ok(json!({ "digest": order.digest(genesis.network) }))
    });
    let (from, body, value) = ("7".parse().unwrap(), Digest::of(b"lost"), Some((AssetId(1), 250)));
    let (era, to) = (Era(1), "8".parse().unwrap());
    let send = LostSend { era, sequence: Sequence(9), body, from, to, value, refusal: Some(2) };
    let page = ReconciliationPage { refusals: vec![(Sequence(4), 1)], sends: vec![send] };
    let mut order = Reconciliation {
        lane: LANE,
        era: Era(2),
        source_era: Era(1),
        known_from: Sequence(3),
        decided: Sequence(6),
        answers_end: Sequence(8),
        has_all_sends: true,
        lists_replies: false,
        pages: vec![ReconciliationPage::default().digest(), page.digest()],
        approvals: Vec::new(),
    };
    (0..2).for_each(|it| order.approve(genesis.network, it, &governor_key(LANE.destination, it)));
    let with = |change: fn(&mut Reconciliation)| (changed(&order, change), 1u32, &page);

    cases.valid("the second page", &with(|_| {}));
    cases.refused("a page in another's place", "WrongRoot", &(&order, 0u32, &page));
    cases.refused("a page after the last", "WrongRoot", &(&order, 2u32, &page));
    cases.refused("one governor", "TooFewSigners", &with(|it| it.approvals.truncate(1)));
    cases.refused("another restore", "BadSignature", &with(|it| it.era = Era(3)));
    cases.refused("more outcomes", "BadSignature", &with(|it| it.decided = Sequence(7)));
    cases.refused("the other ledger's", "BadSignature", &with(|it| it.lane = LANE.reverse()));
    cases.refused("replies added", "BadSignature", &with(|it| it.lists_replies = true));
    let mut order = Reconciliation { lists_replies: true, approvals: Vec::new(), ..order };
    (0..2).for_each(|it| order.approve(genesis.network, it, &governor_key(LANE.destination, it)));
    cases.valid("an order that lists replies", &(&order, 1u32, &page));
    pin("reconciliations.json", cases.cases.into());
}

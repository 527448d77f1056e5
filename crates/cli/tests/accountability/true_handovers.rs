//! A guilty quorum changes the committee in earnest, and its successors forge. It chooses who is given
//! each handover's certificate, and how many handovers there are. The relayer then starts with no memory.

use tidewater_lab::attack::usurpation::{puppet_key, puppets};
use tidewater_proof::*;
use tidewater_wire::Relayed;

use crate::rig::{Desk, Up, eventually};
use crate::traitors::Traitors;
use crate::{THREE_LEDGERS, await_offence, each, pay, start_relayer_on_an_empty_disk};

/// A committee, and the keys of its first seats, which make a quorum.
struct Quorum {
    committee: Committee,
    keys: Vec<VoteKey>,
}

impl Quorum {
    fn of_puppets(size: usize) -> Self {
        let keys = (0..quorum(size)).map(puppet_key).collect();
        Self { committee: puppets(size).unwrap(), keys }
    }

    fn sign(&self, digest: &Digest) -> Vec<VoteSignature> {
        let sign = |keys: &[VoteKey]| Vec::from_iter(keys.iter().map(|key| key.sign(digest)));
        std::thread::scope(|scope| {
            let parts =
                Vec::from_iter(self.keys.chunks(32).map(|it| scope.spawn(move || sign(it))));
            parts.into_iter().flat_map(|part| part.join().unwrap()).collect()
        })
    }

    fn certify(&self, checkpoint: &Checkpoint) -> Certificate {
        let signatures = self.sign(&checkpoint.digest());
        let votes = (0..).map(Seat).zip(&signatures);
        Certificate::aggregate(checkpoint.clone(), &self.committee, votes).unwrap()
    }

    fn certify_in_batches(&self, checkpoint: &Checkpoint) -> Certificate {
        let vote = |(seat, key)| Vote::sign_batch(&[(checkpoint.clone(), Seat(seat))], key);
        let votes = Vec::from_iter((0..).zip(&self.keys).flat_map(vote));
        let votes = votes.iter().map(|vote| (vote.seat, &vote.signature));
        Certificate::from_votes(checkpoint.clone(), &self.committee, votes).unwrap()
    }

    /// Has ledger 0 hand over to `next`. Nobody else has the certificate that it returns.
    fn hand_over(&self, traitors: &Traitors, next: &Committee) -> Handover {
        let before = traitors.header();
        let (epoch, sitting) = (before.next_epoch(), self.committee.digest());
        let proposal = Proposal { epoch, sitting, next: next.clone(), addresses: nowhere(next) };
        let signatures =
            self.sign(&CommitteeChange::commit_digest(proposal.digest(before.network), 0));
        let commits = QuorumSignature::aggregate(&self.committee, (0..).map(Seat).zip(&signatures));
        let change = CommitteeChange { proposal, attempt: 0, commits: commits.unwrap() };
        traitors.upload(0, Submission::CommitteeChange(change), || {
            traitors.header().next_epoch() > epoch
        });
        let later = (1..).map(|it| traitors.final_at(Height(before.height.0 + it)).header);
        let last = later.into_iter().find(|header| header.next.is_some()).unwrap();
        Handover::certified(self.certify(&last.checkpoint()), next.clone())
    }

    /// Has ledger 1 apply a forged message, which must then freeze its lane. Returns the checkpoint.
    fn forge(&self, desk: &Desk, traitors: &Traitors) -> Checkpoint {
        eventually(|| traitors.truth().next.is_none());
        let (checkpoint, excerpt) = traitors.continuation(&traitors.truth());
        let certificate = self.certify(&checkpoint);
        traitors.show_until_accepted(&Submission::Delivery(Delivery { certificate, excerpt }));
        desk.awaits("lanes", "/lanes/0/applied", 2);
        start_relayer_on_an_empty_disk(desk);
        desk.awaits("lanes", "/lanes/0/frozen", true);
        checkpoint
    }
}

/// Addresses at which nothing listens.
fn nowhere(committee: &Committee) -> Addresses {
    let address = |number| Address { number, endpoint: "127.0.0.1:1".into() };
    Addresses((100..).take(committee.len()).map(address).collect())
}

/// A network whose relayer is down, and whose guilty validators give no vote to anybody.
fn start(desk: &Desk) -> (Up, Traitors, Quorum) {
    let up = desk.up(THREE_LEDGERS);
    pay(desk, 0, 1, 1, "--wait");
    desk.run("nodes stop relayer/0 validator/0..2");
    let keys = Traitors::keys(desk).into();
    let founders = Quorum { committee: desk.site().network().genesis().committee.clone(), keys };
    (up, Traitors::of(desk), founders)
}

/// Exports the first evidence of `offence`, and returns what `evidence verify` says of it.
fn verify_offline(desk: &Desk, offence: &str) -> serde_json::Value {
    let id = await_offence(desk, offence)["id"].clone();
    desk.run(&format!("evidence export {} --out piece.evidence", id.as_str().unwrap()));
    let verified = desk.run("evidence verify piece.evidence")["evidence"][0].clone();
    assert_eq!(verified["id"], id);
    verified
}

#[test]
fn a_forgery_after_a_handover_that_only_the_destination_was_given_freezes_its_source() {
    let desk = &Desk::new();
    let (_up, traitors, founders) = start(desk);
    let successors = Quorum::of_puppets(4);
    let handover = founders.hand_over(&traitors, &successors.committee);
    traitors.show_until_accepted(&Submission::Handover(handover));
    successors.forge(desk, &traitors);
    assert_eq!(verify_offline(desk, "dispute")["epoch"], 1);
}

#[test]
fn a_batch_certificate_of_a_handover_is_refused_by_the_source_and_hides_no_forgery() {
    let desk = &Desk::new();
    let (_up, traitors, founders) = start(desk);
    let successors = Quorum::of_puppets(4);
    let handover = founders.hand_over(&traitors, &successors.committee);
    let certificate = founders.certify_in_batches(&handover.checkpoint());
    let batched = Submission::Handover(Handover { certificate, ..handover.clone() });
    let verdict = traitors.show_to(0, &batched);
    traitors.show_until_accepted(&Submission::Handover(handover));
    successors.forge(desk, &traitors);
    assert_eq!(verify_offline(desk, "dispute")["epoch"], 1);
    assert!(matches!(verdict, Relayed::Refused(_)), "{verdict:?}");
}

#[test]
fn a_forgery_after_more_handovers_than_a_submission_can_hold_freezes_its_lane_and_is_named() {
    let desk = &Desk::new();
    let (_up, traitors, founders) = start(desk);
    let (successors, mut bytes) = (Quorum::of_puppets(200), 0);
    while bytes <= MAX_SUBMISSION_BYTES {
        let sitting = if bytes == 0 { &founders } else { &successors };
        let handover = Submission::Handover(sitting.hand_over(&traitors, &successors.committee));
        bytes += handover.to_bytes().len();
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(traitors.show_to(0, &handover), Relayed::Redundant));
            traitors.show_until_accepted(&handover);
        });
    }
    let forged = successors.forge(desk, &traitors);

    // They sign the truth at that height too, and so name themselves.
    let truth = traitors.final_at(forged.height).header.checkpoint();
    let [first, second] = [truth, forged].map(|it| successors.certify(&it).into());
    let committee = Some(successors.committee.clone());
    let evidence = Evidence { first, second, clash: Clash::SameHeight, committee };
    traitors.show_until_accepted(&Submission::Evidence(evidence));
    let verified = verify_offline(desk, "guilty-committee");
    assert_eq!(each(&verified["validators"], "key").len(), quorum(200));
}

/// The relayer delivers nothing for this source and keeps none of its handovers, but still watches it.
#[test]
fn a_forgery_by_a_committee_that_is_not_on_the_relayers_chain_freezes_its_lane() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    pay(desk, 0, 1, 1, "--wait");
    desk.run("nodes stop relayer/0");
    let (site, traitors) = (desk.site(), Traitors::of(desk));
    let governor = |ledger, index| site.faucet().unwrap().governor(LedgerId(ledger), index);
    let [seated, successors] = [4, 7].map(Quorum::of_puppets);

    let (source, era, epoch, committee) = (LedgerId(0), Era(1), Epoch(1), seated.committee.clone());
    let (addresses, approvals) = (nowhere(&committee), Vec::new());
    let mut recovery = Recovery { source, era, epoch, committee, addresses, approvals };
    (0..2).for_each(|index| recovery.approve(site.network().id(), index, &governor(0, index)));
    let order = Submission::Recovery { recovery, lost: None };
    traitors.upload(0, order, || traitors.recovery().is_some());
    let proof = traitors.recovery().unwrap();
    let resumption =
        Resumption::at(proof.finality.header.outbound[1], ConsistencyProof::default(), Sequence(1));
    let mut adoption = Adoption::new(LedgerId(1), proof, resumption);
    (0..2).for_each(|index| adoption.approve(index, &governor(1, index)));
    traitors.show_until_accepted(&Submission::Adoption(adoption));

    let handover = seated.hand_over(&traitors, &successors.committee);
    traitors.show_until_accepted(&Submission::Handover(handover));
    successors.forge(desk, &traitors);
    let verified = verify_offline(desk, "dispute");
    assert_eq!([&verified["era"], &verified["epoch"]], [1, 2]);
}

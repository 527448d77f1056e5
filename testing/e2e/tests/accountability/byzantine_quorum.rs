//! An attacker that holds a quorum of a committee's keys, and of each committee that it elects
//! afterwards.

use tidewater_byzantine::forged_handover::{attacker_committee, attacker_key, bls_message};
use tidewater_protocol::*;

use crate::colluding_validators::ColludingValidators;
use crate::driver::{Up, Workspace, eventually};
use crate::{THREE_LEDGERS, await_offence, pay, start_relayer_on_an_empty_disk};

/// A committee, and the keys of its first seats, which make a quorum.
pub struct Quorum {
    pub committee: Committee,
    pub keys: Vec<VoteKey>,
}

impl Quorum {
    pub fn of_founders(workspace: &Workspace) -> Self {
        let committee = workspace.network_dir().network().genesis().committee.clone();
        Self { committee, keys: ColludingValidators::keys(workspace).into() }
    }

    /// A quorum of the attacker's own keys, with this committee's rules and register.
    pub fn of_attackers(&self, size: usize) -> Self {
        let keys = (0..quorum(size)).map(attacker_key).collect();
        Self { committee: attacker_committee(&self.committee, size).unwrap(), keys }
    }

    fn sign(&self, digest: &Digest) -> Vec<VoteSignature> {
        let sign = |keys: &[VoteKey]| Vec::from_iter(keys.iter().map(|key| key.sign(digest)));
        std::thread::scope(|scope| {
            let parts =
                Vec::from_iter(self.keys.chunks(32).map(|it| scope.spawn(move || sign(it))));
            parts.into_iter().flat_map(|part| part.join().unwrap()).collect()
        })
    }

    pub fn certify(&self, checkpoint: &Checkpoint) -> Certificate {
        let signatures = self.sign(&bls_message(checkpoint));
        let votes = (0..).map(ValidatorIndex).zip(&signatures);
        Certificate::aggregate(checkpoint.clone(), &self.committee, votes).unwrap()
    }

    pub fn certify_in_batches(&self, checkpoint: &Checkpoint) -> Certificate {
        let vote =
            |(seat, key)| Vote::sign_batch(&[(checkpoint.clone(), ValidatorIndex(seat))], key);
        let votes = Vec::from_iter((0..).zip(&self.keys).flat_map(vote));
        let votes = votes.iter().map(|vote| (vote.signer, &vote.signature));
        Certificate::from_votes(checkpoint.clone(), &self.committee, votes).unwrap()
    }

    /// Its decision that `next` takes over, in the epoch that follows the header `before`.
    pub fn change(&self, before: &Header, next: &Committee) -> CommitteeChange {
        self.decide(before.network, before.next_epoch(), next, nowhere(next))
    }

    /// Its decision that `next` takes over after `epoch`, at these `addresses`.
    pub fn decide(
        &self,
        network: NetworkId,
        epoch: Epoch,
        next: &Committee,
        addresses: Addresses,
    ) -> CommitteeChange {
        let (current, next) =
            (self.committee.digest(), NextCommittee::between(&self.committee, next));
        let proposal = Proposal { revisions: Vec::new(), epoch, current, next, addresses };
        let signatures = self.sign(&CommitteeChange::commit_digest(proposal.digest(network), 0));
        let commits =
            QuorumSignature::aggregate(&self.committee, (0..).map(ValidatorIndex).zip(&signatures));
        CommitteeChange { proposal, attempt: 0, commits: commits.unwrap() }
    }

    /// Has ledger 0 hand over to `next`. Nobody else has the certificate that it returns.
    pub fn hand_over(&self, colluders: &ColludingValidators, next: &Committee) -> Handover {
        let before = colluders.header();
        let (epoch, change) = (before.next_epoch(), self.change(&before, next));
        colluders.upload(0, Submission::CommitteeChange(change), || {
            colluders.header().next_epoch() > epoch
        });
        let later = (1..).map(|it| colluders.header_at(Height(before.height.0 + it)).header);
        let last = later.into_iter().find(|header| header.next.is_some()).unwrap();
        Handover::certified(self.certify(&last.checkpoint()), &self.committee, next)
    }

    /// Has ledger 1 apply a forged message, which must then freeze its lane. Returns the checkpoint.
    pub fn forge(&self, workspace: &Workspace, colluders: &ColludingValidators) -> Checkpoint {
        eventually(|| colluders.truth().next.is_none());
        let (checkpoint, excerpt) = colluders.continuation(&colluders.truth());
        let certificate = self.certify(&checkpoint);
        colluders
            .show_until_accepted(&Submission::Delivery(Delivery { certificate, batch: excerpt }));
        workspace.wait_for("lanes", "/lanes/0/applied", 2);
        start_relayer_on_an_empty_disk(workspace);
        workspace.wait_for("lanes", "/lanes/0/frozen", true);
        checkpoint
    }
}

/// Addresses at which nothing listens.
pub fn nowhere(committee: &Committee) -> Addresses {
    let address = |number| Address { number, endpoint: "127.0.0.1:1".into() };
    Addresses::new((100..).take(committee.len()).map(address).collect())
}

/// A network whose relayer is down, and whose guilty validators give no vote to anybody.
pub fn start(workspace: &Workspace) -> (Up, ColludingValidators, Quorum) {
    let up = workspace.up(THREE_LEDGERS);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0 validator/0..2");
    (up, ColludingValidators::of(workspace), Quorum::of_founders(workspace))
}

/// Exports the first evidence of `offence`, and returns what `evidence verify` says of it.
pub fn verify_offline(workspace: &Workspace, offence: &str) -> serde_json::Value {
    let id = await_offence(workspace, offence)["id"].clone();
    let export = format!("evidence export {} --out piece.evidence", id.as_str().unwrap());
    let exported = workspace.definite(&export, |_| false);
    assert_eq!(exported["id"], id, "{exported}");
    let verified = workspace.run("evidence verify piece.evidence")["evidence"][0].clone();
    assert_eq!(verified["id"], id);
    verified
}

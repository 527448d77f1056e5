//! Validators 0, 1 and 2, a quorum of four, who have copied their keys and relay their own
//! forgeries.

use std::sync::Arc;

use tidewater_byzantine::forged_handover::bls_message;
use tidewater_byzantine::forgery;
use tidewater_connector::{Destination, Source, SubmitResult, connect_all};
use tidewater_net::{Network, keyfile};
use tidewater_protocol::*;
use tokio::runtime::Runtime;

use crate::driver::{Workspace, eventually};
use crate::vote_key;

pub struct ColludingValidators {
    network: Network,
    keys: [VoteKey; 3],
    sources: Vec<Arc<dyn Source>>,
    destinations: Vec<Arc<dyn Destination>>,
    runtime: Runtime,
}

impl ColludingValidators {
    pub fn of(workspace: &Workspace) -> Self {
        let network = workspace.network_dir().network().clone();
        network.load_ring(&network.ring_path().unwrap()).unwrap();
        let (network, keys) = (network.latest(), Self::keys(workspace));
        let runtime = Runtime::new().unwrap();
        let (sources, destinations) =
            runtime.block_on(async { connect_all(&network, workspace.network_dir().dialer(), 0) });
        Self { network, keys, sources, destinations, runtime }
    }

    pub fn keys(workspace: &Workspace) -> [VoteKey; 3] {
        [0, 1, 2].map(|it| keyfile::read_vote_key(&workspace.path(vote_key(it))).unwrap())
    }

    /// Ledger 0 as it stands.
    pub fn truth(&self) -> Checkpoint {
        self.header().checkpoint()
    }

    /// Ledger 0's newest header.
    pub fn header(&self) -> Header {
        self.header_of(0)
    }

    /// Any ledger's newest header, once it can tell.
    pub fn header_of(&self, ledger: usize) -> Header {
        let mut newest = None;
        eventually(|| {
            newest = self.runtime.block_on(self.sources[ledger].newest()).ok();
            newest.is_some()
        });
        newest.unwrap().header().clone()
    }

    /// The certificates that ledger 1 relies on.
    pub fn trusted(&self) -> Vec<Certificate> {
        self.runtime
            .block_on(self.destinations[1].trusted_certificates(LedgerId(0), 0..1))
            .unwrap_or_default()
    }

    /// The header that ledger 0 finalized at `height`.
    pub fn header_at(&self, height: Height) -> SignedHeader {
        self.runtime.block_on(self.sources[0].header_at(height)).unwrap().proof().clone()
    }

    /// The proof of ledger 0's newest recovery.
    pub fn recovery(&self) -> Option<RecoveryProof> {
        self.runtime.block_on(self.sources[0].handovers(Epoch(0))).ok()?.recoveries.pop()
    }

    /// Ledger 0's governors begin era 1 with `committee`, and ledger 1's adopt it with nothing to reopen.
    pub fn recover(&self, workspace: &Workspace, committee: &Committee, epoch: Epoch) {
        let faucet = workspace.network_dir().faucet().unwrap();
        let governor = |ledger, index| faucet.governor(LedgerId(ledger), index);
        let (source, era, addresses) =
            (LedgerId(0), Era(1), crate::byzantine_quorum::nowhere(committee));
        let committee = committee.clone();
        let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
        (0..2).for_each(|index| recovery.approve(self.network.id(), index, &governor(0, index)));
        // A read may fail on a busy machine, so the first proof that arrives is kept.
        let proof = std::cell::OnceCell::new();
        let took_effect = || self.recovery().map(|it| _ = proof.set(it)).is_some();
        self.upload(0, Submission::Recovery { recovery, lost: None }, took_effect);
        let proof = proof.into_inner().unwrap();
        let sent = proof.signed_header.header.outbound[1];
        let resumption = Resumption::at(sent, ConsistencyProof::default(), Sequence(sent.size));
        let mut adoption = Adoption::new(LedgerId(1), proof, resumption);
        (0..2).for_each(|index| adoption.approve(index, &governor(1, index)));
        self.show_until_accepted(&Submission::Adoption(adoption));
    }

    /// Whether more of a ledger's replicas than may lie have pruned its header at `height`.
    pub fn has_pruned(&self, ledger: usize, height: Height) -> bool {
        let header = self.runtime.block_on(self.sources[ledger].header_at(height));
        header == Err(tidewater_connector::LedgerError::Pruned)
    }

    /// A forged transfer of a million to account 1/0, as the message after the last of `truth`. The
    /// other lanes are left true, so that no replica can detect the forgery from a later lane head.
    pub fn forged_delivery(&self, truth: &Checkpoint) -> Submission {
        let (checkpoint, excerpt) = self.continuation(truth);
        self.delivery(&checkpoint, excerpt)
    }

    /// The checkpoint and the message of that delivery, for others to sign.
    pub fn continuation(&self, truth: &Checkpoint) -> (Checkpoint, BatchWithProof) {
        self.continuation_to(LedgerId(1), truth)
    }

    /// The same, for any ledger.
    pub fn continuation_to(
        &self,
        ledger: LedgerId,
        truth: &Checkpoint,
    ) -> (Checkpoint, BatchWithProof) {
        self.runtime.block_on(forgery::continuation(&*self.sources[0], truth, ledger)).unwrap()
    }

    /// All of the lane to ledger 1 under `truth`, with a forged transfer in place of message `forged`.
    pub fn delivery_with_one_forgery(&self, truth: &Checkpoint, forged: u64) -> Submission {
        let head = truth.lane(LedgerId(1)).copied().unwrap();
        let read =
            self.sources[0].read(LedgerId(1), Sequence(0)..Sequence(head.size), head, 1 << 20);
        let sent = self.runtime.block_on(read).unwrap().messages;
        let (mut messages, forgery) =
            (MessageBatchBuilder::new(sent.lane(), Sequence(0)), forgery::BODY.to_bytes());
        for (number, body) in sent.iter() {
            messages.push(if number.0 == forged { &forgery } else { body });
        }
        let messages = messages.finish();
        let (tree, mut checkpoint) = (MemoryTree::from_iter(messages.leaf_hashes()), truth.clone());
        checkpoint.edit_rows(|rows| rows.outbound[1] = tree.head());
        self.delivery(&checkpoint, BatchWithProof::build(&tree, messages, head.size).unwrap())
    }

    /// The last message to ledger 1 under `truth`.
    pub fn true_delivery(&self, truth: &Checkpoint) -> Submission {
        let head = truth.lane(LedgerId(1)).copied().unwrap();
        let last = Sequence(head.size - 1)..Sequence(head.size);
        let excerpt = self.runtime.block_on(self.sources[0].read(LedgerId(1), last, head, 0));
        self.delivery(truth, excerpt.unwrap())
    }

    /// All the messages to ledger 1 under `truth`, with an empty one in place of number `forged`.
    pub fn delivery_with_forgery(&self, truth: &Checkpoint, forged: Sequence) -> Submission {
        let head = truth.lane(LedgerId(1)).copied().unwrap();
        let all =
            self.sources[0].read(LedgerId(1), Sequence(0)..Sequence(head.size), head, 1 << 20);
        let sent = self.runtime.block_on(all).unwrap().messages;
        let mut run = MessageBatchBuilder::new(sent.lane(), Sequence(0));
        sent.iter().for_each(|(it, body)| _ = run.push(if it == forged { &[] } else { body }));
        let excerpt = BatchWithProof { messages: run.finish(), proof: RangeProof::default() };
        let (mut lie, tree) =
            (truth.clone(), MemoryTree::from_iter(excerpt.messages.leaf_hashes()));
        lie.edit_rows(|rows| rows.outbound[1] = tree.head());
        self.delivery(&lie, excerpt)
    }

    /// Ledger 0's word that it has applied one more of ledger 1's messages than it has.
    pub fn forged_acknowledgement(&self, truth: &Checkpoint) -> Submission {
        let mut forged = truth.clone();
        forged.edit_rows(|rows| rows.applied[1].size += 1);
        Submission::Acknowledgement(self.certify(&forged).narrowed(LedgerId(1)))
    }

    /// Evidence against validator 0 alone.
    pub fn one_equivocates(&self, truth: &Checkpoint) -> Submission {
        let [a, b] = [truth.clone(), forgery::checkpoint(truth)]
            .map(|checkpoint| Vote::sign(checkpoint, ValidatorIndex(0), &self.keys[0]));
        Submission::Evidence(
            Evidence::find(
                self.network.genesis(),
                a,
                b,
                Some(&self.network.genesis().committee),
                &[],
            )
            .unwrap()
            .0,
        )
    }

    /// Hands over from `last` to themselves, in a block that ledger 0 never made.
    pub fn usurpation(&self, last: &Checkpoint) -> Submission {
        let next = self.network.genesis().committee.clone();
        let last = Checkpoint { next: Some(next.digest()), ..last.clone() };
        Submission::Handover(Handover::certified(self.certify(&last), &next, &next))
    }

    /// The delivery of `excerpt`, under their own certificate.
    pub fn delivery(&self, checkpoint: &Checkpoint, excerpt: BatchWithProof) -> Submission {
        Submission::Delivery(Delivery { certificate: self.certify(checkpoint), batch: excerpt })
    }

    pub fn certify(&self, checkpoint: &Checkpoint) -> Certificate {
        let signatures = self.keys.each_ref().map(|key| key.sign(&bls_message(checkpoint)));
        let (votes, committee) =
            ((0..).map(ValidatorIndex).zip(&signatures), &self.network.genesis().committee);
        Certificate::aggregate(checkpoint.clone(), committee, votes).unwrap()
    }

    /// Submits `submission` to ledger 1 until that gives a final result, and returns the result.
    pub fn show(&self, submission: &Submission) -> SubmitResult {
        self.show_to(1, submission)
    }

    /// The same, for any ledger.
    pub fn show_to(&self, ledger: usize, submission: &Submission) -> SubmitResult {
        let mut verdict = SubmitResult::TryLater;
        eventually(|| {
            verdict = self.runtime.block_on(self.destinations[ledger].submit(submission.clone()));
            use SubmitResult::{Invalid, Redundant, Undecided};
            matches!(verdict, Redundant | Invalid(_) | Undecided(_))
        });
        verdict
    }

    /// Uploads `submission` to a ledger until it `took_effect`.
    pub fn upload(&self, ledger: usize, submission: Submission, took_effect: impl Fn() -> bool) {
        eventually(|| {
            self.runtime.block_on(self.destinations[ledger].submit(submission.clone()));
            took_effect()
        });
    }

    /// Hands `submission` to ledger 1 until that holds it. It is refused for as long as the
    /// handover that it depends on only waits for a block.
    pub fn show_until_accepted(&self, submission: &Submission) {
        eventually(|| self.show(submission) == SubmitResult::Redundant);
    }
}

//! An attacker that holds a quorum of a committee's vote keys, and signs without any validator's
//! process.

use std::sync::Arc;

use tidewater_byzantine::forged_handover::bls_message;
use tidewater_connector::{
    Destination, Source, connect_all,
    pb::{self, validator_client::ValidatorClient},
};
use tidewater_net::{Channel, Dialer, Network};
use tidewater_protocol::*;
use tokio::runtime::Runtime;

use crate::driver::{Workspace, eventually};

/// The holder of the first seats' keys, and its connections to ledger 0.
pub struct StolenKeys {
    pub network: Network,
    pub runtime: Runtime,
    pub committee: Committee,
    keys: Vec<VoteKey>,
    source: Arc<dyn Source>,
    destination: Arc<dyn Destination>,
}

impl StolenKeys {
    pub fn new(workspace: &Workspace, committee: Committee, keys: Vec<VoteKey>) -> Self {
        let (network, runtime) =
            (workspace.network_dir().network().clone(), Runtime::new().unwrap());
        let (mut sources, mut destinations) =
            runtime.block_on(async { connect_all(&network, &Dialer::anonymous(), 0) });
        let (source, destination) = (sources.remove(0), destinations.remove(0));
        Self { network, runtime, committee, keys, source, destination }
    }

    /// Has ledger 0 end `epoch` in favour of the same committee, and returns the handover's block.
    pub fn end_epoch(&self, epoch: Epoch, addresses: &Addresses) -> VerifiedHeader {
        let (sitting, next) =
            (self.committee.digest(), NextCommittee::between(&self.committee, &self.committee));
        let proposal = Proposal {
            revisions: Vec::new(),
            epoch,
            current: sitting,
            next,
            addresses: addresses.clone(),
        };
        let signed = CommitteeChange::commit_digest(proposal.digest(self.network.id()), 0);
        let commits = self.sign(&signed);
        let commits =
            QuorumSignature::aggregate(&self.committee, (0..).map(ValidatorIndex).zip(&commits));
        let change = CommitteeChange { proposal, attempt: 0, commits: commits.unwrap() };
        let mut block = None;
        eventually(|| {
            self.submit(Submission::CommitteeChange(change.clone()));
            let mut known = self.runtime.block_on(self.source.handovers(epoch)).unwrap_or_default();
            // A running relayer may have had it certified between two of these reads.
            let certified = known.certified.iter().find(|it| it.epoch() == epoch);
            let height = certified.map(|it| it.certificate.checkpoint.height);
            let read = || self.runtime.block_on(self.source.header_at(height?)).ok();
            block = known.awaited.pop().map(|it| it.finality).or_else(read);
            block.is_some()
        });
        block.unwrap()
    }

    /// The certified handover that ends with `last`.
    pub fn certify(&self, last: &VerifiedHeader) -> Handover {
        let checkpoint = last.header().checkpoint();
        let votes = self.sign(&bls_message(&checkpoint));
        let certificate = Certificate::aggregate(
            checkpoint,
            &self.committee,
            (0..).map(ValidatorIndex).zip(&votes),
        );
        Handover::certified(certificate.unwrap(), &self.committee, &self.committee)
    }

    pub fn submit(&self, submission: Submission) {
        self.runtime.block_on(self.destination.submit(submission));
    }

    /// How far a founder says that it has come with ledger 0.
    pub fn progress(&self, founder: usize) -> Option<pb::SourceProgress> {
        let status =
            async { self.founder(founder).status(pb::ValidatorStatusRequest::default()).await };
        self.runtime.block_on(status).ok()?.into_inner().sources.into_iter().next()
    }

    pub fn founder(&self, number: usize) -> ValidatorClient<Channel> {
        let contact = self.network.file().validators[number].contact();
        ValidatorClient::new(Dialer::anonymous().channel(&contact))
    }

    fn sign(&self, digest: &Digest) -> Vec<VoteSignature> {
        self.keys.iter().map(|key| key.sign(digest)).collect()
    }
}

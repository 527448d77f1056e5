//! Keys, and a source's history that a test can grow and fork.

use std::sync::Arc;

use tidewater_aggregator::{CommitteeChain, CommitteeHistory};
use tidewater_connector::{AwaitedHandover, Handovers};
use tidewater_net::ValidatorEntry;
pub use tidewater_protocol::testing::{identity_key, vote_key};
use tidewater_protocol::*;

pub const SOURCE: LedgerId = LedgerId(0);
pub const DESTINATION: LedgerId = LedgerId(1);
pub const NO_PROOFS: &[(LedgerId, ConsistencyProof)] = &[];

pub fn member(number: u16, address: String) -> ValidatorEntry {
    ValidatorEntry {
        name: tidewater_net::NodeName::Validator(number),
        member: testing::member(number),
        address,
    }
}

pub fn ledger_keys(ledger: LedgerId) -> LedgerInfo {
    testing::ledger_info(ledger)
}

pub fn genesis(validators: u16) -> Arc<Genesis> {
    Arc::new(testing::Testnet::new(validators, 2).genesis)
}

/// The committee of the validators with these numbers, with the rules and register of [`genesis`].
pub fn committee(numbers: impl IntoIterator<Item = u16>) -> Committee {
    testing::Testnet::new(1, 2).committee(numbers)
}

pub fn vote(checkpoint: &Checkpoint, signer: u16) -> Vote {
    vote_with(checkpoint, signer, &vote_key(signer))
}

/// A vote of the kind that a validator would cast.
pub fn vote_with(checkpoint: &Checkpoint, signer: u16, key: &VoteKey) -> Vote {
    match checkpoint.next {
        Some(_) => Vote::sign(checkpoint.clone(), ValidatorIndex(signer), key),
        None => Vote::sign_batch(&[(checkpoint.clone(), ValidatorIndex(signer))], key).remove(0),
    }
}

/// One history of a ledger, with a checkpoint at every height. Clone it to fork it.
#[derive(Clone)]
pub struct History {
    pub genesis: Arc<Genesis>,
    pub ledger: LedgerId,
    pub lane: MemoryTree,
    pub blocks: Vec<VerifiedHeader>,
    pub awaited: Vec<AwaitedHandover>,
    pub changes: Vec<CommitteeChange>,
    pub recoveries: Vec<RecoveryProof>,
    era: Era,
    epoch: Epoch,
    committee: Committee,
}

impl History {
    pub fn new(genesis: &Arc<Genesis>, ledger: LedgerId) -> Self {
        Self {
            genesis: genesis.clone(),
            ledger,
            lane: MemoryTree::new(),
            blocks: Vec::new(),
            awaited: Vec::new(),
            recoveries: Vec::new(),
            era: Era(0),
            epoch: Epoch(0),
            committee: genesis.committee.clone(),
            changes: Vec::new(),
        }
    }

    /// A block that sends one message.
    pub fn send(&mut self, body: &str) -> VerifiedHeader {
        self.lane.append(leaf_hash(body.as_bytes()));
        self.seal(None)
    }

    pub fn hand_over(&mut self, next: Committee) -> VerifiedHeader {
        self.hand_over_to(testing::addresses(&next), next)
    }

    /// Carries out the validators' decision on `next`.
    pub fn hand_over_to(&mut self, addresses: Addresses, next: Committee) -> VerifiedHeader {
        let proposal =
            Proposal { addresses, ..testing::proposal(self.epoch, &self.committee, &next) };
        self.changes.push(testing::decide(self.genesis.network, proposal, &self.committee));
        self.announce(next)
    }

    /// Finalizes a handover, whatever the validators decided.
    pub fn announce(&mut self, next: Committee) -> VerifiedHeader {
        let finality = self.seal(Some(next.digest()));
        (self.epoch, self.committee) = (self.epoch.next(), next.clone());
        self.awaited.push(AwaitedHandover { finality: finality.clone(), next });
        finality
    }

    /// Begins the next era, in the current epoch or with another committee in the next.
    pub fn recover(&mut self, committee: Committee, addresses: Addresses) {
        self.epoch = if committee == self.committee { self.epoch } else { self.epoch.next() };
        (self.era, self.committee) = (self.era.next(), committee.clone());
        let (source, era, epoch) = (self.ledger, self.era, self.epoch);
        let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
        for index in 0..2 {
            recovery.approve(self.genesis.network, index, &testing::governor_key(source, index));
        }
        (self.awaited, self.changes) = Default::default();
        self.recoveries =
            vec![RecoveryProof { recovery, signed_header: self.seal(None).proof().clone() }];
    }

    pub fn handovers(&self) -> Handovers {
        Handovers {
            certified: Vec::new(),
            awaited: self.awaited.clone(),
            changes: self.changes.clone(),
            recoveries: self.recoveries.clone(),
            admitted_by: None,
        }
    }

    pub fn chain(&self) -> CommitteeChain {
        let mut chain = CommitteeChain::from_genesis(&self.genesis);
        chain.extend_with(&self.changes);
        chain
    }

    pub fn committees(&self) -> CommitteeHistory {
        let mut committees = CommitteeHistory::new(self.genesis.clone(), self.ledger);
        committees.update(self.handovers());
        committees
    }

    /// The proof between the lanes of two blocks.
    pub fn proofs(
        &self,
        old: &VerifiedHeader,
        new: &VerifiedHeader,
    ) -> Vec<(LedgerId, ConsistencyProof)> {
        let size = |block: &VerifiedHeader| block.header().outbound[DESTINATION.index()].size;
        vec![(DESTINATION, ConsistencyProof::build(&self.lane, size(old), size(new)).unwrap())]
    }

    pub fn finalize(&self, header: Header) -> VerifiedHeader {
        testing::finalize(&header).verify(&self.genesis).unwrap()
    }

    fn seal(&mut self, next: Option<Digest>) -> VerifiedHeader {
        let block = self.finalize(Header {
            network: self.genesis.network,
            ledger: self.ledger,
            height: Height(self.blocks.len() as u64 + 1),
            parent: self.blocks.last().map(|block| block.header().digest()).unwrap_or_default(),
            time_ms: 0,
            block: self.lane.head().root,
            entries: TreeHead::empty(),
            era: self.era,
            epoch: self.epoch,
            committee: self.committee.digest(),
            next,
            outbound: vec![TreeHead::empty(), self.lane.head()],
            applied: vec![TreeHead::empty(); 2],
            settled: vec![0; 2],
            form: HeaderForm::first(self.committee.rules()),
            adopted: vec![Era(0); 2],
            is_checkpoint: true,
        });
        self.blocks.push(block.clone());
        block
    }
}

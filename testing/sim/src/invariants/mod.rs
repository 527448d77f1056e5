//! The invariant checker. It sees everything that any node signs, publishes or finds on its disk,
//! and fails the run when a promise is broken.
//!
//! Its thresholds come from the promises, never from the product's code. No node can see its state.

mod consensus_votes;
mod reexecution;
mod validator_votes;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tidewater_ledger_state::Block;
use tidewater_ledger_store::Store;
use tidewater_protocol::{
    Checkpoint, Committee, Digest, Epoch, Era, Evidence, Header, Height, LedgerId,
    VerifiedEvidence, Vote,
};

use consensus_votes::ConsensusVotes;
pub use consensus_votes::Voter;
use reexecution::Chain;
use validator_votes::Votes;

use crate::net::Name;
use crate::storage::DriveId;
use crate::world::{
    ADMITTING, ALL_LEDGERS, ENDORSEMENT, JOINED, NETWORK, SUCCESSORS, Setup, SimRules, rules,
};

pub const QUORUM: usize = 27;

/// Returns the committee that must sign a true checkpoint.
pub fn committee_of(checkpoint: &Checkpoint) -> &'static Committee {
    match checkpoint.epoch {
        Epoch(0) => &NETWORK.genesis.committee,
        _ if checkpoint.ledgers() == ALL_LEDGERS => &ADMITTING,
        _ if checkpoint.committee == SUCCESSORS.digest() || rules() != SimRules::Two => &SUCCESSORS,
        _ => &ENDORSEMENT.1,
    }
}

pub struct Invariants {
    pub chains: Vec<Chain>,
    pub consensus_votes: ConsensusVotes,
    pub votes: Votes,
    /// What each honest validator first signed at each height, in whichever epoch.
    voted: BTreeMap<(u16, LedgerId, (Era, Height)), Digest>,
    pub byzantine_validators: BTreeSet<String>,
    /// The verified evidence that relayers and ledgers have produced.
    pub convictions: Vec<VerifiedEvidence>,
    /// The ledger that the scenario has forked. From then on there is no single history to compare
    /// its lanes with.
    pub forked: Option<LedgerId>,
    evidence: BTreeSet<Digest>,
    finals: BTreeMap<(LedgerId, Height), BTreeSet<Digest>>,
    /// Final blocks that wait for their audit.
    waiting: BTreeMap<(LedgerId, Height), (Block, Header)>,
    /// The highest header that a replica signed with each disk.
    signed: BTreeMap<DriveId, Height>,
}

impl Invariants {
    pub fn new(setup: &Setup) -> Self {
        Self {
            chains: setup
                .ledgers()
                .into_iter()
                .map(|ledger| Chain::new(setup.charter(ledger)))
                .collect(),
            consensus_votes: ConsensusVotes::new(setup.byzantine_replicas.clone()),
            votes: Votes::default(),
            voted: BTreeMap::new(),
            byzantine_validators: setup
                .byzantine_validators
                .iter()
                .map(|number| format!("validator/{number}"))
                .collect(),
            convictions: Vec::new(),
            forked: None,
            evidence: BTreeSet::new(),
            finals: BTreeMap::new(),
            waiting: BTreeMap::new(),
            signed: BTreeMap::new(),
        }
    }

    /// Checks that a ledger has only one final header at each height.
    pub fn on_final(&mut self, header @ &Header { ledger, height, .. }: &Header) -> Result<()> {
        let finals = self.finals.entry((ledger, height)).or_default();
        finals.insert(header.digest());
        ensure!(
            finals.len() == 1 || self.forked == Some(ledger),
            "ledger {ledger} forked at height {height}"
        );
        Ok(())
    }

    /// Audits the blocks up to a replica's newest header that no other replica has shown yet. A
    /// block that cannot be audited yet is copied, because its replicas may prune it meanwhile.
    pub fn on_tip(&mut self, tip: &Header, store: &Store) -> Result<()> {
        self.on_final(tip)?;
        if self.forked.is_some() {
            return Ok(());
        }
        let audited = self.chains[tip.ledger.index()].header().height;
        for height in (audited.0 + 1..=tip.height.0).map(Height) {
            if !self.waiting.contains_key(&(tip.ledger, height))
                && let (Ok(block), Ok(header)) = (store.block_at(height), store.header(height))
                && let Some((block, header)) = block.found().zip(header.found())
            {
                self.on_final(&header)?;
                self.waiting.insert((tip.ledger, height), (block, header));
            }
        }
        while self.audit_any()? {}
        Ok(())
    }

    /// Audits the next block of some ledger, and says whether it could.
    fn audit_any(&mut self) -> Result<bool> {
        let mut ledgers = (0..self.chains.len() as u16).map(LedgerId);
        ledgers.try_fold(false, |audited, ledger| Ok(self.audit_next(ledger)? || audited))
    }

    /// Audits a ledger's next block, and says whether it could.
    fn audit_next(&mut self, ledger: LedgerId) -> Result<bool> {
        let (before, rest) = self.chains.split_at_mut(ledger.index());
        let [chain, after @ ..] = rest else { return Ok(false) };
        let sources = Vec::from_iter(before.iter().chain(&*after));
        let next = (ledger, chain.header().height.next());
        let Some((block, header)) = self.waiting.get(&next) else { return Ok(false) };
        // The source's blocks come first, unless this one relies on what never was final.
        let is_final = |it: &Checkpoint| is_final(&self.finals, it);
        if sources.iter().any(|source| source.is_behind(block, is_final)) {
            return Ok(false);
        }
        chain.extend(block, header, &sources, |it| self.votes.check(it, is_final))?;
        Ok(self.waiting.remove(&next).is_some())
    }

    /// Checks that an honest validator signs only final checkpoints, and only one at each height.
    pub fn on_vote(&mut self, number: u16, drive: DriveId, vote: &Vote) -> Result<()> {
        let Checkpoint { source, height, .. } = vote.checkpoint;
        self.votes.record(drive, vote);
        if !self.byzantine_validators.contains(&format!("validator/{number}")) {
            let is_final = is_final(&self.finals, &vote.checkpoint);
            ensure!(is_final, "validator {number} signed what is not final, at {source}/{height}");
            let (digest, place) = (vote.checkpoint.digest(), vote.checkpoint.position());
            let first = *self.voted.entry((number, source, place)).or_insert(digest);
            ensure!(
                self.votes.is_sole(vote) && first == digest,
                "validator {number} signed twice at {source}/{height}"
            );
        }
        Ok(())
    }

    pub fn on_header_signed(&mut self, drive: DriveId, height: Height) {
        let signed = self.signed.entry(drive).or_default();
        *signed = height.max(*signed);
    }

    /// Checks that every block that a replica signed is on its disk after a crash.
    pub fn on_store_opened(&self, name: Name, drive: DriveId, committed: Height) -> Result<()> {
        let signed = self.signed.get(&drive).copied().unwrap_or_default();
        ensure!(
            committed >= signed,
            "{name:?} signed for block {signed}, and has lost it in a crash"
        );
        Ok(())
    }

    /// Checks that evidence verifies and names no honest validator.
    pub fn on_evidence(&mut self, evidence: &Evidence) -> Result<()> {
        if !self.evidence.insert(evidence.id()) {
            return Ok(());
        }
        let conviction = evidence.verify(&JOINED)?;
        // Only a guilty quorum can make a ledger follow a committee that was never elected.
        let has_sat = committee_of(&evidence.subject()).digest() == conviction.committee();
        ensure!(
            evidence.is_fork() || has_sat || self.byzantine_validators.len() >= QUORUM,
            "evidence accuses a committee that never sat"
        );
        let innocent =
            conviction.offenders().iter().find(|it| !self.byzantine_validators.contains(&it.name));
        ensure!(innocent.is_none(), "evidence names an honest validator: {innocent:?}");
        self.convictions.push(conviction);
        Ok(())
    }
}

fn is_final(
    finals: &BTreeMap<(LedgerId, Height), BTreeSet<Digest>>,
    checkpoint: &Checkpoint,
) -> bool {
    finals
        .get(&(checkpoint.source, checkpoint.height))
        .is_some_and(|it| it.contains(&checkpoint.block))
}

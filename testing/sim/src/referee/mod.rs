//! Sees all that any node signs, shows or finds on its disk, and objects when a promise breaks.
//!
//! Its numbers are the promises' own, and never taken from the product. No node can see it.

mod chain;
mod engines;
mod votes;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tidewater_ledger_state::Block;
use tidewater_ledger_store::Store;
use tidewater_protocol::{
    Checkpoint, Committee, Digest, Epoch, Era, Evidence, Header, Height, LedgerId,
    VerifiedEvidence, Vote,
};

use chain::Chain;
use engines::Engines;
pub use engines::Voter;
use votes::Votes;

use crate::drive::DriveId;
use crate::net::Name;
use crate::world::{LEDGERS, NETWORK, Rules, SUCCESSORS, other};

pub const QUORUM: usize = 27;

/// The committee that answers for a true checkpoint.
pub fn committee_of(checkpoint: &Checkpoint) -> &'static Committee {
    if checkpoint.epoch == Epoch(0) { &NETWORK.genesis.committee } else { &SUCCESSORS }
}

pub struct Referee {
    pub chains: [Chain; 2],
    pub engines: Engines,
    pub votes: Votes,
    /// What each honest validator first signed at each height, in whichever epoch.
    voted: BTreeMap<(u16, LedgerId, (Era, Height)), Digest>,
    pub corrupt: BTreeSet<String>,
    /// What the evidence of relayers and ledgers proves.
    pub convictions: Vec<VerifiedEvidence>,
    /// The ledger that a story has forked. From then on there is no one truth to hold lanes to.
    pub forked: Option<LedgerId>,
    evidence: BTreeSet<Digest>,
    finals: BTreeMap<(LedgerId, Height), BTreeSet<Digest>>,
    /// Final blocks that wait for their audit.
    waiting: BTreeMap<(LedgerId, Height), (Block, Header)>,
    /// The highest header that a replica signed with each disk.
    signed: BTreeMap<DriveId, Height>,
}

impl Referee {
    pub fn new(rules: &Rules) -> Self {
        Self {
            chains: LEDGERS.map(|ledger| Chain::new(rules.charter(ledger))),
            engines: Engines::default(),
            votes: Votes::default(),
            voted: BTreeMap::new(),
            corrupt: rules.corrupt.iter().map(|number| format!("validator/{number}")).collect(),
            convictions: Vec::new(),
            forked: None,
            evidence: BTreeSet::new(),
            finals: BTreeMap::new(),
            waiting: BTreeMap::new(),
            signed: BTreeMap::new(),
        }
    }

    /// A ledger has one final header at each height.
    pub fn on_final(&mut self, header @ &Header { ledger, height, .. }: &Header) -> Result<()> {
        let finals = self.finals.entry((ledger, height)).or_default();
        finals.insert(header.digest());
        ensure!(
            finals.len() == 1 || self.forked == Some(ledger),
            "ledger {ledger} forked at height {height}"
        );
        Ok(())
    }

    /// Audits all the blocks up to a replica's tip that it has, and that no other has shown yet.
    /// One whose turn has not come is copied, for its replicas may have pruned it by then.
    pub fn on_tip(&mut self, tip: &Header, store: &Store) -> Result<()> {
        self.on_final(tip)?;
        if self.forked.is_some() {
            return Ok(());
        }
        let audited = self.chains[tip.ledger.index()].header().height;
        for height in (audited.0 + 1..=tip.height.0).map(Height) {
            if !self.waiting.contains_key(&(tip.ledger, height))
                && let (Ok(block), Ok(header)) = (store.block_at(height), store.header(height))
                && let Some((block, header)) = block.here().zip(header.here())
            {
                self.on_final(&header)?;
                self.waiting.insert((tip.ledger, height), (block, header));
            }
        }
        while self.audit_next(tip.ledger)? || self.audit_next(other(tip.ledger))? {}
        Ok(())
    }

    /// Audits a ledger's next block, and says whether it could.
    fn audit_next(&mut self, ledger: LedgerId) -> Result<bool> {
        let [chain, source] =
            self.chains.get_disjoint_mut([ledger, other(ledger)].map(LedgerId::index))?;
        let next = (ledger, chain.header().height.next());
        let Some((block, header)) = self.waiting.get(&next) else { return Ok(false) };
        // The source's blocks come first, unless this one relies on what never was final.
        let is_final = |it: &Checkpoint| is_final(&self.finals, it);
        if source.is_behind(block, is_final) {
            return Ok(false);
        }
        chain.extend(block, header, source, |it| self.votes.check(it, is_final))?;
        Ok(self.waiting.remove(&next).is_some())
    }

    /// An honest validator signs only what is final, and one thing at a height.
    pub fn on_vote(&mut self, number: u16, drive: DriveId, vote: &Vote) -> Result<()> {
        let Checkpoint { source, height, .. } = vote.checkpoint;
        self.votes.record(drive, vote);
        if !self.corrupt.contains(&format!("validator/{number}")) {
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

    /// What a replica has signed for is on its disk after any crash.
    pub fn on_store_opened(&self, name: Name, drive: DriveId, committed: Height) -> Result<()> {
        let signed = self.signed.get(&drive).copied().unwrap_or_default();
        ensure!(
            committed >= signed,
            "{name:?} signed for block {signed}, and has lost it in a crash"
        );
        Ok(())
    }

    /// Evidence verifies and names no honest validator.
    pub fn on_evidence(&mut self, evidence: &Evidence) -> Result<()> {
        if !self.evidence.insert(evidence.id()) {
            return Ok(());
        }
        let conviction = evidence.verify(&NETWORK.genesis)?;
        // Only a guilty quorum can make a ledger follow a committee that never sat.
        let has_sat = committee_of(&evidence.subject()).digest() == conviction.committee();
        ensure!(
            evidence.is_fork() || has_sat || self.corrupt.len() >= QUORUM,
            "evidence accuses a committee that never sat"
        );
        let innocent = conviction.offenders().iter().find(|it| !self.corrupt.contains(&it.name));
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

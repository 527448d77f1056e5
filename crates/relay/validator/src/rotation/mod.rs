//! A validator's chain of committees, and its part in the agreement that extends the chain
//! (protocol.md, section 6).
//!
//! This state machine has no I/O. No ledger takes part, so none can force, block or delay a change.

mod agreement;
mod durable_state;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

pub use agreement::Phase;
use agreement::{Agreement, EarlierState, State};
pub use durable_state::DurableRotation;
use tidewater_aggregator::{CommitteeChain, Offer, Reply, TrustAnchor};
use tidewater_protocol::{
    AppliedChange, Bytes, CommitteeChange, Decode, DecodeError, Digest, Encode, Epoch, Genesis,
    PublicKey, VerifyError, VoteKey,
};

/// A validator's commit votes, by epoch and committee, each with what it needs to complete that change.
type Commits = BTreeMap<(Epoch, Digest), State>;

/// The stored vote key, chain, state of the agreement, and time of leaving the committee.
type Record<S> = (PublicKey, TrustAnchor, Vec<AppliedChange>, S, Option<u64>);

/// Decodes what [`Rotation::sync`] stored, in this release or in one without a precommit vote.
fn decode(bytes: Bytes) -> Result<(Record<State>, Commits), DecodeError> {
    Decode::from_bytes(bytes.clone()).or_else(|_| {
        let (key, anchor, changes, state, dropped_at_ms) =
            Record::<EarlierState>::from_bytes(bytes)?;
        Ok(((key, anchor, changes, state.into(), dropped_at_ms), Commits::new()))
    })
}

/// One validator's chain of committees, and its votes on the next committee.
#[derive(Debug)]
pub struct Rotation {
    key: PublicKey,
    chain: CommitteeChain,
    /// The agreement in progress, while this validator is a member of the newest committee.
    agreement: Option<Agreement>,
    /// Its commit votes on every chain, because a trust anchor can lead back to an earlier epoch.
    commits: Commits,
    /// When this validator learned that it has left the committee, in Unix milliseconds.
    dropped_at_ms: Option<u64>,
    /// Whether it has lost the record of its votes, and so may cast no more of them.
    abstains: bool,
    synced: Option<Arc<DurableRotation>>,
}

impl Rotation {
    /// The state of the validator with `key`: new, or as [`sync`](Self::sync) last stored it.
    pub fn open(genesis: &Arc<Genesis>, key: PublicKey, stored: Option<Bytes>) -> io::Result<Self> {
        let ((owner, anchor, changes, state, dropped_at_ms), commits) = match stored {
            Some(bytes) => decode(bytes).map_err(io::Error::other)?,
            None => (
                (key, TrustAnchor::of(genesis), Vec::new(), State::default(), None),
                Commits::new(),
            ),
        };
        // Another key's record says nothing of what this key has voted for.
        if owner != key {
            return Err(io::Error::other("it is the record of another vote key"));
        }
        let chain = CommitteeChain::restore(genesis.clone(), anchor, changes);
        let mut rotation = Self {
            commits,
            dropped_at_ms,
            abstains: false,
            chain,
            ..Self::without_record(genesis, key)
        };
        rotation.begin_epoch(state);
        rotation.synced = Some(Arc::new(rotation.snapshot()));
        Ok(rotation)
    }

    /// The changes of committee in a stored state.
    pub(crate) fn stored_changes(
        stored: Bytes,
    ) -> io::Result<Vec<tidewater_protocol::CommitteeChange>> {
        let ((_, _, changes, ..), _) = decode(stored).map_err(io::Error::other)?;
        Ok(changes.into_iter().map(|it| it.change).collect())
    }

    /// The state of a key that has stored nothing. Its first [`sync`](Self::sync) stores it, so that
    /// either copy of the record is enough from then on.
    pub fn unused(genesis: &Arc<Genesis>, key: PublicKey) -> io::Result<Self> {
        Ok(Self { synced: None, ..Self::open(genesis, key, None)? })
    }

    /// The state of a validator that has lost what it stored. It cannot know in which epochs it has
    /// voted, so it takes no part in any agreement, and stores nothing. It learns the chain again.
    pub fn without_record(genesis: &Arc<Genesis>, key: PublicKey) -> Self {
        let chain = CommitteeChain::from_genesis(genesis);
        Self {
            key,
            chain,
            agreement: None,
            commits: Commits::new(),
            dropped_at_ms: None,
            abstains: true,
            synced: None,
        }
    }

    /// Whether it was made [without its record](Self::without_record).
    pub fn abstains(&self) -> bool {
        self.abstains
    }

    /// Its chain of committees, which may not be stored yet.
    pub fn chain(&self) -> &CommitteeChain {
        &self.chain
    }

    /// The newest epoch of its chain.
    pub fn epoch(&self) -> Epoch {
        self.chain.epoch()
    }

    /// Starts a new chain from the committee that this validator's operator adopted, unless it is on this one.
    pub fn adopt(&mut self, anchor: &TrustAnchor) {
        if !self.chain.contains(anchor.epoch, anchor.committee.digest()) {
            self.chain = CommitteeChain::new(self.chain.genesis().clone(), anchor.clone());
            self.begin_epoch(State::default());
        }
    }

    fn on_change(&mut self, change: &CommitteeChange) -> Result<(), VerifyError> {
        if self.chain.extend(change)? {
            self.begin_epoch(State::default());
        }
        Ok(())
    }

    /// Learns the decisions that this validator has verified elsewhere.
    pub fn on_chain(&mut self, chain: &CommitteeChain) {
        if chain.anchor() == self.chain.anchor() && chain.epoch() > self.chain.epoch() {
            self.chain = chain.clone();
            self.begin_epoch(State::default());
        }
    }

    /// Takes in what a member or the operator offered.
    pub fn on_offer(&mut self, offer: Offer) -> Result<(), VerifyError> {
        match (offer, &mut self.agreement) {
            (Offer::Change(change), _) => self.on_change(&change),
            (Offer::Proposal(approved), Some(agreement))
                if approved.proposal.epoch == self.chain.epoch() =>
            {
                agreement.on_proposal(approved)
            }
            (Offer::Prepared(status), Some(agreement)) => agreement.on_status(status),
            (Offer::Proposal(_) | Offer::Prepared(_), _) => Ok(()),
        }
    }

    /// Takes in the reply of the member with the vote key `from`, whose identity the connection proved.
    pub fn on_reply(&mut self, from: &PublicKey, reply: Reply) -> Result<(), VerifyError> {
        let current = self.chain.current();
        match (reply, &mut self.agreement) {
            (Reply::Decided(change), _) => self.on_change(&change),
            (Reply::Undecided(epoch, committee, report), Some(agreement))
                if (epoch, committee) == (self.chain.epoch(), current.digest()) =>
            {
                current.index_of(from).map_or(Ok(()), |signer| agreement.on_report(signer, report))
            }
            _ => Ok(()),
        }
    }

    /// Casts the votes that are due. `now` is a monotonic time, and `now_ms` the Unix time.
    pub fn advance(&mut self, now: Duration, now_ms: u64, key: &VoteKey) {
        let change = self.agreement.as_mut().and_then(|it| it.advance(now, now_ms, key));
        if let Some(state) = self.agreement.as_ref().and_then(|it| it.state().committed()) {
            self.commits.insert((self.chain.epoch(), self.chain.current().digest()), state);
        }
        if let Some(change) = change {
            self.on_change(&change).expect("its proposal and its commit votes were verified");
        }
        let is_dropped = self.chain.dropped_after(&self.key).is_some();
        self.dropped_at_ms = is_dropped.then(|| self.dropped_at_ms.unwrap_or(now_ms));
    }

    /// Calls `store` to make the state durable if it has changed, and only then returns it.
    pub fn sync(
        &mut self,
        store: impl FnOnce(&[u8]) -> io::Result<()>,
    ) -> io::Result<Arc<DurableRotation>> {
        let new = self.snapshot();
        let is_same = |old: &&Arc<DurableRotation>| {
            (old.chain.anchor(), old.chain.epoch(), &old.agreement, old.dropped_at_ms)
                == (new.chain.anchor(), new.chain.epoch(), &new.agreement, new.dropped_at_ms)
                && old.is_deciding == new.is_deciding
        };
        if let Some(unchanged) = self.synced.as_ref().filter(is_same) {
            return Ok(unchanged.clone());
        }
        if !self.abstains {
            let (anchor, changes) = (new.chain.anchor(), new.chain.changes());
            let record = (self.key, anchor, changes, &new.agreement, new.dropped_at_ms);
            store(&(record, &self.commits).to_bytes())?;
        }
        Ok(self.synced.insert(Arc::new(new)).clone())
    }

    fn snapshot(&self) -> DurableRotation {
        let agreement = self.agreement.as_ref().map(Agreement::state).cloned().unwrap_or_default();
        let is_deciding = self.agreement.as_ref().is_some_and(Agreement::is_deciding);
        DurableRotation {
            chain: self.chain.clone(),
            agreement,
            is_deciding,
            dropped_at_ms: self.dropped_at_ms,
        }
    }

    fn begin_epoch(&mut self, mut state: State) {
        let (ring, current) = (self.chain.ring().clone(), self.chain.current());
        let genesis = Arc::new(Genesis { ring, ..(**self.chain.genesis()).clone() });
        // Section 6, agreement rule 4: one commit vote for an epoch and committee.
        if state.report.commit.is_none()
            && let Some(committed) = self.commits.get(&(self.chain.epoch(), current.digest()))
        {
            state = committed.clone();
        }
        let signer = current.index_of(&self.key).filter(|_| !self.abstains);
        self.agreement =
            signer.map(|signer| Agreement::new(genesis, current.clone(), signer, state));
    }
}

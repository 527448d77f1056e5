//! Key proofs: a ledger's revisions, with the proof that a committee has endorsed the last
//! (protocol.md, rules 5.6 and 5.7).
//!
//! A key proof reads no register and belongs to no version of the rules. So it reaches a ledger that
//! cannot carry out the changes of committee that lead to it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::current_keys::last_terms;
use crate::members::Members;
use crate::standing::{revision_leaf, revision_tree};
use crate::step::{malformed, seated};
use crate::{
    Any, Committee, CommitteeChange, CommitteeHead, Decode, DecodeError, Digest, Encode, Epoch,
    Genesis, IndexedPath, MAX_MEMBERS, NextCommittee, Proposal, QuorumSignature, Reader, Revision,
    Rules, Seat, Signers, Terms, VerifyError, canonical,
};

/// The most links that a ledger verifies for one key proof. Each costs a pairing within one block.
const MAX_LINKS: usize = 1024;

/// The part of a committee change that every version of the rules can verify.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Link {
    /// A change of rules 1.
    Whole(CommitteeChange),
    /// A later change, without its register.
    Step(StepLink),
}

/// What the commit votes of a change of rules 2 or later cover, with the members that it seats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepLink {
    /// The epoch that ends.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub current: Digest,
    /// The head of the next committee.
    pub head: CommitteeHead,
    /// Its members, as in a [`Step`](crate::Step).
    pub seats: Vec<Seat>,
    /// The digest of the proposal's addresses and revisions.
    pub annex: Digest,
    /// The commit votes.
    pub commits: QuorumSignature,
}

canonical!(struct StepLink { epoch, current, head, seats <= MAX_MEMBERS, annex, commits });

impl StepLink {
    /// The members that follow `current`, if a quorum of that committee decided on them.
    fn verify(&self, genesis: &Genesis, current: &Signers) -> Result<Signers, VerifyError> {
        let (found, expected) = (self.current, current.digest());
        if found != expected {
            return Err(VerifyError::WrongCommittee { found, expected });
        }
        let ended = (genesis.network, self.epoch, self.current);
        let proposal = Proposal::digest_of_step(ended, &self.head, self.annex);
        self.commits.verify(current, &CommitteeChange::commit_digest(proposal, 0))?;
        let members = match self.seats.is_empty() {
            true => current.shared_members().clone(),
            false => Arc::new(Members::new(seated(current, &self.seats)?).map_err(malformed)?),
        };
        // Rule 5.7: there are enough members, they are those of the head, and each holds its key.
        let next = Signers::with_head(members, self.head);
        next.check_size(genesis.min_committee)?;
        next.inherit_possession(current);
        next.check_possession().map(|()| next)
    }
}

impl Link {
    /// The epoch that it claims to end, and that epoch's committee.
    fn ends(&self) -> (Epoch, Digest) {
        match self {
            Self::Whole(change) => (change.proposal.epoch, change.proposal.current),
            Self::Step(step) => (step.epoch, step.current),
        }
    }

    /// How many members' keys it holds.
    fn listed_members(&self) -> usize {
        match self {
            Self::Whole(change) => change.proposal.next.size(),
            Self::Step(step) => step.seats.iter().filter(|it| matches!(it, Seat::New(_))).count(),
        }
    }
}

impl From<&CommitteeChange> for Link {
    fn from(change: &CommitteeChange) -> Self {
        let CommitteeChange { proposal, commits, .. } = change;
        let NextCommittee::Step(step) = &proposal.next else { return Self::Whole(change.clone()) };
        Self::Step(StepLink {
            epoch: proposal.epoch,
            current: proposal.current,
            head: step.head,
            seats: step.seats.clone(),
            annex: proposal.annex(),
            commits: commits.clone(),
        })
    }
}

impl Encode for Link {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Whole(change) => Any(change).encode(out),
            Self::Step(step) => (2u8, step).encode(out),
        }
    }
}

impl Decode for Link {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read()? {
            1 => reader.bare(Rules::ONE).map(Self::Whole),
            2 => reader.read().map(Self::Step),
            tag => Err(DecodeError::UnknownTag(tag)),
        }
    }
}

/// An unverified proof that a ledger's governors and a committee have both agreed to its new keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyProof {
    /// The ledger's revisions, oldest first.
    pub revisions: Vec<Revision>,
    /// The changes that lead to the committee which endorses the last revision.
    pub links: Vec<Link>,
    /// The path of that revision in that committee's head.
    pub path: IndexedPath,
}

canonical!(struct KeyProof { revisions, links, path });

impl KeyProof {
    /// The proof of `revisions` by the `changes` that lead to `committee`. This verifies nothing.
    pub fn new<'a>(
        revisions: Vec<Revision>,
        changes: impl IntoIterator<Item = &'a CommitteeChange>,
        committee: &Committee,
    ) -> Self {
        let path = revisions.last().zip(committee.ledgers()).and_then(|(last, ledgers)| {
            let tree = revision_tree(committee.standings(), ledgers);
            IndexedPath::build(&tree, last.terms.ledger.0, ledgers)
        });
        let links = changes.into_iter().map(Link::from).collect();
        Self { revisions, links, path: path.unwrap_or_default() }
    }

    /// The terms that it claims to prove.
    pub fn terms(&self) -> Result<&Terms, DecodeError> {
        last_terms(&self.revisions)
    }

    /// The same proof without the links that a ledger in `epoch` would drop.
    #[must_use]
    pub fn from_epoch(&self, epoch: Epoch) -> Self {
        Self { links: self.links_from(epoch).into(), ..self.clone() }
    }

    /// Verifies it for a ledger that has `committee` in `epoch`, and returns `genesis` with the revisions.
    pub fn verify(
        &self,
        genesis: &Genesis,
        epoch: Epoch,
        committee: &Committee,
    ) -> Result<Genesis, VerifyError> {
        // Rule 5.7: the ledger's work is bounded.
        let links = self.links_from(epoch);
        let members: usize = links.iter().map(Link::listed_members).sum();
        if links.len() > MAX_LINKS || members > MAX_MEMBERS {
            return Err(DecodeError::Invalid("number of links or members in a key proof").into());
        }
        self.verify_along(genesis, (epoch, committee), links)
    }

    /// Like [`verify`](Self::verify), for a proof that begins at genesis, at a trust anchor, or at the
    /// `admitted` epoch and committee, which the caller has verified (rule 11.2).
    pub fn verify_offline(
        &self,
        genesis: &Genesis,
        admitted: Option<(Epoch, &Committee)>,
    ) -> Result<Genesis, VerifyError> {
        let first = (Epoch(0), &genesis.committee);
        let anchors = genesis.anchors.iter().map(|(epoch, committee)| (*epoch, committee));
        let root = anchors.chain(admitted).find(|(epoch, committee)| match self.links.first() {
            Some(link) => link.ends() == (*epoch, committee.digest()),
            None => self.check_path(genesis, committee.head()).is_ok(),
        });
        self.verify_along(genesis, root.unwrap_or(first), &self.links)
    }

    fn links_from(&self, epoch: Epoch) -> &[Link] {
        &self.links[self.links.iter().take_while(|it| it.ends().0 < epoch).count()..]
    }

    fn verify_along(
        &self,
        genesis: &Genesis,
        (mut epoch, first): (Epoch, &Committee),
        links: &[Link],
    ) -> Result<Genesis, VerifyError> {
        // Rule 5.6: the revisions extend the ring, and the last is new to it.
        let &Terms { ledger, number: found, .. } = self.terms()?;
        let current = genesis.ring.number(ledger);
        if found <= current {
            return Err(VerifyError::StaleRevision { ledger, found, current });
        }
        let revised = genesis.revised(&self.revisions)?;
        // Rule 5.7: the last committee endorses them. This comes before any pairing.
        let last = match links.last() {
            None => first.head(),
            Some(Link::Whole(_)) => None,
            Some(Link::Step(step)) => Some(&step.head),
        };
        self.check_path(genesis, last)?;
        // Rule 5.7: each committee, from the verifier's own, decided on the next.
        let (mut whole, mut signers) = (first.clone(), first.signers().clone());
        for link in links {
            if link.ends().0 != epoch {
                return Err(VerifyError::EpochAhead { found: link.ends().0, current: epoch });
            }
            signers = match link {
                Link::Whole(change) => {
                    Rules::ONE.check_equals(signers.rules())?;
                    whole = change.verify(genesis, &whole)?;
                    whole.signers().clone()
                }
                Link::Step(step) => step.verify(genesis, &signers)?,
            };
            epoch = epoch.next();
        }
        Ok(revised)
    }

    fn check_path(
        &self,
        genesis: &Genesis,
        head: Option<&CommitteeHead>,
    ) -> Result<(), VerifyError> {
        let terms = self.terms()?;
        let (ledger, leaf) = (terms.ledger, revision_leaf(&terms.digest(genesis.network)));
        let is_endorsed =
            head.is_some_and(|it| self.path.root(leaf, ledger.0, it.ledgers) == Ok(it.revisions));
        is_endorsed.then_some(()).ok_or(VerifyError::NotEndorsed { ledger })
    }
}

impl Genesis {
    /// This genesis with the register of `committee`, to which a proof's admission leads in `epoch`, and
    /// with that proof's `keys` (rule 11.2). Those that the ring has passed are not needed.
    pub(crate) fn for_proof(
        &self,
        (epoch, committee): (Epoch, &Committee),
        keys: &[KeyProof],
    ) -> Result<Self, VerifyError> {
        keys.iter().try_fold(self.at(committee), |genesis, proof| {
            let terms = proof.terms()?;
            match terms.number > genesis.ring.number(terms.ledger) {
                true => proof.verify_offline(&genesis, Some((epoch, committee))),
                false => Ok(genesis),
            }
        })
    }
}

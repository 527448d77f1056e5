//! The part of a committee that verifies signatures: its members, and its digest (protocol.md,
//! sections 3 and 8). The light client decides whether a committee is the *right* one.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;

use crate::members::Members;
use crate::{
    CommitteeHead, DecodeError, Digest, Encode, MAX_ADDED_BYTES, MAX_MEMBERS, PublicKey, Reader,
    Register, RegisterEntries, Rules, ValidatorIndex, ValidatorInfo, VerifyError, Versioned,
    VoteSignature, faults, quorum, self_describing,
};

/// A committee's members, with whatever else its digest covers. Under rules 2 that is its head, so
/// evidence needs no register. Cloning is cheap.
#[derive(Clone)]
pub struct Signers(Arc<Inner>);

struct Inner {
    members: Arc<Members>,
    form: Form,
    digest: Digest,
}

/// What the digest covers beside the members.
enum Form {
    /// Under rules 1, the entries that were added to the register since genesis.
    Added(Arc<RegisterEntries>),
    Head(CommitteeHead),
}

impl Signers {
    /// The signers of a committee of rules 1.
    pub(crate) fn with_added(
        members: Arc<Members>,
        added: Arc<RegisterEntries>,
    ) -> Result<Self, VerifyError> {
        // Appendix A: the added entries take at most 64 KiB.
        let found = added.to_bytes().len();
        if found > MAX_ADDED_BYTES {
            return Err(VerifyError::RegisterFull { found, limit: MAX_ADDED_BYTES });
        }
        added.check_form(Rules::ONE)?;
        let digest = Digest::tagged("tidewater/committee/2", &(&members.list, &added).to_bytes());
        Ok(Self(Arc::new(Inner { members, form: Form::Added(added), digest })))
    }

    /// The signers of the committee with `head`, which must name `members`.
    pub(crate) fn with_head(members: Arc<Members>, head: CommitteeHead) -> Self {
        Self(Arc::new(Inner { members, form: Form::Head(head), digest: head.digest() }))
    }

    pub(crate) fn shared_members(&self) -> &Arc<Members> {
        &self.0.members
    }

    /// The committee's head. One of rules 1 has none.
    pub fn head(&self) -> Option<&CommitteeHead> {
        match &self.0.form {
            Form::Added(_) => None,
            Form::Head(head) => Some(head),
        }
    }

    /// The signers of the committee that a switch makes of this one (rule 4.3). Only the entries of
    /// genesis are taken from `register`.
    #[must_use]
    pub fn switched(&self, register: &Register) -> Self {
        let rules = self.rules().next();
        let head = match &self.0.form {
            Form::Added(added) => CommitteeHead::of(
                rules,
                &self.0.members,
                &register.genesis_entries().followed_by(added),
                &Default::default(),
            ),
            Form::Head(head) => CommitteeHead { rules, ..*head },
        };
        Self::with_head(self.0.members.clone(), head)
    }

    /// The rules under which the committee certifies.
    pub fn rules(&self) -> Rules {
        self.head().map_or(Rules::ONE, |head| head.rules)
    }

    /// The number of ledgers in its register. A committee of rules 1 does not know those of genesis:
    /// see [`Genesis::lane_count`](crate::Genesis::lane_count).
    pub fn ledgers(&self) -> Option<u16> {
        self.head().map(|head| head.ledgers)
    }

    /// The number of ledgers in its register, in a network that began with `founding_ledgers`.
    pub(crate) fn lane_count(&self, founding_ledgers: usize) -> usize {
        match &self.0.form {
            Form::Added(added) => founding_ledgers + added.ledgers.len(),
            Form::Head(head) => head.ledgers.into(),
        }
    }

    /// Checks that it has at least the `minimum` number of members that genesis names.
    pub fn check_size(&self, minimum: u16) -> Result<(), VerifyError> {
        let found = self.len();
        (found >= minimum.into())
            .then_some(())
            .ok_or(VerifyError::CommitteeTooSmall { found, minimum })
    }

    /// Verifies every proof of possession (section 3), and caches the result. No signature is
    /// verified without this.
    pub fn check_possession(&self) -> Result<(), VerifyError> {
        // Rule 10.3: members that came beside a head are the ones that it names.
        if let Some(head) = self.head()
            && (head.members, usize::from(head.size)) != (self.0.members.digest, self.len())
        {
            return Err(VerifyError::WrongCommittee {
                found: self.0.members.digest,
                expected: head.members,
            });
        }
        self.0.members.check_possession()
    }

    /// Marks as verified the proofs of possession that `other` has already verified.
    pub fn inherit_possession(&self, other: &Self) {
        if !Arc::ptr_eq(&self.0.members, &other.0.members) {
            self.0.members.inherit_possession(&other.0.members);
        }
    }

    /// Checks that `signature` is the aggregate of the signatures of `signers` over `digest`.
    pub fn verify(
        &self,
        digest: &Digest,
        signers: impl IntoIterator<Item = ValidatorIndex>,
        signature: &VoteSignature,
    ) -> Result<(), VerifyError> {
        signature.verify_once(digest, &self.possessed_keys(signers)?)
    }

    /// The keys of `signers`, once all proofs of possession are verified. They are then safe to
    /// aggregate.
    pub(crate) fn possessed_keys(
        &self,
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Result<Vec<&PublicKey>, VerifyError> {
        let key =
            |signer| self.member(signer).map(|m| &m.key).ok_or(VerifyError::NoSuchSeat { signer });
        let keys = signers.into_iter().map(key).collect::<Result<Vec<_>, _>>()?;
        self.check_possession()?;
        Ok(keys)
    }

    /// The digest by which checkpoints refer to this committee.
    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    /// The number of members.
    #[expect(clippy::len_without_is_empty, reason = "a committee is never empty")]
    pub fn len(&self) -> usize {
        self.0.members.list.len()
    }

    /// How many members must sign.
    pub fn quorum(&self) -> usize {
        quorum(self.len())
    }

    /// How many members may be faulty.
    pub fn faults(&self) -> usize {
        faults(self.len())
    }

    /// The members, in order.
    pub fn members(&self) -> &[ValidatorInfo] {
        &self.0.members.list
    }

    /// Every member's index.
    pub fn indices(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.len() as u16).map(ValidatorIndex)
    }

    /// The member with this index.
    pub fn member(&self, signer: ValidatorIndex) -> Option<&ValidatorInfo> {
        self.members().get(signer.index())
    }

    /// The index of the member with `key`.
    pub fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.members()
            .iter()
            .position(|member| member.key == *key)
            .map(|signer| ValidatorIndex(signer as u16))
    }
}

impl PartialEq for Signers {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Signers {}

impl fmt::Debug for Signers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Committee({:?}, {} members)", self.digest(), self.len())
    }
}

impl Versioned for Signers {
    fn rules(&self) -> Rules {
        self.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        match &self.0.form {
            Form::Added(added) => (self.members(), added).encode(out),
            Form::Head(head) => (head, self.members()).encode(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let invalid = |_| DecodeError::Invalid("committee");
        let head: Option<CommitteeHead> =
            (rules != Rules::ONE).then(|| reader.read()).transpose()?;
        let members = Arc::new(Members::new(reader.list(MAX_MEMBERS)?).map_err(invalid)?);
        match head {
            None => Self::with_added(members, reader.read()?).map_err(invalid),
            Some(head) if head.rules == rules => Ok(Self::with_head(members, head)),
            Some(_) => Err(DecodeError::Invalid("rules of a committee")),
        }
    }
}

self_describing!(Signers);

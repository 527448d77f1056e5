//! The next committee, as a proposal or a handover names it, and the rules for installing it
//! (protocol.md, sections 3 and 6).

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::{
    Committee, DecodeError, Digest, Encode, Genesis, LedgerId, Reader, Rules, Standing, Step,
    VerifyError, Versioned,
};

/// An unverified successor of a committee. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NextCommittee {
    /// A committee of rules 1, which is written out.
    Whole(Committee),
    /// The difference from the outgoing committee.
    Step(Arc<Step>),
}

impl NextCommittee {
    /// `next` as the successor of `current`.
    pub fn between(current: &Committee, next: &Committee) -> Self {
        Step::between(current, next).map_or_else(|| Self::Whole(next.clone()), Self::from)
    }

    /// The digest of the new committee.
    pub fn digest(&self) -> Digest {
        match self {
            Self::Whole(committee) => committee.digest(),
            Self::Step(step) => step.head.digest(),
        }
    }

    /// The rules of the new committee. After a switch they may be above those of this value's form.
    pub fn new_rules(&self) -> Rules {
        match self {
            Self::Whole(committee) => committee.rules(),
            Self::Step(step) => step.head.rules,
        }
    }

    /// The number of members in the new committee.
    pub fn size(&self) -> usize {
        match self {
            Self::Whole(committee) => committee.len(),
            Self::Step(step) => step.head.size.into(),
        }
    }

    /// The number of ledgers in the new register.
    pub fn ledgers(&self, genesis: &Genesis) -> usize {
        match self {
            Self::Whole(committee) => genesis.lane_count(committee),
            Self::Step(step) => step.head.ledgers.into(),
        }
    }

    /// The standings that it changes.
    pub fn standings(&self) -> &[(LedgerId, Standing)] {
        match self {
            Self::Whole(_) => &[],
            Self::Step(step) => &step.standings,
        }
    }

    /// The new committee, if this follows `current`. It has [this digest](Self::digest), and nothing
    /// else about it is checked.
    pub fn resolve(
        &self,
        genesis: &Genesis,
        current: &Committee,
    ) -> Result<Committee, VerifyError> {
        match self {
            // Rule 3.2: the old form is valid only for an old committee.
            Self::Whole(next) => Rules::ONE.check_equals(current.rules()).map(|()| next.clone()),
            Self::Step(step) => step.apply(&genesis.register, current),
        }
    }

    /// The new committee, if it may follow `current`.
    pub fn verify(&self, genesis: &Genesis, current: &Committee) -> Result<Committee, VerifyError> {
        let next = self.resolve(genesis, current)?;
        match self {
            // Section 6: the new committee keeps every entry of the register.
            Self::Whole(_) => next.entries().check_extends(current.entries())?,
            // Rule 4.4: the register is sound.
            Self::Step(_) => genesis.at(&next).register.check(Rules::TWO)?,
        }
        // Section 6 and rule 4.5: it is large enough, and each new member proves possession of its key.
        next.check_size(genesis.min_committee)?;
        next.inherit_possession(current);
        next.check_possession().map(|()| next)
    }
}

impl From<Step> for NextCommittee {
    fn from(step: Step) -> Self {
        Self::Step(step.into())
    }
}

impl Versioned for NextCommittee {
    fn rules(&self) -> Rules {
        match self {
            Self::Whole(_) => Rules::ONE,
            Self::Step(_) => Rules::TWO,
        }
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        match self {
            Self::Whole(committee) => committee.encode_bare(out),
            Self::Step(step) => step.encode(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        match rules {
            Rules::ONE => reader.bare(rules).map(Self::Whole),
            _ => reader.read().map(Self::Step),
        }
    }
}

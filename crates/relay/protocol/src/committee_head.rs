//! The head of a committee, which hashes its members and its register apart (protocol.md,
//! section 3).

use crate::members::Members;
use crate::standing::revision_tree;
use crate::{Decode, DecodeError, Digest, Encode, Reader, RegisterEntries, Rules, Standings};

/// The 102 bytes that a committee's digest covers, under rules 2 and later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitteeHead {
    /// The rules under which the committee certifies. This program may lack them.
    pub rules: Rules,
    /// The number of members.
    pub size: u16,
    /// The number of ledgers in the register.
    pub ledgers: u16,
    /// The digest of the members.
    pub members: Digest,
    /// The digest of the register.
    pub register: Digest,
    /// The Merkle root over each ledger's endorsed revision.
    pub revisions: Digest,
}

impl CommitteeHead {
    /// The head of the committee of `members` whose whole register is `entries`, with their `standings`.
    pub(crate) fn of(
        rules: Rules,
        members: &Members,
        entries: &RegisterEntries,
        standings: &Standings,
    ) -> Self {
        let ledgers = entries.ledgers.len() as u16;
        Self {
            rules,
            size: members.list.len() as u16,
            ledgers,
            members: members.digest,
            register: Digest::tagged("tidewater/register/1", &entries.to_register_bytes(standings)),
            revisions: revision_tree(standings, ledgers).head().root,
        }
    }

    /// The committee's digest.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/committee/3", &self.to_bytes())
    }
}

impl Encode for CommitteeHead {
    fn encode(&self, out: &mut alloc::vec::Vec<u8>) {
        (self.rules, self.size, self.ledgers, self.members, self.register, self.revisions)
            .encode(out);
    }
}

impl Decode for CommitteeHead {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (rules, size, ledgers, members, register, revisions) = reader.read()?;
        let head = Self { rules, size, ledgers, members, register, revisions };
        (rules >= Rules::TWO).then_some(head).ok_or(DecodeError::Invalid("rules of a head"))
    }
}

//! Steps: the difference between a committee and its successor (protocol.md, section 3).
//!
//! Only one step leads from a committee to a given head, so whoever signs the head signs the step.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::{
    Committee, CommitteeHead, Decode, DecodeError, Encode, LedgerId, MAX_ASSETS, MAX_LEDGERS,
    MAX_MEMBERS, Reader, Register, RegisterEntries, Signers, Standing, ValidatorIndex,
    ValidatorInfo, VerifyError, canonical,
};

/// One place in the new list of members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seat {
    /// The outgoing member with this index.
    Kept(ValidatorIndex),
    /// A validator that the outgoing committee does not have.
    New(Box<ValidatorInfo>),
}

canonical!(enum Seat { 0 => Kept(index), 1 => New(member) });

/// An unverified difference between two committees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// The head of the new committee.
    pub head: CommitteeHead,
    /// The new members in order, or none if the members stay.
    pub seats: Vec<Seat>,
    /// The ledgers and assets that are appended to the register.
    pub added: RegisterEntries,
    /// The outgoing register's ledgers whose standing changes, ascending, each with its new one.
    pub standings: Vec<(LedgerId, Standing)>,
}

impl Step {
    /// The step from `current` to `next`, unless `next` is of rules 1. It applies only if `next` may
    /// follow `current`.
    pub fn between(current: &Committee, next: &Committee) -> Option<Self> {
        let added = match current.rules() == next.rules() {
            true => next.entries().after(current.entries()),
            false => RegisterEntries::default(),
        };
        let (seats, standings) =
            (seats_between(current, next.members()), standings_between(current, next));
        Some(Self { head: *next.head()?, seats, added, standings })
    }

    /// The committee that this step makes of `current` (rules 4.1 to 4.3). Its register and its proofs
    /// of possession are not checked. Only the entries of genesis are taken from `register`.
    pub(crate) fn apply(
        &self,
        register: &Register,
        current: &Committee,
    ) -> Result<Committee, VerifyError> {
        let next = self.apply_lists(register, current)?;
        // Rule 4.4: the result has the head that was signed.
        let (found, expected) = (next.digest(), self.head.digest());
        (found == expected).then_some(next).ok_or(VerifyError::WrongCommittee { found, expected })
    }

    /// Like [`apply`](Self::apply), but takes only the rules from the head.
    pub(crate) fn apply_lists(
        &self,
        register: &Register,
        current: &Committee,
    ) -> Result<Committee, VerifyError> {
        let Self { head, seats, added, standings } = self;
        // Rule 4.3: the rules stay, or rise by one in a step that changes nothing else.
        let is_switch = head.rules == current.rules().next()
            && seats.is_empty()
            && added.is_empty()
            && standings.is_empty();
        let mut next = if is_switch { current.switched(register)? } else { current.clone() };
        head.rules.check_equals(next.rules())?;
        if !seats.is_empty() {
            next = next.reseated(seated(current, seats)?).map_err(malformed)?;
        }
        if !standings.is_empty() {
            let all = current.standings().clone().into_iter().chain(standings.iter().copied());
            next = next.with_standings(all.collect()).map_err(malformed)?;
            // Rule 4.2: the list has each ledger whose standing changes, once and in order, and no other.
            if standings_between(current, &next) != *standings {
                return Err(DecodeError::Invalid("standings of a step").into());
            }
            // Rule 4.2: no status falls.
            if standings.iter().any(|(ledger, new)| new.status < current.standing(*ledger).status) {
                return Err(VerifyError::RegisterAltered);
            }
        }
        if !added.is_empty() {
            next = next.with_entries(next.entries().followed_by(added)).map_err(malformed)?;
        }
        Ok(next)
    }
}

/// The members that `seats` make of those of `current`.
pub(crate) fn seated(current: &Signers, seats: &[Seat]) -> Result<Vec<ValidatorInfo>, VerifyError> {
    let member = |seat: &Seat| match seat {
        &Seat::Kept(signer) => {
            current.member(signer).cloned().ok_or(VerifyError::NoSuchSeat { signer })
        }
        Seat::New(member) => Ok((**member).clone()),
    };
    let members = seats.iter().map(member).collect::<Result<Vec<_>, _>>()?;
    // Rule 4.1: no outgoing member is listed as new, and members that stay are not listed at all.
    let is_canonical = seats_between(current, &members) == seats;
    is_canonical.then_some(members).ok_or(DecodeError::Invalid("seats of a step").into())
}

/// A committee that could not be decoded is malformed in a step too (protocol.md, section 3).
pub(crate) fn malformed(_: VerifyError) -> DecodeError {
    DecodeError::Invalid("committee")
}

fn standings_between(current: &Committee, next: &Committee) -> Vec<(LedgerId, Standing)> {
    let outgoing = (0..current.ledgers().unwrap_or(0)).map(LedgerId);
    let new = outgoing.map(|ledger| (ledger, next.standing(ledger)));
    new.filter(|(ledger, new)| current.standing(*ledger) != *new).collect()
}

fn seats_between(current: &Signers, next: &[ValidatorInfo]) -> Vec<Seat> {
    if current.members() == next {
        return Vec::new();
    }
    let outgoing =
        BTreeMap::from_iter(current.members().iter().map(|it| &it.key).zip(current.indices()));
    let seat = |member: &ValidatorInfo| match outgoing.get(&member.key) {
        Some(&index) if current.member(index) == Some(member) => Seat::Kept(index),
        _ => Seat::New(member.clone().into()),
    };
    next.iter().map(seat).collect()
}

impl Encode for Step {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.head, &self.seats, &self.added.ledgers, &self.added.assets, &self.standings)
            .encode(out);
    }
}

impl Decode for Step {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (head, seats) = (reader.read()?, reader.list(MAX_MEMBERS)?);
        let (ledgers, assets) = (reader.list(MAX_LEDGERS)?, reader.list(MAX_ASSETS)?);
        let standings = reader.list(MAX_LEDGERS)?;
        Ok(Self { head, seats, added: RegisterEntries { ledgers, assets }, standings })
    }
}

//! Committees: the validators that certify a source's checkpoints during one epoch, with that
//! epoch's register and rules (protocol.md, section 3).

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::{fmt, ops::Deref};

use crate::members::Members;
use crate::{
    CommitteeHead, DecodeError, Encode, LedgerId, MAX_MEMBERS, MAX_REGISTER_BYTES, Reader,
    Register, RegisterEntries, Rules, Signers, Standing, Standings, Status, ValidatorInfo,
    VerifyError, Versioned, self_describing,
};

/// An ordered list of validators, with the register of their epoch. Its digest covers both. It
/// dereferences to its [`Signers`]. Cloning is cheap.
#[derive(Clone)]
pub struct Committee {
    signers: Signers,
    entries: Arc<RegisterEntries>,
    standings: Arc<Standings>,
}

impl Committee {
    /// Makes a committee of `members`, after checking their keys and proofs of possession. It is
    /// under rules 1, and has the register of genesis.
    pub fn new(members: Vec<ValidatorInfo>) -> Result<Self, VerifyError> {
        let committee = Self::from_parts(
            Rules::ONE,
            Members::new(members)?.into(),
            Arc::default(),
            Standings::new(),
        )?;
        committee.check_possession().map(|()| committee)
    }

    /// The same rules and register with other `members`, whose keys and proofs of possession are
    /// checked.
    pub fn with_members(&self, members: Vec<ValidatorInfo>) -> Result<Self, VerifyError> {
        let committee = self.reseated(members)?;
        committee.check_possession().map(|()| committee)
    }

    /// Like [`with_members`](Self::with_members), but verifies no proof of possession.
    pub(crate) fn reseated(&self, members: Vec<ValidatorInfo>) -> Result<Self, VerifyError> {
        let committee = Self::from_parts(
            self.rules(),
            Members::new(members)?.into(),
            self.entries.clone(),
            self.standings().clone(),
        )?;
        committee.inherit_possession(self);
        Ok(committee)
    }

    /// The same rules and members with other [`entries`](Self::entries).
    pub fn with_entries(&self, entries: RegisterEntries) -> Result<Self, VerifyError> {
        Self::from_parts(
            self.rules(),
            self.shared_members().clone(),
            entries.into(),
            self.standings().clone(),
        )
    }

    /// The same committee with other [`standings`](Self::standings).
    pub fn with_standings(&self, standings: Standings) -> Result<Self, VerifyError> {
        Self::from_parts(
            self.rules(),
            self.shared_members().clone(),
            self.entries.clone(),
            standings,
        )
    }

    /// The committee that a switch makes of this one (rule 4.3): the same members and register, under
    /// the next rules. Only the entries of genesis are taken from `register`.
    pub fn switched(&self, register: &Register) -> Result<Self, VerifyError> {
        let entries = self.all_entries(register);
        Self::from_parts(
            self.rules().next(),
            self.shared_members().clone(),
            entries,
            self.standings().clone(),
        )
    }

    pub(crate) fn from_parts(
        rules: Rules,
        members: Arc<Members>,
        entries: Arc<RegisterEntries>,
        mut standings: Standings,
    ) -> Result<Self, VerifyError> {
        standings.retain(|_, standing| *standing != Standing::default());
        if let Some((&ledger, _)) = standings.last_key_value() {
            rules.check_not_below(Rules::TWO)?;
            entries.ledgers.get(ledger.index()).ok_or(VerifyError::UnknownLedger { ledger })?;
        }
        let standings = Arc::new(standings);
        if rules == Rules::ONE {
            let signers = Signers::with_added(members, entries.clone())?;
            return Ok(Self { signers, entries, standings });
        }
        // protocol.md, section 3: a register takes at most 512 KiB.
        let found = entries.to_register_bytes(&standings).len();
        if found > MAX_REGISTER_BYTES {
            return Err(VerifyError::RegisterFull { found, limit: MAX_REGISTER_BYTES });
        }
        let head = CommitteeHead::of(rules, &members, &entries, &standings);
        Ok(Self { signers: Signers::with_head(members, head), entries, standings })
    }

    /// The part that verifies signatures.
    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    /// The rules under which it certifies.
    pub fn rules(&self) -> Rules {
        self.signers.rules()
    }

    /// The entries that it lists: under rules 1 those after the entries of genesis, and later all.
    /// [`Genesis::at`](crate::Genesis::at) and [`Genesis::added`](crate::Genesis::added) mean the same
    /// under any rules.
    pub fn entries(&self) -> &RegisterEntries {
        &self.entries
    }

    /// The standing of `ledger`.
    pub fn standing(&self, ledger: LedgerId) -> Standing {
        self.standings.get(&ledger).copied().unwrap_or_default()
    }

    /// Whether it marks `ledger` as gone.
    pub fn is_gone(&self, ledger: LedgerId) -> bool {
        self.standing(ledger).status == Status::Gone
    }

    /// The standings that are not the default one. Rules 1 have none.
    pub fn standings(&self) -> &Standings {
        &self.standings
    }

    /// Its whole register. Only the entries of genesis are taken from `register`.
    pub(crate) fn all_entries(&self, register: &Register) -> Arc<RegisterEntries> {
        match self.rules() {
            Rules::ONE => register.genesis_entries().followed_by(&self.entries).into(),
            _ => self.entries.clone(),
        }
    }
}

impl Deref for Committee {
    type Target = Signers;

    fn deref(&self) -> &Signers {
        &self.signers
    }
}

impl PartialEq for Committee {
    fn eq(&self, other: &Self) -> bool {
        self.signers == other.signers
    }
}

impl Eq for Committee {}

impl fmt::Debug for Committee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.signers.fmt(f)
    }
}

impl Versioned for Committee {
    fn rules(&self) -> Rules {
        self.signers.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        if self.rules() == Rules::ONE {
            return self.signers.encode_bare(out);
        }
        (self.rules(), self.members()).encode(out);
        out.extend(self.entries.to_register_bytes(&self.standings));
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules != Rules::ONE && reader.read::<Rules>()? != rules {
            return Err(DecodeError::Invalid("rules of a committee"));
        }
        let invalid = |_| DecodeError::Invalid("committee");
        let members = Members::new(reader.list(MAX_MEMBERS)?).map_err(invalid)?;
        let (entries, standings) = match rules {
            Rules::ONE => (reader.read()?, Standings::new()),
            _ => RegisterEntries::decode_register(reader)?,
        };
        Self::from_parts(rules, members.into(), entries.into(), standings).map_err(invalid)
    }
}

self_describing!(Committee);

/// A committee in JSON or TOML.
#[cfg(feature = "serde")]
#[derive(serde::Serialize, serde::Deserialize)]
struct Fields {
    #[serde(default, skip_serializing_if = "Rules::is_first")]
    rules: Rules,
    members: Vec<ValidatorInfo>,
    /// The entries under rules 1.
    #[serde(default, skip_serializing_if = "RegisterEntries::is_empty")]
    added: RegisterEntries,
    /// The entries under later rules.
    #[serde(default, skip_serializing_if = "RegisterEntries::is_empty")]
    register: RegisterEntries,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    standings: Vec<(LedgerId, Standing)>,
}

#[cfg(feature = "serde")]
impl serde::Serialize for Committee {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (rules, entries, none) = (self.rules(), self.entries().clone(), Default::default());
        let (added, register) = if rules.is_first() { (entries, none) } else { (none, entries) };
        let standings = self.standings().clone().into_iter().collect();
        Fields { rules, members: self.members().into(), added, register, standings }
            .serialize(serializer)
    }
}

#[cfg(feature = "serde")]
impl<'de> serde::Deserialize<'de> for Committee {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Fields { rules, members, added, register, standings } = Fields::deserialize(from)?;
        let entries = if rules.is_first() { added } else { register };
        let members = rules.check_supported().and_then(|()| Members::new(members));
        members
            .and_then(|it| {
                Self::from_parts(rules, it.into(), entries.into(), Standings::from_iter(standings))
            })
            .map_err(serde::de::Error::custom)
    }
}

impl From<Committee> for Signers {
    fn from(committee: Committee) -> Self {
        committee.signers().clone()
    }
}

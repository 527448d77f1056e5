//! The framing of proof files (protocol.md, section 11).
//!
//! A proof whose parts are all of rules 1 has the bytes of those rules. Any other begins with a magic
//! number, its rules and its kind, and each of its parts then says which form it has.

use alloc::vec::Vec;

use crate::{
    Admission, Chain, Decode, DecodeError, Encode, Narrow, Reader, Rules, VerifyError, Versioned,
    WithAdmission,
};

const MAGIC: [u8; 8] = *b"\xffTWPROOF";
/// The most key proofs in a chain. No proof has the signatures of more ledgers.
const MAX_KEY_PROOFS: usize = 2;

/// The error for a file that proves something else than its reader expects.
pub(crate) const OTHER_KIND: DecodeError = DecodeError::Invalid("kind of proof");

/// What a file proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proved {
    /// That a message was sent.
    Message = 0,
    /// A message's outcome, on its source's word.
    SourceReceipt = 1,
    /// One event.
    Receipt = 2,
    /// That two attestations conflict.
    Evidence = 3,
    /// That a committee chose two successors.
    RivalChanges = 4,
    /// All of a ledger's events about one peer.
    LaneLog = 5,
    /// A message, and as much of its outcome as was known.
    Outcome = 6,
}

/// The contents of a proof file.
pub trait Proof: Sized {
    /// Its kind.
    const PROVED: Proved;

    /// The latest rules whose form any of its parts has.
    fn latest_rules(&self) -> Rules;

    /// Appends its bytes within a file of `rules`.
    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>);

    /// Reads it within a file of `rules`.
    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError>;

    /// Appends the whole file.
    fn encode_file(&self, out: &mut Vec<u8>) {
        let rules = self.latest_rules();
        if rules != Rules::ONE {
            (MAGIC, rules, Self::PROVED as u8).encode(out);
        }
        self.encode_in(rules, out);
    }

    /// Reads a whole file.
    fn decode_file(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.skip_prefix(&MAGIC) {
            return Self::decode_in(Rules::ONE, reader);
        }
        let rules: Rules = reader.read()?;
        if rules == Rules::ONE || !rules.is_supported() {
            return Err(DecodeError::UnknownRules(rules.0));
        }
        if reader.read::<u8>()? != Self::PROVED as u8 {
            return Err(OTHER_KIND);
        }
        let proof = Self::decode_in(rules, reader)?;
        (proof.latest_rules() == rules)
            .then_some(proof)
            .ok_or(DecodeError::Invalid("rules of a proof"))
    }
}

/// Implements [`Encode`] and [`Decode`] for [`Proof`]s, as whole files.
#[macro_export]
macro_rules! proof_file {
    ($name:ty) => {
        impl $crate::Encode for $name {
            fn encode(&self, out: &mut $crate::__Vec<u8>) {
                $crate::Proof::encode_file(self, out);
            }
        }
        impl $crate::Decode for $name {
            fn decode(
                reader: &mut $crate::Reader,
            ) -> ::core::result::Result<Self, $crate::DecodeError> {
                $crate::Proof::decode_file(reader)
            }
        }
    };
}

/// Checks that this program has the rules of a proof `file`. One that it cannot read for that reason
/// may well be valid (rule 11.1).
pub fn check_file_rules(file: &[u8]) -> Result<(), VerifyError> {
    let rules = file.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk);
    rules.map_or(Ok(()), |it| Rules(u16::from_be_bytes(*it)).check_reached(Rules::NEWEST))
}

/// A part of a file of these rules: its form's tag, if such a file has those, and its bare encoding.
/// [`Reader::in_file`] reads it.
#[derive(Debug)]
pub struct InFile<'a, T>(pub Rules, pub &'a T);

impl<T: Versioned> InFile<'_, T> {
    fn encode_tag(&self, out: &mut Vec<u8>) {
        out.extend((self.0 != Rules::ONE).then_some(self.1.rules().0 as u8));
    }

    /// Appends the part with its opening. [`Reader::opened_in_file`] reads that.
    pub fn encode_opened(&self, out: &mut Vec<u8>)
    where
        T: Narrow,
    {
        self.encode_tag(out);
        self.1.encode_opened(out);
    }
}

impl<T: Versioned> Encode for InFile<'_, T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode_tag(out);
        self.1.encode_bare(out);
    }
}

impl Reader {
    /// Reads a part of a file of `rules`.
    pub fn in_file<T: Versioned>(&mut self, rules: Rules) -> Result<T, DecodeError> {
        let form = self.form_in_file(rules)?;
        self.bare(form)
    }

    /// Reads a part of a file of `rules`, with its opening.
    pub fn opened_in_file<T: Narrow>(&mut self, rules: Rules) -> Result<T, DecodeError> {
        T::decode_opened(self.form_in_file(rules)?, self)
    }

    fn form_in_file(&mut self, rules: Rules) -> Result<Rules, DecodeError> {
        Ok(if rules == Rules::ONE { rules } else { Rules(self.read::<u8>()?.into()) })
    }
}

impl Chain {
    /// As [`Proof::latest_rules`].
    pub fn latest_rules(&self) -> Rules {
        let changes = self.admission.0.iter().map(Versioned::rules);
        let handovers = self.handovers.iter().map(Versioned::rules);
        let recovery = self.recovery.iter().map(Versioned::rules);
        let keys = self.keys.iter().map(|_| Rules::TWO);
        changes.chain(keys).chain(recovery).chain(handovers).max().unwrap_or(Rules::ONE)
    }

    /// As [`Proof::encode_in`].
    pub fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        Vec::from_iter(self.admission.0.iter().map(|it| InFile(rules, it))).encode(out);
        if rules != Rules::ONE {
            self.keys.encode(out);
        }
        self.recovery.as_ref().map(|it| InFile(rules, it)).encode(out);
        Vec::from_iter(self.handovers.iter().map(|it| InFile(rules, it))).encode(out);
    }

    /// As [`Proof::decode_in`].
    pub fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let admission = Admission(reader.list_with(usize::MAX, |it| it.in_file(rules))?);
        let keys = if rules == Rules::ONE { Vec::new() } else { reader.list(MAX_KEY_PROOFS)? };
        let recovery = reader.read::<bool>()?.then(|| reader.in_file(rules)).transpose()?;
        Ok(Self {
            admission,
            keys,
            recovery,
            handovers: reader.list_with(usize::MAX, |it| it.in_file(rules))?,
        })
    }
}

impl<T> WithAdmission<T> {
    fn chain(&self) -> Chain {
        Chain { keys: self.keys.clone(), ..self.admission.clone().into() }
    }
}

impl<T: Proof> Proof for WithAdmission<T> {
    const PROVED: Proved = T::PROVED;

    fn latest_rules(&self) -> Rules {
        self.chain().latest_rules().max(self.proof.latest_rules())
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        if rules != Rules::ONE {
            self.chain().encode_in(rules, out);
        }
        self.proof.encode_in(rules, out);
        if rules == Rules::ONE && !self.admission.0.is_empty() {
            self.admission.encode(out);
        }
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules != Rules::ONE {
            // Rule 11.3: the chain has only an admission and keys.
            let Chain { admission, keys, recovery, handovers } = Chain::decode_in(rules, reader)?;
            if recovery.is_some() || !handovers.is_empty() {
                return Err(DecodeError::Invalid("handovers beside an admission"));
            }
            return Ok(Self { proof: T::decode_in(rules, reader)?, admission, keys });
        }
        let proof = T::decode_in(rules, reader)?;
        if reader.remaining() == 0 {
            return Ok(Self::new(proof, Admission::NONE));
        }
        match reader.list_with(usize::MAX, |it| it.in_file(rules))? {
            changes if changes.is_empty() => Err(DecodeError::Invalid("empty admission")),
            changes => Ok(Self::new(proof, Admission(changes))),
        }
    }
}

impl<T: Proof> Encode for WithAdmission<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode_file(out);
    }
}

impl<T: Proof> Decode for WithAdmission<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::decode_file(reader)
    }
}

//! Versions of the rules, and the encodings of values whose layout depends on them (protocol.md,
//! section 1).
//!
//! Such a value has one type, which knows its own form. It has three encodings:
//!
//! - the *bare* one of the specification, where the context gives the form;
//! - [`Any`], a tag and the bare encoding, where the specification allows either form;
//! - that of [`Encode`], for stores and calls. Under rules 1 it is the bare one, so data that was
//!   stored before there were versions still decodes.

use alloc::vec::Vec;
use core::fmt;

use crate::{Bytes, DecodeError, Encode, Reader, canonical};

/// A version of the rules. A committee names the version under which it certifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Rules(pub u16);

canonical!(struct Rules(_));

impl Rules {
    /// The rules of protocol.md, appendix A.
    pub const ONE: Self = Self(1);
    /// The rules of protocol.md.
    pub const TWO: Self = Self(2);
    /// The greatest rules that this program has.
    pub const NEWEST: Self = Self::TWO;

    /// Whether this program has these rules.
    pub fn is_supported(self) -> bool {
        (Self::ONE..=Self::NEWEST).contains(&self)
    }

    /// Whether these are rules 1, which a file that names no rules has.
    pub fn is_first(&self) -> bool {
        *self == Self::ONE
    }

    /// The rules to which a switch leads from these.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self::ONE
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What precedes the rules and the bare encoding of a value of rules 2 or later. No valid value of
/// rules 1 begins with it: those begin with a network's id, or with a small number.
pub(crate) const MARKER: [u8; 8] = *b"\xffTWRULES";

/// A value whose layout depends on the rules.
pub trait Versioned: Sized {
    /// The rules whose form this value has.
    fn rules(&self) -> Rules;

    /// Appends the specification's bytes, which do not say which form they have.
    fn encode_bare(&self, out: &mut Vec<u8>);

    /// Reads a value of the form of `rules`, which the program must have.
    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError>;

    /// The specification's bytes.
    fn to_bare_bytes(&self) -> Bytes {
        Bare(self).to_bytes()
    }

    /// Reads one value of the form of `rules` that fills `bytes` exactly.
    fn from_bare_bytes(rules: Rules, bytes: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let value = reader.bare(rules)?;
        reader.finish().map(|()| value)
    }

    /// Appends bytes that say which form they have.
    fn encode_marked(&self, out: &mut Vec<u8>) {
        if self.rules() != Rules::ONE {
            (MARKER, self.rules()).encode(out);
        }
        self.encode_bare(out);
    }

    /// Reads what [`encode_marked`](Self::encode_marked) wrote.
    fn decode_marked(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.skip_prefix(&MARKER) {
            return reader.bare(Rules::ONE);
        }
        match reader.read()? {
            Rules::ONE => Err(DecodeError::Invalid("marker before a value of rules 1")),
            rules => reader.bare(rules),
        }
    }
}

/// Implements [`Encode`] and [`Decode`](crate::Decode) for [`Versioned`] types, with bytes that say
/// which form they have.
#[macro_export]
macro_rules! self_describing {
    ($($name:ty),+ $(,)?) => {$(
        impl $crate::Encode for $name {
            fn encode(&self, out: &mut $crate::__Vec<u8>) {
                $crate::Versioned::encode_marked(self, out);
            }
        }
        impl $crate::Decode for $name {
            fn decode(reader: &mut $crate::Reader) -> ::core::result::Result<Self, $crate::DecodeError> {
                $crate::Versioned::decode_marked(reader)
            }
        }
    )+};
}

impl Reader {
    /// Reads the bare encoding of a value of the form of `rules`.
    pub fn bare<T: Versioned>(&mut self, rules: Rules) -> Result<T, DecodeError> {
        match rules.is_supported() {
            true => T::decode_bare(rules, self),
            false => Err(DecodeError::UnknownRules(rules.0)),
        }
    }

    /// Reads a value that is encoded as an [`Any`].
    pub fn any<T: Versioned>(&mut self) -> Result<T, DecodeError> {
        let tag: u8 = self.read()?;
        self.bare(Rules(tag.into()))
    }
}

/// A value whose [`Encode`] is its bare encoding, for use in a tuple or a list.
#[derive(Debug)]
pub struct Bare<'a, T>(pub &'a T);

impl<T: Versioned> Encode for Bare<'_, T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode_bare(out);
    }
}

/// The specification's `Any<T>`: the value's rules in one byte, and its bare encoding.
/// [`Reader::any`] reads it.
#[derive(Debug)]
pub struct Any<'a, T>(pub &'a T);

impl<T: Versioned> Encode for Any<'_, T> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.0.rules().0 as u8);
        self.0.encode_bare(out);
    }
}

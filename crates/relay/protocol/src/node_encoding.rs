//! The marker that tells the forms of a header or a checkpoint apart between nodes and on disk
//! (protocol.md, section 4, "Between nodes").
//!
//! A value of rules 1 has no marker, so whatever an earlier release stored still decodes. It begins
//! with its network's id, which is a hash.

use alloc::vec::Vec;

use crate::rules::MARKER;
use crate::{Decode, DecodeError, Encode, Reader, Rules};

/// How a header or a checkpoint is laid out between nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Layout {
    /// As under rules 1.
    Old,
    /// Under rules 2, with every row and no root.
    Whole(Rules),
    /// Under rules 2, as it is signed, with at most one row.
    Narrowed(Rules),
}

impl Encode for Layout {
    fn encode(&self, out: &mut Vec<u8>) {
        if let Self::Whole(rules) | Self::Narrowed(rules) = *self {
            (MARKER, rules, *self == Self::Whole(rules)).encode(out);
        }
    }
}

impl Decode for Layout {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.skip_prefix(&MARKER) {
            return Ok(Self::Old);
        }
        match reader.read::<(Rules, bool)>()? {
            (rules, is_whole) if rules.is_supported() && !rules.is_first() => {
                Ok(if is_whole { Self::Whole(rules) } else { Self::Narrowed(rules) })
            }
            (Rules(rules), _) => Err(DecodeError::UnknownRules(rules)),
        }
    }
}

/// Implements the encodings and [`Narrow`](crate::Narrow) for a header or a checkpoint, which is the
/// first field, with signatures. The type has the methods `encode_signatures` and `decode_signatures`.
macro_rules! signed_value {
    ($name:ident { $field:ident, $($other:ident),+ }) => {
        impl $crate::Versioned for $name {
            fn rules(&self) -> $crate::Rules {
                self.$field.rules()
            }

            fn encode_bare(&self, out: &mut $crate::__Vec<u8>) {
                self.$field.encode_bare(out);
                self.encode_signatures(out);
            }

            fn decode_bare(
                rules: $crate::Rules,
                reader: &mut $crate::Reader,
            ) -> Result<Self, $crate::DecodeError> {
                Self::decode_signatures(reader.bare(rules)?, reader)
            }
        }

        impl $crate::Encode for $name {
            fn encode(&self, out: &mut $crate::__Vec<u8>) {
                self.$field.encode(out);
                self.encode_signatures(out);
            }
        }

        impl $crate::Decode for $name {
            fn decode(reader: &mut $crate::Reader) -> Result<Self, $crate::DecodeError> {
                Self::decode_signatures(reader.read()?, reader)
            }
        }

        impl $crate::Narrow for $name {
            fn narrowed(&self, peer: $crate::LedgerId) -> Self {
                Self { $field: self.$field.narrowed(peer), $($other: self.$other.clone()),+ }
            }

            fn opening(&self) -> Option<&$crate::Opening<$crate::Row>> {
                self.$field.opening()
            }

            fn with_opening(self, opening: Option<$crate::Opening<$crate::Row>>) -> Self {
                Self { $field: self.$field.with_opening(opening), ..self }
            }
        }
    };
}
pub(crate) use signed_value;

//! Hexadecimal text forms of hashes, keys and signatures. Text is never signed or hashed.

/// An error for text that is not the expected value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseError(pub &'static str);

/// Shows and parses a type as the hexadecimal of its canonical bytes.
macro_rules! hexadecimal {
    ($name:ident, $expected:literal) => {
        impl core::fmt::Display for $name {
            fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
                f.pad(&hex::encode($crate::Encode::to_bytes(self)))
            }
        }
        impl core::fmt::Debug for $name {
            fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
                write!(f, "{self:.16}")
            }
        }
        impl core::str::FromStr for $name {
            type Err = $crate::ParseError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = hex::decode(text).map_err(|_| $crate::ParseError($expected))?;
                $crate::Decode::from_bytes(bytes.into()).map_err(|_| $crate::ParseError($expected))
            }
        }
        $crate::text::serde_as_text!($name);
    };
}

/// Serializes a type through its `Display` and `FromStr`.
macro_rules! serde_as_text {
    ($name:ident) => {
        #[cfg(feature = "serde")]
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }
        #[cfg(feature = "serde")]
        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                alloc::string::String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

pub(crate) use {hexadecimal, serde_as_text};

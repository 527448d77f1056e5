//! The canonical binary encoding: a value has one encoding, and decoding accepts no other
//! (protocol.md, section 1).
//!
//! Integers are big-endian, and lists and byte strings follow a `u32` count. A count is checked
//! against the remaining input before anything is allocated.

mod standard;

use alloc::vec::Vec;
use bytes::Bytes;

/// Why bytes are not the encoding of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input ends in the middle of a value.
    #[error("the input ends too soon")]
    Truncated,
    /// The input goes on after the value.
    #[error("{0} bytes follow the value")]
    TrailingBytes(usize),
    /// A count is above its limit.
    #[error("a length of {found} is above the limit of {limit}")]
    TooLong {
        /// The count in the input.
        found: usize,
        /// The most that is allowed.
        limit: usize,
    },
    /// An enum has no variant with this tag.
    #[error("unknown tag {0}")]
    UnknownTag(u8),
    /// The value has the form of rules that this program lacks.
    #[error("this program lacks rules {0}")]
    UnknownRules(u16),
    /// The input holds more BLS keys than the reader allows.
    #[error("too many keys")]
    TooManyKeys,
    /// The named value breaks one of its own rules.
    #[error("invalid {0}")]
    Invalid(&'static str),
}

/// A value with canonical bytes.
pub trait Encode {
    /// Appends the canonical bytes to `out`.
    fn encode(&self, out: &mut Vec<u8>);

    /// The canonical bytes.
    fn to_bytes(&self) -> Bytes {
        let mut out = Vec::new();
        self.encode(&mut out);
        out.into()
    }
}

/// A value that can be decoded from untrusted bytes.
pub trait Decode: Sized {
    /// Reads one value and leaves the rest.
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError>;

    /// Reads one value that fills `bytes` exactly.
    fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        Self::with_keys_up_to(usize::MAX, bytes)
    }

    /// Like [`from_bytes`](Self::from_bytes), but fails after so many BLS keys. Validating one key
    /// costs as much as hashing 50 KB, and nothing else is slow to decode.
    fn with_keys_up_to(keys: usize, bytes: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::with_keys_up_to(keys, bytes);
        let value = Self::decode(&mut reader)?;
        reader.finish().map(|()| value)
    }
}

/// A position in shared bytes. Byte strings are read without being copied.
#[derive(Clone, Debug)]
pub struct Reader {
    bytes: Bytes,
    position: usize,
    /// How many more BLS keys may be read.
    keys: usize,
}

impl Reader {
    /// Starts at the first byte.
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, position: 0, keys: usize::MAX }
    }

    /// Like [`new`](Self::new), for a reader that fails after so many BLS keys.
    pub fn with_keys_up_to(keys: usize, bytes: Bytes) -> Self {
        Self { keys, ..Self::new(bytes) }
    }

    pub(crate) fn allow_key(&mut self) -> Result<(), DecodeError> {
        self.keys.checked_sub(1).map(|left| self.keys = left).ok_or(DecodeError::TooManyKeys)
    }

    /// How many bytes have been read.
    pub fn position(&self) -> usize {
        self.position
    }

    /// How many bytes are left.
    pub fn remaining(&self) -> usize {
        self.bytes.len() - self.position
    }

    /// The bytes read since an earlier [`position`](Self::position).
    pub fn since(&self, position: usize) -> Bytes {
        self.bytes.slice(position.min(self.position)..self.position)
    }

    /// Reads a value.
    #[inline]
    pub fn read<T: Decode>(&mut self) -> Result<T, DecodeError> {
        T::decode(self)
    }

    /// Borrows the next `len` bytes.
    #[inline]
    pub fn slice(&mut self, len: usize) -> Result<&[u8], DecodeError> {
        let slice = self.bytes[self.position..].get(..len).ok_or(DecodeError::Truncated)?;
        self.position += len;
        Ok(slice)
    }

    /// Passes over `prefix` if it comes next, and returns whether it did.
    pub fn skip_prefix(&mut self, prefix: &[u8]) -> bool {
        self.bytes[self.position..].starts_with(prefix) && self.slice(prefix.len()).is_ok()
    }

    /// Reads with `read` a value that fills `bytes` exactly, which were taken from this reader. Its
    /// BLS keys count towards this reader's limit.
    pub(crate) fn nested<T>(
        &mut self,
        bytes: Bytes,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        let mut inner = Self { keys: self.keys, ..Self::new(bytes) };
        let value = read(&mut inner);
        self.keys = inner.keys;
        value.and_then(|value| inner.finish().map(|()| value))
    }

    /// Returns the next `len` bytes without copying them.
    pub fn take(&mut self, len: usize) -> Result<Bytes, DecodeError> {
        let start = self.position;
        self.slice(len)?;
        Ok(self.since(start))
    }

    /// Reads a count of at most `limit` things, each at least one byte long.
    #[inline]
    pub fn count(&mut self, limit: usize) -> Result<usize, DecodeError> {
        match self.read::<u32>()? as usize {
            found if found > limit => Err(DecodeError::TooLong { found, limit }),
            found if found > self.remaining() => Err(DecodeError::Truncated),
            found => Ok(found),
        }
    }

    /// Reads a byte string of at most `limit` bytes.
    pub fn bytes(&mut self, limit: usize) -> Result<Bytes, DecodeError> {
        let len = self.count(limit)?;
        self.take(len)
    }

    /// Reads a list of at most `limit` values.
    pub fn list<T: Decode>(&mut self, limit: usize) -> Result<Vec<T>, DecodeError> {
        self.list_with(limit, T::decode)
    }

    /// Reads a list of at most `limit` values, each with `read`.
    pub fn list_with<T>(
        &mut self,
        limit: usize,
        mut read: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, DecodeError> {
        let count = self.count(limit)?;
        // A false count must not reserve more memory than the input itself takes.
        let mut list = Vec::with_capacity(count.min(self.remaining() / size_of::<T>().max(1)));
        for _ in 0..count {
            list.push(read(self)?);
        }
        Ok(list)
    }

    /// Checks that nothing is left.
    pub fn finish(self) -> Result<(), DecodeError> {
        match self.remaining() {
            0 => Ok(()),
            left => Err(DecodeError::TrailingBytes(left)),
        }
    }
}

/// Implements [`Encode`] and [`Decode`] for a plain type, field by field in the order given.
/// `field <= LIMIT` bounds a list. An enum's alternative follows its one-byte tag.
///
/// ```
/// # use tidewater_protocol::canonical;
/// struct Account(u64);
/// struct Payment { to: Account, amounts: Vec<u64> }
/// enum Order { Wait, Pay(Payment), Close { account: Account } }
///
/// canonical!(struct Account(_));
/// canonical!(struct Payment { to, amounts <= 16 });
/// canonical!(enum Order { 0 => Wait, 1 => Pay(payment), 2 => Close { account } });
/// ```
#[macro_export]
macro_rules! canonical {
    (struct $name:ident(_)) => {
        $crate::canonical!(struct $name { 0 });
    };
    (struct $name:ident { $($field:tt $(<= $limit:expr)?),+ $(,)? }) => {
        impl $crate::Encode for $name {
            #[inline]
            fn encode(&self, out: &mut $crate::__Vec<u8>) {
                $($crate::Encode::encode(&self.$field, out);)+
            }
        }
        impl $crate::Decode for $name {
            #[inline]
            fn decode(reader: &mut $crate::Reader) -> ::core::result::Result<Self, $crate::DecodeError> {
                Ok(Self { $($field: $crate::canonical!(@read reader $($limit)?)),+ })
            }
        }
    };
    (enum $name:ident $(<$param:ident>)? {
        $($tag:literal => $variant:ident $(($($item:ident),+))? $({ $($field:ident),+ $(,)? })?),+ $(,)?
    }) => {
        impl $(<$param: $crate::Encode>)? $crate::Encode for $name $(<$param>)? {
            fn encode(&self, out: &mut $crate::__Vec<u8>) {
                match self {
                    $(Self::$variant $(($($item),+))? $({ $($field),+ })? => {
                        out.push($tag);
                        $($($crate::Encode::encode($item, out);)+)?
                        $($($crate::Encode::encode($field, out);)+)?
                    })+
                }
            }
        }
        impl $(<$param: $crate::Decode>)? $crate::Decode for $name $(<$param>)? {
            fn decode(reader: &mut $crate::Reader) -> ::core::result::Result<Self, $crate::DecodeError> {
                match reader.read::<u8>()? {
                    $($tag => {
                        $($(let $item = reader.read()?;)+)?
                        Ok(Self::$variant $(($($item),+))? $({ $($field: reader.read()?),+ })?)
                    })+
                    tag => Err($crate::DecodeError::UnknownTag(tag)),
                }
            }
        }
    };
    (@read $reader:ident) => { $reader.read()? };
    (@read $reader:ident $limit:expr) => { $reader.list($limit)? };
}

//! The address of an account within its ledger (ledger.md, "Messages").
//!
//! The relay treats an address as opaque bytes, and only the account's own ledger interprets it.

use core::{fmt, ops::Deref, str::FromStr};

use alloc::vec::Vec;

use crate::{Decode, DecodeError, Encode, Reader};

/// The length of the longest address, in bytes.
pub const MAX_ADDRESS: usize = 64;

/// An opaque address of at most [`MAX_ADDRESS`] bytes. It is stored inline, so it never allocates.
///
/// Its encoding is a one-byte length and the bytes. Its text is the bytes themselves if they are
/// printable ASCII, and otherwise `0x` and their hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountAddress {
    /// The address, padded with zeros.
    bytes: [u8; MAX_ADDRESS],
    len: u8,
}

/// An address is longer than [`MAX_ADDRESS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the address has {found} bytes, and an address may have at most {MAX_ADDRESS}")]
pub struct AddressTooLong {
    /// The address's length.
    pub found: usize,
}

impl AccountAddress {
    /// Copies `address`.
    #[inline]
    pub fn new(address: &[u8]) -> Result<Self, AddressTooLong> {
        let (mut bytes, found) = ([0; MAX_ADDRESS], address.len());
        bytes.get_mut(..found).ok_or(AddressTooLong { found })?.copy_from_slice(address);
        Ok(Self { bytes, len: found as u8 })
    }
}

/// The empty address, which names no account.
impl Default for AccountAddress {
    fn default() -> Self {
        Self { bytes: [0; MAX_ADDRESS], len: 0 }
    }
}

impl Deref for AccountAddress {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

impl Encode for AccountAddress {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.len);
        out.extend_from_slice(self);
    }
}

impl Decode for AccountAddress {
    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let len = reader.read::<u8>()?;
        Self::new(reader.slice(len.into())?)
            .or(Err(DecodeError::Invalid("address: it has more than 64 bytes")))
    }
}

/// The bytes that `text` stands for, if it is `0x` and an even number of hexadecimal digits.
fn from_hex(text: &[u8]) -> Option<Vec<u8>> {
    hex::decode(text.strip_prefix(b"0x")?).ok()
}

/// Formats any bytes as an address. The sender chose them, so no control character is ever printed.
pub fn display_address(address: &[u8]) -> impl fmt::Display {
    fmt::from_fn(move |f| match str::from_utf8(address) {
        Ok(text) if address.iter().all(u8::is_ascii_graphic) && from_hex(address).is_none() => {
            f.write_str(text)
        }
        _ => write!(f, "0x{}", hex::encode(address)),
    })
}

impl fmt::Display for AccountAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        display_address(self).fmt(f)
    }
}

impl fmt::Debug for AccountAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AccountAddress({self})")
    }
}

impl FromStr for AccountAddress {
    type Err = AddressTooLong;

    fn from_str(text: &str) -> Result<Self, AddressTooLong> {
        Self::new(from_hex(text.as_bytes()).as_deref().unwrap_or(text.as_bytes()))
    }
}

crate::text::serde_as_text!(AccountAddress);

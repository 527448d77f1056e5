//! The checksum that EIP-55 puts in the case of an address's letters.

use crate::Address;

/// An address in mixed case does not have its checksum.
#[derive(Debug, thiserror::Error)]
#[error("{0} is mistyped: its checksum is wrong")]
pub struct WrongChecksum(String);

/// Fails if `text` is an address in mixed case whose checksum is wrong. Any other text passes.
pub fn verify_checksum(text: &str) -> Result<(), WrongChecksum> {
    let digits = text.strip_prefix("0x").unwrap_or_default();
    let is_mixed = digits.contains(char::is_uppercase) && digits.contains(char::is_lowercase);
    match text.parse::<Address>() {
        Ok(it) if is_mixed && it.to_checksum(None) != text => Err(WrongChecksum(text.into())),
        _ => Ok(()),
    }
}

//! Reads the file of a ledger's genesis accounts. A genesis cannot change, so a wrong file is refused.

use std::fs;
use std::path::Path;

use rayon::prelude::*;
use tidewater_protocol::VerifyingKey;

use crate::error::{At, Error, Result};
use crate::topology::Kind;

/// An EVM address fills the end of its 32 bytes, after these.
const ADDRESS_PADDING: [u8; 12] = [0; 12];

/// Returns the contents of `file`, if it has 32 bytes for each account that somebody can own.
pub fn read(file: &Path, kind: Kind) -> Result<Vec<u8>> {
    let bytes = fs::read(file).at(file)?;
    let invalid =
        |why: &str| Err(Error::Invalid(format!("the account keys in {} {why}", file.display())));
    if !bytes.is_empty() && bytes.iter().all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace())
    {
        return invalid("are text: convert hexadecimal keys with `xxd -r -p`");
    }
    let (keys, []) = bytes.as_chunks() else { return invalid("are not 32 bytes each") };
    let is_valid = |key: &[u8; 32]| match kind {
        Kind::Evm => key.starts_with(&ADDRESS_PADDING),
        _ => VerifyingKey(*key).is_on_curve(),
    };
    match keys.par_iter().position_first(|it| !is_valid(it)) {
        Some(account) => invalid(&format!("have no valid key for account {account}")),
        None => Ok(bytes),
    }
}

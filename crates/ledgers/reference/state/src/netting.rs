//! The example contract, `crates/ledgers/reference/contracts/netting.wat`, and the inputs that it understands.

use bytes::Bytes;

/// The contract's source text.
pub const SOURCE: &str = include_str!("../netting.wat");

/// Enough fuel for any one call.
pub const FUEL: u32 = 10_000;

/// The contract as a WebAssembly module.
pub fn code() -> Bytes {
    crate::assemble(SOURCE.as_bytes()).expect("the example is well formed")
}

/// The input that adds `amount` to what the caller's ledger owes. The contract ignores `reference`.
pub fn declare(amount: u64, reference: &[u8]) -> Bytes {
    [&[1], &amount.to_be_bytes()[..], reference].concat().into()
}

/// The input that asks for the count and the total of the declarations from the caller's ledger.
pub fn report() -> Bytes {
    Bytes::from_static(&[2])
}

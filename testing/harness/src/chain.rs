//! What the load and the audit of an EVM ledger share: the addresses of its accounts, and the key
//! that ties a transaction to the load's record.

use tidewater_evm::{Address, Transaction, calls};
use tidewater_ledger_state::SendRequest;
use tidewater_protocol::AccountAddress;

use crate::record::Fingerprint;

/// Ends the calldata of a load's transaction, after its key.
const MARK: &[u8] = b"load";

/// An account's address as a message holds it.
pub fn account_address(address: Address) -> AccountAddress {
    AccountAddress::new(address.as_slice()).expect("20 bytes are few enough")
}

/// The transaction that makes `request`, which has this `index` in the scheduled transaction `id`.
/// Those follow the arguments, where the gateway does not read them.
pub fn keyed_send(
    gateway: Address,
    request: &SendRequest,
    id: Fingerprint,
    index: usize,
) -> Transaction {
    let send = calls::send(gateway, request);
    let parts = [&send.input[..], &id.0.to_be_bytes(), &(index as u32).to_be_bytes(), MARK];
    Transaction { input: parts.concat().into(), ..send }
}

/// The key in the calldata of a [`keyed_send`]. `None` for a transaction that no load made.
pub fn parse_key(calldata: &[u8]) -> Option<(Fingerprint, usize)> {
    let (rest, index) = calldata.strip_suffix(MARK)?.split_last_chunk()?;
    Some((
        Fingerprint(u64::from_be_bytes(*rest.last_chunk()?)),
        u32::from_be_bytes(*index) as usize,
    ))
}

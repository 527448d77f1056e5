//! Turns the relay's values into calls of the contracts, each with a gas limit that suffices.

use alloy::primitives::{Address, Bytes, U256};
use alloy::sol;
use alloy::sol_types::SolCall;
use tidewater_host::{Payload, SendRequest};
use tidewater_protocol::{
    Bare, Certificate, CertificateSignature, CommitteeHead, Delivery, Encode, LedgerId, Signers,
};

use crate::abi::{Gateway, LightClient};
use crate::error::{Error, Result};
use crate::transaction::Transaction;

/// The gas for each byte that the gateway reads, hashes and logs.
pub const GAS_PER_BYTE: u64 = 100;
/// The gas for checking one certificate, with all else that a delivery or a handover does once.
pub const CERTIFICATE_GAS: u64 = 1_000_000;
/// More than a delivery's certificate, row and range proof, and a transaction's own fields take.
pub const ENVELOPE_BYTES: usize = 8 << 10;
const SEND_GAS: u64 = 400_000;
const INSTALL_GAS: u64 = 400_000;
const INSTALL_GAS_PER_MEMBER: u64 = 50_000;
/// The chain type of a Tidewater ledger in an ERC-7930 address.
const CHAIN_TYPE: u16 = 0xffff;

sol! {
    function fuel(uint32 amount);
    function expires(uint64 timeMs);
}

/// A call whose gas is `fixed_gas`, and [`GAS_PER_BYTE`] for its calldata.
pub fn sized(to: Address, call: &impl SolCall, fixed_gas: u64) -> Transaction {
    Transaction::call(to, call, fixed_gas + GAS_PER_BYTE * call.abi_encoded_size() as u64)
}

/// The ERC-7930 address of an account of `ledger`.
pub fn interoperable_address(ledger: LedgerId, account: &[u8]) -> Bytes {
    let prefix = ((1u16, CHAIN_TYPE), 2u8, ledger, account.len() as u8).to_bytes();
    [&prefix[..], account].concat().into()
}

/// The call with which an account sends `request`.
pub fn send(gateway: Address, request: &SendRequest) -> Transaction {
    let (destination, to) = (request.destination.0, Bytes::copy_from_slice(&request.to));
    // To the gateway 0 means never.
    let expires_ms = request.expires_ms.map(|it| it.max(1));
    let (last_ms, data) = (expires_ms.unwrap_or(0), Bytes(request.payload.data().clone()));
    match request.payload {
        Payload::Transfer { asset, amount, .. } => {
            let arguments = (destination, to, asset.0, U256::from(amount), last_ms, data);
            sized(gateway, &Gateway::payCall::new(arguments), SEND_GAS)
        }
        Payload::Notice { .. } => {
            sized(gateway, &Gateway::notifyCall::new((destination, to, last_ms, data)), SEND_GAS)
        }
        Payload::Call { fuel, .. } => {
            let mut attributes = vec![fuelCall::new((fuel,)).abi_encode().into()];
            attributes
                .extend(expires_ms.map(|it| Bytes::from(expiresCall::new((it,)).abi_encode())));
            let recipient = interoperable_address(request.destination, &to);
            sized(gateway, &Gateway::sendMessageCall::new((recipient, data, attributes)), SEND_GAS)
        }
    }
}

/// The call that applies a delivery, whose certificate must be an aggregate.
pub fn deliver(gateway: Address, delivery: &Delivery, gas: u64) -> Result<Transaction> {
    let arguments = (Bare(delivery).to_bytes().into(), full_signature(&delivery.certificate)?);
    Ok(Transaction::call(gateway, &Gateway::deliverCall::new(arguments), gas))
}

/// The call that follows the handover that `certificate` certifies, to the committee with `head`.
pub fn follow(
    gateway: Address,
    certificate: &Certificate,
    head: &CommitteeHead,
) -> Result<Transaction> {
    let (bytes, signature) = (Bare(certificate).to_bytes().into(), full_signature(certificate)?);
    let call = Gateway::followCall::new((bytes, signature, head.to_bytes().into()));
    Ok(sized(gateway, &call, CERTIFICATE_GAS))
}

/// The call that stores a committee in the light client.
pub fn install(light_client: Address, committee: &Signers) -> Result<Transaction> {
    let old = || Error::Invalid("an EVM chain needs a network under rules 2".into());
    let (head, members) = (committee.head().ok_or_else(old)?, committee.members());
    let keys = members.iter().flat_map(|member| {
        let key = blst::min_pk::PublicKey::uncompress(&member.key.to_bytes());
        key.expect("a member's key is a point").serialize()
    });
    let arguments = (head.to_bytes().into(), members.to_vec().to_bytes().into(), keys.collect());
    let gas = INSTALL_GAS + INSTALL_GAS_PER_MEMBER * members.len() as u64;
    Ok(Transaction::call(light_client, &LightClient::installCall::new(arguments), gas))
}

/// A certificate's signature with both coordinates, because no precompile decompresses a point.
fn full_signature(certificate: &Certificate) -> Result<Bytes> {
    let CertificateSignature::Aggregate(_, signature) = &certificate.signature else {
        return Err(Error::Invalid("the contracts take only aggregate certificates".into()));
    };
    let full = signature.expand().map_err(|error| Error::Invalid(error.to_string()))?;
    Ok(full.to_bytes().into())
}

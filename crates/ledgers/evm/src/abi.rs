//! The contracts' bindings and bytecode, from the compiled artifacts (docs/reference/evm-contracts.md).
#![allow(missing_docs, clippy::too_many_arguments, reason = "the code is generated")]

use alloy::sol;
use alloy::sol_types::{SolInterface, decode_revert_reason};

sol!(
    #[derive(Debug)]
    Gateway,
    "contracts/artifacts/Gateway.json"
);
sol!(Actions, "contracts/artifacts/Actions.json");
sol!(Escrow, "contracts/artifacts/Escrow.json");
sol!(Council, "contracts/artifacts/Council.json");
sol!(LightClient, "contracts/artifacts/LightClient.json");
sol!(
    #[derive(Debug)]
    Token,
    "contracts/artifacts/Token.json"
);
sol!(Proxy, "contracts/artifacts/ERC1967Proxy.json");

/// The name and the arguments of the error in a revert's `data`.
pub(crate) fn describe_revert(data: &[u8]) -> String {
    let own = Gateway::GatewayErrors::abi_decode(data).map(|it| format!("{it:?}"));
    let known = own.or_else(|_| Token::TokenErrors::abi_decode(data).map(|it| format!("{it:?}")));
    // The text is `Name(Name { .. })`.
    let inner = |text: String| Some(text.split_once('(')?.1.strip_suffix(')')?.to_owned());
    let text = known.ok().and_then(inner).or_else(|| decode_revert_reason(data));
    let text = text.filter(|it| !it.is_empty()).map(|it| it.replace(char::is_control, ""));
    text.unwrap_or_else(|| alloy::hex::encode_prefixed(data))
}

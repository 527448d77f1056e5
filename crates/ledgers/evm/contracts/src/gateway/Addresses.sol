// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {Span} from "../protocol/Span.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";

/// Converts between the addresses in a body, this chain's own, and those of ERC-7930.
/// In the last, the chain type is 0xffff and the chain reference is the ledger's id, in two bytes.
library Addresses {
    bytes2 private constant VERSION = 0x0001;
    bytes2 private constant CHAIN_TYPE = 0xffff;

    /// The eight bytes that come before an account of this length, which is at most 64.
    function prefix(uint16 ledger, uint256 length) internal pure returns (bytes8) {
        return
            bytes8(VERSION) | (bytes8(CHAIN_TYPE) >> 16) | bytes8(uint64((2 << 24) | (uint256(ledger) << 8) | length));
    }

    function parse(bytes calldata data) internal pure returns (uint16, bytes calldata) {
        (bool ok, bytes2 chainType, bytes calldata ledger, bytes calldata account) =
            InteroperableAddress.tryParseV1Calldata(data);
        require(ok && chainType == CHAIN_TYPE && ledger.length == 2, IErrors.BadRecipient());
        require(data.length == 8 + account.length, IErrors.BadRecipient());
        return (uint16(bytes2(ledger)), account);
    }

    /// The account of this chain that a body names, or the zero address if it names none.
    function local(Span account) internal pure returns (address) {
        return account.length() == 20 ? address(uint160(account.read(0, 20))) : address(0);
    }
}

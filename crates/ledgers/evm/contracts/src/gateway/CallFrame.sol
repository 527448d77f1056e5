// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IERC7786Recipient} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";

/// Calls one recipient. The gateway delegates to this, so that a recipient which returns without the answer
/// of ERC-7786 can be undone by itself. It has no storage, and no authority of its own.
contract CallFrame {
    /// Covers the CALL itself, to an account that has delegated its code (EIP-7702).
    uint256 private constant CALL_GAS = 10_000;

    /// The calldata is the recipient and its fuel, in a word each, and then its input.
    /// It returns if the recipient has accepted the message, and otherwise reverts. In both cases the output
    /// is the first four bytes of the answer, and the gas used, in a word each. Without that output, the gas
    /// did not suffice to grant the fuel.
    fallback() external {
        bytes4 accepted = IERC7786Recipient.receiveMessage.selector;
        assembly {
            let fuel := calldataload(32)
            let size := sub(calldatasize(), 64)
            calldatacopy(64, 64, size)
            // EIP-150: a call gets at most 63/64 of the gas that is left.
            if lt(gas(), add(add(fuel, div(fuel, 63)), CALL_GAS)) { revert(0, 0) }
            let before := gas()
            // Copying no more than this, the gateway does not pay for a long answer.
            let hasReturned := call(fuel, calldataload(0), 0, 64, size, 0, 4)
            mstore(32, sub(before, gas()))
            if and(hasReturned, eq(mload(0), accepted)) { return(0, 64) }
            revert(0, 64)
        }
    }
}

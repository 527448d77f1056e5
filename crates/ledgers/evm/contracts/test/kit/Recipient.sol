// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IERC7786Recipient} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";

enum Ending {
    Accepts,
    Reverts,
    AnswersWrongly,
    AnswersNothing,
    BurnsGas,
    RevertsAtLength
}

/// The payload that makes a `Recipient` call `target` with `input` so many `times`, and then end in this way.
function script(address target, bytes memory input, uint256 times, Ending ending) pure returns (bytes memory) {
    return abi.encode(target, input, times, ending);
}

/// A recipient that does what its payload, a `script`, says.
contract Recipient is IERC7786Recipient {
    uint256 public calls;
    bytes32 public lastId;
    bytes public lastSender;

    function receiveMessage(bytes32 id, bytes calldata sender, bytes calldata payload)
        external
        payable
        returns (bytes4)
    {
        (calls, lastId, lastSender) = (calls + 1, id, sender);
        (address target, bytes memory input, uint256 times, Ending ending) =
            abi.decode(payload, (address, bytes, uint256, Ending));
        for (uint256 i; i < times; ++i) {
            Address.functionCall(target, input);
        }
        require(ending != Ending.Reverts);
        if (ending == Ending.AnswersNothing) assembly { stop() }
        if (ending == Ending.BurnsGas) assembly { invalid() }
        if (ending == Ending.RevertsAtLength) assembly { revert(0, 300000) }
        return ending == Ending.Accepts ? msg.sig : bytes4(0x01020304);
    }
}

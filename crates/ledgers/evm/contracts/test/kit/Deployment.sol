// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../../src/interfaces/IActions.sol";
import {IGateway} from "../../src/interfaces/IGateway.sol";
import {ILightClient} from "../../src/interfaces/ILightClient.sol";
import {Budget, EpochState, LaneTerms} from "../../src/interfaces/Types.sol";
import {Committee} from "./Committee.sol";
import {vm} from "./Test.sol";

bytes32 constant NETWORK = keccak256("network");
address constant OWNER = address(0x1000);
uint64 constant DELAY_S = 1 days;
uint96 constant CAP = 1_000_000;

function sealer(uint256 index) pure returns (address) {
    return address(uint160(0x2000 + index));
}

function sealersFrom(uint256 first) pure returns (address[] memory accounts) {
    accounts = new address[](4);
    for (uint256 i; i < 4; ++i) {
        accounts[i] = sealer(first + i);
    }
}

function listOf(bytes memory item) pure returns (bytes[] memory items) {
    items = new bytes[](1);
    items[0] = item;
}

/// Deploys the bytecode that ships, and not what forge compiles.
library Deployment {
    function create(string memory name, bytes memory arguments) internal returns (address created) {
        string memory artifact = vm.readFile(string.concat("artifacts/", name, ".json"));
        bytes memory code = bytes.concat(vm.parseJsonBytes(artifact, ".bytecode"), arguments);
        assembly {
            created := create(0, add(code, 32), mload(code))
            if iszero(created) {
                returndatacopy(0, 0, returndatasize())
                revert(0, returndatasize())
            }
        }
    }

    /// A gateway with four sealers, which the caller has yet to set up.
    function gateway(bytes32 network, uint16 ledger) internal returns (IGateway) {
        address client = create("LightClient", abi.encode(network));
        address code = create("Gateway", "");
        address proxy = vm.computeCreateAddress(address(this), vm.getNonce(address(this)) + 2);
        address escrow = create("Escrow", abi.encode(proxy));
        address council = create("Council", abi.encode(proxy, OWNER, sealersFrom(0), DELAY_S));
        bytes memory input = abi.encodeCall(IGateway.initialize, (ledger, 4, client, escrow, council, address(this)));
        return IGateway(create("ERC1967Proxy", abi.encode(code, input)));
    }

    function install(IGateway to, Committee committee) internal {
        ILightClient(to.lightClient()).install(committee.head(), committee.members(), committee.keys());
    }

    /// The call that opens the lanes with `peer`, with `CAP` on three assets.
    function opening(uint16 peer, bytes32 committee) internal pure returns (bytes memory) {
        LaneTerms memory terms = LaneTerms({
            epoch: EpochState({era: 0, epoch: 0, minNumber: 0, committee: committee}),
            maxClockSkewMs: 5000,
            maxPayload: 2 ** 20,
            maxFuel: 1_000_000,
            inboundBudget: Budget({bytesPerS: 2 ** 18, fuelPerS: 12_000_000}),
            outboundBudget: Budget({bytesPerS: 12 * 2 ** 20, fuelPerS: 12_000_000}),
            firstCap: CAP,
            firstAssets: 3,
            isPaused: false
        });
        return abi.encodeCall(IActions.openLane, (peer, terms));
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IGateway} from "../../src/interfaces/IGateway.sol";
import {IGatewayState as Events} from "../../src/interfaces/IGatewayState.sol";
import {TreeHead} from "../../src/interfaces/Types.sol";
import {Vm, assertEq, assertRoot} from "./Test.sol";
import {Tree} from "./Tree.sol";

/// The fields of a `Delivered` event.
struct Delivered {
    uint64 number;
    uint64 start;
    uint64 end;
    bytes32 root;
    bytes delivery;
    bytes failures;
    bytes replies;
    bytes burned;
}

/// Rebuilds the lanes with one peer from the gateway's logs alone, and checks them as a sealer does.
contract Sealer {
    IGateway private _gateway;
    uint16 private _peer;
    uint64 private _events;
    Delivered private _last;
    bytes[] public bodies;
    uint8[] public causes;

    constructor(IGateway gateway, uint16 peer) {
        (_gateway, _peer, _events) = (gateway, peer, gateway.eventCount());
    }

    function read(Vm.Log[] memory logs) external {
        for (uint256 i; i < logs.length; ++i) {
            if (logs[i].emitter == address(_gateway)) _read(logs[i]);
        }
        assertEq(_events, _gateway.eventCount());
        (TreeHead memory outbound,) = _gateway.heads(_peer);
        assertEq(outbound.size, bodies.length);
        assertRoot(outbound.root, rootAt(bodies.length));
    }

    function last() external view returns (Delivered memory) {
        return _last;
    }

    function rootAt(uint256 size) public view returns (bytes32) {
        return Tree.root(Tree.leaves(_gateway.ledger(), _peer, bodies), 0, size);
    }

    function _read(Vm.Log memory log) private {
        bytes32 topic = log.topics[0];
        if (topic == Events.Sent.selector) {
            (, uint64 sequence, uint8 cause, bytes memory body) = abi.decode(log.data, (uint64, uint64, uint8, bytes));
            assertEq(sequence, bodies.length);
            bodies.push(body);
            causes.push(cause);
        } else if (topic == Events.Delivered.selector) {
            _last = abi.decode(bytes.concat(abi.encode(32), log.data), (Delivered));
        } else if (
            topic != Events.Followed.selector && topic != Events.Noted.selector && topic != Events.LaneStopped.selector
                && topic != Events.Acted.selector
        ) {
            return;
        }
        assertEq(abi.decode(log.data, (uint64)), _events++);
    }
}

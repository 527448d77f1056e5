// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IGateway} from "../src/interfaces/IGateway.sol";
import {Committee, secretsOf} from "./kit/Committee.sol";
import {Deployment} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {assertEq, vm} from "./kit/Test.sol";
import {IERC7786Recipient} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";
import {Strings} from "@openzeppelin/contracts/utils/Strings.sol";

/// A recipient that only logs its payload's first word.
contract Listener is IERC7786Recipient {
    event Heard(bytes32 indexed word);

    function receiveMessage(bytes32, bytes calldata, bytes calldata payload) external payable returns (bytes4) {
        emit Heard(bytes32(payload));
        return msg.sig;
    }
}

/// The gas of whole transactions, with 27 of 40 signers, on lanes that have carried a message.
/// Each call here is a transaction of its own. `test.sh --match-contract Gas -vv` prints the figures.
/// forge-config: default.isolate = true
contract GasTest is Fixture {
    // forge prints the events of this name.
    event log_named_uint(string name, uint256 value);

    function setUp() public override {
        super.setUp();
        pay(HOME, 1);
        peer.setApplied(1, logs.rootAt(1));
        arrive(Make.transfer(ALICE, MINTED, 1000));
    }

    function test_a_call_in_a_batch_of_100_costs_at_most_14000() public {
        address listener = address(new Listener());
        uint24[3] memory limits = [375_000, 50_000, 14_000];
        for (uint256 i; i < 3; ++i) {
            for (uint256 j; j < 10 ** i; ++j) {
                peer.send(Make.callTo(listener, 200_000, 4, bytes.concat(keccak256(abi.encode(j)))));
            }
            measureDelivery("call", limits[i]);
        }
    }

    function test_a_transfer_in_a_batch_of_100_costs_at_most_25000_or_43000_to_a_new_address() public {
        measureTransfers("transfer to a new address", MINTED, 100, 43_000);
        measureTransfers("transfer", MINTED, 100, 25_000);
        measureTransfers("transfer", MINTED, 10, 60_000);
        measureTransfers("transfer", MINTED, 1, 375_000);
    }

    function test_releasing_an_existing_token_costs_little_more() public {
        measureTransfers("release to a new address", HOME, 100, 52_000);
        measureTransfers("release", HOME, 100, 35_000);
    }

    function test_a_refusal_in_a_batch_of_100_costs_at_most_43000() public {
        measureTransfers("refusal", UNLISTED, 100, 43_000);
    }

    function test_a_lost_race_for_100_costs_only_its_calldata() public {
        measureTransfers("transfer to a new address", MINTED, 100, 43_000);
        (bytes memory data, bytes memory signature) = peer.delivery(1, 101);
        actAs(COURIER);
        gateway.deliver(data, signature);
        uint256 used = vm.lastCallGas().used;
        // EIP-7623: no transaction with these bytes costs less.
        bytes memory input = abi.encodeCall(IGateway.deliver, (data, signature));
        uint256 floor = 21_000;
        for (uint256 i; i < input.length; ++i) {
            floor += input[i] == 0 ? 10 : 40;
        }
        report("lost race", used, floor);
        assertEq(used, floor);
    }

    function test_a_payment_costs_at_most_115000() public {
        measureSends("pay", abi.encodeCall(IGateway.pay, (PEER, REMOTE, MINTED, 5, 0, "")), 115_000);
    }

    function test_sending_a_call_costs_at_most_90000() public {
        bytes memory to = abi.encodePacked(hex"0001ffff02", PEER, hex"14", BOB);
        bytes memory payload = bytes.concat(keccak256(""));
        measureSends("sendMessage", abi.encodeCall(gateway.sendMessage, (to, payload, new bytes[](0))), 90_000);
    }

    function test_a_committee_of_40_costs_at_most_1600000() public {
        Deployment.install(gateway, new Committee(secretsOf(40, 1), 2));
        report("install", vm.lastCallGas().used, 1_600_000);
    }

    /// The mean of 64 sends, since a message's number decides how many hashes it needs.
    function measureSends(string memory name, bytes memory input, uint256 limit) private {
        uint256 sum;
        for (uint256 i; i < 64; ++i) {
            actAs(ALICE);
            (bool ok,) = address(gateway).call(input);
            require(ok);
            sum += vm.lastCallGas().used;
        }
        report(name, sum / 64, limit);
    }

    function measureTransfers(string memory name, uint32 asset, uint256 count, uint256 limit) private {
        for (uint256 i; i < count; ++i) {
            peer.send(Make.transfer(address(bytes20(keccak256(abi.encode(i)))), asset, 3));
        }
        measureDelivery(name, limit);
        assertEq(sent(), asset == UNLISTED ? 101 : 1);
    }

    function measureDelivery(string memory name, uint256 limit) private {
        (uint64 first, uint64 end) = (cursor(), peer.size());
        (bytes memory data, bytes memory signature) = peer.delivery(first, end);
        actAs(COURIER);
        assertEq(gateway.deliver(data, signature), end);
        report(
            string.concat(name, ", each of ", Strings.toString(end - first)),
            vm.lastCallGas().used / (end - first),
            limit
        );
    }

    function report(string memory name, uint256 each, uint256 limit) private {
        emit log_named_uint(name, each);
        require(each <= limit, name);
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../src/interfaces/IErrors.sol";
import {IAttributes} from "../src/interfaces/IGateway.sol";
import {Hashes} from "../src/protocol/Hashes.sol";
import {listOf} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {assertEq, assertRoot, assertSame, vm} from "./kit/Test.sol";
import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IERC7786GatewaySource} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";

/// What accounts send, and the outbound tree.
contract SendsTest is Fixture {
    bytes private remote = abi.encodePacked(hex"0001ffff02", PEER, uint8(REMOTE.length), REMOTE);

    function test_each_send_has_the_body_of_the_specification() public {
        vm.roll(10);
        vm.setBlockhash(9, "parent");
        vm.recordLogs();
        actAs(ALICE);
        gateway.pay(PEER, REMOTE, MINTED, 250, 77, "rent");
        actAs(ALICE);
        gateway.notify(PEER, REMOTE, 0, "hello");
        actAs(ALICE);
        assertRoot(gateway.sendMessage(remote, "in", listOf(abi.encodeCall(IAttributes.expires, 5))), 0);
        actAs(ALICE);
        gateway.sendMessage(remote, "in", listOf(abi.encodeCall(IAttributes.fuel, 900)));
        logs.read(vm.getRecordedLogs());

        assertBody(0, 77, bytes.concat(hex"00", Make.value(MINTED, 250), "rent"));
        assertBody(1, 0, "\x01hello");
        assertBody(2, 5, abi.encodePacked(hex"02", uint32(200_000), hex"04", "in"));
        assertBody(3, 0, abi.encodePacked(hex"02", uint32(900), hex"04", "in"));
        assertEq(minted.totalSupply(), OPENING - 250);
    }

    function test_the_root_of_every_size_is_at_hand() public {
        for (uint256 i; i < 70; ++i) {
            assertEq(pay(MINTED, i), i);
        }
        for (uint64 size; size <= 70; ++size) {
            assertRoot(gateway.rootAt(PEER, size), logs.rootAt(size));
        }
        vm.expectPartialRevert(IErrors.NeverSent.selector);
        gateway.rootAt(PEER, 71);
    }

    function test_a_send_that_its_destination_could_not_take_reverts() public {
        expectNoPayment(UNLISTED, 1, IErrors.UnknownAsset.selector);
        expectNoPayment(MINTED, 2 ** 128 + 1, IErrors.AmountTooLarge.selector);
        expectNoNotice(SELF, REMOTE, 0, IErrors.NoLane.selector);
        expectNoNotice(PEER, "", 0, IErrors.BadRecipient.selector);
        expectNoNotice(PEER, new bytes(65), 0, IErrors.BadRecipient.selector);
        expectNoNotice(PEER, REMOTE, 2 ** 20 + 1, IErrors.TooLarge.selector);
        bytes memory fuel = abi.encodeCall(IAttributes.fuel, 1);
        expectNoCall(remote, abi.encodeCall(IAttributes.fuel, 1_000_001), IErrors.TooMuchFuel.selector);
        expectNoCall(remote, hex"01", IERC7786GatewaySource.UnsupportedAttribute.selector);
        expectNoCall(remote, abi.encodeCall(IAttributes.reply, ()), IErrors.NothingToReplyTo.selector);
        expectNoCall(bytes.concat(remote, "x"), fuel, IErrors.BadRecipient.selector);
        expectNoCall(abi.encodePacked(hex"0001000002000114", BOB), fuel, IErrors.BadRecipient.selector);
        vm.expectPartialRevert(IErrors.ValueNotSupported.selector);
        gateway.sendMessage{value: 1}(remote, "", listOf(fuel));
    }

    function test_nobody_sends_more_than_they_have() public {
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientBalance.selector);
        gateway.pay(PEER, REMOTE, MINTED, 1, 0, "");
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientAllowance.selector);
        gateway.pay(PEER, REMOTE, HOME, 1, 0, "");
    }

    function test_calls_get_one_burst_of_fuel_and_then_the_announced_rate() public {
        expectApplied(Make.budget(2 ** 30, 2_000_000));
        bytes memory fuel = abi.encodeCall(IAttributes.fuel, 1_000_000);
        for (uint256 i; i < 56; ++i) {
            gateway.sendMessage(remote, "", listOf(fuel));
        }
        expectNoCall(remote, fuel, IErrors.OverBudget.selector);
        gateway.notify(PEER, REMOTE, 0, "needs no fuel");
        vm.warp(block.timestamp + 1);
        for (uint256 i; i < 2; ++i) {
            gateway.sendMessage(remote, "", listOf(fuel));
        }
        expectNoCall(remote, fuel, IErrors.OverBudget.selector);
    }

    function test_bytes_get_one_burst_and_refusals_need_none() public {
        expectApplied(Make.budget(400, 1));
        for (uint256 i; i < 21; ++i) {
            gateway.notify(PEER, REMOTE, 0, new bytes(2 ** 20 - 384));
        }
        expectNoNotice(PEER, REMOTE, 0, IErrors.OverBudget.selector);
        peer.send("malformed");
        (bytes memory data, bytes memory signature) = peer.delivery(1, 2);
        actAs(COURIER);
        gateway.deliver(data, signature);
        assertEq(sent(), 22);
        vm.warp(block.timestamp + 1);
        expectNoNotice(PEER, REMOTE, 17, IErrors.OverBudget.selector);
        gateway.notify(PEER, REMOTE, 0, new bytes(16));
    }

    function assertBody(uint64 sequence, uint64 expiresMs, bytes memory content) private view {
        bytes16 salt = bytes16(Hashes.tagged("tw/salt/1", abi.encodePacked(bytes32("parent"), PEER, sequence)));
        assertSame(logs.bodies(sequence), Make.body(salt, expiresMs, abi.encodePacked(ALICE), REMOTE, content));
        assertEq(logs.causes(sequence), 0);
    }

    function expectNoNotice(uint16 destination, bytes memory to, uint256 size, bytes4 selector) private {
        vm.expectPartialRevert(selector);
        gateway.notify(destination, to, 0, new bytes(size));
    }

    function expectNoCall(bytes memory to, bytes memory attribute, bytes4 selector) private {
        vm.expectPartialRevert(selector);
        gateway.sendMessage(to, "", listOf(attribute));
    }
}

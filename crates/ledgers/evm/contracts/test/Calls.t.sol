// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {ICouncil} from "../src/interfaces/ICouncil.sol";
import {IAttributes, IGateway} from "../src/interfaces/IGateway.sol";
import {Action} from "../src/interfaces/Types.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {listOf} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {Ending, Recipient, script} from "./kit/Recipient.sol";
import {Delivered} from "./kit/Sealer.sol";
import {Vm, assertEq, assertRoot, assertSame, bitFlipped, vm} from "./kit/Test.sol";
import {IERC7786GatewaySource} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

/// Recipients of calls, honest and hostile.
contract CallsTest is Fixture {
    Recipient private recipient = new Recipient();
    bytes private remote = abi.encodePacked(hex"0001ffff02", PEER, uint8(REMOTE.length), REMOTE);
    bytes private sendCall = abi.encodeCall(IERC7786GatewaySource.sendMessage, (remote, "out", new bytes[](0)));

    function test_a_recipient_gets_the_leaf_and_the_sender() public {
        expectApplied(scripted("", 0, Ending.Accepts, 4));
        assertRoot(recipient.lastId(), peer.leaves()[0]);
        assertSame(recipient.lastSender(), remote);
        bytes memory burned = logs.last().burned;
        assertSame(Bytes.slice(burned, 0, 12), abi.encodePacked(uint32(1), uint64(0)));
        uint256 fuel = uint32(bytes4(Bytes.slice(burned, 12)));
        require(burned.length == 16 && fuel > 66_000 && fuel < 80_000, "three new slots");
    }

    function test_a_recipient_that_fails_is_undone_and_blocks_nothing() public {
        for (uint8 i = 1; i <= uint8(type(Ending).max); ++i) {
            expectRefused(
                scripted("", 0, Ending(i), 4), Ending(i) == Ending.BurnsGas ? Reasons.OUT_OF_FUEL : Reasons.TRAPPED, ""
            );
        }
        expectRefused(Make.callTo(address(recipient), 0, 4, ""), Reasons.OUT_OF_FUEL, "");
        assertEq(recipient.calls(), 0);
    }

    function test_no_call_gets_over_a_million_gas() public {
        bytes memory input = script(address(4), "a", 3000, Ending.Accepts);
        expectRefused(Make.callTo(address(recipient), type(uint32).max, 4, input), Reasons.OUT_OF_FUEL, "");
    }

    function test_a_recipient_may_send_one_message_with_one_hop_fewer() public {
        expectApplied(scripted(sendCall, 1, Ending.Accepts, 1));
        assertSame(contentOf(0), abi.encodePacked(hex"02", uint32(200_000), hex"00", "out"));
        peer.send(scripted(sendCall, 1, Ending.Accepts, 255));
        expectApplied(scripted("", 0, Ending.Accepts, 4));
        assertSame(contentOf(1), abi.encodePacked(hex"02", uint32(200_000), hex"03", "out"));
        assertSame(logs.last().replies, abi.encodePacked(uint32(1), uint64(1), SELF, PEER, uint64(1)));
        assertEq(logs.causes(1), 1);
        expectRefused(scripted(sendCall, 1, Ending.Accepts, 0), Reasons.TRAPPED, "");
        assertEq(logs.causes(pay(MINTED, 1)), 0);
    }

    function test_a_recipient_may_pay() public {
        expectApplied(Make.transfer(address(recipient), MINTED, 9));
        expectApplied(scripted(abi.encodeCall(IGateway.pay, (PEER, REMOTE, MINTED, 4, 0, "")), 1, Ending.Accepts, 4));
        assertEq(minted.balanceOf(address(recipient)), 5);
    }

    function test_a_second_message_or_a_failure_undoes_the_first_message() public {
        assertEq(reasonOf(scripted(sendCall, 2, Ending.Accepts, 4)), Reasons.TRAPPED);
        assertEq(reasonOf(scripted(sendCall, 1, Ending.AnswersWrongly, 4)), Reasons.TRAPPED);
        assertEq(sent(), 2);
    }

    function test_only_a_call_gets_a_reply_and_only_to_its_sender() public {
        bytes[] memory attributes = listOf(abi.encodeCall(IAttributes.reply, ()));
        bytes memory reply = abi.encodeCall(IERC7786GatewaySource.sendMessage, (remote, "out", attributes));
        arrive(Make.notice(BOB, ""));
        expectApplied(scripted(reply, 1, Ending.Accepts, 4));
        assertSame(contentOf(0), abi.encodePacked(hex"04", uint64(1), uint32(200_000), hex"03", "out"));

        bytes memory fields = abi.encodePacked(hex"04", uint64(0), uint32(500_000), hex"03");
        expectApplied(Make.message(address(recipient), bytes.concat(fields, script(BOB, "", 0, Ending.Accepts))));
        assertEq(recipient.calls(), 2);
        expectRefused(
            Make.message(address(recipient), bytes.concat(fields, script(address(gateway), reply, 1, Ending.Accepts))),
            Reasons.TRAPPED,
            ""
        );
        reply = abi.encodeCall(IERC7786GatewaySource.sendMessage, (bitFlipped(remote, 80), "out", attributes));
        expectRefused(scripted(reply, 1, Ending.Accepts, 4), Reasons.TRAPPED, "");
    }

    function test_a_recipients_message_over_the_budget_is_send_over_limit() public {
        for (uint256 i; i < 56; ++i) {
            gateway.sendMessage(remote, "", listOf(abi.encodeCall(IAttributes.fuel, 1_000_000)));
        }
        assertEq(reasonOf(scripted(sendCall, 1, Ending.Accepts, 4)), Reasons.SEND_OVER_LIMIT);
    }

    /// ibc-go, 2024.
    function test_a_recipient_cannot_deliver_act_or_send_through_another_contract() public {
        peer.send(Make.transfer(BOB, MINTED, 5));
        (bytes memory data, bytes memory signature) = peer.delivery(0, 1);
        expectRefused(
            scripted(abi.encodeCall(IGateway.deliver, (data, signature)), 1, Ending.Accepts, 4), Reasons.TRAPPED, ""
        );
        assertEq(minted.balanceOf(BOB), 5);

        Action memory action = approve(listOf(abi.encodeCall(IActions.setPaused, (PEER, true))), 3, true);
        bytes memory input = script(address(council), abi.encodeCall(ICouncil.execute, action), 1, Ending.Accepts);
        expectRefused(Make.callTo(address(recipient), 900_000, 4, input), Reasons.TRAPPED, "");

        input = abi.encodeCall(Recipient.receiveMessage, (0, "", script(address(gateway), sendCall, 1, Ending.Accepts)));
        input = script(address(new Recipient()), input, 1, Ending.Accepts);
        expectRefused(Make.callTo(address(recipient), 900_000, 4, input), Reasons.TRAPPED, "");
    }

    function scripted(bytes memory input, uint256 times, Ending ending, uint8 hops)
        private
        view
        returns (bytes memory)
    {
        return Make.callTo(address(recipient), 900_000, hops, script(address(gateway), input, times, ending));
    }

    /// Delivers `body` without `logs`, since forge also records the events of calls that were undone.
    function reasonOf(bytes memory body) private returns (uint8) {
        peer.send(body);
        (bytes memory data, bytes memory signature) = peer.delivery(cursor(), peer.size());
        vm.recordLogs();
        actAs(COURIER);
        gateway.deliver(data, signature);
        Vm.Log[] memory events = vm.getRecordedLogs();
        return uint8(abi.decode(bytes.concat(abi.encode(32), events[events.length - 1].data), (Delivered)).failures[12]);
    }
}

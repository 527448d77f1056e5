// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../src/interfaces/IErrors.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {Ending, Recipient, script} from "./kit/Recipient.sol";
import {Vm, assertEq, assertRoot, assertSame, vm} from "./kit/Test.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// The order of messages, and the outcome of each kind.
contract DeliveriesTest is Fixture {
    /// forge-config: default.fuzz.runs = 32
    function test_any_ranges_apply_each_message_once_and_in_order(uint256 seed) public {
        for (uint256 i; i < 37; ++i) {
            peer.send(Make.transfer(BOB, i % 5 == 0 ? UNLISTED : MINTED, 1));
        }
        for (uint64 start; start < 37; start = cursor()) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint64 first = uint64(Math.min(Math.saturatingSub(start + 1, seed % 6), 36));
            uint64 end = uint64(Math.min(first + 1 + (seed >> 8) % 12, 37));
            assertEq(deliver(first, end), first > start || end < start ? start : end);
            assertRoot(gateway.laneOf(PEER).appliedRoot, peer.rootAt(cursor()));
            assertEq(minted.balanceOf(BOB) + sent(), cursor());
        }
        for (uint64 i; i < 8; ++i) {
            assertSame(
                contentOf(i),
                Make.refusal(5 * i, peer.rootAt(5 * i + 1), Reasons.UNKNOWN_ASSET, Make.value(UNLISTED, 1))
            );
        }
    }

    function test_a_lost_race_needs_no_signature_and_logs_nothing() public {
        arrive(Make.notice(BOB, "a"));
        (bytes memory data,) = peer.delivery(0, 1);
        uint64 events = gateway.eventCount();
        actAs(COURIER);
        assertEq(gateway.deliver(data, ""), 1);
        assertEq(gateway.eventCount(), events);
    }

    function test_a_delivery_must_extend_what_was_applied() public {
        arrive(Make.notice(BOB, "forged"));
        peer.truncate(0);
        peer.send(Make.notice(BOB, "true"));
        peer.send(Make.notice(BOB, "next"));
        expectRejected(IErrors.Diverges.selector);
    }

    function test_a_certificate_from_the_future_waits() public {
        peer.send(Make.notice(BOB, "a"));
        peer.setTime(block.timestamp * 1000 + 5001);
        expectRejected(IErrors.TimeAhead.selector);
        peer.setTime(block.timestamp * 1000 + 5000);
        assertEq(deliver(0, 1), 1);
    }

    function test_a_peer_that_applied_what_the_chain_never_sent_delivers_nothing() public {
        pay(MINTED, 5);
        peer.send(Make.notice(BOB, "a"));
        peer.setApplied(2, logs.rootAt(1));
        expectRejected(IErrors.NeverSent.selector);
        peer.setApplied(1, keccak256("replaced"));
        expectRejected(IErrors.NeverSent.selector);
        peer.setApplied(1, logs.rootAt(1));
        assertEq(deliver(0, 1), 1);
    }

    function test_only_an_account_without_code_delivers() public {
        peer.send(Make.notice(BOB, "a"));
        (bytes memory data, bytes memory signature) = peer.delivery(0, 1);
        // A contract has no code yet while its constructor runs.
        vm.prank(BOB, COURIER);
        vm.expectPartialRevert(IErrors.NotDirect.selector);
        gateway.deliver(data, signature);
        vm.etch(COURIER, hex"00");
        expectRejected(IErrors.NotDirect.selector);
    }

    function test_each_failure_is_refused_with_its_reason_and_refund() public {
        bytes memory value = Make.value(MINTED, 7);
        bytes memory content = bytes.concat(hex"00", value);
        uint64 nowMs = uint64(block.timestamp * 1000);
        expectRefused(Make.body(0, nowMs - 1, REMOTE, "nobody", content), Reasons.EXPIRED, value);
        expectRefused(Make.body(0, nowMs, REMOTE, "nobody", content), Reasons.UNKNOWN_RECIPIENT, value);
        expectRefused("", Reasons.MALFORMED, "");
        expectRefused(Make.transfer(address(0), MINTED, 7), Reasons.UNKNOWN_RECIPIENT, value);
        expectRefused(Make.transfer(address(escrow), MINTED, 7), Reasons.WRONG_RECIPIENT, value);
        expectRefused(Make.transfer(address(gateway), MINTED, 7), Reasons.WRONG_RECIPIENT, value);
        expectRefused(Make.transfer(address(minted), MINTED, 7), Reasons.WRONG_RECIPIENT, value);
        expectRefused(Make.callTo(BOB, 1000, 4, ""), Reasons.WRONG_RECIPIENT, "");
        assertEq(minted.totalSupply(), OPENING);
        require(escrow.exposure(PEER, MINTED).position == 0);
        // The addresses are swapped, and those of a malformed body are empty.
        assertSame(Bytes.slice(logs.bodies(0), 25), Bytes.slice(Make.body(0, 0, "nobody", REMOTE, contentOf(0)), 25));
        expectRefused(Make.message(BOB, hex"09"), Reasons.MALFORMED, "");
        assertEq(logs.bodies(8).length, 36 + 43);
        assertEq(logs.causes(8), 1);
    }

    function test_a_body_of_version_1_is_applied() public {
        expectApplied(abi.encodePacked(hex"01013714", BOB, hex"0000", Make.value(MINTED, 9), "rent"));
        assertEq(minted.balanceOf(BOB), 9);
    }

    function test_answers_without_value_take_effect_and_are_never_answered() public {
        pay(MINTED, 5);
        expectApplied(Make.message(ALICE, Make.refusal(type(uint64).max, "root", 2, "")));
        expectApplied(
            Make.message(ALICE, abi.encodePacked(hex"06", uint64(0), logs.rootAt(1), hex"02", Make.value(MINTED, 5)))
        );
        expectApplied(Make.body(0, 1, "", "", abi.encodePacked(hex"07", uint64(0))));
        expectApplied(Make.announcement(hex"0200"));
        expectApplied(Make.announcement(hex"0401"));
        expectUnanswered(Make.cap(MINTED, 2 ** 96), Reasons.MALFORMED);
        expectUnanswered(Make.cap(1024, 1), Reasons.MALFORMED);
        expectUnanswered(Make.budget(0, 1), Reasons.MALFORMED);
        assertEq(sent(), 1);
        assertEq(minted.balanceOf(ALICE), OPENING - 5);
    }

    function test_applications_see_references_notices_and_refusals_as_events() public {
        pay(MINTED, 5);
        peer.send(Make.message(BOB, bytes.concat(hex"00", Make.value(MINTED, 9), "rent")));
        peer.send(Make.notice(BOB, "hello"));
        peer.send(Make.message(BOB, bytes.concat(hex"04", new bytes(13), "answer")));
        peer.send(refundOf(0, MINTED, 5));
        (bytes memory data, bytes memory signature) = peer.delivery(0, 4);
        vm.recordLogs();
        actAs(COURIER);
        gateway.deliver(data, signature);
        Vm.Log[] memory events = vm.getRecordedLogs();
        assertSame(events[1].data, abi.encode(PEER, 0, MINTED, 9, REMOTE, "rent"));
        assertSame(events[2].data, abi.encode(PEER, 1, REMOTE, "hello"));
        assertSame(events[3].data, abi.encode(PEER, 2, REMOTE, "answer"));
        assertSame(events[4].data, abi.encode(PEER, 0, Reasons.UNKNOWN_RECIPIENT));
    }

    /// The messages cost the gateway as much as any can, and two of them would fail with a little less gas.
    function test_a_courier_chooses_how_many_messages_apply_and_never_their_outcomes() public {
        Recipient recipient = new Recipient();
        pay(HOME, 50);
        for (uint256 i; i < 2; ++i) {
            peer.send(Make.transfer(BOB, HOME, 1));
            peer.send(Make.message(ALICE, Make.refusal(0, "false", 2, Make.value(HOME, 1))));
            peer.send(Make.callTo(address(recipient), 1_000_000, 4, script(address(4), "a", 500, Ending.Accepts)));
            peer.send(Make.callTo(address(recipient), 1_000_000, 4, script(BOB, "", 0, Ending.BurnsGas)));
        }
        (bytes memory data, bytes memory signature) = peer.delivery(0, 8);
        (uint256 snapshot, uint256 most, uint256 steps) = (vm.snapshotState(), 0, 0);
        for (uint256 limit = 200_000; limit < 5_000_000; limit += 10_000) {
            actAs(COURIER);
            try gateway.deliver{gas: limit}(data, signature) {} catch {}
            uint256 end = cursor();
            require(end >= most, "more gas applied fewer messages");
            if (end > most) (most, steps) = (end, steps + 1);
            assertRoot(gateway.laneOf(PEER).appliedRoot, peer.rootAt(end));
            assertEq(home.balanceOf(BOB) / UNIT, (end + 3) / 4);
            assertEq(recipient.calls(), (end + 1) / 4);
            assertEq(sent(), 1 + end / 4);
            vm.revertToState(snapshot);
        }
        assertEq(most, 8);
        require(steps >= 6);
    }

    function test_a_call_of_128_kib_needs_under_six_million_gas() public {
        peer.send(
            Make.callTo(
                address(new Recipient()),
                1_000_000,
                4,
                bytes.concat(script(BOB, "", 0, Ending.BurnsGas), new bytes(128 * 1024))
            )
        );
        (bytes memory data, bytes memory signature) = peer.delivery(0, 1);
        actAs(COURIER);
        assertEq(gateway.deliver{gas: 6_000_000}(data, signature), 1);
    }
}

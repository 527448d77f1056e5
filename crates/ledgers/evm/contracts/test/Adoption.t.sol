// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {EpochState, TreeHead} from "../src/interfaces/Types.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {Committee, secretsOf} from "./kit/Committee.sol";
import {CAP, Deployment, OWNER} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make} from "./kit/Make.sol";
import {assertEq, assertSame} from "./kit/Test.sol";

/// A forgery, and the adoption of the source's recovery. The true lane pays Bob 1, 10 and 100.
/// The forged one has an announcement in place of the second payment.
contract AdoptionTest is Fixture {
    Committee private next = new Committee(secretsOf(4, 1), 2);
    bytes32[] private applied;

    function setUp() public override {
        super.setUp();
        peer.send(Make.transfer(BOB, MINTED, 1));
        peer.send(Make.cap(MINTED, 7));
        peer.send(Make.transfer(BOB, MINTED, 100));
        peer.send(Make.cap(HOME, 8));
        arrive(Make.budget(1, 1));
        bytes32[] memory leaves = peer.leaves();
        for (uint256 i = 1; i < 5; ++i) {
            applied.push(leaves[i]);
        }
        peer.truncate(1);
        peer.moveTo(1, 5, 3, next);
        Deployment.install(gateway, next);
    }

    function test_displaced_messages_apply_after_all_and_none_twice() public {
        recover(false);
        assertEq(escrow.exposure(PEER, MINTED).announcedCap, CAP);
        assertEq(gateway.laneOf(PEER).outboundBudget.fuelPerS, 12_000_000);
        expectApplied(Make.transfer(BOB, MINTED, 10));
        expectRefused(Make.transfer(BOB, MINTED, 100), Reasons.APPLIED_EARLIER, "");
        assertEq(minted.balanceOf(BOB), 111);
        // The adoption undid this true announcement too, so it is obeyed again.
        expectUnanswered(Make.cap(HOME, 8), Reasons.APPLIED_EARLIER);
        assertEq(escrow.exposure(PEER, HOME).announcedCap, 8);
    }

    function test_the_replaced_committee_delivers_nothing() public {
        recover(false);
        peer.moveTo(0, 0, 200, committee);
        peer.send("a");
        expectRejected(IErrors.OtherEra.selector);
    }

    function test_a_copied_payment_that_follows_the_announcement_of_a_restore_is_credited_once() public {
        recover(false);
        expectApplied(Make.announcement(abi.encodePacked(hex"03", uint64(1))));
        expectRefused(Make.transfer(BOB, MINTED, 100), Reasons.APPLIED_EARLIER, "");
        assertEq(minted.balanceOf(BOB), 101);
    }

    function test_an_equal_payment_with_the_era_of_a_restore_is_new() public {
        recover(false);
        expectApplied(Make.announcement(abi.encodePacked(hex"03", uint64(1))));
        bytes memory payment = Make.transfer(BOB, MINTED, 100);
        // The last byte of its era.
        payment[8] = 0x01;
        expectApplied(payment);
        assertEq(minted.balanceOf(BOB), 201);
    }

    function test_an_adoption_sends_its_disclaimer() public {
        recover(true);
        assertSame(contentOf(0), abi.encodePacked(hex"07", uint64(0)));
    }

    function test_announcements_before_the_new_cursor_stay() public {
        voteToStop(OWNER, 0);
        bytes32 root = gateway.laneOf(PEER).appliedRoot;
        act(adoption(root, 1, TreeHead(5, root), false));
        assertEq(escrow.exposure(PEER, MINTED).announcedCap, 7);
    }

    function test_an_adoption_needs_a_stopped_lane_in_the_state_that_it_was_made_for() public {
        (bytes32 root, TreeHead memory from) = (gateway.laneOf(PEER).appliedRoot, TreeHead(1, peer.rootAt(1)));
        expectNoAction(abi.encodeCall(IActions.reopen, (PEER, applied)), IErrors.NotStopped.selector);
        expectNoAction(adoption(root, 1, from, false), IErrors.NotStopped.selector);
        voteToStop(OWNER, 0);
        expectNoAction(abi.encodeCall(IActions.reopen, (PEER, new bytes32[](257))), IErrors.InvalidArgument.selector);
        expectNoAction(adoption(from.root, 1, from, false), IErrors.Diverges.selector);
        expectNoAction(adoption(root, 0, from, false), IErrors.EraReached.selector);
        expectNoAction(adoption(root, 1, TreeHead(6, root), false), IErrors.InvalidArgument.selector);
        act(abi.encodeCall(IActions.reopen, (PEER, applied)));
        expectNoAction(abi.encodeCall(IActions.liftStop, PEER), IErrors.AwaitsAdoption.selector);
    }

    function recover(bool disclaims) private {
        voteToStop(OWNER, 0);
        act(abi.encodeCall(IActions.reopen, (PEER, applied)));
        act(adoption(gateway.laneOf(PEER).appliedRoot, 1, TreeHead(1, peer.rootAt(1)), disclaims));
        assertEq(cursor(), 1);
    }

    function adoption(bytes32 root, uint64 era, TreeHead memory from, bool disclaims)
        private
        view
        returns (bytes memory)
    {
        EpochState memory epoch = EpochState({era: era, epoch: 5, minNumber: 0, committee: next.digest()});
        return abi.encodeCall(IActions.adopt, (PEER, root, epoch, from, disclaims));
    }
}

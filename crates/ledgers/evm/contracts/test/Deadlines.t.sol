// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {Action} from "../src/interfaces/Types.sol";
import {Fixture} from "./kit/Fixture.sol";
import {assertEq, vm} from "./kit/Test.sol";

/// An order's votes are void after its deadline.
contract DeadlinesTest is Fixture {
    bytes private constant LIMIT_ORDER = hex"08";
    bytes private constant LANE_ORDER = hex"ff00020000000108";

    function approvedPayOut(bytes memory submission, uint256 deadlineMs) private returns (Action memory action) {
        bytes[] memory calls = new bytes[](deadlineMs == 0 ? 1 : 2);
        calls[0] = abi.encodeCall(IActions.checkDeadline, uint64(deadlineMs));
        calls[calls.length - 1] = abi.encodeCall(IActions.payOut, (PEER, 0, MINTED, ALICE, 10));
        action = Action({lanes: new uint16[](1), nonce: council.nonces(PEER), submission: submission, calls: calls});
        action.lanes[0] = PEER;
        voteFor(action, 3, true);
    }

    function makeClaim() private {
        pay(MINTED, 10);
        act(abi.encodeCall(IActions.setState, (PEER, 2)));
        act(abi.encodeCall(IActions.claimUnsettled, (PEER, 0, ALICE, MINTED, 10)));
    }

    function test_a_pay_out_that_has_all_its_votes_is_void_after_its_deadline() public {
        makeClaim();
        uint256 nowMs = block.timestamp * 1000;
        Action memory expired = approvedPayOut(LIMIT_ORDER, nowMs + 999);
        Action memory justInTime = approvedPayOut(LIMIT_ORDER, nowMs + 1000);
        vm.warp(nowMs / 1000 + 1);
        expectNoAction(expired, IErrors.OrderExpired.selector);
        assertEq(minted.balanceOf(ALICE), OPENING - 10);
        council.execute(justInTime);
        assertEq(minted.balanceOf(ALICE), OPENING);
    }

    function test_votes_for_an_order_without_a_deadline_are_void() public {
        makeClaim();
        expectNoAction(approvedPayOut(LIMIT_ORDER, 0), IErrors.NoDeadline.selector);
        expectNoAction(approvedPayOut(LANE_ORDER, 0), IErrors.NoDeadline.selector);
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {IGateway} from "../src/interfaces/IGateway.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {CAP} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {HostileToken, Trick} from "./kit/HostileToken.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {assertEq, assertSame, vm} from "./kit/Test.sol";

/// Caps, locked value, refunds and claims, and tokens that misbehave.
contract LimitsTest is Fixture {
    /// Harmony, 2022, and Multichain, 2023.
    function test_a_captured_ledger_gains_no_more_than_its_cap_and_what_it_was_sent() public {
        pay(MINTED, 10);
        expectRefused(
            Make.transfer(BOB, MINTED, type(uint128).max), Reasons.OVER_CAP, Make.value(MINTED, type(uint128).max)
        );
        expectApplied(Make.transfer(BOB, MINTED, CAP + 10));
        expectRefused(Make.transfer(BOB, MINTED, 1), Reasons.OVER_CAP, Make.value(MINTED, 1));
        expectUnanswered(refundOf(0, MINTED, 10), Reasons.SUSPENDED);
        assertEq(minted.totalSupply(), OPENING + CAP);
    }

    function test_a_home_locks_and_releases_no_more_than_it_has_locked() public {
        pay(HOME, 30);
        assertEq(home.balanceOf(address(escrow)), 1030 * UNIT);
        expectRefused(Make.transfer(BOB, HOME, 1031), Reasons.OVER_LOCKED, Make.value(HOME, 1031));
        expectApplied(Make.transfer(BOB, HOME, 1030));
        assertEq(home.balanceOf(BOB), 1030 * UNIT);
        assertEq(escrow.assetOf(HOME).locked, 0);
    }

    function test_a_home_mints_no_more_of_its_own_token_than_has_left() public {
        act(listing(UNLISTED, address(0), true, 5));
        expectRefused(Make.transfer(ALICE, UNLISTED, 6), Reasons.OVER_LOCKED, Make.value(UNLISTED, 6));
        expectApplied(Make.transfer(ALICE, UNLISTED, 5));
        pay(UNLISTED, 2);
        assertEq(escrow.assetOf(UNLISTED).locked, 2);
    }

    function test_room_follows_announcements_sends_and_refunds() public {
        expectApplied(Make.cap(MINTED, 100));
        pay(MINTED, 100);
        expectNoPayment(MINTED, 1, IErrors.OverCap.selector);
        expectApplied(Make.cap(MINTED, 40));
        assertEq(escrow.exposure(PEER, MINTED).room, 0);
        expectApplied(refundOf(0, MINTED, 100));
        expectApplied(Make.transfer(BOB, MINTED, 2));
        assertEq(escrow.exposure(PEER, MINTED).room, 42);
        assertEq(minted.balanceOf(ALICE), OPENING);
    }

    function test_a_new_asset_has_no_cap_but_one_that_was_announced_early() public {
        expectApplied(Make.cap(3, 77));
        act(listing(3, address(0), false, 0));
        assertEq(escrow.exposure(PEER, 3).room, 77);
        expectRefused(Make.transfer(BOB, 3, 1), Reasons.OVER_CAP, Make.value(3, 1));
    }

    function test_the_refund_of_an_invented_transfer_is_only_a_claim() public {
        pay(MINTED, 10);
        expectUnanswered(Make.message(BOB, Make.refusal(0, "false", 2, Make.value(MINTED, 500))), Reasons.SUSPENDED);
        expectUnanswered(
            Make.message(BOB, Make.refusal(1, logs.rootAt(1), 2, Make.value(MINTED, 7))), Reasons.SUSPENDED
        );
        expectUnanswered(Make.message(BOB, Make.refusal(9, "false", 2, Make.value(MINTED, 0))), Reasons.SUSPENDED);
        assertEq(minted.balanceOf(BOB), 0);
        assertSame(abi.encode(escrow.claimOf(PEER, 1)), abi.encode(BOB, 7, MINTED, 1, false));
        assertClaims(2, 2);

        expectNoAction(abi.encodeCall(IActions.dismiss, (PEER, 0, 3)), IErrors.WrongClaim.selector);
        act(abi.encodeCall(IActions.dismiss, (PEER, 0, 1)));
        act(abi.encodeCall(IActions.dismiss, (PEER, 0, 2)));
        assertClaims(2, 0);
        assertEq(escrow.exposure(PEER, MINTED).suspense, 507);
    }

    function test_a_refund_that_can_only_be_forged_is_malformed() public {
        pay(MINTED, 10);
        expectUnanswered(refundOf(0, UNLISTED, 10), Reasons.MALFORMED);
        expectUnanswered(refundOf(0, MINTED, 2 ** 96), Reasons.MALFORMED);
        expectUnanswered(
            Make.body(0, 0, "", "nobody", Make.refusal(0, logs.rootAt(1), 2, Make.value(MINTED, 1))), Reasons.MALFORMED
        );
        assertClaims(0, 0);
    }

    function test_a_refund_that_the_token_declines_is_paid_out_once() public {
        pay(HOME, 10);
        home.setTrick(Trick.Reverts);
        expectUnanswered(refundOf(0, HOME, 10), Reasons.SUSPENDED);
        bytes memory payOut = abi.encodeCall(IActions.payOut, (PEER, 0, HOME, BOB, 10));
        expectNoAction(payOut, IErrors.CannotPayOut.selector);
        home.setTrick(Trick.None);
        expectNoAction(abi.encodeCall(IActions.payOut, (PEER, 0, HOME, BOB, 11)), IErrors.WrongClaim.selector);
        expectNoAction(abi.encodeCall(IActions.payOut, (PEER, 0, MINTED, BOB, 10)), IErrors.WrongClaim.selector);
        act(payOut);
        expectNoAction(payOut, IErrors.WrongClaim.selector);
        assertEq(home.balanceOf(BOB), 10 * UNIT);
        assertSame(abi.encode(escrow.exposure(PEER, HOME)), abi.encode(0, CAP, 0, CAP, CAP));
    }

    function test_a_lane_waits_at_65536_open_claims() public {
        for (uint256 i; i < 65_535; ++i) {
            actAs(address(gateway));
            IActions(address(escrow)).claimUnsettled(PEER, 0, BOB, MINTED, 1);
        }
        peer.send(Make.message(BOB, Make.refusal(0, "false", 2, Make.value(MINTED, 1))));
        peer.send(Make.notice(BOB, "waits"));
        assertEq(deliver(0, 2), 1);
        expectRejected(IErrors.TooManyClaims.selector);
        act(abi.encodeCall(IActions.dismiss, (PEER, 0, 1)));
        assertEq(deliver(0, 2), 2);
    }

    function test_a_token_that_fails_moves_nothing_and_blocks_nothing() public {
        for (uint8 trick = uint8(Trick.Reverts); trick <= uint8(type(Trick).max); ++trick) {
            home.setTrick(Trick(trick));
            expectRefused(Make.transfer(BOB, HOME, 5), Reasons.DECLINED, Make.value(HOME, 5));
            actAs(ALICE);
            vm.expectRevert();
            gateway.pay{gas: 1_000_000}(PEER, REMOTE, HOME, 5, 0, "");
        }
        assertEq(home.balanceOf(BOB), 0);
        assertEq(escrow.assetOf(HOME).locked, OPENING_LOCKED);
        require(escrow.exposure(PEER, HOME).position == 0);
    }

    function test_a_token_that_returns_nothing_works() public {
        home.setTrick(Trick.ReturnsNothing);
        pay(HOME, 5);
        expectApplied(Make.transfer(BOB, HOME, 5));
        assertEq(home.balanceOf(BOB), 5 * UNIT);
    }

    function test_a_token_cannot_reenter() public {
        bytes memory input = abi.encodeCall(IGateway.notify, (PEER, "a", 0, ""));
        home.reenter(address(gateway), input);
        pay(HOME, 5);
        require(home.reentryError() == IErrors.Reentered.selector);
        home.reenter(address(gateway), input);
        expectApplied(Make.transfer(BOB, HOME, 5));
        require(home.reentryError() == IErrors.Reentered.selector);
    }

    function test_an_unsound_listing_is_refused() public {
        address other = address(new HostileToken());
        expectNoAction(listing(HOME, other, true, 0), IErrors.AlreadyListed.selector);
        expectNoAction(listing(UNLISTED, address(home), true, 0), IErrors.AlreadyListed.selector);
        expectNoAction(listing(UNLISTED, address(minted), true, 0), IErrors.AlreadyListed.selector);
        expectNoAction(listing(UNLISTED, other, false, 0), IErrors.InvalidArgument.selector);
        expectNoAction(listing(UNLISTED, BOB, true, 0), IErrors.InvalidArgument.selector);
        expectNoAction(listing(UNLISTED, other, true, 1), IErrors.Unbacked.selector);
    }

    function assertClaims(uint256 made, uint256 open) private view {
        (uint64 foundMade, uint64 foundOpen) = escrow.claimCounts(PEER);
        assertEq(foundMade, made);
        assertEq(foundOpen, open);
    }
}

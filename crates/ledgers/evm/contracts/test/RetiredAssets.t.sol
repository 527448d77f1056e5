// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {Exposure} from "../src/interfaces/Types.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make} from "./kit/Make.sol";
import {assertEq} from "./kit/Test.sol";

/// An asset whose id a recovery gives to another (protocol.md, section 6, "Recovery").
contract RetiredAssetsTest is Fixture {
    uint32 private constant SUCCESSOR = 5;

    function test_a_retired_asset_is_neither_sent_nor_credited_and_its_refunds_are_claims() public {
        pay(HOME, 7);
        act(abi.encodeCall(IActions.retireAsset, HOME));
        Exposure memory shown = escrow.exposure(PEER, HOME);
        assertEq(shown.cap + shown.room, 0);
        expectClosed(HOME);
        expectUnanswered(refundOf(0, HOME, 7), Reasons.SUSPENDED);
        act(abi.encodeCall(IActions.payOut, (PEER, 0, HOME, BOB, 7)));
        assertEq(home.balanceOf(BOB), 7 * UNIT);
    }

    function test_a_successor_gets_the_token_the_positions_the_claims_and_later_refunds() public {
        pay(HOME, 7);
        pay(HOME, 20);
        pay(HOME, 300);
        act(abi.encodeCall(IActions.retireAsset, HOME));
        expectUnanswered(refundOf(0, HOME, 7), Reasons.SUSPENDED);
        act(moving(HOME, SUCCESSOR));
        expectUnanswered(refundOf(1, HOME, 20), Reasons.SUSPENDED);
        expectClosed(HOME);
        (Exposure memory old, Exposure memory moved) = (escrow.exposure(PEER, HOME), escrow.exposure(PEER, SUCCESSOR));
        require(old.position == 0 && old.suspense == 0);
        require(moved.position == -327 && moved.suspense == 27 && moved.cap == 0);

        act(abi.encodeCall(IActions.payOut, (PEER, 0, SUCCESSOR, BOB, 7)));
        act(abi.encodeCall(IActions.payOut, (PEER, 1, SUCCESSOR, BOB, 20)));
        expectApplied(Make.transfer(BOB, SUCCESSOR, 300));
        assertEq(home.balanceOf(BOB), 327 * UNIT);
        assertEq(escrow.assetOf(SUCCESSOR).locked, OPENING_LOCKED);
    }

    function test_only_a_retired_asset_moves_and_only_once_and_to_an_id_that_was_never_used() public {
        expectNoAction(abi.encodeCall(IActions.retireAsset, UNLISTED), IErrors.UnknownAsset.selector);
        expectNoAction(moving(MINTED, SUCCESSOR), IErrors.InvalidArgument.selector);
        act(abi.encodeCall(IActions.retireAsset, MINTED));
        expectNoAction(moving(MINTED, HOME), IErrors.AlreadyListed.selector);
        act(moving(MINTED, SUCCESSOR));
        expectNoAction(moving(MINTED, SUCCESSOR + 1), IErrors.InvalidArgument.selector);
        expectNoAction(listing(MINTED, address(0), false, 0), IErrors.AlreadyListed.selector);
        act(abi.encodeCall(IActions.retireAsset, SUCCESSOR));
        expectNoAction(moving(SUCCESSOR, UNLISTED), IErrors.InvalidArgument.selector);
    }

    function moving(uint32 asset, uint32 successor) private pure returns (bytes memory) {
        return abi.encodeCall(IActions.moveAsset, (asset, successor, 3));
    }

    function expectClosed(uint32 asset) private {
        expectNoPayment(asset, 0, IErrors.UnknownAsset.selector);
        expectRefused(Make.transfer(BOB, asset, 1), Reasons.OVER_CAP, Make.value(asset, 1));
    }
}

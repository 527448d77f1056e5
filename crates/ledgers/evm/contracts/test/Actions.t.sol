// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {IGateway} from "../src/interfaces/IGateway.sol";
import {Budget} from "../src/interfaces/Types.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {CAP, Deployment, NETWORK, OWNER} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make} from "./kit/Make.sol";
import {assertEq, assertSame, vm} from "./kit/Test.sol";
import {ERC1967Utils} from "@openzeppelin/contracts/proxy/ERC1967/ERC1967Utils.sol";
import {Initializable} from "@openzeppelin/contracts/proxy/utils/Initializable.sol";

/// Limit orders, closing, and the replacement of code.
contract ActionsTest is Fixture {
    function test_orders_are_enforced_announced_and_announced_again() public {
        act(abi.encodeCall(IActions.setCap, (PEER, MINTED, 5)));
        act(abi.encodeCall(IActions.setBudget, (PEER, Budget(6, 7))));
        act(abi.encodeCall(IActions.setWindow, (PEER, true)));
        assertSame(contentOf(0), bytes.concat(hex"0500", Make.value(MINTED, 5)));
        assertSame(contentOf(1), abi.encodePacked(hex"0501", uint64(6), uint64(7)));
        assertSame(contentOf(2), hex"050401");
        assertEq(logs.bodies(2).length, 39);
        assertEq(logs.causes(2), 2);

        act(abi.encodeCall(IActions.announceLimits, (PEER, 0, 2)));
        assertSame(contentOf(3), contentOf(0));
        assertSame(contentOf(4), bytes.concat(hex"0500", Make.value(HOME, CAP)));
        assertSame(contentOf(5), contentOf(1));
        assertSame(contentOf(6), contentOf(2));
        expectRefused(Make.transfer(BOB, MINTED, 6), Reasons.OVER_CAP, Make.value(MINTED, 6));
        expectNoAction(
            abi.encodeCall(IActions.setBudget, (PEER, Budget(1, 2 ** 36 + 1))), IErrors.InvalidArgument.selector
        );
        expectNoAction(abi.encodeCall(IActions.setCap, (3, MINTED, 5)), IErrors.NoLane.selector);
    }

    function test_a_paused_lane_applies_nothing_until_it_is_resumed() public {
        act(abi.encodeCall(IActions.setPaused, (PEER, true)));
        peer.send(Make.notice(BOB, "a"));
        expectRejected(IErrors.Paused.selector);
        act(abi.encodeCall(IActions.setPaused, (PEER, false)));
        assertEq(deliver(0, 1), 1);
    }

    function test_closing_lanes_take_no_sends_and_still_refund() public {
        act(abi.encodeCall(IActions.setState, (PEER, 1)));
        expectNoPayment(MINTED, 1, IErrors.Leaving.selector);
        act(abi.encodeCall(IActions.setCap, (PEER, MINTED, 5)));
        assertEq(sent(), 0);
        expectRefused(Make.transfer(BOB, MINTED, 6), Reasons.OVER_CAP, Make.value(MINTED, 6));
        expectApplied(Make.transfer(BOB, MINTED, 5));
        expectNoAction(abi.encodeCall(IActions.setState, (PEER, 0)), IErrors.InvalidArgument.selector);
    }

    function test_closed_lanes_never_move_and_their_transfers_become_claims() public {
        pay(MINTED, 10);
        pay(MINTED, 20);
        bytes memory claim = abi.encodeCall(IActions.claimUnsettled, (PEER, 0, ALICE, MINTED, 10));
        expectNoAction(claim, IErrors.InvalidArgument.selector);
        act(abi.encodeCall(IActions.setState, (PEER, 2)));
        peer.send(Make.notice(BOB, "a"));
        expectRejected(IErrors.Closed.selector);
        expectNoPayment(MINTED, 1, IErrors.Leaving.selector);
        expectNoAction(abi.encodeCall(IActions.announceLimits, (PEER, 0, 1)), IErrors.Closed.selector);

        act(claim);
        act(abi.encodeCall(IActions.claimUnsettled, (PEER, 1, ALICE, MINTED, 20)));
        act(abi.encodeCall(IActions.payOut, (PEER, 0, MINTED, ALICE, 10)));
        act(abi.encodeCall(IActions.dismiss, (PEER, 1, 2)));
        assertEq(minted.balanceOf(ALICE), OPENING - 20);
        assertEq(escrow.exposure(PEER, MINTED).suspense, 0);
    }

    function test_a_lane_that_begins_again_keeps_its_heads_and_positions() public {
        expectApplied(Make.transfer(BOB, MINTED, 9));
        expectApplied(Make.cap(MINTED, 1));
        act(abi.encodeCall(IActions.setCap, (PEER, MINTED, 5)));
        bytes memory opening = Deployment.opening(PEER, committee.digest());
        expectNoAction(opening, IErrors.NotStopped.selector);
        expectNoAction(Deployment.opening(SELF, 0), IErrors.InvalidArgument.selector);
        voteToStop(OWNER, 0);
        act(opening);
        assertSame(abi.encode(escrow.exposure(PEER, MINTED)), abi.encode(9, CAP, 0, CAP, CAP + 9));
        assertEq(cursor(), 2);
        expectApplied(Make.notice(BOB, "a"));
    }

    function test_an_action_replaces_the_light_client() public {
        address foreign = Deployment.create("LightClient", abi.encode(1));
        expectNoAction(abi.encodeCall(IActions.setLightClient, foreign), IErrors.WrongNetwork.selector);
        act(abi.encodeCall(IActions.setLightClient, Deployment.create("LightClient", abi.encode(NETWORK))));
        peer.send(Make.notice(BOB, "a"));
        expectRejected(IErrors.UnknownCommittee.selector);
        Deployment.install(gateway, committee);
        assertEq(deliver(0, 1), 1);
    }

    function test_an_action_replaces_the_gateways_code_and_keeps_its_state() public {
        pay(MINTED, 5);
        expectNoAction(
            abi.encodeCall(IActions.upgradeToAndCall, (address(escrow), "")),
            ERC1967Utils.ERC1967InvalidImplementation.selector
        );
        address code = Deployment.create("Gateway", "");
        act(abi.encodeCall(IActions.upgradeToAndCall, (code, "")));
        assertEq(uint256(vm.load(address(gateway), ERC1967Utils.IMPLEMENTATION_SLOT)), uint160(code));
        expectApplied(refundOf(0, MINTED, 5));
        vm.expectPartialRevert(Initializable.InvalidInitialization.selector);
        IGateway(code).initialize(SELF, 4, BOB, BOB, BOB, BOB);
    }

    function test_the_light_client_refuses_a_chain_without_eip_2537() public {
        // Such a chain has an empty account there.
        vm.mockCall(address(0x0b), bytes(""), "");
        try this.createLightClient() {
            revert("it was deployed");
        } catch (bytes memory failure) {
            require(bytes4(failure) == IErrors.NoBlsPrecompiles.selector);
        }
    }

    function createLightClient() external {
        Deployment.create("LightClient", abi.encode(NETWORK));
    }
}

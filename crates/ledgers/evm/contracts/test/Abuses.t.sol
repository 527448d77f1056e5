// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {IAttributes, IGateway} from "../src/interfaces/IGateway.sol";
import {IGatewayState} from "../src/interfaces/IGatewayState.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {DELAY_S, Deployment, NETWORK, OWNER, listOf, sealer, sealersFrom} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {HostileToken, Trick} from "./kit/HostileToken.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {Ending, Recipient, script} from "./kit/Recipient.sol";
import {Vm, assertEq, assertSame, vm} from "./kit/Test.sol";
import {Ownable2Step} from "@openzeppelin/contracts/access/Ownable2Step.sol";
import {IERC7786GatewaySource} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";

/// What a stranger, a courier or a careless operator could do without forging anything.
contract AbusesTest is Fixture {
    uint256 private constant LANES_SLOT = 4;

    Recipient private recipient = new Recipient();
    bytes private remote = abi.encodePacked(hex"0001ffff02", PEER, uint8(REMOTE.length), REMOTE);

    function test_a_stranger_who_uses_up_the_budget_cannot_have_a_replying_call_refused() public {
        useUpFuel();
        expectApplied(replying(900_000, listOf(abi.encodeCall(IAttributes.reply, ()))));
    }

    function test_a_reply_with_more_fuel_than_its_call_is_charged() public {
        bytes[] memory attributes = new bytes[](2);
        attributes[0] = abi.encodeCall(IAttributes.reply, ());
        attributes[1] = abi.encodeCall(IAttributes.fuel, 900_000);
        expectApplied(replying(900_000, attributes));
        assertEq(gateway.laneOf(PEER).usedFuel, 0);
        expectApplied(replying(899_999, attributes));
        assertEq(gateway.laneOf(PEER).usedFuel, 900_000);
    }

    function test_a_reply_has_no_more_fuel_than_its_call_by_default() public {
        bytes[] memory attributes = listOf(abi.encodeCall(IAttributes.reply, ()));
        expectApplied(replying(900_000, attributes));
        expectApplied(replying(190_000, attributes));
        assertSame(contentOf(1), abi.encodePacked(hex"04", uint64(1), uint32(190_000), hex"03", "out"));
    }

    function test_a_call_in_flight_is_still_answered_on_a_lane_that_is_closing() public {
        act(abi.encodeCall(IActions.setState, (PEER, 1)));
        expectApplied(replying(900_000, listOf(abi.encodeCall(IAttributes.reply, ()))));
        expectRefused(replying(900_000, new bytes[](0)), Reasons.TRAPPED, "");
    }

    function test_a_payment_that_was_applied_before_an_adoption_is_not_reported_as_refused() public {
        pay(MINTED, 5);
        assertEq(refusalEvents(0, Reasons.APPLIED_EARLIER), 0);
        assertEq(refusalEvents(0, Reasons.EXPIRED), 1);
    }

    function test_each_refused_message_is_reported_once_in_whatever_order_its_refusals_come() public {
        pay(MINTED, 5);
        pay(MINTED, 5);
        for (uint256 round; round < 2; ++round) {
            assertEq(refusalEvents(1, Reasons.EXPIRED), 1 - round);
            assertEq(refusalEvents(0, Reasons.EXPIRED), 1 - round);
        }
    }

    function test_closed_lanes_never_open_again() public {
        act(abi.encodeCall(IActions.setState, (PEER, 2)));
        voteToStop(OWNER, 0);
        expectNoAction(Deployment.opening(PEER, committee.digest()), IErrors.Closed.selector);
    }

    function test_a_deployment_that_does_not_end_takes_none_of_the_backing() public {
        IGateway other = Deployment.gateway(NETWORK, SELF);
        HostileToken token = new HostileToken();
        token.mint(address(this), 10 * UNIT);
        token.mint(other.escrow(), 1);
        token.approve(other.escrow(), type(uint256).max);
        bytes[] memory calls = new bytes[](2);
        (calls[0], calls[1]) = (listing(HOME, address(token), true, 7), Deployment.opening(SELF, 0));
        vm.expectPartialRevert(IErrors.InvalidArgument.selector);
        other.setUp(calls, true);
        assertEq(token.balanceOf(address(this)), 10 * UNIT);
        other.setUp(listOf(calls[0]), true);
        assertEq(token.balanceOf(other.escrow()), 7 * UNIT);
    }

    function test_no_action_spends_the_deployers_allowance() public {
        HostileToken token = new HostileToken();
        token.mint(address(this), UNIT);
        token.approve(address(escrow), UNIT);
        expectNoAction(listing(UNLISTED, address(token), true, 1), IErrors.Unbacked.selector);
    }

    function test_the_owner_is_never_a_sealer() public {
        vm.expectPartialRevert(IErrors.InvalidArgument.selector);
        this.createCouncil(sealer(2));

        Ownable2Step owned = Ownable2Step(address(council));
        actAs(OWNER);
        owned.transferOwnership(sealer(0));
        actAs(sealer(0));
        vm.expectPartialRevert(IErrors.InvalidArgument.selector);
        owned.acceptOwnership();

        address[] memory accounts = sealersFrom(4);
        actAs(OWNER);
        council.proposeSealers(accounts);
        actAs(OWNER);
        owned.transferOwnership(sealer(4));
        actAs(sealer(4));
        owned.acceptOwnership();
        vm.warp(block.timestamp + DELAY_S);
        vm.expectPartialRevert(IErrors.InvalidArgument.selector);
        council.replaceSealers();
        actAs(sealer(4));
        vm.expectPartialRevert(IErrors.InvalidArgument.selector);
        council.proposeSealers(accounts);
    }

    /// A refusal and a refund cost most when the outbound lane's size has every bit set.
    function test_a_delivery_never_runs_out_of_gas_half_way_on_a_lane_of_four_billion() public {
        uint64 size = type(uint32).max;
        vm.store(address(gateway), keccak256(abi.encode(PEER, LANES_SLOT)), bytes32(uint256(size)));
        assertEq(sent(), size);
        home.setTrick(Trick.BurnsGas);
        peer.send(Make.notice(BOB, ""));
        peer.send(Make.message(ALICE, Make.refusal(size - 1, gateway.rootAt(PEER, size), 2, Make.value(HOME, 5))));
        peer.send(Make.callTo(address(recipient), 300_000, 4, script(BOB, "", 0, Ending.BurnsGas)));
        peer.send(Make.transfer(BOB, HOME, 5));
        (bytes memory data, bytes memory signature) = peer.delivery(0, 4);

        uint64 reached;
        for (uint256 gas = 600_000; reached < 4; gas += 20_000) {
            uint256 snapshot = vm.snapshotState();
            vm.cool(address(gateway));
            vm.cool(address(escrow));
            actAs(COURIER);
            try gateway.deliver{gas: gas}(data, signature) {} catch {}
            require(cursor() >= reached, "more gas applied fewer messages");
            reached = cursor();
            vm.revertToState(snapshot);
        }
    }

    function createCouncil(address owner) external {
        Deployment.create("Council", abi.encode(gateway, owner, sealersFrom(0), DELAY_S));
    }

    function useUpFuel() private logged {
        for (uint256 i; i < 56; ++i) {
            gateway.sendMessage(remote, "", listOf(abi.encodeCall(IAttributes.fuel, 1_000_000)));
        }
    }

    /// A call whose recipient sends a message with these attributes to the caller.
    function replying(uint32 fuel, bytes[] memory attributes) private view returns (bytes memory) {
        bytes memory input = abi.encodeCall(IERC7786GatewaySource.sendMessage, (remote, "out", attributes));
        return Make.callTo(address(recipient), fuel, 4, script(address(gateway), input, 1, Ending.Accepts));
    }

    /// How often a true refusal of message `sequence` for this reason logs `RefusalReceived`.
    function refusalEvents(uint64 sequence, uint8 reason) private returns (uint256 count) {
        peer.send(Make.message(ALICE, Make.refusal(sequence, logs.rootAt(sequence + 1), reason, "")));
        (bytes memory data, bytes memory signature) = peer.delivery(cursor(), peer.size());
        vm.recordLogs();
        actAs(COURIER);
        gateway.deliver(data, signature);
        Vm.Log[] memory events = vm.getRecordedLogs();
        for (uint256 i; i < events.length; ++i) {
            if (events[i].topics[0] == IGatewayState.RefusalReceived.selector) ++count;
        }
    }
}

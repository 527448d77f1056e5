// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {Action} from "../src/interfaces/Types.sol";
import {DELAY_S, Deployment, NETWORK, OWNER, listOf, sealer, sealersFrom} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {assertEq, assertRoot, vm} from "./kit/Test.sol";
import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {Initializable} from "@openzeppelin/contracts/proxy/utils/Initializable.sol";

/// Who may do what: votes, stops, notes, the deployer, and the replacement of sealers.
contract CouncilTest is Fixture {
    bytes private pause = abi.encodeCall(IActions.setPaused, (PEER, true));
    bytes private announce = abi.encodeCall(IActions.announceLimits, (PEER, 0, 0));

    function test_an_action_needs_a_quorum_and_the_owner_and_works_once() public {
        expectNoAction(approve(listOf(abi.encodeCall(IActions.setRules, 3)), 4, false), IErrors.NotApproved.selector);
        approve(listOf(pause), 2, true);
        expectNoAction(approve(listOf(pause), 2, true), IErrors.NotApproved.selector);
        Action memory action = approve(listOf(pause), 3, true);
        council.execute(action);
        require(gateway.laneOf(PEER).isPaused);
        expectNoAction(action, IErrors.WrongNonce.selector);
        action.nonce = 1;
        expectNoAction(action, IErrors.NotApproved.selector);
    }

    function test_an_action_about_several_lanes_and_a_rival_about_any_of_them_void_each_other() public {
        Action memory both = Action({lanes: new uint16[](2), nonce: 0, submission: "", calls: listOf(pause)});
        both.lanes[1] = PEER;
        voteFor(both, 3, true);
        Action memory rival = approve(listOf(announce), 3, true);
        uint256 snapshot = vm.snapshotState();
        council.execute(rival);
        expectNoAction(both, IErrors.WrongNonce.selector);
        vm.revertToState(snapshot);
        council.execute(both);
        expectNoAction(rival, IErrors.WrongNonce.selector);
        expectNoAction(both, IErrors.WrongNonce.selector);
    }

    function test_an_action_that_takes_no_nonce_is_refused() public {
        Action memory action = Action({lanes: new uint16[](0), nonce: 0, submission: "", calls: listOf(pause)});
        voteFor(action, 3, true);
        expectNoAction(action, IErrors.InvalidArgument.selector);
    }

    function test_votes_cover_the_whole_action_the_chain_and_the_gateway() public {
        Action memory action = approve(listOf(pause), 3, true);
        assertRoot(
            council.hashOf(action), keccak256(abi.encode(block.chainid, gateway, action.lanes, 0, "", action.calls))
        );
        vm.chainId(block.chainid + 1);
        expectNoAction(action, IErrors.NotApproved.selector);
    }

    function test_sealers_alone_may_only_repeat_announcements() public {
        bytes[] memory calls = new bytes[](2);
        (calls[0], calls[1]) = (announce, pause);
        expectNoAction(approve(calls, 4, false), IErrors.NotApproved.selector);
        expectNoAction(approve(new bytes[](0), 4, false), IErrors.NotApproved.selector);
        Action memory action = approve(listOf(announce), 2, false);
        expectNoAction(action, IErrors.NotApproved.selector);
        action.submission = "order";
        bytes32 hash = council.hashOf(action);
        for (uint256 i; i < 4; ++i) {
            actAs(sealer(i));
            council.vote(hash);
        }
        expectNoAction(action, IErrors.NotApproved.selector);
        council.execute(approve(listOf(announce), 3, false));
        assertEq(sent(), 1);
    }

    function test_a_fence_needs_no_owner_and_voids_the_votes_to_end_a_stop() public {
        voteToStop(OWNER, 0);
        Action memory lift = approve(listOf(abi.encodeCall(IActions.liftStop, PEER)), 3, true);
        expectNoAction(approve(new bytes[](0), 2, false), IErrors.NotApproved.selector);
        council.execute(approve(new bytes[](0), 3, false));
        expectNoAction(lift, IErrors.WrongNonce.selector);
        require(gateway.laneOf(PEER).isStopped);
    }

    function test_a_fence_needs_the_owner_until_its_lane_is_closed() public {
        expectNoAction(approve(new bytes[](0), 3, false), IErrors.NotApproved.selector);
        council.execute(approve(listOf(abi.encodeCall(IActions.setState, (PEER, 2))), 3, true));
        council.execute(approve(new bytes[](0), 3, false));
    }

    function test_an_action_takes_effect_whole_or_not_at_all() public {
        bytes[] memory calls = new bytes[](2);
        (calls[0], calls[1]) = (pause, abi.encodeCall(IActions.liftStop, PEER));
        expectNoAction(approve(calls, 3, true), IErrors.NotStopped.selector);
        require(!gateway.laneOf(PEER).isPaused);
        assertEq(council.nonces(PEER), 0);
    }

    function test_two_of_four_sealers_stop_a_lane_and_old_votes_never_do_again() public {
        peer.send(Make.notice(BOB, "a"));
        require(!voteToStop(sealer(0), 0) && !voteToStop(sealer(0), 0) && !voteToStop(sealer(1), 1));
        require(voteToStop(sealer(3), 0));
        expectRejected(IErrors.Stopped.selector);
        pay(MINTED, 1);
        act(abi.encodeCall(IActions.liftStop, PEER));
        require(!voteToStop(sealer(2), 0) && !voteToStop(OWNER, 0) && !voteToStop(sealer(2), 1));
        assertEq(deliver(0, 1), 1);
        require(voteToStop(OWNER, 1));
    }

    function test_a_sealer_logs_64_notes_in_a_block() public logged {
        actAs(sealer(0));
        gateway.note(new bytes[](63));
        actAs(sealer(0));
        gateway.note(listOf("last"));
        actAs(sealer(0));
        vm.expectPartialRevert(IErrors.TooManyNotes.selector);
        gateway.note(listOf(""));
        actAs(sealer(1));
        gateway.note(listOf(""));
        vm.roll(block.number + 1);
        actAs(sealer(0));
        gateway.note(new bytes[](64));
        assertEq(gateway.eventCount(), 130);
    }

    function test_the_owner_alone_replaces_the_sealers_after_the_delay() public {
        Action memory action = approve(listOf(pause), 3, true);
        propose(sealersFrom(1));
        vm.warp(block.timestamp + DELAY_S - 1);
        expectNotDue();
        vm.warp(block.timestamp + 1);
        council.replaceSealers();
        expectNotDue();
        require(!council.isSealer(sealer(0)) && council.isSealer(sealer(1)) && council.isSealer(sealer(4)));
        expectNoAction(action, IErrors.NotApproved.selector);
    }

    function test_a_new_proposal_begins_the_delay_again_and_an_empty_one_withdraws() public {
        propose(sealersFrom(1));
        vm.warp(block.timestamp + DELAY_S);
        propose(sealersFrom(2));
        expectNotDue();
        propose(new address[](0));
        vm.warp(block.timestamp + DELAY_S);
        expectNotDue();
    }

    function test_no_account_holds_two_seats() public {
        address[] memory accounts = sealersFrom(4);
        accounts[3] = accounts[0];
        vm.expectPartialRevert(IErrors.InvalidArgument.selector);
        propose(accounts);
    }

    /// This reads each ABI, so a new function is covered unless it is listed here as open to anybody.
    function test_a_stranger_can_call_nothing_else_that_changes_state() public {
        assertEq(expectGuarded("Escrow", address(escrow), ""), 16);
        assertEq(expectGuarded("Token", address(minted), " approve transfer transferFrom "), 2);
        assertEq(expectGuarded("Council", address(council), " execute replaceSealers "), 5);
        assertEq(expectGuarded("Gateway", address(gateway), " deliver follow notify pay sendMessage "), 6);
        (bool ok,) = address(gateway).call(pause);
        require(!ok);
    }

    function test_only_the_deployer_acts_before_the_start_and_nobody_mints_after_it() public {
        expectNoAction(
            abi.encodeCall(IActions.mintOpening, (MINTED, sealersFrom(0), 1)), IErrors.AlreadyStarted.selector
        );
        gateway = Deployment.gateway(NETWORK, SELF);
        bytes[] memory calls = listOf(Deployment.opening(PEER, committee.digest()));
        actAs(OWNER);
        vm.expectPartialRevert(IErrors.Unauthorized.selector);
        gateway.setUp(calls, true);
        gateway.setUp(calls, false);
        vm.expectPartialRevert(IErrors.NotStarted.selector);
        gateway.notify(PEER, REMOTE, 0, "");
        vm.expectPartialRevert(IErrors.NotStarted.selector);
        gateway.setUp(listOf(announce), true);
        gateway.setUp(new bytes[](0), true);
        assertEq(gateway.notify(PEER, REMOTE, 0, ""), 0);
    }

    /// Calls each function that changes state, but for those in `open`, with zeros. Returns how many there are.
    function expectGuarded(string memory artifact, address target, string memory open) private returns (uint256 count) {
        string[] memory signatures = vm.parseJsonStringArray(vm.envString("MUTATORS"), string.concat(".", artifact));
        for (uint256 i; i < signatures.length; ++i) {
            if (vm.contains(open, string.concat(" ", vm.split(signatures[i], "(")[0], " "))) continue;
            (bool ok, bytes memory failure) =
                target.call(bytes.concat(bytes4(keccak256(bytes(signatures[i]))), new bytes(320)));
            bytes4 found = bytes4(failure);
            bool isGuard = found == IErrors.Unauthorized.selector
                || found == Ownable.OwnableUnauthorizedAccount.selector || found == IErrors.AlreadyStarted.selector
                || found == Initializable.InvalidInitialization.selector;
            require(!ok && isGuard, signatures[i]);
            ++count;
        }
    }

    function propose(address[] memory accounts) private {
        actAs(OWNER);
        council.proposeSealers(accounts);
    }

    function expectNotDue() private {
        vm.expectPartialRevert(IErrors.NotDue.selector);
        council.replaceSealers();
    }
}

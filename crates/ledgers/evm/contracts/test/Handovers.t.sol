// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {ILightClient} from "../src/interfaces/ILightClient.sol";
import {Committee, secretsOf} from "./kit/Committee.sol";
import {Deployment, OWNER} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make} from "./kit/Make.sol";
import {assertEq, assertSame, vm} from "./kit/Test.sol";

/// Changes of a source's committee.
contract HandoversTest is Fixture {
    Committee private next = new Committee(secretsOf(7, 1), 2);

    /// Wormhole's grace period.
    function test_only_the_new_committee_signs_after_a_handover() public {
        peer.send(Make.notice(BOB, "a"));
        follow(next);
        peer.moveTo(0, 0, 101, committee);
        expectRejected(IErrors.EpochOver.selector);
        peer.moveTo(0, 1, 101, committee);
        expectRejected(IErrors.WrongCommittee.selector);
        peer.moveTo(0, 1, 100, next);
        expectRejected(IErrors.BeforeHandover.selector);
        peer.moveTo(1, 1, 101, next);
        expectRejected(IErrors.OtherEra.selector);
        peer.moveTo(0, 1, 101, next);
        expectRejected(IErrors.UnknownCommittee.selector);
        Deployment.install(gateway, next);
        assertEq(deliver(0, 1), 1);
    }

    function test_a_handover_is_neither_skipped_nor_replayed() public {
        peer.moveTo(0, 1, 101, committee);
        expectNotFollowed(next.digest(), next.head(), IErrors.EpochAhead.selector);
        peer.moveTo(0, 0, 100, committee);
        follow(next);
        uint64 events = gateway.eventCount();
        follow(committee);
        assertEq(gateway.eventCount(), events);
        assertSame(abi.encode(gateway.laneOf(PEER).epoch), abi.encode(0, 1, 101, next.digest()));
    }

    function test_a_handover_needs_its_certificate_and_the_head_that_it_names() public {
        expectNotFollowed(0, next.head(), IErrors.NotAHandover.selector);
        expectNotFollowed(next.digest(), committee.head(), IErrors.NotAHandover.selector);
        Committee small = new Committee(secretsOf(3, 1), 2);
        expectNotFollowed(small.digest(), small.head(), IErrors.CommitteeTooSmall.selector);

        bytes memory head = next.head();
        (bytes memory certificate, bytes memory signature) =
            committee.certify(peer.checkpoint(next.digest()), committee.quorum(), 1);
        vm.expectPartialRevert(IErrors.BadSignature.selector);
        gateway.follow(certificate, signature, head);
        (certificate, signature) = peer.certificate(next.digest());
        vm.expectPartialRevert(IErrors.Malformed.selector);
        gateway.follow(bytes.concat(certificate, hex"00"), signature, head);
    }

    function test_a_handover_to_later_rules_waits_for_an_action() public {
        Committee later = new Committee(secretsOf(40, 0), 3);
        expectNotFollowed(later.digest(), later.head(), IErrors.RulesAhead.selector);
        act(abi.encodeCall(IActions.setRules, 3));
        expectNoAction(abi.encodeCall(IActions.setRules, 2), IErrors.WrongRules.selector);
        follow(later);
        // Its members are known, so the head suffices. It certifies nothing in the form of rules 2.
        ILightClient(gateway.lightClient()).install(later.head(), "", "");
        peer.moveTo(0, 1, 101, later);
        peer.send("a");
        expectRejected(IErrors.WrongRules.selector);
    }

    function test_a_paused_lane_follows_handovers_and_a_stopped_one_does_not() public {
        act(abi.encodeCall(IActions.setPaused, (PEER, true)));
        voteToStop(OWNER, 0);
        expectNotFollowed(next.digest(), next.head(), IErrors.Stopped.selector);
        act(abi.encodeCall(IActions.liftStop, PEER));
        follow(next);
        assertEq(gateway.laneOf(PEER).epoch.epoch, 1);
    }

    function follow(Committee to) private logged {
        (bytes memory certificate, bytes memory signature) = peer.certificate(to.digest());
        gateway.follow(certificate, signature, to.head());
    }

    function expectNotFollowed(bytes32 named, bytes memory head, bytes4 selector) private {
        (bytes memory certificate, bytes memory signature) = peer.certificate(named);
        vm.expectPartialRevert(selector);
        gateway.follow(certificate, signature, head);
    }
}

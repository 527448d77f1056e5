// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {ILightClient} from "../src/interfaces/ILightClient.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {Committee, ORDER, secretsOf} from "./kit/Committee.sol";
import {Deployment, NETWORK} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make} from "./kit/Make.sol";
import {Peer} from "./kit/Peer.sol";
import {assertEq, assertSame, bitFlipped, vm} from "./kit/Test.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

/// Attacks on certificates and proofs that have worked on other bridges. Each comment names where.
contract AttacksTest is Fixture {
    function setUp() public override {
        super.setUp();
        for (uint256 i = 1; i <= 3; ++i) {
            peer.send(Make.transfer(BOB, MINTED, i));
        }
    }

    /// Wormhole, 2022.
    function test_outside_keys_certify_nothing() public {
        Committee outsiders = new Committee(secretsOf(40, 1), 2);
        bytes memory bits = outsiders.quorum();
        expectBadVotes(bits, outsiders.secretOf(bits), IErrors.BadSignature.selector);
        Deployment.install(gateway, outsiders);
        peer.moveTo(0, 0, 100, outsiders);
        expectRejected(IErrors.WrongCommittee.selector);
    }

    function test_nobody_can_install_other_keys_under_a_digest() public {
        (Committee real, Committee fake) = (new Committee(secretsOf(4, 1), 2), new Committee(secretsOf(4, 2), 2));
        expectNotInstalled(real.head(), fake.members(), fake.keys(), IErrors.WrongCommittee.selector);
        expectNotInstalled(real.head(), real.members(), fake.keys(), IErrors.Malformed.selector);
        uint256[] memory secrets = secretsOf(4, 1);
        secrets[2] = ORDER - secrets[2];
        expectNotInstalled(real.head(), real.members(), new Committee(secrets, 2).keys(), IErrors.Malformed.selector);
        // A point off the curve, and a flag bit in x.
        expectNotInstalled(real.head(), real.members(), bitFlipped(real.keys(), 95 * 8), IErrors.BadSignature.selector);
        expectNotInstalled(real.head(), real.members(), bitFlipped(real.keys(), 7), IErrors.BadSignature.selector);
        // A head that gives 40 stored keys the size 32, and so a lower quorum.
        expectNotInstalled(bitFlipped(committee.head(), 27), "", "", IErrors.WrongCommittee.selector);
    }

    /// Nomad, 2022.
    function test_a_zero_or_unknown_value_is_trusted_nowhere() public {
        peer = new Peer(NETWORK, 3, SELF, committee);
        peer.send("a");
        expectRejected(IErrors.NoLane.selector);
        act(Deployment.opening(3, 0));
        bytes memory checkpoint = peer.checkpoint(0);
        for (uint256 i = 60; i < 92; ++i) {
            checkpoint[i] = 0;
        }
        expectBadCheckpoint(checkpoint, IErrors.UnknownCommittee.selector);
    }

    function test_a_certified_root_of_zero_opens_to_no_row() public {
        bytes memory checkpoint = peer.checkpoint(0);
        for (uint256 i = 198; i < 230; ++i) {
            checkpoint[i] = 0;
        }
        expectBadCheckpoint(checkpoint, IErrors.WrongRoot.selector);
    }

    /// BNB Chain, 2022, and Dragonberry. It also shows that `Delivered` logs no byte that was not verified.
    function test_no_single_bit_of_a_delivery_can_be_flipped() public {
        deliver(0, 1);
        (bytes memory data, bytes memory signature) = peer.delivery(1, 2);
        for (uint256 bit; bit < 8 * data.length; ++bit) {
            require(!this.moves(data, signature, bit, true));
        }
        for (uint256 bit; bit < 8 * signature.length; ++bit) {
            require(!this.moves(data, signature, bit, false));
        }
        assertEq(deliver(1, 2), 2);
        assertSame(logs.last().delivery, data);
    }

    function moves(bytes memory data, bytes memory signature, uint256 bit, bool isInData) external returns (bool) {
        if (isInData) data = bitFlipped(data, bit);
        else signature = bitFlipped(signature, bit);
        actAs(COURIER);
        try gateway.deliver{gas: 2_000_000}(data, signature) returns (uint64 end) {
            return end != 1;
        } catch {
            return false;
        }
    }

    /// BNB Chain, 2022, and Bitcoin, 2012: [a, b, c] against [a, b, c, c].
    function test_no_leaf_can_be_added() public {
        expectBadBatch(
            peer.batchOf(0, bytes.concat(peer.packed(0, 3), peer.packed(2, 3)), "", ""), IErrors.OutsideTree.selector
        );
        bytes memory forged = bytes.concat(peer.packed(0, 2), peer.packed(1, 2));
        expectBadBatch(peer.batchOf(0, forged, "", bytes.concat(peer.leaves()[2])), IErrors.ProofShape.selector);
        expectBadBatch(peer.batchOf(0, forged, "", ""), IErrors.WrongRoot.selector);
    }

    /// Bitcoin, 2012.
    function test_an_inner_node_is_no_leaf() public {
        bytes32[] memory leaves = peer.leaves();
        bytes memory inner = abi.encodePacked(uint32(64), leaves[0], leaves[1]);
        expectBadBatch(peer.batchOf(0, inner, "", bytes.concat(leaves[2])), IErrors.ProofShape.selector);
    }

    /// Dragonberry, 2022, and CometBFT's advisories.
    function test_lengths_must_be_exact() public {
        bytes memory batch = peer.batch(0, 2);
        expectBadBatch(Bytes.slice(batch, 0, batch.length - 1), IErrors.Malformed.selector);
        expectBadBatch(bytes.concat(batch, hex"00"), IErrors.Malformed.selector);
        expectBadBatch(peer.batchOf(0, hex"ffffffff00", "", ""), IErrors.Malformed.selector);
        expectBadBatch(
            peer.batchOf(0, abi.encodePacked(uint32(1_048_833), new bytes(1_048_833)), "", ""),
            IErrors.Malformed.selector
        );
        peer.truncate(0);
        peer.send("ab");
        peer.send("c");
        expectBadBatch(peer.batchOf(0, hex"0000000161000000026263", "", ""), IErrors.WrongRoot.selector);
    }

    /// Hyperbridge, 2026.
    function test_a_proof_must_have_the_shape_of_its_range() public {
        peer.truncate(1);
        (bytes memory body, bytes memory root) = (peer.packed(0, 1), bytes.concat(peer.rootAt(1)));
        expectBadBatch(peer.batchOf(0, body, root, ""), IErrors.ProofShape.selector);
        expectBadBatch(peer.batchOf(0, body, "", root), IErrors.ProofShape.selector);
        expectBadBatch(peer.batchOf(type(uint64).max, body, "", ""), IErrors.Malformed.selector);
        assertEq(deliver(0, 0), 0);
        deliver(0, 1);
        expectBadBatch(peer.batchOf(1, body, root, ""), IErrors.OutsideTree.selector);
        peer.send("a");
        expectBadBatch(peer.batchOf(1, peer.packed(1, 2), "", ""), IErrors.ProofShape.selector);
    }

    /// CometBFT's advisories.
    function test_a_proof_for_one_index_proves_no_other() public {
        bytes32[] memory leaves = peer.leaves();
        expectBadBatch(
            peer.batchOf(0, peer.packed(1, 2), "", bytes.concat(leaves[0], leaves[2])), IErrors.WrongRoot.selector
        );
    }

    /// Ronin, 2022 and 2024.
    function test_fewer_than_a_quorum_certify_nothing() public {
        expectBadVotes(committee.bitmap(26), committee.secretOf(committee.bitmap(26)), IErrors.TooFewSigners.selector);
        expectBadVotes(committee.bitmap(0), 0, IErrors.TooFewSigners.selector);
        expectBadVotes("", 0, IErrors.BitmapLength.selector);
        expectNotInstalled(new uint256[](0), IErrors.Malformed.selector);
    }

    /// CometBFT's advisories.
    function test_a_bitmap_must_fit_its_committee() public {
        bytes memory bits = committee.quorum();
        expectBadVotes(bytes.concat(bits, hex"00"), committee.secretOf(bits), IErrors.BitmapLength.selector);
        expectBadVotes(Bytes.slice(bits, 0, 4), committee.secretOf(bits), IErrors.BitmapLength.selector);
        trust(secretsOf(4, 1));
        expectBadVotes(hex"17", committee.secretOf(hex"07"), IErrors.NoSuchSeat.selector);
    }

    function test_one_vote_cannot_count_27_times() public {
        expectBadVotes(
            committee.quorum(), mulmod(27, committee.secretOf(hex"01"), ORDER), IErrors.BadSignature.selector
        );
    }

    function test_no_key_is_repeated_negated_or_the_identity() public {
        uint256[] memory secrets = secretsOf(4, 1);
        secrets[3] = secrets[0];
        expectNotInstalled(secrets, IErrors.Malformed.selector);
        secrets[3] = ORDER - secrets[0];
        expectNotInstalled(secrets, IErrors.Malformed.selector);
        secrets[3] = 0;
        expectNotInstalled(secrets, IErrors.Malformed.selector);
    }

    function test_the_identity_is_no_signature_even_of_keys_that_add_up_to_it() public {
        expectBadVotes(committee.quorum(), 0, IErrors.BadSignature.selector);
        uint256[] memory secrets = secretsOf(4, 1);
        secrets[2] = ORDER - addmod(secrets[0], secrets[1], ORDER);
        trust(secrets);
        expectBadVotes(hex"07", 0, IErrors.BadSignature.selector);
    }

    function test_a_point_outside_the_subgroup_is_no_signature() public {
        bytes memory point = vm.parseBytes(string.concat("0x", vm.parseJsonString(vm.envString("POINTS"), ".outside")));
        (bytes memory data,) = peer.delivery(0, 1);
        for (uint256 i; i < 96; ++i) {
            data[231 + i] = point[i];
        }
        // One of the two signs is the point's own.
        data[231] |= 0x80;
        expectRejected(data, point, IErrors.BadSignature.selector);
        data[231] |= 0x20;
        expectRejected(data, point, IErrors.BadSignature.selector);
    }

    function test_a_committee_may_have_190_members_and_no_more() public {
        expectNotInstalled(secretsOf(191, 1), IErrors.CommitteeTooLarge.selector);
        trust(secretsOf(190, 1));
        assertEq(deliver(0, 1), 1);
    }

    function test_a_delivery_replays_on_no_other_network_source_or_destination() public {
        (bytes memory certificate, bytes memory signature) = peer.certificate(0);
        certificate = bytes.concat(certificate, peer.opening());
        trust(secretsOf(40, 0));
        expectRejected(bytes.concat(certificate, peer.batch(0, 1)), signature, IErrors.WrongLane.selector);
        peer = new Peer(keccak256("another"), PEER, SELF, committee);
        peer.send("a");
        expectRejected(IErrors.WrongNetwork.selector);
        bytes memory ours = peer.batch(0, 1);
        peer = new Peer(NETWORK, PEER, 3, committee);
        peer.send("a");
        expectRejected(IErrors.WrongLane.selector);
        expectBadBatch(ours, IErrors.WrongLane.selector);
    }

    function test_a_height_that_was_accepted_is_verified_afresh() public {
        deliver(0, 1);
        peer.send(Make.transfer(BOB, MINTED, 999));
        expectBadVotes(committee.quorum(), 1, IErrors.BadSignature.selector);
    }

    /// Poly Network, 2021.
    function test_a_certified_call_cannot_command_the_contracts() public {
        deliver(0, 3);
        address[5] memory targets =
            [address(gateway), address(escrow), address(council), gateway.lightClient(), address(minted)];
        for (uint256 i; i < 5; ++i) {
            expectRefused(
                Make.callTo(targets[i], 500_000, 4, abi.encodeCall(IActions.setCap, (PEER, MINTED, 0))),
                Reasons.TRAPPED,
                ""
            );
        }
        expectApplied(Make.transfer(BOB, MINTED, 1));
    }

    /// Makes `peer` ledger 3, with a committee of these secrets and one message.
    function trust(uint256[] memory secrets) private {
        committee = new Committee(secrets, 2);
        Deployment.install(gateway, committee);
        act(Deployment.opening(3, committee.digest()));
        peer = new Peer(NETWORK, 3, SELF, committee);
        peer.send(Make.notice(BOB, "a"));
    }

    function expectBadVotes(bytes memory bits, uint256 secret, bytes4 selector) private {
        (bytes memory certificate, bytes memory signature) = committee.certify(peer.checkpoint(0), bits, secret);
        expectRejected(bytes.concat(certificate, peer.opening(), peer.batch(0, peer.size())), signature, selector);
    }

    function expectBadCheckpoint(bytes memory checkpoint, bytes4 selector) private {
        bytes memory bits = committee.quorum();
        (bytes memory certificate, bytes memory signature) =
            committee.certify(checkpoint, bits, committee.secretOf(bits));
        expectRejected(bytes.concat(certificate, peer.opening(), peer.batch(0, 1)), signature, selector);
    }

    function expectBadBatch(bytes memory batch, bytes4 selector) private {
        (bytes memory certificate, bytes memory signature) = peer.certificate(0);
        expectRejected(bytes.concat(certificate, peer.opening(), batch), signature, selector);
    }

    function expectNotInstalled(uint256[] memory secrets, bytes4 selector) private {
        Committee it = new Committee(secrets, 2);
        expectNotInstalled(it.head(), it.members(), it.keys(), selector);
    }

    function expectNotInstalled(bytes memory head, bytes memory members, bytes memory keys, bytes4 selector) private {
        ILightClient client = ILightClient(gateway.lightClient());
        vm.expectPartialRevert(selector);
        client.install{gas: 30_000_000}(head, members, keys);
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../../src/interfaces/IActions.sol";
import {ICouncil} from "../../src/interfaces/ICouncil.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IGateway} from "../../src/interfaces/IGateway.sol";
import {Action, Listing} from "../../src/interfaces/Types.sol";
import {Committee, secretsOf} from "./Committee.sol";
import {Deployment, NETWORK, OWNER, listOf, sealer} from "./Deployment.sol";
import {HostileToken} from "./HostileToken.sol";
import {Make, REMOTE} from "./Make.sol";
import {Peer} from "./Peer.sol";
import {Sealer} from "./Sealer.sol";
import {assertEq, assertRoot, assertSame, vm} from "./Test.sol";
import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

/// A chain that is ledger 2, with open lanes to ledger 1, whose committee has 40 members.
/// It mints one asset, and is the home of another, whose token exists and has 100 base units to the minor unit.
abstract contract Fixture {
    uint16 internal constant PEER = 1;
    uint16 internal constant SELF = 2;
    uint32 internal constant MINTED = 0;
    uint32 internal constant HOME = 1;
    uint32 internal constant UNLISTED = 2;
    uint128 internal constant UNIT = 100;
    uint128 internal constant OPENING = 5_000_000;
    uint128 internal constant OPENING_LOCKED = 1000;
    address internal constant ALICE = address(bytes20(keccak256("alice")));
    address internal constant BOB = address(bytes20(keccak256("bob")));
    address internal constant COURIER = address(0x3000);

    IGateway internal gateway;
    IEscrow internal escrow;
    ICouncil internal council;
    IERC20 internal minted;
    HostileToken internal home;
    Committee internal committee;
    Peer internal peer;
    Sealer internal logs;

    function setUp() public virtual {
        vm.warp(1_800_000_000);
        gateway = Deployment.gateway(NETWORK, SELF);
        (escrow, council) = (IEscrow(gateway.escrow()), ICouncil(gateway.council()));
        committee = new Committee(secretsOf(40, 0), 2);
        peer = new Peer(NETWORK, PEER, SELF, committee);
        Deployment.install(gateway, committee);

        home = new HostileToken();
        home.mint(address(escrow), OPENING_LOCKED * UNIT);
        home.mint(ALICE, OPENING * UNIT);
        actAs(ALICE);
        home.approve(address(escrow), type(uint256).max);

        address[] memory holders = new address[](1);
        holders[0] = ALICE;
        bytes[] memory calls = new bytes[](4);
        calls[0] = Deployment.opening(PEER, committee.digest());
        calls[1] = listing(MINTED, address(0), false, 0);
        calls[2] = listing(HOME, address(home), true, OPENING_LOCKED);
        calls[3] = abi.encodeCall(IActions.mintOpening, (MINTED, holders, OPENING));
        gateway.setUp(calls, true);
        minted = IERC20(escrow.assetOf(MINTED).token);
        logs = new Sealer(gateway, PEER);
    }

    /// Has `logs` read what the function emits.
    modifier logged() {
        vm.recordLogs();
        _;
        logs.read(vm.getRecordedLogs());
    }

    function actAs(address account) internal {
        vm.prank(account, account);
    }

    function listing(uint32 asset, address token, bool isHome, uint128 locked) internal pure returns (bytes memory) {
        uint128 unit = token == address(0) ? 1 : UNIT;
        return abi.encodeCall(IActions.listAsset, Listing(asset, token, unit, isHome, locked, "Euro", "EUR", 2));
    }

    function cursor() internal view returns (uint64) {
        return gateway.laneOf(PEER).cursor;
    }

    function sent() internal view returns (uint64) {
        return gateway.laneOf(PEER).sent;
    }

    function pay(uint32 asset, uint256 amount) internal logged returns (uint64) {
        actAs(ALICE);
        return gateway.pay(PEER, REMOTE, asset, amount, 0, "");
    }

    function expectNoPayment(uint32 asset, uint256 amount, bytes4 selector) internal {
        actAs(ALICE);
        vm.expectPartialRevert(selector);
        gateway.pay(PEER, REMOTE, asset, amount, 0, "");
    }

    function deliver(uint64 first, uint64 end) internal logged returns (uint64) {
        (bytes memory data, bytes memory signature) = peer.delivery(first, end);
        actAs(COURIER);
        return gateway.deliver(data, signature);
    }

    /// Has the peer send `body`, and delivers all that waits.
    function arrive(bytes memory body) internal {
        peer.send(body);
        assertEq(deliver(cursor(), peer.size()), peer.size());
        assertRoot(gateway.laneOf(PEER).appliedRoot, peer.rootAt(peer.size()));
    }

    function expectApplied(bytes memory body) internal {
        arrive(body);
        assertSame(logs.last().failures, hex"00000000");
    }

    /// `body` is refused, and the refusal carries `refund`, which is a `Make.value` or empty.
    function expectRefused(bytes memory body, uint8 reason, bytes memory refund) internal {
        (uint64 sequence, uint64 answer) = (peer.size(), sent());
        arrive(body);
        assertSame(logs.last().failures, abi.encodePacked(uint32(1), sequence, reason, true, answer, refund.length > 0));
        assertSame(contentOf(answer), Make.refusal(sequence, peer.rootAt(sequence + 1), reason, refund));
        assertEq(sent(), answer + 1);
    }

    function expectUnanswered(bytes memory body, uint8 reason) internal {
        (uint64 sequence, uint64 before) = (peer.size(), sent());
        arrive(body);
        assertSame(logs.last().failures, abi.encodePacked(uint32(1), sequence, reason, false, false));
        assertEq(sent(), before);
    }

    /// The delivery of all that waits reverts.
    function expectRejected(bytes4 selector) internal {
        (bytes memory data, bytes memory signature) = peer.delivery(cursor(), peer.size());
        expectRejected(data, signature, selector);
    }

    function expectRejected(bytes memory data, bytes memory signature, bytes4 selector) internal {
        actAs(COURIER);
        vm.expectPartialRevert(selector);
        gateway.deliver{gas: 30_000_000}(data, signature);
    }

    /// The content of an outbound message.
    function contentOf(uint64 sequence) internal view returns (bytes memory) {
        bytes memory body = logs.bodies(sequence);
        return Bytes.slice(body, 36, body.length - uint8(body[34]) - uint8(body[35]));
    }

    /// The peer's true refusal of Alice's transfer with this number.
    function refundOf(uint64 sequence, uint32 asset, uint256 amount) internal view returns (bytes memory) {
        return Make.message(ALICE, Make.refusal(sequence, logs.rootAt(sequence + 1), 2, Make.value(asset, amount)));
    }

    /// The next action, with the votes of so many sealers, and perhaps the owner's.
    function approve(bytes[] memory calls, uint256 sealers, bool hasOwner) internal returns (Action memory action) {
        action = Action({lanes: new uint16[](1), nonce: council.nonces(PEER), submission: "", calls: calls});
        action.lanes[0] = PEER;
        voteFor(action, sealers, hasOwner);
    }

    function voteFor(Action memory action, uint256 sealers, bool hasOwner) internal {
        bytes32 hash = council.hashOf(action);
        for (uint256 i; i < sealers + (hasOwner ? 1 : 0); ++i) {
            actAs(i < sealers ? sealer(i) : OWNER);
            council.vote(hash);
        }
    }

    function act(bytes memory input) internal logged {
        council.execute(approve(listOf(input), 3, true));
    }

    function expectNoAction(bytes memory input, bytes4 selector) internal {
        expectNoAction(approve(listOf(input), 3, true), selector);
    }

    function expectNoAction(Action memory action, bytes4 selector) internal {
        vm.expectPartialRevert(selector);
        council.execute(action);
    }

    function voteToStop(address voter, uint32 round) internal logged returns (bool isStopped) {
        actAs(voter);
        council.stop(PEER, round);
        return gateway.laneOf(PEER).isStopped;
    }
}

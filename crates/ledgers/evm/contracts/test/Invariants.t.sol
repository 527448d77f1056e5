// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IGateway} from "../src/interfaces/IGateway.sol";
import {Action, Claim, Exposure} from "../src/interfaces/Types.sol";
import {CAP, listOf} from "./kit/Deployment.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Trick} from "./kit/HostileToken.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {Ending, Recipient, script} from "./kit/Recipient.sol";
import {assertEq, vm} from "./kit/Test.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// Random sends, deliveries and pay-outs, with a token and recipients that misbehave and a peer that forges refunds.
contract Traffic is Fixture {
    Recipient private recipient = new Recipient();
    /// The asset and amount in each of the peer's messages.
    uint256[2][] private values;

    function send(bool isHome, uint32 amount) external {
        vm.recordLogs();
        actAs(ALICE);
        try gateway.pay{gas: 1_000_000}(PEER, REMOTE, isHome ? HOME : MINTED, amount % CAP, 0, "") {
            logs.read(vm.getRecordedLogs());
        } catch {}
    }

    function changeToken(uint8 trick) external {
        home.reenter(address(gateway), abi.encodeCall(IGateway.pay, (PEER, "a", HOME, 0, 0, "")));
        home.setTrick(trick % 16 > uint8(type(Trick).max) ? Trick.None : Trick(trick % 16));
    }

    function receiveSome(uint256 seed, uint24 limit) external logged {
        for (uint256 i; i < 4; ++i) {
            queue(uint256(keccak256(abi.encode(seed, i))));
        }
        (bytes memory data, bytes memory signature) =
            peer.delivery(cursor() - uint64(Math.min(cursor(), seed % 3)), peer.size());
        actAs(COURIER);
        gateway.deliver{gas: 1_200_000 + 30 * data.length + limit % 1_000_000}(data, signature);
    }

    function payOut(uint64 number) external {
        (uint64 made,) = escrow.claimCounts(PEER);
        number %= made + 1;
        Claim memory claim = escrow.claimOf(PEER, number);
        // Governors who keep to the cap.
        if (escrow.exposure(PEER, claim.asset).position + int96(claim.amount) > int96(CAP)) return;
        Action memory action =
            approve(listOf(abi.encodeCall(IActions.payOut, (PEER, number, claim.asset, BOB, claim.amount))), 3, true);
        vm.recordLogs();
        try council.execute(action) {
            logs.read(vm.getRecordedLogs());
        } catch {}
    }

    function check(uint32 asset) external view {
        Exposure memory it = escrow.exposure(PEER, asset);
        require(it.position <= int96(CAP), "the cap holds");
        uint256 held = asset == MINTED ? minted.totalSupply() : (home.balanceOf(ALICE) + home.balanceOf(BOB)) / UNIT;
        require(int256(held) - int128(OPENING) == it.position, "balances follow the position");
        require(
            int256(arrived(asset)) - int256(left(asset)) == it.position + int256(it.suspense),
            "lanes account for all value"
        );
        assertEq(home.balanceOf(address(escrow)), escrow.assetOf(HOME).locked * UNIT);

        (uint64 made,) = escrow.claimCounts(PEER);
        uint256 claimed;
        for (uint64 i; i < made; ++i) {
            if (escrow.claimOf(PEER, i).asset == asset) claimed += escrow.claimOf(PEER, i).amount;
        }
        assertEq(claimed, it.suspense);
    }

    function queue(uint256 seed) private {
        (uint256 kind, uint32 asset, uint256 amount) =
            (seed % 8, uint32((seed >> 8) % 2), (seed >> 16) % CAP >> (seed >> 64) % 12);
        if (kind < 4) {
            peer.send(Make.transfer(kind == 0 ? address(escrow) : BOB, asset, amount));
        } else if (kind < 6 && sent() > 0) {
            peer.send(refundOf(uint64(seed >> 128) % sent(), asset, amount));
        } else if (kind < 7) {
            peer.send(Make.message(BOB, Make.refusal(0, "false", 2, Make.value(asset, amount))));
        } else {
            peer.send(Make.callTo(address(recipient), 300_000, 4, script(BOB, "", 0, Ending((seed >> 128) % 6))));
            amount = 0;
        }
        values.push([asset, amount]);
    }

    function arrived(uint32 asset) private view returns (uint256 sum) {
        for (uint256 i = cursor(); i > 0; --i) {
            if (values[i - 1][0] == asset) sum += values[i - 1][1];
        }
    }

    /// The value in the logged transfers and refunds, each of which ends with it.
    function left(uint32 asset) private view returns (uint256 sum) {
        for (uint64 i = sent(); i > 0; --i) {
            bytes memory content = contentOf(i - 1);
            if (content[0] == 0x03 && content[42] == 0) continue;
            uint160 value = uint160(bytes20(Bytes.slice(content, content.length - 20)));
            if (value >> 128 == asset) sum += uint128(value);
        }
    }
}

contract InvariantsTest {
    struct Target {
        address addr;
        bytes4[] selectors;
    }

    Traffic private traffic;

    function setUp() public {
        traffic = new Traffic();
        traffic.setUp();
    }

    function invariant_no_value_is_created_or_lost() public view {
        traffic.check(0);
        traffic.check(1);
    }

    function targetContracts() public view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(traffic);
    }

    function targetSelectors() public view returns (Target[] memory targets) {
        bytes4[] memory selectors = new bytes4[](4);
        (selectors[0], selectors[1]) = (Traffic.send.selector, Traffic.changeToken.selector);
        (selectors[2], selectors[3]) = (Traffic.receiveSome.selector, Traffic.payOut.selector);
        targets = new Target[](1);
        targets[0] = Target({addr: address(traffic), selectors: selectors});
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IGateway} from "../src/interfaces/IGateway.sol";
import {TreeHead} from "../src/interfaces/Types.sol";
import {Committee, secretsOf} from "./kit/Committee.sol";
import {Deployment, NETWORK, listOf} from "./kit/Deployment.sol";
import {HostileToken} from "./kit/HostileToken.sol";
import {Peer} from "./kit/Peer.sol";
import {Sealer} from "./kit/Sealer.sol";
import {assertEq, vm} from "./kit/Test.sol";
import {CrosschainLinked} from "@openzeppelin/contracts/crosschain/CrosschainLinked.sol";
import {BridgeERC20} from "@openzeppelin/contracts/crosschain/bridges/BridgeERC20.sol";
import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";

/// OpenZeppelin's token bridge, with nothing added but the constructor that it leaves to its user.
contract Bridge is BridgeERC20 {
    constructor(Link[] memory links, IERC20 token_) CrosschainLinked(links) BridgeERC20(token_) {}
}

/// Two chains, each with a gateway and a bridge. Each chain's logs are certified and delivered to the other.
contract BridgeTest {
    struct Chain {
        IGateway gateway;
        Sealer logs;
        Peer source;
        HostileToken token;
        Bridge bridge;
    }

    address private constant COURIER = address(0x3000);
    address private constant BOB = address(0x3001);

    Chain[2] private chains;

    function setUp() public {
        Committee committee = new Committee(secretsOf(40, 0), 2);
        for (uint16 id; id < 2; ++id) {
            Chain storage chain = chains[id];
            chain.gateway = Deployment.gateway(NETWORK, id);
            Deployment.install(chain.gateway, committee);
            chain.gateway.setUp(listOf(Deployment.opening(1 - id, committee.digest())), true);
            chain.logs = new Sealer(chain.gateway, 1 - id);
            chain.source = new Peer(NETWORK, id, 1 - id, committee);
            chain.token = new HostileToken();
        }
        uint256 nonce = vm.getNonce(address(this));
        for (uint16 id; id < 2; ++id) {
            CrosschainLinked.Link[] memory links = new CrosschainLinked.Link[](1);
            links[0].gateway = address(chains[id].gateway);
            links[0].counterpart = addressOn(1 - id, vm.computeCreateAddress(address(this), nonce + 1 - id));
            chains[id].bridge = new Bridge(links, chains[id].token);
        }
        chains[0].token.mint(address(this), 100);
        chains[1].token.mint(address(chains[1].bridge), 1000);
    }

    function test_openzeppelins_bridge_moves_tokens_there_and_back() public {
        chains[0].token.approve(address(chains[0].bridge), 70);
        vm.recordLogs();
        chains[0].bridge.crosschainTransfer(addressOn(1, BOB), 70);
        relayFrom(0);
        assertEq(chains[1].token.balanceOf(BOB), 70);

        vm.prank(BOB, BOB);
        chains[1].token.approve(address(chains[1].bridge), 20);
        vm.prank(BOB, BOB);
        chains[1].bridge.crosschainTransfer(addressOn(0, address(this)), 20);
        relayFrom(1);
        assertEq(chains[0].token.balanceOf(address(this)), 50);
        assertEq(chains[1].token.balanceOf(BOB), 50);
    }

    function relayFrom(uint256 id) private {
        chains[id].logs.read(vm.getRecordedLogs());
        chains[id].source.send(chains[id].logs.bodies(0));
        (, TreeHead memory applied) = chains[id].gateway.heads(uint16(1 - id));
        chains[id].source.setApplied(applied.size, applied.root);
        (bytes memory data, bytes memory signature) = chains[id].source.delivery(0, 1);
        vm.prank(COURIER, COURIER);
        assertEq(chains[1 - id].gateway.deliver(data, signature), 1);
    }

    function addressOn(uint16 ledger, address account) private pure returns (bytes memory) {
        return InteroperableAddress.formatV1(0xffff, abi.encodePacked(ledger), abi.encodePacked(account));
    }
}

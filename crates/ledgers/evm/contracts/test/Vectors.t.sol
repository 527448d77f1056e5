// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../src/interfaces/IErrors.sol";
import {IGateway} from "../src/interfaces/IGateway.sol";
import {ILightClient} from "../src/interfaces/ILightClient.sol";
import {TreeHead} from "../src/interfaces/Types.sol";
import {Bodies, Body} from "../src/protocol/Bodies.sol";
import {Deliveries} from "../src/protocol/Deliveries.sol";
import {RangeProofs} from "../src/protocol/RangeProofs.sol";
import {Spans} from "../src/protocol/Span.sol";
import {Deployment, OWNER, listOf} from "./kit/Deployment.sol";
import {Make} from "./kit/Make.sol";
import {assertEq, assertRoot, assertSame, vm} from "./kit/Test.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Strings} from "@openzeppelin/contracts/utils/Strings.sol";

/// Passes bytes to the libraries as calldata.
contract Decoder {
    /// The body in version 1, or nothing if it is malformed.
    function unstamped(bytes calldata data) external pure returns (bytes memory out) {
        Body memory body = Bodies.parse(Spans.over(data));
        if (body.kind == Bodies.MALFORMED) return "";
        out = abi.encodePacked(hex"01", uint8(body.from.length()), body.from.toBytes());
        out = abi.encodePacked(out, uint8(body.to.length()), body.to.toBytes(), body.expiresMs <= type(uint64).max);
        if (body.expiresMs <= type(uint64).max) out = abi.encodePacked(out, uint64(body.expiresMs));
        if (body.kind == Bodies.DISCLAIMER) {
            return bytes.concat(out, Make.refusal(uint64(body.fields.read(0, 8)), 0, 12, ""));
        }
        return abi.encodePacked(out, uint8(body.kind), body.fields.toBytes());
    }

    function encodedAgain(bytes calldata data, bytes16 salt) external pure returns (bytes memory) {
        Body memory body = Bodies.parse(Spans.over(data));
        uint64 expiresMs = body.expiresMs > type(uint64).max ? 0 : uint64(body.expiresMs);
        bytes memory content = abi.encodePacked(uint8(body.kind), body.fields.toBytes());
        return Bodies.encode(salt, expiresMs, content, body.from.toBytes(), body.to.toBytes());
    }

    function provenRoot(bytes calldata batch, TreeHead memory head, uint256 size) external view returns (bytes32) {
        return RangeProofs.verify(Deliveries.parseBatch(Spans.over(batch)), head).rootAt(size);
    }
}

/// The golden vectors, which the Rust wrote. tools/points.cjs has decompressed their BLS points.
contract VectorsTest {
    using Bytes for bytes;
    using Strings for string;

    Decoder private decoder = new Decoder();

    function test_bodies_decode_and_encode_as_the_vectors_say() public view {
        string memory json = load("bodies");
        bytes16 salt = Bodies.salt(bytes32(hexAt(json, ".seed")), 1, 17);
        assertSame(bytes.concat(salt), hexAt(json, ".salt"));
        uint256 i;
        for (; vm.keyExistsJson(json, item(".cases", i, "")); ++i) {
            bytes memory body = hexAt(json, item(".cases", i, ".bytes"));
            if (vm.keyExistsJson(json, item(".cases", i, ".refused"))) {
                assertSame(decoder.unstamped(body), "");
                continue;
            }
            bytes memory expected = hexAt(json, item(".cases", i, ".valid.unstamped"));
            assertSame(decoder.unstamped(body), expected);
            assertSame(decoder.unstamped(expected), expected);
            // A chain writes only era 0.
            body[8] = 0;
            assertSame(decoder.encodedAgain(body, salt), body);
        }
        require(i >= 18);
    }

    /// forge-config: default.fuzz.runs = 4000
    function test_decoding_a_body_never_reverts(uint8 kind, uint8 size, uint8 addressLength, bytes32 noise)
        public
        view
    {
        bytes memory body = new bytes(size % 140);
        // Flags, tags and lengths are small numbers.
        for (uint256 i; i < body.length; ++i) {
            body[i] = noise[i % 32] & noise[(i / 32 + 3 * i + 1) % 32] & 0x03;
        }
        if (body.length > 0) body[0] = bytes1(1 + kind / 128);
        if (body.length > 36 && body[0] == 0x02) {
            (body[25], body[35], body[36]) = (0x01, bytes1(addressLength % 70), bytes1(kind % 9));
        }
        bytes memory plain = decoder.unstamped(body);
        assertSame(decoder.unstamped(plain), plain);
    }

    function test_range_proofs_give_the_vectors_heads() public view {
        string memory json = load("tree");
        uint256 i;
        for (; vm.keyExistsJson(json, item(".ranges", i, "")); ++i) {
            uint256 start = vm.parseJsonUint(json, item(".ranges", i, ".start"));
            uint256 end = vm.parseJsonUint(json, item(".ranges", i, ".end"));
            bytes memory batch;
            for (uint256 sequence = start; sequence < end; ++sequence) {
                bytes memory body = hexAt(json, item(".messages", sequence, ".body"));
                batch = abi.encodePacked(batch, uint32(body.length), body);
            }
            batch = abi.encodePacked(hex"00000001", uint64(start), uint32(batch.length), batch);
            batch = bytes.concat(
                batch, digestsAt(json, item(".ranges", i, ".left")), digestsAt(json, item(".ranges", i, ".right"))
            );
            TreeHead memory head = headAt(json, vm.parseJsonUint(json, item(".ranges", i, ".size")));
            for (uint256 size = start; size <= end; ++size) {
                assertRoot(decoder.provenRoot(batch, head, size), headAt(json, size).root);
            }
        }
        require(i >= 7);
    }

    function test_rows_open_as_the_vectors_say() public {
        string memory json = load("rules-2/rows");
        ILightClient client = ILightClient(Deployment.create("LightClient", abi.encode(0)));
        uint256 i;
        for (; vm.keyExistsJson(json, caseAt(i, "")); ++i) {
            bytes memory data = hexAt(json, caseAt(i, ".bytes"));
            try client.openRow(data.slice(2, 232), data.slice(232), uint16(bytes2(data))) returns (
                TreeHead memory outbound, TreeHead memory applied
            ) {
                assertEq(outbound.size, vm.parseJsonUint(json, caseAt(i, ".valid.outbound")));
                assertEq(applied.size, vm.parseJsonUint(json, caseAt(i, ".valid.applied")));
            } catch (bytes memory failure) {
                assertRefusal(json, i, failure);
            }
        }
        require(i >= 40);
    }

    function test_aggregate_certificates_verify_as_the_vectors_say() public {
        string memory json = load("rules-2/certificates");
        ILightClient client = ILightClient(found(json).lightClient());
        uint256 judged;
        for (uint256 i; vm.keyExistsJson(json, caseAt(i, "")); ++i) {
            bytes memory data = hexAt(json, caseAt(i, ".bytes"));
            bool applies = data[0] == 0x02 && data[231] == 0;
            data = data.slice(1);
            try client.verify{gas: 1_000_000}(data, decompressed(data.slice(231, 327))) returns (bytes32 digest) {
                require(applies);
                assertSame(bytes.concat(digest), hexAt(json, caseAt(i, ".valid.checkpoint_digest")));
            } catch (bytes memory failure) {
                if (applies) assertRefusal(json, i, failure);
            }
            if (applies) ++judged;
        }
        require(judged >= 19);
    }

    function test_a_head_has_the_vectors_digest() public {
        string memory json = load("rules-2/genesis");
        IGateway gateway = found(load("rules-2/certificates"));
        assertSame(bytes.concat(gateway.laneOf(0).epoch.committee), hexAt(json, "$[0].valid.committee_digest"));
    }

    /// The script's first four steps are its deliveries.
    function test_deliveries_apply_as_the_vectors_say() public {
        string memory json = load("rules-2/light_client");
        IGateway gateway = found(json);
        vm.warp(60);
        plantReverseLane(gateway, hexAt(json, caseAt(0, ".bytes")).slice(8));
        for (uint256 i; i < 4; ++i) {
            bytes memory data = hexAt(json, caseAt(i, ".bytes")).slice(8);
            bytes memory signature = decompressed(data.slice(231, 327));
            vm.prank(OWNER, OWNER);
            try gateway.deliver(data, signature) returns (uint64 cursor) {
                assertEq(cursor, vm.parseJsonUint(json, caseAt(i, ".valid.cursor")));
                assertSame(bytes.concat(gateway.laneOf(0).appliedRoot), hexAt(json, caseAt(i, ".valid.root")));
            } catch (bytes memory failure) {
                if (data[230] == 0) assertRefusal(json, i, failure);
                else require(bytes4(failure) == IErrors.NotAggregate.selector);
            }
        }
        assertEq(gateway.laneOf(0).cursor, 2);
    }

    /// The vectors' source has applied messages that no gateway would send. So this writes that lane's size
    /// and only peak into `_lanes` and `_peaks`, from the row of `delivery`.
    function plantReverseLane(IGateway gateway, bytes memory delivery) private {
        bytes memory applied = delivery.slice(340 + 42);
        uint256 size = uint64(bytes8(applied));
        vm.store(address(gateway), keccak256(abi.encode(0, 4)), bytes32(size));
        vm.store(address(gateway), keccak256(abi.encode(size, keccak256(abi.encode(0, 5)))), bytes32(applied.slice(8)));
    }

    /// Ledger 1 of the first group's network, with a lane from ledger 0.
    function found(string memory json) private returns (IGateway gateway) {
        bytes memory genesis = hexAt(json, "$[0].genesis");
        gateway = Deployment.gateway(bytes32(genesis), 1);
        (bytes memory members, bytes memory keys) = (genesis.slice(34, 38 + 7 * 208), "");
        for (uint256 i; i < 7; ++i) {
            keys = bytes.concat(keys, decompressed(members.slice(4 + 208 * i, 52 + 208 * i)));
        }
        bytes memory head = hexAt(load("rules-2/genesis"), "$[0].valid.head");
        gateway.setUp(
            listOf(Deployment.opening(0, ILightClient(gateway.lightClient()).install(head, members, keys))), true
        );
    }

    function assertRefusal(string memory json, uint256 i, bytes memory failure) private pure {
        string memory name = vm.parseJsonString(json, caseAt(i, ".refused"));
        name = string.concat(name, name.equal("TooFewSigners") ? "(uint256,uint256)" : "()");
        require(bytes4(failure) == bytes4(keccak256(bytes(name))), vm.parseJsonString(json, caseAt(i, ".about")));
    }

    function decompressed(bytes memory point) private view returns (bytes memory) {
        (string memory points, string memory key) = (vm.envString("POINTS"), string.concat(".", vm.toString(point)));
        return vm.keyExistsJson(points, key) ? hexAt(points, key) : bytes("");
    }

    function headAt(string memory json, uint256 size) private pure returns (TreeHead memory) {
        return TreeHead({size: uint64(size), root: bytes32(hexAt(json, item(".heads", size, ".root")))});
    }

    function digestsAt(string memory json, string memory key) private pure returns (bytes memory list) {
        string[] memory items = vm.parseJsonStringArray(json, key);
        list = abi.encodePacked(uint32(items.length));
        for (uint256 i; i < items.length; ++i) {
            list = bytes.concat(list, vm.parseBytes(string.concat("0x", items[i])));
        }
    }

    function hexAt(string memory json, string memory key) private pure returns (bytes memory) {
        return vm.parseBytes(string.concat("0x", vm.parseJsonString(json, key)));
    }

    function caseAt(uint256 index, string memory field) private pure returns (string memory) {
        return item("$[0].cases", index, field);
    }

    function item(string memory list, uint256 index, string memory field) private pure returns (string memory) {
        return string.concat(list, "[", Strings.toString(index), "]", field);
    }

    function load(string memory name) private view returns (string memory) {
        return vm.readFile(string.concat("../../../../vectors/", name, ".json"));
    }
}

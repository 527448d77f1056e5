// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bls} from "../../src/protocol/Bls.sol";
import {Hashes} from "../../src/protocol/Hashes.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

// The order of the groups of BLS12-381.
uint256 constant ORDER = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;

function secretsOf(uint256 size, uint256 seed) pure returns (uint256[] memory secrets) {
    secrets = new uint256[](size);
    for (uint256 i; i < size; ++i) {
        secrets[i] = uint256(keccak256(abi.encode(seed, i))) % ORDER;
    }
}

/// The validators of a network of four ledgers, who sign whatever they are given.
contract Committee {
    using Bytes for bytes;

    bytes private constant GENERATOR = hex"0000000000000000000000000000000017f1d3a73197d7942695638c4fa9ac0f"
        hex"c3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"0000000000000000000000000000000008b3f481e3aaa0f1a09e30ed741d8ae4"
        hex"fcf5e095d5d00af600db18cb2c04b3edd03cc744a2888ae40caa232946c5e7e1";

    uint256[] private _secrets;
    bytes public head;
    bytes public members;
    bytes public keys;
    bytes32 public digest;

    constructor(uint256[] memory secrets, uint16 rules) {
        (bytes memory list, bytes memory full) = (abi.encodePacked(uint32(secrets.length)), "");
        for (uint256 i; i < secrets.length; ++i) {
            // In place of the fields that the contracts do not read, and as dear in calldata.
            bytes32 filler = keccak256(abi.encode(i));
            bytes memory key = _multiply(0x0c, GENERATOR, secrets[i]);
            list = bytes.concat(
                list, _compress(key.slice(16, 64), key.slice(80)), abi.encode(filler, filler, filler, filler, filler)
            );
            full = bytes.concat(full, key.slice(16, 64), key.slice(80));
        }
        (_secrets, members, keys) = (secrets, list, full);
        head = abi.encodePacked(
            rules, uint16(secrets.length), uint16(4), Hashes.tagged("tidewater/members/1", list), new bytes(64)
        );
        digest = Hashes.tagged("tidewater/committee/3", head);
    }

    /// The bitmap of the first `count` members.
    function bitmap(uint256 count) public view returns (bytes memory bits) {
        bits = new bytes((_secrets.length + 7) / 8);
        for (uint256 i; i < count; ++i) {
            bits[i / 8] |= bytes1(uint8(2 ** (i % 8)));
        }
    }

    function quorum() external view returns (bytes memory) {
        return bitmap(_secrets.length * 2 / 3 + 1);
    }

    /// The sum of the secrets of the members in `bits`.
    function secretOf(bytes memory bits) public view returns (uint256 sum) {
        for (uint256 i; i < _secrets.length && i < 8 * bits.length; ++i) {
            if ((uint8(bits[i / 8]) >> (i % 8)) & 1 == 1) sum = addmod(sum, _secrets[i], ORDER);
        }
    }

    /// A certificate in a batch of one, which names `bits` and is signed with `secret`.
    function certify(bytes memory checkpoint, bytes memory bits, uint256 secret)
        external
        view
        returns (bytes memory certificate, bytes memory signature)
    {
        bytes32 leaf = sha256(bytes.concat(hex"00", Hashes.tagged("tidewater/checkpoint/3", checkpoint)));
        bytes memory point = Bls.hashToG2(Hashes.tagged("tidewater/batch-vote/2", bytes.concat(hex"0001", leaf)));
        point = _multiply(0x0e, point, secret);
        signature = bytes.concat(point.slice(80, 128), point.slice(16, 64), point.slice(208), point.slice(144, 192));
        certificate = bytes.concat(checkpoint, hex"00", _compress(signature.slice(0, 96), signature.slice(96)));
        certificate = abi.encodePacked(certificate, uint32(bits.length), bits, hex"0001000000000000");
    }

    function _multiply(uint160 precompile, bytes memory point, uint256 scalar) private view returns (bytes memory) {
        (bool ok, bytes memory product) = address(precompile).staticcall(abi.encodePacked(point, scalar));
        require(ok);
        return product;
    }

    function _compress(bytes memory x, bytes memory y) private pure returns (bytes memory) {
        x[0] |= uint128(bytes16(y)) > 0x0d0088f51cbff34d258dd3db21a5d66b ? bytes1(0xa0) : bytes1(0x80);
        return x;
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Strings} from "@openzeppelin/contracts/utils/Strings.sol";

/// The cheat codes of forge that these tests use. The makers of forge-std do not publish it on npm.
interface Vm {
    struct Log {
        bytes32[] topics;
        bytes data;
        address emitter;
    }

    struct Gas {
        uint64 limit;
        uint64 used;
        uint64 forMemory;
        int64 refunded;
        uint64 remaining;
    }

    function prank(address sender, address origin) external;
    function warp(uint256 timeS) external;
    function roll(uint256 number) external;
    function chainId(uint256 id) external;
    function etch(address account, bytes calldata code) external;
    function cool(address account) external;
    function setBlockhash(uint256 number, bytes32 hash) external;
    function load(address account, bytes32 slot) external view returns (bytes32);
    function store(address account, bytes32 slot, bytes32 value) external;
    function mockCall(address account, bytes calldata input, bytes calldata output) external;
    function getNonce(address account) external view returns (uint64);
    function computeCreateAddress(address deployer, uint256 nonce) external pure returns (address);
    function expectRevert() external;
    function expectPartialRevert(bytes4 selector) external;
    function recordLogs() external;
    function getRecordedLogs() external returns (Log[] memory);
    function lastCallGas() external view returns (Gas memory);
    function snapshotState() external returns (uint256);
    function revertToState(uint256 snapshot) external returns (bool);
    function readFile(string calldata path) external view returns (string memory);
    function envString(string calldata name) external view returns (string memory);
    function keyExistsJson(string calldata json, string calldata key) external view returns (bool);
    function parseJsonBytes(string calldata json, string calldata key) external pure returns (bytes memory);
    function parseJsonString(string calldata json, string calldata key) external pure returns (string memory);
    function parseJsonStringArray(string calldata json, string calldata key) external pure returns (string[] memory);
    function parseJsonUint(string calldata json, string calldata key) external pure returns (uint256);
    function contains(string calldata text, string calldata part) external returns (bool);
    function split(string calldata text, string calldata separator) external pure returns (string[] memory);
    function parseBytes(string calldata text) external pure returns (bytes memory);
    function toString(bytes calldata data) external pure returns (string memory);
}

// forge-lint: disable-next-line(screaming-snake-case-const)
Vm constant vm = Vm(0x7109709ECfa91a80626fF3989D68f67F5b1DD12D);

function assertEq(uint256 found, uint256 expected) pure {
    if (found != expected) revert(string.concat(Strings.toString(found), " is not ", Strings.toString(expected)));
}

function assertRoot(bytes32 found, bytes32 expected) pure {
    assertSame(bytes.concat(found), bytes.concat(expected));
}

function assertSame(bytes memory found, bytes memory expected) pure {
    if (keccak256(found) != keccak256(expected)) {
        revert(string.concat(vm.toString(found), " is not ", vm.toString(expected)));
    }
}

function bitFlipped(bytes memory data, uint256 bit) pure returns (bytes memory copy) {
    copy = bytes.concat(data);
    copy[bit / 8] ^= bytes1(uint8(2 ** (bit % 8)));
}

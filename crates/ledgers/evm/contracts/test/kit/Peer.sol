// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Committee} from "./Committee.sol";
import {Tree} from "./Tree.sol";

/// A source ledger as one destination sees it: a lane, and checkpoints of it that a committee certifies.
contract Peer {
    bytes32 private _network;
    uint16 public id;
    uint16 private _destination;
    Committee public committee;
    uint64 private _era;
    uint64 private _epoch;
    uint64 private _number = 100;
    uint64 private _timeMs;
    uint64 private _applied;
    bytes32 private _appliedRoot = sha256("");
    bytes[] private _bodies;

    constructor(bytes32 network, uint16 source, uint16 destination, Committee first) {
        (_network, id, _destination, committee) = (network, source, destination, first);
    }

    function send(bytes memory body) external {
        _bodies.push(body);
    }

    /// Forgets all but the first `count` messages.
    function truncate(uint256 count) external {
        while (_bodies.length > count) _bodies.pop();
    }

    function moveTo(uint64 era, uint64 epoch, uint64 number, Committee next) external {
        (_era, _epoch, _number, committee) = (era, epoch, number, next);
    }

    function setTime(uint256 timeMs) external {
        _timeMs = uint64(timeMs);
    }

    function setApplied(uint64 count, bytes32 root) external {
        (_applied, _appliedRoot) = (count, root);
    }

    function size() public view returns (uint64) {
        return uint64(_bodies.length);
    }

    function leaves() public view returns (bytes32[] memory) {
        return Tree.leaves(id, _destination, _bodies);
    }

    function rootAt(uint256 count) public view returns (bytes32) {
        return Tree.root(leaves(), 0, count);
    }

    function delivery(uint64 first, uint64 end) external view returns (bytes memory data, bytes memory signature) {
        (data, signature) = certificate(0);
        data = bytes.concat(data, opening(), batch(first, end));
    }

    /// With a `next` other than zero, this is a handover.
    function certificate(bytes32 next) public view returns (bytes memory, bytes memory) {
        bytes memory bits = committee.quorum();
        return committee.certify(checkpoint(next), bits, committee.secretOf(bits));
    }

    function checkpoint(bytes32 next) public view returns (bytes memory data) {
        bytes32[] memory rows = _rows();
        data = abi.encodePacked(uint16(2), _network, id, (_era << 40) | _number, _timeMs, _epoch);
        // The contracts do not read the block and the trail, so any hashes stand for them.
        data = abi.encodePacked(
            data, committee.digest(), next, rows[0], _number, rows[3], uint16(4), Tree.root(rows, 0, 4)
        );
    }

    function opening() public view returns (bytes memory) {
        bytes32[] memory rows = _rows();
        uint256 otherHalf = (_destination & 2) ^ 2;
        return abi.encodePacked(_row(), uint32(2), rows[_destination ^ 1], Tree.root(rows, otherHalf, otherHalf + 2));
    }

    function batch(uint64 first, uint64 end) public view returns (bytes memory) {
        bytes32[] memory hashes = leaves();
        bytes memory left = Tree.cover(hashes, 0, size(), 0, first);
        bytes memory right = Tree.cover(hashes, 0, size(), end, size());
        return batchOf(first, packed(first, end), left, right);
    }

    function batchOf(uint64 first, bytes memory bodies, bytes memory left, bytes memory right)
        public
        view
        returns (bytes memory data)
    {
        data = abi.encodePacked(id, _destination, first, uint32(bodies.length), bodies);
        data = abi.encodePacked(data, uint32(left.length / 32), left, uint32(right.length / 32), right);
    }

    function packed(uint64 first, uint64 end) public view returns (bytes memory data) {
        for (uint256 i = first; i < end; ++i) {
            data = abi.encodePacked(data, uint32(_bodies[i].length), _bodies[i]);
        }
    }

    function _row() private view returns (bytes memory) {
        return abi.encodePacked(_destination, size(), rootAt(size()), _applied, _appliedRoot, uint64(0));
    }

    function _rows() private view returns (bytes32[] memory rows) {
        rows = new bytes32[](4);
        for (uint256 i; i < 4; ++i) {
            rows[i] = sha256(abi.encode(i));
        }
        rows[_destination] = sha256(bytes.concat(hex"02", _row()));
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// A lane's tree by the recursive definitions of protocol.md, section 2. It shares no code with the contracts.
library Tree {
    function leaves(uint16 source, uint16 destination, bytes[] memory bodies)
        internal
        pure
        returns (bytes32[] memory hashes)
    {
        hashes = new bytes32[](bodies.length);
        for (uint64 i; i < bodies.length; ++i) {
            hashes[i] = sha256(abi.encodePacked(uint8(0), source, destination, i, bodies[i]));
        }
    }

    function root(bytes32[] memory hashes, uint256 a, uint256 b) internal pure returns (bytes32) {
        if (b - a < 2) return a == b ? sha256("") : hashes[a];
        uint256 middle = _split(a, b);
        return sha256(abi.encodePacked(uint8(1), root(hashes, a, middle), root(hashes, middle, b)));
    }

    /// The roots of the largest subtrees of `a..b` that lie within `start..end`.
    function cover(bytes32[] memory hashes, uint256 a, uint256 b, uint256 start, uint256 end)
        internal
        pure
        returns (bytes memory roots)
    {
        if (b <= start || a >= end) return "";
        if (start <= a && b <= end) return bytes.concat(root(hashes, a, b));
        roots = cover(hashes, a, _split(a, b), start, end);
        return bytes.concat(roots, cover(hashes, _split(a, b), b, start, end));
    }

    function _split(uint256 a, uint256 b) private pure returns (uint256) {
        uint256 width = 1;
        while (2 * width < b - a) width *= 2;
        return a + width;
    }
}

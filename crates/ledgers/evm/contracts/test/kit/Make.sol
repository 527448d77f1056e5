// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

// The account on the peer from which its messages come.
bytes constant REMOTE = "DE89370400440532013000";

/// Writes bodies by the layout of ledger.md, "Messages". It shares no code with the contracts.
library Make {
    bytes16 private constant SALT = 0x21529e3509bbfc176326d98c676c7713;

    function body(bytes16 salt, uint64 expiresMs, bytes memory from, bytes memory to, bytes memory content)
        internal
        pure
        returns (bytes memory data)
    {
        data = abi.encodePacked(hex"020000000000000000", salt, expiresMs > 0, expiresMs);
        data = abi.encodePacked(data, uint8(from.length), uint8(to.length), content, from, to);
    }

    function message(address to, bytes memory content) internal pure returns (bytes memory) {
        return body(SALT, 0, REMOTE, abi.encodePacked(to), content);
    }

    function value(uint32 asset, uint256 amount) internal pure returns (bytes memory) {
        return abi.encodePacked(asset, uint128(amount));
    }

    function transfer(address to, uint32 asset, uint256 amount) internal pure returns (bytes memory) {
        return message(to, bytes.concat(hex"00", value(asset, amount)));
    }

    function notice(address to, bytes memory text) internal pure returns (bytes memory) {
        return message(to, bytes.concat(hex"01", text));
    }

    function callTo(address to, uint32 fuel, uint8 hops, bytes memory input) internal pure returns (bytes memory) {
        return message(to, abi.encodePacked(hex"02", fuel, hops, input));
    }

    /// The content of a refusal, whose `refund` is a `value` or empty.
    function refusal(uint64 refused, bytes32 root, uint8 reason, bytes memory refund)
        internal
        pure
        returns (bytes memory)
    {
        return abi.encodePacked(hex"03", refused, root, reason, refund.length > 0, refund);
    }

    function announcement(bytes memory content) internal pure returns (bytes memory) {
        return body(SALT, 0, "", "", bytes.concat(hex"05", content));
    }

    function cap(uint32 asset, uint256 amount) internal pure returns (bytes memory) {
        return announcement(bytes.concat(hex"00", value(asset, amount)));
    }

    function budget(uint64 bytesPerS, uint64 fuelPerS) internal pure returns (bytes memory) {
        return announcement(abi.encodePacked(hex"01", bytesPerS, fuelPerS));
    }
}

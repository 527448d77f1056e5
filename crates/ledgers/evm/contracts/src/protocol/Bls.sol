// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {Hashes} from "./Hashes.sol";

/// BLS signatures with keys in G1 (protocol.md, section 1), through the precompiles of EIP-2537.
///
/// The precompiles cannot decompress a point. So a caller supplies each point uncompressed as well, and this
/// library checks that it compresses to the signed bytes. The precompiles check that it is on the curve and
/// canonical, and the pairing that it is in the subgroup. In their encoding a field element has 64 bytes.
library Bls {
    uint256 internal constant G1_LENGTH = 128;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G2 = address(0x11);

    // The field's modulus p, and (p - 1) / 2, each in two words.
    uint256 private constant P_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant P_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    uint256 private constant HALF_HIGH = 0x0d0088f51cbff34d258dd3db21a5d66b;
    uint256 private constant HALF_LOW = 0xb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555;

    bytes private constant NEGATED_GENERATOR = hex"0000000000000000000000000000000017f1d3a73197d7942695638c4fa9ac0f"
        hex"c3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"00000000000000000000000000000000114d1d6855d545a8aa7d76c8cf2e21f2"
        hex"67816aef1db507c96655b9d5caac42364e6f38ba0ecb751bad54dcd6b939c2ca";

    /// The domain separation tag, followed by its length.
    bytes private constant TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_\x2b";

    function isSupported() internal view returns (bool) {
        (bool ok, bytes memory sum) = G1_ADD.staticcall(new bytes(2 * G1_LENGTH));
        return ok && sum.length == G1_LENGTH;
    }

    /// The key whose 96 uncompressed bytes are `full`, which must be `compressed` and not the identity.
    function key(bytes calldata compressed, bytes calldata full) internal pure returns (bytes memory point) {
        require(_compressesTo(full[:48], _isGreater(full[48:]), compressed), IErrors.Malformed());
        point = bytes.concat(bytes16(0), full[:48], bytes16(0), full[48:]);
        require(!_isZero(point), IErrors.Malformed());
    }

    /// The signature whose `BlsFull` is `full`, which must be `compressed`.
    function signature(bytes calldata compressed, bytes calldata full) internal pure returns (bytes memory) {
        require(full.length == 192, IErrors.BadSignature());
        bool isGreater = _isGreater(_isZero(full[96:144]) ? full[144:] : full[96:144]);
        require(_compressesTo(full[:96], isGreater, compressed), IErrors.BadSignature());
        return bytes.concat(_fp2(full[:96]), _fp2(full[96:]));
    }

    /// Adds `point` to `sum`, in G1.
    function addTo(bytes memory sum, bytes memory point) internal view {
        (address precompile, bool ok) = (G1_ADD, false);
        assembly ("memory-safe") {
            let input := mload(0x40)
            mcopy(input, add(sum, 32), G1_LENGTH)
            mcopy(add(input, G1_LENGTH), add(point, 32), G1_LENGTH)
            ok := staticcall(gas(), precompile, input, mul(2, G1_LENGTH), add(sum, 32), G1_LENGTH)
            ok := and(ok, eq(returndatasize(), G1_LENGTH))
        }
        require(ok, IErrors.BadSignature());
    }

    /// The negation of a point of G1 other than the identity.
    function negate(bytes memory point) internal pure returns (bytes memory) {
        uint256[4] memory words = abi.decode(point, (uint256[4]));
        unchecked {
            return abi.encode(words[0], words[1], P_HIGH - words[2] - (words[3] > P_LOW ? 1 : 0), P_LOW - words[3]);
        }
    }

    /// Reverts unless `sig` signs `message` under `aggregateKey`, which may not be the identity.
    function verify(bytes memory aggregateKey, bytes32 message, bytes memory sig) internal view {
        require(!_isZero(aggregateKey), IErrors.BadSignature());
        bytes memory isOne = _call(PAIRING, bytes.concat(aggregateKey, hashToG2(message), NEGATED_GENERATOR, sig));
        require(abi.decode(isOne, (bool)), IErrors.BadSignature());
    }

    /// `hash_to_curve` of RFC 9380, with `expand_message_xmd`.
    function hashToG2(bytes32 message) internal view returns (bytes memory) {
        bytes memory tag = TAG;
        bytes32 seed = Hashes.sha(abi.encodePacked(bytes32(0), bytes32(0), message, uint16(256), uint8(0), tag));
        bytes[4] memory elements;
        bytes32 low;
        for (uint8 i; i < 4; ++i) {
            bytes32 high = Hashes.sha(abi.encodePacked(seed ^ low, 2 * i + 1, tag));
            low = Hashes.sha(abi.encodePacked(seed ^ high, 2 * i + 2, tag));
            // Raising to the power of one reduces the 64 bytes modulo p.
            elements[i] = _call(MODEXP, abi.encode(64, 32, 64, high, low, 1, P_HIGH, P_LOW));
        }
        bytes memory first = _call(MAP_TO_G2, bytes.concat(elements[0], elements[1]));
        bytes memory second = _call(MAP_TO_G2, bytes.concat(elements[2], elements[3]));
        return _call(G2_ADD, bytes.concat(first, second));
    }

    /// Flag bits in `x` itself need no check here, since they make it exceed p.
    function _compressesTo(bytes calldata x, bool isGreater, bytes calldata compressed) private pure returns (bool) {
        bytes1 flags = isGreater ? bytes1(0xa0) : bytes1(0x80);
        return keccak256(bytes.concat(x[0] | flags, x[1:])) == keccak256(compressed);
    }

    /// Whether a field element of 48 bytes exceeds its negation.
    function _isGreater(bytes calldata y) private pure returns (bool) {
        uint256 high = uint128(bytes16(y[:16]));
        return high > HALF_HIGH || (high == HALF_HIGH && uint256(bytes32(y[16:])) > HALF_LOW);
    }

    /// Zcash writes c1 first, and EIP-2537 c0.
    function _fp2(bytes calldata element) private pure returns (bytes memory) {
        return bytes.concat(bytes16(0), element[48:], bytes16(0), element[:48]);
    }

    function _isZero(bytes memory data) private pure returns (bool) {
        return keccak256(data) == keccak256(new bytes(data.length));
    }

    function _call(address precompile, bytes memory input) private view returns (bytes memory) {
        (bool ok, bytes memory output) = precompile.staticcall(input);
        require(ok && output.length > 0, IErrors.BadSignature());
        return output;
    }
}

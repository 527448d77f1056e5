// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {Span} from "../protocol/Span.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";

/// Converts between the addresses in a body, this chain's own, and those of ERC-7930.
/// In the last, the chain type is 0xffff and the chain reference is the ledger's id, in two bytes.
library Addresses {
    bytes2 private constant VERSION = 0x0001;
    bytes2 private constant CHAIN_TYPE = 0xffff;
    /// The top bit of each of an address's last 19 bytes.
    uint256 private constant TOP_BITS = 0x80808080808080808080808080808080808080;

    /// The eight bytes that come before an account of this length, which is at most 64.
    function prefix(uint16 ledger, uint256 length) internal pure returns (bytes8) {
        return
            bytes8(VERSION) | (bytes8(CHAIN_TYPE) >> 16) | bytes8(uint64((2 << 24) | (uint256(ledger) << 8) | length));
    }

    function parse(bytes calldata data) internal pure returns (uint16, bytes calldata) {
        (bool ok, bytes2 chainType, bytes calldata ledger, bytes calldata account) =
            InteroperableAddress.tryParseV1Calldata(data);
        require(ok && chainType == CHAIN_TYPE && ledger.length == 2, IErrors.BadRecipient());
        require(data.length == 8 + account.length, IErrors.BadRecipient());
        return (uint16(bytes2(ledger)), account);
    }

    /// The account of this chain that a body names, or the zero address if it names none.
    function local(Span account) internal pure returns (address) {
        return account.length() == 20 ? address(uint160(account.read(0, 20))) : address(0);
    }

    /// Whether the 20 bytes of `account` could be a text such as an IBAN: they have the shape of UTF-8, and no
    /// control character but white space. So has one real address in about five million.
    function isText(address account) internal pure returns (bool) {
        // Most addresses fail at once: a byte 11xxxxxx is not followed by 10xxxxxx. That costs little gas.
        uint256 bits = uint160(account);
        return (bits & (bits << 1)) >> 8 & (~bits | (bits << 1)) & TOP_BITS == 0 && _isUtf8(bits);
    }

    function _isUtf8(uint256 bits) private pure returns (bool) {
        // How many more bytes the present character has.
        uint256 awaited;
        unchecked {
            for (uint256 shift = 160; shift > 0; shift -= 8) {
                uint256 unit = uint8(bits >> (shift - 8));
                if (awaited > 0) {
                    if (unit >> 6 != 2) return false;
                    --awaited;
                } else if (unit >= 0xc2 && unit <= 0xf4) {
                    awaited = unit < 0xe0 ? 1 : (unit < 0xf0 ? 2 : 3);
                } else if (unit > 0x7e || (unit < 0x20 && (unit < 0x09 || unit > 0x0d))) {
                    return false;
                }
            }
        }
        return awaited == 0;
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// Why a message is refused (ledger.md, "Messages").
library Reasons {
    uint8 internal constant MALFORMED = 0;
    uint8 internal constant EXPIRED = 1;
    uint8 internal constant UNKNOWN_RECIPIENT = 2;
    uint8 internal constant WRONG_RECIPIENT = 3;
    uint8 internal constant UNKNOWN_ASSET = 4;
    uint8 internal constant TRAPPED = 6;
    uint8 internal constant OUT_OF_FUEL = 7;
    uint8 internal constant OVER_CAP = 8;
    uint8 internal constant SUSPENDED = 9;
    uint8 internal constant OVER_LOCKED = 10;
    uint8 internal constant DECLINED = 11;
    uint8 internal constant APPLIED_EARLIER = 12;
    uint8 internal constant SEND_OVER_LIMIT = 13;
    uint8 internal constant GREATEST = SEND_OVER_LIMIT;

    /// The message took effect. No body or event holds this value.
    uint8 internal constant NONE = 255;
}

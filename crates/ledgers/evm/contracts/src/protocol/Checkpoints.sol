// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {Hashes} from "./Hashes.sol";
import {Span, Spans} from "./Span.sol";

/// The fields of a checkpoint that the contracts read (protocol.md, section 4).
struct Checkpoint {
    bytes32 network;
    uint16 source;
    uint64 era;
    uint64 number;
    uint64 timeMs;
    uint64 epoch;
    bytes32 committee;
    bytes32 next;
    uint16 ledgers;
    bytes32 rows;
}

/// The fields of a committee's head that the contracts read (protocol.md, section 3), and its digest.
struct CommitteeHead {
    bytes32 digest;
    uint16 rules;
    uint16 size;
    uint16 ledgers;
    bytes32 members;
}

/// Decodes checkpoints, and the heads of the committees that they name.
library Checkpoints {
    /// The version of the rules whose forms these are.
    uint16 internal constant RULES = 2;
    uint256 internal constant LENGTH = 230;
    uint256 internal constant MAX_LEDGERS = 1024;

    /// Reads the checkpoint with which `data` begins.
    function parse(Span data) internal pure returns (Checkpoint memory it) {
        uint64 height = uint64(data.read(36, 8));
        it.network = data.digest(2);
        it.source = uint16(data.read(34, 2));
        (it.era, it.number) = (height >> 40, uint40(height));
        it.timeMs = uint64(data.read(44, 8));
        it.epoch = uint64(data.read(52, 8));
        it.committee = data.digest(60);
        it.next = data.digest(92);
        it.ledgers = uint16(data.read(196, 2));
        it.rows = data.digest(198);
        require(data.read(0, 2) == RULES && height < 2 ** 63, IErrors.Malformed());
        require(it.source < it.ledgers && it.ledgers <= MAX_LEDGERS, IErrors.Malformed());
    }

    function parseHead(bytes calldata head) internal pure returns (CommitteeHead memory it) {
        Span data = Spans.over(head);
        it.digest = Hashes.tagged("tidewater/committee/3", head);
        it.rules = uint16(data.read(0, 2));
        it.size = uint16(data.read(2, 2));
        it.ledgers = uint16(data.read(4, 2));
        it.members = data.digest(6);
        require(head.length == 102 && it.rules >= RULES, IErrors.Malformed());
    }
}

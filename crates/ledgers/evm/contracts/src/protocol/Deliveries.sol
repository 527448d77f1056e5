// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {Checkpoints} from "./Checkpoints.sol";
import {Span} from "./Span.sol";

/// The votes of an aggregate certificate (protocol.md, section 5).
struct Aggregate {
    Span signature;
    Span signers;
    uint16 count;
    uint16 index;
    Span path;
}

/// The messages `first..end` of a lane, with their range proof (protocol.md, section 2).
struct Batch {
    uint16 source;
    uint16 destination;
    uint64 first;
    uint64 end;
    Span packed;
    Span left;
    Span right;
}

/// Splits a delivery into its parts (protocol.md, section 7). Nothing here verifies them.
library Deliveries {
    uint256 private constant MAX_BODY = 2 ** 20 + 256;
    uint256 private constant MAX_CHECKPOINTS_IN_VOTE = 1024;

    function parse(Span data) internal pure returns (Span certificate, Span opening, Batch memory batch) {
        (, Span afterCertificate) = parseAggregate(data);
        (, Span afterOpening) = afterCertificate.skip(90).list(32);
        certificate = data.slice(0, data.length() - afterCertificate.length());
        opening = afterCertificate.slice(0, afterCertificate.length() - afterOpening.length());
        batch = parseBatch(afterOpening);
    }

    /// Reads the votes of the certificate with which `data` begins.
    function parseAggregate(Span data) internal pure returns (Aggregate memory votes, Span rest) {
        rest = data.skip(Checkpoints.LENGTH);
        require(rest.read(0, 1) == 0, IErrors.NotAggregate());
        votes.signature = rest.slice(1, 96);
        (votes.signers, rest) = rest.skip(97).list(1);
        (votes.count, votes.index) = (uint16(rest.read(0, 2)), uint16(rest.read(2, 2)));
        require(votes.count > 0 && votes.count <= MAX_CHECKPOINTS_IN_VOTE, IErrors.Malformed());
        (votes.path, rest) = rest.skip(4).list(32);
    }

    /// Reads the `BatchWithProof` that fills `data`.
    function parseBatch(Span data) internal pure returns (Batch memory batch) {
        (batch.source, batch.destination) = (uint16(data.read(0, 2)), uint16(data.read(2, 2)));
        batch.first = uint64(data.read(4, 8));
        (batch.packed, data) = data.skip(12).list(1);
        (batch.left, data) = data.list(32);
        batch.right = data.digests();

        uint256 end = batch.first;
        unchecked {
            for (Span rest = batch.packed; rest.length() > 0; ++end) {
                Span body;
                (body, rest) = rest.list(1);
                require(body.length() <= MAX_BODY, IErrors.Malformed());
            }
        }
        require(end <= type(uint64).max, IErrors.Malformed());
        batch.end = uint64(end);
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {ILightClient} from "./interfaces/ILightClient.sol";
import {TreeHead} from "./interfaces/Types.sol";
import {Bls} from "./protocol/Bls.sol";
import {Checkpoint, Checkpoints, CommitteeHead} from "./protocol/Checkpoints.sol";
import {Aggregate, Deliveries} from "./protocol/Deliveries.sol";
import {Hashes} from "./protocol/Hashes.sol";
import {Span, Spans} from "./protocol/Span.sol";
import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";

/// Stores committees by their digests, and verifies their certificates and the rows under them.
///
/// It does not verify proofs of possession, or that each single key is in the subgroup. The sealers do,
/// and stop a lane that has followed a handover without them.
contract LightClient is ILightClient {
    struct Committee {
        address table;
        uint16 rules;
        uint16 size;
        uint16 ledgers;
    }

    uint256 private constant MAX_MEMBERS = 190;
    uint256 private constant MEMBER_LENGTH = 208;
    /// Creation code that returns all that follows it, and then the STOP with which a table begins.
    bytes private constant TABLE_PREFIX = hex"600b5981380380925939f3" hex"00";

    bytes32 public immutable network;

    mapping(bytes32 digest => Committee) private _committees;
    /// A table is a contract whose code holds the sum of the members' keys, and then each key negated.
    /// Code is far cheaper to read than storage.
    mapping(bytes32 members => address table) private _tables;

    constructor(bytes32 network_) {
        require(Bls.isSupported(), NoBlsPrecompiles());
        network = network_;
    }

    function install(bytes calldata head, bytes calldata members, bytes calldata keys) external returns (bytes32) {
        CommitteeHead memory it = Checkpoints.parseHead(head);
        if (isInstalled(it.digest)) return it.digest;
        if (!hasMembers(it.members)) {
            require(Hashes.tagged("tidewater/members/1", members) == it.members, WrongCommittee());
            _tables[it.members] = _createTable(Spans.over(members), Spans.over(keys));
        }
        address table = _tables[it.members];
        // Section 3: the list has the head's size, from which the quorum follows.
        require(table.code.length == 1 + Bls.G1_LENGTH * (1 + uint256(it.size)), WrongCommittee());
        _committees[it.digest] = Committee({table: table, rules: it.rules, size: it.size, ledgers: it.ledgers});
        emit Installed(it.digest);
        return it.digest;
    }

    function verify(bytes calldata certificate, bytes calldata signature)
        external
        view
        returns (bytes32 checkpointDigest)
    {
        Span data = Spans.over(certificate);
        Committee memory committee = _committeeOf(Checkpoints.parse(data));
        (Aggregate memory votes, Span rest) = Deliveries.parseAggregate(data);
        require(rest.length() == 0, Malformed());
        checkpointDigest = Hashes.tagged("tidewater/checkpoint/3", certificate[:Checkpoints.LENGTH]);
        bytes memory key = _aggregateKey(committee, votes.signers);
        bytes32 message = _signedMessage(votes, checkpointDigest);
        Bls.verify(key, message, Bls.signature(votes.signature.toBytes(), signature));
    }

    function openRow(bytes calldata checkpoint, bytes calldata opening, uint16 peer)
        external
        view
        returns (TreeHead memory outbound, TreeHead memory applied)
    {
        Checkpoint memory it = Checkpoints.parse(Spans.over(checkpoint));
        Span row = Spans.over(opening);
        Span path = row.skip(90).digests();
        // Rule 2.2: the peer and the signed number of ledgers fix the path.
        require(row.read(0, 2) == peer && peer != it.source, WrongLane());
        bytes32 leaf = sha256(bytes.concat(hex"02", opening[:90]));
        require(Hashes.climb(leaf, peer, it.ledgers, path) == it.rows, WrongRoot());
        outbound = TreeHead({size: uint64(row.read(2, 8)), root: row.digest(10)});
        applied = TreeHead({size: uint64(row.read(42, 8)), root: row.digest(50)});
    }

    function isInstalled(bytes32 committee) public view returns (bool) {
        return _committees[committee].table != address(0);
    }

    function hasMembers(bytes32 members) public view returns (bool) {
        return _tables[members] != address(0);
    }

    function _committeeOf(Checkpoint memory checkpoint) private view returns (Committee memory committee) {
        require(checkpoint.network == network, WrongNetwork());
        committee = _committees[checkpoint.committee];
        require(committee.table != address(0), UnknownCommittee(checkpoint.committee));
        // Rule 3.2: the checkpoint has its committee's rules and number of ledgers.
        require(committee.rules == Checkpoints.RULES, WrongRules());
        require(committee.ledgers == checkpoint.ledgers, LaneCount());
    }

    /// Rule 3.1: votes sign the root of a batch of checkpoints, with its count.
    function _signedMessage(Aggregate memory votes, bytes32 checkpointDigest) private view returns (bytes32) {
        bytes32 root =
            Hashes.climb(sha256(bytes.concat(hex"00", checkpointDigest)), votes.index, votes.count, votes.path);
        return Hashes.tagged("tidewater/batch-vote/2", abi.encodePacked(votes.count, root));
    }

    /// The sum of the signers' keys, if they are a quorum (protocol.md, section 5).
    /// It subtracts the absent members, who are fewer.
    function _aggregateKey(Committee memory committee, Span signers) private view returns (bytes memory sum) {
        uint256 size = committee.size;
        require(signers.length() == (size + 7) / 8, BitmapLength());
        uint256 bits;
        for (uint256 i; i < signers.length(); ++i) {
            bits |= signers.read(i, 1) << (8 * i);
        }
        require(bits >> size == 0, NoSuchSeat());

        sum = _point(committee.table, 0);
        uint256 found = size;
        for (uint256 seat; seat < size; ++seat) {
            if ((bits >> seat) & 1 == 1) continue;
            Bls.addTo(sum, _point(committee.table, 1 + seat));
            --found;
        }
        uint256 quorum = size - (size - 1) / 3;
        require(found >= quorum, TooFewSigners(found, quorum));
    }

    function _point(address table, uint256 index) private view returns (bytes memory point) {
        point = new bytes(Bls.G1_LENGTH);
        assembly ("memory-safe") {
            extcodecopy(table, add(point, 32), add(1, mul(index, mload(point))), mload(point))
        }
    }

    function _createTable(Span members, Span keys) private returns (address table) {
        uint256 size = members.read(0, 4);
        require(size <= MAX_MEMBERS, CommitteeTooLarge());
        require(size > 0 && members.length() == 4 + MEMBER_LENGTH * size && keys.length() == 96 * size, Malformed());

        bytes memory points = new bytes(Bls.G1_LENGTH * size);
        bytes memory sum = new bytes(Bls.G1_LENGTH);
        bytes32[256] memory seen;
        Memory.Pointer free = Memory.getFreeMemoryPointer();
        for (uint256 seat; seat < size; ++seat) {
            // protocol.md, section 3: no key is repeated, and none is another's negation. Both have the same x.
            require(_insert(seen, keccak256(keys.slice(96 * seat, 48).toBytes())), Malformed());
            bytes memory key = _key(members, keys, seat);
            Bls.addTo(sum, key);
            _put(points, seat, Bls.negate(key));
            Memory.unsafeSetFreeMemoryPointer(free);
        }
        bytes memory code = bytes.concat(TABLE_PREFIX, sum, points);
        assembly ("memory-safe") {
            table := create(0, add(code, 32), mload(code))
        }
        require(table != address(0), TooLittleGas());
    }

    function _key(Span members, Span keys, uint256 seat) private pure returns (bytes memory) {
        return Bls.key(members.slice(4 + MEMBER_LENGTH * seat, 48).toBytes(), keys.slice(96 * seat, 96).toBytes());
    }

    /// Adds `item` to a hash table with linear probing, unless it is there.
    function _insert(bytes32[256] memory set, bytes32 item) private pure returns (bool isNew) {
        uint256 place = uint256(item) % 256;
        for (; set[place] != 0; place = (place + 1) % 256) {
            if (set[place] == item) return false;
        }
        set[place] = item;
        return true;
    }

    function _put(bytes memory points, uint256 index, bytes memory point) private pure {
        assembly ("memory-safe") {
            mcopy(add(add(points, 32), mul(index, mload(point))), add(point, 32), mload(point))
        }
    }
}

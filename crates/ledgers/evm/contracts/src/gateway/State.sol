// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Escrow} from "../Escrow.sol";
import {IGatewayState} from "../interfaces/IGatewayState.sol";
import {Lane} from "../interfaces/Types.sol";
import {Addresses} from "./Addresses.sol";
import {BitMaps} from "@openzeppelin/contracts/utils/structs/BitMaps.sol";

/// All of the gateway's storage, and its guard against re-entry. A later version may only append variables.
abstract contract State is IGatewayState {
    // Two of the values of `Lane.state`.
    uint8 internal constant OPEN = 0;
    uint8 internal constant CLOSED = 2;

    uint256 private constant MAX_RATE = 2 ** 36;

    address public escrow;
    uint64 public eventCount;
    uint16 public ledger;

    address public lightClient;
    uint16 public rules;
    uint16 public minCommittee;

    address public council;
    /// The account that may call `setUp`, until the gateway has started.
    address internal _deployer;

    mapping(uint16 peer => Lane) internal _lanes;
    /// For each size of an outbound lane, the root of the largest perfect subtree that ends there.
    mapping(uint16 destination => mapping(uint256 size => bytes32)) internal _peaks;
    /// The leaves of applied messages over which an adoption has moved the cursor back.
    mapping(uint16 source => mapping(uint32 generation => mapping(bytes32 leaf => bool))) internal _reopened;

    struct NoteCount {
        uint128 blockNumber;
        uint128 count;
    }

    /// How many notes each sealer logged in the last block in which it logged any.
    mapping(address sealer => NoteCount) internal _notes;

    /// The outbound messages for which `RefusalReceived` has been logged. A count would not do, since
    /// refusals come out of order across an adoption.
    mapping(uint16 destination => BitMaps.BitMap) internal _refused;

    /// The accounts whose addresses look like text, and that have sent a message.
    mapping(address account => bool) internal _textSenders;

    /// Whether a function that changes state is running.
    bool internal transient _isBusy;

    modifier exclusive() {
        _enter();
        _;
        _isBusy = false;
    }

    function laneOf(uint16 peer) external view returns (Lane memory) {
        return _lanes[peer];
    }

    /// The number of a new numbered event. Whatever has an effect takes one, so nothing precedes `Started`.
    function _nextEvent() internal returns (uint64 number) {
        unchecked {
            number = eventCount++;
        }
        require(number > 0, NotStarted());
    }

    function _lane(uint16 peer) internal view returns (Lane storage lane) {
        lane = _lanes[peer];
        require(lane.exists, NoLane(peer));
    }

    /// Whether `to` looks like text, and has not shown that it is an account. A body does not say how its
    /// recipient was written, so such an address is not paid.
    function _isOnlyText(address to) internal view returns (bool) {
        return Addresses.isText(to) && !_textSenders[to] && to.code.length == 0;
    }

    function _escrow() internal view returns (Escrow) {
        return Escrow(escrow);
    }

    function _isBudget(uint256 bytesPerS, uint256 fuelPerS) internal pure returns (bool) {
        return bytesPerS > 0 && bytesPerS <= MAX_RATE && fuelPerS > 0 && fuelPerS <= MAX_RATE;
    }

    function _enter() private {
        require(!_isBusy, Reentered());
        _isBusy = true;
    }
}

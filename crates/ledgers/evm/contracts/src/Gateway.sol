// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Actions} from "./gateway/Actions.sol";
import {Inbox} from "./gateway/Inbox.sol";
import {IActions} from "./interfaces/IActions.sol";
import {ICouncil} from "./interfaces/ICouncil.sol";
import {Action} from "./interfaces/Types.sol";
import {Checkpoints} from "./protocol/Checkpoints.sol";
import {Initializable} from "@openzeppelin/contracts/proxy/utils/Initializable.sol";
import {UUPSUpgradeable} from "@openzeppelin/contracts/proxy/utils/UUPSUpgradeable.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";

/// The code behind the gateway's proxy. This file has its deployment, and the entry points of the council and
/// the sealers. The lanes are in `gateway/`.
contract Gateway is Inbox, Initializable, UUPSUpgradeable {
    uint256 private constant MAX_NOTES_IN_BLOCK = 64;
    /// The tag of a limit order, and that of the envelope of rules 2, which the rules and a length follow.
    bytes1 private constant ORDER = 0x08;
    bytes1 private constant ENVELOPE = 0xff;
    uint256 private constant ENVELOPE_BYTES = 7;

    address private immutable _actions = address(new Actions());

    constructor() {
        _disableInitializers();
    }

    function initialize(
        uint16 ledger_,
        uint16 minCommittee_,
        address lightClient_,
        address escrow_,
        address council_,
        address deployer
    ) external initializer {
        require(lightClient_.code.length > 0 && _namesThis(escrow_) && _namesThis(council_), InvalidArgument());
        (ledger, minCommittee, rules) = (ledger_, minCommittee_, Checkpoints.RULES);
        (lightClient, escrow, council, _deployer) = (lightClient_, escrow_, council_, deployer);
    }

    function setUp(bytes[] calldata calls, bool isLast) external exclusive {
        require(eventCount == 0, AlreadyStarted());
        _requireCaller(_deployer);
        _callAll(calls);
        if (isLast) {
            eventCount = 1;
            emit Started(0);
        }
    }

    function act(Action calldata action) external exclusive {
        _requireCaller(council);
        // No vote can be withdrawn, so this also voids those that an earlier release cast without a deadline.
        require(!_isOrder(action.submission) || _hasDeadline(action.calls), NoDeadline());
        _callAll(action.calls);
        emit Acted(_nextEvent(), action);
    }

    function stopLane(uint16 source) external exclusive {
        _requireCaller(council);
        _lane(source).isStopped = true;
        emit LaneStopped(_nextEvent(), source);
    }

    function note(bytes[] calldata notes) external exclusive {
        require(ICouncil(council).isSealer(msg.sender), Unauthorized(msg.sender));
        NoteCount storage last = _notes[msg.sender];
        uint256 count = notes.length + (last.blockNumber == block.number ? last.count : 0);
        require(count <= MAX_NOTES_IN_BLOCK, TooManyNotes());
        (last.blockNumber, last.count) = (uint128(block.number), uint128(count));
        for (uint256 i; i < notes.length; ++i) {
            emit Noted(_nextEvent(), msg.sender, notes[i]);
        }
    }

    function version() external pure returns (uint16) {
        return 2;
    }

    /// Only an action makes the gateway call itself in this way.
    function _authorizeUpgrade(address) internal view override {
        _requireCaller(address(this));
    }

    function _requireCaller(address expected) private view {
        require(msg.sender == expected, Unauthorized(msg.sender));
    }

    function _callAll(bytes[] calldata calls) private {
        for (uint256 i; i < calls.length; ++i) {
            Address.functionDelegateCall(_actions, calls[i]);
        }
    }

    function _isOrder(bytes calldata submission) private pure returns (bool) {
        uint256 tag = bytes1(submission) == ENVELOPE ? ENVELOPE_BYTES : 0;
        return tag < submission.length && submission[tag] == ORDER;
    }

    function _hasDeadline(bytes[] calldata calls) private pure returns (bool) {
        return calls.length > 0 && bytes4(calls[0]) == IActions.checkDeadline.selector;
    }

    /// Whether the escrow or the council at `part` serves this gateway.
    function _namesThis(address part) private view returns (bool) {
        return ICouncil(part).gateway() == address(this);
    }
}

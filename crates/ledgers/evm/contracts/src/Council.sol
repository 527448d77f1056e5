// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "./interfaces/IActions.sol";
import {ICouncil} from "./interfaces/ICouncil.sol";
import {IGateway} from "./interfaces/IGateway.sol";
import {Action, Lane} from "./interfaces/Types.sol";
import {Ownable, Ownable2Step} from "@openzeppelin/contracts/access/Ownable2Step.sol";

/// The votes of the sealers and the owner. Votes are counted when they are used, so those of a replaced
/// account count for nothing.
contract Council is ICouncil, Ownable2Step {
    uint256 private constant MAX_SEALERS = 64;
    uint8 private constant CLOSED = 2;

    address public immutable gateway;
    uint64 public immutable delayS;

    mapping(address account => bool) public isSealer;
    mapping(bytes32 subject => mapping(address voter => bool)) public hasVoted;

    /// By lane. An array packs four into a slot, so that one action can take those of all lanes.
    uint64[2 ** 16] private _nonces;
    address[] private _sealers;
    address[] private _proposed;
    uint256 private _dueAt;

    constructor(address gateway_, address owner_, address[] memory sealers_, uint64 delayS_) Ownable(owner_) {
        require(sealers_.length > 0 && sealers_.length <= MAX_SEALERS && delayS_ > 0, InvalidArgument());
        (gateway, delayS) = (gateway_, delayS_);
        _install(sealers_);
    }

    function vote(bytes32 subject) public {
        require(isSealer[msg.sender] || msg.sender == owner(), Unauthorized(msg.sender));
        if (hasVoted[subject][msg.sender]) return;
        hasVoted[subject][msg.sender] = true;
        emit Voted(subject, msg.sender);
    }

    function execute(Action calldata action) external {
        // Nonces only rise, so their sum is the same only if no action has taken any of them since the votes.
        uint64 nonce;
        for (uint256 i; i < action.lanes.length; ++i) {
            nonce += _nonces[action.lanes[i]]++;
        }
        require(action.lanes.length > 0, InvalidArgument());
        require(action.nonce == nonce, WrongNonce(action.nonce, nonce));
        (uint256 count, bool hasOwner) = votes(hashOf(action));
        bool hasQuorum = count >= _sealers.length - _faulty();
        require(hasQuorum && (hasOwner || _onlyAnnounces(action) || _isFence(action)), NotApproved(count, hasOwner));
        IGateway(gateway).act(action);
    }

    function stop(uint16 source, uint32 round) external {
        require(isSealer[msg.sender] || msg.sender == owner(), Unauthorized(msg.sender));
        Lane memory lane = IGateway(gateway).laneOf(source);
        require(lane.exists, NoLane(source));
        if (lane.isStopped || lane.stopRound != round) return;
        bytes32 subject = stopSubject(source, round);
        vote(subject);
        (uint256 count, bool hasOwner) = votes(subject);
        if (hasOwner || count > _faulty()) IGateway(gateway).stopLane(source);
    }

    function proposeSealers(address[] calldata accounts) external onlyOwner {
        require(accounts.length == 0 || accounts.length == _sealers.length, InvalidArgument());
        _requireDistinct(accounts);
        _proposed = accounts;
        _dueAt = accounts.length == 0 ? 0 : block.timestamp + delayS;
        emit SealersProposed(accounts, _dueAt);
    }

    function replaceSealers() external {
        require(_dueAt != 0 && block.timestamp >= _dueAt, NotDue());
        _install(_proposed);
        delete _proposed;
        delete _dueAt;
    }

    /// Without an owner no stop could ever end.
    function renounceOwnership() public view override onlyOwner {
        revert OwnableInvalidOwner(address(0));
    }

    function nonces(uint16 lane) external view returns (uint64) {
        return _nonces[lane];
    }

    function sealers() external view returns (address[] memory) {
        return _sealers;
    }

    function proposedSealers() external view returns (address[] memory accounts, uint256 dueAt) {
        return (_proposed, _dueAt);
    }

    function hashOf(Action calldata action) public view returns (bytes32) {
        return
            keccak256(abi.encode(block.chainid, gateway, action.lanes, action.nonce, action.submission, action.calls));
    }

    function stopSubject(uint16 source, uint32 round) public pure returns (bytes32) {
        return keccak256(abi.encode(source, round));
    }

    function votes(bytes32 subject) public view returns (uint256 count, bool hasOwner) {
        for (uint256 i; i < _sealers.length; ++i) {
            if (hasVoted[subject][_sealers[i]]) ++count;
        }
        hasOwner = hasVoted[subject][owner()];
    }

    function _transferOwnership(address account) internal override {
        require(!isSealer[account], InvalidArgument());
        super._transferOwnership(account);
    }

    function _install(address[] memory accounts) private {
        _requireDistinct(accounts);
        for (uint256 i; i < _sealers.length; ++i) {
            isSealer[_sealers[i]] = false;
        }
        for (uint256 i; i < accounts.length; ++i) {
            isSealer[accounts[i]] = true;
        }
        _sealers = accounts;
        emit SealersReplaced(accounts);
    }

    function _faulty() private view returns (uint256) {
        return (_sealers.length - 1) / 3;
    }

    function _onlyAnnounces(Action calldata action) private pure returns (bool) {
        for (uint256 i; i < action.calls.length; ++i) {
            if (bytes4(action.calls[i]) != IActions.announceLimits.selector) return false;
        }
        return action.calls.length > 0 && action.submission.length == 0;
    }

    /// A fence has no calls. It only voids the votes of actions about one lane that takes no deliveries.
    function _isFence(Action calldata action) private view returns (bool) {
        if (action.calls.length > 0 || action.submission.length > 0 || action.lanes.length > 1) return false;
        Lane memory lane = IGateway(gateway).laneOf(action.lanes[0]);
        return lane.isStopped || !lane.exists || lane.state == CLOSED;
    }

    /// A sealer votes unattended, so one with the owner's account would lift the owner's own stops.
    function _requireDistinct(address[] memory accounts) private view {
        for (uint256 i; i < accounts.length; ++i) {
            require(accounts[i] != address(0) && accounts[i] != owner(), InvalidArgument());
            for (uint256 j; j < i; ++j) {
                require(accounts[i] != accounts[j], InvalidArgument());
            }
        }
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../interfaces/IActions.sol";
import {ILightClient} from "../interfaces/ILightClient.sol";
import {Budget, EpochState, Lane, LaneTerms, Listing, TreeHead} from "../interfaces/Types.sol";
import {Bodies} from "../protocol/Bodies.sol";
import {Checkpoints} from "../protocol/Checkpoints.sol";
import {Hashes} from "../protocol/Hashes.sol";
import {Reasons} from "../protocol/Reasons.sol";
import {Outbox} from "./Outbox.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";

/// The calls of which actions are made. The sealers have verified the governors' orders and adoptions that
/// cause them, so these check only what keeps the contracts' own state sound.
///
/// The gateway delegates to this contract, since both together exceed the limit on code. Called directly,
/// it works on storage of its own, which nothing reads.
contract Actions is Outbox, IActions {
    uint256 private constant MAX_PAYLOAD = 2 ** 20;
    uint256 private constant MAX_REOPENED = 256;

    function checkDeadline(uint64 deadlineMs) external view {
        require(block.timestamp * 1000 <= deadlineMs, OrderExpired(deadlineMs));
    }

    function openLane(uint16 peer, LaneTerms calldata terms) external {
        require(peer != ledger && peer < Checkpoints.MAX_LEDGERS && terms.maxPayload <= MAX_PAYLOAD, InvalidArgument());
        Lane storage lane = _lanes[peer];
        require(lane.state != CLOSED, Closed(peer));
        if (lane.exists) _endStop(_stopped(peer));
        else (lane.exists, lane.appliedRoot) = (true, Hashes.EMPTY_ROOT);
        lane.epoch = terms.epoch;
        (lane.state, lane.isPaused) = (OPEN, terms.isPaused);
        (lane.maxPayload, lane.maxFuel, lane.maxClockSkewMs) = (terms.maxPayload, terms.maxFuel, terms.maxClockSkewMs);
        _store(lane.firstBudget, terms.outboundBudget);
        _store(lane.inboundBudget, terms.inboundBudget);
        _store(lane.outboundBudget, terms.outboundBudget);
        _escrow().resetCaps(peer, terms.firstCap, terms.firstAssets);
    }

    function listAsset(Listing calldata listing) external {
        if (eventCount == 0 && listing.token != address(0)) _escrow().takeBacking(listing, _deployer);
        _forwardToEscrow();
    }

    function retireAsset(uint32) external {
        _forwardToEscrow();
    }

    function moveAsset(uint32, uint32, uint16) external {
        _forwardToEscrow();
    }

    function mintOpening(uint32, address[] calldata, uint128) external {
        require(eventCount == 0, AlreadyStarted());
        _forwardToEscrow();
    }

    function setCap(uint16 peer, uint32 asset, uint96 cap) external {
        _forwardToEscrow();
        if (_lane(peer).state == OPEN) _announceCap(peer, asset, cap);
    }

    function setBudget(uint16 peer, Budget calldata budget) external {
        Lane storage lane = _lane(peer);
        _store(lane.inboundBudget, budget);
        if (lane.state == OPEN) _announceBudget(peer, lane);
    }

    function setWindow(uint16 peer, bool alwaysBinds) external {
        Lane storage lane = _lane(peer);
        (lane.hasWindow, lane.windowAlwaysBinds) = (true, alwaysBinds);
        if (lane.state == OPEN) _announceWindow(peer, lane);
    }

    function setPaused(uint16 peer, bool isPaused) external {
        _lane(peer).isPaused = isPaused;
    }

    function payOut(uint16 peer, uint64 number, uint32, address to, uint96) external {
        if (_isOnlyText(to)) {
            require(to == _escrow().claimOf(peer, number).account, CannotPayOut(Reasons.UNKNOWN_RECIPIENT));
        }
        _forwardToEscrow();
    }

    function dismiss(uint16, uint64, uint64) external {
        _forwardToEscrow();
    }

    function announceLimits(uint16 peer, uint32 start, uint32 end) external {
        Lane storage lane = _lane(peer);
        for (uint32 asset = start; asset < end; ++asset) {
            _announceCap(peer, asset, _escrow().capOf(peer, asset));
        }
        _announceBudget(peer, lane);
        if (lane.hasWindow) _announceWindow(peer, lane);
    }

    function liftStop(uint16 peer) external {
        Lane storage lane = _stopped(peer);
        // The cursor must not move between the pages of an adoption.
        require(!lane.isAdopting, AwaitsAdoption(peer));
        _endStop(lane);
    }

    function reopen(uint16 peer, bytes32[] calldata leaves) external {
        Lane storage lane = _stopped(peer);
        require(leaves.length <= MAX_REOPENED, InvalidArgument());
        mapping(bytes32 => bool) storage reopened = _reopened[peer][lane.reopenedGeneration];
        for (uint256 i; i < leaves.length; ++i) {
            reopened[leaves[i]] = true;
        }
        if (lane.cursor > lane.reopenedEnd) lane.reopenedEnd = lane.cursor;
        lane.isAdopting = true;
    }

    function adopt(uint16 peer, bytes32 appliedRoot, EpochState calldata epoch, TreeHead calldata from, bool disclaims)
        external
    {
        Lane storage lane = _stopped(peer);
        require(lane.state != CLOSED, Closed(peer));
        // The reopened leaves were listed for this root, so nothing was applied that they leave out.
        require(lane.appliedRoot == appliedRoot, Diverges());
        require(epoch.era > lane.epoch.era, EraReached());
        uint64 cursor = from.size;
        require(cursor <= lane.cursor && (cursor > 0 || !disclaims), InvalidArgument());
        lane.epoch = epoch;
        (lane.cursor, lane.appliedRoot) = (cursor, from.root);
        // limits.md, "Room": a reopened announcement may be forged.
        if (lane.announcedEnd > cursor) {
            lane.announcedEnd = 0;
            lane.outboundBudget = lane.firstBudget;
            _escrow().forgetAnnouncedCaps(peer);
        }
        if (disclaims) _post(peer, abi.encodePacked(Bodies.DISCLAIMER, cursor - 1));
        _endStop(lane);
    }

    function setState(uint16 peer, uint8 state) external {
        Lane storage lane = _lane(peer);
        require(state >= lane.state && state <= CLOSED, InvalidArgument());
        lane.state = state;
    }

    function claimUnsettled(uint16 peer, uint64 transfer, address, uint32, uint96) external {
        Lane storage lane = _lane(peer);
        require(lane.state == CLOSED && transfer < lane.sent, InvalidArgument());
        _forwardToEscrow();
    }

    function setRules(uint16 newRules) external {
        require(newRules >= rules, WrongRules());
        rules = newRules;
    }

    function setLightClient(address client) external {
        require(_networkOf(client) == _networkOf(lightClient), WrongNetwork());
        lightClient = client;
    }

    function upgradeToAndCall(address, bytes calldata) external {
        Address.functionCall(address(this), msg.data);
    }

    /// Repeats the present call on the escrow, which has a function of the same signature.
    function _forwardToEscrow() private {
        Address.functionCall(escrow, msg.data);
    }

    function _announceCap(uint16 peer, uint32 asset, uint128 cap) private {
        _post(peer, abi.encodePacked(Bodies.ANNOUNCEMENT, Bodies.CAP, asset, cap));
    }

    function _announceBudget(uint16 peer, Lane storage lane) private {
        Budget storage budget = lane.inboundBudget;
        _post(peer, abi.encodePacked(Bodies.ANNOUNCEMENT, Bodies.BUDGET, budget.bytesPerS, budget.fuelPerS));
    }

    function _announceWindow(uint16 peer, Lane storage lane) private {
        _post(peer, abi.encodePacked(Bodies.ANNOUNCEMENT, Bodies.WINDOW, lane.windowAlwaysBinds));
    }

    /// Sends a message that has no addresses.
    function _post(uint16 peer, bytes memory content) private {
        Draft memory draft;
        draft.content = content;
        _append(peer, BY_ACTION, draft);
    }

    function _store(Budget storage slot, Budget calldata budget) private {
        (uint64 bytesPerS, uint64 fuelPerS) = (budget.bytesPerS, budget.fuelPerS);
        require(_isBudget(bytesPerS, fuelPerS), InvalidArgument());
        (slot.bytesPerS, slot.fuelPerS) = (bytesPerS, fuelPerS);
    }

    function _endStop(Lane storage lane) private {
        (lane.isStopped, lane.isAdopting) = (false, false);
        ++lane.stopRound;
    }

    function _stopped(uint16 peer) private view returns (Lane storage lane) {
        lane = _lane(peer);
        require(lane.isStopped, NotStopped(peer));
    }

    function _networkOf(address client) private view returns (bytes32) {
        return ILightClient(client).network();
    }
}

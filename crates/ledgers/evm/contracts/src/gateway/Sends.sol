// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IAttributes, IGateway} from "../interfaces/IGateway.sol";
import {Lane} from "../interfaces/Types.sol";
import {Bodies} from "../protocol/Bodies.sol";
import {Hashes} from "../protocol/Hashes.sol";
import {Addresses} from "./Addresses.sol";
import {Outbox} from "./Outbox.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// What accounts and contracts send: transfers, notices, calls and replies. A send takes its number at once,
/// or reverts.
abstract contract Sends is Outbox, IGateway {
    uint256 private constant MAX_HOPS = 4;
    uint256 private constant DEFAULT_FUEL = 200_000;

    // The costs and the burst of ledger.md, "Budgets".
    uint256 private constant MESSAGE_BYTES = 192;
    uint256 private constant REPLY_BYTE_FUEL = 16;
    uint256 private constant BURST_MS = 1800;
    uint256 private constant MIN_BURST_BYTES = 21 * 2 ** 20;
    uint256 private constant MIN_BURST_FUEL = 56_000_000;

    struct Options {
        uint32 fuel;
        uint64 expiresMs;
        bool isReply;
    }

    /// While a recipient runs and has sent nothing: its message's fuel, number and hops, and its own address.
    uint256 private transient _permit;
    /// The hash of the ERC-7930 address to which that recipient may reply, or zero.
    bytes32 private transient _replyTo;
    /// The `MessageId` of what it has sent. No id is zero, since no lane leads from a ledger to itself.
    uint256 private transient _sentByRecipient;

    /// Like `exclusive`, but admits the recipient that holds the permit.
    modifier sending() {
        bool wasBusy = _enterToSend();
        _;
        _isBusy = wasBusy;
    }

    function pay(
        uint16 destination,
        bytes calldata to,
        uint32 asset,
        uint256 amount,
        uint64 expiresMs,
        bytes calldata memo
    ) external sending returns (uint64 sequence) {
        Draft memory draft = _draft(to, expiresMs);
        // The escrow refuses an amount that this cast would cut.
        draft.content = abi.encodePacked(Bodies.TRANSFER, asset, uint128(amount), memo);
        sequence = _send(destination, draft, memo.length, 0);
        _escrow().debit(destination, asset, msg.sender, amount);
    }

    function notify(uint16 destination, bytes calldata to, uint64 expiresMs, bytes calldata text)
        external
        sending
        returns (uint64 sequence)
    {
        Draft memory draft = _draft(to, expiresMs);
        draft.content = abi.encodePacked(Bodies.NOTICE, text);
        return _send(destination, draft, text.length, 0);
    }

    /// Sends a call, or a reply. It returns zero, which in ERC-7786 means that nothing more is to be done.
    function sendMessage(bytes calldata recipient, bytes calldata payload, bytes[] calldata attributes)
        external
        payable
        sending
        returns (bytes32)
    {
        require(msg.value == 0, ValueNotSupported());
        (uint16 destination, bytes calldata to) = Addresses.parse(recipient);
        Options memory options = _options(attributes, _lane(destination).maxFuel);
        Draft memory draft = _draft(to, options.expiresMs);
        draft.content = bytes.concat(_callFields(recipient, options), payload);
        _send(destination, draft, payload.length, options.fuel);
        emit MessageSent(
            0, abi.encodePacked(Addresses.prefix(ledger, 20), msg.sender), recipient, payload, 0, attributes
        );
        return 0;
    }

    function supportsAttribute(bytes4 selector) public pure returns (bool) {
        return selector == IAttributes.fuel.selector || selector == IAttributes.expires.selector
            || selector == IAttributes.reply.selector;
    }

    /// Lets `recipient` send one message while it handles message `sequence`.
    function _grantPermit(address recipient, uint64 sequence, uint256 fuel, uint8 hops, bytes32 replyTo) internal {
        _permit = (fuel << 232) | (uint256(sequence) << 168) | (uint256(hops) << 160) | uint160(recipient);
        _replyTo = replyTo;
    }

    /// Returns the `MessageId` of what the recipient has sent, or zero.
    function _revokePermit() internal returns (uint256 sent) {
        _permit = 0;
        sent = _sentByRecipient;
        if (sent != 0) _sentByRecipient = 0;
    }

    function _enterToSend() private returns (bool wasBusy) {
        wasBusy = _isBusy;
        if (wasBusy) {
            require(msg.sender == address(uint160(_permit)), Reentered());
            require(_permittedHops() > 0, NoHopsLeft());
        }
        _isBusy = true;
    }

    /// Checks the destination's limits, and appends the message.
    /// @param size The length of its reference, text or input.
    function _send(uint16 destination, Draft memory draft, uint256 size, uint256 fuel)
        private
        returns (uint64 sequence)
    {
        Lane storage lane = _lane(destination);
        uint8 kind = uint8(draft.content[0]);
        // protocol.md, rule 8.3: only a reply goes on a lane that is closing.
        require(lane.state == OPEN || kind == Bodies.REPLY, Leaving(destination));
        require(size <= lane.maxPayload, TooLarge(size, lane.maxPayload));
        // A message pays for its refusal, and a call for its reply too.
        uint256 cost = 2 * MESSAGE_BYTES + size;
        if (kind == Bodies.CALL) cost += MESSAGE_BYTES + fuel / REPLY_BYTE_FUEL;
        // Sending a byte costs more than `REPLY_BYTE_FUEL`, so the call's fuel bounds its reply's size too.
        bool isPaid = kind == Bodies.REPLY && fuel <= _permittedFuel();
        require(isPaid || _charge(lane, cost, fuel), OverBudget(destination));

        if (Addresses.isText(msg.sender)) _textSenders[msg.sender] = true;
        bool isRecipient = _permit != 0;
        sequence = _append(destination, isRecipient ? BY_DELIVERY : BY_TRANSACTION, draft);
        if (isRecipient) {
            _permit = 0;
            _sentByRecipient = Hashes.messageId(ledger, destination, sequence);
        }
    }

    /// Takes a cost from the lane's token bucket, if that holds enough.
    function _charge(Lane storage lane, uint256 size, uint256 fuel) private returns (bool) {
        (uint256 bytesPerS, uint256 fuelPerS) = (lane.outboundBudget.bytesPerS, lane.outboundBudget.fuelPerS);
        // Every factor is below 2^64, and time does not fall.
        unchecked {
            uint256 elapsed = block.timestamp - lane.usedAt;
            size += Math.saturatingSub(lane.usedBytes, elapsed * bytesPerS);
            fuel += Math.saturatingSub(lane.usedFuel, elapsed * fuelPerS);
            if (size > Math.max(MIN_BURST_BYTES, bytesPerS * BURST_MS / 1000)) return false;
            if (fuel > Math.max(MIN_BURST_FUEL, fuelPerS * BURST_MS / 1000)) return false;
        }
        (lane.usedBytes, lane.usedFuel, lane.usedAt) = (uint64(size), uint64(fuel), uint64(block.timestamp));
        return true;
    }

    function _draft(bytes calldata to, uint64 expiresMs) private view returns (Draft memory draft) {
        require(to.length > 0 && to.length <= Bodies.MAX_ADDRESS, BadRecipient());
        (draft.expiresMs, draft.from, draft.to) = (expiresMs, abi.encodePacked(msg.sender), to);
    }

    /// The content of a call or a reply, up to its data.
    function _callFields(bytes calldata recipient, Options memory options) private view returns (bytes memory) {
        uint8 hops = uint8(_permit == 0 ? MAX_HOPS : _permittedHops() - 1);
        if (!options.isReply) return abi.encodePacked(Bodies.CALL, options.fuel, hops);
        require(_permit != 0 && keccak256(recipient) == _replyTo, NothingToReplyTo());
        return abi.encodePacked(Bodies.REPLY, uint64(_permit >> 168), options.fuel, hops);
    }

    function _permittedHops() private view returns (uint256) {
        return Math.min(uint8(_permit >> 160), MAX_HOPS);
    }

    function _permittedFuel() private view returns (uint256) {
        return _permit >> 232;
    }

    function _options(bytes[] calldata attributes, uint256 maxFuel) private view returns (Options memory options) {
        bool hasFuel;
        for (uint256 i; i < attributes.length; ++i) {
            bytes calldata attribute = attributes[i];
            bytes4 selector = bytes4(attribute);
            require(supportsAttribute(selector), UnsupportedAttribute(selector));
            bytes calldata value = attribute[4:];
            if (selector == IAttributes.fuel.selector) (options.fuel, hasFuel) = (abi.decode(value, (uint32)), true);
            else if (selector == IAttributes.expires.selector) options.expiresMs = abi.decode(value, (uint64));
            else options.isReply = true;
        }
        if (!hasFuel) {
            uint256 most = options.isReply ? Math.min(maxFuel, _permittedFuel()) : maxFuel;
            options.fuel = uint32(Math.min(DEFAULT_FUEL, most));
        }
        require(options.fuel <= maxFuel, TooMuchFuel(options.fuel, maxFuel));
    }
}

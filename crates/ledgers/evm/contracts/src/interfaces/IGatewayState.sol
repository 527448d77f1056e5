// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "./IErrors.sol";
import {Action, Lane, TreeHead} from "./Types.sol";

/// The gateway's events and views.
///
/// The first seven events are *numbered* from 0 without a gap, and a sealer needs no others. The `Sent` events
/// that a delivery or an action causes come directly before its own event.
interface IGatewayState is IErrors {
    /// The deployer has finished. This is number 0, and every lane is still empty.
    event Started(uint64 number);

    /// A message has taken its number. If it is a transfer, its amount was debited.
    /// @param cause 0 for a transaction's own send, 1 within a delivery, and 2 within an action.
    /// @param body The whole body, of version 2 and era 0. The seed of its salt is the parent block's hash.
    event Sent(uint64 number, uint16 indexed destination, uint64 sequence, uint8 cause, bytes body);

    /// The cursor has moved from `start` to `end`, which may be before the delivery's end.
    /// The last three fields are the three lists of an `Applied` event, encoded as in ledger.md with their counts.
    /// @param root The root of the first `end` messages.
    /// @param delivery The argument of `deliver`, of which every byte was verified.
    /// @param failures The reason 12 marks a reopened message that was skipped, and 9 a refund that went to the
    /// suspense account, as a claim unless its amount is 0. Every message that is not listed took effect.
    event Delivered(
        uint64 number,
        uint16 indexed source,
        uint64 start,
        uint64 end,
        bytes32 root,
        bytes delivery,
        bytes failures,
        bytes replies,
        bytes burned
    );

    /// The lane from `source` has entered `epoch`. The rest of the handover's step is not known to the gateway.
    event Followed(uint64 number, uint16 indexed source, uint64 epoch, bytes certificate, bytes head);

    /// A sealer has logged bytes that the gateway did not read.
    event Noted(uint64 number, address indexed sealer, bytes note);

    /// The lane from `source` takes no delivery or handover until an action ends the stop.
    event LaneStopped(uint64 number, uint16 indexed source);

    /// All of an action's calls have taken effect.
    event Acted(uint64 number, Action action);

    /// For applications: a transfer was credited.
    event TransferReceived(
        uint16 source, uint64 sequence, address indexed to, uint32 asset, uint256 amount, bytes from, bytes memo
    );

    /// For applications: a notice has arrived, or a reply to an account without code.
    event NoticeReceived(uint16 source, uint64 sequence, address indexed to, bytes from, bytes text);

    /// For applications: `destination` has refused the message of `sender` with this number. It comes once.
    event RefusalReceived(uint16 destination, uint64 sequence, address indexed sender, uint8 reason);

    /// The number of the next numbered event. It is 0 until the gateway has started.
    function eventCount() external view returns (uint64);

    /// All zeros for a peer whose lanes were never opened.
    function laneOf(uint16 peer) external view returns (Lane memory);

    /// The heads of the lanes to and from `peer`. They are empty if those were never opened.
    function heads(uint16 peer) external view returns (TreeHead memory outbound, TreeHead memory applied);

    /// The root of the first `size` messages to `destination`.
    function rootAt(uint16 destination, uint64 size) external view returns (bytes32);

    function ledger() external view returns (uint16);

    function rules() external view returns (uint16);

    function minCommittee() external view returns (uint16);

    function lightClient() external view returns (address);

    function escrow() external view returns (address);

    function council() external view returns (address);
}

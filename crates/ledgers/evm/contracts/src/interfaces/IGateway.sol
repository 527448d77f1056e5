// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IGatewayState} from "./IGatewayState.sol";
import {Action} from "./Types.sol";
import {IERC7786GatewaySource} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";

/// The attributes of `sendMessage`. Each is encoded as a call of one of these.
interface IAttributes {
    /// The fuel to grant. The default is 200,000, or the destination's `max_fuel` if that is less.
    function fuel(uint32 amount) external;

    /// The last block time on the destination at which the message may take effect.
    function expires(uint64 timeMs) external;

    /// Makes the message the `Reply` to the call that is being applied. Otherwise it is a `Call`.
    function reply() external;
}

/// The chain's end of all its lanes (docs/reference/evm-contracts.md).
///
/// It is deployed in this order: `LightClient`, `Gateway` (which has no arguments), `Escrow`, `Council`,
/// `ERC1967Proxy(the Gateway, a call of initialize)`, and then calls of `setUp`.
interface IGateway is IERC7786GatewaySource, IGatewayState {
    /// Initializes the proxy. The escrow and the council must name it as their gateway.
    /// @param deployer The account that may call `setUp`.
    function initialize(
        uint16 ledger_,
        uint16 minCommittee_,
        address lightClient_,
        address escrow_,
        address council_,
        address deployer
    ) external;

    /// Makes calls of `IActions` that send nothing. After the last batch the deployer has no power,
    /// and before it nobody else has any.
    function setUp(bytes[] calldata calls, bool isLast) external;

    /// Sends `amount` minor units of the caller's. A token that the escrow created is burned, and needs no
    /// allowance. Any other is locked, and needs one for the escrow.
    /// @param expiresMs The last block time on the destination at which it may take effect, or 0 for any.
    /// @param memo The payment's reference.
    function pay(
        uint16 destination,
        bytes calldata to,
        uint32 asset,
        uint256 amount,
        uint64 expiresMs,
        bytes calldata memo
    ) external returns (uint64 sequence);

    /// Sends a notice.
    function notify(uint16 destination, bytes calldata to, uint64 expiresMs, bytes calldata text)
        external
        returns (uint64 sequence);

    /// Applies a delivery's new messages for as long as the gas lasts. A gap or an applied range changes
    /// nothing, and is no error. Any account without code may call this.
    /// @param delivery A `Delivery` of protocol.md, section 7, with no prefix: an aggregate certificate, a row and a batch.
    /// @param signature The certificate's signature as a `BlsFull`, of 192 bytes.
    /// @return cursor The lane's cursor afterwards.
    function deliver(bytes calldata delivery, bytes calldata signature) external returns (uint64 cursor);

    /// Follows a source's handover, even on a paused lane. One that was followed changes nothing, and is no error.
    /// Anybody may call this.
    /// @param certificate An aggregate `Certificate` of protocol.md, section 5, with no prefix.
    /// @param head The 102 bytes of the next committee's head.
    function follow(bytes calldata certificate, bytes calldata signature, bytes calldata head) external;

    /// Logs each of `notes`. A sealer's account may log 64 in a block.
    function note(bytes[] calldata notes) external;

    /// The version of the gateway's code. Version 1 lacks this function, and cannot check an order's deadline.
    function version() external pure returns (uint16);

    /// For the council: carries out an action that has its votes. That of a limit order must check a deadline first.
    function act(Action calldata action) external;

    /// For the council: stops the lane from `source`.
    function stopLane(uint16 source) external;
}

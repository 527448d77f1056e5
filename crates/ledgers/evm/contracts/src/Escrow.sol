// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Custody} from "./escrow/Custody.sol";
import {Asset, Claim, Exposure} from "./interfaces/Types.sol";
import {Reasons} from "./protocol/Reasons.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

/// The positions, caps and claims of limits.md, "The rules". Every credit passes these checks, so no fault of
/// the light client can exceed a cap. The gateway lets no token re-enter it, and so none can re-enter this.
contract Escrow is Custody {
    using SafeCast for int256;
    using SafeCast for uint256;

    /// A cap that holds only while `generation` is its peer's. So one write returns all to the first cap.
    struct Cap {
        uint96 amount;
        uint32 generation;
    }

    /// The limits for one peer and one asset.
    struct Limits {
        int128 position;
        uint128 suspense;
        Cap own;
        Cap announced;
    }

    struct Peer {
        uint96 firstCap;
        uint32 firstAssets;
        uint32 ownGeneration;
        uint32 announcedGeneration;
        uint40 madeClaims;
        uint24 openClaims;
    }

    uint256 private constant MAX_CLAIMS = 65_536;

    mapping(uint16 peer => Peer) private _peers;
    mapping(uint16 peer => mapping(uint32 asset => Limits)) private _limits;
    mapping(uint16 peer => mapping(uint64 number => Claim)) private _claims;

    constructor(address gateway_) Custody(gateway_) {}

    /// Sets the caps of both directions to their first values.
    function resetCaps(uint16 peer, uint96 firstCap, uint32 firstAssets) external onlyGateway {
        Peer storage it = _peers[peer];
        (it.firstCap, it.firstAssets) = (firstCap, firstAssets);
        ++it.ownGeneration;
        ++it.announcedGeneration;
    }

    function setCap(uint16 peer, uint32 asset, uint96 cap) external onlyGateway {
        _limits[peer][asset].own = Cap({amount: cap, generation: _peers[peer].ownGeneration});
    }

    /// The asset need not be listed yet.
    function setAnnouncedCap(uint16 peer, uint32 asset, uint96 cap) external onlyGateway {
        _limits[peer][asset].announced = Cap({amount: cap, generation: _peers[peer].announcedGeneration});
    }

    function forgetAnnouncedCaps(uint16 peer) external onlyGateway {
        ++_peers[peer].announcedGeneration;
    }

    /// protocol.md, section 6, "Recovery". Caps stay with their ids, and `claimOf` follows the successor.
    function moveAsset(uint32 asset, uint32 successor, uint16 ledgers) external onlyGateway {
        _moveToken(asset, successor);
        for (uint16 peer; peer < ledgers; ++peer) {
            (Limits storage from, Limits storage to) = (_limits[peer][asset], _limits[peer][successor]);
            (to.position, to.suspense, from.position, from.suspense) = (from.position, from.suspense, 0, 0);
        }
    }

    /// Takes the value of a transfer to `peer`. Nothing else lowers a position.
    function debit(uint16 peer, uint32 asset, address from, uint256 amount) external onlyGateway {
        require(_assets[asset].token != address(0) && !_assets[asset].isRetired, UnknownAsset(asset));
        require(amount <= type(uint96).max, AmountTooLarge());
        uint256 room = _room(peer, asset);
        require(amount <= room, OverCap(room));
        _limits[peer][asset].position -= amount.toInt256().toInt128();
        _takeFrom(_assets[asset], from, amount);
    }

    /// Credits a transfer from `peer`. If it returns a reason, nothing has changed.
    function credit(uint16 peer, uint32 asset, address to, uint128 amount) public onlyGateway returns (uint8 reason) {
        Asset storage listed = _assets[asset];
        // protocol.md, section 6, "Recovery": the id may stand for another asset by now.
        if (listed.isRetired) return Reasons.OVER_CAP;
        if (listed.token == address(0)) return Reasons.UNKNOWN_ASSET;
        Limits storage limits = _limits[peer][asset];
        Peer storage source = _peers[peer];
        int256 position = limits.position + int256(uint256(amount));
        // "Cap": no credit takes the position above it.
        if (position > int256(uint256(_current(limits.own, source.ownGeneration, source, asset)))) {
            return Reasons.OVER_CAP;
        }
        reason = _giveTo(listed, to, amount);
        if (reason == Reasons.NONE) limits.position = int128(position);
    }

    /// Credits the refund of `transfer`, or else suspends it. One that is not `isOurs` is always suspended.
    function refund(uint16 peer, uint64 transfer, bool isOurs, uint32 asset, address to, uint128 amount)
        external
        onlyGateway
        returns (uint8 reason)
    {
        // ledger.md, "Messages": only a forged refund can name an unknown asset, or so large an amount.
        if (_assets[_lastSuccessor(asset)].token == address(0) || amount > type(uint96).max) return Reasons.MALFORMED;
        if (isOurs && credit(peer, asset, to, amount) == Reasons.NONE) return Reasons.NONE;
        _suspend(
            peer, Claim({account: to, amount: uint96(amount), asset: asset, transfer: transfer, isFromClosing: false})
        );
        return Reasons.SUSPENDED;
    }

    function claimUnsettled(uint16 peer, uint64 transfer, address account, uint32 asset, uint96 amount)
        external
        onlyGateway
    {
        require(_assets[_lastSuccessor(asset)].token != address(0), UnknownAsset(asset));
        require(!hasTooManyClaims(peer), TooManyClaims(peer));
        _suspend(peer, Claim({account: account, amount: amount, asset: asset, transfer: transfer, isFromClosing: true}));
    }

    /// A pay-out may take the position above the cap, but cannot exceed what is locked.
    function payOut(uint16 peer, uint64 number, uint32 asset, address to, uint96 amount) external onlyGateway {
        Claim memory claim = claimOf(peer, number);
        require(amount > 0 && claim.amount == amount && claim.asset == asset, WrongClaim());
        _close(peer, number);
        _limits[peer][asset].suspense -= amount;
        _limits[peer][asset].position += int128(uint128(amount));
        emit ClaimPaid(peer, number, to);
        uint8 reason = _giveTo(_assets[asset], to, amount);
        require(reason == Reasons.NONE, CannotPayOut(reason));
    }

    function dismiss(uint16 peer, uint64 start, uint64 end) external onlyGateway {
        require(start < end && end <= _peers[peer].madeClaims, WrongClaim());
        for (uint64 number = start; number < end; ++number) {
            Claim memory claim = claimOf(peer, number);
            if (claim.amount == 0) continue;
            // protocol.md, rule 8.7. The value of a forged refund stays in suspense.
            if (claim.isFromClosing) _limits[peer][claim.asset].suspense -= claim.amount;
            _close(peer, number);
            emit ClaimDismissed(peer, number);
        }
    }

    function exposure(uint16 peer, uint32 asset) external view returns (Exposure memory) {
        Limits storage limits = _limits[peer][asset];
        return Exposure({
            position: limits.position,
            cap: capOf(peer, asset),
            suspense: limits.suspense,
            announcedCap: _announcedCap(peer, asset),
            room: _assets[asset].isRetired ? 0 : _room(peer, asset)
        });
    }

    function claimOf(uint16 peer, uint64 number) public view returns (Claim memory claim) {
        claim = _claims[peer][number];
        claim.asset = _lastSuccessor(claim.asset);
    }

    function claimCounts(uint16 peer) external view returns (uint64, uint64) {
        return (_peers[peer].madeClaims, _peers[peer].openClaims);
    }

    function hasTooManyClaims(uint16 peer) public view returns (bool) {
        return _peers[peer].openClaims >= MAX_CLAIMS;
    }

    function capOf(uint16 peer, uint32 asset) public view returns (uint96) {
        if (_assets[asset].isRetired) return 0;
        return _current(_limits[peer][asset].own, _peers[peer].ownGeneration, _peers[peer], asset);
    }

    function _suspend(uint16 peer, Claim memory claim) private {
        if (claim.amount == 0) return;
        claim.asset = _lastSuccessor(claim.asset);
        _limits[peer][claim.asset].suspense += claim.amount;
        uint64 number = _peers[peer].madeClaims++;
        ++_peers[peer].openClaims;
        _claims[peer][number] = claim;
        emit ClaimMade(peer, number, claim.account, claim.asset, claim.amount);
    }

    function _close(uint16 peer, uint64 number) private {
        delete _claims[peer][number];
        --_peers[peer].openClaims;
    }

    /// "Room": a suspended refund has come back too, although it is not part of the position.
    function _room(uint16 peer, uint32 asset) private view returns (uint256) {
        Limits storage limits = _limits[peer][asset];
        int256 room = (uint256(_announcedCap(peer, asset)) + limits.suspense).toInt256() + limits.position;
        return room > 0 ? room.toUint256() : 0;
    }

    function _announcedCap(uint16 peer, uint32 asset) private view returns (uint96) {
        return _current(_limits[peer][asset].announced, _peers[peer].announcedGeneration, _peers[peer], asset);
    }

    function _current(Cap storage cap, uint32 generation, Peer storage peer, uint32 asset)
        private
        view
        returns (uint96)
    {
        if (cap.generation == generation) return cap.amount;
        return asset < peer.firstAssets ? peer.firstCap : 0;
    }
}

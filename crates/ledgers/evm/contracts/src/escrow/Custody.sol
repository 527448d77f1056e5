// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Token} from "../Token.sol";
import {IEscrow} from "../interfaces/IEscrow.sol";
import {Asset, Listing} from "../interfaces/Types.sol";
import {Reasons} from "../protocol/Reasons.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";

// The gas in which an existing token must make a transfer, and tell the escrow's balance before and after it.
uint256 constant TOKEN_GAS = 200_000;
// What the escrow must have left so that the token gets all of that (EIP-150).
uint256 constant RELEASE_GAS = TOKEN_GAS + 10_000;

/// The escrow's tokens: it lists them, and burns and mints or locks and releases them.
/// An existing token is not trusted, and can harm only its own asset.
abstract contract Custody is IEscrow {
    using SafeERC20 for IERC20;

    address public immutable gateway;

    mapping(uint32 asset => Asset) internal _assets;
    mapping(address token => bool) private _isListed;

    modifier onlyGateway() {
        require(msg.sender == gateway, Unauthorized(msg.sender));
        _;
    }

    constructor(address gateway_) {
        gateway = gateway_;
    }

    function listAsset(Listing calldata it) external onlyGateway {
        // Two assets with one token could each release what the other has locked.
        require(_isUnused(it.asset) && !_isListed[it.token], AlreadyListed());
        require(it.isHome || it.openingLocked == 0, InvalidArgument());
        address token = it.token;
        if (token == address(0)) {
            require(it.unit == 1, InvalidArgument());
            token = address(new Token(it.name, it.symbol, it.decimals));
        } else {
            require(it.isHome && it.unit > 0 && token.code.length > 0, InvalidArgument());
            (uint256 held, uint256 needed) = _backing(it);
            require(held >= needed, Unbacked(held, needed));
        }
        _isListed[token] = true;
        _assets[it.asset] = Asset({
            token: token,
            isMinted: token != it.token,
            isHome: it.isHome,
            isRetired: false,
            successor: 0,
            unit: it.unit,
            locked: it.openingLocked
        });
        emit Listed(it.asset, token);
    }

    function retireAsset(uint32 asset) external onlyGateway {
        require(_assets[asset].token != address(0), UnknownAsset(asset));
        _assets[asset].isRetired = true;
        emit Retired(asset);
    }

    /// Takes from `payer` whatever an existing token lacks to back its opening balances.
    function takeBacking(Listing calldata it, address payer) external onlyGateway {
        (uint256 held, uint256 needed) = _backing(it);
        if (held < needed) IERC20(it.token).safeTransferFrom(payer, address(this), needed - held);
    }

    function mintOpening(uint32 asset, address[] calldata holders, uint128 amount) external onlyGateway {
        require(_assets[asset].isMinted, UnknownAsset(asset));
        Token token = Token(_assets[asset].token);
        for (uint256 i; i < holders.length; ++i) {
            token.mint(holders[i], amount);
        }
    }

    /// For the escrow itself. This is a call of its own, so that a token which fails after it has moved the
    /// value moves nothing, and so that its return data is paid for from its own gas.
    function release(IERC20 token, address to, uint256 units) external {
        require(msg.sender == address(this), Unauthorized(msg.sender));
        uint256 held = _held(token);
        token.safeTransfer(to, units);
        require(_held(token) + units == held, InexactTransfer());
    }

    function assetOf(uint32 asset) external view returns (Asset memory) {
        return _assets[asset];
    }

    /// Lists a retired asset's token, with what it has locked, under its successor.
    function _moveToken(uint32 asset, uint32 successor) internal {
        Asset memory moved = _assets[asset];
        require(moved.isRetired && moved.token != address(0) && successor > asset, InvalidArgument());
        require(_isUnused(successor), AlreadyListed());
        moved.isRetired = false;
        _assets[successor] = moved;
        Asset storage retired = _assets[asset];
        (retired.token, retired.locked, retired.successor) = (address(0), 0, successor);
        emit Listed(successor, moved.token);
    }

    /// The id that has the token of `asset` now. A successor's id is greater, so this ends.
    function _lastSuccessor(uint32 asset) internal view returns (uint32) {
        while (_assets[asset].successor != 0) asset = _assets[asset].successor;
        return asset;
    }

    /// Takes value that leaves the chain.
    function _takeFrom(Asset storage asset, address from, uint256 amount) internal {
        if (asset.isHome) asset.locked += amount;
        if (asset.isMinted) return Token(asset.token).burn(from, amount);
        (IERC20 token, uint256 units) = (IERC20(asset.token), amount * asset.unit);
        uint256 held = _held(token);
        token.safeTransferFrom(from, address(this), units);
        require(_held(token) == held + units, InexactTransfer());
    }

    /// Gives out value that arrives, which is below 2^128. If it returns a reason, nothing has changed.
    function _giveTo(Asset storage asset, address to, uint256 amount) internal returns (uint8 reason) {
        (address token, bool isMinted, bool isHome) = (asset.token, asset.isMinted, asset.isHome);
        // Nobody could ever move the value on from these.
        if (to == address(0) || to == address(this) || to == gateway || to == token) return Reasons.WRONG_RECIPIENT;
        // limits.md, "Locked": a home releases no more than it has locked.
        if (isHome && amount > asset.locked) return Reasons.OVER_LOCKED;
        if (isMinted) {
            Token(token).mint(to, amount);
        } else {
            uint256 units = amount * asset.unit;
            // Whoever chooses the gas must not be able to choose the outcome.
            require(gasleft() >= RELEASE_GAS, TooLittleGas());
            try this.release{gas: TOKEN_GAS}(IERC20(token), to, units) {}
            catch {
                return Reasons.DECLINED;
            }
        }
        if (isHome) asset.locked -= amount;
        return Reasons.NONE;
    }

    function _isUnused(uint32 asset) private view returns (bool) {
        return _assets[asset].token == address(0) && !_assets[asset].isRetired;
    }

    function _backing(Listing calldata it) private view returns (uint256 held, uint256 needed) {
        return (_held(IERC20(it.token)), uint256(it.openingLocked) * it.unit);
    }

    function _held(IERC20 token) private view returns (uint256) {
        return token.balanceOf(address(this));
    }
}

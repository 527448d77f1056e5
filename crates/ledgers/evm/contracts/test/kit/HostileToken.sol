// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

enum Trick {
    None,
    ReturnsNothing,
    Reenters,
    Reverts,
    MovesAndReturnsFalse,
    MovesNothing,
    TakesFee,
    BurnsGas,
    RevertsAtLength
}

/// An ERC-20 whose transfers misbehave as they are told to.
contract HostileToken is ERC20("Hostile", "BAD") {
    Trick private _trick;
    address private _target;
    bytes private _input;
    /// The selector of the error with which its last re-entry failed.
    bytes4 public reentryError;

    function mint(address to, uint256 amount) external {
        _mint(to, amount);
    }

    function setTrick(Trick trick) external {
        _trick = trick;
    }

    function reenter(address target, bytes memory input) external {
        (_trick, _target, _input, reentryError) = (Trick.Reenters, target, input, 0);
    }

    function transfer(address to, uint256 amount) public override returns (bool) {
        return _move(msg.sender, to, amount);
    }

    function transferFrom(address from, address to, uint256 amount) public override returns (bool) {
        _spendAllowance(from, msg.sender, amount);
        return _move(from, to, amount);
    }

    function _move(address from, address to, uint256 amount) private returns (bool) {
        if (_trick != Trick.MovesNothing) _transfer(from, to, amount);
        require(_trick != Trick.Reverts);
        if (_trick == Trick.TakesFee) _burn(msg.sender, 1);
        if (_trick == Trick.ReturnsNothing) assembly { stop() }
        if (_trick == Trick.BurnsGas) assembly { invalid() }
        if (_trick == Trick.RevertsAtLength) assembly { revert(0, 200000) }
        if (_trick == Trick.Reenters) {
            (bool ok, bytes memory output) = _target.call(_input);
            if (!ok) reentryError = bytes4(output);
        }
        return _trick != Trick.MovesAndReturnsFalse;
    }
}

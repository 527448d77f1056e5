// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IActions} from "../src/interfaces/IActions.sol";
import {IErrors} from "../src/interfaces/IErrors.sol";
import {Reasons} from "../src/protocol/Reasons.sol";
import {Fixture} from "./kit/Fixture.sol";
import {Make, REMOTE} from "./kit/Make.sol";
import {assertEq, vm} from "./kit/Test.sol";

/// Recipients of 20 bytes that could be text.
contract TextAddressesTest is Fixture {
    address private constant IBAN = address(bytes20("AT611904300234573201"));

    function test_text_of_20_bytes_is_refused_and_refunded() public {
        bytes20[6] memory texts = [
            bytes20(IBAN),
            "00000000000000000007",
            "BE68 5390 0754 7034 ",
            "NL91ABNA0417164300\r\n",
            unicode"Müller & Söhne Gbr",
            unicode"東京銀行口座17"
        ];
        for (uint256 i; i < texts.length; ++i) {
            address to = address(texts[i]);
            expectRefused(Make.transfer(to, MINTED, 7), Reasons.UNKNOWN_RECIPIENT, Make.value(MINTED, 7));
            expectRefused(Make.notice(to, "a"), Reasons.UNKNOWN_RECIPIENT, "");
            expectRefused(Make.callTo(to, 1000, 4, ""), Reasons.WRONG_RECIPIENT, "");
        }
        assertEq(minted.totalSupply(), OPENING);
    }

    function test_an_address_with_one_byte_that_no_text_has_is_paid() public {
        uint8[6] memory units = [0x00, 0x1f, 0x7f, 0x80, 0xc2, 0xff];
        for (uint256 i; i < 20 * units.length; ++i) {
            bytes memory text = abi.encodePacked(IBAN);
            text[i % 20] = bytes1(units[i / 20]);
            expectApplied(Make.transfer(address(bytes20(text)), MINTED, 1));
        }
    }

    function test_an_account_that_looks_like_text_is_paid_once_it_has_sent_a_message() public {
        notifyFrom(IBAN);
        expectApplied(Make.transfer(IBAN, MINTED, 7));
        assertEq(minted.balanceOf(IBAN), 7);
    }

    function test_a_contract_that_looks_like_text_is_paid() public {
        vm.etch(IBAN, hex"00");
        expectApplied(Make.transfer(IBAN, MINTED, 7));
        assertEq(minted.balanceOf(IBAN), 7);
    }

    /// The account may have sent its message before the gateway kept a record of such senders.
    function test_a_refund_and_a_reply_reach_any_address() public {
        pay(MINTED, 5);
        expectApplied(Make.message(IBAN, Make.refusal(0, logs.rootAt(1), 2, Make.value(MINTED, 5))));
        assertEq(minted.balanceOf(IBAN), 5);
        expectApplied(Make.message(IBAN, abi.encodePacked(hex"04", uint64(0), uint32(0), uint8(0))));
    }

    function test_a_claim_is_paid_to_text_only_if_that_is_its_own_account() public {
        pay(MINTED, 5);
        bytes memory suspended = Make.refusal(0, keccak256("another lane"), 2, Make.value(MINTED, 5));
        expectUnanswered(Make.message(ALICE, suspended), Reasons.SUSPENDED);
        expectUnanswered(Make.message(IBAN, suspended), Reasons.SUSPENDED);
        expectNoAction(abi.encodeCall(IActions.payOut, (PEER, 0, MINTED, IBAN, 5)), IErrors.CannotPayOut.selector);
        act(abi.encodeCall(IActions.payOut, (PEER, 1, MINTED, IBAN, 5)));
        assertEq(minted.balanceOf(IBAN), 5);
    }

    function notifyFrom(address account) private logged {
        actAs(account);
        gateway.notify(PEER, REMOTE, 0, "");
    }
}

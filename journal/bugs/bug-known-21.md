# known-21: after an outage, honest calls were refused as if their contract had trapped

**How it showed.** The project's own journal admitted it. A backlog of calls is applied faster than the budget that admitted it, so a contract that passes each call on exceeds its sponsor's share. The receipts then said `Trapped`.

**Cause.** A full lane or share had the same reason as a fault of the contract, so a sender could not know that the call would succeed later.

**Fix.** Such a call is now refused as `SendOverLimit`, has no effect, and may be sent again. It does not wait, because one contract's share would then hold up its whole lane.
We did not have the source prepay the send, since the source does not know which third ledger a contract will call, and a captured source would pay nothing.

**Tests.** `a_captured_ledger_cannot_flood_the_lane_between_two_others_through_a_contract` and `a_captured_ledger_cannot_fill_anothers_disk_with_replies_that_it_never_acknowledges`, which expected `Trapped` before.

**Cost.** The call is still refused, and its sender must send it again. The reason 13 is new in refusals and receipts. An earlier release reads such a refusal as malformed, so all ledgers must be upgraded together.

# known-22: a transfer that a connector refused held locked value for its step

**How it showed.** The project's own documents admitted it, and a test recorded it. A captured ledger sent an asset's home a transfer of all that was locked, to nobody. An honest transfer in the same step was then refused as `OverCap`.

**Cause.** The agent must plan a step as if the connector accepted every effect, so the doomed transfer counted against the locked amount.

**Fix.** The agent now ends a lane's part of a step before the first message that fits the limits at the step's start, but not after the step's earlier credits. The lanes take turns in being counted first, so a captured ledger cannot keep another waiting.

While moving that code we found a second bug by reading. A limit order that waited behind another submission, such as a handover, shared its step, and was executed without its pay-out being given to the connector. The claim would have been settled, and nobody paid.
An order now waits for a step of its own.

**Tests.** `a_transfer_that_the_connector_refuses_costs_no_other_its_room_or_its_turn`, which replaces the test that recorded the bug, and `a_limit_order_shares_its_step_with_nothing`.
On real processes, `a_refused_transfer_takes_no_room_under_the_cap_and_one_over_the_cap_is_refunded` replaces another test that expected the bug.

**Cost.** The agent parses each message once more. A lane near its cap or the locked amount may take more steps. Neither was measured. No format changed.

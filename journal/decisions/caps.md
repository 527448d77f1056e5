# Caps, and no held transfers

**Summary.** A destination sets a cap on what each source can credit to it in each asset. A transfer over the cap fails and is
refunded, and a refund over the cap goes to a suspense account. This replaced held transfers and a rate limit on value, which
three accounts could use to pause whole lanes.

This replaces most of [limits.md](limits.md). The rules are in [docs/limits.md](../../docs/operating/limits.md).

**The problem.** A source did not know its destination's cap, a transfer over the cap was held, and a full held list paused the lane. So three
accounts that sent one sum round three ledgers until the caps were full, and then 10,000 transfers of nothing, paused three lanes for every asset.
The rate of value hurt honest users too. One account could send a sixteenth of it in 150 s, and the rest was rejected for good.

Two tests show these. Both were run first on `68bfe55`:

| test | on `68bfe55` | now |
| --- | --- | --- |
| `three_accounts_that_fill_the_caps_pause_no_lane_and_stop_no_other_asset` | the lane is paused with `HeldListFull` | no lane pauses, and another asset is delivered on all three |
| `a_payroll_of_large_sums_is_paid_in_full_up_to_the_default_cap` | the second of 100 payments of 10¹⁰ is rejected as `RateLimited` | all are paid |

## The choice

A transfer over a cap is refused and refunded, as IBC's rate-limit middleware does. The destination then keeps nothing for a message, so there is
no list to fill. The other options below were rejected on the argument given, and were not built.

- *Keep the held list, and refuse once it is full.* That removes the pause, but keeps release, cancelling, discarding, review after a freeze, and a
  second receipt in every proof, for transfers that an honest source no longer sends.
- *Keep a rate of value beside the cap.* It must be shared among senders, and every rule for that is exhausted by enough accounts. We gave up
  what it bought: a captured ledger needed half an hour to reach the default cap, and can now take it at once.

## Refunds

A refund cannot be refused back, and cannot pass the cap, or a captured ledger would mint as refunds. So its value goes to a suspense account.

- *One sum for each source and asset*, and not a list of claims. A captured ledger can forge refunds without end, so a list needs a bound and a rule
  for when it is full, which is the held list again. The claim is the sender's outcome proof. The cost is that the ledger cannot stop governors from paying one claim twice.
- *A suspended refund is a refusal*, with the reason `Suspended` and no refund of its own. Entries, receipts and proofs need no third outcome.
- *A pay-out raises the position.* Suppose that a ledger sends 100, the refund is suspended, and it is paid out. Without this rule the position stays at
  -100 although the other ledger kept nothing, and that ledger could mint 100 more than the cap.
- A refund that would overflow a balance used to credit what fitted and drop the rest. It now goes to suspense, so no value is dropped.

## Room needs no counter

The source's room is the cap, less what it sent and was not refunded, plus the transfers that it credited. That equals the announced cap plus the source's own
position and suspense account for that ledger, so the only new state is the announced cap. Value on its way counts against the room in one direction and is
not yet added in the other, so a delay only makes the source more careful. `whatever_users_send_and_however_late_it_arrives_honest_ledgers_never_meet_a_cap`
checks this, and that at rest the room is exactly what the cap leaves.

A transaction beyond the room is rejected for good, and is not told to try later. Room returns only when value flows back or governors act, so there is no time to name.

## On real processes

`captured-ledger.toml`, scaled to 3 ledgers, 7 validators and 1,000 messages a second, in the dev profile on an overloaded machine, with one seed:

| | stopped by a limit | highest position, under a cap of 10¹² | audit |
| --- | --- | --- | --- |
| the commit before | 2,488 held | 2.06 × 10¹¹ | clean |
| with caps | 1,336 refused or suspended | 9.96 × 10¹¹ | clean |

The higher position is the price of having no rate. Both runs passed. An earlier run with caps and the same seed had the same clean audit, but failed: its p99 was
354 ms against 300, and the `frame` attacker never got a certificate to use. We did not find the cause of the latter.

## Deleted

The held list and its release at the end of each block, `Resolved` entries with their index, lookup and HTTP route, `Cancel` and `Discard`, the pauses
`held_list_full` and `review`, the token bucket on value, and the source's windows and shares by account. Shipped Rust fell from 40,109 lines to 39,479.

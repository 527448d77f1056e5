# Queued calls delayed a drain, and calls and certificates delayed a restart (users-9, users-10, load-3)

An independent review of what users can send found the first two, and a check from outside under load the third. The times after the fixes are from development builds, at load averages of 70 to 100.

## users-9: calls that queued in an outage delayed payments

**How it showed.** Five accounts called a costly contract within their budgets, during 240 s without a relayer. A payment after the heal took 18.5 s.

**Cause.** A lane could queue 2,048 s of its fuel budget, and order is strict. A leader also gave nearly all of a block's fuel to the lane with the lowest number.

**Fix.** A lane queues 64 s of a fuel budget up to the default one, and 320 s of what governors grant beyond it. Only further calls then wait. Replies are exempt, because their calls have paid for them.
An agent returns such a call as `try_later`, since it would hold up the payments behind it. A leader gives each lane its max-min fair share of a block's fuel. Five full lanes now drained in 4.9 s, after an outage of 120 s in which they had reached the bound.

**Why the bound has two parts.** A source sees only the fuel that a call grants, so it cannot tell honest calls from costly ones. The busiest lane of `outage.toml` queues 2,630 million, and five such lanes of costly calls take 20 s or more.
So no one figure both admits that scenario and keeps the promise against hostile users. The default budget keeps the promise. The scenario's governors grant 17.5 million a second, which queues 3,550 million.

**Tests.** `an_outage_queues_only_seconds_of_fuel_and_payments_still_leave` and `a_budget_of_four_times_the_calls_of_the_full_load_queues_ten_minutes_of_them` in the state's tests,
`lanes_with_costly_calls_share_a_blocks_fuel_equally` in the mempool, and `calls_that_queued_in_an_outage_do_not_delay_a_payment_after_the_heal` on real processes. `outage.toml` [had none of its load refused](../measurements/cost-of-the-fixes.md#the-long-outage).

**Cost.** Execution has changed. In an outage, hostile users can have honest calls told to try later after a minute, and a contract's own call is then refused as `SendOverLimit`. With the default budget, the full load's calls reach the bound after two to four minutes.
Governors who raise a fuel budget let costly calls delay a drain again, by 1.5 to 3 ns for each unit that may queue.

**What was rejected.** A destination could refuse calls once a backlog has burned too much, but that would fail honest calls for good, as in [known-21](bug-known-21.md).

## users-10 and load-3: a restart replayed minutes of fuel and of signatures

**How it showed.** After 240 s of those calls, a restart of four replicas took 23.5 s, and 65 s of processor time. With 40 validators and only 100 payments a second, it took each replica 11 to 13 s of processor time.

**Cause.** The schedule of snapshots counted items, messages and bytes as work, so a lightly loaded ledger took none for 10,000 blocks.

**Fix.** It also counts one for each 2,000 fuel that calls burn or deployments cost, and six for each signature of a certificate. Both follow from the blocks alone, so all replicas still take the same snapshots.
The first restart now took 1.3 s, and 1.1 s of processor time.

**Tests.** The three tests `a_restart_…` in the state's `snapshots`, `calls_that_were_applied_long_ago_do_not_delay_a_ledgers_restart`, and `testing/regressions/load/quiet-restart.py`.

**Cost.** A lightly loaded ledger now takes a snapshot as often as a busy one, every 20 s, where it took one every seven minutes. Snapshots are still at least 20 s apart, so a crash just after a drain replays that drain once.

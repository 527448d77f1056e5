# Review: the shorter send, and a step in one round trip

A model that had not written them read [the shorter send](../decisions/sql-shorter-send.md) and [the step in one round trip](../decisions/one-round-trip.md), as of `01cbc6fd`.
**It found no loss, double payment or wrong answer. Nothing was run**, apart from hashing the released functions.

## What held

| sought | why it fails |
| --- | --- |
| An upgrade leaves `ledger.pay` calling a missing `has_installed_debit()`. | Only `example/pay.sql` writes that call, and it runs only after `example/021_tables.sql`, which stops the upgrade if `debit` was changed. Schemas 6 and 19 have no such function. From 21, `ledger.pay` stays as it is. Both hashes in `example/debit.sql` match the releases. |
| The short way debits a repeat, or passes a changed `debit`. | A repeat has no asset. A renamed, dropped or edited `debit` has another definition, which means the long way. |
| A set overdraws, or deadlocks. | Its statement locks totals in the loop's order, and each uncovered row is summed under its lock. A failure releases all before the set is bisected. |
| The second copy is read before the commit. | Both statements are prepared, so each is sent at its first poll, and each is a transaction of its own. |
| A step is shown too early. | The watermark names only a step of the journal. A later commit stays hidden. |
| A commit that was queued behind the watermark runs after its agent has left. | It checks the lease, and otherwise equals a commit whose reply was lost. |
| Without the poll, a fenced agent or an old primary goes on. | `has_lease` asks the same server for the same lease, and for the step too. Each commit still locks the lease. |
| One lane starves another. | Each keeps its own limits and cursor. |

## Finds

The first two are fixed. Both short ways are taken only while `ledger_private.debit` is as it was installed, and the total is written first again. `edges/debits.rs` has their tests.

- **A check in the example's `ledger_private.debit` misses most payments** of an account without a rate limit. That is so since schema 21, although the upgrade to it tells the owner to make such changes again in the new function. A set of many senders now calls it only for an uncovered total, and with an amount of 0.
- **`debit_one` writes the entry before the total, and a set writes it after.** The example has no trigger. An owner's trigger on `entries` would see a single payment's total without its debit, and one that locks a row could deadlock with a set. Schema 21 wrote the total first in both.
- A step's measured time now includes the rest of the last watermark's write, so a slow standby can shrink steps a little more.

## The tests

- `6ceaf75e` is sound. The first version made eight sends in one statement, which `pay` refuses. The sends, their order and every expectation are the same. The test of prepared and nested transactions covers a scan that resumes within one transaction.
- `e07f9514` is **less strict**: it drops the case of a changed `ledger_private.debit`, with the rule that it tested. That case was wrong, since it expected what schema 21 did not do. The case that remains has one sender in place of two, which does not matter to a function that is kept whole.
- No new test waits for a time or races, so a slow machine should fail none.
- No test asserts that a changed `debit` stops an upgrade from 20, or that a failed watermark ends the agent's session. The lanes' test would pass if a left-out lane lost its cursor, which is only a hint.

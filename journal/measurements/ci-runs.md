# The full runs of CI in the round for bugs

Every run is listed, with each failure and its cause. All were on 32 cores.

| run | commit | minutes | failures | cause |
| --- | --- | --- | --- | --- |
| before the round | `09cb78e1` | 21, until its failed stage | `archive/kills.py`, in its set-up | [anvil was stopped in mid-block](../bugs/a-local-chain-was-saved-in-mid-block.md). That bug was forced, and that it was this failure is inferred. The panic in the log was [a planted bug's](../bugs/a-planted-panic-looked-like-a-failure.md). |
| 1 | `647d65c0` | 31.7, with the libraries already built | `displaced::a_statement_gets_the_outcomes_of_the_payments_that_were_applied_around_a_forgery` | A stale expectation after `280f2d62`, since which a statement's `message` has no digest. Only the destination can tell that such an id is not ambiguous, and the test had stopped it. The test now proves by `exact_message`, which is the id that it had used before. We first suspected the backfill of gaps. |
| 2 | `e908dc64` | not recorded here | `forked_ledger::validators_sign_nothing_on_a_forked_ledgers_second_branch_and_a_relayer_that_returns_freezes_it`, and `archive/recovered_sends.py source` | The first pays on a restarted ledger while the validators are paused, which [the fix for dates before an outage](../bugs/a-payment-is-dated-before-an-outage.md) no longer allowed. That fix is undone. The second took the time at which a payment reached a replica for that of its block, and they differed by 1 ms. It now reads the block's. |

Run 1 was the first in which a node's panic fails its test, and no node panicked.

## Failures outside a full run

- Merges made three cycles between modules in one hour, and `module_cycles` would have failed each time. The lints do not run that test.
- `a_ledger_that_has_pruned_survives_damage_on_three_replicas_as_do_the_other_roles` failed once among nine tests on four busy cores. Its network got 0.55 of a core, and with a retention of 6 s the audit found a block pruned before it had read it. In CI it runs in a quiet stage, on 4.7 cores.
- `a_message_behind_others_is_told_how_many_and_how_long`, which a review thought likely to fail, passed 20 of 20 runs at a load average of 350.

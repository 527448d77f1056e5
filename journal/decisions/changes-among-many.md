# A change of committee among 100 validators

**Summary.** Each process verifies each signature of a change once. That removes the work that grew with ledgers times
validators, but `changes.toml` had not passed when this was written.

## The problem

Every source shows the same change to every validator, which verified its proofs of possession and its approvals again each time,
at a pairing each. A relayer searched for the invalid votes of the same validators at each source's handover. With 24 ledgers and
100 validators, that took the processors from all lanes for up to ten seconds. The floor is one pairing for each new key and each
aggregate, in each process.

## The changes

- A process remembers, in a bounded table, the proofs of possession, changes and handovers that it has verified. The table is
  behind the functions that verify, so no caller can skip a check. Passing verified types from task to task would have changed
  every path on which a change travels.
- A relayer shares the validators whose votes were invalid among all sources' handovers.
- Members poll each other less often while they agree.
- With no `checkpoint_ms`, the interval is ledgers times validators over ten, between 40 and 250 ms. A round's work is proportional
  to that product.

## Figures

Shortened copies of `changes.toml`, on at most 20 cores of a busy machine, in a build without link-time optimisation. The scenario
is meant for 32 cores, and asks for a p99 of 2 s and a worst case of 3 s. Every run:

| | p99 | worst | agreement |
| --- | --- | --- | --- |
| Two runs that got about 8 cores | collapsed | | up to 42 s |
| About 17 cores | 4.7 s | 5.9 s | 4.4 to 4.7 s |
| Beside a whole test suite | 9.1 s | 9.9 s | 5.4 to 7.2 s |

The processors were saturated during each change. Validators went from 2.5 to 6 cores while they agreed.

## What is left

- Every member asks every other during an agreement, which is 9,900 connections among 100.
- A relayer aggregates handover votes in the task that schedules that source's deliveries.
- A relayer restarts all its tasks when a ledger joins.

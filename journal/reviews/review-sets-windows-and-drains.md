# Review: sets, windows and drains

A check of the changes after `5a7d5a61`, by a reader who wrote none of them. Rules 2 have [their own](rules-2-from-outside.md).
It found no loss, double payment, leak or stopped lane. One narrow way to leave a lost payment undebited was found by reading, and several changed checks are weaker.

The runs used a debug build of `c453ee73` and four or seven validators, on ten cores of a machine with a load average of 110 to 310. They say nothing about speed, or about the full size.

## Runs

The scripts are in `testing/regressions`, and the verdicts in [the list of promises](../../testing/promises.md).

| script | what happened | result |
| --- | --- | --- |
| `database/sets_under_faults.py 45 1` | Nine clients of three databases repeated parts of each other's sets, at two isolation levels and with rollbacks. Owners pruned and packed keys all the time. 9 databases, 5 agents and 4 relayers were killed. | 184,206 sends, and 62,204 repeated rows before a last repeat of all. Each key had one id, each listener saw each outcome and effect once, and every balance was right. No deadlock. |
| `governors/queues_through_outages.py`, with and without `window` | Five lanes filled a share of 1 MiB or a window that always binds, from and to both kinds of ledger. All sources and the relayer were killed, and the destination again 3 s after its return. | Each lane stopped within one notice of its bound, stayed shut through the crash, and opened by itself. Other lanes went on. The books matched 6,207 and 3,654 recorded transfers. |
| `governors/forgery_during_a_drain.py` | A replica and the only honest relayer were killed during a drain of 459,200 messages, and five of seven keys forged. | All six lanes froze within 2.4 s of the forger's start, the draining one at 73,728. Three to five guilty validators were named for each source, and no honest one. No forgery was applied on the draining lane itself. |
| `database/exported_sets.py` | Twelve payments with only two different terms became claims. Six waited in the backup. The agent was killed after the reconciliation, and the statement was given twice. | No value was made or lost, and nothing was exported twice. |
| statements by hand | Null, duplicate and foreign rows, odd arrays, 40,000 overdrafts in one set, a database that queues beyond its window, and a full lane whose reverse lane is paused. | All right. A failed row costs about 0.35 ms, six times a paid one, and that grows linearly. |

**Runs that failed.**
- The first run of `sets_under_faults.py` took the errors that a single `pay` must raise for unexpected ones, and found nothing else in 99,591 sends. The script now compares each with its row.
- `governors/forgery_and_recovery.py` was ended after 170 s, and has no verdict. The lanes froze, the evidence was right, and two of three ledgers had adopted.
  It kills or pauses a node every two seconds, and commands were told "too few replicas answer" six times, about london for 25 s on end. Slow restarts on the busy machine would explain that, but it was not shown.

## Found by reading, and not played

- **An exported statement can leave a payment undebited.** For a database, every exported line has `may_be_waiting`. Suppose that a send waits in the backup, that the destination has applied and pruned it, and that a claim has the same sender, payee and amount.
  The agent then takes the waiting send for the claim, and nobody is debited for the claim. It takes restores of both ledgers and a flood beyond the archive. `reconcile` calls its list incomplete, and `positions` should show the difference. The manual now says to add those lines.
- **An asset with a very long name gets no successor** if its name is taken, since the plan shortens the name and `successors` matches by prefix. Its balances stay closed, as all did before.
- **A database's books do not follow a renamed successor.** Only its positions and claims move.

## Suspicions that were wrong

- A crash cannot leave an archive with an empty last segment, and so repeat records, since a segment is named only once it is synced.
- The gate's version that a session's plan keeps cannot go stale. Listing lost payments writes a new version, and a standby fails a send before it plans that statement.
- A parsed credit passes the same checks as a body, and any failure falls back to the body. Every operator that changes a global, a table or a segment keeps a module's instances from being reused.
- `ReadLanes` authorizes each lane that it names, and the compact stream has no bodies.

## Changed checks

Those not listed here are as strict as before, or stricter.

| check | how it is weaker |
| --- | --- |
| `hostile_backlogs.rs`, the lanes into a database | The bound on the backlog rose from 131,072 messages to 393,216 and 4 s of work, with the windows. Its deadline is unchanged. |
| `load/database-drain.py` | It orders the old budget and a window that always binds. By default a database now queues, and no test holds its drain to 10 s. |
| The state's, the replicas' and the nemesis tests, `crowds.rs`, the large notices of `hostile_backlogs.rs`, and the checker's plays | Their limits and workloads are the same, but they pin the old budget, which is a third of the default. Two of them failed at the default: a Byzantine leader's waste of disk grows with the budget. |
| The relayer's `a_grant_that_a_later_one_overtook...` | Its last assertion is reversed, with the rule. Leases that follow upload times replace that rule, and have a test. |
| `a_relayer_gains_no_time...` | It no longer asks that the hoarder's own claims are granted. What protects the honest relayer is kept. |
| `accountability`, `trusted_core` and `captured_ledger` | They run only under rules 2, although every upgraded network begins under rules 1. |
| `agent/evidence.rs` | It compares the ids of evidence, and no longer whole values. |
| `databases.rs`, the tampered tables | It unpacks `received_batches` first, so nothing tampers with the table that now holds the credits. |
| `checker/chaos/check.py` | A header from a proof file has no rows, and no longer counts towards the checks of lanes. |
| `forked_ledger.rs` (three tests), `replaced_forgery.rs`, `forged_acknowledgement.rs` | The destination is cut off from the source. That keeps them as strict about relayers, but none now has the audit race a relayer. |
| `batch_that_also_notifies.py`, `batch_beside_an_expansion.py`, `legacy_strings.py` | They showed that a batch of `ledger.pay` needs no declaration. That promise is withdrawn, with an upgrade step. |

The `privacy` test does not try the new options of `Checkpoints`. The step size's own test halved a factor of 16 only three times, and failed. It now does so four times.

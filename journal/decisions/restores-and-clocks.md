# Asking the validators before a ledger starts

**The problem.** A replica checked its disk and its clock only against its peers. Four replicas restored from one backup agree with each other,
so they signed a second history. Four that booted an hour fast moved block time an hour ahead, which pruned fresh receipts
and then expired every transfer for an hour, since block time cannot fall. Both need a witness outside the ledger.

## Lost blocks

A replica that cannot join by a fresh final block, and that f + 1 running peers do not vouch for, asks the committee (`Latest`).

| what a validator's answer rests on | cost | verdict |
| --- | --- | --- |
| The newest finality proof, synced with every vote | Three signatures and a header more in each record of the log | Not needed for safety. |
| The proof in memory, and no answer without it | None | A restart of the whole network deadlocks: validators wait for ledgers, and ledgers for validators. |
| **The newest checkpoint in its log, and a proof that is saved every 3 s** | One small file | Chosen. |

The replica goes on once n - f answers name only headers that it has. A certified header is in the logs of more than f honest validators, so it cannot be hidden.
A liar can only withhold its own confirmation, so a claim needs no proof. The proof serves two other ends: one is enough to show that blocks are
lost, and a recovery that comes with one needs no delay. `replica/src/restore_check.rs` decides.

A waiting replica starts to vote when its pool holds a recovery into an era that passes the same check. It then tries each block on a copy of the state, and
votes only for one whose header is in that era. Checking the era against the validators matters: a backup from before an earlier recovery must not replay that order.

## Clocks

The same answer holds the validator's clock. The median of 2f + 1 lies between two honest clocks. The ledger's time is still the median of its
replicas, unless that is further from the validators' than `max_clock_skew_ms`. Using the validators' time always would put the error of a distant round trip into every block's timing.

Pruning also waits until this process has held a block for the retention, by its monotonic clock. The alternative, a clock that starts at the last
header and never outruns elapsed time, lags for ever by each outage, and takes a leap for true after a restart.

## Limits

- A ledger that restarts as a whole while more than f validators are down waits for them. `skip_validator_checks` overrides that.
- Headers that no validator has seen can still be lost unnoticed. A block that a backup holds as voted for, and that was later skipped, can still become final in the old era as an ancestor of the recovery's block.
- A ledger whose validators' clocks are mostly wrong follows them.
- A replica that restarts more often than its retention never prunes.

# Review: spare shares, the watermark beside the step, and fewer passes

A model that had not written them read [the spare shares](../decisions/spare-shares.md), [the watermark](../decisions/watermark-beside-the-step.md), [the fewer passes](../decisions/fewer-passes.md), the stored heartbeat and the released blocks together, as of `36d4052c`.
**It found no lost or repeated payment, and one older stop, which is open. Nothing was run.**

## What held

| sought | why it fails |
| --- | --- |
| A replay or a standby gives a step other shares. | The shares are in the step's input, and the journal keeps a repeated name. |
| A step of an earlier release is read as having spare shares. | Each release removed repeats from the unknown names, and no two ledgers have one name. So its limits and its count of returns are as before. |
| Fewer copies change a digest or an amount. | The result is encoded before its keys are emptied. The connector trims an amount as the SQL did, and leaves an older schema's digits alone. |
| A step is signed or shown before both copies have it. | The commit, the check of the second copy and the journal still come first, in that order. A step's own row in the watermark names a signed step, and is never visible to another session. |
| Two agents lower the watermark, or leave it empty. | Every reader takes the greatest row. `confirm` deletes only a lower one, in the transaction that inserts its own. The reading connection also closes after a cancelled wait for the standby. |
| A heartbeat is stored twice after a restart. | It can be, with the same bytes, and a record replaces its predecessor in every store. No header depends on it. |
| A block is pruned before `kept_from` says so. | That is raised before the commit, read after the block, and restored from the snapshot of the same step. |
| A read in runs passes a record's end, or skips a checksum. | A slice is served only if it lies wholly in the buffer. A run ends before its segment's last page and before the cached ones, and each frame is checked as before. |

The change to `reads_from_old_primary.py` in `06a0edb2` is as strict: only the reading connection calls `confirm`, and one match is still required.

## Finds

- **A step has no bound on its bytes over all lanes.** Each lane takes at least one send, which may have 1 MiB. The next step stores it twice, in the result and in a page or the snapshot, and cannot be made smaller.
  So such a send on each of about 128 lanes at once passes a socket's 256 MiB, and the ledger stands for good. PostgreSQL's limit of 1 GB needs about 512 lanes.
  The spare shares add 4 MiB to such a step. They also let a blocked lane keep 2 MiB more in the snapshot, which passes the socket's limit if about 100 lanes become blocked one after another.
  The fix is a limit for the whole step in `CommitRequest`, which every connector would have to keep. Until then, a connector at that width can refuse large sends.
- A step that changes no view leaves a dead row above the watermark, which each query of a view passes until a vacuum. On an idle ledger that is one a second, for as long as an old snapshot is held.
- A send that waits in the agent now pins the data of its whole step in PostgreSQL's connector, as it already did with a socket.

## The leaves

**One pass should stay.** It wins on mixed lengths, on live lanes, on large messages and without `simd`. Its loss on equal lengths is 50 to 130 ns a message, which is under 1% of the 16 µs of a drained one.
No choice of two lines gets both. The wide path needs its buffer and its groups back, and hashing only equal neighbours side by side was measured at 182 ns against 188.

# The smaller stalls of the reference ledger and the host (known-19)

A reading of the project's own journal listed these. None had been run.

| item | verdict | test |
| --- | --- | --- |
| A state sync waits a fixed 2 s for each request | It no longer exists. The timeout doubles after each failed attempt, up to ten minutes, since [promises-2](bug-promises-2.md) | `a_wiped_replica_catches_up_over_a_link_of_15_megabits` |
| A replica that restarts more often than its retention never prunes | Shown and mended | `a_replica_that_restarts_more_often_than_its_retention_still_prunes` |
| A captured source has a whole delivery stored for each message that is applied | Shown in the pool, and mended | `a_lane_that_pauses_after_every_message_has_no_whole_delivery_stored_for_each` |
| A captured source stores 96 certificates in each block | True, and no stall | |
| A transaction above a minute of its share waits while the contention lasts | Shown, and open | `a_transaction_above_a_minute_of_its_share_is_admitted_in_the_end`, which is expected to fail |
| `recovery examine` holds every forged message in memory | True, and mended | `many_forgeries_are_listed_in_pages_and_valued_in_full` |

**Pruning.** A replica prunes only what it has held for its retention by its monotonic clock, and each start began that count again. It now writes the ages of its blocks to the file `ages-1` every five seconds, and goes on from them.
The time for which it was down does not count, so a wrong clock still prunes nothing early. The file is never synced, and its loss only delays pruning. The cost is one write of up to 16 KB every five seconds.

**A delivery for each message.** A source that leaves the most refusals unacknowledged can have its lane pause after every message. An honest leader then stored up to 4 MiB for each, and was itself charged for that waste.
After a pause has cut a delivery short, a leader now proposes only as much of that lane as was applied since, and 1 KiB more. So the waste is at most what the source's budget has counted.
The cost is about fifteen more blocks before such a lane is back at full speed. Execution has not changed.

**Certificates.** The limit of 96 submissions bounds them to about 300 KB a block, they are pruned with their blocks, and lanes take turns in a block. They now also count towards the next snapshot, so they do not slow a restart.
A lower limit for each lane would hold back honest lanes into a ledger whose blocks are slow.

**Saving up.** A refused sender leaves no trace, since the limiter is asked before the signature is verified. So the only credit that it could give is one for every sponsor that has been quiet.
Then hostile sponsors, each with one large transaction, hold the level above an ordinary payer's ceiling, and there are enough of them to do that for days. This was reasoned about, and not built.
A fix needs a queue in the ledger's state. Until then such a transaction must be split, or its sponsor given a higher weight, and it is told which limit it meets.

**`examine`.** It kept both bodies of each forged message, and a forger is bounded only by two full backlogs, which are 47 million messages. It also read at once all the messages that one delivery had displaced, which can be gigabytes.
It now lists 64 MiB of forgeries, adds up the rest, and takes `--first` for the next page. Writing the whole list to a file was rejected: the output would have to be streamed too, and nobody reads millions of rows.
Totals cannot forget single messages. So they are marked as possibly too high if an earlier adoption resumed the lane in the middle of the unlisted ones, and not before them as it usually does.
An adoption still keeps the tree of the forged messages, at 64 bytes for each, since it must send their leaves.

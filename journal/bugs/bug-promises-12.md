# A state sync dropped the acknowledged messages within the retention (promises-12)

**How it showed.** A check from outside gave each replica of a source a new disk in turn, and waited each time until the replica was ready. A payment that was 76 s
old, in a retention of 600 s, was then "too old to know", and its source could not prove its outcome. A replica that was only far behind lost its own copy in the same way.

**Cause.** A state sync fetched each lane from its first unacknowledged message. The backfill fetched blocks and Merkle nodes, and no messages.

**Fix.** The backfill fetches the older messages too, newest first, each range with a proof under the tree at which the lane's stored messages begin. The messages that were
sent within the retention are required before the replica is ready. Older ones may have been acknowledged within it, which no header shows, so they are fetched while f + 1
peers hold them. A lane that may not be pruned, as during a freeze or a dispute, takes whatever any peer holds. A quarantined store is kept until the backfill has finished.

**Tests.** `acknowledged` in the store's tests, which also crash the disk at every step, and `testing/regressions/plain/acknowledged_after_state_sync.py`.

**Cost.** A restored replica downloads the retention's messages too, and is ready that much later, which was not measured. Their block boundaries are unknown, so the archive
later keeps 33 bytes for each of them. The consistency proofs are fetched only after the history and the messages.

**Two remainders, mended later.** A message that was sent before the retention and acknowledged within it was not awaited from a peer that was down. A silent peer now counts
as one that may hold it: the replica takes the message from whoever has it, or is not ready. And while the backfill ran, the replica answered "pruned" for what it did not hold
yet. It now says that it is unavailable, which it also does for the first second after a start. The tests are `messages_that_silent_peers_may_hold_are_awaited` in the store's
tests, and `a_replica_is_ready_without_its_history_only_once_every_peer_has_said_that_it_lacks_it` in the node's.

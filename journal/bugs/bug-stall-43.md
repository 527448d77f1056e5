# A ledger made no block while its round trip was over two seconds (stall-43)

**How it showed.** A tester of the fix of stall-23 let the queues on the replicas' links grow to 1.15 s each way. The ledger made no block until they shrank.

**Cause.** A view without a large block gets two seconds and three round trips. The round trip comes from the status requests, which time out after two seconds, and it then counted as zero.

**Fix.** One status request in every two seconds stays open for up to 30 s, and a late answer gives its round trip. Nothing else of that status is used, since its clock and heights are stale.
A view that began with such a round trip is shortened when the links heal, so that a silent leader cannot use the long timeout afterwards.

**Tests.** `governors/slow_links_stop_a_ledger.py`, which failed without the fix and is no longer excused, and `a_light_view_that_began_on_very_slow_links_is_shortened_when_they_heal`.

**Cost.** Up to 15 more open requests for each silent peer. While another replica is down, a Byzantine one that answers late can lengthen a view to 30 s, where it could reach 8 s.

**What remains.** A peer whose statuses are late still counts as unresponsive, so `health` calls the replicas not ready. By reading, a replica that restarts on such links waits for them to heal before it votes.

# A peer that served nothing delayed a state sync by eight seconds (stall-44)

**How it showed.** Seeds 5003285, 5003832, 5004005, 5004092 and 5004779 of the simulation failed. In the first, a replica came back after its peers had pruned what it lacked, beside a Byzantine one that approved only its own blocks. No payment was taken within ten seconds.

**Who found it.** The simulation, in 10,400 new seeds. The others passed.

**Cause.** A replica tries to download blocks before it begins a state sync, and that download ended only when every peer had failed at the next block. The silent peer was first asked for later blocks, which cost 2 s.
It was then asked for the next one with a doubled timeout, which cost 4 s, and for its snapshots, which cost 2 s.

**Fix.** If f + 1 peers have failed to supply the next block and a later snapshot is on offer, the others get two seconds in all. If the state sync then fails, the download goes on without that limit, as it did before.

**Test.** `a_peer_that_serves_nothing_delays_a_state_sync_by_two_timeouts_at_most`, which failed without the fix. The fix of stall-43 gives every seed another schedule, so we replayed the five seeds without its change to the status requests. All failed without this fix, and passed with it.

**Cost.** If only one peer still has the missing blocks, and takes over two seconds to answer, the replica restores a snapshot where it would have executed them. A silent peer still costs a state sync four seconds.

The remaining 2,400 of the 12,800 new seeds, all of them absences, were played with both fixes, and passed.

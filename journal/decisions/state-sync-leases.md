# Leases for a state sync

**Problem.** A state sync grows with the data, and had to end within the 40 s for which a snapshot lives: [the bug](../bugs/a-state-sync-outlasts-its-snapshot.md). The numbers below are arithmetic. Only the chosen option was built.

| option | why, or why not |
| --- | --- |
| More chunks in flight | Five give 6 MB/s at a round trip of 220 ms. More would raise the limit on a wide link, and do nothing at 25 Mbit/s, where 40 s carry 125 MB. A peer also drops requests beyond its six threads. Not done: 2 GiB still take six minutes at that distance. |
| Keep more snapshots | Every replica pays at all times, and the limit stays fixed. |
| Reuse equal chunks of the next snapshot | Under load nearly every chunk of balances changes, and one new account shifts all later ones. |
| **A lease for each peer** | It costs nothing until somebody reads, needs no new message, and has a bound. |

**The snapshot is not enough.** After it, the replica needs every block since, and the messages that were unacknowledged at its height. With a short retention those went first, and the replica began another state sync. So the lease is also a floor for pruning.

**The end of a lease.** A timer on idleness would have to cover the longest request, 600 s, and would hold history that long after every state sync. Each replica already polls its peers' sealed heights, so the floor follows those, and the lease ends when the peer passes the older kept snapshot.

**A Byzantine peer** can claim to stay behind. A lease begins only on a kept snapshot, replaces that peer's last, and is never extended. Its term is 10 minutes, the default retention, plus the snapshot's length at 4 Mbit/s. So a small ledger gives such a peer almost nothing, and one of 2 GiB gives it 82 minutes of history.

**Resuming.** One timeout drops a peer for the rest of an attempt, so a long download met three of them sooner or later. The verified prefix now stays in memory, and the next attempt asks for the same snapshot. It is given up if an attempt gains nothing and any peer refuses, so a silent peer cannot tie a replica to a snapshot that the others have removed.

**Limits.** A restart of the reader loses its prefix, and one of a peer ends that peer's lease. The term does not count a lane's backlog, and a failed attempt fetches the lanes again. A link that is slower than the ledger's blocks never catches up.

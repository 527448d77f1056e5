# Tests acted on nodes that were still starting (checks-21)

**How it showed.** A run of CI failed in `read_only_key.py`: `chown -R` of a running network's folder met a first-start marker that a new validator had just removed.

**Cause.** The script walked a folder in which nodes wrote. A reading of the scripts that CI runs found a wider fault. `up` returns once a quorum of each ledger is ready, and many tests then at once stop nodes, and copy or remove their data.
A node that is stopped during its first start may have no data folder, may still have its marker, so that a wiped disk passes for a new one, or may take its log for lost.

**Fix.**

- The scripts' and the Rust tests' `up` wait until every replica, agent and validator of a new network has been ready. A resumed network, one host of a larger one, and a network with a third party's connector are not waited for. Nor do the five shell scripts outside `promises`, or the few scripts that start `up` by themselves, wait.
- The three scripts that give a running network's files to another user pass over those that vanish. `database-drain.py` passes over a thread that ends while it is listed.
- `up_after_a_join.py` paused replicas in a race with their start. Their key files are now pipes, so they never answer.
- `one_stale_replica.py` no longer fails if `health` does while the validators resume, and `too_old_after_idle_steps.py` waits up to 480 s, where it waited 120, for the 2,300 steps of its set-up.

**Test.** These are changes of tests, which [another page](../reviews/changed-checks.md#nodes-that-are-still-starting) lists. We did not make the first failure happen again, and the other races were found by reading.

**Cost.** The tests no longer cover, by chance, a fault during a network's first start.

**Not changed.** On a disk that many builds kept busy, at load averages of 500 to 700, `up` took 110 s to create a network of 13 nodes, and the scripts gave up after 120 s. It makes about 630 syncs in a row, since each file's creation
syncs every folder above it ([power-3](bug-power-5.md)). In the run of CI above, creating and starting such a network took under 3 s.

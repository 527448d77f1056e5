# Idle lanes kept their shares of a step

**Found by** the test at scale, at `42474383`.

**How it showed.** Among 128 ledgers a database's lane carried 132 payments of 1 kB a second, on idle machines. Among 32, a steady 1 MB a second had a p99 of 21 s. It now has 0.5 s.

**Cause.** A step was divided equally among all registered ledgers.

**Fix.** [The busy lanes divide the others' shares](../decisions/spare-shares.md), of both bytes and messages, up to what a lane gets among four ledgers. Deliveries are divided among the sources that have any.

A review had found that one send of 1 MiB on each of 128 lanes makes the next request too long for a socket, for good. A step now asks only the lanes whose largest sends would fit beside those that wait in the agent.

**Cost.** Beyond about 90 ledgers, a quiet lane sometimes waits one more checkpoint for its turn.

**Tests.** `sends/busy_lane.py`, and the tests of `spare_shares.rs`. The bound on a request is tested there by its arithmetic, and not through a socket.

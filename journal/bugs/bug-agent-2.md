# agent-2: reads of the agent's store were charged to nobody

**How it showed.** While 13 validators and five relayers repeated one request, the honest relayer fetched 33,280 of 300,000 messages from a database in 80 s. One stranger took 0.6 of the core that makes the steps.

**Who found it.** A review of the agent.

**Cause.** A quota counts the processor time of the caller's thread, which only slept. The read, its HMAC and its decoding ran on the steps' thread, in the order of arrival.

**Fix.** Records are checked and decoded on the caller's thread. Each read costs 0.3 ms and 8 ns a byte. Listed keys share two concurrent reads by start-time fair queueing, and the public pays from its share of the processor.

**Tests.** `byzantine_nodes_that_read_the_agents_store_stop_no_backlog` now drains in 7.7 s, and `a_stranger_who_reads_the_agents_store_uses_only_its_own_share` passes. Both were expected to fail. `FairGate` has two unit tests.

**Cost.** Listed callers get two reads at a time, and the public together gets about 1,000 small reads or 37 MB a second. The public's thread still waits for its one read, as it does for a replica's disk.

**What failed on the way.** Charging a read's time by the clock was rejected, since that includes any step which runs meanwhile, and so charges a small read like a large one.

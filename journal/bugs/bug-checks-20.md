# A slow machine doubled an agent's memory (checks-20)

**How it showed.** `a_backlog_is_kept_in_the_connectors_store_and_not_in_the_agents_memory` allows an agent 130 MB for a backlog of 400 MB, and once measured 150. At load averages of about 370, six runs measured 93, 130, 137, 147, 149 and 158 MB.

**Who found it.** A run of CI.

**Cause.** It was memory that the allocator kept, and not the backlog: with `MIMALLOC_PURGE_DELAY=0`, four runs beside those measured 73 to 80 MB. The figure followed the number of threads, by about 13 MB for each.
Relayers and validators that fall behind ask in bursts, which start blocking threads. Tokio wakes idle threads in turn and ends one only after ten idle seconds, so the checkpoints' publisher kept them all alive.
Each read of messages copied whole pages into a growing buffer, and we infer that the allocator kept a block of 4 MB on each thread for each large size that the buffer passed.

**Fix.**

- An idle blocking thread of a `RuntimeThread` ends after 100 ms. That covers an agent's callers, every node's public callers, and a gateway's downloads and monitoring.
- A page shares its blocks' messages until it is full, and a read copies them once, into a buffer of their size. The stored records are the same.
- A read asks the store for about as many bytes as it has room for, where it asked for up to 4 MiB.

**Tests.** The test is unchanged. It failed in five of the six runs above. With the agent, the relayer and the validators each paused most of the time, it measured 116 MB without the first change, and 69 to 73 MB in three runs with it. Unhindered, it measured 77 MB, and 72 and 92 in two runs at a load average of 530.
`pages_and_reads_do_not_depend_on_how_the_messages_were_appended` pins the pages' records and the bounds of a read.

**What failed on the way.** The second change alone left up to 123 MB at a load average of 700, and with the third the test still failed once, at 130.

**Cost.** A request after a pause of 100 ms starts a thread. The effect on speed was not measured.

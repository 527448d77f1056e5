# Running, loading and auditing databases

**Problem.** `up`, the scenarios and the audit knew only the reference ledger. A PostgreSQL ledger has a server that forks, no blocks to audit, and senders who cannot read their destination.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who runs a server? | The supervisor, as the node `database/N`. One watchdog ends it however `up` ends, and `nodes` and the faults need no second mechanism | The agent as its parent: neither could then be killed alone |
| When is it created? | On its own host, before the first start. The agent's URL file is written last and marks it complete | In `init`: a data directory belongs to one user and one version of PostgreSQL, and `init` may run on another machine |
| What is a sender's receipt? | Its own database's row in `tidewater.outcomes`, which takes two certificates. The report also gives the time until the destination's commit | The destination's tables: no bank can read another's |
| How is a database audited? | Its inboxes are rebuilt from its signed headers, its refusal messages and its rows, and then every existing check applies. Twelve kinds of tampering each fail the audit | A second audit in SQL: every promise would be checked twice, in different ways |
| Calls in the default mix? | Left out on a database's lanes. A written `mix` with calls is an error only if no lane can carry one | Always an error: a mixed network could then carry no call |

## Where the time goes

All of these runs shared a machine of 32 cores with builds and tests, at a load average of 70 to 300. They show causes, and are no figures for the product.
The first four rows are `postgres.toml` at 5,000 messages a second, one run each, in milliseconds.

| change | final to applied, p50 | end to end, p50 | end to end, p99 |
| --- | --- | --- | --- |
| none | 87 | 223 | 1,051 |
| the folder in memory | 104 | 257 | 2,619 |
| a session for each node | 40 | 141 | 2,490, and about 200 until a stall before the crash |
| also checkpoints every 20 ms, and acknowledgements at once | 29 | 90 | 147 |

- **Sessions.** Linux shares the processor equally among sessions. Each PostgreSQL backend starts its own, so all 49 other nodes together weighed as much as one backend. On a host with databases, each node now starts a session.
- **Acknowledgements.** A relayer held one for up to a second, in case a delivery would carry it. That is harmless for pruning, but it is how a database learns outcomes. A connector now gets it as soon as no delivery is in flight.
- **The checkpoint interval.** A message waits for its source's checkpoint, and its outcome for the destination's. At 40 ms those two waits and two certificates exceed 100 ms. A local network with no reference ledger now uses 20 ms,
  which took validators, relayers and agents from 3.6 to 7.1 cores. So 30 ms from end to end is out of reach this way: it would need an interval of about 5 ms.
- **`ledger.pay`** took about 440 µs of processor time, or 9 cores at 20,000 a second. Its two inserts and the commit alone took 255 µs. A domain in place of a check constraint, which is parsed in every statement, and generic plans brought it to about 390 µs.
- **One busy database** committed about 5,500 payments a second on that machine. Half of its 64 connections were waiting for the load, which had one session's share of the processor, and 38% for the write-ahead log. Row locks were 2%.

## The load was starved

On an idle machine, `postgres.toml` carried only 16,578 messages a second, and its p99 was 29 s. We had expected the busiest database's pool of 64 connections, or a hot account's row lock, to be the limit. Both guesses were wrong.
`pg_stat_activity` showed over 90% of every database's connections idle, waiting for the client. The load's threads ran for 1.0 cores and waited on run queues for 11.3, although a fifth of the processor was idle.
The cause is the one under *Sessions* above: the whole load weighed as much as one of 400 backends.

| the same seed, 10 s without faults | applied, a second | end to end p99, ms |
| --- | --- | --- |
| as it was, beside a build | about 13,000 | seconds, and growing |
| two threads in place of 32, beside a build | 11,440 | 12,427 |
| the load's session at the highest weight | 19,957 | 113 |

So a heavy load on databases now raises its own session's weight while it runs, which needs root, and warns if it cannot. A real application on another machine has no such problem.
At the median, a payment then takes 15 ms to be final, 21 more to be applied, and 28 more until its sender has the outcome. The limit of 100 ms is still missed by 13.
A checkpoint interval below 20 ms is the next thing to try, since the machine has about nine cores to spare.

## One failure that is not explained

`databases_lose_and_repeat_nothing_through_crashes_pauses_and_cuts` failed once: two killed servers did not answer again within 150 s. The disk was saturated then, and crash recovery first syncs each of about 1,300 files, which usually takes 0.2 to 1 s.
That is the likely cause, but the logs were gone, and three runs with the same seed passed. The report now ends with those logs' last lines. `recovery_init_sync_method = syncfs` was not adopted, because it waits for every other writer on the file system.

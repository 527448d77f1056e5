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
At the median, a payment then takes 15 ms to be final, 21 more to be applied, and 28 more until its sender has the outcome. That short run missed the limit of 100 ms by 13.

**The whole file is much slower, and we have not found out why.** On an idle machine it had a p99 of 591 ms, and recovered in 11.8 s where 10 are allowed. It differs in its length, its attackers and its seed.
We had guessed that a shorter checkpoint interval would help. At 14 ms the p99 was 1,962, in one run. The load's raised weight may now take time from the nodes, which is the first thing to check.

## On separate machines

**Method.** The code was a release build of `5d1bed10`, with PostgreSQL 15.18 and the settings that `up` gives it. [The topology and the scenarios](../../experiments/separate-machines/README.md#postgresql-ledgers) are kept.
Each of three databases shared 8 cores with its agent. Seven validators and two relayers had three machines of 4 cores, and the load one of 8.
The machines were virtual (AMD EPYC, ext4), and such machines differ in speed by up to a factor of two. Their links were tunnels with 60,000-byte packets and a round trip of up to about 3 ms, and a sync takes under a millisecond there.
A power loss killed every process and dropped unsynced writes, but tore no 4 KiB block. `up --host` was then started again, with no repair. The load's machine never lost power.
Times are from the scheduled send to the sender's receipt. We did not collect the stages between. Every figure is from one run.

A first attempt sent nothing, because its scenario lacked `ledgers = 3`. The first run's four faults therefore hit the idle network once before, and it came back. No other run was repeated.

| run | messages sent | sent again | audit with `--whole` |
| --- | --- | --- | --- |
| `postgres-power-loss.toml`, seed 7, with four faults | 839,637 | 479 | clean: 841,324 messages with the refusals, in 17 s |
| on a new network, `postgres-steady.toml`, seed 7, and `postgres-ceiling.toml`, seed 8 | 450,699 and 1,199,698 | 0 | clean: 1,653,756 |
| then on that network, `postgres-power-loss.toml`, seed 9, with two faults | 838,986 | 238 | clean: 2,494,492, in 33 s and 1.3 GB |

Every message got its receipt. [The guide](../../docs/reference/machines.md#postgresql-ledgers) has the recovery times, which are accurate to a second. The faults began at 21, 46, 76 and 112 s of the first run, and at 17 and 73 s of the last.
In the first run a machine refused connections while it was down. In the last it was cut off just before the loss, and until the restart. Between faults, a second's p99 was mostly 75 to 190 ms.

**The write-ahead log decides the time to recover.** These are all the recoveries under load whose logs survived. An agent was active 0.4 to 0.8 s after its server in the last three.

| run | log to replay | replay | from the restart until the server accepted connections |
| --- | --- | --- | --- |
| first | not noted | 1.3, 1.4 and 2.6 s | 2.0, 2.2 and 5.0 s |
| last | 0.36 GB | 2.7 s | 3.6 s |
| last | 1.02 GB | 8.0 s | 9.3 s |
| last, on the slowest machine | 1.02 GB | 15.1 s | 18.1 s |

`up` sets `max_wal_size` to 1 GB, so the last two are near the worst case. A smaller value should shorten recovery, at the cost of more checkpoints. We did not try one.
Latency stays high for longer still, because the load keeps its schedule and the database must commit what queued meanwhile.

**Rates.** The first row lasted 40 s, with a p50 of 80 ms, a p99 of 379 ms and a maximum of 571 ms. The others followed each other for 10 s each, so each inherits the backlog of the last.
Memory is the highest proportional set size on any machine, and a server's includes its 512 MB of shared buffers, but not the page cache.

| offered, a second | receipts a second | worst second's p99, s | busy cores of the three databases' machines | cores that the host took from the first | server, agent and relayer, MB |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 9,998 | 0.52 | 4.2, 3.4, 2.4 | 1.5 | 577, 54, 38 |
| 12,000 | 12,038 | 0.28 | 4.7, 4.2, 3.0 | 1.0 | 646, 58, 40 |
| 15,000 | 14,904 | 0.84 | 4.9, 4.4, 3.3 | 0.6 | 694, 61, 44 |
| 18,000 | 17,441 | 1.5 | 5.3, 5.2, 3.5 | 0.3 | 791, 70, 49 |
| 21,000 | 19,578 | 3.3 | 5.5, 5.7, 3.7 | 0.1 | 804, 70, 51 |
| 24,000 | 22,347 | 6.0 | 5.6, 6.0, 4.7 | 0.1 | 808, 89, 58 |
| 30,000 | 23,356 | 13.6 | 5.6, 5.9, 5.1 | 0.1 | 805, 90, 58 |

The backlog formed before the source's commit: at the end, about 95,000 payments waited for a commit, and at most some thousands for their outcomes. The last of it drained at 5,700 a second.
No machine used all its cores, and the load has only 64 connections to each database, so that pool may be part of the limit. We did not vary it.
Validators and relayers together used about one core. After 1.65 million messages, each database's machine held 2.0 GB on disk, with the write-ahead log.

## One failure that is not explained

`databases_lose_and_repeat_nothing_through_crashes_pauses_and_cuts` failed once: two killed servers did not answer again within 150 s. The disk was saturated then, and crash recovery first syncs each of about 1,300 files, which usually takes 0.2 to 1 s.
That is the likely cause, but the logs were gone, and three runs with the same seed passed. The report now ends with those logs' last lines. `recovery_init_sync_method = syncfs` was not adopted, because it waits for every other writer on the file system.

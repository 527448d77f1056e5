# What limited `banks.toml`

**The load's status query took most of the databases' time.** It was not prepared, so PostgreSQL planned the view `tidewater.sends` anew for every payment, in 4 ms. That fits the p99 of 64 s over SQL, and probably much of the 13 s over HTTP, since the machine had no core to spare.

## How we knew

In [the run that missed](after-the-deletion.md), four databases took 13.2 cores. A quarter of its mean rate is 3,250 sends a second, so each took about 4 ms, against 0.7 ms in `postgres-standby.toml`. That scenario has no `polls`.
Each query also waited for a connection in the same queue as the pipelines, so payments stood behind the queries of earlier ones.

[`banks-small.toml`](../../experiments/width/banks-small.toml) is a twelfth of the peak: four ledgers, one of them a database, with the same delays, sizes and attacking relayers, and no failover. It ran with seed 7 on four cores of a busy machine, in a development build of `9c925cd8`, with its data in memory. The database sent 178 payments a second. Every audit was clean.

| three runs each, alternately | with `polls = 1` | with `polls = 0` |
| --- | --- | --- |
| cores of the database | 1.14, 1.19, 1.18 | 0.50, 0.46, 0.47 |
| of its agent | 0.37, 0.27, 0.28 | 0.18, 0.18, 0.18 |
| of the gateways | 0.61, 0.61, 0.61 | 0.48, 0.47, 0.47 |
| p99 over SQL, ms | 643, 522, 500 | 471, 431, 443 |
| p99 over HTTP, ms | **5,124**, 527, 625 | 313, 293, 299 |
| p99 from final to applied, ms | 291, 254, 247 | 233, 229, 232 |

So a query cost the database 3.9 ms. Queries over HTTP cost the gateways and the agent too, and one run of three tipped into seconds. The relay's own part hardly moved.

## What it was not

- **Budgets and windows.** The bench raises each budget to four times the peak, and a window grows with what its lane acknowledges.
- **The delays, the mirrors and the attacking relayers**, at this size. With all of them and no polls, both p99 were under half of the limit.

## After the fixes

`16ae3b48` prepares the query, and has the gateway's new paths for submissions and for polls. The same small scenario, with `polls = 1`:

| three runs | |
| --- | --- |
| cores of the database | 0.61, 0.63, 0.66 |
| of its agent | 0.23, 0.24, 0.25 |
| of the gateways | 0.74, 0.75, 0.73 |
| p99 over SQL, ms | 442, 444, 458 |
| p99 over HTTP, ms | 259, 264, 287 |

These did not alternate with the runs above, and their build was incremental, which may cost up to a tenth. The gateways take a fifth more than before, and we did not find out why. They took 0.76 in one run that had the new submissions and the old polls.
None of this says whether the whole of `banks.toml` passes.

## The busiest lane

The busiest of 240 lanes has 16.5% of the traffic, which at the peak is 3,300 payments a second, or 430 kB in each checkpoint. A source attaches at most 512 KiB for a lane. Beyond that, relayers read the lane after its certificate, and divide it by claims.
We played that lane alone over HTTP, across the longest delay and with the same attackers, once at each rate:

| payments a second | p99 from send to receipt, ms | from final to applied | copies uploaded |
| --- | --- | --- | --- |
| 3,300 | 252 | 174 | 2.0 |
| 4,500 | 547 | 464 | 1.1 |

So crossing that size costs 0.3 s, which the slice can afford. The busiest lane of `target-banks.toml` is always beyond it, with about 10,000 a second.

## The peak

The next limit was [a lane's share of a step](../decisions/spare-shares.md). With that mended, the scenario still misses, as far as a busy machine can show.
We played it with seed 7 and shorter phases: 10 s at 6,000 a second, 20 s at the peak, and 15 s more with the failover. Compilers took about six of the 32 cores, so the times say little. The first two audits were clean.

| | p99 over SQL, s | over HTTP, s | cores of the network | of its databases | of the load and its proxy |
| --- | --- | --- | --- | --- | --- |
| 64 connections to each database | 26.7 | 16.1 | 20.3 | 8.0 | 3.5 |
| the same again | 27.2 | 5.9 | 20.1 | 8.1 | 3.6 |
| 12 connections | the run did not end: see below | | | | |

**A mean of 20 cores hides that the peak needs nearly all 32.** In the first run, 6,000 a second already took 17 cores, without the load's own. A send and its poll cost a database 0.9 to 1.3 ms, so this seed's 7,400 a second need 7 to 10 cores before anything is credited.

**When cores are short, the agent's step starves first.** It is one backend among 65, which share the processor equally, and the bench gives its own session, with all other nodes, 87 times their weight.
The busiest agent's backend got 0.2 of a core at the peak. It made one step a second in place of 26, so the lanes into that database waited too, and with them the senders over HTTP.

We played the busiest lane alone with a standby and its polls, on four cores, which are too few:

| two runs each, alternately | 33 connections | 8 connections |
| --- | --- | --- |
| steps a second | 11, 7 | 20, 20 |
| p99 from final to applied, ms | 238, 216 | 80, 55 |
| the database's time for each send that it carried, ms | 1.27, 1.06 | 0.93, 0.86 |
| p99 from send to receipt, s | 7.9, 3.7 | 5.2, 1.9 |

So the guide now asks for few connections. The load keeps its 64, since 12 carried no more on the busiest lane of the whole scenario, about 1,300 a second. That comparison needs an idle machine.

**A poll costs about as much as its send.** With polls and a standby, that lane's database took 3.0 cores in place of 1.4, and the standby's part was not measured apart. The plan of `tidewater.sends` has a branch for each kind of caller, and PostgreSQL sets up both for each lookup.

| a lookup by `id`, on one warm connection | µs | |
| --- | --- | --- |
| the view | 210 to 260 | |
| with one reading of the watermark, and no join to find the caller's role | 180 to 230 | Too little to tell, so it was not kept. |
| a function that reads one branch, and checks no caller | 100 | It would save under two cores. It needs a second copy of the rule for who sees a row, since a function with the owner's privileges cannot ask for its caller's. |

### A standby crashed after the failover

In the third run, PostgreSQL 15 promoted one standby, and the other ended with `PANIC: could not open file "pg_wal/000000020000000000000023"`, just after `invalid contrecord length`.
The primary had been killed within a record that crossed from one segment of the WAL into the next. The new primary then had no second copy, so its commits and its agent waited, as they must. The bench restarts no standby, so that run never came to rest.
We then started both servers on the same folders, and the standby followed within two seconds. So the guide now says to start such a standby again. The bench still does not.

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

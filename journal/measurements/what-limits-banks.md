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

## What may come next, by reading

The busiest of 240 lanes has 16.5% of the traffic, which at the peak is 430 kB in each checkpoint. A source attaches at most 512 KiB for a lane, and a relayer caches 2 MiB. So a tick that is 20 ms late makes relayers read that lane after its certificate, and a larger gap goes by claims, which the stalling relayer hoards. The small network's lanes are too light to show that.

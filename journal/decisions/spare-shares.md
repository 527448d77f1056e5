# Busy lanes get the spare shares of a step

**A database's lane could not carry the busiest lane of `banks.toml`, however idle the machine was.** That limit is gone, and the scenario still misses: [its peak is short of processor time](../measurements/what-limits-banks.md#the-peak).

## The problem

An agent takes sends once for each checkpoint, and gave each lane an equal share of 4 MiB. Among 16 ledgers that is 280 kB in 100 ms, or about 2,270 sends of this scenario a second. Among 128 it is 270.
The busiest lane has 3,300, and a database is its source under a quarter of the seeds, such as 7, 8, 12 and 17. Its queue then grew for as long as the peak lasted.
[`banks-small.toml`](../../experiments/width/banks-small.toml) could not show that, since it has four ledgers. A share's count of messages grows under a backlog, but its bytes never did.

We found it by reading, and then played that lane alone in [`busiest-lane.toml`](../../experiments/width/busiest-lane.toml). The database confirmed each send within 0.2 s, and `tidewater_private.queue` grew by 1,000 rows a second.

| one run each, on four cores of a busy machine, optimised, with data in memory | equal shares | with spare shares |
| --- | --- | --- |
| carried, a second | 2,274 | 3,251 |
| p50 from send to receipt, ms | 3,396 | 267 |
| p99, after a peak of 15 s, ms | 6,603 | 546 |
| p99 from final to applied, ms | 51 | 125 |
| cores of the database | 1.64 | 1.44 |

The second column is of the first version, below. The final one carried 3,280 a second in a development build on a quieter machine, with a p99 of 291 ms, and 48 ms from final to applied.

## The choice

A step has as many spare shares of bytes as lanes. Those that used half a share in the last step divide them equally, up to 2 MiB each. The count of messages still follows the store's speed alone.
So a step asks for at most twice as many bytes as before, and no lane loses its own share. A destination is listed once for each of its shares, so neither the journal's format nor the connector's interface has changed.

| not built | why |
| --- | --- |
| Let the bytes grow with the count, up to 16 times | A step could take 64 MiB. The factor also halves after each step that is not full, so a steady lane would overflow in every other step. |
| A larger share for every lane | Among 128 ledgers, one step could take 128 times what the busiest lane needs. |
| One limit for the whole step, which the store divides | Every connector would have to change. |

**What it costs.** A lane that suddenly gets busy waits one checkpoint for its spare shares. One that then meets its budget or its window holds up to 2 MiB in the agent.
Among 128 ledgers the count is the next limit, at 1,024 for a lane and checkpoint. That width was not played.

**What failed.** At first a spare share added to the count too, and the other runs had that version. `one_step_settles_a_bounded_number_of_sends` then stood for good, at a step of 65,536 sends.

That showed an older stop. A connector's socket decoded at most 65,536 items in a message, as every other call does, and a backlog on several lanes already let a step have 131,072 each way. The step was committed, so the agent met the same refusal after every restart.
A step's messages may now have 2²⁰ items. `a_step_of_a_backlog_on_many_lanes_passes_the_socket_both_ways` tests that. PostgreSQL's connector uses no socket, and was never affected.

## The count, and a bound on the step

The first version left three things open: a lane among 128 ledgers still had at most 1,024 sends in a step, deliveries were divided among all ledgers, and large sends on every lane could outgrow a socket.

A share now counts for messages too, which the socket's larger limit allows. The busy lanes divide only the shares of the others, so with every lane busy a step is no larger than without spare shares. A lane gets at most what it gets among four ledgers, which is 1 MiB and not 2: the busiest lane of `banks.toml` needs 400 kB.
After a failure the limit on messages also limits the spare shares. So it now recovers after a step that filled its bytes too, or a lane of large sends would keep one share for good.

| not built | why |
| --- | --- |
| Poll before each step, and divide among the lanes that have sends | It costs a round trip, and one heavy lane beside 126 with a trickle gets an equal share again. |
| A limit for the whole step in `CommitRequest` | Every connector would have to change. |
| Ask fewer lanes, in turns | **Built.** Each lane may bring 1 MiB beyond its share, which the next request has twice. So 192 MiB, less what waits in the agent, has room for 93 lanes. Those left out come first in the next round, then the busy ones, then those with any send. |

No lane gets a spare share while 16 MiB wait in the agent. So 127 blocked lanes hold about 155 MiB at most, and leave room for the others. In a much wider network, about 190 lanes that are blocked on sends of 1 MiB would hold up the rest until one moves.

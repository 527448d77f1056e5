# A bench with standbys, failovers and pipelines

## The problem

The bench's figures were not those of the product as a bank runs it. No scenario had the standby that production requires, and the load hid a slow query with `enable_seqscan = off`.
Over HTTP it measured its own faults: hostile users held up to 10,000 sockets a ledger in the load's process, whose 20,000 files ran out after 17 s of `over-http.toml`. It opened connections without bound, and repeated a refused request after 100 ms whatever `Retry-After` said.

## Standbys

| option | result |
| --- | --- |
| A node name for each standby | It would reach every match on a node's name in the product, for servers that the product does not run. |
| Copy the stopped primary's folder, as the schema's tests do | It works on one machine only, and cannot replace the last standby after a failover. |
| **`pg_basebackup` and SQL, from the agent's host** | Chosen. One machine and many play the same code, and a primary's machine can lose its power. |

A failover ends with the promotion, so pointing the other standby at the new primary counts in `recovery_s`. With three databases and 1,000 payments a second on four crowded cores, that was 0.75 s.

**What failed.** On several hosts an agent reached its database while that was still being set up, was refused its password, and exited. An agent's host now waits until it can log in.

**What it found.** An agent that restarted while an old primary was running again tried that one first, and waited 18 s for its commit. It now prefers a host that has a standby. During a second failover none has one at first, so it keeps probing the others while it waits.

## The listener's query

Each figure is one call that returns 11 of 500,000 outcomes, on a busy machine. The statistics were taken while the tables were empty, unless it says otherwise.

| option | result |
| --- | --- |
| `where step > $last` on the view | The planner may read the whole table: 30 ms with three million sends. `max(step)` took 571 ms, against 1 ms for `newest_step()`. |
| A function that reads the tables as their owner | It repeats the views' rules of who sees what, and cannot see the caller's `SET ROLE`. |
| A function over the view, with a generic plan | 0.1 ms with fresh statistics. But a plan that was made on the empty tables took over 400 ms until the next `ANALYZE`. |
| **A function over the view, planned for each call, without sequential scans** | Chosen. 0.8 to 1 ms, nearly all of it planning. A view without the join to `sends` could have a fixed plan. |

## The load over HTTP

| question | choice | why |
| --- | --- | --- |
| How are connections bounded? | A pool of our own, with a semaphore for each gateway | Hyper's pool bounds only idle connections, and goes on opening one whose request has found another. |
| How many for batches? | 64 for each ledger | So many full batches are the 16,384 transactions that a gateway admits. One stalled ledger takes none of another's. |
| How long does a 503 within a batch wait? | 1 s | It has no header, and alone it would have been told at least that. |
| One process for all hostile users? | One for each ledger | Three ledgers' strangers hold more than 20,000 files. |

The schedule, the attackers' rates and the clock are unchanged, but this client is gentler than the earlier one. So compare two commits only with the same load.

## Many machines

One machine read and verified every ledger for the audit, for up to ten minutes, while all the others waited. Each host now reads its own, and saves about 60 bytes for each end of a message. The comparison needs no running node. This has run only on several hosts of one machine.

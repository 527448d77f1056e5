> **Partly superseded** by [two-listeners.md](two-listeners.md).

# A replica's service

Nothing here was measured; it was reasoned from the attacks in which status queries took a network down.

**Problem.** One port serves validators, relayers, senders and anybody who is curious. The first two are on every
message's way, and none of them can be told from an attacker by anything but what they do.

- **Desks, not a rate limit.** A limit high enough for honest load lets a storm take the same cores. So reads wait
  for one of three small pools of threads, by kind of question, and each connection has four places in the queues.
  A storm of lookups costs one thread, and delays only other lookups. A storm of `Read`s from many connections does
  delay a relayer that works through a backlog. Live traffic needs no `Read`, as its messages come with the checkpoint.
- **A task for each stream that can wait.** A reply stream is polled only while its reader reads. Had it waited for a
  fair semaphore itself, a caller who stopped reading would be handed the permit and keep it.
- **No ring of recent blocks.** It would have served slow followers from memory, but a backlog's blocks hold
  megabytes each. Live frames hold outcomes only, and whoever misses one is served from the disk.
- **A greeting makes a checkpoint.** An idle ledger's newest checkpoint can be older than the retention. A replica
  that restarted would have none to show, and messages still waiting for a destination could not be certified again.

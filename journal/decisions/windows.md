# Windows that follow the destination, and queues that the disk bounds

**Summary.** Small budgets used to keep every destination from falling behind, and so turned senders away in an outage. Now the budgets are three times as large, each lane has a window
that follows its destination's real speed, and an outage lifts it. [ledger.md](../../docs/reference/ledger.md#windows) has the rules.

## The problem

With the default limits a lane carried about 7,600 ordinary messages a second. In an outage it refused calls after two minutes, and payments to a database after a few seconds. The bench hid this by raising
the budgets. A lane's length was fixed at genesis. And the argument that twelve budgets fit one ledger fails at 128.

## The window

Only the last option was built. The others fell to arithmetic.

| option | why not |
| --- | --- |
| A fixed total, divided among the lanes, as databases had | Among 128 ledgers a lane gets 1.1 MiB. At an acknowledgement each 1.5 s that is about 1,000 messages a second, and the busiest lane of `target.toml` needs 9,700. |
| A fixed window for each lane, of 4 s of its budget | 127 hostile lanes queue 16.6 million messages, which is minutes for a database. |
| The destination advertises a window, as in TCP | It needs a field in the signed row, and an estimate of its own speed in replicated state. |
| A bound on the oldest message's age, as in CoDel | The signal comes seconds late, and by then each lane has queued seconds of its whole budget. |
| **A divided base, and what was acknowledged in the last 4 s** | The second part adds up, over all lanes, to 4 s of the destination's work. A busy lane grows its own window, and nothing has to be configured. |

**Silence is not always an outage.** Relayers bring the acknowledgements of a quiet lane late. If that counted, a user could wait, and then send a whole burst of 21 MiB into a lifted window on every lane.
So the clock runs only above an eighth of the base, where relayers are prompt.

**A slow destination must not look out again and again.** With one threshold of 2 s, a ledger that acknowledges every 5 s has its window lifted for 3 s of each 5, and falls behind for ever.
So a lane that has an excess waits 10 s. A ledger that needs over 10 s for each step still falls behind, up to the shares of disk.

## Calls

Ten minutes of the ordinary mix on one lane grant 6 billion fuel. A flat bound of that size would let one user on each of five lanes queue 45 to 90 s of computation, where the bound of 512 million allows 4 to 8 s.
Not counting small calls would pass our tests and stop nobody, since an attacker can send small calls too. The ordinary mix has 0.9 fuel for each byte of cost, so each waiting byte now makes room for one unit.
A call's own bytes count too, which at first raised a lane of calls alone to 546 million. That drain had no 6% to spare, so the fixed part is now 480 million, and the total 512 as before. Calls among other traffic add at most 3 ns for each byte that waits.

## What it costs

- A captured source can write 51 GiB to a destination at once, in place of 17, and a lane's default share is 24 GiB in place of 8.
- Hostile users can take three times the bytes, so a replica's worst case for each second of retention triples.
- A sponsor who sends far above its fair share is refused sooner, since the bucket now fills in less time.
- A long backlog for a database is no longer applied within ten seconds, unless its governors choose that the window always binds.
- Beyond about 100 million messages on one lane, the destination's meter slows the drain to the budget. Lifting that would let a captured source that has been silent for a year write a year's budget at once.

# How the explorer knows, without costing the network anything

**The problem.** The explorer must show each lane's rate, backlog and oldest age, a message's times, and why it waits, at 20,000 messages a
second. The network's budget of cores has no room for a watcher, and `tidewater status` starts with no memory at all, yet must give the same answer.

| option | why not, or why |
| --- | --- |
| follow every block and index every message (reasoned about only) | it costs as much as a full-size client whether or not anybody looks, and a command that has just started knows nothing |
| have nodes keep times for each message (reasoned about only) | work on the hot path, and answers that nobody can check |
| **ask the headers** | a final header holds its time and every lane's counts, and those only grow. So "when was message 17 sent?" is a search over heights, and every probe is verified |

The search starts from the tip with doubling steps, since most answers are a block or two back, and remembers headers, so a lane that is stuck
costs nothing more after the first look. All who ask within 0.8 s share one answer.

**Measured** once, on a full-size network at 20,000 a second, with an unoptimised explorer, on a shared machine whose load average was 70 to 100:

| the explorer's process | |
| --- | --- |
| before anybody has looked | no CPU at all in 5 s |
| with a browser on the front page | 0.045 cores, 34 MB |
| a fresh reading of the health | 0.25 to 0.7 s |
| a message's status | 60 to 150 ms; 190 ms for the whole command with 14 validators down |

What the answers cost the nodes was not measured.

**Two wrong guesses**, both seen in that run. I took an open, quiet connection to be free, but after one look the process went on using 0.025 cores, with nothing to do but
keep its connections to 64 nodes alive. Now the gateway hangs up once it has been idle. And a lane's oldest age was counted until the
search ended, so it included the survey's own half second: the first picture showed ages of 300 to 960 ms beside a latency of 140.
Counting until the tip arrived still added the answer's own way. Now it is counted until the tip was asked for.

**Measured again** with a release build, at 20,000 a second with a browser on the front page, on the same shared machine (load average about 90):
over 23 readings the lanes' oldest ages had a median of 60 ms and a greatest of 186, beside a median latency of 43 ms. An age is the longer because it runs
until the block that applies is final, where latency stops when that block is proposed. The health took 2 to 88 ms, mostly as a shared answer, and a
status with all its times 14 to 104 ms. `docs/explorer.png` is from this run.

**A validator's lag** is not its distance in blocks. An idle ledger makes blocks that need no vote, so a validator that is 5 ms late for the first
checkpoint in an hour would be thousands of blocks behind. It is the age of the first block after the one that it signed whose counts differ.

**What this cannot give.** No header records when a message was submitted, certified or acknowledged: see [stage-times.md](stage-times.md). Latency is from
block time to block time for each lane's newest message: a sample, and no percentile. Relayers have no address, so "no relayer is delivering" is what
remains when a lane has its votes, its destination makes blocks, and it still stands.

**The fuzzer** (Schemathesis, on the generated description) found that a client hung on its seventeenth transaction ([bugs.md](../bugs/bugs.md)), and that
the description called unsigned numbers signed. Its check that all valid input is accepted is off, since no schema can say which hex is a transaction.

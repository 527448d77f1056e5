# Two failure domains, and copies that are never mixed

## The problem

A ledger that loses every current copy cannot go on without abandoning blocks, and three rounds of fixes never made that safe. So a second copy must be the usual case. Yet `init` accepted any placement, and nothing said that one disk held a whole ledger.

Where a second copy existed, a start searched among mixtures of the two copies' files, by name. Two copies that had each been repaired once both had files called `damaged-1.*`, of different stores, and one set replaced the other. Each fix added a rule about which file wins: five were in force.

## Who must have a second copy

| option | result |
| --- | --- |
| A warning | Rejected. It is read after the loss. |
| A mirror for every replica | It doubles the writes of four replicas on four hosts, which are four copies already. |
| Exempt loopback addresses | It would have spared editing 30 tests. But then no test would meet the rule, and a trial that becomes real keeps its exemption in silence. |
| **Refuse unless each machine's loss leaves f + 1 copies, or the owner writes `single_copy`** | Chosen. `up` writes it, since it is one machine. |

A mirror counts as a failure domain of its own. That holds only if its volume outlives the machine, which no program can check, so `health` names such a ledger all the same.

## Choosing between a store and its mirror

| option | result |
| --- | --- |
| Keep the search among mixtures | Up to 64 full verifications, and it cannot judge the files from before a gap. |
| The newest intact copy wins, and the other is erased | It loses a damaged copy's newer blocks. |
| **The newest intact copy wins, and the other becomes a read-only source if it may hold more** | Chosen. The repair verifies each block that it takes, and existed already. |

A source is a set of files under a prefix that no other copy has. Real subfolders would need a second kind of disk, for no further safety. The choice is one pure function, whose test tries every pair of conditions.

**A wrong guess.** Two whole sources seemed as good as any mixture of them. They are not: if one has lost a block and the other that block's header, neither can serve it. A source therefore reads a block that it lacks from another copy of the same store, checked by its digest.

**What it gives up.** Two damaged copies now cost a rebuild and room for three copies, where a mixture took one start. A lane's segment whose `pages` are lost in one copy and whose `offsets` in the other needs a replay or a backup.

## What a mirror costs

[`measure.py 2000`](../../experiments/mirror-cost/measure.py) ran two ledgers of four replicas side by side, one with mirrors, each sending 1,000 messages a second. These are the ranges of four rounds of 12 s, with a debug build on four cores of a busy virtual machine. Store and mirror shared one ext4 disk.

| for each replica | no mirror | mirror |
| --- | --- | --- |
| Processor time, of one core | 20.4 to 21.6% | 21.6 to 22.7% |
| Bytes written | 0.72 MB/s | 1.38 to 1.43 MB/s |
| From a block's decision until it is durable, median | 6.0 to 7.5 ms | 8.0 to 10.2 ms |
| A send through the gateway and the Python client, median | 166 to 187 ms | 160 to 194 ms |

So a mirror costs 4 to 8% more processor time, twice the bytes, and 2 to 3 ms for a commit, since the two syncs follow each other. The client's figure, from about 30 sends in a round, is too noisy to show that. Syncing both at once was not tried, nor was the full load.

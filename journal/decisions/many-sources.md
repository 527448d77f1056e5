# Validators of many sources

**Summary.** What travels from a source to a certificate now follows the lanes that moved, and an idle source costs almost
nothing. `wide-quiet.toml` went from 24 cores, 29 GB of memory and 40 GB of disk to about 5 cores, 12.5 GB and 1.5 GB. It asks for at most 5 cores and 12 GB.

## The problem

Each checkpoint reached each validator whole, with a proof for each lane. Each vote repeated it whole, in the validator's log and
to each relayer. Logs and buffers were sized for a number of checkpoints of each source, so they grew as the square of the ledgers.
With 128 ledgers a validator allocated a log of 940 MB before its first vote. Each retry opened a new connection, and each
connection was pinged.

By arithmetic, a round of 100 ms among 64 ledgers brought a validator 3 MB where the floor is 0.34 MB. A full set of relayers
received 39 MB of votes where the floor is 0.2 MB.

## The changes

| change | effect | what it costs |
| --- | --- | --- |
| Retries share a channel, and an unused connection is closed | No storm of handshakes at the start | |
| A process sends a bounded number of pings in all | Pings no longer grow with the ledgers | Among more than 12 ledgers, a silent link is noticed within 6 s and not 1.5 s |
| The log of votes starts small and grows with use | 5 MB and not 940 MB | Its length no longer shows that it was cut short. The seal does |
| A ledger of one replica makes a checkpoint at each start, and no block after an empty one | Its validators become ready | |
| A header travels as its difference from the stream's last, with the subtrees appended to each lane | No proof for each lane | A validator keeps each lane's frontier. A stream's first item is whole |
| A vote travels as digests, which the relayer resolves against the headers that it follows | Under 50 bytes for each checkpoint | A vote waits for its header |
| The log stores differences | Less to write and sync | |
| The windows of signers and of aggregators shrink as sources are added | Memory is linear in the ledgers | Among 128 ledgers, a validator signs on request only for the last 4 heights |
| A batch is closed by the ticks of its checkpoints' times, and not by arrival | Validators that are late agree on their batches. In `changes.toml` proofs fell from 991 to 623 bytes a message | |

The differences are taken between encoded bytes, so they serve the headers of both rules. The validator rebuilds the header and
checks its signatures as before, so a false difference is only a bad header.

## Figures

`wide-quiet.toml`, single runs. The first row is from an idle machine of 32 cores. The others are from a build without
link-time optimisation, on 20 cores of a busy machine, with the data in memory. The changes were not measured one by one.

| | cores | memory | disk | p99 | start |
| --- | --- | --- | --- | --- | --- |
| Before | 24 | 29 GB | 40 GB | | |
| Connections, pings and the log, in a shortened run | 8.6 | 16.8 GB | | | 16 s |
| With differences and digests, shortened | 5.7 | | | 1,567 ms | |
| With fewer wake-ups and the relayer's and the client's own changes, shortened | 4.5 | | | 276 ms | 7 s |
| The same at full length | 4.4 | 12.5 GB | 1.6 GB | 290 ms | |
| At full length with a window of 4 heights and not 8, beside a whole test suite | 5.4 | 12.4 GB | 1.4 GB | 306 ms | 7 s |
| The same, shortened and with a profiler | 7.3 | 11.4 GB | | | |

Memory is the sum of resident sets. About 3.5 GB of it is the program's shared pages, counted once for each of 170 processes.

## What is left

- The second replica that a validator follows sends the same differences, which are dropped undecoded. It could send only signed heads.
- The simulation hands whole headers and votes to the state machines. Differences and digests have unit tests and the tests of real processes.

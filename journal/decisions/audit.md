# The load, the figures and the audit

**The problem.** `tidewater bench` is the judge of every other decision, so it must not flatter. It has to send up to 200,000
signed transactions a second on time, remember 13 million messages, and check each against the ledgers in a minute or two.

## The load

The schedule is a pure function of the scenario and the seed. A pool signs it most of a second ahead, and one thread sends each
transaction when it is due. A message's clock starts at its scheduled time, so a load that falls behind counts against the run.

- *One Poisson process for each signing thread* (reasoned about only) needs no queue. But then a seed means something else on a machine
  with other cores, and a hot account's nonces depend on a race.
- *Signing everything beforehand* (reasoned about only) takes the load's cost out of the run, and 3 GB for `outage.toml`. It also cannot
  go on for ever, which `up --load` must.

The rule earned its keep in the first full-size run (`84da4fc`, `promise.toml`), on a machine that compilers had taken (load average 229; the
network got 3.7 cores). From final to applied, p99 was 12 s. From the scheduled time it was 122 s, and the report said why: the load
itself had run 118 s late. A clock started at the actual send would have hidden nine tenths of that.

It also showed a wrong guess. Two signers split each 20 ms of the schedule and waited for each other, which is ample on an idle machine. On a
crowded one, whichever the system had put aside stopped both: a second run, with 9 cores for the network, was still 9 s late. Now each slice is
a job of its own, and there are more threads than the work needs.

## The record

A transaction and a message take 32 bytes each. A body is remembered by 8 bytes of its SHA-256, which is enough against bugs. Against
forgers the audit relies on the proofs, which it checks in full. The record's room is reserved at the start, since copying a
vector of 400 MB would show up as latency.

## The audit

It has two halves. The survey does the I/O and the cryptography, and boils each lane down to 32 bytes a message at either end. The judge
is a pure function of that and the record. So the tests play a whole run in memory, with the real load and the real books, and doctor
one thing at a time.

- *Replaying the blocks through the books* (reasoned about only) would be less code, but it would repeat any bug in the books and agree
  with itself. The audit works each balance out from the messages instead, and compares it with every replica's.
- That needed one new call, `Balances`. Asking for 2 million accounts one by one, on four replicas each, would have been most of the audit.
- A lane is read at both ends: the source's outbox under its final header, and the deliveries in the destination's blocks under their
  certificates. Reading only the deliveries would do while the committee is sound. After a forgery it could not say what was displaced.
- Only one replica of a ledger is asked for whole blocks. The others give every finality proof and entry, since a header binds the rest.
- The faults that never end are not healed first. Healing would let the audit read more replicas, and would also deliver what the run had failed to.

## What the figures take on trust

Final and applied times come from files that the honest replicas write. They note a block as final when the engine decides it, which is
before its finality proof exists, so the relay's share errs upwards. So do the percentiles, by a thousandth at most.
The end-to-end figure needs none of this: it uses the load's clock alone.

## What it costs

Single runs at `81a3076` or just after, on a 32-core machine that others kept at a load average above 100.

| | measured |
| --- | --- |
| the load at 20,000 a second (`promise.toml`) | 0.9 cores and 0.3 GB; 52 ms late at p99 |
| the load at 200,000 a second for 5 s, against ledgers that were down | 5.0 cores; it kept the rate, but was 472 ms late at p99. Reading receipts at that rate was not measured |
| the audit of 1.0 million messages on 24 replicas (`promise.toml`) | 3.6 s |
| the audit of 4.9 million messages in batches of 5,000 (`bulk-files.toml`) | 7.6 s |

## Clocks on different machines

Final is on a source's clock and applied on a destination's. We could have asked operators for synchronised clocks and their daemon's own estimate of its error, but
could not have checked it. So the load asks every replica the time, and takes half the quickest round trip as the error (`figures/clocks.rs`). That holds however lopsided
the link is. Its price is that the bound between continents is as wide as the round trip: we measured 4 to 15 ms in one building, and 226 ms across three regions.
The first version took the quickest reading in each five seconds of the calendar. A reading that had waited for its handshake could have such a window to itself, and the bound was then 690 ms.

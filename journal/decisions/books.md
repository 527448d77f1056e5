# The books

## Applying a backlog

**Problem.** After an outage a destination has 12 million messages to apply, on one thread, and a snapshot must
not stop it. `cargo bench -p tidewater-books` applies 100,000 transfers with 64-byte memos to recipients scattered
over 333,334 accounts and four assets. The machine was shared and badly overloaded (a load of about 150 on 32
cores), so the figures are good for choosing and not for quoting.

| balances | million transfers a second | cloning the books |
| --- | --- | --- |
| pages of 512, copied on write | 2.6 to 3.5 | 58 µs |
| one plain vector for each asset | 2.9 | 1.6 ms |
| either, with only 100 recipients | 22 | |
| pages, reading 64 messages ahead | 7.3 to 9.3 | as the first row |

**A wrong guess.** We blamed the atomic check that copy-on-write makes for each write, and tried plain vectors
(a two-line change to `accounts.rs`). Nothing moved. With 100 recipients both ran seven times as fast, so the
time was cache misses, taken one after another.

**Chosen.** Pages, and a short loop that reads the next 64 balances so that their misses overlap. With one call
in twenty the rate went from 1.6 to between 2.0 and 3.1 million a second, and calls now take most of the time: the
example contract takes about 4 µs, with a fresh instance each time. Reusing instances was not tried, since what one
call left in memory could reach the next, and a restarted replica would disagree. A call with too little fuel to
start costs under 0.2 µs. A snapshot with 100,000 changed balances took 8 ms, on a clone.

## Bounding a block's work

These were reasoned about, not measured. A lane's messages cannot be reordered or dropped, so a flood of greedy
calls can only be spread over blocks. Counting the fuel that callers *declare* would let a leader cut deliveries
beforehand, but generous limits would then slow a lane that burns little. So execution counts what was burned, and
stops in the middle of a delivery. The budget is for each source: with one budget for the block, whichever lane came
first could starve the rest. That budget proved far too large: see [fair-shares.md](fair-shares.md).

`wasmi` compiles lazily by default and charges the first caller for it. A restarted replica has another first
caller, and would fork. Contracts are compiled eagerly, and the tests execute every block a second time on books
restored from a snapshot.

## Keeping a handover's finality

A source must keep each handover's finality proof for ever, in snapshots too. But replicas hold different quorums
of signatures, and snapshots must be identical. So the proof returns in a later block, as a submission, and the
first one wins.

## Who may unseat a committee

The first design had every ledger follow whatever the ordering ledger's committee certified. After a recovery on
another ledger, that would let the committee that had just been thrown out hand itself back in. Now a ledger follows
only a handover that its own sitting committee certified. The price is that rotation stops for a recovered ledger
until governors have given it and the ordering ledger the same committee.

# A congestion window for clients

## The problem

On links below its load, a ledger should carry half of what they allow, refuse the rest, and be back within 5 s of a heal. [With eight clients it collapsed](../measurements/narrow-links-on-machines.md#eight-clients).
Each client could always have about 1,000 transactions in flight, and a refusal freed that room at once. So clients sent as fast as they were refused.
A client also gave up after f + 1 refusals, while the other replicas held the transaction and proposed it.

## The design

A transaction that gives up on "try later" must fit in a congestion window (`client/src/session/dispatch/congestion_window.rs`).

- Each transaction that f + 1 full mempools refuse shrinks the window by four times its weight, down to zero. So a refusal never makes room for another transaction.
- Each final transaction adds an eighth of its weight, and each tick of 25 ms adds one small transaction. There is no new timer.
- A transaction gives up only when a quorum of mempools is full. With fewer refusals an honest replica may hold it, so the client waits for the block.

We meant to delete the older bound, which allows what became final in the last 600 ms. It stays, inside the window, because the first version below was worse without it.
We did not build the alternative in which a full replica stops reading. It would delay every sender who shares a connection, as at a gateway, and HTTP/2 buffers 32 MiB before a client notices.

## Measurements

The machines, load and faults were those of [the earlier entry](../measurements/narrow-links-on-machines.md#narrow-links), with two differences. The destination, the validators and the relayer shared one machine of 8 cores, and the release builds had no link-time optimisation.
The eight clients shared another machine. Each figure is one run's receipts a second, from second 10 to second 68. These are all the runs.

| version | 100 Mbit/s | 60 Mbit/s | 15 Mbit/s | 30 ms, 0.1% loss | 30 ms, 1% loss |
| --- | --- | --- | --- | --- | --- |
| the links allow | 13,900 | 8,300 | 2,080 | 6,600 | 1,670 |
| before (`c42a1ed`) | 8,531 | **1,234** | **127** | **1,512** | **375** |
| one window for loss and delay (`715c093`) | 8,845 | 5,316 | **870** | 5,548 | 1,342 |
| the old delay bound, and giving up at f + 1 | | | 1,040 | | 1,403 |
| that, giving up at a quorum | | | 1,178 | | 1,604 |
| that, with gentler steps: twice, a 32nd, and half a transaction | | | 1,137 | | |
| the design, with the bug below (`aad612e`) | 8,962 | 5,359 | 1,183 | 5,777 | 1,356 |
| the design (`f790e3e`) | 8,969 (65%) | 5,034 (61%) | 1,091 (52%) | 5,052 (77%) | 1,528 (91%) |
| the design, with clients that never give up | 8,792 | 4,723 | **881** | 5,426 | 1,557 |

The last three rows ran `8257d34`, the last two of them with the fix. With clients that give up, every run was back within 2 s, and those of the design within 1 s.
The first version's window grew to 4,000 transactions while it was unused, which is 5 s of the narrowest link for eight clients. It also reopened too slowly.

**One audit failed**, in the row with the bug, at 15 Mbit/s. Three valid transactions were reported as invalid, and had taken effect. By our reading of the code, two replicas were full, and a third had executed the transaction and answered "nonce used".
The client then gave up with that last reason. Now only "try later" can make it give up, and a unit test has that order of replies. All other audits were clean.

## The overload signal

The old rule needed a block that filled a shrunken limit, which does not happen when clients hold their surplus back. They do that only once a queue has formed, so views are slow even then.
A view now counts as congested if its parent block holds work, and views usually take more than 100 ms plus three round trips. A replica reports overload when congested views outweigh the others by 1.5 s.
In the design's runs, `health` said "cannot keep up" in 206 of 208 calls on narrow links, in none before, and in none later than 3 s after the heal. The case of one client has only a unit test.

## What is left

- **At 15 Mbit/s there is little margin.** The worst second's p99 was 11 s, and 15 seconds had no receipt. A replica sent about 12 Mbit/s, and each client reads every block's events from two replicas.
- **Clients that never give up have no such window, and got 42% at 15 Mbit/s.** Each may have 8,000 transactions in flight. Their backlogs of up to a million took 13, 19 and 22 s to clear, and over 23 s in two runs.
- A ledger that clears a backlog in slow views also reports overload. One whose processors are full while its views stay under 100 ms does not.

# Sets of payments, runs of outcomes, and packed keys

**Problem.** One transaction for each payment took 85% of the databases' time, a backlog drained at 22,000 a second, and each pruned key kept 139 bytes. `ledger.pay` also had to declare a batch for its callers' sake, so it [paid twice](sql-send.md) for a function with a random key.

**Floors.** A plain debit with an outbox row takes 40 to 55 µs on a Unix socket. COPY with one summed update takes 6 µs a credit in batches of 8,192.

**Method.** Figures are the backends' processor time on PostgreSQL 15 and tmpfs, with the variants taking turns. The machine's load was 60 to 240, and one statement's cost varied by half between runs, so trust the ratios.
`cargo run --release --example payment_cost ROUNDS EARLIER_SENDS` measures each part beside the floor, over TCP.

## Sending

| | times the floor |
| --- | --- |
| `pay` of `488b43de` | 4.6 to 5.2 |
| with the `debit` hook and the restore gate | 6.3 |
| one statement checks and inserts, and error texts are built only after an error | 5.8 |
| a session checks the gate once, and the example's hook has a branch for one payment | 4.3 |
| no index entry for a send's entry in the books | 4.2 |
| no hash of the key while nothing has been pruned | 3.8 |
| the hook's account lookup is a statement of its own | **3.6** |
| `pay_many`, 50 rows of one sender | **0.75** |
| `pay_many`, 50 senders | 1.4 |

**A single send misses its target of three times the floor.** The profile is flat: PostgreSQL builds each plan node and expression anew in each transaction, and a send has eight statements.
A second, cheaper validation with the register frozen into the plan gave 11%, and was left out because the rules would exist twice. With that, and without the checks of the account and of pruned keys, a send still took 3.2.
Once keys have been pruned, a row of a set costs 16% more, and a single send about 12% more.

A set takes all of its keys in sorted order, and then all of its accounts, so sets cannot deadlock. Ids are drawn first, so the sends still leave in the caller's order.
A call of the hook that does not debit every row is rolled back and bisected. Trusting its refusals would be quicker for a set with a bad row, but a hook that debits and then refuses would lose money, and one that raises would fail the good rows.
Falling back to one `pay` for each row would take keys and accounts alternately, and so could deadlock.

## Steps

| | `488b43de` | now |
| --- | --- | --- |
| a delivery, in steps of 8,192 | 33.4 µs, 721 B of WAL | 12.7 µs, 578 B |
| taking, numbering and settling a send | 24.4 µs, 854 B | 12.0 µs, 382 B |
| a step with one payment each way | 3.9 ms | 3.8 ms |

These changes were measured together. Alone, in prototypes, building the effects in one pass gave 14%, binary effects 31%, one `received` row 12%, summed books 13%, and runs 37% of an outcome.

- **Runs** lie within a block of 64 ids, so the old primary keys find them, and an old row is a run of one. No data is migrated. `tidewater.outcomes` joins `sends` so that a condition on `send` still uses an index, which costs a listener one lookup for each outcome.
- **The example's books** insert one sum for each account and step. Updating a total would be as cheap, but a long reader would keep every version of a busy account's row, and each step would walk them. The price is that `ledger.entries` has no index by credited account.
- Half of a delivery is now the lookup of each distinct account and its index entry. A hash index, a covering index, an index on the account's hash and forced hash aggregation each gave between 17% and nothing in two runs, so none was kept.
- **Larger steps** gave about 15% from 8,192 to 16,384 messages, in runs that also had smaller records, and nothing that could be measured at 32,768. The share grows only while steps are short, so a slow owner's function sees the old sizes.

**The drain misses its target of 100,000 a second.** In a network on the loaded machine it was 35,000 to 80,000, and about 47,000 on average. The database took 16 to 20 µs a message and the agent 5, one after the other.
The load's references are binary, and so twice as long in SQL, and one refusal costs a batch three more passes. What is left to try is to plan the next step while the database commits this one, and to sum the credits outside the step.

## All told

With two million earlier sends and `jit = on`, `payment_cost` gave these figures, before the last change in the first table. They are within 15% of those without history.

| floor | `pay` | `pay_many`, one sender | any senders | taking and settling | delivery |
| --- | --- | --- | --- | --- | --- |
| 91 µs | 301 µs | 46 µs | 113 µs | 10.0 µs | 12.5 µs |

Each network below ran once, for 13 to 29 s, on shared cores at a load of 150 to 640. The last three ran a slightly earlier build.

| network | offered | the databases' time for a payment | end to end, p99 |
| --- | --- | --- | --- |
| two databases, `488b43de` | 1,500 | 1,527 µs | 391 ms |
| two databases | 1,500 | 1,409 µs | 242 ms |
| two databases, sets of 50 | 15,000 | **115 µs** | 2.0 s |
| `postgres-bulk.toml` | 60,000 | 124 µs | 1.2 s |
| `postgres-bulk.toml` | 100,000 | overloaded: about 50,000 were applied | 21 s |
| `postgres.toml` | 20,000 | 1,560 µs, and 11,100 were carried | 27 s |

So a payment in a set costs a thirteenth of an earlier single one in a network, but only about a fifth on one warm connection. A single send costs five times as much on a pool of cold backends as on a warm one, and none of these changes mends that.

On loopback, a synchronous standby added 0 to 0.5 ms to a send, and 0.5 to 1.3 ms to a set of 50, in three alternating runs. After a primary was killed under load, both lanes moved again in 1.2 s.

## Keys

A pruned key is 24 bytes in a page of up to 80, which a range of hashes owns. A narrower row for each key would still take about 108 bytes. Keys wait in the old table until `pack_keys` merges them in the order of their hashes, because writing a page for each pruned key would take 2 KB of WAL.
No key is ever dropped. Dropping those of expired sends looks safe, but a repeat that computes its expiry anew would pay again.

## Receipts

A receipt took a binary search in the store, and a connection has four queries at a time. The agent now keeps its newest 8 MiB of headers and of deliveries, and the cursors that earlier searches saw.
With 50 ms between the agent and its database, 16 clients read 279 recent receipts a second, and 17 from `488b43de`. An older receipt still takes at least two round trips. A payment's outcome then takes 0.3 s in both releases.

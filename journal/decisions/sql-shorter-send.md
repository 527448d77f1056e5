# A shorter send, with its rules written once

**Problem.** The backends that send took [15 of 28 cores](sql-cold-sends-and-drains.md) in `postgres.toml`, and the databases were overloaded. A prototype in one function cost a third less, but had its own copy of every rule and ignored the owner's functions.
**A send now costs 16% less, which is half of that gain. It is still just over its target of twice the floor.**

**Method.** The figures are the backends' processor time on PostgreSQL 15 and tmpfs, with `pgbench`, 333,334 Zipf accounts and 15% notices. Each variant has its own database on one server, on four cores of a crowded machine.
Runs in turn differed by 20% with no change. So the variants ran at the same time, at the same rate, and only figures of one row can be compared.

## One send

| µs, in three runs | before | now |
| --- | --- | --- |
| 32 connections | 724, 739, 718 | 603, 625, 604 |
| 8 connections | 704, 793, 762 | 609, 666, 647 |
| 1 connection | 365, 359, 354 | 295, 303, 308 |
| 8 connections that planned before the gate last opened | 862, 933, 899 | 604, 669, 639 |
| 8 connections, calling `tidewater.pay` | 773, 794, 776 | 769, 756, 742 |

The profile is flat: no function has 6%. These variants ran with 8 connections, and each figure is the mean of three runs, as a share of the cost before.

| variant | cost | |
| --- | --- | --- |
| no subtransaction while `account` is the installed one, and a notice skips the queries of a set | 0.92 to 0.94 | Kept. The first part alone gave 0 to 4%, which is noise. |
| those, with the register in the plan and no second change of settings | 0.90 | A changed register would have to write a new version of the gate. |
| **those, and `ledger.pay` calls `queue_send` and `debit_one` itself** | **0.81, and 0.84 with its checks** | Chosen. |
| those, and one function that is generated from a template | 0.78 to 0.79 | For 3 points more, the owner's function would hold a copy of Tidewater's rules. |
| that, with the register in the plan | 0.77 | |
| the prototype | 0.67 | It has shorter rules, and looks for no changed function. |
| a debit, an outbox row and an entry, behind a privilege boundary | 0.41 | The floor. |

Leaving out the validation, or the check for a second send, each gave 1 to 9% in two noisy runs.

`ledger.pay` takes the short way only while `tidewater_private.debit` is as it was installed. It compares the function's definition for each send, which is why that function is now short.
Comparing only when a session plans would be cheaper, but a plan is dropped only for a function that it calls. That does hold for `account`.

**Books of the owner's own gain only 3%**, since they go through `tidewater.pay`. An upgrade from schema 21 replaces an unchanged `debit`, and leaves `ledger.pay` as the owner has it, so it gets no short way either.

**The gate.** A session keeps the gate's version in its plan. One that had tried to send during a failover kept none, and checked the gate in full twice for each send until its tables were next analysed. It now discards its plans once it finds the gate open.

## Sets of 50

The example now debits all senders in one statement, unless one has a rate limit, or 64 rows. Taking all rate limits first and all totals afterwards could deadlock with a set that is being bisected.

| µs a payment | before | now |
| --- | --- | --- |
| any senders, who have paid before | 121, 138, 134 | 126, 110, 116 |
| any senders, many for the first time | 162, 137 | 149, 130 |
| one sender | 73, 75, 71 | 71, 78, 76 |

That is a tenth, together with the subtransactions, and far from the prototype's 45%. The check of each sender's login is still a call of `own_account`, which the owner may have changed. The bench's sets have one sender, and gain nothing.

## A send's status

The bench's load did not prepare its query of `tidewater.sends`. One lookup took 3,920 to 4,330 µs, and takes 620 to 730 when it is prepared. That is still as much as a send, because the executor starts both branches of the view.
`outcomes_after` takes 1.8 ms for each call, nearly all of it planning. The readers of outcomes take 0.2 cores in `postgres.toml`, so it was left.

## In a network

Two databases, four validators and one relayer ran for 10 s on four cores, in debug builds, before and after in turn. No full-size network has run with only these changes.

| | before | now |
| --- | --- | --- |
| 2,500 a second: the databases' cores | 2.19, 2.68, 2.66 | 2.28, 2.44, 2.23 |
| its p99, in ms | 73, 160, 137 | 94, 144, 90 |
| 1,000 a second with a status query for each, once: the databases' cores | 3.26 | 1.84 |
| its rate and p99 | 667, and 6.1 s: it failed | 1,002, and 62 ms |

The first two rows are within the machine's noise.

## What failed

A first test of the upgrade expected a check in `ledger_private.debit` to hold for a set. It had never held: a set that fails is bisected into single payments, which seldom call that function.

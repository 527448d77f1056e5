# Review: an application on a PostgreSQL ledger

**The attacker** has a login in the role `tidewater_app`, on a server on which `install --confine-apps` has run, or is an application on another ledger. Everyone else is honest.
The review used PostgreSQL 15 and a development build. It found no way to mint value, to have a payment lost or applied twice, to make an outcome false, or to crash the agent.

## What worked

| attack | result | fix |
| --- | --- | --- |
| `ledger.pay` from any account | Any application could spend any balance, and block an account with an open transaction. | An account has one login. A new login has no account until the owner calls `ledger.assign`. |
| 200 notices of 1 MiB in one statement, which cost nothing | 1.2 s of work delayed the next payment by 48 s, and added 500 MB to the two databases. | `ledger.assign` gives each account a rate limit, whose clock stands still inside a transaction. |
| 30,000 nested savepoints and one write | The idle session kept the lock table full. Every new connection failed for the 180 s that the test waited. | The agent ends the session. |
| `ALTER ROLE ... IN DATABASE` in an open transaction, and `ALTER DATABASE ... RENAME` in a second session | Neither fires an event trigger. Every new connection hung for the 180 s that the test waited. | The agent ends the session. |
| `EXPLAIN ANALYZE CREATE TEMP TABLE`, large objects, `pg_logical_emit_message` | Tables, lasting data and WAL of any size, in spite of the ban on DDL. | `PUBLIC` loses these privileges. |
| An error of 20 MB that the client does not read | PostgreSQL sends an error before it releases locks, and ignores `pg_terminate_backend` meanwhile. With `ALTER DATABASE`, one session blocked new connections, unnoticed by the first fix. | None is possible. The agent logs the address of the connection to close. |
| The same with a serialization failure, in a read of `tidewater.received` | The session kept its lock on a page, and **the agent's step hung** until the client was killed. The waiting payment was then delivered. | None is possible. The guide says how to find the session. |

The tests are in the two files named `hostile_application.rs`. The first two attacks were shown by hand on `up`, since their tests need `ledger.assign`. The last was shown by hand only.

## The choices

**A rate limit, and not a fair queue.** A queue for each login would protect owners who write their own `pay` too. It was not built: each step would scan lanes times logins, and sends from two logins would lose their order.
The limit's state is in a table that no step reads, because an application could otherwise slow credits by leaving dead versions of its account's row. An account with no limit pays for one more comparison: on a busy machine 4,000 payments took 256 to 487 ms, and 260 to 336 ms before.

**Ending sessions adds a timer.** No privilege or trigger covers savepoints or statements on shared objects, and an application can undo any timeout that is set for it. So the only defence comes afterwards.
The check runs once a second on the connection that sends notifications, which outlives a failed session. It keeps 32 advisory locks between calls and releases them first, since reading the roles needs room in the lock table.

## What did not work

- **Values.** The largest notice, in text and in hexadecimal. NUL, surrogates and JSON escapes. Expiries in 1970 and in the year 294,276. Recipients that are clearing accounts or hexadecimal aliases. Each was delivered, or refused and refunded, truthfully. The agent's memory peaked at 75 MB under the flood.
- **The caller's settings**, which `security definer` functions inherit: `standard_conforming_strings`, `array_nulls`, `transform_null_equals`, `bytea_output`, the client's encoding, and an argument's collation.
- **By reading only:** losing a send through the cursor with subtransactions or late commits; making the SQL take more than the agent's check allows; making the agent's two passes disagree with refusals; reaching an error that stops the agent.

## What is left

- An application can reconnect and repeat an attack on the locks, and may take the reserved locks in the moment that they are free. It can exhaust memory or the disk, or stop the lanes with an error that it does not read, which the agent's log does not explain. [postgres.md](../../docs/building/postgres.md#what-an-application-cannot-hold-up) says what an operator can do.
- Every application can read every other's sends, receipts and balances.
- An owner's own `pay` needs its own check of the caller, and its own limit. The limit is for each account, so an application with many accounts has the sum, and one with many connections can commit 10 s of its rate from each at once.
- Another ledger's applications can fill the disk at twice their lane's budget until the owner prunes.
- An error of class `XX` or `53` that a message's contents cause in the owner's function repeats the step for ever. The example ledger has none that the review found.

## Two races in the watcher

The test of savepoints failed in a run of the whole suite, and then in 4 of 16 diagnostic runs. The agents' logs showed two causes.

- Ending the session let the connector reconnect, which aborted the watcher before it had logged the login. Payments went on. The watcher now logs first, and ends the session in a second call.
- The watcher freed its whole reserve of 32 locks while the attacker was still filling the table. It then had none, failed on every call, and **the ledger stayed stalled**. It now holds 256, and frees 32 in each call.

With the first fix 1 of 16 runs failed, and with both none of 36. The test is unchanged. An attacker that refills the table eight times at the right moments can still defeat the watcher.

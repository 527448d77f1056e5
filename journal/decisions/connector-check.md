# Checking a connector, and serving clients of any kind of ledger

## The check

**The problem.** A connector moves money, and a mistake in it shows only after a crash. Its author has neither our test kit nor a network.

**How the check sees the books.** The four calls show no balance, so a connector that applied an effect twice would pass on replies alone. There were three ways to see more:

- A second gRPC service for tests. It would be production code that can open accounts, and more to write than the connector's own `Poll`.
- A long-running helper with a line protocol. It starts once, but needs a loop and a framing in every language.
- **A command with four verbs**, run for each question. It was chosen because most ledgers already have one. It costs a process start for each of about 130 calls.

Accounts are funded by an effect, so the command needs no deposit.

**When to kill.** A step takes a few milliseconds, and a restart up to seconds, so kills at random times would seldom fall inside one. The first kill follows a reply, which also measures the step.
Each later one comes earlier if the last step was committed, and later if it was not, by a shrinking stride. Twelve kills therefore gather around the commit, which is where two transactions in place of one would show.

**What it catches.** `--test connector_check` gives a small ledger one of 30 defects, five of them from [a review](../reviews/review-connector.md), and requires the right check to fail with the right words. The PostgreSQL connector passes with its server killed along with it.
One defect escaped at first: a ledger that rounds amounts through a float passed, because the errors of the chosen amounts cancelled. The amounts were changed.
The defects that depend on timing are exposed for 400 ms, so those tests show that the check looks in the right place, and not that it finds a short race. A missing `fsync` cannot be seen at all.

## Receipts from an agent

**The problem.** `status`, `send --wait`, a session's receipts and `recovery adopt` read the destination through the reference ledger's own service, which an agent does not have.

- **Use only the source's receipt.** It needs nothing new, but comes one certificate later, and cannot say that a message was displaced. It also cannot show governors what was forged, so no database could adopt a recovery.
- **Fetch the applied message from its source.** The agent would store nothing more. But a bank could not prove a payment that it received once the payer's ledger had pruned it, and a forgery is not at the source.
- **Keep each delivery.** This was chosen. The agent already wrote it, as the step's input. Inputs that deliver a message now go to a log that the owner prunes, in place of the one that snapshots delete, so nothing is written twice.

The agent serves them through `History` in `relay.proto`. It has no index, and finds a receipt by binary search over its headers, for each of the source's eras. The receipt has the same bytes as the reference ledger's, so clients verify both with the same code.

**What is still twofold.** The reference ledger does not serve `History`. Its `Lookup` and `Follow` have an index, caches and a stream without gaps, and the outside checker and the Byzantine replicas are written against them.
So the client chooses the call by the ledger's kind, in `lookup.rs` and `blocks.rs`. Everything else that the commands need of any ledger goes through `Relay`.

**Dropped headers.** An agent does not store blocks that did nothing. The gateway took a missing header for a pruned one, so a search for an old payment's block could stop at the wrong place. It now asks for the next header that is kept.

**After the source has pruned.** In a run by hand, a reference ledger with a retention of one second paid a database, and then sent it 54 MB until it had pruned that payment. `proof` still gave "delivered", from the database's copy.
No test repeats this: an attempt, on a saturated disk, timed out before the source had pruned. A proof still needs the source to answer, for its newest header and its committees.

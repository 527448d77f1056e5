# Votes of a lost history halted a recovered ledger (ledger-4, ledger-31)

**How it showed.** An independent review of the replica restored a ledger from a backup and recovered it. One decision from before the restore, sent by a Byzantine replica
or by an honest machine that came back with its newer disk, then halted the ledger for good (ledger-4). A tester of the replica's fixes found that a recovery never began if
the logs of votes were newer than the restored stores (ledger-31).

**Cause.** After a restore the views fell back, and the votes of both histories were valid in the same sequence of views. An engine jumped to the lost history's view, and
had to build on a block that was not on its chain. Catch-up also took the lost blocks, whose finality proofs are still valid.

**Fix.**

- A view's high 24 bits are its *voting era*, which is the epoch that the Simplex engine signs in every vote. Replicas that go on by a recovery vote in that recovery's era,
  with an empty partition of their logs. Every view of the lost history is then an old one. A recovery of a running ledger changes nothing.
- The new era has no fixed parent. A replica votes for its first block only if that extends its own last executed block, and a quorum reports the same one. From then on it
  takes no block of the old era. The rules for a lost log apply as before, and the era's first views count as doubtful.
- A replica stops its engine and rejoins if the ledger has moved to a later voting era, if a later order comes before its own has taken effect, or if the lost blocks turn
  up before it has voted for a block.
- A status lists the heights at which the eras began. A block of an earlier era is refused if f + 1 peers say that a later one began at or below its height, and so is a
  decision of an earlier voting era. A replica that has executed such a block stops, and keeps its data.

An honest replica signs the headers of one chain only. So if the lost blocks turn up during a recovery, at most one of the two branches is sealed any further.

**Tests.** `eras` in the node's `nemesis` tests, which are deterministic, and `testing/regressions/plain/recovery_beside_kept_logs.py`.

**Cost.** The status has three new fields, so a ledger's replicas must be upgraded together. Logs and blocks of voting era 0 are unchanged. A starting replica downloads
nothing until f + 1 peers list the same eras, or for up to 2 s. Eras from 2²⁴ on share one voting era. Speed was not measured.

**What remains.** A Byzantine replica that holds the lost blocks can give one more of them to one honest replica just as the other two vote for the era's first block. If it
then falls silent, the ledger waits until the governors repeat the order with a later era, or, if that first block was decided, until the odd replica gets an empty folder.
No confirmed block is lost by that. A wiped replica that reaches only a holder of the lost blocks takes them, and stops once it hears the others.

**What failed on the way.** A real process's runtime does not supervise tasks, so aborting the engine's handle would have stopped it only in the simulation. The engine's
own context now stops its tasks.

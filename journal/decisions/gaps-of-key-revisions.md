# The gaps that key revisions left

A review of key revisions had left one wrong answer and several stops, all found by reading. This entry says what each turned out to be. No signed byte changed.

## Evidence that rests on a retired key

The report said that one lying replica could have a fork listed. Among four it cannot, since a reader takes only what `f + 1` replicas list. But an agent is its ledger's only replica, and any captured ledger can do it.
What it shows is the same as what an honest ledger shows that recorded a thief's fork just before the revision, so no check of the piece can tell the two apart.

| option | why not |
| --- | --- |
| Verify only under the current keys | The runbook revises first and recovers afterwards, so the true fork would vanish when it is needed. |
| Only mark the piece | `convictions()` in Python, and every program that reads `/v1/evidence`, would still take it for a fact. |
| Require the holder's lane to be frozen | That is the same ledger's word again. |

Such a piece is now listed only if its source, or two other ledgers, hold it. Otherwise it is unchecked, which means "cannot tell". Either way it is marked, as rule 11.4 asks. A piece that names validators is always listed, or a recovery could keep them: the keys that it names did sign both statements. A frozen lane's cause still comes from its own destination.

Two kinds of true dispute had no file. The format needed no change for either: a file's key proof serves its chain, and its `revisions` serve its header.
A ledger already kept the unendorsed revisions of a dispute, and now serves them. `evidence make` had left the key proof out, and so found nothing in an era that revised keys had begun.

## The unsigned number of a revision

| who trusted it | effect | now |
| --- | --- | --- |
| `verify`, for a bare receipt | A true receipt was refused. | It tries each known revision, newest first. |
| The cache of a ledger's recovery | A replica could keep a stale proof there. | It keeps the ring's number. |
| A ledger's state, for the signed header of a handover or a recovery | **Anybody** may submit that header. With a high number it was never signed again, so after a revision no verifier took the era's recovery, and the lanes stopped for good. | The verified number is kept. |
| The backfill of the inbox archive | The same, for one replica's records. | The same. |

The last two were found by following each header to where it is stored. Verifying a header at each read would need no number, but costs three signature checks for each receipt that is served.
Elsewhere the number only chooses an error, or starts a search that verifies what it finds.

## Proofs that are read during a revision

The gateway had begun to verify a file that has key proofs. That left three cases. A process that knows a ring without its changes made a file with no key proof, which was not verified.
`tidewater proof` failed with an error about admissions, and a Rust program had to assemble the file itself, with no check. All three now call `Client::proof_file`.
It reads again if the ring grew meanwhile, and verifies each file that needs an admission or a key proof. An agent serves no file, only receipts that its reader verifies.

## Silent validators are no denial

The new test of sealers' keys failed its third run, on a machine with a load average near 350. Straight after the endorsement, `keys submit` knew of none, and advised proposing it again.
It had given the validators one second, and taken their silence for "no". `keys list` could show retired keys as current in the same way. Both now wait for a quorum, or say that they cannot tell.

## A second reading of the prepared recovery that gives way

A replica that follows an earlier decision cannot also vote to abandon that block. The driver does both on one task: it dispatches no earlier block once it has voted, and votes only on top of the block that it has dispatched.
One narrow case is left, by reading. It takes the decision, votes before the block arrives, misses the new era's decision, and hears from `f + 1` peers that the era has begun. It then executes the lost block, and stops
with the error for an abandoned history, as does any replica whose disk returns too late. It signs only the header that the ledger had signed before.

## What stays open

Each has a test that is expected to fail.

**A recovery can still overtake a revision of governors.** Terms are signed days before they take effect, and a ledger cannot refuse either the recovery or the key proof.
Refusing an approval while a recovery is pending would let a thief block the revision that drops it. Accepting an order under earlier terms would let retired governors choose the committee of a forged proof.
So the commands now ask the peers about a silent ledger, `keys submit` reports a void recovery, and a second revision confirms it. Before, no command could name a void recovery.
A peer's word counts only under the current keys, since terms make any order valid that they name.

**A ledger without keys disputes nothing until its revision is endorsed.** Letting a next key sign old headers is no help. While the endorsement is withheld, the stored signatures are still current,
and a guilty quorum forges a height above the last header, which contradicts none of them. The ledger would have to make blocks on its governors' word alone, and then the governors alone could take it.
Governors could also sign an invented header with keys of a throwaway revision, but the guilty committee could endorse that one, and the header would later prove a fork.
A real fix is a statement that the ledger has halted at some height, which is new signed bytes. Until then the case is that of a ledger that is down: its peers pause its lanes, and caps bound the loss.

**One replica with a backup from before a revision does not restore the others.** Its snapshot's certificate has `f + 1` signatures. If retired keys counted, one stolen key and one Byzantine replica could give the others any balances,
however long after the theft. Rule 5.10's overlap is no guard here, since empty replicas are always within it. Restoring the backup on `f + 1` replicas is the operator's word that it is true.

# A second reading of the round's last fixes

Somebody who wrote none of them read the changes from `ffe6407e` to `15451b00`, looking for losses, wrong answers and weaker tests. The verdicts rest on reading.

## The product

| change | verdict |
| --- | --- |
| [A ledger that has left starts without its former validators](../bugs/bug-tcore-8.md) | It can fork no lane. The rule applies only if the ledger's own state shows every lane closed, and no later state reopens one. It still needs its current stores, and any later header bars it. Its own accounts can fork if whole disks are rolled back, 13 of its 14 answers are lies, and the honest one has missed the later header. |
| [Leaves are released between the pages that an absent validator needs](../decisions/consistency-archive.md) | No loss. Only Merkle leaves past `proof_retention_s` go, and nothing goes in ranges before the validators have been polled. The sizes of handovers are held at both ends. A missing page would make a validator abstain, and never sign wrongly. |
| [A succession takes its peers from the validators' chain](../bugs/a-succession-missed-a-newcomer.md) | Right. The list is now a superset of the old one, and the same verified chain was already read. |
| [`recovery examine` lists in pages](../bugs/bug-known-19-ledger.md) | Its command, report and tests were read, and its comparison only in part. The totals cover the unlisted forgeries too, and say when they may be too high. |
| [Ids that a fork made ambiguous are refused](../bugs/an-abandoned-payments-id-names-a-later-one.md) | No wrong answer was found, in Rust or in Python. Before the recovery, a proof that is asked for by a bare id can still be the other branch's if the witness has no quorum. It shows its own bytes. Python takes the gateway's word that a bare id is not ambiguous. |

## The tests

| change | verdict |
| --- | --- |
| Set-ups wait for two minutes | As strict about what each script claims. Every changed wait precedes the verdict, and its end still fails the test. Where a verdict used the default of `ended`, it now names the old limit. A delay of under two minutes in a set-up no longer shows by chance. |
| Tests start when the machine has room | No limit, seed or workload of a test changed, and the 900 s are counted from its start. Ten more tests moved to the quiet stage, where they meet less chance load. |
| The flood of handshakes runs alone | The same flood and limit, without other tests' load beside it. |
| [The audit waits for a backfill](../bugs/audit-gave-up-on-a-backfill.md) | It compares the same data. Weaker in one respect: a backfill may take 120 s where it had 10 s, which no document promises. A replica that falsely says that it backfills fails after that time. |
| `copy_of_another_branch.py` makes its branch by an operator's word | As strict: the newer copy still has a payment that the ledger did not go on from. |
| Two fixtures learn the ends of eras, two tests ask by whole ids, and the checker expects a receipt's era | As strict. Each follows the rules of ids, and the test of governors also asserts that the bare id is refused. |

## The changes after those

The same reader went through the gateway's submissions and its feed, the shorter send and step of a database, the drain's shared buffers, and most of the archive, before each was merged.

| find | outcome |
| --- | --- |
| An archive's proof of a forged message beat the source's proof of the true one, so a displaced payment was shown as delivered. | Mended before the merge: the source's bytes decide. |
| The feed could keep a receipt whose own block had reopened its numbers, and give it to a stream as current. | Mended before the merge: a receipt has its certificate's era. |
| The test of the retention lets the gateway that took a payment answer its repeat from memory. | As strict. A new gateway must still say "too old", and the other's receipt must be the true one. |

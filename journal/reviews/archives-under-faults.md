# Archives under faults, SQLite in a power cut, and the weakened checks

**No statement or webhook lost, repeated or misreported a payment, apart from one known bug. Starved archives fell behind the pruning, and showed their gaps. A restored test found a halt.**

## Archives, statements and webhooks

[The check](../../testing/checker/chaos/README.md) was written by somebody who wrote none of them. It holds every row and event against receipts that it has verified itself.
All plays shared their machine, at load averages of up to 220, so none says anything about speed. None had a fork or a forgery.

| play | programs | messages | found |
| --- | --- | --- | --- |
| Five ledgers of four kinds, 26 faults | `42474383` | 25,879 | Nothing, in 153,266 rows and 22,955 credits. |
| The same at 2,500 a second, with pruned databases, old copies and an outage beyond the retention | `42474383` | 1,149,878 | A follower's cursor skipped rows after an old copy, which was known by reading and has been fixed. 389 gaps, all shown. |
| The first four groups of faults of `chaos/full`, at full size | `42474383` | 2,502,179 | No wrong answer. Four of eight archives had gaps, and one stood still. An archive took 0.1 to 0.6 cores. |
| All of `chaos/full`, on six ledgers and four starved cores | with the fixes of cursors and forks | 62,959 | No wrong answer in 374,312 rows and 47,504 credits, through the power cut, the failover and the replay. Much was late, and blocks' times lagged by up to 16 s. One status said "too old" of an archived message, after 9 s. |
| The second play's faults, on three ledgers at 4,000 a second | also with the fix of addresses, and the untested change below | 530,252 | Nothing. Eight cursors were refused, and all 39 gaps followed an outage. |
| Three ledgers with lanes at their caps of an asset without a home | the same | 6,390 | Nothing. 98 blocks ended within one payment of a cap, and 28 transactions were rejected for it. |
| All of `chaos/full` again, on six ledgers at 100 a second, without liars | with all of those fixes | 32,107 | Of 75 promises, 70 held. P4 and P46 were late, by up to 15 s after a restart of everything, which breaks two more. P381 was not exercised. |

`doctor.py` spoils a record's statements and webhooks in 18 ways, and each is caught.

**The archive that stood still** was behind its ledger's pruning, and said "too old to know" for 63 s, also after the load had ended. It then went on with a larger gap. The cause is not known.
By reading, only one replica had the oldest block. Once the other three have said "pruned", that one gets a hedging delay, which the search's small probes have shortened, and a page can take a second.
Three set-ups did not reproduce that: a replica that kept everything and was paused in bursts, one that had also pruned, and the latter at 200 Mbit/s. So the fix, reading that page with `Client::exhaustive`, was left out.

## SQLite in the power cut

The model did drop locks. Three processes that wrote one SQLite file under it lost a committed row in two of five runs, and `selftest.py` now shows the lock itself.
The model now reads through the caller's descriptor, and five runs lost none of 7,825 rows. The example's application is a process of its own, so its writes pass through the model, and it loses power with its connector.
It repeats a send under its key. In the fourth play above, its books were exact after the cut.

## Proofs without a known outcome

A play of five ledgers reproduced it at once. New keys restart all of a ledger's replicas together, there for 4 s. A payment that was applied 0.6 s earlier had not been acknowledged to its source.
So neither ledger could show its outcome, and the gateway gave the proof of its sending, as `http.md` says. The record of the first two is gone, so their cause is inferred.

The rule was wrong: it wanted the outcome at once, where P29 promises it once the source has learnt it. It now passes such a proof only while the destination changes its keys, and for 10 s after the receipt. The recorder asks for about four times as many fresh proofs.
A second reader found that right, but not literally as strict. It also noted that a further condition, that the source had not learnt the outcome, applies only if the recorder happened to see that. `doctor.py` shows that a proof at 11 s is still a breach.

## The checks that had become weaker

| check | now |
| --- | --- |
| Five tests of abandoned histories | Restored in `nemesis/abandoned_branch.rs`, where a fork and its recovery abandon the blocks. Four pass. The last of those no longer goes on to a second recovery, whose order is deleted. |
| The fifth, a replayed decision | **It fails, and is marked so.** A restore began a new voting era, and a fork's recovery does not. So a finalization of the longer branch stays valid, and no payment is final in 120 s, nor after a restart. By reading, the engine waits for that block. The fix to try is a new voting era for every recovery. |
| The checker's `switch` | It has had faults under load again since `d444b4b6`. No new network can have a payment during the switch itself. |
| The search for keys | Its guilty validator has answered every caller again since `df788457`. The 400 changes are the product's bound. |
| `access.py` | Left. A node now asks an unknown key for the signed changes, by design, and any other call fails the script. |
| `private_network.py` | Its checks of the opening file have had its true name since `fe8a46d8`. |
| `last_block_damaged.py` | Left. Only its name changed. It never compared the last block itself, and its payment is in an earlier one. |

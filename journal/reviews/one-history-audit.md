# What shows one history, and three runbooks as typed

This check's author wrote none of the code. It used debug programs of `36d4052c`, two ledgers and four validators, on four cores of a busy machine, with the data in memory.

## The runbooks

`backups.md` had 930 words and `succession.md` 1,020. They and `restore-a-database.md` now have about 600 each, and what was no step is in the reference. The same author then typed the commands of all three, without load.

| runbook | result |
| --- | --- |
| Backups | `init` refuses one failure domain, and takes mirrors. A mirror is added to a replica, and the `rsync` line runs. With two stores of four the ledger goes on, with one after its operator's word, and with only a backup it is refused. |
| A database's restore | The books equal the lost server's once a lost account is open again. A repeated key gives its old id. |
| Succession | The account that was compared opens with its exact balance, on a reference ledger and on a database, and is paid again. |

Three steps needed a moment that the pages did not mention, and now do. `health` gives a restored ledger's case only after some seconds. `retry_unposted` posts nothing itself, but has the agent do so. The successor's first order once could not tell whether it had joined.
A payment just after `limits open` also failed, without effect, since its source had yet to hear of the cap, as `join.md` says.

**Not typed:** the tables of errors, whose texts were only found in the source, and a lost host's validators. `damage.md`, `upgrade.md` and `recovery.md` still have 1,150 to 1,350 words, with several procedures each.

## How long a replay takes

One run brought a base backup forward by 234 steps, with 20,001 sends and their outcomes, in **2.7 s**: about 7,500 sends a second. The journal had 2.3 MB. A release build on a real disk, and a night's journal, were not timed.

## The evidence

| claim | shown by |
| --- | --- |
| The thirty known issues are gone | [A verdict for each](../decisions/deleting-lossy-restores.md), mostly by reading. Three remaining limits stood in only one of the README and `trust.md`, and now stand in both. A rollback of every copy and witness, a false word and an earlier restore's lost keys are stated, but cannot be refused. |
| A search checks the five invariants | [`sim/src/restores`](../decisions/simulating-restores.md), with seven planted bugs and 300 seeds in CI. It models the connector and the files, and prunes journals and histories but no source's messages. The new seeds 10730000 to 10730999 pass, with 4,045 restores and 360 successors. A fork beyond the fault model ended 73 early. |
| Three kinds of backup are replayed under load | `replays/restored_under_load.py`, in CI. |
| A reference ledger loses a failure domain, or has only a backup | [`outside/restores.py`](one-history-from-outside.md), by hand. If half of its replicas are lost, it waits until they are started with empty folders. |
| Both kinds are succeeded with payments in flight | `succession/under_load.py`, in CI. |
| Four stored formats survive a killed upgrade, with their proofs | `governors/earlier_network.py` and `upgrade/network_of_2fe935e7.py`, in CI. |
| The costs, and the lines that went | [The journal's](../decisions/agent-journal.md#cost), [a mirror's](../decisions/failure-domains.md#what-a-mirror-costs), and [5,231 lines](../decisions/deleting-lossy-restores.md#what-went). |
| The main job and the tours | [Clean audits](../measurements/after-the-spare-shares.md) on `36d4052c`. `outside/tours.py` passed at full size on `36d4052c`. |

The second reading of the tests that went with the lossy restore has no entry of its own. Only [what became of its finds](archives-under-faults.md#the-checks-that-had-become-weaker) is recorded, and one restored test still fails.

# A moved agent needs its own proof and its operator's word

**The problem.** [A move ended every database](../bugs/a-move-ended-every-database.md), and [after a power cut](../bugs/a-move-after-a-power-cut-ended-a-ledger.md) every ledger. Moved validators count as having lost their logs, and no [word](operators-word.md) counts beside those.

## What lets the agent go on

| option | a move | an old copy of every file |
| --- | --- | --- |
| Count moved validators as having their logs. | works | Any word then counts beside an old copy of the validators, also for a store with no proof at all. |
| The agent's own proof alone, as for a replica. | works unaided | It signs unasked, unless somebody holds a later header. Before, it waited. |
| A marker of a clean stop. | fails after a power cut | Only a copy of a running agent is refused. |
| **The agent's own proof, and the word.** | one `touch` | It waits, as before. |

The proof is that the journal ends at the mark or one step after it, that `last_signed` is not ahead of the journal, and that the store has at most one further step. A standby's files never have it.

We began with the second option, and gave it up over backups. A replica's marks lie with its keys, apart from its data. An agent's lie beside its journal, which an owner may well copy, and a replay brings any older backup to exactly the end of that copy. So the bytes of a move are easy to make by accident.

A confirmed move needs a quorum of validators that name no later header, and every other ledger's answer. At first no setting could waive that. A move beside a dead ledger then still ended every database, since the mark of a gone ledger needs its peers to run. So `skip_validator_checks` now excuses a silent ledger, and nothing else: no missing quorum, later vote or certificate. `permit_word` is unchanged. `Findings::is_current` now makes this decision for replicas, agents and the simulation, which each had their own composition.

**What is left.** An old copy of every file of an agent, a false word, and validators that have lost their logs or are as old: then blocks that no other ledger has seen are lost. That was barred before, together with every true move. The simulation's backups used to have their own marks, and now count as rollbacks if they do.

## The mark's sync

| option | finding |
| --- | --- |
| Accept a log beyond its mark. | An old mark would then vouch for any newer copy, however stale. |
| Sync the mark before the vote or the signature leaves. | It is exact, and doubles the syncs that each view and step waits for. |
| Sync it together with the record. | A cut can leave the mark ahead of the log, which looks like a rollback. |
| **Sync it on a thread, and wait for that before the next record.** | A cut leaves it at most one record behind, which a kill already could. |

With the last, a vote may have left while its mark is not yet durable. A copy that lacks exactly that record would pass beside the mark that the cut left. It must have been taken within one record of the cut, and with its own mark it would pass anyway.
Validators' marks only raise alarms, and are still not synced.

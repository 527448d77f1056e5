# A power cut, a failover and a replay in the recorded check

[The check at full size](../../testing/checker/chaos/README.md#the-check-at-full-size) killed processes, which spares unsynced writes, and never lost a database's server. It now ends with three more faults. Its earlier steps are unchanged, and no fault may begin after 330 s, where that was 180 s.

| fault | how |
| --- | --- |
| Power cut | Every node but the chain and the gateways restarts on [a modelled disk](../../testing/regressions/power/README.md#the-model). The disks stop, the nodes talk for 0.3 s more, and each disk loses all or half of its unsynced changes. The model slows writes, so it is used for this step alone. |
| Failover | The database gets two synchronous standbys, and its agent loses `single_copy`. The primary is killed, and the standby with the most WAL is promoted. |
| Replay | Both remaining servers are killed. A base backup from before the failover is brought forward from the agent's journal. The recorder's own sends leave first, since the runbook says that a waiting one is lost. So the checker excuses none. |

## Rehearsals

These had debug programs of `15451b00`, four validators and one liar among them, on four cores of a busy machine.

| play | result |
| --- | --- |
| The new faults, on four kinds of ledger | Clean: 3,479 messages and 4,069 answers. The replay put back 98 sends. Delivery resumed 7 s after it, because the replay takes the lease, and the agent then stands by. |
| The same, before the mend below | Only check P83 failed. |
| The power cut with `SYNCS_LIE=1` | 6,636 sectors were lost, where honest syncs lost 72. No reference ledger became ready, which fails the check. The play was then stopped. |
| The earlier steps, with seven ledgers | The cores were saturated, and the new faults were left out for lack of time. Of 40,354 messages none was lost, repeated or reordered. It failed P4, P18 and P46 on time, and P29 for one proof that took 6.5 s and lacked the outcome. It also failed P83 and P20, as follows. |

- **P83 was the recorder's fault.** The SQLite example now refuses sends from its start until its agent has checked it, and the recorder took that for a definite refusal. It now repeats such a send, as it does on PostgreSQL. Every funded send must still leave.
- **P20: one block was dated 9.8 s before a transaction in it.** It was the first after its replicas had restarted with new keys, and by reading no quorum of validators had answered yet. [damage.md](../../docs/operating/damage.md) states that lag. So a payment can take effect after its deadline by the wall clock, though never by its block's time. The checker's rule is kept.

## The manual, as typed

Both of the README's tours print what it shows, with two ledgers and fewer accounts, and the second with seven validators. The restore of backups.md and steps 1 to 5 of succession.md work on a reference ledger, and the successor's balances were exact.

The scenes of [`outside`](../../testing/regressions/outside) that had never run to their end now did, under load and beside liars:

| scenes | payments | result |
| --- | --- | --- |
| A base backup, a disk's snapshot and a lagging standby, each with a replay that is killed and repeated | 69,900 | passed |
| An operator's word, and mirrors | 33,180 | passed |

The first play of the replays failed on a fault of the script. It read only the lines "Put back", and a repeated replay lists the killed run's sends as "An earlier run replayed". It now reads both, and requires the repeat alone to list every send, which is stricter.

## The later changes

The same small network was played again with each of these, before they were merged with one another.

| programs | play | result |
| --- | --- | --- |
| With [the gateway's feed](../decisions/gateway-feed.md) | The three new faults | Clean: 4,184 messages and 6,635 answers |
| The same | 17 random faults of replicas, gateways and agents, and a change of committee | Clean: 7,039 messages and 13,236 answers |
| With the agent's overlapped step | The three new faults | Clean: 10,954 messages and 6,134 answers |
| The same | Two failovers of `outside/databases.py` | passed, with 31,060 payments |
| With the feed and the archive's code | The whole script, with three ledgers and 30 messages a second | Every step up to the failover settled within 10 s, at 138 s. The replay then failed, and the play was stopped, so it has no verdict |

That replay said "interrupted: another agent has taken the lease". The script had started the agent and the command together, where the runbook first waits for the agent's refusal. It now waits, and the three new faults were then clean again.

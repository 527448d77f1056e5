# The check with every kind of ledger

The reviewer wrote none of the product's code, apart from the fix of finding 1. It taught [the random faults](../../testing/checker/chaos) chains, connectors, private ledgers and revised keys, played combinations that no test had, and read the newest changes.
**No run lost, repeated or reordered a payment. One gave a wrong answer, which is fixed.** The load average was 170 to 580 on 32 cores, so missed times were neither counted nor cleared.
The runs used builds of `74513913`, unless a row says otherwise. They do not replace a run of `full` on the final code and a quiet machine.

## Runs

| run | result |
| --- | --- |
| `full` with five ledgers and 7 validators: 18,104 messages, 13,078 answers, 18 faults | Finding 1. The p99 was 3.6 s while promised. The database's payments to the chain were refunded, since the script wrote their address as text. |
| `full` with eight ledgers and 40 validators, of which 13 lied, and only the recorder's load: 3,726 messages, 14,855 answers, 16 faults | Every answer and balance was right. **P4 and P46 were missed:** the p99 was 16.9 s beside new keys on four ledgers, and a stream was 14.5 s late. No time was left for the join and the last crash. |
| `full` with nine ledgers, 13 validators and 4,100 messages a second: 555,476 messages, 47,757 answers, 18 faults | Every answer and balance was right, and the p99 was 5.7 s. **P4 and P46 were missed:** it was 12.3 s after everything was killed, and 27 streams were over 10 s late. |
| `upgrade_while_frozen.py`, with the switch after and before the recovery | Held, for 2,349 and 1,746 transfers. |
| `upgrade_power_cuts.py` | Held for 50 cuts, around each replaced file and after the end. All gave the same files. Its cuts at folders' syncs, with `--all`, have no verdict. |
| A forgery among 64 ledgers, while eight of them crash | **No verdict.** Lanes stopped in both runs, but neither audit finished on five shared cores. The second had run for five minutes, mostly waiting, and the cause is not known. |
| The first checker's `switch`, which its time limit ended while it took stock | **Check 24 failed:** 47 steps of timelines did not match, and those that were read gave a bound in place of a block's time. Slow lookups would explain that, which is not shown. The other checks held. |
| The record of nine ledgers, spoiled in five ways, four of them new | Each was caught. |
| 205 new seeds of the simulation, under rules 2 and across a switch | All passed. |

New keys during a drain, and a restore after a ledger has left, have [their own](keys-and-leaving.md) [reviews](review-keys-and-leaving.md), and were not played again.

## Findings

| | finding | outcome |
| --- | --- | --- |
| 1 | **A waiting message fell from `certified` back to `final`** just after a handover, because its status counted only the new committee's votes. | A handover's certificate now counts. `certified_before_a_handover.py` failed before that. |
| 2 | An action that lists a token could be executed just after a recovery had given its id to another asset. | Found by reading, and fixed before it was merged. |
| 3 | Evidence that names validators was left unchecked if its chain had a retired key, so a recovery could have kept them. | The same. |
| 4 | `verify` said that a receipt proves nothing when no ledger gave it a revision. | The same. |
| 5 | The SQLite example takes only text as a recipient, so it cannot name most accounts of a chain. Such a payment is refunded. | [Fixed](../bugs/bug-sqlite-addresses.md). |
| 6 | With a retention of 30 s, starved sealers compared their accepted certificates 90 s late, and dropped those whose source had restarted and pruned. | It looks like [the known limit](../../docs/concepts/trust.md#losses-that-no-program-can-prevent). Why only sealers were late is not known. |

Reading found nothing in `/v1/batches`, closing and leaving, `pay_many` beside restores, the checkpoints' pacer, the council's sum of nonces, or a prepared recovery that follows an earlier decision.
The moved code of deliveries, the resolver and the scan of a lost history was compared with its earlier form, and decides the same.

## Promises that have become weaker

[The list](../../testing/promises.md) gives each reason.

| | since `488b43de` |
| --- | --- |
| P8, P60, P124 | By default, a lane into an EVM chain queues only its window during an outage. |
| P36 | After a revision, a receipt as it was served no longer verifies from genesis alone. |
| P57, P59 | A full window makes all of a lane's senders wait, and a very large share of disk can pause a lane while it drains. |
| P68 | A fork that rests on retired keys and on one ledger's word is listed only by its id. |
| P98 | Only listed relayers carry a private ledger's messages. |

P2, P10, P21, P40, P78 and P96 were weaker at `488b43de` already, and still are.

## Changed checks

| check | verdict |
| --- | --- |
| `Council.t.sol` counts 14 and then 16 guarded functions, and hashes an action's lanes | As strict. A stranger calls each of them. |
| `Gas.t.sol` allows a refusal 43,000 gas, and `combined.py restore` compares lists of refusals | Stricter. |
| The simulation compares a seat's headers by their digests | As strict under one key. Across two, it skips a height that the store cannot give at that moment. |
| `keys.py` awaits a refund from a database, in place of a send | As strict for that lane. `full` has a database's own sends after a revision. |
| `flooded_history.py` first replaces every disk | The same assertions. Only the store's tests now show a replica's first archive. |
| `Signer::on_header` begins the next epoch by itself | It passes the same checks as a source's report, after the signing rules have accepted the handover. |
| `catch_up_s` leaves out a ledger without a sound replica | As strict, except that a ledger which is cut only from its relayers is left out too. |

## The reviewer's own failed runs

Three plays ended for faults of the new scripts: a name that hid another, a newcomer without its readers, and 333,333 genesis accounts on a chain. The second also had a p99 of 28 s after a heal, on five shared cores.
The first `upgrade_while_frozen.py` froze before any value was forged, so it now stops the honest relayer first. Three runs of the power cuts with more steps were too slow, and gave no verdict.

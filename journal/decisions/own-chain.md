# Nobody follows a committee that is not on its own chain

## The problem

At `68bfe55` two governors could recover their ledger to puppets, who made 2,458 handovers in three minutes. Validators never signed for them, but
validators, relayers and the gateway kept and verified every handover, and dialled the puppets. Payments between other ledgers took 8 to 30 s, and memory grew without bound.
There were already three rules against puppets: a limit on their connections, a smaller share for their vote streams, and a separate thread for their votes.

## The decision

A roster holds its process's chain of committees, and keeps a handover only if both of its committees are on that chain. The chain grows only by the
validators' decisions, so no ledger can lengthen a roster. Of a recovery to another committee it keeps the proof, and asks only whether there is a later one.
Addresses come from the chain as well. A source answers with four epochs at a time, and a reader goes on only while its own chain does.

A relayer therefore needs a chain of its own. It learns changes from the sources, and by asking each sitting validator once a second. That is also how it comes
to carry them to the ledgers, which validators used to do. One timer, `change_poll`, replaces the validators' three. Its operator's anchor lies beside `network.toml`.

| option | why not |
| --- | --- |
| Limit how many handovers an era may have, or how often | Another rule, which honest changes could meet too, and the puppets would still be dialled. |
| Let relayers follow whatever a destination has adopted | A captured ledger is a destination too, and can adopt anything. |
| Have validators push decisions to relayers | Validators would have to know relayers, and anyone may be one. |

Handovers below the anchor's epoch are kept but not served. Without them, a relayer that starts from an anchor could not reach the present on a ledger that was never recovered.

## What was run

With 24 puppet handovers, the binary of `68bfe55` had its validators in epoch 25, and `puppets_are_never_dialled_or_followed_and_their_ledger_is_served_again_when_they_are_gone` failed on that.

[measure.patch](../../experiments/puppet-handovers/measure.patch) has 40 puppets hand over for two minutes, on 3 ledgers and 4 validators. It is one run of a test build on a
busy machine. Each payment's time is that of the whole command, between the two other ledgers, nine to a row. It was not run at `68bfe55`.

| handovers | a validator's memory | the relayer's | median payment | slowest |
| --- | --- | --- | --- | --- |
| 0 | 5.2 MiB | 5.8 MiB | 84 ms | 96 ms |
| 363 | 5.7 | 11.5 | 72 | 101 |
| 757 | 5.8 | 12.6 | 104 | 150 |
| 1,094 | 5.9 | 12.7 | 78 | 89 |
| 1,384 | 6.1 | 13.1 | 80 | 109 |

Processor time grew evenly, at 1.6% of a core in the validator and 3.5% in the relayer. The gateway was not measured.

## Wrong guesses

- A validator first slept for two seconds after each checkpoint of such a source. The unread stream piled up, and its memory went from 5.1 to 12.0 MiB in the same run.
  It now reads the stream during the pause, and tries only the newest checkpoint.
- Handovers are not all that governors can multiply. With the replicas' keys they can begin an era in every block, each with 1,024 new keys, and every other ledger
  checked all the proofs of possession to learn that the old era was over. This was found by reading. Ending an era installs no key, so it no longer checks them. An adoption does.

## What remains

A ledger whose replicas are all captured can still fill each answer with large committees. Decoding those is limited to a quarter of one core in each process, on other threads.
A new relayer needs an anchor if a recovery replaced the committee, or if no ledger and no running validator can show it the changes from genesis.

## What was deleted

`change_sender`, the three rules against puppets, the sharing of committees between rosters, and the roster's own copy of the changes.
The product still grew, by 208 lines over the six commits that this entry and [late-handovers.md](late-handovers.md) describe: 40,691 to 40,725 for the first two,
39,828 to 39,982 for the third, and 40,090 to 40,110 for the last three. The relayers' chain, its anchor and the paging are new.

# Handing in a proposal, and letting it expire

Three faults at `68bfe55`. The first two tests below were copied into a checkout of that commit, and failed there. The third needs `--expires-in`, which it lacks.

## A stranger blocked every change

Operators sent a proposal to the validators as anonymous callers, and all such callers shared one permit, held for 20 ms. With 256 one-byte requests
waiting at each validator, `committee approve` got no decision in 45 s (`a_strangers_flood_does_not_block_a_change_of_committee`).

| option | |
| --- | --- |
| operators sign their requests | They would still share the public listener, and somebody has to check a stranger's signature. |
| a Unix socket | Needs a second server, and a validator that is running at that moment. Paths are limited to about 100 bytes. |
| **a file in `KEY.proposals/`** | The validator already polls for its trust anchor there. The file waits for a validator that is down or behind. |

Only the last was built. The members pass the proposal on among themselves, each with its own permit. Anybody else may only read, and is refused
before any key is decoded. The command still learns of the decision as a stranger, so a flood can delay its answer, but not the decision.

## A missing record read as a new one

`KEY.rotation` holds a validator's lock, and the runbook allowed removing it. A validator without it could vote for a second successor. Whether a key has voted
cannot be told from a missing file, so the file is now made together with the key, and names it. Missing, damaged or another key's, it stops the
validator (`a_validator_does_not_start_without_the_record_of_its_keys_votes`). An older copy still cannot be recognised, and the runbook says so.

## Approvals never expired

The expiry is in what operators sign, and not in the `Proposal`. So a decided change, the ledgers and the light clients are untouched, and new approvals
of the same proposal continue its votes and locks. A clock only withholds a prepare vote, so safety depends on none.

The first idea was to delete a proposal when it expires. That deadlocks. Members time out only when they hold rivals. If a few had spent their prepare vote
on the deleted proposal, the others would see one proposal, and wait for those few for ever. Timing out always would mend that, but restarts attempts that are
merely slow. So an expired proposal is kept and passed on, and only stops being a candidate. A member with no candidate polls nobody, so the holder of a
prepare certificate must offer it. `an_expired_proposal_is_not_decided_and_blocks_neither_a_rival_nor_its_own_renewal` and
`a_proposal_with_a_prepare_certificate_never_expires` are those two cases, and `an_abandoned_proposal_expires_and_the_next_one_takes_effect` runs on real processes.

Prepare votes that were cast in time can still be added up later. A proposal for which f + 1 honest members voted may therefore be revived by the liars.

`size` rose by 84 for the inbox, 20 for the record and 83 for the expiry. No timer was added.

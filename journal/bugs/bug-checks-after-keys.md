# Five failures when keys, leaving and the EVM first met the whole suite

| what failed | cause | fix |
| --- | --- | --- |
| A seed of the simulation did not replay. | A second task waited on the tip's `watch` channel, which wakes its readers in a random order. Two traces first differed in the order of two neighbouring tasks. | The two share one task. |
| 888 of 4,000 used nonces got 503, where 409 is due. | By reading: every transaction that waited for its lookup was sent again at each timeout, and the copies starved the lookups. The test had taken 11 and 23 s before. | No copy is sent while the lookup is queued. |
| The checker's expired proposal was not taken. | It still wrote the list that `ApprovedProposal` no longer has. | It writes the specified layout. |
| Python accepted a receipt with a changed byte. | The test was wrong. By rule 5.12 the revision's number is not signed, and only chooses an error. It had been refused while revisions were not built. | Exactly those four bytes may change, and the receipt must otherwise be equal. |
| Two hostile users "did nothing". | By reading: they generated their keys and modules after their fault had begun, on a starved machine. | That is done before the clock starts. |

## A stall that the first fix uncovered

With the new order of tasks, `lost_blocks_that_turn_up_before_a_recovery_has_begun_are_kept` failed every time. The returning disk had its last block but not that block's seal, while the validators had seen the seal.
Two replicas had already prepared the recovery. They downloaded the sealed blocks, and still lacked the validators' header, so they did not give up the recovery. The other two could not seal that block without them.

A replica that has prepared a recovery, and has not voted in it, now follows its peers' earlier decisions, as one that rejoins does. That alone did not help, since a status carried the decision only to a rejoining replica. A replica with no tip now sends it to all.

## An invalid proof during a revision

The next full run failed `every_answer::is_true_across_a_revision_of_keys`: the gateway served a proof that did not verify. By reading, it had fetched the receipts under the old keys, and then added the key proofs that retire them.
The client now reads a proof again if a revision became known meanwhile, and verifies a file that has key proofs. `a_proof_whose_keys_are_retired_while_it_is_read_is_read_again` forces the race, and without those two checks its file fails with `RetiredKey`.

# An operator's word went unrecorded, and `vouch` reported a start that had not happened

**Found by** [a second reading](../reviews/review-upgrades-and-repairs.md).

| symptom | cause | fix |
| --- | --- | --- |
| Under rules 1 no event recorded the word. | Those rules have no such event, and it was dropped. | The state keeps the height, and the first block of rules 2 has the event. |
| One Byzantine replica kept the word out of the chain. | It let one replica start by a word, and the others then joined two voting peers. They saw one word, and refused its record. | A replica joins only f + 1 peers that vote on the same ground, and takes their word with it. |
| The event named a later height than the word. | It named the block before the record, which a faulty leader can delay. | The block carries the vouched height. |
| `vouch` said that the ledger goes on while it stood, or always failed. | It believed each replica's claim of a current store, and each one's height. | It offers the word to every waiting replica of its host, and waits until f + 1 replicas report a later block. |

**Tests.** `an_operators_word_under_rules_1_is_recorded_once_after_the_switch`, `a_byzantine_replica_cannot_keep_a_word_out_of_the_chain`, `a_word_is_recorded_with_its_own_height_although_the_first_blocks_leave_it_out`,
`no_claim_of_one_replica_keeps_the_word_from_the_others` and `a_ledger_has_gone_on_only_once_an_honest_replica_has_a_later_block`.

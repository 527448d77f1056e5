# The operator's word gave up blocks of a replica that answered (ledger-19)

**How it showed.** A tester who attacked the fix of ledger-1 found it by reading, and a new test then forked the ledger. A wiped replica, told to vote without its log,
followed a laggard and a Byzantine replica, and replaced the confirmed blocks of an honest replica that answered but was slow.

**Cause.** The word did not say which replica was faulty. So that a liar could not hold it up, the replica went on with any two peers, and ignored the newest.

**Fix.** The word now waives only the answers of silent peers, and of those that the new option `--faulty` names. The replica needs every block of the others,
bounds its doubtful views by all their logs, and follows all that are intact, as it does when it goes on unaided.

**Tests.** `the_operators_word_gives_up_no_block_of_a_replica_that_answers` in the node's `nemesis` tests. In
`a_byzantine_replica_cannot_hold_up_a_wiped_one_against_its_operators_word`, the word now names the Byzantine replica, and the claim is unchanged.

**Cost.** The operator must know which replica is faulty, if that one answers. A replica that stops answering after the word was given counts as missing.

# ledger-35: restored stores beside newer logs of votes halt a ledger, and nothing said why

**How it showed.** All four stores went back to a backup, the logs of votes were kept, and no validator had seen the lost blocks. The restore check passed, and the engines waited for a block that nobody had.

**Who found it.** A tester of the voting eras.

**What is fixed.** A replica reports that it lacks a block which it voted to finalize. If its ledger stands, `health` says so, and says what ends it and what that loses. The test is `plain/stores_older_than_logs.py`, which then follows the advice.

**What remains.** The ledger still waits for its operator, and it must wait for somebody: the lost blocks may have been confirmed to clients, and a replica that has them may only be down. The better way out is a recovery, which begins a new era and so signs no height twice.
An abandonment needs the proof of a lost header, and here there is none. Two ways round that fail on paper. An order without a proof would let stolen governors' keys skip the recovery delay on a healthy ledger.
A header that the replicas sign only as a proof would conflict with the lost one, and so be evidence of a fork. A statement of the loss under a tag of its own, signed by a quorum of replicas, is sound.

**The statement was built later.** Each replica that lacks a block it voted for signs its newest checkpoint, and the `recovery` commands collect a quorum of those as the `LossProof`. It is void once the ledger has another block.
Treating the statement like a lost header, which stops the replicas from voting, failed on paper: a peer may hold the block unexecuted, and only a running engine fetches that. So the engines run until a valid order arrives.
f + 1 signers would not do, since one liar and one replica with an empty store could then let stolen governors' keys skip the delay. If only two of four logs survive, the operator still moves them away.
The tests are `kept_logs_of_votes_do_not_halt_a_ledger_whose_lost_blocks_no_validator_saw` and `a_loss_that_only_the_logs_of_votes_show_is_recovered_in_a_new_era`.

**Cost.** `Condition` has one more field.

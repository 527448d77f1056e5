# A reading of the fixes of wrong answers

A review that had no part in writing them read the changes from `42474383` to `7539983d`. They concern the archive, the gateway's streams, the example ledger's debit and a relayer's pause. The verdicts rest on reading.

## Fixed

- **A receiver kept an abandoned credit in silence if its archive's data was lost.** That is likely, since a fork often follows the loss of a host. The guide had also dropped its advice to compare. A webhook now [reports each recovery](../decisions/an-archive-and-a-fork.md#withdrawing), and `fork_of_outcomes.py` expects that of a new store.
- **An archive kept the abandoned rows of a fork at a pruned height.** It could not compare its last block, and read on. It now [stops at the recovery](../decisions/an-archive-and-a-fork.md#a-pruned-height).
- The README denied any wrong answer, P389 still had a breach that was fixed, and the connectors' guide lacked `has_exact_addresses`.

## Open

- A rollback that gets no recovery, together with a lost store or a pruned height, is reported to nobody.
- A stream's first lookup now needs a quorum of its destination, where one replica was enough. That is the price of not trusting a stale one.
- An archive that has found a fork serves until it has found the first abandoned row too, which needs its ledger.

## No fault found

| suspicion | why not |
| --- | --- |
| An idle or restarted agent looks forked. | It stores every block that has applied something, and only such a block is compared once the last header is forgotten. |
| Rows are indexed before the names are known. | The names are stored before a page is committed, and a reference ledger's never change. |
| A forgery's outcome is taken for the true message. | A single lookup compares the bytes, and must return the same event. |
| A connector without `Describe` stops its archive. | It counts as one that does not vouch for its addresses. |
| The new SQL functions are open to applications. | `roles.sql` closes every new routine. |
| A test was weakened. | Each changed expectation is as strict, or stricter. |

# aops-3: a candidate that lost its number failed its host's backups

**Found by** an outside check of [an earlier fix](bug-joined-ledger-without-markers.md).

**How it showed.** A host had a candidate, and another operator's ledger was admitted under the same number. From then on `backup` made no backup on that host, and `restore` exited with 1.

**Cause.** Both took the candidate for a joined ledger without data, since they compared only its number with the admitted ones. The earlier fix brought that to a stopped candidate. One that ran had always stored the other's admission, with the same result.

**Fix.** A ledger that has never run stays a candidate if the ledger with its number has none of its replicas' keys, first or current. The keys come from the stored admission, or else from the state of another ledger of the host.

**Test.** `testing/regressions/ops/aops_3_candidate_that_lost_its_number.py`.

**Cost.** With such a candidate, each command loads the other ledgers' states once more. A joined ledger with neither data, markers nor a backup passes for a candidate again if all of its keys on this host are newer than those in that state.

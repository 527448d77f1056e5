# clients-9, promises-7, governors-11: a process that had missed a change denied it

**How it showed.** After a delay of 1.6 s at a command's start, `positions` said that nothing was owed, `health` passed, and `status` said that there was no
ledger madrid (clients-9, by the independent review of the clients). A gateway that was cut off during a join answered 404 for the newcomer, and `/v1/network`
gave it 0 accounts (promises-7, by the outside check). After a recovery, a join, a restore and two changes, `health` polled a committee that had left (governors-11, by the check of the governors' tools).

**Cause.** `discover` never fails, and its callers took "nobody answered" for "nothing was added". It also counted a stale ledger's answer. `health` read each
ledger's committees once, although one ledger may hold the changes that another's history needs, and it let silent ledgers vote for the genesis committee.

**Fix.** A ledger now counts in discovery only if the changes that were read reach the epoch of its quorum's newest header, and a slow attempt is repeated. Before a command or the gateway denies a ledger or an
asset, `confirm_register` must hear that from every ledger. Otherwise the answer is "cannot tell". `health`, `positions`, `limits` and `balance` compare their register with
what the ledgers' own answers list, and say what they lack. `health` reads unlinked histories a second time, and only those of ledgers that answer. A newcomer's `accounts` is null.

We then went through the other reads. "No recovery is scheduled", the era in which a source's outcome is read, and the heads from which an adoption is computed now need a quorum's newest header.

**Tests.** `missed_join.py`, `join-answers.sh` (which now accepts null for the accounts) and `health_old_committee.py`.

**Cost.** Each command takes one more round trip as it starts, and waits 5 s instead of 3 s for a network that is silent. While any ledger is down, a mistyped name gets "cannot tell". Nothing was measured.

**Not done.** `LedgerError::NotYet` is still one type for a single replica's word and for a quorum's. Only the lanes' state has a type that proves its freshness.

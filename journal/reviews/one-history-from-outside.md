# One history for each ledger, from outside

This check came just after the lossy restore was deleted. Its author wrote none of that code, and played the runbooks with the scripts in [`outside`](../../testing/regressions/outside). The verdicts are P343 to P375 of [the list](../../testing/promises.md#lost-data-one-history-for-each-ledger).

Each play had two reference ledgers, a database, four validators and debug programs, on a shared machine. One validator and two of three relayers lied. Clients paid on every lane, some hundreds a second, and every fifth payment was refunded. Afterwards each was repeated, and all answers were compared with the lanes and the books. No time limit was checked.

| play | payments | result |
| --- | --- | --- |
| The earlier script, without liars: a replay, two lost disks, a word, a succession | 1,295 | passed |
| Two of four replicas lose their disks | 12,600 | passed |
| A dump is replayed and compared with the lost server, which comes back | 42,760 | passed, apart from the rows' times |
| Two failovers with pipelined sends, after each of which the old primary comes back | 35,620 | passed. An earlier play was stopped for lack of time |
| A database is succeeded | 36,040 | passed |
| A network of `2fe935e7` under rules 1 stops amid its payments, upgrades and switches | 16,900 | passed |
| A reference ledger is succeeded | | The file and the balances were right. The last check was stopped for lack of time |
| A base backup is replayed, twice | | The first play found the times. The second failed on a fault of the check, which forbade the refusal of a new payment to an account that the backup lacked |

**Not played:** a disk's snapshot, a lagging standby, a killed replay, mirrors, a word beside liars, the upgrade after the earlier release's restores, and the README's tours. Their scenes are written, and have never run. The scripts were also rearranged after these plays.

## What it found

- [A successor debited the wrong account](../bugs/a-succession-trusted-a-copy-of-another-history.md), by reading. That is fixed.
- [A replay changed a payment's date](../bugs/a-replay-changed-a-payments-date.md). That is fixed.
- A succession printed 319 and 360 orders for its peers' governors, since each run of claims with one advice takes an order. That was for a few seconds of payments, of which unusually many are refused. One order that follows all the advice would do.
- `succession.md` misnamed the file `accounts-N.opening`, and left out the closing of the successor's lanes. Both are mended. A test of that file's privacy had the same wrong name, and so checked nothing.
- Only `restore-a-database.md` fits on a page, with under 600 words. `succession.md` and `backups.md` have 1,000, `upgrade.md` 1,350, `recovery.md` 1,450 and `damage.md` 1,500.
- In the output of `upgrade`, "its schema is an earlier release's" stands just above "This host is upgraded", although that schema has been migrated.

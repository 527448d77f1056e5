# promises-25: a ledger that had joined after the backup was not asked as a witness

**How it showed.** A ledger paid a newcomer 500 EUR while the other founder was down. It was restored from a backup that was older than the join, and the validators got empty disks. With every ledger up, it signed again, and the money was doubled.

**Who found it.** The tester of the core.

**Cause.** The witnesses were the ledgers in the restored state's own register.

**Fix.** Each validator's answer to `Latest` lists the replicas of the ledgers that have joined. It knows them from `KEY.rotation`, which outlives its data folder. A ledger on which f + 1 validators agree is a witness too, so f liars can invent none.
A newcomer follows an older source from its first epoch, so it holds a handover that the restored ledger can verify.

**Test.** `plain/newcomer_is_no_witness.py`.

**Cost.** `Latest` has a new field. A ledger that lacks a join asks the validators twice, and waits for the newcomer as for any other witness.

Validators whose `KEY.rotation` is an old copy too name no newcomer. Such copies pass for intact, as in [promises-15](bug-promises-15.md).

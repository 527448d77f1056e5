# vdb-3: `RESET ALL` let one statement pay twice

**Who found it.** An outside check of the databases.

**How it showed.** A trigger of the debit ran `RESET ALL`, and `select (pay_rent()).*` paid once for each column.

**Cause.** Only the setting `tidewater.statement` remembered that the statement had made a send.

**Fix.** If the setting is empty and the transaction has written, the queue says whether this statement has sent. The setting now lasts for the session, so that this is rare. Setting it again after the debit would have missed a `RESET ALL` in the calling function.
`call_owner` also restores `tidewater.step`, which had the same weakness.

**Test.** `vdb_3_reset_all_pays_twice.py`, with `pay` and `pay_many`.

**Cost.** A session's first send, in a transaction that has already written, makes one index lookup for each ledger. Under `serializable` that read can conflict with another sender. Neither was measured.

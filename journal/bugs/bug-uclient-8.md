# uclient-8: the SQLite example debited a send twice that waited in its backup

**How it showed.** The destination had pruned, and a statement named the payment. For 70 EUR its sender was debited 140, and the send stayed in doubt.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The example debited each lost payment at once, whatever its `may_be_in_doubt`, and had no way to end a doubt.

**Fix.** It keeps a lost payment that an undecided send may be, and refuses that account's sends meanwhile. The command `resolve` ends a doubt, by the rules of `tidewater_private.resolve`.

**Tests.** `test_a_recorded_send_that_waits_in_the_backup_is_debited_once`, in the example's `test_restore.py`. Statements are gone, and so is the script that used one.

**Cost.** One more statement in each step and each send, on a table that is empty except after a restore.

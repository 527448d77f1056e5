# postgres-11: a restored dump reordered waiting sends

**How it showed.** Two payments of one account left a restored dump as `second, first`.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** The queue is ordered by transaction id. `open` set to 0 only the ids that the new server had not reached, which put the newest sends first.

**Fix.** The lease's row records the server and the transaction that wrote it. If either differs from the row's own, the database is a logical copy, and `open` sets every id to 0, so that the sends leave by their own ids.
The server's identifier alone would miss a dump that is restored into a clone. A large queue is reordered in transactions of 100,000 rows, and nobody holds the lease meanwhile.

**Tests.** `sends_in_a_dump_keep_their_order_whatever_transaction_id_the_new_server_has_reached`, `a_send_in_a_dump_leaves_before_one_that_is_made_before_the_agent_connects` and `a_large_backlog_in_a_copy_on_the_same_server_keeps_its_order`.

**Cost.** One update of the backlog after a restore, and after the upgrade. Not measured. Any other `open` no longer reads the queue.

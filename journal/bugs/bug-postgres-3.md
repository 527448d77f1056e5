# postgres-3: the views showed a credit that a failover undid

**How it showed.** A step's wait for the standby was ended, and `tidewater.received` showed its credit. After the failover the step was made again, the payment had expired, and the payer was refunded.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** The views showed every step that was committed on the primary.

**Fix.** After `commit` or `open` has returned, the connector raises a watermark in a second transaction, and then notifies. The views, a send's number and status, and the example ledger's entries and balances show only the steps up to it.
The watermark's write is durable too, because a crash would otherwise hide rows that had been shown. The schema goes from version 6 to 12. The upgrade fences a running agent, which would raise no watermark.

**Tests.** `a_credit_that_a_listener_has_read_survives_a_failover_to_the_synchronous_standby`, `the_views_show_a_step_once_it_is_durable_and_still_do_after_a_crash`, and on real processes `a_payment_that_the_recipient_has_seen_is_not_refunded_after_a_synchronous_failover`. The tests of `upgrade.rs` start from version 6.

**Cost.** A step that changes a view has two durable commits instead of one, and any other step has one more round trip. Not measured. An owner's own tables show a step at once, unless the owner filters them in the same way.

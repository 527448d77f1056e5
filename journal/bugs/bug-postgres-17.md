# postgres-17: a refund could name any send

**How it showed.** Three refunds of 0.01 each named a delivered send of 900.00, so an owner's function that reverses the named send would have paid 2,700.00.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** `send` was looked up by the other ledger's number alone.

**Fix.** A refund names a send only if its step has recorded that send's refusal, its account, asset and amount are the send's, and it is the step's first such refund. Otherwise `send` is null.

**Tests.** `a_refund_names_no_send_that_was_delivered` and `only_the_first_refund_of_a_refused_sends_value_to_its_sender_names_that_send`.

**Cost.** Two more lookups for each refund. Not measured.

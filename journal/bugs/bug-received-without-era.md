# Two received payments had one id

**How it showed.** A check that used the product as a bank would found two rows of `tidewater.received` with one source and sequence number, after a recovery of the source had reused numbers.

**Cause.** Only the source's era tells such messages apart, and the connector's effects had none.

**Fix.** The agent gives each effect its era, and `tidewater.received` and `unposted` show it. It is null in rows from before schema 22.

**Test.** `two_received_payments_with_one_number_have_different_eras`.

# A good payment was refused if the owner's function failed for a minute

**How it shows.** A table that the owner's `apply` needs is missing for over a minute. The payment at the head of each lane is then refused, and its sender refunded.

**Cause.** The guide's own rule. The connector cannot tell an error that the owner will mend from one that this message will always cause.

**What failed.** The errors of class 42, such as a missing table or privilege, were made never to refuse. That mended the test below. But with a function that names a table after the recipient, a payment to an unknown one was then never refused, so any sender could hold a lane until the owner acts. The change was undone. Nothing is refused while the function also fails on an empty batch.

**Test.** `a_table_that_is_missing_for_longer_than_the_hold_refuses_no_payment`.

**Fix, in schema 22.** The credit becomes [unposted](../decisions/unposted-entries.md), and the lane goes on.

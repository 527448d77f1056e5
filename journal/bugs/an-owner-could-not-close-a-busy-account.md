# An owner could not close a busy account

**Found by** a second reading of [the fix of a login's payment from another's account](a-login-paid-from-anothers-account.md), before any release had it.

**How it showed.** Three connections sent notices in transactions of 0.2 s. The owner's update had not ended after 20 s, and 99 more payments had left the account.

**Cause.** Each send held the row `for share`, and PostgreSQL grants that past an update that waits. Payments of one asset queue for their totals and so leave gaps, but notices, repeats and other assets do not.

**Fix.** A send holds the row `for key share`, which lets an update reach its trigger. If `login` or `closed` changes, that counts up a column of a unique index, so the update is one of a key, and waits for the holders. If there are any, it first takes an advisory lock, at which new sends fail with 55000.

| not chosen | why |
| --- | --- |
| Only a shared advisory lock for each account | A set of 100,000 senders fills the lock table. With buckets, one open transaction and one update would stop strangers' accounts. |
| New sends wait for the advisory lock | A transaction's second send would deadlock with the owner, who may be the one to fail. |
| The trigger locks `for update`, without the column | Only a changed key is documented to fail an old snapshot, and a lock that has ended is not. |

**Cost.** One more index on the accounts. An owner who makes that table anew must give it the trigger again. A `delete` of a busy account can still wait for good.

**Test.** `new_sends_cannot_keep_the_owner_from_closing_an_account`.

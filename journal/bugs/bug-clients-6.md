# clients-6: a payment that was applied, or would be, was called displaced

**How it showed.** After a restore, with one of the destination's replicas cut off before the adoption, 10 of 40 runs of `status` called a credited payment "displaced, so it has had no
effect". Before the adoption, every run did, and `send --wait` failed. The independent review of the clients found it.

**Cause.** A number that an adoption reopens has two true receipts, and the client believed the first that verified.

**Fix.** When the bytes differ, the client asks again, and needs f + 1 replicas that are as new as a quorum's newest header. If the bytes still differ while the source has an era that the destination has not adopted, the
message is pending and waits for the adoption. The commands, the gateway and sessions share this rule, and Python's `wait` asks the gateway for it. `status` also says that a recovery will still apply a displaced message.

**Test.** Parts 1 and 2 of `after_restore.py`.

**Cost.** "Displaced" needs a quorum of both ledgers, and three more round trips. A receipt for the right bytes costs nothing more.

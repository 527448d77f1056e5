# governors-100 and clients-90: a send that was in doubt in a backup was debited twice by the next restore's runbook

**How it showed.** A restore put a send of 500 EUR in doubt, and a backup was made. The owner let the send leave, and the database was restored from that backup.
The send was in doubt again, and its payment was listed as lost too. An owner who followed the runbook took 1,000 EUR from the sender.

**Who found it.** A tester of the fix of [governors-81](bug-governors-81.md). The gap is older, but until that fix it needed a destination that had pruned.

**Cause.** The agent compares only waiting sends with the lost payments, and a send that is in doubt does not wait.

**Fix.** The runbook had no step for these sends. Its second step now lets them wait again before the recovery is ordered, so that they are compared like the others. The agent signs nothing at that time, so none leaves.

**What failed on the way.** The next tester showed that a doubt which had been credited before the earlier restore was then matched with an equal later payment, which nobody was debited for (clients-90). The step now resolves such doubts first.
`database/doubt_and_an_equal_payment.py` shows that, and passes with `--first`, which plays the new sentence. It is run by hand.

**Test.** `database/doubt_in_a_backup.py` runs whatever statements that step of the guide has. It fails with the earlier guide.

**Cost.** The owner has one more statement to run. Nothing checks that it was run.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.

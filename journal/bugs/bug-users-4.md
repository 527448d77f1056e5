# Large honest transactions starved (users-4, users-6)

An independent review of what users can send found both.

## users-4: ordinary payments kept a large transaction out of every block

**How it showed.** Beside 500 payments a second, a notice of 1 MiB was not final after 80 s, and neither was its sender's next payment.

**Cause.** A leader whose blocks are small has a limit of 256 KiB, and only a block's first transaction could exceed it. Every fresh payment was ahead in the fair queue.

**Fix.** The leader stops after the transaction that crosses its limit, and not before it. The 4 MiB on which replicas vote stay hard.

**Tests.** `a_large_transaction_is_proposed_although_every_block_has_a_small_one` and `no_transaction_crosses_the_limit_on_which_replicas_vote` in the mempool, and `a_large_notice_does_not_wait_for_a_pause_in_small_payments` on real processes.

**Cost.** On a narrow link a block may exceed its leader's limit by 1.25 MiB, as a block with a single transaction already could.

## users-6: one to six hostile accounts kept out a transaction far below its share

**How it showed.** Beside one greedy account, 16 calls of a million fuel were never admitted, although a minute of their sponsor's share was 240 million.

**Cause.** The limiter compared its level after admission with the sponsor's ceiling. The largest amount is eight steps of the level, and each step stands for a halving of the share, so it was treated as a debt of up to 256 times its size.

**Fix.** A sponsor that owes less than it asks for is judged by the level before admission. The part that would lift the level above its ceiling is deferred, and enters the bucket as that drains.
So the others see what they would see if the amount had come in small parts. The bound on a burst counts the deferred part, and is unchanged.

**Tests.** The three `keep_out` tests in `crowds`, `senders_who_hold_the_level_at_any_height_do_not_keep_out_the_largest_amount` in `fair_queue.rs`, and `one_hostile_account_does_not_keep_out_the_largest_calls` on real processes.

**Cost.** Execution has changed, and a limiter's stored state has one more field while something is deferred. At the start of an attack the attackers get one more large transaction in.
The documents promised about a minute of a share at once. The fair rate moves in halvings, so it is between half a minute and a minute, and they now say so.

**What failed on the way.** Comparing the level before admission, and no more, let fifty hostile accounts lift the level by several steps. Two existing tests then showed honest payers waiting for up to 0.4 s.
Allowing it only while another sponsor owes more was rejected on paper, since senders who take turns can hold the level without owing anything.

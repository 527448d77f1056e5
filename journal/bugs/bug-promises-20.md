# promises-20: a validator that had once lost its log counted as lost for every later ledger

**How it showed.** Two of four validators got empty disks, one after the other, and caught up. Later a ledger was admitted while another was down. The newcomer did not start.

**Who found it.** A tester of the fix of [promises-15](bug-promises-15.md).

**Cause.** A validator with a gap in its log said that it might have lost votes on any ledger on which it had no vote. It has none on a newcomer, so the newcomer waited for every other ledger's testimony.

**Fix.** Once a validator has read the newest header of every ledger, and none of them has a lane to a ledger that it has not read, it records their number in its gap file.
No ledger can have accepted a certificate of a later one before the gap. A further lost or damaged log voids the number.

**Tests.** `plain/newcomer_awaits_dead_ledger.py`, and `a_lost_log_held_no_vote_on_a_ledger_that_joins_after_the_validator_has_read_all_others`.

**Cost.** One more synced write after a lost disk.

**What is meant to wait.** If a ledger has been down ever since more than f validators lost their logs, a newcomer still waits for it. That ledger alone may have carried out the admission and accepted certificates, and nobody else could tell.

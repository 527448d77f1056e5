# ucore-3: a leaver erased its key when its clock was set

**How it showed.** An outside check of the core replaced a validator whose clock was eight days slow, while a ledger was down. Restarted with the right time, it erased its vote key at once. With one more validator down, that ledger could not start.

**Cause.** The ledgers' time confirmed the end of the handover deadline, but its beginning was the validator's own clock.

**Fix.** A leaver notes the ledgers' time in `KEY.left-at`. After a restart, their time too must have run for the whole deadline.

**What was rejected.** Beginning the deadline at the later of the two times would let one ledger that is far ahead keep the key alive across restarts.

**Test.** `a_corrected_clock_erases_no_leavers_key`.

**What remains.** A leaver still goes by its own clock if it stops before it has written that file, or hears from no ledger for a seventh of the deadline.

# A chain whose clock is over a minute slow takes nothing from a busy source

**How it showed.** A check with shifted clocks paid a chain that was 70 s slow once a second. None of 116 payments had arrived after 130 s.

**Cause.** The courier tried only the source's newest checkpoint, and waited for none that was over 60 s ahead. On a busy source the newest always was.

**Fix.** The courier keeps such a checkpoint's certificate, and delivers all of its messages once it is due. It drops the certificate if the source's era or the lane's epoch changes, or a delivery fails.

**What remains.** It keeps one certificate, so a message waits up to twice the excess. A restart of the courier begins the wait again.

**Test.** `a_chain_with_a_slow_clock_is_named_and_still_paid_by_a_busy_source`.

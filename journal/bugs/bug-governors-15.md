# One silent host name kept a relayer from dialling any other (governors-15)

**How it showed.** A check from outside lost one host and left questions about its name unanswered. The relayer had 519 threads within ten seconds, and could not reconnect to a healthy validator.

**Cause.** Every connection attempt ran `getaddrinfo` on the runtime's blocking pool, and dropping the attempt does not cancel it.

**Fix.** A name has at most one look-up at a time, on a thread of its own, which all attempts share. The last answer is dialled while a newer one is late or fails. TLS is pinned to keys, so an old address cannot mislead.

**Tests.** `a_silent_name_takes_one_thread_and_keeps_its_last_answer`, and `testing/regressions/governors/silent_name.py`.

**Cost.** A host that moves is found up to half a second later. An agent's connection to PostgreSQL does not use this resolver.

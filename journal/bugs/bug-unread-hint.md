# A flood of handshakes evicted a listed key's new connection

**How it showed.** `a_listed_key_connects_from_a_new_address_while_a_crowd_floods_the_handshakes` failed once on a busy machine: one dial of twenty got "tls handshake eof".

**Cause, by reading.** A connection counted among the public's 512 handshakes until its hint had been read. If its `ClientHello` was late by 512 newer connections, it was the oldest, and was evicted.

**Fix.** Connections whose first bytes are unread are a class of their own, which a caller leaves as soon as it sends anything. The test is unchanged. Its failure was not made to recur.

**What remains.** 512 newer connections that all stay silent can still do it. `TCP_DEFER_ACCEPT` would keep those in the kernel, and was not tried.

**Cost.** A flooded listener may hold 512 more sockets.

# A narrow link was taken for a dead one in the middle of each large frame (ledger-6)

**How it showed.** An independent review of the replica found that a wiped replica behind a link of 15 Mbit/s never caught up. After [the first fix](bug-promises-2.md) it
restored the snapshot, but the download of the later blocks stalled. It needed 86 to 88 s, and got there only once the link was fast again. Some runs passed in 2 to 7 s,
because the peers had taken a snapshot just before the load fell.

**Cause.** A link between replicas carries frames one way. Its sender gives it up after 1.5 s without a byte from the receiver, and pings to get one. But a response of a few
megabytes fits in the kernel's buffers, and the ping then waited behind it. The receiver was busy receiving, and had nothing to say. So the sender closed the connection in the
middle of nearly every large frame, and no longer timeout of a request could help. The senders' trace logs showed the lost links.

**Fix.** A link's receiver sends a heartbeat every 400 ms on the call's reply stream.

**Tests.** `a_frame_arrives_however_long_it_takes_on_a_narrow_link` in the transport's tests, and `testing/regressions/ledger/slow-link.toml`. With its load ending at 56 s,
so that many blocks follow the snapshot, the replica took 87 s before the fix and 20 s after it, in one run each on a busy machine.

**Cost.** Five small messages a second from each peer. They replace the pings on an idle link. No format changed.

**What failed on the way.** Two earlier attempts changed the download's timeouts and its requests. The simulated links never close, so no test on simulated time could show this.

# A stranger could fill a node's disk through its log, and a full log aborted it (load-1, power-4)

**How it showed.** A check from outside sent answers to HTTP/2 pings that were never sent. Each node's log grew by 130 MB in 10 s, and replicas ended on a full disk.
Another check let log writes fail. Every node aborted, and `up` took all of its nodes with it.

**Cause.** Every library's warnings were logged without a limit, and `up` only appended. The subscriber reported a failed write on the same stream, and panicked.

**Fix.** Each logging statement has a rate limit of its own: 256 lines at once, then one a second. So a flood of one line hides no other. A line is cut off at 4 KiB.
A line that is over the limit or cannot be written is dropped and counted in `tidewater_log_lines_dropped_total`, and the next line of that statement says how many the limit dropped.
`up` rotates each node's log at 32 MiB and keeps one older file. It starts a node without its log if that cannot be opened.

**Tests.** The unit tests of `logging.rs` and `log_file.rs`, and in `testing/regressions`, `load/stranger-fills-log.py` and `power/unwritable_log.py`.

**Cost.** Lines can be lost: over the limit, on a full disk, and in the moment of a rotation. A node that runs outside `up` relies on its service manager to bound the log's size.
A write to a pipe that nobody reads still blocks.

# Credits could not be spent on a cloned server

**Found by** the check of faults from other people's reports, at `42474383`.

**How it showed.** A dump went to one server, and later to another from the same image. The balance showed 500.00, and `pay` said 0.00.

**Cause.** The example sums an account's credits once, up to a transaction id, and trusted that id wherever the system identifier and the table's id were the same. Clones share both.

**Fix.** `open` already tells a logical copy by the version of the lease's row. It now draws a random name for each, and the sums are kept under that. The server's start time would have been simpler, but makes every account sum all its credits again after each restart.

**Cost.** Each account sums its credits once more after the upgrade, which also mends one that had the bug.

**Test.** `sends/cloned_server.py`.

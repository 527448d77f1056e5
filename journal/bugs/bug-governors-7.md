# governors-7: a ledger that showed two histories side by side was not frozen

**How it showed.** A captured ledger signed 1,220 heights twice in 65 s, with two replicas on each branch, and no evidence appeared. A check of the governors' procedures from outside found it.

**Cause.** A relayer follows two of the four replicas, and dropped a second header for a height unread. It saw a fork only if its stream happened to switch branches.

**Fix.** A stream compares each later copy with the header that it has verified for that height, which costs no cryptography if they are equal. Twice a second, a relayer also takes the newest checkpoint
of the next replica in turn, compares it with the stream's last 64, and asks every replica for that height. So it needs no luck, even if one branch is far behind and on a replica that nobody follows.

**What failed on the way.** The first version polled each replica's status, and the captured ledger of the script refuses that call. The poll now makes the request that a validator makes.

**Tests.** `a_second_header_for_a_height_on_a_stream_is_a_fork` and `a_branch_that_is_behind_on_a_replica_that_nobody_follows_is_a_fork` are certain.
`governors/fork_not_frozen.py`, which first showed the bug, could pass by chance and now always must.

**Cost.** Ten small requests and two checks of a signed header each second, for each reference ledger that a relayer serves. It was not measured. No format changed.
A ledger that shows a branch only to others is still found only once a certificate for that branch exists.

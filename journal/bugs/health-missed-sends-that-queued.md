# `health` missed the sends that queued in a database

**Found by** the test at scale, at `42474383`.

**How it showed.** 3,530 debited payments waited, the oldest for 14.6 s, and `health` said that no lane was late.

**Cause.** Lateness began when a send got its number.

**Fix.** The agent measures how long each lane has had a backlog: from the step that fills the lane's share, or leaves a taken send waiting, until one leaves nothing. After 10 s `health` calls the lane late, and exits with 1.

The store could have reported its oldest send instead. But every connector would have to change, a transaction that commits late would look like a backlog, and PostgreSQL would have to read its queue's dead rows on a second connection.

A second reading found that the first version forgot, at each restart, a lane whose taken sends still waited in the agent, since no step asks for such a lane. Every step now notes those.

**Limits.** The figure is an upper bound on a send's wait: a lane that is kept exactly full is late too. It begins again with each session of the agent, and misses a connector that takes less than it is asked for.

**Test.** `sends/queued_sends.py`. The first script's backlog came from [another bug](idle-lanes-kept-their-shares.md), so this one uses sends that fill a step each.

# The time that a backlog has left

**Problem.** The estimate was the backlog divided by the rate over the last 20 blocks. After a minute's outage under load it said 24 minutes for a backlog that was gone 3 s later,
because those blocks spanned the outage. With the quorum lost it said 3.9 s for a backlog that only grew. It should be within a factor of two, or absent.

| option | verdict |
| --- | --- |
| A shorter window | It still gives a figure when a lane has just stopped or just resumed, and ignores new messages. |
| A moving average in the gateway | The gateway reads only while somebody looks, and a command reads once. Neither has a history. |
| Two windows in a row, from the headers | Chosen. Any reader gets the same answer, and it costs three searches, only for a lane with a delayed message. |

**Rule.** There is an estimate only if the two windows' rates differ by at most half, and at least a third of the rate goes to the backlog and not to new messages.
Each window is a twentieth of the time to be predicted, between 1 and 5 s. Lanes that share a destination may or may not inherit the capacity of those that end sooner.
Both cases are computed, and their geometric mean is shown if they differ by at most a factor of two. These thresholds were reasoned, and not tuned.

**Checked by** `the_time_left_is_within_a_factor_of_two_or_absent`, which compares every figure of the page and of `lanes` with the real end of a drain.

**What it cannot know.** A later fault, or a later change of load. `lanes` asks no validator, so if the quorum is lost during a drain, it goes on estimating until the certified messages are delivered.

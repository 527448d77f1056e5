# safety-6: two honest ledgers paused each other for good

**How it showed.** With refused messages, relayers that chose the order, and one `SetCap`, both lanes between two honest ledgers paused as `UnacknowledgedRefunds`. An independent review of the trusted core found it with random schedules.

**Cause.** The argument that both ends cannot reach twice the lane limit has no slack, and it forgot that an announcement is exempt from the limit too.

**Fix.** A lane pauses above twice the lane limit plus the number of its orders, since each order causes at most one announcement.

**Tests.** `two_honest_ledgers_never_pause_each_other_for_good`, and `random_relayers`.

**Cost.** None that we know of. No format changed.

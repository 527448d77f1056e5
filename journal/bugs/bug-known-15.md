# known-15: one step settled any number of sends

**How it showed.** After a paused reverse lane, one step settled 296,960 sends. About 3.5 million would have passed the limit of 30 s, in every attempt.

**Who found it.** The project's journal admitted it, and an independent review of the agent reproduced it.

**Cause.** A step reported every outcome that its submissions proved.

**Fix.** The agent queues the ranges of delivered sends, and reports at most eight times a lane's share in each step. Refusals still come with their refunds. The queue is part of the snapshot.

**Tests.** `one_step_settles_a_bounded_number_of_sends` and `each_lane_reports_a_bounded_part_of_its_deliveries_and_a_snapshot_keeps_the_rest`. The script that timed a single step of a million sends is gone, since no such step is made.

**Cost.** A lane settles at most 16,384 sends in a step. A snapshot has a last field while that queue is not empty, which an earlier release cannot read. If the agent is upgraded within 512 steps of a larger step, it reports part of that range again, which changes no outcome.

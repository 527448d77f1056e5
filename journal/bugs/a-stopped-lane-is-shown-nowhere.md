# A lane that a chain's owner has stopped is shown nowhere

**How it showed.** A check that followed "Stop a lane at once". `health` passed until a payment was late, and `status` blamed the couriers.

**Cause.** A stop is in the contracts alone, and in no header or report.

**Fix.** A sealer's status lists the stopped lanes in a new field. With f + 1 such reports, `health`, `lanes` and `status` show the lane as paused, with the cause `stopped`. A new tag of `Pause` would have made the last release's clients reject the whole status. `limits` still shows only the governors' pauses.

**Test.** `health_and_status_show_a_lane_that_a_chains_owner_has_stopped`.

# Judging the latency of random scenarios

## The problem

`bench --random` expected only a clean audit. In [56 runs](../measurements/fault-campaign.md) the p99 from send to receipt ranged from 0.1 to 15 s, and nothing said which of those were bugs.

## The options

| option | |
| --- | --- |
| One bound on the run's worst second, computed from its faults | Most scenarios stop a quorum for some seconds. That sets the bound, and hides every smaller delay in the run. |
| Leave outages out, as phases that are not measured | A slow recovery is then never judged, and the files become hard to read. |
| **An allowance for each second** | Chosen. `unexplained_p99_ms` is the most by which a second exceeds its own. Any scenario may expect it. |

The [rules](../../testing/scenarios/README.md#choices-that-tidewater-bench-makes) use the same test of tolerance as `recovery_s`. They are deliberately coarse: a needed node with a slow processor or a narrow link
counts as an outage, because its delay depends on the load. The limit of one second is for finding bugs on busy machines, and is no target.

## What the first runs found

Three of the first eight small scenarios failed because an attacker "did nothing": it had 0.3 s, or another fault had paused the captured ledger's attacker.
Attacks now begin in the first half of a run and last to its end, and no other fault hits a captured ledger.

Fourteen small scenarios took 1.4 to 4.6 cores, and their load at most 0.6. They ran beside builds, at load averages of 56 to 256 on 32 cores.

One full-size scenario was played, seed 41, just after `e48ad19` and at a load average of 119. Its audit was clean, and **it failed with 7.6 s unexplained**, in seconds 32 to 35.
Hostile users were then sending bulk transactions from ledger 4, whose lane to ledger 3 was the slowest. We did not find the cause.

# What the fixes have cost so far

Release builds of `3dea7f5b` and `f4017a3b`, in three alternating runs with seed 1, on a 32-core AMD EPYC without AVX-512. All twelve audits were clean. Later fixes were not measured.
The machine's host had other tenants, and latency rose with the time that its processors waited, for both commits. Each cell has the three runs in order.

| | `3dea7f5b` | `f4017a3b` |
| --- | --- | --- |
| `main-job.toml`: p99 from send to receipt, in ms | 102, 274, 83 | 255, 161, 149 |
| its cores | 18.0, 20.7, 17.6 | 22.0, 21.0, 19.0 |
| its memory, in GB | 6.0, 6.6, 5.8 | 6.8, 6.4, 6.2 |
| `outage-short.toml`: recovery, in s | 5.2, 4.4, 3.9 | 8.3, 5.0, 5.3 |
| its memory, in GB | 7.7, 7.7, 7.5 | 8.7, 9.0, 8.5 |
| Processor time of both, in s | 2,552, 2,669, 2,438 | 2,836, 2,746, 2,637 |
| Time waited for the host, in s | 82, 413, 4 | 322, 133, 18 |

Both commits kept up 20,000 messages a second. The fixes cost about 8% more processor time, up to 1 GB of memory, and about a second of recovery.
The quietest pair suggests a worse p99 too, 149 ms against 83, but the ranges overlap and the cause was not looked for.
Every run of both commits missed the main job's limits on cores and latency, and the outage's limit of 3 s. `outage.toml` was not played.

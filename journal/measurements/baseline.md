# The baseline

`81a3076ab1e7c6fcd6a085ef00a154a9a86dab41`, tagged `baseline`, is the first commit at which both `smoke.toml` and
`promise.toml` were seen to pass. No tuning had landed. It makes a block every 50 ms, each a checkpoint, runs the
engine on its own runtime, and sends every delivery inside its proposal.

Times are in milliseconds, as p50 / p99 / max. Every audit was clean.

| scenario | machine, 32 cores | send to receipt | final to applied | cores | GB |
| --- | --- | --- | --- | --- | --- |
| `steady.toml` | idle, but its host was busy | 156 / 245 / 382 | 88 / 139 / 238 | 24.4 | 4.0 |
| | idle | 140 / 264 / 375 | 76 / 154 / 204 | 24.4 | 3.9 |
| | idle | 136 / 221 / 288 | 73 / 128 / 183 | 24.3 | 3.8 |
| | shared | 202 / 297 / 408 | 115 / 176 / 252 | 25.5 | |
| `promise.toml` | shared | 180 / 250 / 314 | 108 / 157 / 195 | 22.8 | 3.7 |
| | saturated by builds: the first pass | p99 2,716 | p99 1,690 | 11.7 | 6.1 |

`steady.toml` fails there: 24 cores against 14, and in two of the four runs on the 150 ms from final to applied.

An earlier commit, 84da4fc, passed `smoke.toml` and failed `promise.toml` on its rate five times out of five, on machines
that were short of CPU. [falling-behind.md](../decisions/falling-behind.md) has what that taught us.

## The second round

`aace26a` is the commit that the second round is measured against. Its figures are in `docs/performance.md` as of that commit:
a p99 of 137 ms from send to receipt on `main-job.toml`, in 14 cores.

## The third round

`68bfe55` is the commit that the third round is measured against. It has 40,691 lines of Rust that ship, and a p99 of 72 to 90 ms from send to
receipt on `main-job.toml`, depending on the machine.

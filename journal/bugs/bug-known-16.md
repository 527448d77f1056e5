# known-16: a database took over ten seconds to come back from a crash

**How it showed.** `postgres.toml` recovered in 13.3 s. About two thirds of such a recovery was PostgreSQL's own replay. The backlog's part is in [users-7](bug-users-7.md).

**Who found it.** The scenario's own limit.

**Cause.** The servers that Tidewater runs had `max_wal_size = 1GB`, so no checkpoint had finished, and the whole run was replayed.

**Fix.** They have 256 MB. A server of the owner's needs the same care.

**Test.** `postgres.toml` with seed 127067365435348, three times for each commit in turn, on an otherwise idle machine with 32 cores. The audits were all clean. No test in CI shows this.

| | `recovery_s` | messages a second | p99 from final to applied | p99 from end to end |
| --- | --- | --- | --- | --- |
| before | 18.5, 12.4, 13.0 | 16,058, 19,411, 19,354 | 8.8, 0.48, 0.44 s | 44, 22, 23 s |
| after | 9.6, 4.9, 10.1 | 17,614, 19,439, 18,369 | 0.72, 0.41, 0.62 s | 29, 12, 28 s |

One run still missed the 10 s, and all missed the scenario's rate and its limit from end to end. The machine's host was busy during the first pair. The later commit also has the windows and the other fixes, whose shares were not separated.

**Cost.** More checkpoints, and so more full pages in the log. The rate may be up to 5% lower, which three runs cannot tell from noise. An existing server keeps its setting.

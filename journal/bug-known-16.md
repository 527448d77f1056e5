# known-16: a database took over ten seconds to come back from a crash

**How it showed.** `postgres.toml` recovered in 13.3 s. About two thirds of such a recovery was PostgreSQL's own replay. The backlog's part is in [users-7](bug-users-7.md).

**Who found it.** The scenario's own limit.

**Cause.** The servers that Tidewater runs had `max_wal_size = 1GB`, so no checkpoint had finished, and the whole run was replayed.

**Fix.** They have 256 MB. A server of the owner's needs the same care.

**Cost.** More checkpoints, and so more full pages in the log. An existing server keeps its setting.

# sql-7: a database that was restored in place took sends

**How it showed.** After `rsync -a --delete` over the data directory, or after a copy from a template was renamed back, an account spent a lost payment's value again before the agent had started.

**Who found it.** An outside check of the connectors.

**Cause.** The gate knew copied files only by the change time of `PG_VERSION`, which neither touches.

**Fix.** The gate also records the database's oid, which a template's copy does not share. And it looks for a change time that is later than the modification time, which the server's own writes never leave. It looks at the directory `pg_xact`, and at an index that every step writes.

**Test.** `sql_7_restore_in_place_takes_sends.py`, plain and with `--template`.

**Cost.** Each step reads the times of a few more files. That was not measured.

**What remains.** A disk's snapshot restores the times too, so the server cannot tell it from a crash. Refusing sends after every crash would mend that, and break the promise that a restart needs no agent. `--snapshot` is expected to fail.
A tool that keeps no times and passes over equal files is not noticed either. The marks also vanish once the server has written both places. `rsync -a --inplace` marks only the index, and was noticed only when a checkpoint had preceded the backup.

**Fix, in schema 22.** [The gate](../decisions/send-gate.md) shuts at each start of the server, so it reads no file's times.

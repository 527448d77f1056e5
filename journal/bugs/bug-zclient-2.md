# zclient-2: a revision took a database whose files were once moved for a copy

**How it showed.** A database had been moved with `cp -a`, and had made steps since. After `install` had added revision 1, sends failed with 55000 until the agent's next step. Nothing was lost, and no release had this bug.

**Who found it.** An outside check of recent fixes.

**Cause.** The fix of [sql-7](bug-sql-7.md) takes files for restored if their change time is later than the one that the gate has recorded. The revision left that column null, so the marks of any earlier move counted.

**Fix.** The column begins with the time of the agent's last step, which has vouched for whatever was moved before it.
Recording the files' present times would be shorter, but would accept a database that was restored in place just before `install`.

**Test.** None is left, since [the gate](../decisions/send-gate.md) no longer reads the times of files.

**Cost.** None.

# known-10: a damaged `last_signed` let an agent sign two headers for one height

**How it showed.** With the file damaged and a store a few heartbeats old, the agent signed a second header at height 7.

**Who found it.** The project's own documents admitted it, and an independent review of the agent reproduced it.

**Cause.** The file was optional and never synced, and a file that could not be read counted as none.

**Fix.** Every agent has the file, by default beside its key. It is created atomically with the first header, and has four slots. Each header goes to two of them and is synced, so neither a torn write nor damage in one place hides a header that was shown.
Two slots would not do: damage to the newer one looks like a torn write. If the file holds no header, the agent takes no lease, and `health` says what to check and to type.

**Tests.** `an_agent_whose_last_signed_file_is_damaged_signs_no_second_header`, which then follows `health`'s advice, and the unit tests of `last_signed.rs`.

**Cost.** One sync in each step. Not measured. The file has a new layout, and the old one is still read. An empty file that an earlier release left counts as damaged. The file's folder must be writable.

**What failed on the way.** A file that is absent still means a new machine, on which only the validators check the store. If the file and the store's newest heartbeats are both lost, no witness of those headers remains.
Such an agent sees exactly what a standby on a new machine sees when it takes over an intact store: no file, a store whose records verify, and validators that know of nothing later. One must go on unaided, so the other does.
A marker of the first start would tell a lost file from a new key, but not an old store from the newest, so it could only stop every agent on a replaced machine until an operator spoke.
`an_agent_without_its_last_signed_file_signs_no_second_header` is marked as expected to fail.

A second check from outside found that the earlier release leaves an empty file on every standby, which then could not take over (database-22). A standby now removes an empty file while it sees the other agent active, and logs any other damage when it begins to stand by. `empty_last_signed.py` shows it.

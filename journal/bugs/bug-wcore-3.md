# wcore-3: a new disk did not find nodes that had moved and changed their keys

**Who found it.** An outside check of the core.

**How it showed.** A replica with a new disk never caught up, and a relayer with one delivered nothing.

**Cause.** A node announces its address under its present key, and a new disk knows only the first keys. Only meeting another key, or a later header, started a search for revisions. At the old addresses nobody answered.

**Fix.** Failed dials of a replica that was never reached start a search too, which asks the validators if no ledger answers. The first comes after 8 s, and the pause doubles up to 64 s.

**What was rejected.** Treating silence as any other hint. One dead replica would keep the back-off at its longest, and so delay the search after a true revision by up to 16 s.

**Test.** `testing/regressions/governors/moved_with_new_keys.py`, both of whose checks failed before. Its first form missed the relayer's bug, since a relayer asks the validators for the first change anyway.

**Cost.** A process that has never reached some replica reads the changes of committee about once a minute, for as long as it dials that replica.

# An account with a mistyped ledger has an empty, complete statement (open)

**Found by** a reading of [the fix of filters](mistyped-filter-gave-the-whole-ledger.md).

**How it showed.** `?account=lodnon/1` gives no row, and is called complete. A founding reference ledger now refuses it, since the network file lists its names.

**Cause.** An address may itself have a slash, so text whose first part names no ledger is taken for an address.

**Fix to try.** Refuse an address with a slash unless its ledger stands before it.

**Test.** None is in the project.

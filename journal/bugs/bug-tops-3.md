# tops-3, tops-4: `backup` still vouched for copies that were behind

**How it showed.** A check of the fix of [use-9](bug-lead-7.md) got "copied and verified" and exit 0 for three such copies:
a dead replica's store, after the live ones did not fit the target; a half-rebuilt store; and an abandoned era with a greater height than the present one.

**Cause.** The copy was compared only with other hosts, and only by height. A failure of the target counted as one of the source.

**Fix.** It is compared, by era and then height, with the newest block of any store that was asked or read, including quarantined ones and those that were passed over. A failure of the target ends the command.

**Tests.** `tops_3_*.py`, `tops_4_*.py` and `tops_5_*.py` in `testing/regressions/ops`.

**Cost.** The backup of a host whose only store is being repaired waits ten seconds, and exits with 1.

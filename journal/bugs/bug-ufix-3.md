# ufix-3: `RESET ALL` hid a widened column

**How it showed.** Good payments were still refused after the owner had widened a column that overflowed.

**Who found it.** An outside check of recent fixes.

**Cause.** As in [uclient-3](bug-uclient-3.md), the owner's code erased a setting: `tidewater.column_types`.

**Fix.** `call_owner` sets it again, which costs one assignment for each call.

**Test.** `ufix_3_*.py`.

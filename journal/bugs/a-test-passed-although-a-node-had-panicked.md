# A test passed although a node had panicked

**Found by** a build in which one replica panics once in a block's execution. It passed `archive/kills.py` in both of two runs.

**Cause.** `up` restarts a node that exits, and a test deletes its logs unread. In the debug build that tests run, a panic may also end only one task, where a release aborts.

**Fix.** A debug build appends each panic to the file that `TIDEWATER_PANICS` names. `testing/no-panics` runs a command with such a file, and fails if it is not empty. It wraps every Rust test and script, the Python client's tests, the SQLite example, the outside checker, the browser's tests and the rolling upgrade.
A search of the logs would have needed a change to each of a dozen fixtures, and would miss the commands. A hook in the tests' own copy of the program would miss the last five.

**Cost.** None in a release, which lacks the hook. A run with a release in `TIDEWATER_BIN` notices no panic in this way.

**Test.** `harness/planted_panic.py` makes a thread of a replica panic. The script says "ok", and its test fails.

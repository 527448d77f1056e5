# Dollar quotes hid an expansion, so one call sent twice (database-50)

**How it showed.** A tester of the fix of database-48 ran `select (bank.pay($$rent -- May$$)).*` with a function that makes its own key. It committed two payments, as it had before the fix of clients-41.

**Cause.** The fix of database-48 removes comments and literals from the statement, and took `--` or `'` inside dollar quotes or a quoted name for their beginning.

**Fix.** A statement with `)).*` counts as an expansion if it has a dollar quote, or a quoted name that the removal cuts. The tester proposed it.

**Test.** `database/expansion_behind_quotes.py`, which failed without the fix.

**Cost.** A correct batch with such a text fails, whole.

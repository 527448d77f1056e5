# database-55: a correct batch in a PL/pgSQL function failed for a literal

**How it showed.** A batch failed if its statement had an unrelated `(jsonb_each_text(x)).*` and any literal.

**Who found it.** A tester of the clients.

**Cause.** The fix of [database-50](bug-database-50.md) took the quotation marks around a frame's statement for a quoted name that the literal cuts.

**Fix.** Those marks are removed before the stack is searched. On a server whose messages are not in English they stay, and such a batch may still fail.

**Test.** `database/batch_in_a_function.py`.

**What was rejected.** Skipping the test for cut names on the stack would let a name such as `"a--b"` hide an expansion again. `database/expansion_in_other_forms.py` has that case.

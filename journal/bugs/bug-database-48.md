# database-48: a correct batch failed if its statement contained `)).*`

**How it showed.** A batch with distinct keys failed beside `(jsonb_each_text(...)).*`, or with `:)).*` in a memo. A function in another schema that was named `pay` or `statement` made batches of `ledger.pay` fail too.

**Who found it.** A tester of the fix of [clients-41](bug-clients-41.md), which had caused it.

**Cause.** `send` searched the whole statement with its literals, and matched bare names against every word of the call stack.

**Fix.** Literals and comments are removed, and an expansion counts only if it contains a call of an owner's function that is not immutable. A name counts only in the form that a frame has, with its schema if the frame gives one.

**Tests.** `only_an_expansion_that_may_send_fails_a_batch`, and `database/batch_beside_an_expansion.py`, which failed before.

**Cost.** The search is still no parser. A batch beneath a function that returns a row still fails if its statement has `)).*` and cannot be read: in a dollar-quoted text, say. The frame of an SQL function names no schema, so its namesake still counts.
`a_batch_may_have_the_text_of_an_expansion_in_dollar_quotes` is expected to fail.

**What failed on the way.** Requiring the name of a function on the stack in the expansion was rejected, since a wrapper that is inlined has no frame, and would send twice.

# database-13: a payment failed for its argument's collation

**How it showed.** `ledger.pay` and `tidewater.send` failed with "could not determine which collation to use" if any argument came from a column with a collation of its own.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** PL/pgSQL gives all text parameters the collation of the call, which then conflicted with the tables'.

**Fix.** Both functions copy their arguments into variables whose collation is "C". An example ledger that is already installed keeps its `pay`.

**Tests.** `an_arguments_collation_changes_nothing`.

**Cost.** None.

# sql-8: commands replaced what they had not made

**How it showed.** `install --example-ledger` replaced the `apply` and `debit` of an owner, so a return was never credited. `proof --out` replaced a key.

**Who found it.** An outside check of the connectors.

**Cause.** Neither looked at what was there.

**Fix.** The example ledger is refused where the owner has its own `apply`, `debit` or `assignments`. `--out` replaces only an empty file, or one of the kind that its command writes.

**Tests.** `sql_8_example_replaces_owners_books.py` and `sql_8_out_replaces_a_key.py`.

**Cost and limits.** A damaged proof must be removed by hand before its name is used again.

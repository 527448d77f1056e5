# use-10: `init` made ownerless accounts from keys in hexadecimal

**How it showed.** A check of plain use found it. 32 keys as text became 65 funded accounts.

**Cause.** Only the file's length was checked, in `init` and again in `ledger candidate`.

**Fix.** One reader refuses text, and any entry that is no point of the curve, or on an EVM chain no padded address.

**Tests.** In `testing/regressions`, `use/use_10_account_keys_as_text.py`.

**Cost.** Each key is decompressed once.

# clients-25: `proof` replaced a saved proof with one that showed less

**How it showed.** With the destination down, `proof` overwrote the proof of a refund with "failed, refund not shown". After the retention nothing could make it again. An independent test of the clients found it.

**Cause.** The command writes whatever can be shown now.

**Fix.** If the file proves more of the same message, the command keeps it and fails. Only `--aggregate` or `--from-source` with `--out` may replace it.

**Test.** `proof_is_kept.py`.

**Cost.** One more verification when the file exists.

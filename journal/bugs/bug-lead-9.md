# lead-9: `proof N@1` lost its fallback to the source

**How it showed.** An outside review found it. With the destination down it showed no outcome, although `--from-source` did.

**Cause.** The fallback asked for the bare number.

**Fix.** It asks for the whole id.

**Tests.** In `testing/regressions`, `lead/lead_9_proof_without_fallback.py`.

**Cost.** None.

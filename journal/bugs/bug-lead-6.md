# lead-6: from afar, `health` counted a validator that was cut off

**How it showed.** An outside review found it. Over a round trip of 300 ms the margin was 1, and beside the network 0.

**Cause.** A search for a validator's oldest unsigned block that timed out gave a lag of 0, and the searches ran one after another.

**Fix.** They run together, and an unfinished one gives the greatest lag that it has not ruled out.

**Tests.** In `testing/regressions`, `lead/lead_6_health_margin_over_slow_link.py`.

**Cost.** Over a slow link a lag can be overstated. A ledger that shows no earlier header within 3 s still adds no lag.

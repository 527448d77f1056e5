# lead-14: with 64 assets, `up --load` failed

**How it showed.** An outside review found it. After two minutes it said that the ledger had not come that far.

**Cause.** A page of 4,096 accounts exceeded the client's limit of 4 MiB, which tonic reports with the code that we use for "not yet".

**Fix.** A page ends at 1 MiB of balances, and a reply that is too long is a failure.

**Tests.** In `testing/regressions`, `lead/lead_14_many_assets.py`.

**Cost.** More pages above 16 assets.

# api-6: a new stream skipped payments after a restore (record-3)

**How it showed.** A check of clients and privacy found it. Six new payments had no receipt, and `follow` gave them the outcomes of lost ones.

**Cause.** The stream went on from the end of a receipt that covered both kept and lost messages.

**Fix.** The gateway ends such an event at the first number that the adoption reopened, which it finds by asking the destination. `follow` stops there too.

**Tests.** In `testing/regressions`, `api/api_6_new_stream_skips_after_restore.py`.

**Cost.** One more read for each batch of receipts from before an adoption. `follow` takes the gateway's word for that end.

# governors-49: after two restores a refused payment was never refunded

**How it showed.** A tester of the restore had a payment refused and refunded. Its destination was restored, and refused it again with no refund. Then its source was restored to a time when the payment was under way. It got only the second refusal, so the sender stayed debited, and nothing listed that.

**Cause.** The second refusal relied on the source to keep the first refund for ever.

**Fix.** The second refusal of a transfer is a `RepeatedRefusal`, which names the value but does not carry it. A restored source that has no outcome of that message makes the value a claim of its sender, which the governors pay out.
It is a claim and no credit, so that a receipt, a connector and the sums of value in flight need not know which kind of refusal it was.

**Test.** `governors/two_restores.py`.

**Cost.** Bodies have a new kind, 6. An earlier release, or an earlier Python SDK, calls it malformed, so every ledger must be upgraded before a restore.

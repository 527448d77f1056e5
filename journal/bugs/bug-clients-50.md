# clients-50: one stale replica of a restored source made a payment "displaced"

**How it showed.** A source was restored and recovered, and a new payment took a lost one's number. With only the replica that still had the lost history in reach, Python's `wait` raised `Displaced`, and the payment was then credited.
A tester of earlier fixes found it.

**Cause.** The gateway read the source's message under any replica's newest header, even when the caller had asked for the source's confirmation.

**Fix.** A confirmation, and every answer "displaced", now reads the message under a quorum's newest header.

**Test.** `stale_source_confirms.py`.

**Cost.** Those answers need a quorum of the source, and one more round trip. Speed was not measured.

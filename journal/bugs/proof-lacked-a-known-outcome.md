# A proof lacked an outcome that its destination had given

**How it showed.** The check at full size and the recorded check got "sent, outcome not shown" for payments whose receipts they already had. Each was asked for while a ledger restarted with new keys.

**Cause.** `strongest_proof` took every failure to read the certified receipt for the lack of one, and fell back to a proof of sending.

**Fix.** After such a failure it asks whether there is an outcome. If the destination shows a receipt of these bytes, or is silent while the source has its acknowledgement, the answer is "cannot tell". An archive's proof still comes first.

**What is left.** While the destination is silent, and nobody who answers knows that it applied the message, the proof is still one of sending. So the payments of the last moments before an outage can still lack their outcome. Refusing every proof during an outage was rejected: that of a payment which waits is documented, and is wanted just then. Waiting for the destination would only guess how long a restart takes.

**Cost.** Up to 2 s more for a proof while a destination hangs.

**Test.** `answers/silent_destination.py proof`.

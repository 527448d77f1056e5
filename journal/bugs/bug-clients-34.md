# clients-34: after any recovery, Python could not learn the outcome of an earlier payment

**How it showed.** `submit` of a payment from before a recovery ended in `Undecided` for ever, although the ledger had kept it. A tester of the clients found it.

**Cause.** Since the fix of [clients-5](bug-clients-4.md), Python refused every receipt of an earlier era, because a restore may have lost its block.

**Fix.** The gateway's header route now gives the consistency proof from an earlier head of a lane. Python takes the receipt if a header of the current era extends the lane's head in the receipt's own header.
A lost head is never extended, since a restored ledger's lanes go on with an announcement that no lost history can have.

**Test.** `python_kept_payment.py`.

**Cost.** One more request for such a receipt. A transaction that sent nothing, such as one that failed, has no lane to show, and its receipt from before a recovery still ends in `Undecided`.

# Python took a receipt whose own block had reopened its numbers

**How it showed.** By reading, in the review of upgrades and repairs. If one block applies a forgery and then adopts the recovery, `follow`, and `wait` with only an id, give the forgery's outcome. The gateway's stream and lists had the same fault. No network has played that block.

**Cause.** The client looked for adoptions after the era in the receipt's header, which is that at the end of the block.

**Fix.** `first_reopened` begins at the era of the certificate under which the numbers were applied, and compares the places of the receipt and of each adoption. A bare receipt of rules 1 still goes by its header, since it does not show that era.

**Cost.** None, unless a receipt of rules 2 has a certificate of rules 1 from after a recovery. That needs the proof of one adoption.

**Test.** `sdk/python/tests/test_adoptions.py`.

# After a restore, Python's `wait` failed for every earlier payment

**How it showed.** An outside check of the clients found it. After the destination's restore, `wait` raised `VerifyError` (`OtherEra`) for good, through an honest gateway, even for a payment that the backup had.

**Cause.** The fix of [api-18](bug-api-18.md) refused every receipt of an earlier era, kept or lost.

**Fix.** That fix is undone, since the client cannot tell the two apart: its entry has the attempts. It broke plain use after every restore, whereas api-18 takes a restore and a lying gateway.

**Test.** In `testing/regressions`, `api/python_wait_takes_kept_receipt.py`.

**Cost.** api-18 was open again, until [its present fix](bug-api-18.md), which tells the two apart.

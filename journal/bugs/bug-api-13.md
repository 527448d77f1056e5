# api-13: three small false answers on a private network

**How it showed.** A check of clients and privacy found it. `positions` said that nothing was owed on lanes that it could not read, a forbidden `/proof` was 404 for a number not yet sent, and `/header` left out `consistency`.

**Cause.** A withheld lane looked like an empty one, and the lane's public size was checked before the right to read.

**Fix.** `positions` names the ledgers that it leaves out. A proof asks the source before it says "not yet". The field is null.

**Tests.** In `testing/regressions`, `api/api_13_small_false_answers.py`.

**Cost.** One more read for the proof of a message that does not exist.

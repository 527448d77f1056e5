# A ledger whose admission was decided was said not to exist (promises-28)

**How it showed.** The check of the promises admitted a ledger while the relayers were down. Commands said "there is no ledger", and the gateway answered 404, until a relayer had carried the change.

**Cause.** Before a denial, only the ledgers were asked. The validators know of a decision first.

**Fix.** A denial also needs a quorum of the newest committee to say that it knows of no decision. Otherwise the answer is "cannot tell".

**Test.** `plain/decided_ledger_denied.py`, which failed without the fix.

**Cost.** While a validator is silent, a mistyped name takes 5 s to deny. Without a quorum of them it cannot be denied at all.

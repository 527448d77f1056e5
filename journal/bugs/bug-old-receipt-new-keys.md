# Python called a receipt of rules 1 badly signed after a revision

**How it showed.** An outside check of the core switched a network to rules 2 and revised a ledger's replicas. `wait` then raised `BadSignature` for every payment from before the switch.

**Cause.** The new keys sign a kept header in its own form, and that of rules 1 names no revision. The client looked for new keys only when a header named a later one.

**Fix.** It also looks for them once after a bad signature.

**Test.** `python_takes_a_receipt_of_rules_1_that_new_keys_have_signed`.

**Cost.** A false signature costs one more request and one more check.

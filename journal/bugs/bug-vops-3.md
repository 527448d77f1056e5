# vops-3: the rest of a lost credit was listed under another message's id

**How it showed.** In an outside check of the restore's fixes, a lost account was paid its debt out of a `lost_credit`. `limits claims` listed the rest under the id of the message that had reused the number.

**Cause.** The fix of [uops-4](bug-uops-4.md) looked for a lost transfer with the claim's very amount.

**Fix.** A lost transfer with that number and payee fits if its amount is at least the claim's.

**Test.** `the_rest_of_a_lost_credit_is_listed_under_its_own_id`.

**Cost.** A later, smaller transfer with the same number and payee is listed with `@?`.

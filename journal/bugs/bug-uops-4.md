# uops-4: a lost credit was listed under another message's id

**How it showed.** In an outside check of the operator's tools, both ends of a lane were restored in turn. `limits claims` listed the claim of `london/frankfurt/0` as `london/frankfurt/0@1`.

**Cause.** A claim records only a number. The command looked that up in the source's present history, which has reused it.

**Fix.** It first looks among the transfers that the source has debited again. If one of those and a later one may both be meant, the id ends in `@?`. It also asks the source once it knows of a restore, and not only after the adoption.

**Test.** `a_lost_credit_is_listed_under_its_own_id`.

**Cost.** The command reads a restored source's whole list.

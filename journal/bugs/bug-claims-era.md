# claims-era: `limits claims` listed `6@1` as `6`

**How it showed.** An outside check of the operator's tools found it. After a restore, a claim named a lost payment in place of its own.

**Cause.** A claim records only its transfer's number.

**Fix.** The command finds the era from the lane's size at the start of each of its source's eras, and marks an id whose era it cannot find.

**Tests.** In `testing/regressions`, `api/claims_name_their_era.py`.

**Cost.** A silent source delays the list by 10 s.

**Later.** A claim whose transfer a later restore had lost still got the id that reuses its number. A restore's claim now ends in `@?` if any later era of its source may have used that number. The test is in `governance/src/claims.rs`.

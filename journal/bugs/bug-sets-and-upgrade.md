# Three faults of `pay_many` and of the upgrade that brings it

**How it showed.** After the upgrade from schema 20, an owner's function that passed `batch` failed, and applications could bypass an owner's checks in `ledger.pay` through the new `ledger.pay_many`. A set of 20,000 rows, of which its account could not pay each tenth, took 68 s.

**Who found it.** A check of the clients, before the release.

**Cause.** PostgreSQL records no dependency of a function's text. `pay_many` was granted whatever had become of `pay`. Each half that passed left another version of the account's row.

**Fix.** The migration names the functions that pass `batch`, and fails. `ledger.pay_many` is granted to nobody if the example's `pay` was renamed or dropped. The example's `debit` refuses row by row, and such refusals are final. That set now takes 0.8 s.

**Tests.** `an_upgrade_from_20_neither_breaks_nor_bypasses_the_owners_own_pay` and `the_rows_that_an_account_cannot_pay_are_found_in_a_few_debits`.

**Cost and limits.** A `batch` that is passed by position was not found until [uclient-4](bug-uclient-4.md). An owner's `debit` that refuses only whole accounts is still slow for many failures.

# uclient-4: the upgrade let applications bypass the owner's checks

**How it showed.** An owner had replaced the example's `ledger.pay` with one that takes an approval code. After the upgrade from `5a7d5a61`, an application paid without one, through `ledger.pay_many` and the example's new `ledger.pay`. A function that passed `batch` by position was broken in silence.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The migration looked for the example's `pay` by name alone, and `roles.sql` withheld only `pay_many`. The search for `batch` knew only the named form, and passed over every function named `ledger.pay`.

**Fix.** Both look at signatures. Whatever succeeds a function that the owner has removed is granted to nobody. The search also finds a call with nine arguments.

**Tests.** `an_upgrade_bypasses_no_pay_that_the_owner_has_given_other_arguments`, `an_upgrade_from_20_neither_breaks_nor_bypasses_the_owners_own_pay` and `an_upgrade_does_not_overwrite_a_function_that_the_owner_has_changed`, which expected a new `notify` to be open. By hand, `upgrade_bypasses_owners_pay.py`.

**Cost and limits.** Such an owner must grant the new functions. `notify` calls `pay` as its caller, so it fails until then too. A ninth argument in a statement that a function builds as text is not found.
